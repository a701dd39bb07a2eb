//! Selects the test-only format version that stands in for the next release.
//!
//! `transport` and `replication` each have a module of this name, with what that version changes.

use std::sync::atomic::{AtomicBool, Ordering};

use crate::FormatVersion;

pub const NEXT_FORMAT_VERSION: FormatVersion = FormatVersion(FormatVersion::MAX.0 + 1);

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

/// Makes every `Host` that this process creates from now on support [`NEXT_FORMAT_VERSION`].
pub fn enable_next_version() {
    IS_ENABLED.store(true, Ordering::Relaxed);
}

pub(crate) fn get_process_version() -> FormatVersion {
    if IS_ENABLED.load(Ordering::Relaxed) { NEXT_FORMAT_VERSION } else { FormatVersion::MAX }
}
