//! The consistent backup of a whole network, its verification, and its restore on each host.

mod copy;
mod manifest;
mod restore;

pub use self::manifest::{NetworkBackup, NetworkBackupReport};
pub use self::restore::RestoreOutcome;
