//! Accepts an operation's final error only with its chain's signature.
//!
//! A server could execute an operation and report that it never will, so that the user pays again.

use std::sync::{Arc, OnceLock};

use buttonwood_api::field::decode_field;
use buttonwood_api::proto;
use buttonwood_messages::ApiError;
use buttonwood_protocol::{Answer, AnswerNonce, OperationReceipt, SignedOperation};
use tokio::sync::OnceCell;

use crate::Client;
use crate::failure::{Failure, accept_field, check_match, mark_undecided};
use crate::operations::encode_operation;
use crate::retry::Retry;
use crate::server::Server;

impl Client {
    /// Repeats `attempt` until it succeeds or fails for good. From then on, or from the start with
    /// a `reported` final error, each attempt asks for the chain's signature instead. `from_receipt` is for an
    /// operation that turns out to have executed.
    pub(crate) async fn repeat_submission<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        operation: &SignedOperation,
        (retry, reported): (&mut Retry<'_>, Option<ApiError>),
        attempt: impl Fn(Arc<Server>) -> F,
        from_receipt: fn(OperationReceipt) -> T,
    ) -> Result<T, ApiError> {
        let (reported, attempt) = (&reported.map_or_else(OnceLock::new, OnceLock::from), &attempt);
        let refuse_until_ms = &OnceCell::new();
        let attempt = |server: Arc<Server>| async move {
            let reported = match reported.get() {
                Some(error) => error,
                None => match attempt(server.clone()).await {
                    Err(failure) if !failure.error.is_retriable() => {
                        reported.get_or_init(|| failure.error)
                    }
                    result => return result,
                },
            };
            // Boxed, so that a call that succeeds needs no memory for it.
            let outcome = Box::pin(async {
                let choose_time = || self.choose_refuse_until_ms(&operation.operation);
                let time_ms = *(refuse_until_ms.get_or_try_init(choose_time).await)
                    .map_err(|error| Failure::from_error(mark_undecided(error)))?;
                let outcome = self.fetch_outcome(&server, operation, time_ms).await;
                Ok::<_, Failure>(outcome.map_err(discredit_failure)?.map_err(|signed| {
                    if time_ms > operation.operation.valid_until_ms {
                        // From a cached checkpoint, two clients could keep refusing each other's retries.
                        self.verifier.discard_clock_reading();
                        let transfer_id = operation.operation.transfer_id;
                        self.signing_times.lock().choose_next_ms(transfer_id, time_ms);
                    }
                    Failure::from_error(restore_cause(signed, reported, time_ms))
                }))
            });
            let outcome = outcome.await?;
            self.verifier.observe_answer(outcome.as_ref().map(|receipt| &receipt.certificate));
            outcome.map(from_receipt)
        };
        let result = retry.repeat_attempts(&attempt).await;
        result.inspect_err(|error| self.observe_refusal(operation.operation.transfer_id, error))
    }

    /// The inner result is verified.
    async fn fetch_outcome(
        &self,
        server: &Server,
        operation: &SignedOperation,
        refuse_until_ms: u64,
    ) -> Result<Result<OperationReceipt, ApiError>, Failure> {
        let (chain, nonce) = (operation.operation.chain, AnswerNonce(rand::random()));
        let encoded = encode_operation(operation).map_err(Failure::from_error)?;
        let request = proto::ConfirmOperationRequest {
            chain: Some(chain.0),
            encoded: encoded.clone(),
            answer_nonce: nonce.to_string(),
            refuse_until_ms,
        };
        let response = server.stub.confirm_operation(request).await?.into_owned();
        let Some(error) = response.error.into_option() else {
            let receipt: OperationReceipt =
                accept_field(decode_field("encoded_receipt", &response.encoded_receipt))?;
            check_match(receipt.is_for(operation), "the receipt")?;
            self.verifier.verify(server, |keys, cache| receipt.verify(keys, cache)).await?;
            return Ok(Ok(receipt));
        };
        let signature =
            accept_field(decode_field("encoded_signature", &response.encoded_signature))?;
        let proto::Error { code, message, .. } = error;
        let answer = Answer::new_refusal(&encoded, refuse_until_ms, &code, &message);
        self.verifier
            .verify(server, |keys, _| answer.verify(chain, nonce, &signature, keys))
            .await?;
        Ok(Err(proto::Error { code, message, retriable: Some(false), ..Default::default() }.into()))
    }
}

/// A chain records only a refusal's code and time, so only its first answer has the cause. Takes that
/// message if `signed` is the record of this signing, which reaches `refused_ms`.
fn restore_cause(signed: ApiError, reported: &ApiError, refused_ms: u64) -> ApiError {
    let is_same_refusal = signed.code == reported.code
        && signed.find_refusal_time_ms() == Some(refused_ms)
        && reported.find_refusal_time_ms().is_none();
    if is_same_refusal { ApiError { message: reported.message.clone(), ..signed } } else { signed }
}

/// Makes a final error without a signature retriable, so that another server is asked.
fn discredit_failure(failure: Failure) -> Failure {
    if failure.error.is_retriable() {
        return failure;
    }
    Failure::from_invalid_response(format_args!("no chain has signed the error {}", failure.error))
}
