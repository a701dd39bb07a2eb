//! What nodes report about settlement: the network's problems, and the exits that wait.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, NodeId, Position};
use buttonwood_transport::Service;

/// The 10 s deadline, plus the time to certify an epoch that is sealed once in each 10 s slot.
pub const MAX_HEALTHY_LAG_MS: u64 = 12_000;
/// A greater distance between checkpoint time and the aggregator replicas' clocks is a problem.
pub const MAX_TIME_LAG_MS: u64 = 10_000;

/// A problem that belongs to no single chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NetworkProblem {
    pub kind: NetworkProblemKind,
    pub cause: String,
}

/// Its text form is the stable name that the API and metrics use.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    strum::Display,
    strum::EnumString,
)]
#[strum(serialize_all = "snake_case")]
pub enum NetworkProblemKind {
    AggregatorHalted,
    AggregatorRestored,
    CheckpointsStopped,
    TimeLag,
    ExitsUndelivered,
    ChainsUnreachable,
    StoreFails,
    /// A kind that a later release has added.
    Other,
    SurveyPending,
}

/// Asks a sequencer which of its exits are late. It reads no stored data.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetDeliveryReport;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeliveryReport {
    pub lacks_relayer: bool,
    pub is_object_store_failing: bool,
    pub late_pairs: Vec<LatePair>,
}

/// A destination that has not acknowledged some exits for a few seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LatePair {
    pub destination: ChainId,
    /// No earlier exit waits, unless the destination's filter has refused it.
    pub start: Position,
    /// Changes when exits that the filter had refused have to be examined again.
    pub revision: u64,
}

/// Lets a gateway ask another which chains have told it that their [`DeliveryReport`] has a problem.
pub struct ProblemChainsService;

impl Service for ProblemChainsService {
    const ID: u8 = 21;
    const NAME: &str = "problem-chains";
    type Request = ();
    type Response = Vec<ChainId>;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 1 << 20;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        matches!((client, server), (NodeId::Gateway(_), NodeId::Gateway(_)))
    }
}

/// Asks a destination for the start of its first open gap of `source` that ends after `from`. The answer
/// is not linearizable, so that gap may have been closed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FindGapStart {
    pub source: ChainId,
    pub from: Position,
}

/// An automatic exit within quota that its destination accepts, but has not committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UndeliveredExit {
    pub source: ChainId,
    pub destination: ChainId,
    pub position: Position,
    /// The checkpoint time since its certificate.
    pub age_ms: u64,
}

/// A gateway asks the archiver for its [`ArchiveHealth`].
pub struct ArchiveHealthService;

/// The newest checkpoint whose headers the log archive holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CutAge {
    pub sequence: u64,
    pub time_ms: u64,
    /// By the archiver's clock.
    pub age_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveHealth {
    pub cut: Option<CutAge>,
    /// The chains whose header in `cut` the archive lacks.
    pub missing_chains: Vec<ChainId>,
    pub complete_cut_age_ms: Option<u64>,
    pub problem: Option<String>,
}

impl ArchiveHealth {
    pub fn from_call_error(error: impl std::fmt::Display) -> Self {
        Self { problem: Some(format!("the archiver does not answer: {error}")), ..Self::default() }
    }
}

/// What a gateway has learned from the sequencers' reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeliverySurvey {
    /// The oldest first, and at most one for each pair of chains.
    pub undelivered_exits: Vec<UndeliveredExit>,
    pub unreachable_chains: Vec<ChainId>,
    pub chains_without_relayer: Vec<ChainId>,
    pub chains_with_failing_store: Vec<ChainId>,
}

impl DeliverySurvey {
    /// Returns the problems that involve only chains for which `is_relevant` holds.
    pub fn list_problems(&self, is_relevant: impl Fn(ChainId) -> bool) -> Vec<NetworkProblem> {
        let mut overdue = self.undelivered_exits.iter().filter(|exit| {
            exit.age_ms > MAX_HEALTHY_LAG_MS
                && is_relevant(exit.source)
                && is_relevant(exit.destination)
        });
        let undelivered = overdue.next().map(|exit| {
            let UndeliveredExit { source, destination, position, age_ms } = exit;
            let cause = format!(
                "exit {position} of chain {source} has waited {} s for its credit on chain \
                 {destination}; pairs of chains found overdue: {}",
                age_ms / 1000,
                1 + overdue.count()
            );
            NetworkProblem { kind: NetworkProblemKind::ExitsUndelivered, cause }
        });
        let mut chains = self.unreachable_chains.iter().filter(|chain| is_relevant(**chain));
        let unreachable = chains.next().map(|chain| {
            let cause = format!(
                "no sequencer of chain {chain} serves this gateway; unreachable chains: {}",
                1 + chains.count()
            );
            NetworkProblem { kind: NetworkProblemKind::ChainsUnreachable, cause }
        });
        undelivered.into_iter().chain(unreachable).collect()
    }
}

/// Lets the operator ask any node for its [`NodeReport`].
pub struct HealthService;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    /// What `/readyz` answers.
    pub readiness: Result<(), String>,
    /// A gateway's latest survey.
    pub survey: Option<DeliverySurvey>,
}

impl NetworkProblem {
    /// Whether the latest checkpoint's time may be long past.
    pub fn stops_checkpoints(&self) -> bool {
        use NetworkProblemKind::*;
        matches!(self.kind, CheckpointsStopped | AggregatorHalted | AggregatorRestored)
    }
}
