//! Checkpoint time, by which operations expire, stays near the true time.

use super::{Model, Verdict, ensure};

/// Covers the longest suspension of a process, which cannot notice it.
const MAX_TIME_ERROR_MS: u64 = 15_000;

pub(super) fn check_checkpoint_times(model: &Model) -> Verdict {
    let outcome = model.outcome;
    for read in outcome.checkpoints.iter().filter(|_| outcome.has_accurate_time) {
        let time_ms = read.checkpoint.time_ms - outcome.genesis.time_ms;
        let (sent_at_ms, answered_at_ms) = (read.start.elapsed_ms, read.answered_at_ms);
        let is_lag_allowed = outcome.may_time_lag && read.reports_time_lag;
        ensure!(
            (is_lag_allowed || sent_at_ms <= time_ms + MAX_TIME_ERROR_MS)
                && time_ms <= answered_at_ms + MAX_TIME_ERROR_MS,
            "a read from {sent_at_ms} to {answered_at_ms} ms returned the time {time_ms} ms"
        );
    }
    Ok(())
}

/// No signing executes that had long expired, by the true time, when it was first sent.
pub(super) fn check_late_submissions(model: &Model) -> Verdict {
    let outcome = model.outcome;
    for (key, &(height, signed)) in model.operations.iter().filter(|_| outcome.has_accurate_time) {
        let valid_until_ms = signed.operation.valid_until_ms;
        let calls =
            model.submissions.get(key).into_iter().flatten().filter(|(other, _)| *other == signed);
        let Some(sent_at_ms) = calls.map(|(_, call)| call.start.elapsed_ms).min() else { continue };
        let age_ms = (outcome.genesis.time_ms + sent_at_ms).saturating_sub(valid_until_ms);
        ensure!(
            age_ms <= MAX_TIME_ERROR_MS,
            "{key:?} was sent at {sent_at_ms} ms, {age_ms} ms after its expiry, and executed at height {height}"
        );
    }
    Ok(())
}
