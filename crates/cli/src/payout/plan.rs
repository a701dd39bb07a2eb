//! Derives a payout's operations and their transfer ids from its name and payments alone.
//!
//! A chain executes each transfer id once, so every run of one plan, on any machine, pays each row
//! at most once. The ids of the payments cover the digest of all payments, and so would differ for
//! an edited file. *Guards* rule that out: they are transfers from the wallet to itself whose ids
//! depend only on the name, and whose amounts encode the digest. No row is paid until all guards
//! have executed, and those of an edited file conflict with the original's.
//!
//! The ids also cover the name, and so would differ for a mistyped one. *Digest guards* rule that
//! out in the same way: their ids depend on the digest, and their amounts encode the name.

use std::collections::BTreeMap;
use std::ops::Range;

use buttonwood_protocol::{
    Action, Address, Amount, ChainId, Hash, Output, TokenId, TransferId, encode,
};
use sha2::{Digest, Sha256};

/// Small enough for any practical exit quota. A change makes unfinished payouts conflict.
pub const MAX_BATCH_ROWS: usize = 100;
/// Two different files have the same guards with a probability of about `2^-GUARD_BITS`.
const GUARD_BITS: u32 = 64;

/// The payments of one operation: one local transfer, or a withdrawal to one destination.
pub struct Batch {
    pub transfer_id: TransferId,
    pub destination: ChainId,
    /// Indexes in [`Plan::payments`].
    pub range: Range<usize>,
}

pub struct Plan {
    pub source: ChainId,
    /// In canonical order.
    pub payments: Vec<Output>,
    /// For each payment, its index among the file's rows.
    pub row_indexes: Vec<usize>,
    pub batches: Vec<Batch>,
    /// Empty for a single batch, which takes the first guard's id and so guards itself.
    pub name_guards: Vec<(TransferId, Action)>,
    /// They conflict with those of the same payments under another name.
    pub digest_guards: Vec<(TransferId, Action)>,
    sender: Address,
    digest: Hash,
    totals: BTreeMap<TokenId, Amount>,
}

fn hash_parts(domain: &str, name: &str, digest: &Hash, index: usize) -> [u8; 16] {
    let hash = Sha256::digest(encode(&("buttonwood-payout-1", domain, name, digest, index as u64)));
    hash[..16].try_into().expect("a hash has 32 bytes")
}

fn derive_guard_id(name: &str, index: usize) -> TransferId {
    TransferId(hash_parts("guard-id", name, &Hash::default(), index))
}

/// Returns the sum for each token, or a token whose sum overflows.
pub fn sum_payments<'a>(
    payments: impl IntoIterator<Item = &'a Output>,
) -> Result<BTreeMap<TokenId, Amount>, TokenId> {
    let mut totals = BTreeMap::<TokenId, Amount>::new();
    for payment in payments {
        let total = totals.entry(payment.token).or_default();
        *total = total.checked_add(payment.amount).ok_or(payment.token)?;
    }
    Ok(totals)
}

impl Plan {
    /// `totals` are the sums of `rows`, which have nonzero amounts. `get_row_text` orders equal
    /// payments, so that each row keeps its transfer when the file is sorted differently.
    /// `repeated_name` is an earlier payout of the same payments, which this one pays again.
    pub fn new<'a>(
        (name, repeated_name): (&str, Option<&str>),
        (source, sender): (ChainId, Address),
        rows: &[Output],
        totals: &BTreeMap<TokenId, Amount>,
        get_row_text: impl Fn(usize) -> &'a str,
    ) -> Self {
        let get_key = |row: &Output| (row.destination, row.token, row.recipient, row.amount);
        let mut row_indexes = Vec::from_iter(0..rows.len());
        row_indexes.sort_by_key(|&index| (get_key(&rows[index]), get_row_text(index)));
        let payments = Vec::from_iter(row_indexes.iter().map(|&index| rows[index]));
        let digest: Hash = Sha256::digest(encode(&(MAX_BATCH_ROWS as u32, &payments))).into();

        let (mut batches, mut start) = (Vec::new(), 0);
        for group in payments.chunk_by(|left, right| left.destination == right.destination) {
            let destination = group[0].destination;
            for chunk in group.chunks(if destination == source { 1 } else { MAX_BATCH_ROWS }) {
                let transfer_id = TransferId(hash_parts("batch-id", name, &digest, batches.len()));
                batches.push(Batch { transfer_id, destination, range: start..start + chunk.len() });
                start += chunk.len();
            }
        }
        let name_guards = match &mut batches[..] {
            [batch] => {
                batch.transfer_id = derive_guard_id(name, 0);
                Vec::new()
            }
            _ => build_guards(name, sender, &digest, totals, |index| derive_guard_id(name, index)),
        };
        let digest_guards = build_guards(name, sender, &digest, totals, |index| {
            let repeated_name = repeated_name.unwrap_or_default();
            TransferId(hash_parts("digest-guard-id", repeated_name, &digest, index))
        });
        let totals = totals.clone();
        Self {
            source,
            payments,
            row_indexes,
            batches,
            name_guards,
            digest_guards,
            sender,
            digest,
            totals,
        }
    }

    /// Returns `false` for a payout of one base unit, whose digest guard is the same under any name.
    pub fn can_encode_name(&self) -> bool {
        count_pairs(&self.totals) > 1
    }

    pub fn build_action(&self, batch: &Batch) -> Action {
        match self.payments[batch.range.clone()] {
            [Output { destination, recipient, token, amount, .. }]
                if destination == self.source =>
            {
                Action::Transfer { recipient, token, amount }
            }
            ref outputs => Action::Withdraw { outputs: outputs.to_vec() },
        }
    }

    /// Returns the self-transfer that records that the sender has paid a file under an explicit name.
    /// Its id is a constant, so it executes once for each wallet.
    pub fn build_naming_marker(&self) -> (TransferId, Action) {
        let action = Action::Transfer {
            recipient: self.sender,
            token: self.payments[0].token,
            amount: Amount(1),
        };
        (TransferId(hash_parts("naming-marker-id", "", &Hash::default(), 0)), action)
    }

    /// Returns the operations whose ids depend only on `name`, for these payments under that name.
    pub fn list_named_operations(&self, name: &str) -> Vec<(TransferId, Action)> {
        let derive_id = |index| derive_guard_id(name, index);
        match &self.batches[..] {
            [batch] => vec![(derive_id(0), self.build_action(batch))],
            _ => build_guards(name, self.sender, &self.digest, &self.totals, derive_id),
        }
    }
}

/// Counts the pairs of a token and an amount from 1 to that token's total.
fn count_pairs(totals: &BTreeMap<TokenId, Amount>) -> u128 {
    totals.values().fold(0, |sum, total| sum.saturating_add(total.0))
}

/// Each guard is one of the pairs of [`count_pairs`], so a wallet that can afford the payout can
/// afford each guard. Several batches have at least two such pairs.
fn build_guards(
    name: &str,
    sender: Address,
    digest: &Hash,
    totals: &BTreeMap<TokenId, Amount>,
    derive_id: impl Fn(usize) -> TransferId,
) -> Vec<(TransferId, Action)> {
    let pair_count = count_pairs(totals);
    let build_guard = |index| {
        let mut offset = u128::from_le_bytes(hash_parts("guard", name, digest, index)) % pair_count;
        let token = totals.iter().find(|(_, total)| {
            offset.checked_sub(total.0).map(|remainder| offset = remainder).is_none()
        });
        let token = *token.expect("the offset is below the sum of the totals").0;
        let action = Action::Transfer { recipient: sender, token, amount: Amount(offset + 1) };
        (derive_id(index), action)
    };
    let guard_count = if pair_count > 1 { GUARD_BITS.div_ceil(pair_count.ilog2()) } else { 1 };
    (0..guard_count as usize).map(build_guard).collect()
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::ClaimMode;

    use super::*;

    /// Each row is a destination, a token index and an amount.
    fn build_plan(name: &str, rows: &[(u32, u32, u128)]) -> Plan {
        let rows = Vec::from_iter(rows.iter().map(|&(destination, index, amount)| Output {
            destination: ChainId(destination),
            recipient: Address([2; 20]),
            token: TokenId { issuer: ChainId(0), index },
            amount: Amount(amount),
            claim_mode: ClaimMode::Automatic,
        }));
        let totals = sum_payments(&rows).unwrap();
        Plan::new((name, None), (ChainId(0), Address([1; 20])), &rows, &totals, |_| "")
    }

    fn list_ids(plan: &Plan) -> Vec<TransferId> {
        plan.batches.iter().map(|batch| batch.transfer_id).collect()
    }

    #[test]
    fn ids_depend_on_the_name_and_not_on_the_order_of_rows() {
        let ids = list_ids(&build_plan("a", &[(0, 0, 5), (1, 0, 7), (0, 0, 5)]));
        assert_eq!(ids, list_ids(&build_plan("a", &[(1, 0, 7), (0, 0, 5), (0, 0, 5)])));
        let other_ids = list_ids(&build_plan("b", &[(0, 0, 5), (1, 0, 7), (0, 0, 5)]));
        assert_eq!(std::collections::BTreeSet::from_iter(ids.iter().chain(&other_ids)).len(), 6);
        // A change of the derivation would pay every unfinished payout again.
        assert_eq!(derive_guard_id("a", 0).to_string(), "e8e005a8b3aa84e75e2503cd66c185f1");
    }

    #[test]
    fn any_two_different_files_conflict_even_with_the_smallest_amounts() {
        let files: [&[_]; 8] = [
            &[(0, 0, 1)],
            &[(1, 0, 1)],
            &[(0, 0, 1), (0, 0, 1)],
            &[(0, 0, 1), (1, 0, 1)],
            &[(0, 0, 1), (0, 1, 1)],
            &[(0, 0, 1), (1, 1, 1)],
            &[(1, 0, 1), (1, 0, 1)],
            &[(0, 0, u128::MAX), (0, 1, u128::MAX)],
        ];
        let operations = files.map(|rows| build_plan("a", rows).list_named_operations("a"));
        for (index, left) in operations.iter().enumerate() {
            for right in &operations[..index] {
                assert!(left.iter().zip(right).any(|(a, b)| a.0 == b.0 && a.1 != b.1));
            }
        }
    }
}
