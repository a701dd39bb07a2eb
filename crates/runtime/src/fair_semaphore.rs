//! [`FairSemaphore`]: grants permits to parties fairly, by the cost of what they do with them.

mod scheduler;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

pub use self::scheduler::FairSemaphoreLimits;
use self::scheduler::{Job, Scheduler};

type PermitScheduler = Scheduler<oneshot::Sender<FairLockGuard>>;

#[derive(Clone)]
pub struct FairSemaphore(Arc<Mutex<PermitScheduler>>);

/// Occupies a permit until it is dropped.
pub struct FairLockGuard {
    semaphore: FairSemaphore,
    /// `None` if the permit was never delivered.
    job: Option<Job>,
}

impl FairSemaphore {
    pub fn new(limits: FairSemaphoreLimits) -> Self {
        Self(Arc::new(Mutex::new(Scheduler::new(limits))))
    }

    /// Waits for a permit. Returns `None` at once if the party's queue is full.
    pub async fn acquire_permit(&self, party: u64, cost: u64) -> Option<FairLockGuard> {
        let (sender, receiver) = oneshot::channel();
        if !self.0.lock().push(Job { party, cost }, sender) {
            return None;
        }
        self.deliver_permits();
        receiver.await.ok()
    }

    /// Returns whether `party` holds a permit or waits for one.
    pub fn has_jobs(&self, party: u64) -> bool {
        self.0.lock().has_jobs(party)
    }

    /// Returns whether no party holds a permit or waits for one.
    pub fn is_idle(&self) -> bool {
        self.0.lock().is_idle()
    }

    fn deliver_permits(&self) {
        loop {
            let Some((job, sender)) = self.0.lock().start_job() else { return };
            if let Err(mut permit) =
                sender.send(FairLockGuard { semaphore: self.clone(), job: Some(job) })
            {
                // The permit's `drop` would recurse once for each cancelled job.
                permit.job = None;
                self.0.lock().finish_job(job);
            }
        }
    }
}

impl Drop for FairLockGuard {
    fn drop(&mut self) {
        if let Some(job) = self.job {
            self.semaphore.0.lock().finish_job(job);
            self.semaphore.deliver_permits();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn cancelled_requests_release_their_permit_and_cost() {
        let job_count = 100_000;
        let semaphore = FairSemaphore::new(FairSemaphoreLimits {
            permit_count: 1,
            permits_per_party: 1,
            party_cost: job_count,
            total_cost: job_count,
            quantum: 1,
        });
        let acquire = |cost| semaphore.acquire_permit(0, cost).now_or_never();
        let permit = acquire(1);
        assert!((1..job_count).all(|_| acquire(1).is_none()));
        assert!(matches!(acquire(1), Some(None)));
        drop(permit);
        assert!(matches!(acquire(job_count), Some(Some(_))));
    }
}
