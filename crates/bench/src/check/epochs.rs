//! Checks that each chain's epochs form one sequence, which agrees with the receipts and never goes
//! back in real time.

use buttonwood_protocol::Height;
use foldhash::HashMap;

use super::facts::{Headers, Read};
use super::{Facts, Violations, add_violation};

pub(super) fn check_epochs(facts: &Facts, violations: &mut Violations) {
    check_streams(facts, violations);
    for read in &facts.height_reads {
        let headers = &facts.get_chain(read.chain).headers;
        check_latest_height(facts, headers, read, facts.clock_margin_us, violations);
    }
    check_exit_counts(facts, violations);
    for (chain, chain_facts) in facts.iterate_chains() {
        if !chain_facts.is_dishonest && !chain_facts.is_audited {
            add_violation!(violations, Audit, "chain {chain} was not audited");
        }
    }
}

fn check_streams(facts: &Facts, violations: &mut Violations) {
    for (chain, chain_facts) in facts.iterate_chains() {
        let previous_epochs = std::iter::once(None).chain(chain_facts.epochs.iter().map(Some));
        for (previous, epoch) in previous_epochs.zip(&chain_facts.epochs) {
            let height = epoch.header.height;
            let previous_height = previous.map_or(Height(0), |epoch| epoch.header.height);
            let is_linked = previous.is_none_or(|previous| {
                let next_position =
                    previous.first_position.0.checked_add(previous.exit_count.into());
                epoch.previous_hash_prefix == previous.header.hash_prefix
                    && next_position == Some(epoch.first_position.0)
            });
            if height != previous_height.next() || !is_linked {
                add_violation!(
                    violations,
                    HeightOrder,
                    "epoch {height} of chain {chain} does not extend the stream's previous epoch \
                     {previous_height}"
                );
            }
        }
    }
}

/// Reports a read that misses one of `headers` that was seen over `margin_us` before it was sent.
/// Returns whether it does not.
pub(super) fn check_latest_height(
    facts: &Facts,
    headers: &Headers,
    read: &Read<Height>,
    margin_us: u64,
    violations: &mut Violations,
) -> bool {
    let later_header = headers.range(read.answer.next()..).next();
    let missed = later_header.filter(|(_, header)| {
        facts.is_honest(read.chain) && header.seen_us.saturating_add(margin_us) < read.sent_us
    });
    let Some((height, header)) = missed else { return true };
    add_violation!(
        violations,
        HeightOrder,
        "chain {} had certified height {height} at {} ms, and answered a read sent at {} ms \
         with height {}",
        read.chain,
        facts.convert_to_trace_ms(header.seen_us),
        facts.convert_to_trace_ms(read.sent_us),
        read.answer
    );
    false
}

/// Every sent withdrawal is looked up after the streams have stopped. So an exit without a receipt
/// is a second execution or was never requested, and a receipt without an exit was lost.
fn check_exit_counts(facts: &Facts, violations: &mut Violations) {
    let mut receipt_counts = HashMap::<_, u32>::default();
    for (_, transfer, progress) in facts.iterate_transfers() {
        if let Some(exit) = progress.execution {
            *receipt_counts.entry((transfer.source, exit.height)).or_default() += 1;
        }
    }
    for it in facts.returns.iter().filter(|it| it.is_in_stream) {
        *receipt_counts.entry((it.receipt.header.chain, it.receipt.header.height)).or_default() +=
            1;
    }
    for (chain, chain_facts) in facts.iterate_chains().filter(|(_, chain)| !chain.is_dishonest) {
        for epoch in &chain_facts.epochs {
            let (height, exit_count) = (epoch.header.height, epoch.exit_count);
            let receipt_count = receipt_counts.get(&(chain, height)).copied().unwrap_or(0);
            if receipt_count != exit_count {
                add_violation!(
                    violations,
                    SingleExecution,
                    "epoch {height} of chain {chain} has {exit_count} exits, but {receipt_count} \
                     transfers have a receipt for it"
                );
            }
        }
    }
}
