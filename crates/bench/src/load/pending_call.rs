//! [`PendingCall`]: a call in flight, which reaches the history even if it is cancelled.

use buttonwood_client::ApiError;
use buttonwood_protocol::ChainId;

use crate::history::{Call, CallSink, Failure, Reply, Request, Route};

/// Is recorded as cancelled if it is dropped without a result. Each row in flight has one, so it
/// reserves no memory for the reply.
pub(super) struct PendingCall<'a> {
    sink: &'a dyn CallSink,
    sent_us: u64,
    route: Route,
    chain: ChainId,
    /// `None` once the call is recorded.
    request: Option<Request>,
}

impl<'a> PendingCall<'a> {
    pub fn start(sink: &'a dyn CallSink, route: Route, chain: ChainId, request: Request) -> Self {
        Self { sink, sent_us: sink.get_time_us(), route, chain, request: Some(request) }
    }

    pub fn record_result<T>(
        mut self,
        result: &Result<T, ApiError>,
        build_reply: impl FnOnce(&T) -> Reply,
    ) {
        let result = result.as_ref().map(build_reply);
        self.record_once(result.map_err(|error| Failure::Error(error.code)));
    }

    fn record_once(&mut self, result: Result<Reply, Failure>) {
        let Some(request) = self.request.take() else { return };
        let Self { sink, sent_us, route, chain, .. } = *self;
        let received_us = sink.get_time_us();
        let call = Call { sent_us, received_us, route, chain, request, result };
        sink.record_call(call);
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.record_once(Err(Failure::Cancelled));
    }
}
