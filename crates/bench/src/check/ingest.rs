//! Folds events into [`Facts`], and reports two observations that contradict each other.
//!
//! Every index in an event is validated here, so no look-up in a check is out of bounds.

use std::mem::take;

use anyhow::{Context, bail, ensure};
use buttonwood_client::ErrorCode;
use buttonwood_protocol::limits::MAX_CHAINS;
use buttonwood_protocol::{ChainId, Height};
use rayon::slice::ParallelSliceMut;

use super::coverage::ReadCounts;
use super::epochs::check_latest_height;
use super::facts::{
    BalanceRead, ChainFacts, Credit, Execution, Facts, Headers, HistoryPage, Read, Return,
    SeenHeader, TransferProgress,
};
use super::{Verdict, Violations, add_violation};
use crate::history::{
    Call, Epoch, Event, Failure, FaultImpact, HeaderId, ObservedExit, Receipt, Reply, Request,
    Route, Setup,
};
use crate::trace::{Account, AccountIndex, Allocation, TransferIndex};

#[derive(Default)]
pub(super) struct Ingest {
    facts: Facts,
    violations: Violations,
    /// These four are of the load machine whose history is being read. Its headers are by chain.
    has_load_ended: bool,
    machine_headers: Vec<Headers>,
    machine_height_reads: Vec<Read<Height>>,
    machine_read_counts: ReadCounts,
}

impl Ingest {
    fn get_chain(&mut self, chain: ChainId) -> anyhow::Result<&mut ChainFacts> {
        let facts = self.facts.chains.get_mut(chain.0 as usize);
        facts.with_context(|| format!("chain {chain} is not defined"))
    }

    fn get_progress(&mut self, transfer: TransferIndex) -> anyhow::Result<&mut TransferProgress> {
        let progress = self.facts.progress.get_mut(transfer as usize);
        progress.with_context(|| format!("transfer {transfer} is not defined"))
    }

    fn validate_account(&self, account: AccountIndex, chain: ChainId) -> anyhow::Result<()> {
        let found = self.facts.setup.accounts.get(account as usize);
        let is_valid = found.is_some_and(|account| account.chain == chain);
        ensure!(is_valid, "account {account} is not defined on chain {chain}");
        Ok(())
    }

    pub fn apply_event(&mut self, event: Event) -> anyhow::Result<()> {
        match event {
            Event::Setup(setup) => self.apply_setup(*setup)?,
            Event::Accounts(accounts) => self.add_accounts(accounts)?,
            Event::Allocations(allocations) => self.add_allocations(allocations)?,
            Event::Transfers(transfers) => {
                for transfer in &transfers {
                    self.validate_account(transfer.sender, transfer.source)?;
                    self.validate_account(transfer.recipient, transfer.destination)?;
                }
                self.facts.transfers.extend(transfers);
                self.facts.progress.resize(self.facts.transfers.len(), Default::default());
            }
            Event::LoadStarted { time_us } => self.facts.load_started_us = time_us,
            Event::LoadEnded { time_us } => {
                self.facts.load_ended_us = self.facts.load_ended_us.max(time_us);
                self.has_load_ended = true;
            }
            Event::ClockError { error_us } => {
                // Two machines may be wrong in opposite directions.
                let margin_us = &mut self.facts.clock_margin_us;
                *margin_us = error_us.saturating_mul(2).max(*margin_us);
            }
            Event::GeneratorBacklog { duration_us } => {
                self.facts.generator_backlog_us = self.facts.generator_backlog_us.max(duration_us);
            }
            Event::Expiry { transfer, time_us } => {
                self.get_progress(transfer)?;
                self.facts.expiry_times_us.insert(transfer, time_us);
            }
            Event::ClientsObtainCredits => self.facts.clients_obtain_credits = true,
            Event::CreditObtained { transfer, time_us } => {
                self.get_progress(transfer)?.obtained_us = time_us.try_into().ok();
            }
            Event::ReadEnded { read_type, latency_us } => {
                self.facts.read_latencies_us.entry(read_type).or_default().push(latency_us);
            }
            Event::Call(call) => self.apply_call(call)?,
            Event::Epoch { received_us, epoch, credits } => {
                self.apply_epoch(received_us, epoch, credits)?;
            }
            Event::Returned { receipt, is_in_stream } => {
                self.get_chain(receipt.header.chain)?;
                if let ObservedExit::Matched { transfer, .. } = receipt.exit {
                    self.get_progress(transfer)?;
                }
                self.facts.returns.push(Return { receipt, is_in_stream });
            }
            Event::ExitsStreamed { received_us, header, exits } => {
                for exit in exits {
                    let ObservedExit::Matched { transfer, .. } = exit else {
                        bail!("the streamed exit {exit:?} is of no transfer")
                    };
                    self.observe_execution(transfer, Receipt { header, exit }, received_us)?;
                }
            }
            Event::Fault(fault) => {
                if let FaultImpact::Chain(chain) = fault.impact {
                    self.get_chain(chain)?.is_fault_target = true;
                }
                self.facts.faults.push(fault);
            }
            Event::RecoveryFailed { description } => {
                add_violation!(self.violations, Recovery, "{description}");
            }
            Event::NodeExited { description } => {
                add_violation!(self.violations, NodeExit, "{description}");
            }
            Event::IsolationViolation { description } => {
                add_violation!(self.violations, Isolation, "{description}");
            }
            Event::NothingChecked { description } => {
                add_violation!(self.violations, Coverage, "{description}");
            }
            Event::Audit { chain, error } => {
                self.get_chain(chain)?.is_audited = true;
                if let Some(error) = error {
                    add_violation!(self.violations, Audit, "chain {chain}: {error}");
                }
            }
        }
        Ok(())
    }

    fn add_accounts(&mut self, accounts: Vec<Account>) -> anyhow::Result<()> {
        accounts.iter().try_for_each(|account| self.get_chain(account.chain).map(drop))?;
        self.facts.setup.accounts.extend(accounts);
        Ok(())
    }

    fn add_allocations(&mut self, allocations: Vec<Allocation>) -> anyhow::Result<()> {
        let setup = &mut self.facts.setup;
        for account in allocations.iter().map(|allocation| allocation.account) {
            ensure!((account as usize) < setup.accounts.len(), "account {account} is not defined");
        }
        setup.allocations.extend(allocations);
        Ok(())
    }

    fn apply_setup(&mut self, mut setup: Setup) -> anyhow::Result<()> {
        let chain_count = setup.chain_count as usize;
        ensure!(self.facts.chains.is_empty(), "the history has a second setup");
        ensure!((1..=MAX_CHAINS).contains(&chain_count), "chain_count {chain_count} is invalid");
        self.facts.chains = vec![ChainFacts::default(); chain_count];
        self.machine_headers = vec![Headers::new(); chain_count];
        for chain in &setup.dishonest_chains {
            self.get_chain(*chain)?.is_dishonest = true;
        }
        // Growing by doubling would hold two copies. A manual claim is seen twice.
        let row_count = setup.row_count as usize;
        self.facts.transfers.try_reserve_exact(row_count)?;
        self.facts.progress.try_reserve_exact(row_count)?;
        self.facts.credits.try_reserve_exact(row_count + row_count / 8)?;
        let (accounts, allocations) = (take(&mut setup.accounts), take(&mut setup.allocations));
        self.facts.setup = setup;
        self.add_accounts(accounts)?;
        self.add_allocations(allocations)
    }

    fn apply_epoch(
        &mut self,
        received_us: u64,
        epoch: Epoch,
        credits: Vec<ObservedExit>,
    ) -> anyhow::Result<()> {
        self.observe_header(epoch.header, received_us)?;
        self.get_chain(epoch.header.chain)?.epochs.push(epoch);
        credits
            .into_iter()
            .try_for_each(|exit| self.add_credit(epoch.header, exit, received_us, true))
    }

    fn apply_call(&mut self, call: Call) -> anyhow::Result<()> {
        let Call { sent_us, received_us, chain, request, result, route } = call;
        self.get_chain(chain)?;
        self.facts.call_count += 1;
        if self.facts.is_honest(chain) {
            self.machine_read_counts.add_attempt(&request, route, result.is_ok());
        }
        self.apply_request(&request, sent_us)?;
        let call = Read { sent_us, received_us, chain, answer: () };
        let reply = match result {
            Ok(reply) => reply,
            Err(Failure::Cancelled) => return Ok(()),
            Err(Failure::Error(code)) => return self.apply_error(&call, &request, code),
        };
        if matches!(route, Route::Replica(_)) && self.facts.is_honest(chain) {
            self.facts.direct_reply_count += 1;
        }
        match (&request, reply) {
            // A submission that waits gets a status, and a wait may get only the receipt.
            (
                Request::Withdraw(transfer) | Request::GetStatus(transfer),
                Reply::Withdrawn(receipt),
            ) => {
                self.observe_execution(*transfer, receipt, received_us)?;
            }
            (Request::Claim { .. }, Reply::Claimed(results)) => {
                for result in results {
                    match result {
                        Ok(receipt) => self.observe_credit(receipt, received_us)?,
                        Err(code) => self.apply_error(&call, &request, code)?,
                    }
                }
            }
            (Request::GetClaim { .. }, Reply::Claim(Some(receipt))) => {
                self.observe_credit(receipt, received_us)?;
            }
            (Request::GetClaim { source, position }, Reply::Claim(None)) => {
                self.facts.unclaimed_reads.push(attach_answer(&call, (*source, *position)));
            }
            (
                Request::Withdraw(transfer) | Request::GetStatus(transfer),
                Reply::Status { stage, exit, credit },
            ) => {
                self.get_progress(*transfer)?;
                self.facts.status_reads.push(attach_answer(&call, (*transfer, stage)));
                exit.map_or(Ok(()), |exit| self.observe_execution(*transfer, exit, received_us))?;
                credit.map_or(Ok(()), |credit| self.observe_credit(credit, received_us))?;
            }
            (
                Request::GetLatestCertificate | Request::GetNetworkStatus,
                Reply::Certificate(header),
            ) => {
                self.observe_header(header, received_us)?;
                self.machine_height_reads.push(attach_answer(&call, header.height));
            }
            (Request::GetBalances { accounts, is_final }, Reply::Balances { height, balances }) => {
                self.machine_height_reads.push(attach_answer(&call, height));
                for (&account, balances) in accounts.iter().zip(balances) {
                    self.validate_account(account, chain)?;
                    let read = BalanceRead { account, height, is_final: *is_final, balances };
                    self.facts.balance_reads.push(read);
                }
            }
            (&Request::ListHistory(account), Reply::History { items, has_next_page }) => {
                self.validate_account(account, chain)?;
                let page = HistoryPage { account, items, has_next_page };
                self.facts.history_reads.push(attach_answer(&call, page));
            }
            (request, reply) => bail!("reply {reply:?} is not of the type of request {request:?}"),
        }
        Ok(())
    }

    fn apply_request(&mut self, request: &Request, sent_us: u64) -> anyhow::Result<()> {
        match request {
            Request::Withdraw(transfer) => {
                let first_sent_us =
                    self.get_progress(*transfer)?.first_sent_us.get_or_insert(sent_us);
                *first_sent_us = sent_us.min(*first_sent_us);
            }
            Request::Claim { exits, is_valid: true } => {
                for exit in exits {
                    if let ObservedExit::Matched { transfer, .. } = exit {
                        self.get_progress(*transfer)?.is_claim_sent = true;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn apply_error(
        &mut self,
        call: &Read<()>,
        request: &Request,
        code: ErrorCode,
    ) -> anyhow::Result<()> {
        *self.facts.error_counts.entry(code).or_default() += 1;
        // A reply that fails verification is a wrong answer, although a retry may get a right one.
        let is_allowed = code.is_retriable() && code != ErrorCode::InvalidResponse;
        match request {
            Request::Withdraw(transfer) if !code.is_retriable() => {
                self.get_progress(*transfer)?.is_rejected = true;
                self.facts.rejections.push(attach_answer(call, (*transfer, code)));
            }
            Request::Claim { is_valid: false, .. } => {}
            // The SDK has verified its receipt, which has an event of its own.
            Request::Claim { .. } if code == ErrorCode::TransferReturned => {}
            _ if is_allowed || !self.facts.is_honest(call.chain) => {}
            _ => {
                let request = format!("{request:?}");
                let chain = call.chain;
                add_violation!(
                    self.violations,
                    RetriableErrors,
                    "chain {chain} answered {code} to the valid request {request:.200}"
                );
            }
        }
        Ok(())
    }

    fn observe_header(&mut self, header: HeaderId, seen_us: u64) -> anyhow::Result<()> {
        let HeaderId { chain, height, hash_prefix } = header;
        self.get_chain(chain)?;
        let headers = &mut self.machine_headers[chain.0 as usize];
        insert_header(
            headers,
            chain,
            height,
            SeenHeader { hash_prefix, seen_us },
            &mut self.violations,
        );
        Ok(())
    }

    fn observe_execution(
        &mut self,
        transfer: TransferIndex,
        Receipt { header, exit }: Receipt,
        seen_us: u64,
    ) -> anyhow::Result<()> {
        self.observe_header(header, seen_us)?;
        let (position, range_start) = match exit {
            ObservedExit::Matched { transfer: found, position, range_start }
                if found == transfer =>
            {
                (position, range_start)
            }
            _ => {
                let violations = &mut self.violations;
                add_violation!(
                    violations,
                    CertifiedExit,
                    "transfer {transfer} has the receipt of {exit:?}"
                );
                return Ok(());
            }
        };
        let execution = Execution { height: header.height, position, range_start, seen_us };
        let first = self.get_progress(transfer)?.execution.get_or_insert(execution);
        first.seen_us = first.seen_us.min(seen_us);
        let first = *first;
        let is_same = (first.height, first.position, first.range_start)
            == (header.height, position, range_start);
        if !is_same && self.facts.is_honest(header.chain) {
            add_violation!(
                self.violations,
                SingleExecution,
                "transfer {transfer} has receipts for position {} at height {} and position \
                 {position} at height {}",
                first.position,
                first.height,
                header.height
            );
        }
        Ok(())
    }

    fn observe_credit(&mut self, receipt: Receipt, seen_us: u64) -> anyhow::Result<()> {
        self.observe_header(receipt.header, seen_us)?;
        self.add_credit(receipt.header, receipt.exit, seen_us, false)
    }

    fn add_credit(
        &mut self,
        HeaderId { chain: destination, height, .. }: HeaderId,
        exit: ObservedExit,
        seen_us: u64,
        is_in_stream: bool,
    ) -> anyhow::Result<()> {
        let (source, position) = match &exit {
            ObservedExit::Matched { transfer, position, .. } => {
                self.get_progress(*transfer)?;
                (self.facts.transfers[*transfer as usize].source, *position)
            }
            ObservedExit::Unmatched { exit, recipient } => {
                self.get_chain(exit.source)?;
                recipient
                    .map_or(Ok(()), |account| self.validate_account(account, exit.destination))?;
                (exit.source, exit.position)
            }
        };
        let credit = Credit { source, position, destination, height, exit, seen_us, is_in_stream };
        self.facts.credits.push(credit);
        Ok(())
    }

    /// Leaves one credit for each position, and links each transfer to its credit.
    fn merge_credits(&mut self) {
        let Self { facts, violations, .. } = self;
        facts
            .credits
            .par_sort_unstable_by_key(|credit| (credit.source, credit.position, credit.seen_us));
        facts.credits.dedup_by(|later, first| {
            let Credit { source, position, .. } = *first;
            if (later.source, later.position) != (source, position) {
                return false;
            }
            let is_same = (later.destination, later.height, &later.exit)
                == (first.destination, first.height, &first.exit);
            if !is_same || (later.is_in_stream && first.is_in_stream) {
                add_violation!(
                    violations,
                    SingleCredit,
                    "position {position} of chain {source} is credited on chain {} at height {} \
                     and on chain {} at height {}",
                    first.destination,
                    first.height,
                    later.destination,
                    later.height
                );
            }
            first.is_in_stream |= later.is_in_stream;
            true
        });
        for (index, credit) in (0..).zip(&facts.credits) {
            let ObservedExit::Matched { transfer, position, .. } = credit.exit else { continue };
            let progress = &mut facts.progress[transfer as usize];
            if !facts.clients_obtain_credits && progress.credit_index.is_none() {
                progress.obtained_us = credit.seen_us.max(1).try_into().ok();
            }
            let is_repeated = *progress.credit_index.get_or_insert(index) != index;
            if is_repeated && !facts.chains[credit.source.0 as usize].is_dishonest {
                add_violation!(
                    violations,
                    SingleExecution,
                    "transfer {transfer} is credited a second time, from position {position}"
                );
            }
        }
    }

    pub fn get_joined_machine_count(&self) -> u32 {
        self.facts.setup.joined_machine_count
    }

    /// Checks one machine's reads of heights on its own clock, and merges its headers.
    pub fn finish_machine(&mut self) -> anyhow::Result<()> {
        ensure!(take(&mut self.has_load_ended), "the load never ended");
        take(&mut self.machine_read_counts).check_replies(&mut self.violations);
        let Self { facts, violations, machine_headers, machine_height_reads, .. } = self;
        machine_headers.iter_mut().for_each(propagate_seen_times);
        machine_height_reads.retain(|read| {
            check_latest_height(facts, &machine_headers[read.chain.0 as usize], read, 0, violations)
        });
        facts.height_reads.append(machine_height_reads);
        for ((id, chain), headers) in (0..).map(ChainId).zip(&mut facts.chains).zip(machine_headers)
        {
            for (height, header) in take(headers) {
                insert_header(&mut chain.headers, id, height, header, violations);
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> Verdict {
        self.merge_credits();
        self.facts.chains.iter_mut().for_each(|chain| propagate_seen_times(&mut chain.headers));
        self.facts.balance_reads.par_sort_by_key(|read| read.account);
        Verdict::new(self.facts, self.violations)
    }
}

fn insert_header(
    headers: &mut Headers,
    chain: ChainId,
    height: Height,
    header: SeenHeader,
    violations: &mut Violations,
) {
    let first = headers.entry(height).or_insert(header);
    first.seen_us = first.seen_us.min(header.seen_us);
    if first.hash_prefix != header.hash_prefix {
        add_violation!(violations, HeightOrder, "chain {chain} has two headers at height {height}");
    }
}

/// A certificate shows that every lower height is certified too.
fn propagate_seen_times(headers: &mut Headers) {
    let mut seen_us = u64::MAX;
    for header in headers.values_mut().rev() {
        seen_us = seen_us.min(header.seen_us);
        header.seen_us = seen_us;
    }
}

fn attach_answer<T>(call: &Read<()>, answer: T) -> Read<T> {
    Read { sent_us: call.sent_us, received_us: call.received_us, chain: call.chain, answer }
}
