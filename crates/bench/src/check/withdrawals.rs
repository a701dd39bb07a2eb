//! Checks that each rejection is justified and final, that expired transfers stay expired, and
//! that statuses only move forward.

use buttonwood_client::{ErrorCode, Stage};
use foldhash::HashMap;

use super::facts::Read;
use super::{Facts, Violations, add_violation};

use crate::trace::{AccountIndex, TokenIndex, TransferIndex};

/// How far checkpoint time may be from the load machine's wall clock.
const MAX_TIME_ERROR_US: u64 = 5_000_000;

pub(super) fn check_withdrawals(facts: &Facts, violations: &mut Violations) {
    check_rejections(facts, violations);
    check_expiries(facts, violations);
    check_statuses(facts, violations);
}

/// The running sum of amounts over time. It is `None` from where it passes 2^128 - 1.
#[derive(Default)]
struct RunningSum(Vec<(u64, Option<u128>)>);

impl RunningSum {
    /// Replaces each amount with the sum up to its time.
    fn accumulate(&mut self) {
        self.0.sort_unstable();
        let mut sum = Some(0u128);
        for (_, amount) in &mut self.0 {
            sum = sum.zip(*amount).and_then(|(sum, amount)| sum.checked_add(amount));
            *amount = sum;
        }
    }

    fn get_sum_until(&self, time_us: u64) -> Option<u128> {
        let count = self.0.partition_point(|entry| entry.0 <= time_us);
        count.checked_sub(1).map_or(Some(0), |index| self.0[index].1)
    }
}

/// A wallet's funds by when they were acknowledged, and its withdrawals by when they were sent.
#[derive(Default)]
struct WalletFlows {
    credits: RunningSum,
    debits: RunningSum,
}

type FlowsByWallet = HashMap<(AccountIndex, TokenIndex), WalletFlows>;

fn collect_flows_of_rejected_senders(facts: &Facts) -> FlowsByWallet {
    let rejected = facts.rejections.iter().map(|read| &facts.transfers[read.answer.0 as usize]);
    let mut wallets: FlowsByWallet =
        rejected.map(|transfer| ((transfer.sender, transfer.token), Default::default())).collect();
    for allocation in &facts.setup.allocations {
        if let Some(flows) = wallets.get_mut(&(allocation.account, allocation.token)) {
            flows.credits.0.push((0, Some(allocation.amount)));
        }
    }
    for (_, transfer, progress) in facts.iterate_transfers() {
        if let Some(flows) = wallets.get_mut(&(transfer.recipient, transfer.token))
            && let Some(credit) = facts.get_credit(progress)
        {
            flows.credits.0.push((credit.seen_us, Some(transfer.amount)));
        }
        if let Some(flows) = wallets.get_mut(&(transfer.sender, transfer.token))
            && let Some(sent_us) = progress.first_sent_us
            && !progress.is_rejected
        {
            flows.debits.0.push((sent_us, Some(transfer.amount)));
        }
    }
    for flows in wallets.values_mut() {
        flows.credits.accumulate();
        flows.debits.accumulate();
    }
    wallets
}

fn check_rejections(facts: &Facts, violations: &mut Violations) {
    let wallets = collect_flows_of_rejected_senders(facts);
    for read in facts.rejections.iter().filter(|read| facts.is_honest(read.chain)) {
        let (index, code) = read.answer;
        let (transfer, progress) =
            (&facts.transfers[index as usize], &facts.progress[index as usize]);
        if progress.execution.is_some() || progress.credit_index.is_some() {
            add_violation!(violations, FinalError, "transfer {index} got {code}, yet executed");
        }
        let is_justified = match code {
            ErrorCode::InvalidDestination => transfer.source == transfer.destination,
            ErrorCode::InvalidAmount => transfer.amount == 0,
            ErrorCode::Expired => may_have_expired(facts, index, read.received_us),
            ErrorCode::InsufficientBalance => {
                let flows = &wallets[&(transfer.sender, transfer.token)];
                // Other load machines may have seen the credits and sent the debits.
                let margin_us = facts.clock_margin_us;
                // A resent transfer gets the refusal of its first attempt.
                let sent_us = progress.first_sent_us.unwrap_or(read.sent_us);
                let credits = flows.credits.get_sum_until(sent_us.saturating_sub(margin_us));
                let debits = flows.debits.get_sum_until(read.received_us.saturating_add(margin_us));
                let sums = credits.zip(debits);
                sums.is_none_or(|(credits, debits)| {
                    credits.saturating_sub(debits) < transfer.amount
                })
            }
            _ => false,
        };
        if !is_justified {
            add_violation!(
                violations,
                RetriableErrors,
                "transfer {index} is valid, but got {code}"
            );
        }
    }
}

fn may_have_expired(facts: &Facts, index: TransferIndex, time_us: u64) -> bool {
    let expiry_us = facts.expiry_times_us.get(&index);
    expiry_us.is_some_and(|expiry_us| *expiry_us <= time_us.saturating_add(MAX_TIME_ERROR_US))
}

fn check_expiries(facts: &Facts, violations: &mut Violations) {
    for (&index, &expiry_us) in &facts.expiry_times_us {
        let progress = &facts.progress[index as usize];
        let age_us = progress.first_sent_us.unwrap_or(0).saturating_sub(expiry_us);
        if progress.execution.is_some() && age_us > MAX_TIME_ERROR_US {
            add_violation!(
                violations,
                Expiry,
                "transfer {index} was first sent {} ms after its expiry, yet executed",
                age_us / 1000
            );
        }
    }
}

fn check_statuses(facts: &Facts, violations: &mut Violations) {
    let mut reads_by_transfer = HashMap::<TransferIndex, Vec<&Read<_>>>::default();
    for read in &facts.status_reads {
        reads_by_transfer.entry(read.answer.0).or_default().push(read);
    }
    for read in &facts.status_reads {
        let (index, stage) = read.answer;
        let (transfer, progress) =
            (&facts.transfers[index as usize], &facts.progress[index as usize]);
        if !facts.is_honest(transfer.source) || !facts.is_honest(transfer.destination) {
            continue;
        }
        let other_reads = reads_by_transfer[&index].iter();
        let earlier_stage = (other_reads.map(|other| (other.received_us, other.answer.1)))
            .chain(progress.execution.map(|exit| {
                let certified_us = facts.find_certified_time_us(transfer.source, exit.height);
                (exit.seen_us.min(certified_us), Stage::ExitCertified)
            }))
            .chain(
                facts
                    .get_credit(progress)
                    .map(|credit| (facts.find_credited_time_us(credit), Stage::Settled)),
            )
            .filter_map(|(seen_us, stage)| (seen_us < read.sent_us).then_some(stage))
            .max();
        if let Some(earlier_stage) = earlier_stage.filter(|earlier_stage| *earlier_stage > stage) {
            add_violation!(
                violations,
                StatusOrder,
                "transfer {index} was {earlier_stage:?}, and {stage:?} in a read sent at {} ms",
                facts.convert_to_trace_ms(read.sent_us)
            );
        }
        if progress.is_rejected && stage >= Stage::Committed {
            add_violation!(violations, FinalError, "transfer {index} is rejected and {stage:?}");
        }
        if stage == Stage::Expired && progress.execution.is_some() {
            add_violation!(violations, Expiry, "transfer {index} was Expired, yet executed");
        }
    }
}
