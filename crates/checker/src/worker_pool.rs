//! Hands out worker permits to async tasks in the order of a [`Scheduler`].

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::scheduler::{Job, Scheduler, SchedulerLimits};

type PermitScheduler = Scheduler<oneshot::Sender<WorkerPermit>>;

#[derive(Clone)]
pub struct WorkerPool(Arc<Mutex<PermitScheduler>>);

/// Occupies a worker until it is dropped.
pub struct WorkerPermit {
    pool: WorkerPool,
    /// `None` if the permit was never delivered.
    job: Option<Job>,
}

impl WorkerPool {
    pub fn new(limits: SchedulerLimits) -> Self {
        Self(Arc::new(Mutex::new(Scheduler::new(limits))))
    }

    /// Waits for a worker. Returns `None` at once if the chain's queue is full.
    pub async fn acquire_permit(&self, job: Job) -> Option<WorkerPermit> {
        let (sender, receiver) = oneshot::channel();
        if !self.0.lock().push(job, sender) {
            return None;
        }
        self.deliver_permits();
        receiver.await.ok()
    }

    fn deliver_permits(&self) {
        loop {
            let Some((job, sender)) = self.0.lock().start_job() else { return };
            if let Err(mut permit) =
                sender.send(WorkerPermit { pool: self.clone(), job: Some(job) })
            {
                // The permit's `drop` would recurse once for each cancelled job.
                permit.job = None;
                self.0.lock().finish_job(job);
            }
        }
    }
}

impl Drop for WorkerPermit {
    fn drop(&mut self) {
        if let Some(job) = self.job {
            self.pool.0.lock().finish_job(job);
            self.pool.deliver_permits();
        }
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::ChainId;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn cancelled_requests_release_their_worker_and_bytes() {
        let job_count = 100_000;
        let pool = WorkerPool::new(SchedulerLimits {
            worker_count: 1,
            workers_per_chain: 1,
            chain_bytes: job_count,
            total_bytes: job_count,
        });
        let acquire = |bytes| pool.acquire_permit(Job { chain: ChainId(0), bytes }).now_or_never();
        let permit = acquire(1);
        assert!((1..job_count).all(|_| acquire(1).is_none()));
        assert!(matches!(acquire(1), Some(None)));
        drop(permit);
        assert!(matches!(acquire(job_count), Some(Some(_))));
    }
}
