//! The replicated state of a chain, and how a committed entry changes it. No sockets or clocks.

mod archived_epoch;
mod balance_cache;
mod cache_limit;
mod command_part;
mod encoded_witness;
mod entry;
mod epoch;
mod epoch_reader;
mod epoch_source;
mod history;
mod history_entries;
mod ledger;
mod machine;
pub mod operation_index;
mod operation_summary;
mod prepared_epoch;
mod refusal;
mod rows;
mod signing_fence;
mod snapshot;
pub mod tables;
#[cfg(feature = "testing")]
pub mod testing;
mod wallet_index;
mod zero_runs;

pub use archived_epoch::ArchivedEpoch;
pub use balance_cache::BalanceCache;
pub use encoded_witness::EncodedWitness;
pub use entry::{
    Command, EpochEntry, MAX_EPOCH_BYTES, MIN_EPOCH_BYTES, RunId, SealedEpoch, SequencerRun,
};
pub use epoch::Epoch;
pub use epoch_reader::{
    EpochItems, EpochReader, ItemCounts, ItemReader, ProvenKind, report_read_failure,
};
pub use epoch_source::{ArchivedSource, EpochSource, LoadedEpoch};
pub use history::{Compaction, Compactor, MigrationStep, Recall};
pub use history_entries::EntryReader;
pub use ledger::{DraftLedger, LedgerWrites};
pub use machine::{
    Abandonment, ChainMachine, HeldHeaders, Replay, ReplayedChain, Rewind, RuleException,
    check_backup_holds_header,
};
pub use prepared_epoch::{PreparedEpoch, PreparedEpochs};
pub use refusal::{
    Refusal, RefusalChanges, RevivedRefusals, compute_refusal_bucket, list_refusals,
    list_revived_refusals,
};
pub use rows::{RowEntry, RowError};
pub use signing_fence::SigningFence;
pub use snapshot::ChainSnapshot;
pub use wallet_index::{EntryLocation, WalletIndex};

pub type State = buttonwood_replication::ReplicatedState<ChainMachine>;
