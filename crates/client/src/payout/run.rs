//! One run of a payout: looks up earlier runs, checks the balance and the policies, and pays.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_input::{format_amount, format_token};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Amount, Output, TokenId};
use futures::channel::mpsc;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::lookup::MAX_CONCURRENT_LOOKUPS;
use super::plan::{Guard, sum_payments};
use super::{PaymentStatus, Payout, PayoutError};

/// After this, an unnamed payout's rows are more likely a new payout than a retry.
const MAX_UNNAMED_RESUME_AGE: Duration = Duration::from_secs(12 * 60 * 60);

/// A payout whose earlier runs are known, and that nothing on the chain forbids.
pub struct PayoutRun<'a> {
    /// The checkpoint time at which the first run started, if there was an earlier one.
    pub start_time_ms: Option<u64>,
    /// The number of rows that earlier runs have paid.
    pub paid_row_count: usize,
    payout: &'a Payout,
    balances: BTreeMap<TokenId, Amount>,
    position_guards: Vec<Vec<Guard>>,
}

impl Payout {
    /// Finds out what earlier runs have paid, and refuses a payout that could pay a row twice. It
    /// sends nothing, and needs only the source chain: the paid rows of a destination that does not
    /// answer stay [`PaymentStatus::Sent`].
    pub async fn look_up(&self) -> Result<PayoutRun<'_>, PayoutError> {
        // Read before the look-ups: an operation that is still in flight then cannot be both
        // debited here and counted as unpaid.
        let balances = self.fetch_balances().await?;
        let start_time_ms = self.check_name().await?;
        if start_time_ms.is_some() {
            self.look_up_batches().await?;
            self.look_up_credits().await;
        }
        self.outcomes.set_unpaid_status(0..self.plan.payments.len(), PaymentStatus::Unpaid);
        self.outcomes
            .lock()
            .iter_mut()
            .for_each(|outcome| outcome.is_from_earlier_run = outcome.is_paid());
        let paid_row_count = self.outcomes.count_matching(|outcome| outcome.is_paid());
        // A paid row shows that the payout has its position, so a resumption needs no `repeat_of`.
        let position_guards =
            if paid_row_count == 0 { self.check_position().await? } else { Vec::new() };
        Ok(PayoutRun { start_time_ms, paid_row_count, payout: self, balances, position_guards })
    }

    async fn fetch_balances(&self) -> Result<BTreeMap<TokenId, Amount>, ApiError> {
        let tokens = Vec::from_iter(self.plan.totals.keys().copied());
        let reads = stream::iter(tokens).map(|token| async move {
            let balance =
                self.client.get_balance(self.plan.source, self.wallet.get_address(), token);
            Ok((token, balance.await?))
        });
        reads.buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_collect().await
    }
}

impl PayoutRun<'_> {
    pub fn list_unpaid_payments(&self) -> Vec<Output> {
        let Payout { plan, outcomes, .. } = self.payout;
        let outcomes = outcomes.lock();
        let payments = plan.payments.iter().zip(outcomes.iter());
        payments.filter(|(_, outcome)| !outcome.is_paid()).map(|(payment, _)| *payment).collect()
    }

    /// Checks that the wallet covers the unpaid rows, and that their destinations accept them. This
    /// is a dry run: paying makes the same checks first.
    pub async fn check_payments(&self) -> Result<(), ApiError> {
        let Payout { client, plan, .. } = self.payout;
        let payments = self.list_unpaid_payments();
        self.check_balances(&payments)?;
        client.check_destinations(plan.source, &payments).await?;
        let registry = client.get_registry();
        match payments.iter().find(|payment| registry.get_chain(payment.destination).is_none()) {
            Some(Output { destination, .. }) => {
                let message = format!("destination {destination} is not in the registry");
                Err(ApiError::new(ErrorCode::InvalidDestination, message))
            }
            None => Ok(()),
        }
    }

    fn check_balances(&self, payments: &[Output]) -> Result<(), ApiError> {
        let registry = &self.payout.client.get_registry();
        let required = sum_payments(payments).expect("the totals fit").into_iter();
        let shortfalls = required.filter(|(token, required)| self.balances[token] < *required);
        let mut causes = Vec::from_iter(shortfalls.map(|(token, required)| {
            let [required, balance] = [required, self.balances[&token]]
                .map(|amount| format_amount(amount, token, registry));
            let token = format_token(token, registry);
            format!("the unpaid rows need {required} {token}, but the wallet holds {balance}")
        }));
        // The guards need more than the rows only in a payout of one base unit.
        let mut guard_limits = self.payout.plan.guard_limits.iter();
        let covers_guards = guard_limits.all(|(token, limit)| self.balances[token] >= *limit);
        if causes.is_empty() && self.paid_row_count == 0 && !covers_guards {
            causes.push(
                "a payout of one base unit needs a balance of 2 base units for the self-transfers \
                 that prevent a second payment, but the wallet holds 1; add one base unit to it"
                    .to_owned(),
            );
        }
        let error = ApiError::new(ErrorCode::InsufficientBalance, causes.join("; "));
        causes.is_empty().then_some(()).ok_or(error)
    }

    /// Pays the unpaid rows, and returns once the sender is debited for each.
    pub async fn pay(&self) -> Result<(), PayoutError> {
        self.prepare_payment().await?;
        Ok(self.payout.submit_unpaid_batches(None).await?)
    }

    /// Pays the unpaid rows, and returns once every row's credit is certified. It claims the exits
    /// that no relayer delivers. A row to a chain that runs other software stays
    /// [`PaymentStatus::Sent`].
    pub async fn pay_and_settle(&self) -> Result<(), PayoutError> {
        self.prepare_payment().await?;
        // It holds each payment at most once.
        let (sender, receiver) = mpsc::unbounded();
        let sent_parts = stream::iter(self.payout.list_sent_parts()).chain(receiver);
        let submission = self.payout.submit_unpaid_batches(Some(sender));
        let (submitted, settled) = tokio::join!(submission, self.payout.settle_parts(sent_parts));
        Ok(submitted.and(settled)?)
    }

    async fn prepare_payment(&self) -> Result<(), PayoutError> {
        let Payout { client, options, .. } = self.payout;
        if let (None, Some(start_time_ms)) = (&options.name, self.start_time_ms) {
            let now_ms = client.compute_valid_until_ms(Duration::ZERO).await?;
            if Duration::from_millis(now_ms.saturating_sub(start_time_ms)) > MAX_UNNAMED_RESUME_AGE
            {
                return Err(PayoutError::StaleUnnamedPayout { start_time_ms });
            }
        }
        if self.paid_row_count < self.payout.plan.payments.len() {
            self.check_payments().await?;
            self.payout.execute_guards(&self.position_guards).await?;
        }
        Ok(())
    }
}
