//! [`TemporaryFence`]: refuses a peer that is about to be replaced, so that it commits nothing more.
//!
//! Unlike the fence of a record it expires, so the peer returns with its log if it is not replaced.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::messages::Refusal;

/// Exceeds the time from the operator's last renewal to the start of the replacement.
const FENCE_LIFETIME: Duration = Duration::from_secs(20);

struct Fence {
    index: u8,
    next_incarnation: u64,
    expiry: Instant,
}

/// Covers at most one peer.
#[derive(Default)]
pub(crate) struct TemporaryFence(Mutex<Option<Fence>>);

impl TemporaryFence {
    /// Fences the incarnations of replica `index` below `next_incarnation`. Returns whether they were
    /// fenced already.
    pub fn renew_fence(&self, index: u8, next_incarnation: u64) -> bool {
        let was_fenced = self.is_fenced(index, next_incarnation.saturating_sub(1));
        let expiry = Instant::now() + FENCE_LIFETIME;
        *self.0.lock() = Some(Fence { index, next_incarnation, expiry });
        was_fenced
    }

    pub fn check_peer(&self, index: u8, incarnation: u64) -> Result<(), Refusal> {
        match self.is_fenced(index, incarnation) {
            true => Err(Refusal::from_error(format!("the operator is replacing replica {index}"))),
            false => Ok(()),
        }
    }

    fn is_fenced(&self, index: u8, incarnation: u64) -> bool {
        self.0.lock().as_ref().is_some_and(|fence| {
            fence.index == index
                && incarnation < fence.next_incarnation
                && Instant::now() < fence.expiry
        })
    }
}
