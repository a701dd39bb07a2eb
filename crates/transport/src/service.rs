//! The declaration of a service: its messages, its callers and its limits.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;

pub trait Message: BorshSerialize + BorshDeserialize + Send + Sync + 'static {}
impl<T: BorshSerialize + BorshDeserialize + Send + Sync + 'static> Message for T {}

/// Takes the responses of a call that precede its last one. It returns whether it could, and never waits.
pub type ResponseSink<T> = Arc<dyn Fn(T) -> bool + Send + Sync>;

pub trait Service: 'static {
    /// Unique in the network. 1 to 15 belong to replication.
    const ID: u8;
    const NAME: &str;
    type Request: Message;
    type Response: Message;
    const MAX_REQUEST_BYTES: usize;
    const MAX_RESPONSE_BYTES: usize;

    /// Inbound connections from one peer. One more closes the oldest, which may be half open.
    const MAX_CONNECTIONS_PER_PEER: usize = 16;
    /// A channel or an RPC client queues a message while fewer bytes than this are unsent.
    const SEND_QUEUE_BYTES: usize = 4 << 20;
    /// Bounds both an RPC server's running requests from one peer, each counted as its size plus
    /// 512 bytes, and its unsent responses on one connection.
    const MAX_IN_FLIGHT_BYTES: usize = 32 << 20;

    /// Whether an RPC server polls a connection's handlers in that connection's task, which saves each
    /// request a task and two polls. They then share one thread and one turn, so it suits only a service
    /// whose peers each have a few calls at a time, none of which computes for long.
    const RUNS_HANDLERS_INLINE: bool = false;

    /// An RPC client pings after this much silence while a call is outstanding. The interval
    /// grows with the age of the youngest waiting call, so that a long poll needs few pings.
    const PING_INTERVAL: Duration = Duration::from_millis(150);
    /// A channel's client pings after this much silence. Without it, a channel does not detect a
    /// paused or partitioned peer.
    const KEEPALIVE_INTERVAL: Option<Duration> = None;
    /// A connection is closed after this much further silence following a ping. It must exceed
    /// 500 ms, because a peer that applies backpressure reports only every 250 ms.
    const PING_TIMEOUT: Duration = Duration::from_secs(1);

    fn is_allowed(client: NodeId, server: NodeId) -> bool;

    /// An RPC client neither buffers nor decodes a larger response to `request`. Partial responses count
    /// toward it.
    fn compute_max_response_bytes(_request: &Self::Request) -> usize {
        Self::MAX_RESPONSE_BYTES
    }

    /// Returns where an RPC client delivers the partial responses to `request`, on the connection's
    /// task. A request that is sent again may get the same ones again.
    fn get_partial_sink(_request: &Self::Request) -> Option<ResponseSink<Self::Response>> {
        None
    }

    /// Lets an RPC server's handler of `request` send partial responses, if it has any.
    fn attach_partial_sink(
        _request: &mut Self::Request,
        _create_sink: impl FnOnce() -> ResponseSink<Self::Response>,
    ) {
    }

    /// Whether the handler's future charges `request` to a budget of its own when it starts. From then on,
    /// `request` counts only 512 bytes toward [`Self::MAX_IN_FLIGHT_BYTES`].
    fn is_charged_by_handler(_request: &Self::Request) -> bool {
        false
    }

    /// Identifies a long poll that may be part of a series. Equal keys ask for the same data.
    fn get_series_key(_request: &Self::Request) -> Option<u128> {
        None
    }

    /// Returns the long poll that the caller is expected to make next.
    fn build_next_request(
        _request: &Self::Request,
        _response: &Self::Response,
    ) -> Option<Self::Request> {
        None
    }
}

/// A replica's answer that it does not lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Redirect {
    /// The index of the replica that it believes to lead.
    pub leader: Option<u8>,
}

/// A service that only the leader of a Raft group answers.
pub trait LeaderService: Service {
    fn get_redirect(response: &Self::Response) -> Option<Redirect>;
}
