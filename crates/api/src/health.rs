//! Decides what is wrong with a chain, from its status at the aggregator and its replicas' reports.

use std::collections::BTreeMap;

use buttonwood_messages::aggregator::{ACTIVITY_WINDOW_SECONDS, ChainStatus, NetworkStatus};
use buttonwood_messages::chain::ReplicaStatus;
use buttonwood_messages::health::{
    ArchiveHealth, DeliverySurvey, MAX_HEALTHY_LAG_MS, NetworkProblem,
};
use buttonwood_protocol::ChainId;

/// A chain is at its quota while its bucket is less than one part in this many full.
const LOW_BUCKET_DIVISOR: u64 = 10;

/// By replica index: a replica's status, or why it did not answer.
pub type ReplicaReports = Vec<Result<ReplicaStatus, String>>;

/// The network's status, with the reports of the replicas that were asked.
#[derive(Clone, Debug)]
pub struct NetworkHealth {
    pub status: NetworkStatus,
    pub replicas: BTreeMap<ChainId, ReplicaReports>,
    pub survey: DeliverySurvey,
    /// `None` without an archiver, or if it was not asked.
    pub archive: Option<ArchiveHealth>,
}

/// The most severe first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProblemKind {
    Equivocated,
    Refused,
    Behind,
    DiskFull,
    NoRelayer,
    OverQuota,
    StoreFails,
    Degraded,
    AtQuota,
    Paused,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainProblem {
    pub kind: ProblemKind,
    pub cause: String,
}

impl ProblemKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Equivocated => "equivocated",
            Self::Refused => "refused",
            Self::Behind => "behind",
            Self::DiskFull => "disk_full",
            Self::NoRelayer => "no_relayer",
            Self::OverQuota => "over_quota",
            Self::StoreFails => "store_fails",
            Self::Degraded => "degraded",
            Self::AtQuota => "at_quota",
            Self::Paused => "paused",
        }
    }
}

impl From<NetworkStatus> for NetworkHealth {
    fn from(status: NetworkStatus) -> Self {
        Self { status, replicas: BTreeMap::new(), survey: DeliverySurvey::default(), archive: None }
    }
}

impl NetworkHealth {
    /// Returns the checkpoint time since the chain's latest certificate.
    pub fn get_lag_ms(&self, chain: &ChainStatus) -> u64 {
        self.status.checkpoint.checkpoint.time_ms.saturating_sub(chain.certified_at_ms)
    }

    /// Returns whether an active chain is refused or has missed its deadline.
    pub fn is_stalled(&self, chain: &ChainStatus) -> bool {
        chain.is_active && (chain.refusal.is_some() || self.get_lag_ms(chain) > MAX_HEALTHY_LAG_MS)
    }

    /// Returns the problems that belong to no single chain. An undelivered exit is one, because its
    /// source, its destination or the relayers may be at fault, and each can blame the others.
    pub fn list_network_problems(&self) -> Vec<NetworkProblem> {
        let is_certifying = |chain: ChainId| {
            let status = self.status.chains.get(chain.0 as usize);
            status.is_some_and(|status| status.is_active && !self.is_stalled(status))
        };
        [self.status.problems.clone(), self.survey.list_problems(is_certifying)].concat()
    }

    /// Returns the problems of `chain`, the most severe first.
    pub fn list_problems(&self, chain: &ChainStatus) -> Vec<ChainProblem> {
        let reports = self.replicas.get(&chain.header.chain).map_or(&[][..], Vec::as_slice);
        let equivocation = chain.equivocation.as_ref().map(|headers| {
            let [first, second] = headers.each_ref().map(|signed| signed.header.compute_hash());
            let (first, second) = (hex::encode(first), hex::encode(second));
            let height = headers[0].header.height;
            let cause = format!("it signed two headers at height {height}: {first} and {second}");
            (ProblemKind::Equivocated, cause)
        });
        let pause = (!chain.is_active)
            .then(|| (ProblemKind::Paused, "the operator has paused it".to_owned()));
        let progress = self.diagnose_progress(chain, reports);
        let relayer = (chain.is_active
            && self.survey.chains_without_relayer.contains(&chain.header.chain))
        .then(|| {
            let cause = "its sequencer reaches no relayer, so it receives no automatic transfer";
            (ProblemKind::NoRelayer, cause.to_owned())
        });
        let disk = reports.iter().flatten().find_map(|status| status.disk_problem.as_ref());
        let disk = disk.map(|cause| {
            (ProblemKind::DiskFull, format!("it takes no operations or claims: {cause}"))
        });
        let store =
            self.survey.chains_with_failing_store.contains(&chain.header.chain).then(|| {
                let cause =
                    "its sequencer cannot write or read its object store; its log names the object";
                (ProblemKind::StoreFails, cause.to_owned())
            });
        let problems =
            [equivocation, progress, disk, relayer, store, self.diagnose_quota(chain), pause];
        let problems = problems.into_iter().flatten();
        let mut problems =
            Vec::from_iter(problems.map(|(kind, cause)| ChainProblem { kind, cause }));
        problems.sort_by_key(|problem| problem.kind);
        problems
    }

    fn diagnose_progress(
        &self,
        chain: &ChainStatus,
        reports: &[Result<ReplicaStatus, String>],
    ) -> Option<(ProblemKind, String)> {
        // Checkpoint time stands still without checkpoints, so the lag does not show this.
        let stop = self.status.problems.iter().find(|problem| problem.stops_checkpoints());
        if let Some(stop) = stop.filter(|_| chain.is_active) {
            let cause = format!("the aggregator certifies no epoch ({})", stop.kind);
            return Some((ProblemKind::Behind, cause));
        }
        let faults = describe_replica_faults(reports);
        if !self.is_stalled(chain) {
            return (!faults.is_empty()).then(|| (ProblemKind::Degraded, faults.join("; ")));
        }
        if let Some(refusal) = &chain.refusal {
            return Some((ProblemKind::Refused, refusal.clone()));
        }
        let statuses = || reports.iter().flatten();
        let problem = statuses().find_map(|status| status.problem.clone());
        // A checker's refusal never reaches the aggregator, so only the sequencer knows it.
        if let Some(refusal) = statuses().find(|status| status.is_refused) {
            return Some((ProblemKind::Refused, refusal.problem.clone().unwrap_or_default()));
        }
        let lag = format!("no certificate for {} s", self.get_lag_ms(chain) / 1000);
        let causes = Vec::from_iter([lag].into_iter().chain(problem).chain(faults));
        Some((ProblemKind::Behind, causes.join("; ")))
    }

    fn diagnose_quota(&self, chain: &ChainStatus) -> Option<(ProblemKind, String)> {
        let (time_ms, rate) =
            (self.status.checkpoint.checkpoint.time_ms, chain.quota.exits_per_second);
        let age_seconds =
            chain.last_over_quota_at_ms.map(|at_ms| time_ms.saturating_sub(at_ms) / 1000);
        if let Some(age) = age_seconds.filter(|age| *age < ACTIVITY_WINDOW_SECONDS) {
            let cause = format!(
                "an epoch exceeded {rate} exits/s {age} s ago; its exits need manual claims"
            );
            return Some((ProblemKind::OverQuota, cause));
        }
        let (available, burst) = (chain.available_exits, chain.quota.get_burst_exits());
        (available < burst.div_ceil(LOW_BUCKET_DIVISOR)).then(|| {
            let cause = format!("{available} of {burst} burst exits are left, at {rate} exits/s");
            (ProblemKind::AtQuota, cause)
        })
    }
}

fn describe_replica_faults(reports: &[Result<ReplicaStatus, String>]) -> Vec<String> {
    let faults = reports.iter().enumerate().filter_map(|(index, report)| match report {
        Ok(status) if status.is_participating => None,
        Ok(status) => Some(format!("replica {index} is {}", status.role)),
        Err(_) => Some(format!("replica {index} is unreachable")),
    });
    faults.collect()
}
