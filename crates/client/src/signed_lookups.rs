//! Accepts that a transfer id is unused only with its chain's signature.
//!
//! A server could otherwise deny an executed payment, so that the user pays again.

use buttonwood_api::field::decode_field;
use buttonwood_api::{TransferQuery, proto};
use buttonwood_messages::ApiError;
use buttonwood_protocol::{Answer, AnswerNonce, ChainId, LookupQuery, LookupResult};

use crate::Client;
use crate::failure::{Failure, accept_field, check_match};
use crate::server::Server;

impl Client {
    pub(crate) async fn look_up_operations(
        &self,
        chain: ChainId,
        query: &LookupQuery,
    ) -> Result<LookupResult, ApiError> {
        self.caller
            .call(
                Some(chain),
                |server| async move { self.fetch_lookup(&server, chain, query).await },
            )
            .await
    }

    /// The result has one height.
    pub(crate) async fn look_up_transfer(
        &self,
        server: &Server,
        query: TransferQuery,
    ) -> Result<LookupResult, Failure> {
        let TransferQuery { source, sender, transfer_id, .. } = query;
        let query =
            LookupQuery { sender, transfer_ids: vec![transfer_id], record_keys: Vec::new() };
        self.fetch_lookup(server, source, &query).await
    }

    async fn fetch_lookup(
        &self,
        server: &Server,
        chain: ChainId,
        query: &LookupQuery,
    ) -> Result<LookupResult, Failure> {
        let nonce = AnswerNonce(rand::random());
        let request = proto::ProveOperationsRequest {
            source: Some(chain.0),
            sender: query.sender.to_string(),
            transfer_ids: query.transfer_ids.iter().map(ToString::to_string).collect(),
            answer_nonce: nonce.to_string(),
            record_keys: query.record_keys.iter().map(ToString::to_string).collect(),
        };
        let response = server.stub.prove_operations(request).await?.into_owned();
        let result: LookupResult =
            accept_field(decode_field("encoded_lookup", &response.encoded_lookup))?;
        let signature =
            accept_field(decode_field("encoded_signature", &response.encoded_signature))?;
        let is_match = result.heights.len() == query.transfer_ids.len()
            && result.records.len() == query.record_keys.len();
        check_match(is_match, "the number of results")?;
        let answer = Answer::Lookup { query, result: &result };
        self.verifier
            .verify(server, |keys, _| answer.verify(chain, nonce, &signature, keys))
            .await?;
        Ok(result)
    }
}
