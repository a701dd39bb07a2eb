//! Reads one chain: balances, records, certificates, epochs, genesis and replica status.

use std::sync::Arc;

use buttonwood_api::field::{check_length, decode_field, parse_amount, parse_text, require_field};
use buttonwood_api::returns::parse_wallet_state;
use buttonwood_api::{CLIENT_PROTOCOL_VERSION, proto};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{Balances, MAX_BATCH_WALLETS, ReplicaStatus};
use buttonwood_messages::wallet_records::WalletStates;
use buttonwood_protocol::{
    Address, Amount, Answer, AnswerNonce, Certificate, CertifiedEpoch, ChainGenesis, ChainId,
    Height, RecordKey, TokenId, WalletRecord, Witness,
};

use crate::Client;
use crate::failure::{Failure, accept_field, check_match};
use crate::server::Server;

/// The largest encoded chain genesis that the client accepts.
const MAX_GENESIS_BYTES: usize = 1 << 30;

pub(crate) fn parse_balance(balance: &proto::TokenBalance) -> Result<(TokenId, Amount), ApiError> {
    Ok((parse_text("token", &balance.token)?, parse_amount("amount", &balance.amount)?))
}

fn parse_balances(response: &proto::GetBalancesResponse) -> Result<Balances, ApiError> {
    let wallets = response.wallets.iter();
    let wallets = wallets.map(|wallet| wallet.balances.iter().map(parse_balance).collect());
    Ok(Balances {
        height: Height(require_field("height", response.height)?),
        wallets: wallets.collect::<Result<_, _>>()?,
    })
}

impl Client {
    /// Reads 1 to `MAX_BATCH_WALLETS` wallets at one certified height. The result is the server's word.
    pub async fn get_balances(
        &self,
        chain: ChainId,
        wallets: &[Address],
        token: Option<TokenId>,
    ) -> Result<Balances, ApiError> {
        self.read_balances(chain, wallets, token, None).await
    }

    /// [`Self::get_balances`] with a verified signature of the chain on this call's answer.
    pub async fn get_signed_balances(
        &self,
        chain: ChainId,
        wallets: &[Address],
        token: Option<TokenId>,
    ) -> Result<Balances, ApiError> {
        self.read_balances(chain, wallets, token, Some(AnswerNonce(rand::random()))).await
    }

    async fn read_balances(
        &self,
        chain: ChainId,
        wallets: &[Address],
        token: Option<TokenId>,
        nonce: Option<AnswerNonce>,
    ) -> Result<Balances, ApiError> {
        check_length("wallets", wallets.len(), MAX_BATCH_WALLETS)?;
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetBalancesRequest {
                chain: Some(chain.0),
                wallets: wallets.iter().map(Address::to_string).collect(),
                token: token.map(|token| token.to_string()),
                answer_nonce: nonce.map(|nonce| nonce.to_string()).unwrap_or_default(),
            };
            let response = server.stub.get_balances(request).await?.into_owned();
            check_match(response.wallets.len() == wallets.len(), "the number of wallets")?;
            let result = accept_field(parse_balances(&response))?;
            if let Some(nonce) = nonce {
                let signature =
                    accept_field(decode_field("encoded_signature", &response.encoded_signature))?;
                let Balances { height, wallets: ref balances } = result;
                let answer = Answer::Balances { wallets, token, height, balances };
                let check = |keys: &_, _: &_| answer.verify(chain, nonce, &signature, keys);
                self.verifier.verify(&server, check).await?;
            }
            Ok(result)
        });
        call.await
    }

    pub async fn get_balance(
        &self,
        chain: ChainId,
        wallet: Address,
        token: TokenId,
    ) -> Result<Amount, ApiError> {
        let balances = self.get_balances(chain, &[wallet], Some(token)).await?;
        let balance = balances.wallets.iter().flatten().find(|balance| balance.0 == token);
        Ok(balance.map_or(Amount::ZERO, |balance| balance.1))
    }

    /// Reads up to 16 records of `wallet`, all in the latest committed epoch. No proof covers them.
    pub async fn get_records(
        &self,
        chain: ChainId,
        wallet: Address,
        keys: &[RecordKey],
    ) -> Result<Vec<Option<WalletRecord>>, ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetRecordsRequest {
                chain: Some(chain.0),
                wallet: wallet.to_string(),
                keys: keys.iter().map(RecordKey::to_string).collect(),
            };
            let results = server.stub.get_records(request).await?.into_owned().results;
            check_match(results.len() == keys.len(), "the number of records")?;
            let records = results.iter().map(|result| result.record.as_option());
            accept_field(records.map(|it| it.map(WalletRecord::try_from).transpose()).collect())
        });
        call.await
    }

    /// Reads the states of up to 1,000 wallets in the latest committed epoch. No proof covers them.
    pub async fn get_wallet_states(
        &self,
        chain: ChainId,
        wallets: &[Address],
    ) -> Result<WalletStates, ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetWalletStatesRequest {
                chain: Some(chain.0),
                wallets: wallets.iter().map(Address::to_string).collect(),
            };
            let response = server.stub.get_wallet_states(request).await?.into_owned();
            check_match(response.states.len() == wallets.len(), "the number of states")?;
            let states = response.states.iter().map(|it| parse_wallet_state("states", *it));
            let is_required =
                require_field("requires_open_wallets", response.requires_open_wallets);
            Ok(WalletStates {
                states: accept_field(states.collect())?,
                requires_open_wallets: accept_field(is_required)?,
            })
        });
        call.await
    }

    /// Checks that `certificate` is valid, of `chain` and, if that is given, at `height`.
    pub(crate) async fn verify_certificate(
        &self,
        server: &Server,
        certificate: &Certificate,
        chain: ChainId,
        height: Option<Height>,
    ) -> Result<(), Failure> {
        let header = &certificate.header;
        let is_match = header.chain == chain && height.is_none_or(|height| height == header.height);
        check_match(is_match, "the certificate")?;
        self.verifier.verify(server, |keys, cache| certificate.verify(keys, cache)).await
    }

    /// Returns the certificate at `height`, or with `None` the latest.
    pub async fn get_certificate(
        &self,
        chain: ChainId,
        height: Option<Height>,
    ) -> Result<Arc<Certificate>, ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetCertificateRequest {
                chain: Some(chain.0),
                height: height.map(|height| height.0),
            };
            let response = server.stub.get_certificate(request).await?.into_owned();
            let certificate = accept_field(decode_field("encoded", &response.encoded))?;
            self.verify_certificate(&server, &certificate, chain, height).await?;
            Ok(Arc::new(certificate))
        });
        call.await
    }

    /// Returns an epoch's certificate, and a witness that yields its header.
    pub async fn get_witness(
        &self,
        chain: ChainId,
        height: Height,
    ) -> Result<(Certificate, Witness), ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetWitnessRequest {
                chain: Some(chain.0),
                height: Some(height.0),
                protocol_version: CLIENT_PROTOCOL_VERSION,
            };
            let response = server.stub.get_witness(request).await?.into_owned();
            let certificate: Certificate =
                accept_field(decode_field("encoded_certificate", &response.encoded_certificate))?;
            self.verify_certificate(&server, &certificate, chain, Some(height)).await?;
            let witness = Witness::from_bytes(&response.encoded_witness);
            let witness = witness.map_err(Failure::from_invalid_response)?;
            let epoch = witness.execute().map_err(Failure::from_invalid_response)?;
            check_match(epoch.header == certificate.header, "the witness")?;
            Ok((certificate, witness))
        });
        call.await
    }

    /// Returns 1 to `max_count` consecutive epochs. It verifies their certificates, and leaves
    /// their records to the audit.
    pub async fn read_epochs(
        &self,
        chain: ChainId,
        from_height: Height,
        max_count: u32,
    ) -> Result<Vec<CertifiedEpoch>, ApiError> {
        let call = self.caller.call_download(Some(chain), |server| async move {
            let request = proto::ReadEpochsRequest {
                chain: Some(chain.0),
                from_height: Some(from_height.0),
                max_count: Some(max_count),
                protocol_version: CLIENT_PROTOCOL_VERSION,
            };
            let messages = server.stub.read_epochs(request).await?.into_owned().epochs;
            check_match(
                (1..=max_count as usize).contains(&messages.len()),
                "the number of epochs",
            )?;
            let (mut epochs, mut height) = (Vec::new(), from_height);
            for message in messages {
                let epoch: CertifiedEpoch = accept_field(decode_field("epochs", &message.encoded))?;
                self.verify_certificate(&server, &epoch.certificate, chain, Some(height)).await?;
                epochs.push(epoch);
                height = height.next();
            }
            Ok(epochs)
        });
        call.await
    }

    /// Returns the genesis to which the chain's first header in the registry commits.
    pub async fn get_chain_genesis(&self, chain: ChainId) -> Result<ChainGenesis, ApiError> {
        let call = self.caller.call_download(Some(chain), |server| async move {
            let mut bytes = Vec::new();
            for chunk_index in 0..u32::MAX {
                let request = proto::GetChainGenesisRequest { chain: Some(chain.0), chunk_index };
                let response = server.stub.get_chain_genesis(request).await?.into_owned();
                bytes.extend_from_slice(&response.chunk);
                accept_field(check_length("the genesis", bytes.len(), MAX_GENESIS_BYTES))?;
                if Some(chunk_index + 1) >= response.chunk_count {
                    break;
                }
            }
            let genesis: ChainGenesis = accept_field(decode_field("chunk", &bytes))?;
            let state = genesis.build_state().map_err(Failure::from_invalid_response)?;
            let ledger_hash = state.get_header().ledger_hash;
            let verified = self.verifier.verify(&server, |registry, _| {
                let header = registry.get_first_header(chain);
                let header = header.filter(|header| header.ledger_hash == ledger_hash);
                header.map(drop).ok_or("the genesis does not match the chain's first header")
            });
            verified.await.map(|()| genesis)
        });
        call.await
    }

    /// A replica answers about itself. A gateway answers about replica `replica_index`, or with
    /// `None` about the sequencer, and about another replica if there is no sequencer.
    pub async fn get_replica_status(
        &self,
        chain: ChainId,
        replica_index: Option<u8>,
    ) -> Result<ReplicaStatus, ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::GetReplicaStatusRequest {
                chain: Some(chain.0),
                replica_index: replica_index.map(u32::from),
            };
            accept_field(server.stub.get_replica_status(request).await?.into_owned().try_into())
        });
        call.await
    }
}
