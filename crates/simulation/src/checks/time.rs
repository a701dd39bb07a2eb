//! Checkpoint time, by which operations expire, stays near the true time.

use super::{Model, Verdict, ensure};

/// Clocks that differ by 1 s agree, and the latest checkpoint can be 1 s old.
const MAX_TIME_ERROR_MS: u64 = 2_000;
/// The status does not report a shorter lag.
const MAX_UNREPORTED_LAG_MS: u64 = 10_000;
/// A status that says why checkpoints have stopped has the last one. No fault stops them for longer.
const MAX_STOPPED_LAG_MS: u64 = 13_000;

pub(super) fn check_checkpoint_times(model: &Model) -> Verdict {
    let outcome = model.outcome;
    let Some(faults) = &outcome.clock_faults else { return Ok(()) };
    let (behind_ms, ahead_ms) = faults.compute_max_errors_ms();
    // A leader with one wrong clock and one other cannot step, and none steps after its own suspension.
    let max_lag_ms = if faults.offsets_ms.is_empty() { faults.suspension_ms } else { u64::MAX };
    // A halted aggregator reports its halt, and not the lag that a suspension has left.
    let max_stopped_lag_ms =
        MAX_STOPPED_LAG_MS.saturating_add(if faults.has_suspended_group { max_lag_ms } else { 0 });
    for read in &outcome.checkpoints {
        let time_ms = read.checkpoint.time_ms - outcome.genesis.time_ms;
        let (sent_at_ms, answered_at_ms) = (read.start.elapsed_ms, read.answered_at_ms);
        let lag_ms = sent_at_ms.saturating_sub(time_ms + MAX_TIME_ERROR_MS + behind_ms);
        let is_reported = faults.has_outage && read.reports_time_lag;
        let is_explained = read.reports_stopped_checkpoints && lag_ms <= max_stopped_lag_ms;
        ensure!(
            (is_explained
                || lag_ms <= max_lag_ms && (is_reported || lag_ms <= MAX_UNREPORTED_LAG_MS))
                && time_ms <= answered_at_ms + MAX_TIME_ERROR_MS + ahead_ms,
            "a read from {sent_at_ms} to {answered_at_ms} ms returned the time {time_ms} ms"
        );
    }
    Ok(())
}

/// No signing executes that had expired, by the true time, when it was first sent.
pub(super) fn check_late_submissions(model: &Model) -> Verdict {
    let outcome = model.outcome;
    let Some(faults) = &outcome.clock_faults else { return Ok(()) };
    let (behind_ms, _) = faults.compute_max_errors_ms();
    for (key, &(height, signed)) in &model.operations {
        let valid_until_ms = signed.operation.valid_until_ms;
        let calls =
            model.submissions.get(key).into_iter().flatten().filter(|(other, _)| *other == signed);
        let Some(sent_at_ms) = calls.map(|(_, call)| call.start.elapsed_ms).min() else { continue };
        let age_ms = (outcome.genesis.time_ms + sent_at_ms).saturating_sub(valid_until_ms);
        ensure!(
            age_ms <= MAX_TIME_ERROR_MS + behind_ms,
            "{key:?} was sent at {sent_at_ms} ms, {age_ms} ms after its expiry, and executed at height {height}"
        );
    }
    Ok(())
}
