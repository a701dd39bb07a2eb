//! The consistent backup of a whole network, its verification, and its restore on each host.

mod assembly;
mod copy;
mod cut_check;
mod cut_selection;
mod manifest;
mod partial_directory;
mod rebuild;
mod restore;
mod source_file;
mod sources;
mod trial_thread;

pub use self::assembly::{AssemblyOptions, AssemblyReport, CutOption};
pub use self::cut_selection::select_cut;
pub use self::manifest::{NetworkBackup, NetworkBackupReport};
pub use self::rebuild::{ExportVisitor, RebuildReport, rebuild_chain};
pub use self::restore::RestoreOutcome;
pub use self::sources::RecoverySources;
