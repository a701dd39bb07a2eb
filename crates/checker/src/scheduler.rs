//! Decides which chain's job gets the next worker: fairly by bytes, and only a few for one chain.

use std::collections::{BTreeMap, VecDeque};

use buttonwood_protocol::ChainId;
use buttonwood_runtime::{FairQueue, FairQueueLimits};

const QUANTUM_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy, Debug)]
pub struct SchedulerLimits {
    pub worker_count: usize,
    pub workers_per_chain: usize,
    pub chain_bytes: u64,
    /// Exceeded, up to twice, only by chains that stay within an equal share of it.
    pub total_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Job {
    pub chain: ChainId,
    pub bytes: u64,
}

struct ChainLoad<T> {
    /// Of all unfinished jobs.
    bytes: u64,
    /// The jobs that are ready or running.
    scheduled_count: usize,
    /// The jobs that wait for one of the chain's own jobs to finish.
    backlog: VecDeque<(Job, T)>,
}

pub struct Scheduler<T> {
    limits: SchedulerLimits,
    /// The jobs that wait only for a worker.
    ready: FairQueue<ChainId, (Job, T)>,
    /// Holds only chains with an unfinished job.
    chains: BTreeMap<ChainId, ChainLoad<T>>,
    total_bytes: u64,
    running_count: usize,
}

impl<T> Scheduler<T> {
    pub fn new(limits: SchedulerLimits) -> Self {
        // `push` applies the byte limits, because they cover backlogs and running jobs too.
        let ready = FairQueue::new(FairQueueLimits {
            per_key_cost: u64::MAX,
            total_cost: u64::MAX,
            quantum: QUANTUM_BYTES,
        });
        Self { limits, ready, chains: BTreeMap::new(), total_bytes: 0, running_count: 0 }
    }

    /// Returns whether the job is admitted.
    #[must_use]
    pub fn push(&mut self, job: Job, item: T) -> bool {
        if !self.has_capacity(job) {
            return false;
        }
        let load = self.chains.entry(job.chain).or_insert_with(|| ChainLoad {
            bytes: 0,
            scheduled_count: 0,
            backlog: VecDeque::new(),
        });
        load.bytes += job.bytes;
        load.backlog.push_back((job, item));
        self.total_bytes += job.bytes;
        self.advance_backlog(job.chain);
        true
    }

    /// Returns the next job to run, if a worker is free. The caller must `finish_job` it.
    pub fn start_job(&mut self) -> Option<(Job, T)> {
        if self.running_count == self.limits.worker_count {
            return None;
        }
        let (_, started) = self.ready.pop()?;
        self.running_count += 1;
        Some(started)
    }

    pub fn finish_job(&mut self, job: Job) {
        let load = self.chains.get_mut(&job.chain).expect("a running job's chain has a load");
        load.bytes -= job.bytes;
        load.scheduled_count -= 1;
        self.total_bytes -= job.bytes;
        self.running_count -= 1;
        if load.scheduled_count == 0 && load.backlog.is_empty() {
            self.chains.remove(&job.chain);
        } else {
            self.advance_backlog(job.chain);
        }
    }

    fn has_capacity(&self, job: Job) -> bool {
        let load = self.chains.get(&job.chain);
        let chain_bytes = load.map_or(0, |load| load.bytes) + job.bytes;
        let chain_count = self.chains.len() as u64 + u64::from(load.is_none());
        let is_within_share = chain_bytes <= self.limits.total_bytes / chain_count;
        let total_limit = self.limits.total_bytes.saturating_mul(1 + u64::from(is_within_share));
        chain_bytes <= self.limits.chain_bytes && self.total_bytes + job.bytes <= total_limit
    }

    fn advance_backlog(&mut self, chain: ChainId) {
        let load = self.chains.get_mut(&chain).expect("the chain has an unfinished job");
        if load.scheduled_count < self.limits.workers_per_chain
            && let Some((job, item)) = load.backlog.pop_front()
        {
            load.scheduled_count += 1;
            let pushed = self.ready.push(chain, job.bytes, (job, item));
            assert!(pushed.is_ok(), "the ready queue has no limit of its own");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_scheduler(worker_count: usize, workers_per_chain: usize) -> Scheduler<u32> {
        let (chain_bytes, total_bytes) = (60 << 20, 100 << 20);
        Scheduler::new(SchedulerLimits {
            worker_count,
            workers_per_chain,
            chain_bytes,
            total_bytes,
        })
    }

    fn build_job(chain: u32, bytes: u64) -> Job {
        Job { chain: ChainId(chain), bytes }
    }

    #[test]
    fn flooding_chain_leaves_a_worker_for_another_chain() {
        let mut scheduler = build_scheduler(3, 2);
        let (flood, other) = (build_job(0, 1000), build_job(1, 1000));
        assert!((0..100).all(|index| scheduler.push(flood, index)));
        let started = [(); 3].map(|()| scheduler.start_job());
        assert_eq!(started, [Some((flood, 0)), Some((flood, 1)), None]);
        assert!(scheduler.push(other, 0));
        assert_eq!(scheduler.start_job(), Some((other, 0)));
        scheduler.finish_job(flood);
        assert_eq!([scheduler.start_job(), scheduler.start_job()], [Some((flood, 2)), None]);
    }

    #[test]
    fn small_job_starts_before_an_earlier_huge_job() {
        let mut scheduler = build_scheduler(1, 1);
        let (huge, small) = (build_job(0, 40 << 20), build_job(1, 30_000));
        assert!(scheduler.push(huge, 0) && scheduler.push(small, 0));
        assert_eq!([scheduler.start_job(), scheduler.start_job()], [Some((small, 0)), None]);
        scheduler.finish_job(small);
        assert_eq!(scheduler.start_job(), Some((huge, 0)));
    }

    #[test]
    fn full_queue_refuses_only_heavy_chains_and_recovers() {
        let mut scheduler = build_scheduler(2, 1);
        let admitted_counts = [0, 1].map(|chain| {
            (0..).take_while(|index| scheduler.push(build_job(chain, 10 << 20), *index)).count()
        });
        assert_eq!(admitted_counts, [6, 5]);
        assert!(scheduler.push(build_job(2, 1 << 20), 0));
        while let Some((job, _)) = scheduler.start_job() {
            scheduler.finish_job(job);
        }
        assert_eq!((scheduler.total_bytes, scheduler.chains.len()), (0, 0));
    }
}
