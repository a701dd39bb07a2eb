//! Runs the calls of a gateway's batch side by side, and sends each reply as soon as it exists.

use buttonwood_messages::call_batch::{BatchedCall, BatchedReply, CallBatch, check_deadline};
use buttonwood_messages::chain::{ChainReply, ClientRequest};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{decode, encode};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

/// A response takes no further reply at this size.
const TARGET_RESPONSE_BYTES: usize = 64 << 10;

/// Returns the last replies, after sending the earlier ones as partial responses. `answer_call` gets
/// each call with its deadline.
pub async fn answer_batch<F: Future<Output = Result<ChainReply, ApiError>>>(
    batch: CallBatch,
    answer_call: impl Fn(ClientRequest, Instant) -> F,
) -> Result<ChainReply, ApiError> {
    let received_at = Instant::now();
    let start_call = |(call_index, call)| {
        answer_batched_call(call, received_at, &answer_call).map(move |reply| (call_index, reply))
    };
    let mut answers = FuturesUnordered::from_iter((0..).zip(batch.calls).map(start_call));
    loop {
        let (mut replies, mut byte_count, mut redirect) = (Vec::new(), 0, None);
        let mut ready = answers.next().await;
        while let Some((call_index, reply)) = ready {
            match reply {
                Err(error) if error.code == ErrorCode::NotSequencer => redirect = Some(error),
                reply => {
                    let reply = encode(&reply);
                    byte_count += reply.len();
                    replies.push(BatchedReply { call_index, reply });
                }
            }
            let has_room = byte_count < TARGET_RESPONSE_BYTES && redirect.is_none();
            ready = has_room.then(|| answers.next().now_or_never()).flatten().flatten();
        }
        if answers.is_empty() && redirect.is_none() {
            return Ok(ChainReply::CallBatch(replies));
        }
        let is_sent = replies.is_empty()
            || batch.sink.as_ref().is_some_and(|sink| sink(Ok(ChainReply::CallBatch(replies))));
        // After a redirect, the gateway sends the batch to the next sequencer.
        redirect.map_or(Ok(()), Err)?;
        if !is_sent {
            let message = "the gateway is not reading the chain's replies";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
    }
}

async fn answer_batched_call<F: Future<Output = Result<ChainReply, ApiError>>>(
    BatchedCall { client, timeout, request: encoded }: BatchedCall,
    received_at: Instant,
    answer_call: impl Fn(ClientRequest, Instant) -> F,
) -> Result<ChainReply, ApiError> {
    let deadline = received_at + timeout.get_remaining_time();
    check_deadline(deadline)?;
    let request = decode(&encoded).map_err(|error| {
        ApiError::new(ErrorCode::Unavailable, format!("cannot decode a batched call: {error}"))
    })?;
    drop(encoded);
    answer_call(ClientRequest { client, request }, deadline).await
}
