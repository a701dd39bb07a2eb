//! The call that returns an operation's receipt, or its chain's signature on a final error.

use buttonwood_api::field::{check_length, encode_field, parse_chain, parse_text};
use buttonwood_api::proto;
use buttonwood_messages::chain::{ClientId, MAX_BATCH_OUTPUTS};
use buttonwood_messages::packed::estimate_item_count;
use buttonwood_messages::signed_answers::{ConfirmOperation, ConfirmedOutcome};

use crate::access::{Scope, check_submission};
use crate::gateway::{CallResult, Gateway};

impl Gateway {
    pub async fn confirm_operation(
        &self,
        client: ClientId,
        request: proto::ConfirmOperationRequest,
        scope: &Scope,
    ) -> CallResult<proto::ConfirmOperationResponse> {
        let outcome = async {
            let (chain, item_count) =
                (parse_chain("chain", request.chain)?, estimate_item_count(&request.encoded));
            check_submission(scope, &[chain])?;
            check_length("outputs", item_count, MAX_BATCH_OUTPUTS)?;
            let nonce = parse_text("answer_nonce", &request.answer_nonce)?;
            // It waits for an epoch, so it must not hold a slot in the client's window of reads.
            let permit = self.admission.try_acquire(client, chain, item_count)?;
            let (encoded, refuse_until_ms) = (request.encoded, request.refuse_until_ms);
            let call = ConfirmOperation { encoded, refuse_until_ms, nonce };
            self.call_admitted(&permit, None, call).await
        };
        // An earlier attempt may have executed the operation, or still can.
        let outcome =
            outcome.await.map_err(|error| proto::Error { retriable: Some(true), ..error })?;
        Ok(match outcome {
            ConfirmedOutcome::Executed(receipt) => proto::ConfirmOperationResponse {
                encoded_receipt: encode_field(&receipt),
                ..Default::default()
            },
            ConfirmedOutcome::Refused(error, signature) => proto::ConfirmOperationResponse {
                error: proto::Error::from(error).into(),
                encoded_signature: encode_field(&signature),
                ..Default::default()
            },
        })
    }
}
