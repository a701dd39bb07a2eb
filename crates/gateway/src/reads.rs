//! The calls that read one chain: balances, certificates, epochs, genesis and replica status.

use buttonwood_api::field::{
    check_length, encode_field, parse_address, parse_chain, parse_height, parse_max_count,
    parse_optional_height, parse_text, refuse_field,
};
use buttonwood_api::listing::{format_page_token, parse_page_size, parse_page_token};
use buttonwood_api::{check_protocol_version, proto};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{
    ClientId, GetBalances, GetCertificate, GetGenesisChunk, GetReplicaStatus, MAX_BATCH_WALLETS,
    ReadEpochs,
};
use buttonwood_messages::listing::ListBalances;
use buttonwood_messages::signed_answers::GetSignedBalances;
use buttonwood_protocol::{Amount, ChainId, ProtocolVersion, REPLICA_COUNT, TokenId};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::gateway::{BULK_READ_ITEMS, CallResult, Gateway, refuse_reply};

fn describe_balance((token, amount): &(TokenId, Amount)) -> proto::TokenBalance {
    proto::TokenBalance { token: token.to_string(), amount: amount.to_string() }
}

impl Gateway {
    pub async fn get_balances(
        &self,
        client: ClientId,
        request: proto::GetBalancesRequest,
    ) -> CallResult<proto::GetBalancesResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let wallet_count = request.wallets.len();
        check_length("wallets", wallet_count, MAX_BATCH_WALLETS)?;
        if wallet_count == 0 {
            return Err(refuse_field("wallets", "at least one wallet is required").into());
        }
        let wallets = request.wallets.iter().map(|wallet| parse_address("wallets", wallet));
        let wallets = wallets.collect::<Result<_, _>>()?;
        let token = request.token.map(|token| parse_text("token", &token)).transpose()?;
        let call = GetBalances { wallets, token };
        let (balances, signature) = if request.answer_nonce.is_empty() {
            (self.call_chain(client, chain, wallet_count, call).await?, None)
        } else {
            let nonce = parse_text("answer_nonce", &request.answer_nonce)?;
            let call = GetSignedBalances { request: call, nonce };
            let (balances, signature) =
                Box::pin(self.call_chain(client, chain, wallet_count, call)).await?;
            (balances, Some(signature))
        };
        if balances.wallets.len() != wallet_count {
            return Err(refuse_reply(chain));
        }
        let wallets = request.wallets.iter().zip(&balances.wallets).map(|(wallet, balances)| {
            // The text was parsed, so this is its canonical form.
            let wallet = wallet.trim().to_ascii_lowercase();
            proto::WalletBalances {
                wallet,
                balances: balances.iter().map(describe_balance).collect(),
            }
        });
        Ok(proto::GetBalancesResponse {
            height: Some(balances.height.0),
            wallets: wallets.collect(),
            encoded_signature: signature.as_ref().map(encode_field).unwrap_or_default(),
        })
    }

    pub async fn list_balances(
        &self,
        client: ClientId,
        request: proto::ListBalancesRequest,
    ) -> CallResult<proto::ListBalancesResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let call = ListBalances {
            wallet: parse_address("wallet", &request.wallet)?,
            after: parse_page_token(&request.page_token)?,
            max_count: parse_page_size(request.page_size)?,
        };
        let page = self.call_chain(client, chain, call.max_count as usize, call).await?;
        Ok(proto::ListBalancesResponse {
            balances: page.balances.items.iter().map(describe_balance).collect(),
            next_page_token: format_page_token(page.balances.next),
            height: Some(page.height.0),
        })
    }

    pub async fn get_certificate(
        &self,
        client: ClientId,
        request: proto::GetCertificateRequest,
    ) -> CallResult<proto::GetCertificateResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let height = parse_optional_height("height", request.height)?;
        let certificate = self.call_chain(client, chain, 1, GetCertificate { height }).await?;
        Ok(proto::GetCertificateResponse {
            encoded: encode_field(&certificate),
            certificate: proto::Certificate::from(&*certificate).into(),
        })
    }

    fn check_epoch_reader(&self, chain: ChainId, version: Option<u32>) -> Result<(), ApiError> {
        match self.backend.get_registry().is_chain_upgraded(chain) {
            true => {
                check_protocol_version(version, ProtocolVersion::V2, format_args!("chain {chain}"))
            }
            false => Ok(()),
        }
    }

    pub async fn get_witness(
        &self,
        client: ClientId,
        request: proto::GetWitnessRequest,
    ) -> CallResult<proto::GetWitnessResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let call =
            ReadEpochs { from_height: parse_height("height", request.height)?, max_count: 1 };
        let epochs = self.call_chain(client, chain, BULK_READ_ITEMS, call).await?;
        self.check_epoch_reader(chain, request.protocol_version)?;
        let epoch = epochs.first().ok_or_else(|| refuse_reply(chain))?;
        Ok(proto::GetWitnessResponse {
            encoded_witness: encode_field(&epoch.record.witness),
            encoded_certificate: encode_field(&epoch.certificate),
            certificate: proto::Certificate::from(&epoch.certificate).into(),
        })
    }

    pub async fn read_epochs(
        &self,
        client: ClientId,
        request: proto::ReadEpochsRequest,
    ) -> CallResult<proto::ReadEpochsResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let from_height = parse_height("from_height", request.from_height)?;
        let max_count = parse_max_count("max_count", request.max_count, u32::MAX)?;
        let call = ReadEpochs { from_height, max_count };
        let epochs = self.call_chain(client, chain, BULK_READ_ITEMS, call).await?;
        self.check_epoch_reader(chain, request.protocol_version)?;
        let epochs = epochs.iter().map(|epoch| proto::Epoch {
            encoded: encode_field(epoch),
            certificate: proto::Certificate::from(&epoch.certificate).into(),
        });
        Ok(proto::ReadEpochsResponse { epochs: epochs.collect() })
    }

    pub async fn get_chain_genesis(
        &self,
        client: ClientId,
        request: proto::GetChainGenesisRequest,
    ) -> CallResult<proto::GetChainGenesisResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let call = GetGenesisChunk { index: request.chunk_index };
        let chunk = self.call_chain(client, chain, BULK_READ_ITEMS, call).await?;
        Ok(proto::GetChainGenesisResponse {
            chunk_count: Some(chunk.chunk_count),
            chunk: chunk.bytes,
        })
    }

    pub async fn get_replica_status(
        &self,
        client: ClientId,
        request: proto::GetReplicaStatusRequest,
    ) -> CallResult<proto::GetReplicaStatusResponse> {
        let chain = parse_chain("chain", request.chain)?;
        if let Some(index) = request.replica_index.filter(|index| *index >= REPLICA_COUNT.into()) {
            let cause = format!("the value is {index}; it must be below {REPLICA_COUNT}");
            return Err(refuse_field("replica_index", cause).into());
        }
        let permit = self.admission.try_acquire(client, chain, 1)?;
        let replica_index = request.replica_index.map(|index| index as u8);
        let status = self.call_admitted(&permit, replica_index, GetReplicaStatus).await?;
        if status.is_sequencer || replica_index.is_some() {
            return Ok(status.into());
        }
        // Any replica answers this call, so the route may have led to a follower. Without a
        // reachable sequencer, and on a replica, which reaches no other, that status is the answer.
        let statuses = (0..REPLICA_COUNT)
            .map(|index| self.call_admitted(&permit, Some(index), GetReplicaStatus));
        let mut statuses = FuturesUnordered::from_iter(statuses);
        while let Some(other) = statuses.next().await {
            if let Some(sequencer) = other.ok().filter(|other| other.is_sequencer) {
                return Ok(sequencer.into());
            }
        }
        Ok(status.into())
    }
}
