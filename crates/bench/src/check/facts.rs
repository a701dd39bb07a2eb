//! What a history establishes, indexed for the checks and the reports.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use buttonwood_client::{ErrorCode, Stage};
use buttonwood_protocol::{Amount, ChainId, Height, Position, TokenId};

use crate::history::{Epoch, FaultRecord, HistoryItem, ObservedExit, ReadType, Receipt, Setup};
use crate::trace::{AccountIndex, TokenIndex, Transfer, TransferIndex, build_token_id};

#[derive(Default)]
pub struct Facts {
    pub setup: Setup,
    pub load_started_us: u64,
    pub load_ended_us: u64,
    /// Of two times from different load machines, one is known to be the earlier only if they differ
    /// by more than this. All times of one row come from one machine.
    pub clock_margin_us: u64,
    pub generator_backlog_us: u64,
    pub faults: Vec<FaultRecord>,
    /// By chain id.
    pub chains: Vec<ChainFacts>,
    pub transfers: Vec<Transfer>,
    /// By transfer index.
    pub progress: Vec<TransferProgress>,
    /// One for each credited position, in order of source and position.
    pub credits: Vec<Credit>,
    /// Every observation of a returned exit.
    pub returns: Vec<Return>,
    pub rejections: Vec<Read<(TransferIndex, ErrorCode)>>,
    /// Of the transfers that expire during the run.
    pub expiry_times_us: BTreeMap<TransferIndex, u64>,
    /// Answers that a position of a source is not claimed.
    pub unclaimed_reads: Vec<Read<(ChainId, Position)>>,
    pub status_reads: Vec<Read<(TransferIndex, Stage)>>,
    /// Answers with a chain's latest height, which agree with what their own machine had seen.
    pub height_reads: Vec<Read<Height>>,
    pub balance_reads: Vec<BalanceRead>,
    pub history_reads: Vec<Read<HistoryPage>>,
    /// Of `--reads-per-transfer`. `None` is a read that failed.
    pub read_latencies_us: BTreeMap<ReadType, Vec<Option<u32>>>,
    /// Whether only the client that sent a row can settle it.
    pub clients_obtain_credits: bool,
    pub call_count: u64,
    /// The calls that an honest chain's replica answered without a gateway and without an error.
    pub direct_reply_count: u64,
    pub error_counts: BTreeMap<ErrorCode, u64>,
}

#[derive(Clone, Default)]
pub struct ChainFacts {
    pub is_dishonest: bool,
    pub is_fault_target: bool,
    pub is_audited: bool,
    pub headers: Headers,
    /// The items of its credit stream, from height 1.
    pub epochs: Vec<Epoch>,
}

pub type Headers = BTreeMap<Height, SeenHeader>;

#[derive(Clone, Copy)]
pub struct SeenHeader {
    pub hash_prefix: u64,
    /// When a client first saw a certificate of this height or a later one.
    pub seen_us: u64,
}

#[derive(Clone, Copy, Default)]
pub struct TransferProgress {
    pub first_sent_us: Option<u64>,
    pub execution: Option<Execution>,
    /// An index into [`Facts::credits`].
    pub credit_index: Option<u32>,
    /// When a client had verified its credit: with `clients_obtain_credits`, the one that sent it.
    pub obtained_us: Option<NonZeroU64>,
    pub is_rejected: bool,
    pub is_claim_sent: bool,
}

/// A transfer's exit, as the source's receipt gave it.
#[derive(Clone, Copy)]
pub struct Execution {
    pub height: Height,
    pub position: Position,
    pub range_start: Position,
    pub seen_us: u64,
}

pub struct Credit {
    pub source: ChainId,
    pub position: Position,
    pub destination: ChainId,
    pub height: Height,
    pub exit: ObservedExit,
    pub seen_us: u64,
    pub is_in_stream: bool,
}

pub struct Return {
    pub receipt: Receipt,
    pub is_in_stream: bool,
}

pub struct Read<T> {
    pub sent_us: u64,
    pub received_us: u64,
    pub chain: ChainId,
    pub answer: T,
}

pub struct HistoryPage {
    pub account: AccountIndex,
    pub items: Vec<HistoryItem>,
    pub has_next_page: bool,
}

pub struct BalanceRead {
    pub account: AccountIndex,
    pub height: Height,
    pub is_final: bool,
    pub balances: Vec<(TokenId, Amount)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Outcome {
    Settled { latency_us: u64 },
    Unclaimed,
    Rejected,
    Unfinished,
}

impl ChainFacts {
    pub fn is_healthy(&self) -> bool {
        !self.is_dishonest && !self.is_fault_target
    }

    pub fn get_streamed_height(&self) -> Height {
        self.epochs.last().map_or(Height(0), |epoch| epoch.header.height)
    }
}

impl Facts {
    pub fn get_chain(&self, chain: ChainId) -> &ChainFacts {
        &self.chains[chain.0 as usize]
    }

    pub fn iterate_chains(&self) -> impl Iterator<Item = (ChainId, &ChainFacts)> {
        (0..).map(ChainId).zip(&self.chains)
    }

    pub fn has_generator_fallen_behind(&self) -> bool {
        self.generator_backlog_us > super::MAX_GENERATOR_BACKLOG_US
    }

    pub fn is_honest(&self, chain: ChainId) -> bool {
        !self.get_chain(chain).is_dishonest
    }

    pub fn get_token_id(&self, token: TokenIndex) -> TokenId {
        build_token_id(token, self.setup.chain_count)
    }

    pub fn iterate_transfers(&self) -> impl Iterator<Item = (usize, &Transfer, &TransferProgress)> {
        let pairs = self.transfers.iter().zip(&self.progress).enumerate();
        pairs.map(|(index, (transfer, progress))| (index, transfer, progress))
    }

    /// Leaves out the transfers that fault actions added.
    pub fn iterate_rows(&self) -> impl Iterator<Item = (usize, &Transfer, &TransferProgress)> {
        self.iterate_transfers().take(self.setup.row_count as usize)
    }

    pub fn get_credit(&self, progress: &TransferProgress) -> Option<&Credit> {
        progress.credit_index.map(|index| &self.credits[index as usize])
    }

    /// Returns a time by which some client had certainly seen `height` of `chain` certified.
    pub fn find_certified_time_us(&self, chain: ChainId, height: Height) -> u64 {
        let header = self.get_chain(chain).headers.range(height..).next();
        header.map_or(u64::MAX, |(_, header)| header.seen_us.saturating_add(self.clock_margin_us))
    }

    /// Returns the time from which every read must show `credit`.
    pub fn find_credited_time_us(&self, credit: &Credit) -> u64 {
        credit.seen_us.min(self.find_certified_time_us(credit.destination, credit.height))
    }

    /// Converts a time of the history to the trace's clock.
    pub fn convert_to_trace_ms(&self, time_us: u64) -> i64 {
        (time_us as i64 - self.load_started_us as i64).div_euclid(1000)
    }

    /// What the client learns after the load has ended does not finish a row.
    pub fn get_outcome(&self, row: &Transfer, progress: &TransferProgress) -> Outcome {
        let settled_us = progress.credit_index.and(progress.obtained_us).map(NonZeroU64::get);
        let settled_us = settled_us.filter(|time_us| *time_us <= self.load_ended_us);
        let execution = progress.execution.filter(|exit| exit.seen_us <= self.load_ended_us);
        match (settled_us, row.get_due_time_ms()) {
            (Some(settled_us), _) => {
                let due_us = self.load_started_us + row.get_scheduled_time_ms() * 1000;
                Outcome::Settled { latency_us: settled_us.saturating_sub(due_us) }
            }
            (None, None) if execution.is_some() => Outcome::Unclaimed,
            _ if progress.is_rejected => Outcome::Rejected,
            _ => Outcome::Unfinished,
        }
    }
}
