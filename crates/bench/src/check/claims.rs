//! Checks that every credit is of a certified exit, and is never lost or read as unclaimed.

use buttonwood_protocol::ClaimMode;

use super::facts::Credit;
use super::{Facts, Violations, add_violation};
use crate::history::ObservedExit;

pub(super) fn check_claims(facts: &Facts, violations: &mut Violations) {
    for credit in &facts.credits {
        let Credit { source, position, destination, height, .. } = *credit;
        if let Err(cause) = match_credit_with_exit(facts, credit) {
            add_violation!(
                violations,
                CertifiedExit,
                "chain {destination} credits position {position} of chain {source} at height \
                 {height}, but {cause}"
            );
        }
        if !credit.is_in_stream && height <= facts.get_chain(destination).get_streamed_height() {
            add_violation!(
                violations,
                DurableClaim,
                "chain {destination} acknowledged position {position} of chain {source} at height \
                 {height}, but that epoch does not credit it"
            );
        }
    }
    for read in facts.unclaimed_reads.iter().filter(|read| facts.is_honest(read.chain)) {
        let (source, position) = read.answer;
        let credits = &facts.credits;
        let index =
            credits.binary_search_by_key(&read.answer, |credit| (credit.source, credit.position));
        let Ok(credit) = index.map(|index| &credits[index]) else { continue };
        let credited_us = facts.find_credited_time_us(credit);
        if credit.destination == read.chain && credited_us < read.sent_us {
            add_violation!(
                violations,
                DurableClaim,
                "chain {} had credited position {position} of chain {source} at {} ms, and \
                 answered a read sent at {} ms with unclaimed",
                read.chain,
                facts.convert_to_trace_ms(credited_us),
                facts.convert_to_trace_ms(read.sent_us)
            );
        }
    }
}

/// A dishonest source may certify any exit, and need not give a receipt for it.
fn match_credit_with_exit(facts: &Facts, credit: &Credit) -> Result<(), String> {
    let is_source_honest = facts.is_honest(credit.source);
    let (index, range_start) = match &credit.exit {
        ObservedExit::Matched { transfer, range_start, .. } => (*transfer as usize, *range_start),
        // `check_returns` matches it.
        ObservedExit::Unmatched { exit, .. } if exit.payment.terms.is_return() => return Ok(()),
        ObservedExit::Unmatched { exit, .. } => {
            let is_allowed = !is_source_honest && exit.destination == credit.destination;
            return if is_allowed { Ok(()) } else { Err(format!("no client sent {exit:?}")) };
        }
    };
    let (transfer, progress) = (&facts.transfers[index], &facts.progress[index]);
    if transfer.destination != credit.destination {
        return Err(format!("transfer {index} is for chain {}", transfer.destination));
    }
    if !is_source_honest {
        return Ok(());
    }
    let exit = progress.execution.ok_or_else(|| format!("transfer {index} has no exit"))?;
    if (exit.position, exit.range_start) != (credit.position, range_start) {
        return Err(format!(
            "transfer {index} has position {} and range_start {}, not range_start {range_start}",
            exit.position, exit.range_start
        ));
    }
    let is_claim_missing =
        transfer.get_claim_mode() == ClaimMode::Manual && !progress.is_claim_sent;
    if is_claim_missing && facts.is_honest(credit.destination) {
        return Err(format!("transfer {index} is manual and no client claimed it"));
    }
    Ok(())
}
