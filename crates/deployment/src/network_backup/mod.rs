//! The consistent backup of a whole network, its verification, and its restore on each host.

mod copy;
mod cut_check;
mod manifest;
mod restore;
mod source_file;
mod trial_thread;

pub use self::manifest::{NetworkBackup, NetworkBackupReport};
pub use self::restore::RestoreOutcome;
