//! Decides whether the draft credits or returns a returnable exit.

use buttonwood_messages::chain::PolicyHold;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Payment, ReturnReason};

use super::Execution;

impl Execution<'_> {
    /// Returns `None` if the returnable `payment` may be credited. `hold` is the policy's objection.
    /// An error is retriable: the exit can be neither credited nor returned yet.
    pub(super) fn find_return_reason(
        &mut self,
        payment: &Payment,
        hold: Option<PolicyHold>,
    ) -> Result<Option<ReturnReason>, ApiError> {
        let reason = match hold {
            _ if payment.terms.is_expired_at(self.executor.draft.content.timestamp_ms) => {
                Some(ReturnReason::Expired)
            }
            Some(PolicyHold::BlockedSource(_)) => Some(ReturnReason::BlockedSource),
            Some(PolicyHold::UnacceptedToken(_)) => Some(ReturnReason::UnacceptedToken),
            Some(PolicyHold::BelowMinimum(_)) => Some(ReturnReason::BelowMinimum),
            Some(PolicyHold::Returned) | None => {
                self.open_ledger().find_recipient_refusal(payment.recipient)
            }
        };
        let Some(deadline_ms) = payment.terms.get_deadline_ms().filter(|_| reason.is_none()) else {
            return Ok(reason);
        };
        let time = self.rules.time;
        if deadline_ms >= time.confirmed_ms && time.check_expiry_is_known(deadline_ms).is_ok() {
            return Ok(None);
        }
        // The next draft, or the next certificate, has a later time.
        self.executor.draft.status.has_work = true;
        let message =
            format!("deadline_ms {deadline_ms} may have passed, which no epoch shows yet");
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }
}
