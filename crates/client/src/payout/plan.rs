//! Derives a payout's operations and their transfer ids from its name and payments alone.
//!
//! A chain executes each transfer id once, so every run of one plan, on any machine, pays each row
//! at most once. The ids of the payments cover the digest of all payments, and so would differ for
//! an edited file. *Guards* rule that out: they are transfers from the wallet to itself whose first
//! id depends only on the name, and whose amounts encode the digest. No row is paid until all guards
//! have executed, and those of an edited file conflict with the original's.
//!
//! The ids also cover the name, and so would differ for a mistyped one. *Digest guards* rule that
//! out in the same way: their first id depends on the digest, and their amounts encode the name.

use std::collections::BTreeMap;
use std::ops::Range;

use buttonwood_protocol::{
    Action, Address, Amount, ChainId, Hash, Output, OutputTerms, TokenId, TransferId, encode,
};
use sha2::{Digest, Sha256};

use super::invoices::normalize_invoice;
use super::{PayoutName, PayoutRow};

/// A change makes unfinished payouts conflict.
pub const MAX_BATCH_ROWS: usize = 100;
/// Two different files have the same guards with a probability of about `2^-GUARD_BITS`.
const GUARD_BITS: u32 = 64;
/// A guard with fewer possible amounts encodes nothing.
const MIN_GUARD_LIMIT: Amount = Amount(2);

/// A transfer from the wallet to itself.
pub type Guard = (TransferId, Action);

/// The payments of one operation: one local transfer, or a withdrawal to one destination.
///
/// A batch that exceeds the chain's quota is paid in *parts*. The first has the batch's id, and each
/// later one an id that derives from its offset. The operation that executes under one id thus
/// fixes the next id, so runs that choose different sizes still pay each row once.
pub struct Batch {
    pub transfer_id: TransferId,
    pub destination: ChainId,
    /// Indexes in [`Plan::payments`].
    pub range: Range<usize>,
}

impl Batch {
    pub fn derive_part_id(&self, offset: usize) -> TransferId {
        match offset {
            0 => self.transfer_id,
            _ => TransferId(hash_parts(
                "part-id",
                "",
                &Sha256::digest(self.transfer_id.0).into(),
                offset,
            )),
        }
    }

    /// Returns up to `max_row_count` payments from `offset`.
    pub fn build_part(&self, offset: usize, max_row_count: usize) -> Self {
        let start = self.range.start + offset;
        let range = start..self.range.end.min(start + max_row_count);
        Self { transfer_id: self.derive_part_id(offset), destination: self.destination, range }
    }
}

pub struct Plan {
    pub name: PayoutName,
    pub source: ChainId,
    /// In canonical order.
    pub payments: Vec<Output>,
    /// For each payment, its index among the rows.
    pub row_indexes: Vec<usize>,
    pub batches: Vec<Batch>,
    pub totals: BTreeMap<TokenId, Amount>,
    /// The largest amount that a guard may have, by token. The wallet must hold it.
    pub guard_limits: BTreeMap<TokenId, Amount>,
    sender: Address,
    pub digest: Hash,
    /// Of the payments without their references, which is what a run on markers pays.
    pub base_digest: Hash,
}

fn hash_parts(domain: &str, name: &str, digest: &Hash, index: usize) -> [u8; 16] {
    let hash = Sha256::digest(encode(&("buttonwood-payout-1", domain, name, digest, index as u64)));
    hash[..16].try_into().expect("a hash has 32 bytes")
}

fn hash_payments(payments: impl ExactSizeIterator<Item = Output>) -> Hash {
    let mut hasher =
        Sha256::new_with_prefix(encode(&(MAX_BATCH_ROWS as u32, payments.len() as u32)));
    payments.for_each(|payment| hasher.update(encode(&payment)));
    hasher.finalize().into()
}

fn derive_first_guard_id(name: &str) -> TransferId {
    TransferId(hash_parts("guard-id", name, &Hash::default(), 0))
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
    /// `totals` are the sums of `rows`, of which there is at least one, with nonzero amounts.
    pub fn new(
        name: PayoutName,
        (source, sender): (ChainId, Address),
        rows: &[PayoutRow],
        totals: BTreeMap<TokenId, Amount>,
    ) -> Self {
        let get_key =
            |row: &Output| (row.destination, row.token, row.recipient, row.amount, row.reference);
        let mut row_indexes = Vec::from_iter(0..rows.len());
        // The invoice precedes the label, which has the cells that may change between runs.
        let invoices = Vec::from_iter(rows.iter().map(|row| normalize_invoice(row.invoice)));
        row_indexes.sort_by_key(|&index| {
            (get_key(&rows[index].payment), &invoices[index], rows[index].label)
        });
        let payments = Vec::from_iter(row_indexes.iter().map(|&index| rows[index].payment));
        let digest = hash_payments(payments.iter().copied());
        let base_digest = match payments.iter().any(|row| row.reference.is_some()) {
            true => hash_payments(payments.iter().map(|row| Output { reference: None, ..*row })),
            false => digest,
        };
        let mut guard_limits = totals.clone();
        if count_pairs(&totals) < MIN_GUARD_LIMIT.0 {
            guard_limits.insert(payments[0].token, MIN_GUARD_LIMIT);
        }
        let batches = Vec::new();
        let plan = Self {
            name,
            source,
            payments,
            row_indexes,
            batches,
            totals,
            guard_limits,
            sender,
            digest,
            base_digest,
        };
        Self { batches: plan.build_batches(), ..plan }
    }

    /// No digest or id covers `terms`, so rows that are run again with other terms are the same rows.
    pub fn with_terms(mut self, terms: OutputTerms) -> Self {
        let remote_payments = self.payments.iter_mut().filter(|it| it.destination != self.source);
        remote_payments.for_each(|payment| payment.terms = terms);
        self
    }

    /// Returns the terms of the payments to other chains, or the default if there are none.
    pub fn find_terms(&self) -> OutputTerms {
        let remote = self.payments.iter().find(|payment| payment.destination != self.source);
        remote.map(|payment| payment.terms).unwrap_or_default()
    }

    fn build_batches(&self) -> Vec<Batch> {
        let (mut batches, mut start) = (Vec::new(), 0);
        for group in self.payments.chunk_by(|left, right| left.destination == right.destination) {
            let destination = group[0].destination;
            for chunk in group.chunks(if destination == self.source { 1 } else { MAX_BATCH_ROWS }) {
                let transfer_id = self.derive_batch_id(&self.name, batches.len());
                batches.push(Batch { transfer_id, destination, range: start..start + chunk.len() });
                start += chunk.len();
            }
        }
        batches
    }

    /// Returns the indexes of the local transfers, and those of the withdrawals.
    pub fn partition_batches(&self) -> (Vec<usize>, Vec<usize>) {
        (0..self.batches.len()).partition(|index| self.batches[*index].destination == self.source)
    }

    /// Returns the id of the batch at `index` of these payments under `name`.
    pub fn derive_batch_id(&self, name: &PayoutName, index: usize) -> TransferId {
        TransferId(hash_parts("batch-id", name.as_str(), &self.digest, index))
    }

    pub fn build_action(&self, batch: &Batch) -> Action {
        match self.payments[batch.range.clone()] {
            [Output { destination, recipient, token, amount, reference, .. }]
                if destination == self.source =>
            {
                Action::new_transfer(recipient, token, amount, reference)
            }
            ref outputs => Action::Withdraw { outputs: outputs.to_vec() },
        }
    }

    /// Returns the self-transfer that records that the sender has paid a file under an explicit name.
    /// Its id is a constant, so it executes once for each wallet.
    pub fn build_naming_marker(&self, token: TokenId) -> Guard {
        let action = Action::Transfer { recipient: self.sender, token, amount: Amount(1) };
        (TransferId(hash_parts("naming-marker-id", "", &Hash::default(), 0)), action)
    }

    /// Returns the self-transfer that records that a signing of a row may expire in `period`.
    pub fn build_expiry_marker(&self, period: u64, token: TokenId) -> Guard {
        let id = hash_parts("expiry-marker-id", self.name.as_str(), &self.digest, period as usize);
        (TransferId(id), Action::Transfer { recipient: self.sender, token, amount: Amount(1) })
    }

    /// Returns the self-transfer after which no run of this payout signs a part of over `row_count` rows.
    pub fn build_size_marker(&self, row_count: usize, token: TokenId) -> Guard {
        let id = hash_parts("size-marker-id", self.name.as_str(), &self.digest, row_count);
        (TransferId(id), Action::Transfer { recipient: self.sender, token, amount: Amount(1) })
    }

    /// Returns the self-transfers that stand in for the name guards and the digest guards, if a
    /// recovery has voided those of a paid row. Unlike guards, they need only one base unit.
    pub fn build_recovery_markers(
        &self,
        predecessor: Option<&PayoutName>,
        token: TokenId,
    ) -> [Guard; 2] {
        let predecessor = predecessor.map_or("", PayoutName::as_str);
        let ids = [
            hash_parts("name-marker-id", self.name.as_str(), &Hash::default(), 0),
            hash_parts("digest-marker-id", predecessor, &self.base_digest, 0),
        ];
        let action = Action::Transfer { recipient: self.sender, token, amount: Amount(1) };
        ids.map(|id| (TransferId(id), action.clone()))
    }

    pub fn has_references(&self) -> bool {
        self.digest != self.base_digest
    }

    pub fn derive_name_guard_id(&self) -> TransferId {
        derive_first_guard_id(self.name.as_str())
    }

    /// Returns the id of the first digest guard after `predecessor`.
    pub fn derive_digest_guard_id(&self, predecessor: Option<&PayoutName>) -> TransferId {
        let predecessor = predecessor.map_or("", PayoutName::as_str);
        TransferId(hash_parts("digest-guard-id", predecessor, &self.base_digest, 0))
    }

    /// They conflict with those of other payments under `name`.
    pub fn build_name_guards(&self, name: &PayoutName) -> Vec<Guard> {
        let first_id = derive_first_guard_id(name.as_str());
        build_guards(name.as_str(), self.sender, &self.digest, &self.guard_limits, first_id)
    }

    /// They conflict with those of these payments under this name with another `invoice_hash`.
    pub fn build_invoice_guards(&self, invoice_hash: &Hash) -> Vec<Guard> {
        let name = self.name.as_str();
        let first_id = TransferId(hash_parts("invoice-guard-id", name, &self.digest, 0));
        build_guards(name, self.sender, invoice_hash, &self.guard_limits, first_id)
    }

    /// They conflict with those of these payments and this `predecessor` under another name.
    pub fn build_digest_guards(
        &self,
        name: &PayoutName,
        predecessor: Option<&PayoutName>,
    ) -> Vec<Guard> {
        let first_id = self.derive_digest_guard_id(predecessor);
        build_guards(name.as_str(), self.sender, &self.digest, &self.guard_limits, first_id)
    }
}

/// Counts the pairs of a token and an amount from 1 to that token's limit.
fn count_pairs(limits: &BTreeMap<TokenId, Amount>) -> u128 {
    limits.values().fold(0, |sum, limit| sum.saturating_add(limit.0))
}

/// Each guard is one of the pairs of [`count_pairs`], of which there are at least two.
///
/// Each later id is the hash of the previous guard. Two lists with the same `first_id` therefore
/// conflict in exactly one guard, the first that differs, so one of two concurrent runs always wins.
fn build_guards(
    name: &str,
    sender: Address,
    digest: &Hash,
    limits: &BTreeMap<TokenId, Amount>,
    first_id: TransferId,
) -> Vec<Guard> {
    let (pair_count, mut next_id) = (count_pairs(limits), first_id);
    let build_guard = |index| {
        let mut offset = u128::from_le_bytes(hash_parts("guard", name, digest, index)) % pair_count;
        let token = limits.iter().find(|(_, limit)| {
            offset.checked_sub(limit.0).map(|remainder| offset = remainder).is_none()
        });
        let token = *token.expect("the offset is below the sum of the limits").0;
        let amount = Amount(offset + 1);
        let guard_hash = Sha256::digest(encode(&(next_id, token, amount))).into();
        let guard = (next_id, Action::Transfer { recipient: sender, token, amount });
        next_id = TransferId(hash_parts("next-guard-id", "", &guard_hash, 0));
        guard
    };
    (0..GUARD_BITS.div_ceil(pair_count.ilog2()) as usize).map(build_guard).collect()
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
            reference: None,
            terms: OutputTerms::Final,
        }));
        let totals = sum_payments(&rows).unwrap();
        let rows = Vec::from_iter(rows.into_iter().map(PayoutRow::from));
        Plan::new(name.parse().unwrap(), (ChainId(0), Address([1; 20])), &rows, totals)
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
        assert_eq!(derive_first_guard_id("a").to_string(), "e8e005a8b3aa84e75e2503cd66c185f1");
    }

    #[test]
    fn equal_payments_keep_their_invoices_whatever_their_labels_are() {
        let Plan { name, payments, totals, .. } = build_plan("a", &[(1, 0, 5); 3]);
        for labels in [["", "", ""], ["paid", "", ""], ["a", "c", "b"], ["c", "b", "a"]] {
            let rows = ["A-2", "'=A-1", "A-3"].into_iter().zip(labels);
            let rows =
                rows.map(|(invoice, label)| PayoutRow { payment: payments[0], label, invoice });
            let (rows, payer) = (Vec::from_iter(rows), (ChainId(0), Address([1; 20])));
            let plan = Plan::new(name.clone(), payer, &rows, totals.clone());
            assert_eq!(plan.row_indexes, [1, 0, 2], "{labels:?}");
        }
    }

    /// With no conflict two concurrent runs both pay, and with several both can lose.
    fn check_one_conflict_per_pair(guard_lists: &[Vec<Guard>]) {
        for (index, left) in guard_lists.iter().enumerate() {
            for right in &guard_lists[..index] {
                let conflicts = left.iter().zip(right).filter(|(a, b)| a.0 == b.0 && a.1 != b.1);
                assert_eq!(conflicts.count(), 1);
            }
        }
    }

    #[test]
    fn any_two_names_of_one_file_conflict_in_exactly_one_guard() {
        let files: [&[_]; 4] = [&[(0, 0, 1)], &[(1, 0, 1)], &[(1, 0, 9)], &[(0, 0, 5), (1, 1, 7)]];
        for rows in files {
            let plans = ["a", "b", "c", "d"].map(|name| build_plan(name, rows));
            check_one_conflict_per_pair(
                &plans.map(|plan| plan.build_digest_guards(&plan.name, None)),
            );
        }
    }

    #[test]
    fn any_two_files_of_one_name_conflict_in_exactly_one_guard() {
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
        let plans = files.map(|rows| build_plan("a", rows));
        check_one_conflict_per_pair(&plans.map(|plan| plan.build_name_guards(&plan.name)));
    }
}
