//! What is known of each payment of a payout.

use std::ops::Range;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{Exit, Hash, Height, Position, TransferId};
use parking_lot::{Mutex, MutexGuard};

use super::plan::{Batch, Plan};
use crate::OutputStatus;

/// Ordered by progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PaymentStatus {
    /// The source chain has signed that it had no record of it at the look-up, and that no earlier signing can execute.
    Unpaid,
    /// It has not been looked up yet, or it has no receipt and some run's signing may execute.
    Unknown,
    /// The sender is debited, and the credit is not confirmed.
    Sent,
    /// The destination has returned it, which is final. The sender gets the amount back.
    Returned,
    /// The recipient's credit is certified.
    Settled,
}

impl PaymentStatus {
    pub const ALL: [Self; 5] =
        [Self::Settled, Self::Returned, Self::Sent, Self::Unknown, Self::Unpaid];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unpaid => "unpaid",
            Self::Unknown => "unknown",
            Self::Sent => "sent",
            Self::Returned => "returned",
            Self::Settled => "settled",
        }
    }
}

#[derive(Clone, Debug)]
pub struct PaymentOutcome {
    pub status: PaymentStatus,
    /// Whether the look-up found it paid.
    pub is_from_earlier_run: bool,
    /// Of the operation that pays it, and up to 99 other payments to its destination. Until it is
    /// paid this is provisional: under a small quota, that operation may pay only earlier rows.
    pub transfer_id: TransferId,
    /// Of its exit. A payment on the source chain has none.
    pub position: Option<Position>,
    /// Of the destination's epoch that credits it.
    pub credit_height: Option<Height>,
    /// Why this run did not send or settle it. A returned one has `TRANSFER_RETURNED`, with the receipt.
    pub error: Option<Box<ApiError>>,
    /// What the proof of its credit must hold.
    pub(super) exit_hash: Hash,
    /// Of the source's epoch that debits it.
    pub(super) debit_height: Option<Height>,
}

impl PaymentOutcome {
    /// Returns whether the sender is debited.
    pub fn is_paid(&self) -> bool {
        self.status >= PaymentStatus::Sent
    }

    /// Records a verified credit or return of this payment's exit, and ignores any other `status`.
    pub(super) fn record_status(&mut self, status: &OutputStatus) {
        match status {
            OutputStatus::Settled(it) if it.exit.compute_leaf_hash() == self.exit_hash => {
                self.record_credit(it.certificate.header.height);
            }
            OutputStatus::Returned(it) if it.exit.compute_leaf_hash() == self.exit_hash => {
                let error = Box::new(ApiError::from_return(it.clone()));
                (self.status, self.error) = (PaymentStatus::Returned, Some(error));
            }
            _ => {}
        }
    }

    pub(super) fn record_credit(&mut self, height: Height) {
        (self.status, self.credit_height, self.error) =
            (PaymentStatus::Settled, Some(height), None);
    }
}

/// In the order of [`Plan::payments`].
pub(super) struct Outcomes(Mutex<Vec<PaymentOutcome>>);

impl Outcomes {
    pub fn new(plan: &Plan) -> Self {
        let outcomes = plan.batches.iter().flat_map(|batch| {
            batch.range.clone().map(|_| PaymentOutcome {
                status: PaymentStatus::Unknown,
                is_from_earlier_run: false,
                transfer_id: batch.transfer_id,
                position: None,
                credit_height: None,
                error: None,
                exit_hash: Hash::default(),
                debit_height: None,
            })
        });
        Self(Mutex::new(outcomes.collect()))
    }

    pub fn lock(&self) -> MutexGuard<'_, Vec<PaymentOutcome>> {
        self.0.lock()
    }

    pub fn count_matching(&self, is_match: impl Fn(&PaymentOutcome) -> bool) -> usize {
        self.lock().iter().filter(|outcome| is_match(outcome)).count()
    }

    /// Attributes the payments that are known to be paid to earlier runs.
    pub fn mark_earlier_payments(&self) {
        self.lock().iter_mut().for_each(|outcome| outcome.is_from_earlier_run = outcome.is_paid());
    }

    /// Returns the offsets in `batch` of its first consecutive unpaid payments. Only a recovery
    /// or a refused row leaves a paid one after them.
    pub fn find_unpaid_offsets(&self, batch: &Batch) -> Option<Range<usize>> {
        self.find_unpaid_offsets_from(batch, 0)
    }

    /// [`Self::find_unpaid_offsets`] among the payments from `min_offset` on.
    pub fn find_unpaid_offsets_from(
        &self,
        batch: &Batch,
        min_offset: usize,
    ) -> Option<Range<usize>> {
        let outcomes = &self.lock()[batch.range.clone()];
        let start = (min_offset..outcomes.len()).find(|offset| !outcomes[*offset].is_paid())?;
        Some(start..start + outcomes[start..].iter().take_while(|it| !it.is_paid()).count())
    }

    /// Sets the status of the payments in `range` that are not known to be paid.
    pub fn set_unpaid_status(&self, range: Range<usize>, status: PaymentStatus) {
        for outcome in self.lock()[range].iter_mut().filter(|outcome| !outcome.is_paid()) {
            outcome.status = status;
        }
    }

    /// `batch` has executed at `height`. A local transfer has no `exits`.
    pub fn record_execution(&self, batch: &Batch, height: Height, exits: &[Exit]) {
        for (index, outcome) in self.lock()[batch.range.clone()].iter_mut().enumerate() {
            (outcome.transfer_id, outcome.debit_height) = (batch.transfer_id, Some(height));
            outcome.status = outcome.status.max(PaymentStatus::Sent);
            outcome.error.take_if(|_| outcome.status != PaymentStatus::Returned);
            match exits.get(index) {
                Some(exit) => {
                    (outcome.position, outcome.exit_hash) =
                        (Some(exit.position), exit.compute_leaf_hash())
                }
                None => outcome.record_credit(height),
            }
        }
    }

    /// `part` of the withdrawal `batch` has executed, which fixes the id of the next part.
    pub fn record_part(&self, batch: &Batch, part: &Batch, height: Height, exits: &[Exit]) {
        self.record_execution(part, height, exits);
        let next_id = batch.derive_part_id(part.range.end - batch.range.start);
        let mut outcomes = self.lock();
        let remaining = outcomes[part.range.end..batch.range.end].iter_mut();
        remaining
            .take_while(|outcome| !outcome.is_paid())
            .for_each(|outcome| outcome.transfer_id = next_id);
    }

    pub fn record_error(&self, range: Range<usize>, error: &ApiError) {
        for outcome in &mut self.lock()[range] {
            if outcome.status < PaymentStatus::Returned {
                outcome.error = Some(Box::new(error.clone()));
            }
        }
    }
}
