//! One run of a payout: looks up earlier runs, checks the balance and the policies, and pays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use buttonwood_input::{format_amount, format_token};
use buttonwood_messages::listing::MAX_PAGE_ITEMS;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Amount, ChainId, Output, RegistryVersion, TokenId, WalletState};
use futures::channel::mpsc;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::error_scope::ErrorScope;
use super::lookup::MAX_CONCURRENT_LOOKUPS;
use super::outcome::Outcomes;
use super::plan::{Batch, Guard, MAX_BATCH_ROWS, sum_payments};
use super::record_run::RecordState;
use super::submission::PartSize;
use super::{PaymentStatus, Payout, PayoutError};
use crate::destinations::{Refusals, check_refusals};
use crate::failure::mark_undecided;
use crate::{Client, DESTINATION_TIMEOUT, RetryPolicy};

/// After this, an unnamed payout's rows are more likely a new payout than a retry.
const MAX_UNNAMED_RESUME_AGE: Duration = Duration::from_secs(12 * 60 * 60);

/// A payout whose earlier runs are known, and that nothing on the chain forbids.
pub struct PayoutRun<'a> {
    /// The checkpoint time at which the first run started, if there was an earlier one.
    pub start_time_ms: Option<u64>,
    /// The number of rows that earlier runs have paid.
    pub paid_row_count: usize,
    /// Whether rows are paid, and the chain does not record that these invoices were theirs.
    pub has_unconfirmed_invoices: bool,
    pub(super) payout: &'a Payout,
    /// `None` for a payout on markers, which alone uses `position_guards` and the last two fields.
    pub(super) records: Option<RecordState>,
    /// An error only on a paused chain, whose receipts are readable although its balances are not.
    pub(super) balances: Result<BTreeMap<TokenId, Amount>, ApiError>,
    pub(super) position_guards: Vec<Vec<Guard>>,
    /// [`Payout::get_key_version`] before the look-up.
    pub(super) key_version: RegistryVersion,
    /// 1 if an unknown part may still execute. The run then uses every part's id in order, so it
    /// conflicts with that part wherever it starts.
    pub(super) max_part_rows: usize,
    /// Other runs may choose larger parts, unless a size marker stops them.
    pub(super) needs_single_row_marker: bool,
}

fn list_destinations(refusals: &Refusals) -> BTreeSet<ChainId> {
    refusals.keys().map(|(destination, _)| *destination).collect()
}

impl Payout {
    /// Finds out what earlier runs have paid, and refuses a payout that could pay a row twice. It
    /// sends nothing, and needs only the source chain: the paid rows of a destination that does not
    /// answer stay [`PaymentStatus::Sent`].
    pub async fn look_up(&self) -> Result<PayoutRun<'_>, PayoutError> {
        let is_upgraded = || self.client.get_registry().is_chain_upgraded(self.plan.source);
        let was_upgraded = is_upgraded();
        let mut result = Box::pin(self.fetch_run()).await;
        // The receipt that conflicts with a guard may be that of this payout's record.
        if result.is_err() && !was_upgraded && is_upgraded() {
            result = Box::pin(self.fetch_run()).await;
        }
        result
    }

    /// Like [`Self::look_up`], but fails with `UNAVAILABLE` unless every row is settled or returned. It reads
    /// only receipts, which need no aggregator.
    pub async fn look_up_settled(&self) -> Result<PayoutRun<'_>, PayoutError> {
        let (key_version, row_count) = (self.get_key_version(), self.plan.payments.len());
        let is_on_records = self.is_on_records().await.map_err(PayoutError::into_undecided)?;
        let start_time_ms = match is_on_records {
            true => self.fetch_record_start_ms().await,
            false => self.check_name().await,
        };
        let start_time_ms = start_time_ms.map_err(PayoutError::into_undecided)?;
        if start_time_ms.is_some() {
            self.look_up_batches(true).await.map_err(mark_undecided)?;
            self.look_up_credits().await;
        }
        let resolved_count =
            self.outcomes.count_matching(|it| it.status >= PaymentStatus::Returned);
        if start_time_ms.is_none() || resolved_count < row_count {
            let message = "not every row of the payout is known to have settled";
            return Err(ApiError::new(ErrorCode::Unavailable, message).into());
        }
        let has_unconfirmed_invoices = !is_on_records && !self.check_invoices().await?;
        let run = PayoutRun::new(self, key_version, start_time_ms, Ok(BTreeMap::new()));
        Ok(PayoutRun { has_unconfirmed_invoices, ..run })
    }

    async fn fetch_run(&self) -> Result<PayoutRun<'_>, PayoutError> {
        // No run can have started such a payout, so this error is final.
        self.check_upgrades().await?;
        self.fetch_supported_run().await.map_err(PayoutError::into_undecided)
    }

    async fn fetch_supported_run(&self) -> Result<PayoutRun<'_>, PayoutError> {
        let key_version = self.get_key_version();
        // Read before the look-ups: an operation that is still in flight then cannot be both
        // debited here and counted as unpaid.
        let balances = match self.client.is_chain_paused(self.plan.source) {
            true => {
                let policy = RetryPolicy::from_deadline(DESTINATION_TIMEOUT);
                self.fetch_balances(&self.client.with_retry_policy(policy)).await
            }
            false => Ok(self.fetch_balances(&self.client).await?),
        };
        if self.is_on_records().await? {
            return Box::pin(self.fetch_record_run(key_version, balances)).await;
        }
        // This precedes the look-up of the rows, which then sees a part that it rules out.
        let key_recency = self.is_key_recent(key_version).await;
        let may_have_void_markers = !matches!(key_recency, Ok(false));
        // Whatever the quotas in the registry are, because a recovery can drop a small one.
        let max_part_rows = if may_have_void_markers { 1 } else { MAX_BATCH_ROWS };
        let read_error = key_recency.err();
        let needs_single_row_marker = read_error.is_some();
        // So does this, because a payout's own recovery markers follow one of its rows.
        let marker_conflict = self.find_marker_conflict().await?;
        let guard_result = self.check_name().await;
        let guard_time_ms = guard_result.as_ref().ok().copied().flatten();
        let mut start_time_ms = guard_time_ms;
        if start_time_ms.is_none() && !matches!(guard_result, Err(PayoutError::Api(_))) {
            // A recovery may have voided the guards of paid rows.
            self.look_up_batches(false).await?;
            start_time_ms = self.fetch_last_debit_time_ms().await?;
        }
        let explain_error =
            |error: PayoutError| match self.outcomes.count_matching(|it| it.is_paid()) {
                0 => error,
                count => error.into_unfinished(&format!("{count} of its rows are paid")),
            };
        match guard_result {
            // A paid row shows that this is the wallet's unnamed payout.
            Err(PayoutError::NameRequired) if start_time_ms.is_some() => {}
            result => _ = result.map_err(explain_error)?,
        }
        let mut may_execute = false;
        if let Some(start_time_ms) = start_time_ms {
            let source_time_ms = self.fetch_source_header(&self.client).await?.timestamp_ms;
            may_execute = self.has_open_marker(source_time_ms).await?;
            self.look_up_batches(true).await?;
            if !may_execute && self.outcomes.count_matching(|outcome| !outcome.is_paid()) > 0 {
                let last_time_ms = self.fetch_last_debit_time_ms().await?.unwrap_or(start_time_ms);
                may_execute = self.may_have_unmarked_signings(last_time_ms, source_time_ms).await?;
            }
            self.look_up_credits().await;
        }
        let has_confirmed_invoices = start_time_ms.is_none() || self.check_invoices().await?;
        self.outcomes.mark_earlier_payments();
        let paid_row_count = self.outcomes.count_matching(|outcome| outcome.is_paid());
        if let Some(error) = marker_conflict.filter(|_| paid_row_count == 0) {
            return Err(error);
        }
        // The pending parts may be of release 0.2.0, which has no expiry marker to wait for.
        if let Some(error) =
            read_error.filter(|_| may_execute && paid_row_count < self.plan.payments.len())
            && !matches!(self.find_size_marker().await?, Some((1, _)))
        {
            return Err(error.into());
        }
        // A proof may have shown a recovery that the registry lacked.
        may_execute |= may_have_void_markers || self.get_key_version() != key_version;
        // A paid row shows that the payout has its position, so a resumption needs no `repeat_of`.
        let has_position = paid_row_count > 0 && guard_time_ms.is_some();
        let position_guards = match has_position {
            true if key_version == RegistryVersion(0) => Vec::new(),
            true => self.find_void_position_guards().await?,
            false => self.check_position(paid_row_count > 0).await.map_err(explain_error)?,
        };
        self.set_absent_status(start_time_ms.is_some(), may_execute).await;
        Ok(PayoutRun {
            start_time_ms,
            paid_row_count,
            has_unconfirmed_invoices: paid_row_count > 0 && !has_confirmed_invoices,
            payout: self,
            records: None,
            balances,
            position_guards,
            key_version,
            max_part_rows,
            needs_single_row_marker,
        })
    }

    /// Returns the registry version that installed the aggregator's key. Each recovery changes it.
    pub(super) fn get_key_version(&self) -> RegistryVersion {
        self.client.get_registry().get_aggregator_key().1
    }

    /// Neither an error nor an absent credit has a proof that would update the client's registry. If
    /// no server answers, [`Self::get_key_version`] stays as it is.
    pub(super) async fn refresh_key_version(&self) {
        Box::pin(self.build_short_deadline_client().fetch_latest_registry()).await.ok();
    }

    /// For calls without whose answer the payout can continue.
    pub(super) fn build_short_deadline_client(&self) -> Client {
        let deadline = self.client.caller.policy.deadline.min(DESTINATION_TIMEOUT);
        self.client.with_retry_policy(RetryPolicy::from_deadline(deadline))
    }

    async fn fetch_balances(&self, client: &Client) -> Result<BTreeMap<TokenId, Amount>, ApiError> {
        let tokens = Vec::from_iter(self.plan.totals.keys().copied());
        let reads = stream::iter(tokens).map(|token| async move {
            let balance = client.get_balance(self.plan.source, self.wallet.get_address(), token);
            Ok((token, balance.await?))
        });
        reads.buffer_unordered(MAX_CONCURRENT_LOOKUPS).try_collect().await
    }
}

impl<'a> PayoutRun<'a> {
    /// Returns a run that takes the known paid rows for those of earlier runs, and needs no guard.
    pub(super) fn new(
        payout: &'a Payout,
        key_version: RegistryVersion,
        start_time_ms: Option<u64>,
        balances: Result<BTreeMap<TokenId, Amount>, ApiError>,
    ) -> Self {
        payout.outcomes.mark_earlier_payments();
        Self {
            start_time_ms,
            paid_row_count: payout.outcomes.count_matching(|outcome| outcome.is_paid()),
            has_unconfirmed_invoices: false,
            payout,
            records: None,
            balances,
            position_guards: Vec::new(),
            key_version,
            max_part_rows: 1,
            needs_single_row_marker: false,
        }
    }

    pub fn list_unpaid_payments(&self) -> Vec<Output> {
        let Payout { plan, outcomes, .. } = self.payout;
        let outcomes = outcomes.lock();
        let payments = plan.payments.iter().zip(outcomes.iter());
        payments.filter(|(_, outcome)| !outcome.is_paid()).map(|(payment, _)| *payment).collect()
    }

    /// Checks that the wallet covers the unpaid rows, and that the outflow limits, their destinations
    /// and their recipients accept them. This is a dry run. Each row that would be refused gets its `error`.
    pub async fn check_payments(&self) -> Result<(), ApiError> {
        let client = &self.payout.client;
        let result = self.check_rows(client, |_, _| true).await.map(drop);
        let row_result = self.check_capacities(client).await.and(self.check_recipients().await);
        result.and(row_result.map_err(|error| self.mark_if_started(error)))
    }

    /// Makes the checks with which paying starts, and returns the destinations whose rows must wait
    /// while the others are paid: those that do not answer, or were closed after the payout started.
    pub async fn check_start(&self) -> Result<BTreeSet<ChainId>, ApiError> {
        let client = &self.payout.client;
        let client = client.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
        let stops_payout = |(destination, token), error: &ApiError| {
            let (registry, plan) = (client.get_registry(), &self.payout.plan);
            match registry
                .get_chain(destination)
                .is_none_or(|record| record.is_closed || record.is_draining)
                || registry.is_chain_draining(plan.source) && plan.find_terms().is_returnable()
            {
                true => self.start_time_ms.is_none(),
                // A retriable error may stand for the refusal of a token that is not listed.
                false => !error.is_retriable() || registry.get_token_listing(token).is_none(),
            }
        };
        let deferred = list_destinations(&self.check_rows(&client, stops_payout).await?);
        let payments = self.list_unpaid_payments();
        let (registry, source) = (client.get_registry(), self.payout.plan.source);
        let limits = registry.build_chain_rules(source, registry.get_version()).outflow_limits;
        let is_unpayable = |row: &Output| {
            deferred.contains(&row.destination)
                || row.destination != source
                    && limits.get(&row.token).is_some_and(|limit| row.amount > limit.capacity)
        };
        match payments.iter().all(is_unpayable) {
            true => self.check_payments().await.map(|()| BTreeSet::new()),
            false => Ok(deferred),
        }
    }

    async fn check_rows(
        &self,
        client: &Client,
        stops_payout: impl Fn((ChainId, TokenId), &ApiError) -> bool,
    ) -> Result<Refusals, ApiError> {
        let refusals = self.record_refusals(client).await;
        let result = self.check_balances(&self.list_unpaid_payments());
        let errors = refusals.iter().filter(|(key, error)| stops_payout(**key, error));
        match result.and(check_refusals(errors.map(|(_, error)| error))) {
            Ok(()) => Ok(refusals),
            Err(error) => Err(self.mark_if_started(error)),
        }
    }

    /// The operations of an earlier run may still execute.
    fn mark_if_started(&self, error: ApiError) -> ApiError {
        if self.start_time_ms.is_some() { mark_undecided(error) } else { error }
    }

    /// Fails if the source refuses the recipient of an unpaid local row, and sets each such row's `error`.
    async fn check_recipients(&self) -> Result<(), ApiError> {
        let Payout { client, plan, outcomes, .. } = self.payout;
        if !client.get_registry().is_chain_upgraded(plan.source) {
            return Ok(());
        }
        let indexes = Vec::from_iter((0..plan.payments.len()).filter(|&index| {
            plan.payments[index].destination == plan.source && !outcomes.lock()[index].is_paid()
        }));
        let mut result = Ok(());
        for indexes in indexes.chunks(MAX_PAGE_ITEMS) {
            let wallets = Vec::from_iter(indexes.iter().map(|it| plan.payments[*it].recipient));
            let read =
                client.get_wallet_states(plan.source, &wallets).await.map_err(mark_undecided)?;
            for ((&index, wallet), state) in indexes.iter().zip(wallets).zip(read.states) {
                let (code, cause) = match state {
                    WalletState::Blocked => (ErrorCode::WalletBlocked, "is blocked"),
                    WalletState::Unopened if read.requires_open_wallets => {
                        (ErrorCode::WalletNotOpen, "is not open")
                    }
                    WalletState::Unopened | WalletState::Open => continue,
                };
                let error = ApiError::new(
                    code,
                    format!("recipient {wallet} {cause} on chain {}", plan.source),
                );
                outcomes.record_error(index..index + 1, &error);
                result = result.and(Err(error));
            }
        }
        result
    }

    /// Checks the destinations of the unpaid rows, and sets the `error` of each such row.
    async fn record_refusals(&self, client: &Client) -> Refusals {
        let Payout { plan, outcomes, .. } = self.payout;
        let mut refusals = client.find_refusals(plan.source, &self.list_unpaid_payments()).await;
        let (registry, mut outcomes) = (client.get_registry(), outcomes.lock());
        let rows = plan.payments.iter().zip(outcomes.iter_mut());
        for (&Output { destination, token, .. }, outcome) in rows.filter(|row| !row.1.is_paid()) {
            if registry.get_chain(destination).is_none() {
                let message = format!("destination {destination} is not in the registry");
                let error = ApiError::new(ErrorCode::InvalidDestination, message);
                refusals.entry((destination, token)).or_insert(error);
            }
            outcome.error = refusals.get(&(destination, token)).cloned().map(Box::new);
        }
        refusals
    }

    /// Fails if an unpaid row exceeds the capacity of an outflow limit, and sets each such row's `error`.
    async fn check_capacities(&self, client: &Client) -> Result<(), ApiError> {
        let Payout { plan, outcomes, .. } = self.payout;
        let list_errors = || {
            let (registry, outcomes) = (&client.get_registry(), outcomes.lock());
            let limits =
                registry.build_chain_rules(plan.source, registry.get_version()).outflow_limits;
            Vec::from_iter(plan.payments.iter().enumerate().filter_map(|(index, row)| {
                let capacity = limits.get(&row.token)?.capacity;
                let is_unpaid_exit = row.destination != plan.source && !outcomes[index].is_paid();
                (is_unpaid_exit && row.amount > capacity).then(|| {
                    let [amount, capacity] =
                        [row.amount, capacity].map(|it| format_amount(it, row.token, registry));
                    let advice = match outcomes[index].status {
                        PaymentStatus::Unpaid => "split that row",
                        _ => "an earlier run may yet pay it, so raise the limit and run this payout again",
                    };
                    let message = format!(
                        "a row of {amount} {} exceeds the capacity {capacity} of chain {}'s outflow \
                         limit; {advice}",
                        format_token(row.token, registry),
                        plan.source
                    );
                    (index, ApiError::new(ErrorCode::OutflowLimitExceeded, message))
                })
            }))
        };
        if list_errors().is_empty() {
            return Ok(());
        }
        // The operator may have raised the limit.
        client.fetch_latest_registry().await.map_err(mark_undecided)?;
        let errors = list_errors();
        errors.iter().for_each(|(index, error)| outcomes.record_error(*index..index + 1, error));
        errors.into_iter().next().map_or(Ok(()), |(_, error)| Err(error))
    }

    fn check_balances(&self, payments: &[Output]) -> Result<(), ApiError> {
        if payments.is_empty() {
            return Ok(());
        }
        let balances = self.balances.as_ref().map_err(|error| mark_undecided(error.clone()))?;
        let registry = &self.payout.client.get_registry();
        let required = sum_payments(payments).expect("the totals fit").into_iter();
        let shortfalls = required.filter(|(token, required)| balances[token] < *required);
        let mut causes = Vec::from_iter(shortfalls.map(|(token, required)| {
            let [required, balance] =
                [required, balances[&token]].map(|amount| format_amount(amount, token, registry));
            let token = format_token(token, registry);
            format!("the unpaid rows need {required} {token}, but the wallet holds {balance}")
        }));
        // The guards need more than the rows only in a payout of one base unit.
        let mut guard_limits = self.payout.plan.guard_limits.iter();
        let covers_guards = guard_limits.all(|(token, limit)| balances[token] >= *limit);
        if causes.is_empty() && self.records.is_none() && self.paid_row_count == 0 && !covers_guards
        {
            causes.push(
                "a payout of one base unit needs a balance of 2 base units for the self-transfers \
                 that prevent a second payment, but the wallet holds 1; add one base unit to it"
                    .to_owned(),
            );
        }
        let error = ApiError::new(ErrorCode::InsufficientBalance, causes.join("; "));
        causes.is_empty().then_some(()).ok_or(error)
    }

    /// Pays the unpaid rows, and returns once the sender is debited for each. Once any run may have
    /// paid a row, every [`PayoutError::Api`] is retriable whatever its code.
    pub async fn pay(&self) -> Result<(), PayoutError> {
        self.pay_until_current(false).await?;
        self.check_returns()
    }

    /// Pays the unpaid rows, and returns once every row's credit is certified. It claims the exits
    /// that no relayer delivers. A row to a chain that runs other software stays
    /// [`PaymentStatus::Sent`].
    pub async fn pay_and_settle(&self) -> Result<(), PayoutError> {
        self.pay_until_current(true).await?;
        self.check_returns()
    }

    /// Fails with [`PayoutError::RowsReturned`] if any row is known to be returned.
    pub fn check_returns(&self) -> Result<(), PayoutError> {
        match self.payout.count_rows(PaymentStatus::Returned) {
            0 => Ok(()),
            row_count => Err(PayoutError::RowsReturned { row_count }),
        }
    }

    /// A recovery may void the guards and rows that a run has seen execute. So after a change of the
    /// aggregator's key, this looks up everything again, and executes what is missing.
    async fn pay_until_current(&self, should_settle: bool) -> Result<(), PayoutError> {
        let payout = self.payout;
        let (mut result, mut key_version) = (self.pay_once(should_settle).await, self.key_version);
        let explain_error =
            |error: PayoutError| error.into_unfinished("some of its rows may be paid");
        // After any other error, this run has sent no row.
        while matches!(result, Ok(()) | Err(PayoutError::Api(_)))
            && payout.get_key_version() != key_version
        {
            let mut run = Box::pin(self.repeat_look_up()).await.map_err(explain_error)?;
            if run.position_guards.is_empty() {
                run.position_guards = self.position_guards.clone();
            }
            result = Box::pin(run.pay_once(should_settle)).await.map_err(explain_error);
            key_version = run.key_version;
        }
        result
    }

    async fn repeat_look_up(&self) -> Result<Self, PayoutError> {
        let Payout { plan, outcomes, .. } = self.payout;
        let unknown = std::mem::take(&mut *Outcomes::new(plan).lock());
        let earlier = std::mem::replace(&mut *outcomes.lock(), unknown);
        let result = self.payout.look_up().await;
        for (outcome, earlier) in outcomes.lock().iter_mut().zip(earlier) {
            outcome.is_from_earlier_run &= earlier.is_from_earlier_run;
        }
        // This run's signings may be valid, although their marker is void.
        outcomes.set_unpaid_status(0..plan.payments.len(), PaymentStatus::Unknown);
        result
    }

    async fn pay_once(&self, should_settle: bool) -> Result<(), PayoutError> {
        let (deferred, part_size) = self.prepare_payment().await?;
        let result = if should_settle {
            // It holds each payment at most once.
            let (sender, receiver) = mpsc::unbounded();
            let sent_parts = stream::iter(self.payout.list_sent_parts()).chain(receiver);
            let submission = self.submit_rows(deferred, part_size, Some(sender));
            let (submitted, settled) =
                tokio::join!(submission, self.payout.settle_parts(self.key_version, sent_parts));
            submitted.and(settled)
        } else {
            self.submit_rows(deferred, part_size, None).await
        };
        if result.is_err() {
            self.payout.refresh_key_version().await;
        }
        Ok(result.map_err(mark_undecided)?)
    }

    /// Pays the rows to `deferred` destinations last, and only if those then accept them.
    async fn submit_rows(
        &self,
        deferred: BTreeSet<ChainId>,
        part_size: PartSize,
        sent_parts: Option<mpsc::UnboundedSender<Batch>>,
    ) -> Result<(), ApiError> {
        let (payout, key_version) = (self.payout, self.key_version);
        let result = payout
            .submit_unpaid_batches(key_version, part_size, &deferred, sent_parts.clone())
            .await;
        let is_stopped =
            result.as_ref().is_err_and(|it| ErrorScope::from_code(it.code) == ErrorScope::Run);
        if deferred.is_empty() || is_stopped {
            return result;
        }
        let refusals = self.record_refusals(&payout.client).await;
        payout
            .submit_unpaid_batches(
                key_version,
                part_size,
                &list_destinations(&refusals),
                sent_parts,
            )
            .await?;
        check_refusals(refusals.values())
    }

    /// Returns the result of [`Self::check_start`], and the size of the run's parts.
    async fn prepare_payment(&self) -> Result<(BTreeSet<ChainId>, PartSize), PayoutError> {
        let (max_rows, needs_single_row_marker) =
            (self.max_part_rows, self.needs_single_row_marker);
        let by_quota = PartSize::ByQuota { max_rows, needs_single_row_marker };
        let Payout { client, options, plan, outcomes, .. } = self.payout;
        let held_token =
            self.balances.iter().flatten().find(|(_, balance)| **balance > Amount::ZERO);
        if let Some((&token, _)) =
            held_token.filter(|_| self.paid_row_count > 0 && !self.position_guards.is_empty())
        {
            // Before any check that can fail.
            self.payout.execute_recovery_markers(token).await.map_err(mark_undecided)?;
        }
        if let (None, Some(start_time_ms)) = (&options.name, self.start_time_ms) {
            let now_ms = client.compute_valid_until_ms(Duration::ZERO).await?;
            if Duration::from_millis(now_ms.saturating_sub(start_time_ms)) > MAX_UNNAMED_RESUME_AGE
            {
                return Err(PayoutError::StaleUnnamedPayout { start_time_ms });
            }
        }
        let Some(&Output { token, .. }) = self.list_unpaid_payments().first() else {
            if !self.position_guards.is_empty() {
                // A recovery has voided them. A wallet that has spent its balance cannot restore them.
                match self
                    .payout
                    .execute_guards(&self.position_guards, plan.payments[0].token)
                    .await
                {
                    Err(PayoutError::Api(error))
                        if error.code == ErrorCode::InsufficientBalance => {}
                    result => result.map_err(PayoutError::into_undecided)?,
                }
            }
            return Ok((BTreeSet::new(), by_quota));
        };
        let deferred = self.check_start().await?;
        let result = match &self.records {
            Some(state) => {
                Box::pin(self.payout.start_record_run(state, token)).await.map(PartSize::Recorded)
            }
            None => Box::pin(self.execute_or_replace_guards(token)).await.map(|()| by_quota),
        };
        match result {
            Err(error) if self.start_time_ms.is_some() => Err(error.into_undecided()),
            Err(error @ PayoutError::Api(_)) => Err(error),
            result => {
                // A concurrent run may pay any row, so the look-up no longer holds.
                outcomes.set_unpaid_status(0..plan.payments.len(), PaymentStatus::Unknown);
                let part_size = result?;
                if self.records.is_none() {
                    Box::pin(self.check_recovery_markers()).await.map_err(mark_undecided)?;
                }
                Ok((deferred, part_size))
            }
        }
    }

    async fn execute_or_replace_guards(&self, held_token: TokenId) -> Result<(), PayoutError> {
        match self.payout.execute_guards(&self.position_guards, held_token).await {
            // A recovery has voided them, and the paid rows have spent the balance that they need.
            Err(PayoutError::Api(error))
                if error.code == ErrorCode::InsufficientBalance && self.paid_row_count > 0 =>
            {
                let result = self.payout.replace_guards(&self.position_guards, held_token).await;
                result.map_err(|error| error.into_unfinished("some of its rows are paid"))
            }
            Ok(()) if self.paid_row_count == 0 => self.payout.record_invoices().await,
            result => result,
        }
    }

    /// Follows the guards, as the counterpart of `replace_guards`.
    async fn check_recovery_markers(&self) -> Result<(), ApiError> {
        // Only a look-up can tell whose markers they are.
        if self.paid_row_count == 0 && self.payout.find_marker_conflict().await?.is_some() {
            let message = "a concurrent run has resumed a payout with this name or these rows";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }
}
