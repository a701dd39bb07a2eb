//! The loop of a bidirectional stream: it starts each request, and sends results as soon as they exist.

use std::sync::Arc;

use buttonwood_messages::ApiError;
use futures::{Stream, StreamExt};
use tokio::sync::mpsc;

use crate::admission::Permit;
use crate::gateway::CallResult;

/// A response message takes no further results at this weight.
const TARGET_RESPONSE_WEIGHT: usize = 1_000;

pub(crate) trait BatchResponse {
    /// About 1 for each result, and 0 only without any.
    fn measure_weight(&self) -> usize;

    fn append_response(&mut self, other: Self);
}

/// Its queue is bounded by the permits in it.
pub(crate) type ResultSender<R> = mpsc::UnboundedSender<AdmittedResults<R>>;

pub(crate) struct AdmittedResults<R> {
    pub response: R,
    /// It is held until the results are read, which bounds what a slow reader leaves behind.
    pub permit: Arc<Permit>,
}

struct ResponseStream<S, F, R> {
    requests: S,
    start_request: F,
    /// `None` after the last request.
    sender: Option<ResultSender<R>>,
    receiver: mpsc::UnboundedReceiver<AdmittedResults<R>>,
}

/// Reads requests only while the responses are read. It ends after the last request's results, or at a
/// malformed message. `start_request` returns the results of what it refuses, and sends the others later.
pub(crate) fn answer_requests<Q, R: BatchResponse>(
    requests: impl Stream<Item = CallResult<Q>> + Unpin,
    start_request: impl FnMut(Q, &ResultSender<R>) -> Result<R, ApiError>,
) -> impl Stream<Item = CallResult<R>> {
    let (sender, receiver) = mpsc::unbounded_channel();
    let stream = ResponseStream { requests, start_request, sender: Some(sender), receiver };
    futures::stream::try_unfold(stream, |mut stream| async move {
        Ok(stream.receive_results().await?.map(|response| (response, stream)))
    })
}

impl<Q, S, F, R> ResponseStream<S, F, R>
where
    S: Stream<Item = CallResult<Q>> + Unpin,
    F: FnMut(Q, &ResultSender<R>) -> Result<R, ApiError>,
    R: BatchResponse,
{
    async fn receive_results(&mut self) -> CallResult<Option<R>> {
        loop {
            let request = tokio::select! {
                results = self.receiver.recv() => {
                    return Ok(results.map(|results| self.append_ready_results(results.response)));
                }
                request = self.requests.next(), if self.sender.is_some() => request,
            };
            let Some((request, sender)) = request.zip(self.sender.as_ref()) else {
                self.sender = None;
                continue;
            };
            let refusals = (self.start_request)(request?, sender)?;
            if refusals.measure_weight() > 0 {
                return Ok(Some(refusals));
            }
        }
    }

    fn append_ready_results(&mut self, mut response: R) -> R {
        let mut weight = response.measure_weight();
        while weight < TARGET_RESPONSE_WEIGHT
            && let Ok(results) = self.receiver.try_recv()
        {
            weight += results.response.measure_weight();
            response.append_response(results.response);
        }
        response
    }
}
