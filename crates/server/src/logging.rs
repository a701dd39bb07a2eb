//! A node's log: its format, its filters and the record of a panic.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::HashMap;
use std::fs::File;
use std::{panic, process};

use buttonwood_runtime::{RateLimiter, TASK_LIMITS, count_available_threads};
use parking_lot::Mutex;
use rustix::io::Errno;
use serde_json::json;
use tokio::time::Instant;
use tracing::callsite::Identifier;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

use crate::file_limit::FILE_LIMIT;
use crate::{LogQueue, NodeConfig};

const WARNINGS_PER_SECOND_PER_CALLSITE: u64 = 10;
const WARNING_BURST: u64 = 1_000;

/// Keeps a peer that provokes one warning from filling the log or displacing other records.
#[derive(Default)]
struct WarningLimiter(Mutex<HashMap<Identifier, RateLimiter>>);

impl<S: Subscriber> Layer<S> for WarningLimiter {
    fn event_enabled(&self, event: &Event, _: Context<S>) -> bool {
        let now = Instant::now();
        let build_limiter =
            || RateLimiter::new(WARNINGS_PER_SECOND_PER_CALLSITE, WARNING_BURST, now);
        *event.metadata().level() > Level::WARN
            || self
                .0
                .lock()
                .entry(event.metadata().callsite())
                .or_insert_with(build_limiter)
                .try_take(1, now)
    }
}

pub(crate) fn start_logging(config: &NodeConfig) {
    // openraft logs every failed request to a peer that is down.
    let quiet =
        || Targets::new().with_default(LevelFilter::WARN).with_target("openraft", LevelFilter::OFF);
    let filter = config.parse_log_filter().ok().flatten().unwrap_or_else(quiet);
    let layer =
        tracing_subscriber::fmt::layer().with_writer(|| LogQueue).log_internal_errors(false);
    // JSON escapes line breaks and control characters, so a peer's text cannot forge a record.
    let layer = layer.json().flatten_event(true).with_span_list(false);
    let subscriber =
        tracing_subscriber::registry().with(layer).with(WarningLimiter::default()).with(filter);
    // This fails only if the calling program has its own subscriber, which then stays in effect.
    tracing::subscriber::set_global_default(subscriber).ok();
}

/// A library's panic does not say which limit has refused it a thread or a file.
fn find_reached_limit() -> Option<&'static str> {
    if count_available_threads(1) == 0 {
        return Some(TASK_LIMITS);
    }
    let error = File::open("/dev/null").err()?;
    (Errno::from_io_error(&error) == Some(Errno::MFILE)).then_some(FILE_LIMIT)
}

/// Tokio would contain a task's panic, and leave the node running with a broken invariant.
pub(crate) fn abort_on_panic() {
    panic::set_hook(Box::new(|panic| {
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            LogQueue::push_line(&backtrace.to_string());
        }
        // Last, because a supervisor reports the last line.
        let mut message = panic.to_string().replace('\n', " ");
        if let Some(limit) = find_reached_limit() {
            message += &format!("; the process has reached {limit}");
        }
        let record = json!({ "level": "ERROR", "message": message });
        LogQueue::push_line(&record.to_string());
        LogQueue::wait_until_written();
        process::abort();
    }));
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::atomic::{AtomicU64, Ordering};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn repeated_warning_is_limited_and_another_is_still_logged() {
        static LINE_COUNT: AtomicU64 = AtomicU64::new(0);
        let layer = tracing_subscriber::fmt::layer().with_writer(|| {
            LINE_COUNT.fetch_add(1, Ordering::Relaxed);
            io::sink()
        });
        let subscriber = tracing_subscriber::registry().with(layer).with(WarningLimiter::default());
        tracing::subscriber::with_default(subscriber, || {
            for _ in 0..3 * WARNING_BURST {
                tracing::warn!("provoked");
            }
            tracing::warn!("another");
        });
        assert_eq!(LINE_COUNT.load(Ordering::Relaxed), WARNING_BURST + 1);
    }
}
