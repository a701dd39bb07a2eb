//! Decides which party's job gets the next permit: fairly by cost, and only a few for one party.

use std::collections::{BTreeMap, VecDeque};

use crate::{FairQueue, FairQueueLimits};

#[derive(Clone, Copy, Debug)]
pub struct FairSemaphoreLimits {
    pub permit_count: usize,
    pub permits_per_party: usize,
    /// The most that one party may have waiting or running.
    pub party_cost: u64,
    /// Exceeded, up to twice, only by parties that stay within an equal share of it.
    pub total_cost: u64,
    /// The cost that each party may be served in one round.
    pub quantum: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Job {
    pub party: u64,
    pub cost: u64,
}

struct PartyLoad<T> {
    /// Of all unfinished jobs.
    cost: u64,
    /// The jobs that are ready or running.
    scheduled_count: usize,
    /// The jobs that wait for one of the party's own jobs to finish.
    backlog: VecDeque<(Job, T)>,
}

pub struct Scheduler<T> {
    limits: FairSemaphoreLimits,
    /// The jobs that wait only for a permit.
    ready: FairQueue<u64, (Job, T)>,
    /// Holds only parties with an unfinished job.
    parties: BTreeMap<u64, PartyLoad<T>>,
    total_cost: u64,
    running_count: usize,
}

impl<T> Scheduler<T> {
    pub fn new(limits: FairSemaphoreLimits) -> Self {
        // `push` applies the cost limits, because they cover backlogs and running jobs too.
        let ready = FairQueue::new(FairQueueLimits {
            per_key_cost: u64::MAX,
            total_cost: u64::MAX,
            quantum: limits.quantum,
        });
        Self { limits, ready, parties: BTreeMap::new(), total_cost: 0, running_count: 0 }
    }

    /// Returns whether the job is admitted.
    #[must_use]
    pub fn push(&mut self, job: Job, item: T) -> bool {
        if !self.has_capacity(job) {
            return false;
        }
        let load = self.parties.entry(job.party).or_insert_with(|| PartyLoad {
            cost: 0,
            scheduled_count: 0,
            backlog: VecDeque::new(),
        });
        load.cost += job.cost;
        load.backlog.push_back((job, item));
        self.total_cost += job.cost;
        self.advance_backlog(job.party);
        true
    }

    /// Returns the next job to run, if a permit is free. The caller must `finish_job` it.
    pub fn start_job(&mut self) -> Option<(Job, T)> {
        if self.running_count == self.limits.permit_count {
            return None;
        }
        let (_, started) = self.ready.pop()?;
        self.running_count += 1;
        Some(started)
    }

    pub fn finish_job(&mut self, job: Job) {
        let load = self.parties.get_mut(&job.party).expect("a running job's party has a load");
        load.cost -= job.cost;
        load.scheduled_count -= 1;
        self.total_cost -= job.cost;
        self.running_count -= 1;
        if load.scheduled_count == 0 && load.backlog.is_empty() {
            self.parties.remove(&job.party);
        } else {
            self.advance_backlog(job.party);
        }
    }

    pub fn has_jobs(&self, party: u64) -> bool {
        self.parties.contains_key(&party)
    }

    pub fn is_idle(&self) -> bool {
        self.parties.is_empty()
    }

    fn has_capacity(&self, job: Job) -> bool {
        let load = self.parties.get(&job.party);
        let party_cost = load.map_or(0, |load| load.cost) + job.cost;
        let party_count = self.parties.len() as u64 + u64::from(load.is_none());
        let is_within_share = party_cost <= self.limits.total_cost / party_count;
        let total_limit = self.limits.total_cost.saturating_mul(1 + u64::from(is_within_share));
        party_cost <= self.limits.party_cost && self.total_cost + job.cost <= total_limit
    }

    fn advance_backlog(&mut self, party: u64) {
        let load = self.parties.get_mut(&party).expect("the party has an unfinished job");
        if load.scheduled_count < self.limits.permits_per_party
            && let Some((job, item)) = load.backlog.pop_front()
        {
            load.scheduled_count += 1;
            let pushed = self.ready.push(party, job.cost, (job, item));
            assert!(pushed.is_ok(), "the ready queue has no limit of its own");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_scheduler(permit_count: usize, permits_per_party: usize) -> Scheduler<u32> {
        let (party_cost, total_cost) = (60 << 20, 100 << 20);
        Scheduler::new(FairSemaphoreLimits {
            permit_count,
            permits_per_party,
            party_cost,
            total_cost,
            quantum: 64 << 10,
        })
    }

    fn build_job(party: u64, cost: u64) -> Job {
        Job { party, cost }
    }

    #[test]
    fn flooding_party_leaves_a_permit_for_another_party() {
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
    fn full_queue_refuses_only_heavy_parties_and_recovers() {
        let mut scheduler = build_scheduler(2, 1);
        let admitted_counts = [0, 1].map(|party| {
            (0..).take_while(|index| scheduler.push(build_job(party, 10 << 20), *index)).count()
        });
        assert_eq!(admitted_counts, [6, 5]);
        assert!(scheduler.push(build_job(2, 1 << 20), 0));
        while let Some((job, _)) = scheduler.start_job() {
            scheduler.finish_job(job);
        }
        assert_eq!((scheduler.total_cost, scheduler.parties.len()), (0, 0));
    }
}
