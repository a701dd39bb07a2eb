//! Many clients' calls to one chain in one message. Each has its own client, timeout and reply.
//!
//! The chain sends the replies that are ready together in one partial response, so none waits for
//! another call. Calls and replies are nested as bytes, so that decoding never recurses.

use std::fmt;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;

use crate::chain::{ChainReply, ClientId};
use crate::{ApiError, ErrorCode};

pub const MAX_BATCH_CALLS: usize = 1_024;

/// Takes a partial response, and returns whether it could.
pub type ReplySink = Arc<dyn Fn(Result<ChainReply, ApiError>) -> bool + Send + Sync>;

/// An error in place of the last response stands for every call that has no reply yet.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct CallBatch {
    #[borsh(deserialize_with = "crate::reply_limits::read_list::<MAX_BATCH_CALLS, _, _>")]
    pub calls: Vec<BatchedCall>,
    /// The caller's bound on all responses together.
    #[borsh(skip)]
    pub max_reply_bytes: usize,
    /// Set by the caller to receive partial responses, and by the transport for the chain to send them.
    #[borsh(skip)]
    pub sink: Option<ReplySink>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchedCall {
    pub client: ClientId,
    pub timeout: CallTimeout,
    /// An encoded `ChainRequest`.
    pub request: Vec<u8>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchedReply {
    pub call_index: u16,
    /// An encoded `Result<ChainReply, ApiError>`.
    pub reply: Vec<u8>,
}

/// The time within which a chain may admit a call. It travels as a duration, so it needs no common clock.
#[derive(Clone, Copy, Debug, BorshDeserialize)]
pub struct CallTimeout {
    remaining_ms: u32,
    /// Set at the caller, so that a request that is sent late, or again, carries only what is left.
    #[borsh(skip)]
    deadline: Option<Instant>,
}

impl CallTimeout {
    pub fn from_deadline(deadline: Instant) -> Self {
        Self { remaining_ms: 0, deadline: Some(deadline) }
    }

    pub fn get_remaining_time(self) -> Duration {
        let received = Duration::from_millis(self.remaining_ms.into());
        self.deadline.map_or(received, |time| time.saturating_duration_since(Instant::now()))
    }
}

impl BorshSerialize for CallTimeout {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let remaining_ms = self.get_remaining_time().as_micros().div_ceil(1_000);
        u32::try_from(remaining_ms).unwrap_or(u32::MAX).serialize(writer)
    }
}

/// Refuses a call whose `deadline` has passed. An earlier attempt may still execute.
pub fn check_deadline(deadline: Instant) -> Result<(), ApiError> {
    if Instant::now() < deadline {
        return Ok(());
    }
    let message = "the call's timeout passed before its chain admitted it";
    Err(ApiError::new(ErrorCode::Unavailable, message))
}

impl fmt::Debug for CallBatch {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("CallBatch").field("calls", &self.calls).finish_non_exhaustive()
    }
}
