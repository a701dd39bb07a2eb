//! An async lock that is granted to waiting clients fairly, by the cost of what they do with it.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_runtime::{FairQueue, FairQueueLimits};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// In microseconds of estimated work.
const WAITER_LIMITS: FairQueueLimits =
    FairQueueLimits { per_key_cost: 5_000_000, total_cost: 10_000_000, quantum: 200 };

pub struct FairLock(Arc<Mutex<Waiters>>);

struct Waiters {
    is_held: bool,
    queue: FairQueue<ClientId, oneshot::Sender<Turn>>,
}

/// Holds the lock until it is dropped, also if that happens on the way to a cancelled waiter.
pub struct Turn(Option<Arc<Mutex<Waiters>>>);

impl Default for FairLock {
    fn default() -> Self {
        Self::new()
    }
}

impl FairLock {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Waiters { is_held: false, queue: FairQueue::new(WAITER_LIMITS) })))
    }

    pub async fn acquire(&self, client: ClientId, cost: Duration) -> Result<Turn, ApiError> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut waiters = self.0.lock();
            if !std::mem::replace(&mut waiters.is_held, true) {
                return Ok(Turn(Some(self.0.clone())));
            }
            // A refused sender is dropped, which fails the receiver.
            let _ = waiters.queue.push(client, cost.as_micros() as u64, sender);
        }
        let message = "this client has too many reads waiting at the chain";
        receiver.await.map_err(|_| ApiError::new(ErrorCode::Overloaded, message))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(shared) = self.0.take() else { return };
        let mut waiters = shared.lock();
        while let Some((_, waiter)) = waiters.queue.pop() {
            match waiter.send(Turn(Some(shared.clone()))) {
                Ok(()) => return,
                Err(mut unsent) => unsent.0 = None,
            }
        }
        waiters.is_held = false;
    }
}
