//! A series of long polls, whose server pushes each response without waiting for its request.
//!
//! Both ends derive the next request from the last response. The client registers it as an ordinary
//! call, which the next caller with that request adopts. So limits and failure detection are those of
//! any call. A connection has one series at a time.

use std::collections::VecDeque;
use std::time::Duration;

use buttonwood_protocol::{decode, encode};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Message, Service, TransportError};

pub(crate) const MAX_SERIES_CALLS: u64 = 32;
/// Bounds what is pushed to a caller that has left, apart from one more response.
const MAX_SERIES_BYTES: usize = 512 << 10;
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) type ResponseReceiver<S> =
    oneshot::Receiver<Result<<S as Service>::Response, TransportError>>;

/// The call of a series that the server is answering.
pub(crate) struct SeriesCursor<S: Service> {
    pub call_id: u64,
    pub request: S::Request,
    call_count: u64,
    response_bytes: usize,
}

/// A request type need not be `Clone`.
pub(crate) fn copy_request<T: Message>(request: &T) -> T {
    decode(&encode(request)).expect("a request decodes from its own encoding")
}

impl<S: Service> SeriesCursor<S> {
    pub fn new(call_id: u64, request: &S::Request) -> Self {
        Self { call_id, request: copy_request(request), call_count: 1, response_bytes: 0 }
    }

    /// Returns `None` if the series ends with `response`.
    pub fn advance(self, response: &S::Response, size_bytes: usize) -> Option<Self> {
        let next = Self {
            call_id: self.call_id.checked_add(1)?,
            request: S::build_next_request(&self.request, response)?,
            call_count: self.call_count + 1,
            response_bytes: self.response_bytes + size_bytes,
        };
        (next.call_count <= MAX_SERIES_CALLS && next.response_bytes <= MAX_SERIES_BYTES)
            .then_some(next)
    }
}

/// A call that the client has registered before any caller made it.
pub(crate) struct ExpectedCall<S: Service> {
    pub call_id: u64,
    pub key: Option<u128>,
    pub registered_at: Instant,
    pub response: ResponseReceiver<S>,
}

pub(crate) fn is_abandoned<S: Service>(calls: &VecDeque<ExpectedCall<S>>) -> bool {
    calls.front().is_some_and(|call| call.registered_at.elapsed() > ADOPTION_TIMEOUT)
}
