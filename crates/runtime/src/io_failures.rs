//! [`IoFailureWatch`]: tells a failure of this machine from damage of the data that it has read.
//!
//! A replica's storage panics on either, and may take a failed read for the end of its log. So a tool that
//! replays a copy learns neither from the result. Each real file access reports its failure here instead.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering};

static FAILURE_COUNT: AtomicU64 = AtomicU64::new(0);
static LAST_ERROR_CODE: AtomicI32 = AtomicI32::new(0);

/// Ignores an `error` that the contents or the absence of a file can cause.
pub fn record_io_failure(error: &io::Error) {
    use ErrorKind::*;
    let is_caused_by_data =
        matches!(error.kind(), NotFound | NotADirectory | IsADirectory | InvalidInput | WouldBlock);
    if let Some(code) = error.raw_os_error().filter(|_| !is_caused_by_data) {
        LAST_ERROR_CODE.store(code, Ordering::SeqCst);
        FAILURE_COUNT.fetch_add(1, Ordering::SeqCst);
    }
}

/// Sees the failures of all threads of this process.
pub struct IoFailureWatch {
    initial_count: u64,
}

impl IoFailureWatch {
    pub fn start() -> Self {
        Self { initial_count: FAILURE_COUNT.load(Ordering::SeqCst) }
    }

    /// Returns the last failure since the start.
    pub fn find_failure(&self) -> Option<io::Error> {
        (FAILURE_COUNT.load(Ordering::SeqCst) > self.initial_count)
            .then(|| io::Error::from_raw_os_error(LAST_ERROR_CODE.load(Ordering::SeqCst)))
    }
}
