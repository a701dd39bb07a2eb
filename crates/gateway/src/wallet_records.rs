//! The calls that read a wallet's records, and the states of wallets.

use buttonwood_api::field::{check_length, parse_address, parse_chain, parse_text};
use buttonwood_api::proto;
use buttonwood_api::returns::describe_wallet_state;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::listing::MAX_PAGE_ITEMS;
use buttonwood_messages::wallet_records::{GetRecords, GetWalletStates, MAX_READ_RECORDS};

use crate::gateway::{CallResult, Gateway, refuse_reply};

impl Gateway {
    pub async fn get_records(
        &self,
        client: ClientId,
        request: proto::GetRecordsRequest,
    ) -> CallResult<proto::GetRecordsResponse> {
        let (chain, key_count) = (parse_chain("chain", request.chain)?, request.keys.len());
        check_length("keys", key_count, MAX_READ_RECORDS)?;
        let keys = request.keys.iter().map(|key| parse_text("keys", key));
        let call = GetRecords {
            wallet: parse_address("wallet", &request.wallet)?,
            keys: keys.collect::<Result<_, _>>()?,
        };
        let records = self.call_chain(client, chain, key_count.max(1), call).await?;
        if records.len() != key_count {
            return Err(refuse_reply(chain));
        }
        let results = records.iter().map(|record| proto::RecordResult {
            record: record.as_ref().map(proto::WalletRecord::from).into(),
        });
        Ok(proto::GetRecordsResponse { results: results.collect() })
    }

    pub async fn get_wallet_states(
        &self,
        client: ClientId,
        request: proto::GetWalletStatesRequest,
    ) -> CallResult<proto::GetWalletStatesResponse> {
        let (chain, count) = (parse_chain("chain", request.chain)?, request.wallets.len());
        check_length("wallets", count, MAX_PAGE_ITEMS)?;
        let wallets = request.wallets.iter().map(|wallet| parse_address("wallets", wallet));
        let call = GetWalletStates { wallets: wallets.collect::<Result<_, _>>()? };
        let reply = self.call_chain(client, chain, count.max(1), call).await?;
        if reply.states.len() != count {
            return Err(refuse_reply(chain));
        }
        Ok(proto::GetWalletStatesResponse {
            states: reply.states.into_iter().map(describe_wallet_state).collect(),
            requires_open_wallets: Some(reply.requires_open_wallets),
        })
    }
}
