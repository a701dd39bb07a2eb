//! The replicated state of a chain, and how a committed entry changes it. No sockets or clocks.

mod balance_cache;
mod entry;
mod epoch;
mod ledger;
mod machine;
pub mod tables;

pub use balance_cache::BalanceCache;
pub use entry::EpochEntry;
pub use epoch::Epoch;
pub use ledger::DraftLedger;
pub use machine::{ChainMachine, GENESIS_CHUNK_BYTES};

pub type State = buttonwood_replication::ReplicatedState<ChainMachine>;
