//! Turns calls into one `CallBatch`, and the chain's responses into exactly one reply for each call.

use std::sync::Arc;

use buttonwood_messages::call_batch::{BatchedCall, BatchedReply, CallBatch, CallTimeout};
use buttonwood_messages::chain::{ChainReply, ClientRequest};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{decode, encode};
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;

type Reply = Result<ChainReply, ApiError>;

/// Runs on the connection's task, so it leaves the decoding to the batch's.
struct ReplyFilter {
    /// The most bytes of each call's reply, or `None` once it has one. A batch that is sent again after
    /// a failover repeats replies, and a chain may lie.
    limits: Mutex<Vec<Option<usize>>>,
    /// Gets one message for each call.
    sender: mpsc::UnboundedSender<(usize, Result<Vec<u8>, ApiError>)>,
}

fn refuse_response(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, format!("the chain's reply is invalid: {cause}"))
}

impl ReplyFilter {
    fn accept_response(&self, response: Reply) -> Result<(), ApiError> {
        let ChainReply::CallBatch(replies) = response? else {
            return Err(refuse_response("it is of another call"));
        };
        let mut limits = self.limits.lock();
        for BatchedReply { call_index, reply } in replies {
            let index = usize::from(call_index);
            if let Some(limit) = limits.get_mut(index).and_then(Option::take) {
                let reply = Some(reply).filter(|reply| reply.len() <= limit);
                let refuse =
                    || refuse_response(format_args!("it exceeds the limit of {limit} bytes"));
                self.sender.send((index, reply.ok_or_else(refuse))).ok();
            }
        }
        Ok(())
    }

    fn accept_last_response(&self, response: Reply) {
        let error = self.accept_response(response).err();
        for (index, limit) in self.limits.lock().iter_mut().enumerate() {
            if limit.take().is_some() {
                let error = error.clone().unwrap_or_else(|| refuse_response("it omits the call"));
                self.sender.send((index, Err(error))).ok();
            }
        }
    }
}

/// `send_batch` returns the last response.
pub(crate) fn run_remote_batch<F: Future<Output = Reply>>(
    calls: Vec<(ClientRequest, Instant)>,
    send_batch: impl FnOnce(CallBatch) -> F,
) -> impl Stream<Item = (usize, Reply)> {
    let limits =
        Vec::from_iter(calls.iter().map(|it| Some(it.0.request.compute_max_reply_bytes())));
    let (call_count, max_reply_bytes) = (calls.len(), limits.iter().flatten().sum());
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let filter = Arc::new(ReplyFilter { limits: Mutex::new(limits), sender });
    let calls =
        calls.into_iter().map(|(ClientRequest { client, request }, deadline)| BatchedCall {
            client,
            timeout: CallTimeout::from_deadline(deadline),
            request: encode(&request),
        });
    let partial_filter = filter.clone();
    let sink = Arc::new(move |response| partial_filter.accept_response(response).is_ok());
    let call = send_batch(CallBatch { calls: calls.collect(), max_reply_bytes, sink: Some(sink) });
    let call = call.map(move |response| filter.accept_last_response(response));
    let replies = stream::poll_fn(move |context| receiver.poll_recv(context));
    let no_replies = call.into_stream().filter_map(|()| std::future::ready(None));
    stream::select(replies, no_replies).take(call_count).map(|(index, encoded)| {
        (index, encoded.and_then(|bytes| decode::<Reply>(&bytes).map_err(refuse_response)?))
    })
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::chain::ClientId;
    use buttonwood_messages::recovery::GetStartVersion;
    use buttonwood_protocol::RegistryVersion;

    use super::*;

    fn build_response(replies: &[(u16, Vec<u8>)]) -> Reply {
        let replies = replies.iter().cloned();
        let replies = replies.map(|(call_index, reply)| BatchedReply { call_index, reply });
        Ok(ChainReply::CallBatch(replies.collect()))
    }

    fn encode_version(version: u32) -> Vec<u8> {
        encode(&Reply::Ok(ChainReply::GetStartVersion(RegistryVersion(version))))
    }

    fn start_batch<F: Future<Output = Reply>>(
        send_batch: impl FnOnce(CallBatch) -> F,
    ) -> impl Stream<Item = (usize, Result<u32, String>)> {
        let call = ClientRequest { client: ClientId(0), request: GetStartVersion.into() };
        run_remote_batch(vec![(call, Instant::now()); 4], send_batch).map(|reply| match reply {
            (index, Ok(ChainReply::GetStartVersion(version))) => (index, Ok(version.0)),
            (index, reply) => {
                let error = reply.unwrap_err();
                assert!(error.is_retriable(), "{error}");
                (index, Err(error.message))
            }
        })
    }

    #[tokio::test]
    async fn reply_does_not_wait_for_the_other_calls_of_its_batch() {
        let replies = start_batch(|batch| {
            batch.sink.unwrap()(build_response(&[(2, encode_version(7))]));
            std::future::pending()
        });
        assert_eq!(std::pin::pin!(replies).next().await, Some((2, Ok(7))));
    }

    #[tokio::test]
    async fn each_call_gets_one_reply_whatever_the_chain_sends() {
        let replies = start_batch(async |batch| {
            let partial = [(1, encode_version(7)), (1, encode_version(8)), (9, encode_version(9))];
            batch.sink.unwrap()(build_response(&partial));
            build_response(&[(1, encode_version(9)), (0, vec![0; 1 << 20]), (3, vec![0xff])])
        });
        let replies = replies.collect::<Vec<_>>().await;
        assert_eq!(Vec::from_iter(replies.iter().map(|reply| reply.0)), [1, 0, 3, 2]);
        assert_eq!(replies[0].1, Ok(7));
        for (reply, expected) in replies[1..].iter().zip(["exceeds", "invalid", "omits"]) {
            assert!(reply.1.as_ref().unwrap_err().contains(expected), "{reply:?}");
        }
    }
}
