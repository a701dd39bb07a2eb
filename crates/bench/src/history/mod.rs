//! The history of a run: everything that the clients sent and received, with its times.
//!
//! Times are microseconds on a load machine's monotonic clock, from the creation of the first
//! machine's history. The SDK has verified every receipt and certificate, so the history keeps their
//! facts without proofs.

mod file;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_client::{ErrorCode, Stage};
use buttonwood_protocol::{
    Amount, ChainId, EpochHeader, Exit, Hash, Height, NodeId, Position, TokenId,
};

use crate::trace::{Account, AccountIndex, Allocation, Transfer, TransferIndex};
pub use file::{CallBuffer, CallSink, Recorder, get_history_file_name, read_history};

/// The most rows, accounts or allocations in one event, so that no large buffer is needed.
pub const ITEMS_PER_EVENT: usize = 10_000;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// The first event.
    Setup(Box<Setup>),
    /// Defines the next transfer indexes: first the trace's rows, then what fault actions add.
    Transfers(Vec<Transfer>),
    /// Time 0 of the trace.
    LoadStarted {
        time_us: u64,
    },
    /// Every row has finished, or the wait for them has timed out.
    LoadEnded {
        time_us: u64,
    },
    Call(Call),
    /// An item of a chain's credit stream.
    Epoch {
        received_us: u64,
        epoch: Epoch,
        credits: Vec<ObservedExit>,
    },
    Fault(FaultRecord),
    Audit {
        chain: ChainId,
        error: Option<String>,
    },
    /// After the faults were undone, the cluster did not return to a consistent state.
    RecoveryFailed {
        description: String,
    },
    /// An honest node has exited, although no fault killed it.
    NodeExited {
        description: String,
    },
    /// A lie or a flooding claim got another answer than the protocol prescribes.
    IsolationViolation {
        description: String,
    },
    /// One measurement of how far this machine's times can be from the first machine's.
    ClockError {
        error_us: u64,
    },
    /// The transfer's `valid_until_ms` is at this time, by the load machine's wall clock.
    Expiry {
        transfer: TransferIndex,
        time_us: u64,
    },
    /// The longest time for which a sender of this machine never ran out of work.
    GeneratorBacklog {
        duration_us: u64,
    },
    /// The run did not exercise something that its options ask for.
    NothingChecked {
        description: String,
    },
    /// Each row has a small client of its own, and settles only with [`Event::CreditObtained`].
    ClientsObtainCredits,
    /// The client that sent the transfer has verified its credit.
    CreditObtained {
        transfer: TransferIndex,
        time_us: u64,
    },
    /// A read of `--reads-per-transfer` has failed, or was answered this long after it was due.
    ReadEnded {
        read_type: ReadType,
        latency_us: Option<u32>,
    },
    /// These two continue the lists of the setup.
    Accounts(Vec<Account>),
    Allocations(Vec<Allocation>),
    /// The exit's destination has returned it, as a reply or that chain's credit stream shows.
    Returned {
        receipt: Receipt,
        is_in_stream: bool,
    },
    /// After the load, a source's exit stream has shown the exits of transfers that got no answer.
    ExitsStreamed {
        received_us: u64,
        header: HeaderId,
        exits: Vec<ObservedExit>,
    },
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    clap::ValueEnum,
    strum::IntoStaticStr,
    serde::Serialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[strum(serialize_all = "snake_case")]
#[serde(rename_all = "snake_case")]
pub enum ReadType {
    Balance,
    Status,
    History,
    /// The status of a transfer that is older than 30 s.
    OldStatus,
}

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    clap::ValueEnum,
    strum::Display,
    BorshSerialize,
    BorshDeserialize,
)]
#[strum(serialize_all = "snake_case")]
pub enum Cadence {
    #[default]
    Adaptive,
    Fixed,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Setup {
    pub chain_count: u32,
    pub cadence: Cadence,
    pub row_count: u32,
    /// The load machines apart from the first. Each has a history of its own.
    pub joined_machine_count: u32,
    pub accounts: Vec<Account>,
    pub allocations: Vec<Allocation>,
    /// Their balances are not read, and they are not audited.
    pub dishonest_chains: Vec<ChainId>,
}

/// A failed attempt, or a call's result. Its `sent_us` may be that of an earlier attempt.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Call {
    pub sent_us: u64,
    pub received_us: u64,
    pub route: Route,
    /// The chain that the request is for.
    pub chain: ChainId,
    pub request: Request,
    pub result: Result<Reply, Failure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Route {
    /// Through the gateways, with the SDK's retries.
    Gateways,
    /// One attempt, directly to the chain's replica with this index.
    Replica(u8),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Withdraw(TransferIndex),
    /// A claim that is not valid may get any error.
    Claim {
        exits: Vec<ObservedExit>,
        is_valid: bool,
    },
    GetClaim {
        source: ChainId,
        position: Position,
    },
    GetStatus(TransferIndex),
    GetLatestCertificate,
    GetBalances {
        accounts: Vec<AccountIndex>,
        is_final: bool,
    },
    /// Recorded only when it fails. The stream's items are [`Event::Epoch`].
    SubscribeCredits,
    /// The reply holds only the header of the call's chain.
    GetNetworkStatus,
    /// The first page, newest first.
    ListHistory(AccountIndex),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Withdrawn(Receipt),
    /// By exit of the request.
    Claimed(Vec<Result<Receipt, ErrorCode>>),
    Claim(Option<Receipt>),
    Status {
        stage: Stage,
        exit: Option<Receipt>,
        credit: Option<Receipt>,
    },
    Certificate(HeaderId),
    /// By account of the request.
    Balances {
        height: Height,
        balances: Vec<Vec<(TokenId, Amount)>>,
    },
    History {
        items: Vec<HistoryItem>,
        has_next_page: bool,
    },
}

/// An entry of a wallet's history. They sort by height first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct HistoryItem {
    pub height: Height,
    pub is_sent: bool,
    pub source: ChainId,
    pub position: Position,
    /// `None` if any field differs from that of the transfer that its transfer id names.
    pub transfer: Option<TransferIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    Error(ErrorCode),
    /// The client stopped waiting for the reply.
    Cancelled,
}

/// Acknowledges an exit on its source, or its credit on its destination.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub header: HeaderId,
    pub exit: ObservedExit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderId {
    pub chain: ChainId,
    pub height: Height,
    /// The first 8 bytes of the header's hash.
    pub hash_prefix: u64,
}

fn get_hash_prefix(hash: &Hash) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| hash[index]))
}

impl From<&EpochHeader> for HeaderId {
    fn from(header: &EpochHeader) -> Self {
        let hash_prefix = get_hash_prefix(&header.compute_hash());
        Self { chain: header.chain, height: header.height, hash_prefix }
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Epoch {
    pub header: HeaderId,
    pub previous_hash_prefix: u64,
    pub first_position: Position,
    pub exit_count: u32,
    pub claim_count: u32,
    pub witness_bytes: u32,
}

impl Epoch {
    pub fn new(header: &EpochHeader, witness_bytes: u32) -> Self {
        Self {
            header: header.into(),
            previous_hash_prefix: get_hash_prefix(&header.previous_hash),
            first_position: header.first_position,
            exit_count: header.exit_count,
            claim_count: header.claim_count,
            witness_bytes,
        }
    }
}

/// An exit, without loss: a short form if it matches a transfer, and in full otherwise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ObservedExit {
    /// Every other field equals that of the transfer that its transfer id names.
    Matched { transfer: TransferIndex, position: Position, range_start: Position },
    /// A return. Only a dishonest chain may certify any other.
    Unmatched { exit: Box<Exit>, recipient: Option<AccountIndex> },
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct FaultRecord {
    /// The fault's row in `faults.csv`.
    pub row: String,
    pub target_chain: Option<ChainId>,
    pub started_us: u64,
    /// When it took effect, after finding its node and putting its claims in flight.
    pub injected_us: u64,
    pub ended_us: u64,
    pub counts: BTreeMap<String, u64>,
    pub notes: Vec<String>,
    pub impact: FaultImpact,
    /// Why the fault was not performed.
    pub skip_reason: Option<String>,
    /// Of a `measure_window`, from `injected_us` on.
    pub window: Option<WindowUsage>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct WindowUsage {
    pub duration_us: u64,
    pub nodes: Vec<(NodeId, ProcessUsage)>,
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ProcessUsage {
    pub cpu_seconds: f64,
    pub received_bytes: u64,
    pub written_bytes: u64,
    /// At the end of the window.
    pub pss_bytes: u64,
    pub rss_bytes: u64,
}

/// Which liveness promises a fault suspends. None suspends a safety promise. The rows that it affects
/// need not finish if it outlasts the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Default, BorshSerialize, BorshDeserialize)]
pub enum FaultImpact {
    #[default]
    None,
    /// This chain's deadlines, for the whole run.
    Chain(ChainId),
    /// Every chain's deadline, while the fault lasts.
    Network,
    /// As `Network`, but each group keeps a quorum, so every row has to finish.
    Failover,
    /// None, although this chain's rows are delayed.
    Delay(ChainId),
}

impl FaultImpact {
    pub fn get_delayed_chain(self) -> Option<ChainId> {
        match self {
            Self::Chain(chain) | Self::Delay(chain) => Some(chain),
            Self::None | Self::Network | Self::Failover => None,
        }
    }
}
