//! [`History`]: which run of a group each log id belongs to. No IO.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::PublicKey;

use crate::types::LogId;

/// Bounds a probe and a log record. A log that ends in a dropped branch fits no later history.
const MAX_BRANCH_COUNT: usize = 32;
/// Siblings that are further apart have no order.
const MAX_KEY_COUNT: usize = 16;

/// Owns the log ids above `base_log_id`, up to the base of the next branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct Branch {
    id: u64,
    base_log_id: Option<LogId>,
}

/// The default, with id 0, is the history of all data that was stored without one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct History {
    /// In ascending order of their bases, which are below that of `current`.
    ancestors: Vec<Branch>,
    current: Branch,
    /// The first irrevocable entry of the last branch that has one.
    irrevocable_log_id: Option<LogId>,
    /// Fingerprints of the aggregator's keys as of the last entry since then, oldest first. Each
    /// recovery adds a key, so they order sibling histories without a clock. Without any, there is no order.
    aggregator_keys: Vec<u64>,
}

pub(crate) fn compute_fingerprint(key: &PublicKey) -> u64 {
    u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes"))
}

impl History {
    pub fn get_id(&self) -> u64 {
        self.current.id
    }

    /// Returns whether this is the default, which stands for any history of release 0.2.0 or earlier.
    pub fn is_legacy(&self) -> bool {
        self.current == Branch::default()
    }

    /// Returns the last entry that this history has inherited.
    pub fn get_base_log_id(&self) -> Option<LogId> {
        self.current.base_log_id
    }

    /// Iterates over the branches that a log up to `last_log_id` spans, oldest first.
    fn iterate_branches(&self, last_log_id: Option<LogId>) -> impl Iterator<Item = Branch> {
        let branches = self.ancestors.iter().copied().chain([self.current]);
        branches.filter(move |branch| branch.base_log_id < last_log_id)
    }

    /// Returns the history `id`, which continues this one after `base_log_id`.
    pub fn create_branch(&self, id: u64, base_log_id: Option<LogId>) -> Self {
        let mut ancestors = Vec::from_iter(self.iterate_branches(base_log_id));
        ancestors.drain(..ancestors.len().saturating_sub(MAX_BRANCH_COUNT - 1));
        let irrevocable_log_id = self.irrevocable_log_id.min(base_log_id);
        let (current, aggregator_keys) = (Branch { id, base_log_id }, self.aggregator_keys.clone());
        Self { ancestors, current, irrevocable_log_id, aggregator_keys }
    }

    /// Returns whether `other` is an ancestor, and its log up to `last_log_id` has entries that this
    /// history has not inherited.
    pub fn has_left_ancestor(&self, other: &Self, last_log_id: Option<LogId>) -> bool {
        self.ancestors.contains(&other.current) && !self.agrees_until(other, last_log_id)
    }

    /// Returns whether the current branch has an irrevocable entry.
    pub fn is_irrevocable(&self) -> bool {
        self.irrevocable_log_id > self.current.base_log_id
    }

    /// Returns whether the current branch has an irrevocable entry at or before `log_index`.
    pub fn is_irrevocable_at(&self, log_index: u64) -> bool {
        self.is_irrevocable() && self.irrevocable_log_id.is_some_and(|id| id.index <= log_index)
    }

    /// Returns whether the last branch with an irrevocable entry is known to end at or before `log_index`.
    pub fn is_revocable_after(&self, log_index: u64) -> bool {
        let bases = self.ancestors.iter().chain([&self.current]).filter_map(|it| it.base_log_id);
        bases
            .filter(|base| base.index <= log_index)
            .any(|base| self.irrevocable_log_id.is_some_and(|id| id <= base))
    }

    /// Records that the entry `id` must not be undone by a return to an earlier history.
    pub fn mark_irrevocable(&mut self, id: LogId) {
        if !self.is_irrevocable() && self.current.base_log_id < Some(id) {
            (self.irrevocable_log_id, self.aggregator_keys) = (Some(id), Vec::new());
        }
    }

    /// Returns the fingerprint of the last aggregator key under which this branch is known to have run. The
    /// operator signs a new key in each recovery, so it names the network's generation.
    pub fn get_generation(&self) -> Option<u64> {
        self.aggregator_keys.last().copied().filter(|_| self.is_irrevocable())
    }

    pub fn has_run_under(&self, key: &PublicKey) -> bool {
        self.is_irrevocable() && self.aggregator_keys.contains(&compute_fingerprint(key))
    }

    /// Records that an irrevocable history has run under the last of `keys`, and returns whether that is new.
    pub fn record_aggregator_keys(&mut self, keys: &[PublicKey]) -> bool {
        let is_new =
            self.is_irrevocable() && keys.last().is_some_and(|key| !self.has_run_under(key));
        if is_new {
            let keys = &keys[keys.len().saturating_sub(MAX_KEY_COUNT)..];
            self.aggregator_keys = keys.iter().map(compute_fingerprint).collect();
        }
        is_new
    }

    /// Returns the part that changes only with the id.
    pub fn without_irrevocable_entry(self) -> Self {
        Self { irrevocable_log_id: None, aggregator_keys: Vec::new(), ..self }
    }

    /// Returns whether this history has an irrevocable entry since it branched from `other`, or is a
    /// sibling that has run since the last aggregator key of `other` was retired.
    pub fn has_discarded(&self, other: &Self) -> bool {
        let has_retired_key = self.aggregator_keys.split_last().is_some_and(|(_, retired)| {
            other.aggregator_keys.last().is_some_and(|key| retired.contains(key))
        });
        self.has_left_ancestor(other, self.irrevocable_log_id)
            || self.is_irrevocable_sibling(other) && has_retired_key
    }

    /// Returns whether both histories have an irrevocable entry since they left a common ancestor. One of
    /// them is then discarded.
    pub fn is_irrevocable_sibling(&self, other: &Self) -> bool {
        other.is_irrevocable()
            && !other.ancestors.contains(&self.current)
            && other.ancestors.iter().any(|branch| self.ancestors.contains(branch))
            && !self.agrees_until(other, self.irrevocable_log_id)
    }

    /// Returns whether each log id up to `last_log_id` names the same entry in both histories.
    pub fn agrees_until(&self, other: &Self, last_log_id: Option<LogId>) -> bool {
        let branch = self.iterate_branches(last_log_id).last();
        last_log_id.is_none()
            || self.current == other.current
            || branch.is_some() && branch == other.iterate_branches(last_log_id).last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_id(term: u64, index: u64) -> Option<LogId> {
        Some(LogId { term, index })
    }

    #[test]
    fn a_branch_agrees_with_its_ancestors_and_siblings_only_up_to_its_base() {
        let root = History::default();
        let child = root.create_branch(1, build_id(2, 10));
        let grandchild = child.create_branch(2, build_id(3, 20));
        let sibling = root.create_branch(3, build_id(2, 10));
        for (first, second) in [(&root, &child), (&grandchild, &root), (&sibling, &child)] {
            for id in [None, build_id(1, 99), build_id(2, 10)] {
                assert!(first.agrees_until(second, id), "{id:?}");
            }
            for id in [build_id(2, 11), build_id(3, 5)] {
                assert!(!first.agrees_until(second, id), "{id:?}");
            }
        }
        assert!(child.agrees_until(&grandchild, build_id(3, 20)));
    }

    #[test]
    fn a_history_is_revocable_only_after_its_last_irrevocable_branch() {
        assert!(!History::default().create_branch(1, build_id(2, 10)).is_revocable_after(10));
        let mut original = History::default().create_branch(1, build_id(1, 1));
        original.mark_irrevocable(LogId { term: 2, index: 2 });
        assert!(!original.is_revocable_after(10));
        assert!(!original.create_branch(2, build_id(2, 11)).is_revocable_after(10));
        let mut restored = original.create_branch(2, build_id(2, 10));
        assert!(restored.create_branch(3, build_id(3, 15)).is_revocable_after(10));
        restored.mark_irrevocable(LogId { term: 3, index: 12 });
        assert!(!restored.create_branch(3, build_id(3, 15)).is_revocable_after(10));
    }

    #[test]
    fn a_branch_without_entries_is_not_kept() {
        let root = History::default();
        let repeated = root.create_branch(1, build_id(2, 10)).create_branch(2, build_id(2, 10));
        assert_eq!(repeated, root.create_branch(2, build_id(2, 10)));
    }

    #[test]
    fn entries_of_a_dropped_branch_agree_with_nothing() {
        let add_branch = |history: History, id| history.create_branch(id, build_id(id, id));
        let full = (1..MAX_BRANCH_COUNT as u64).fold(History::default(), add_branch);
        assert!(full.agrees_until(&History::default(), build_id(1, 1)));
        let (first, second) = (add_branch(full.clone(), 100), add_branch(full, 101));
        assert!(!first.agrees_until(&History::default(), build_id(1, 1)));
        assert!(!first.agrees_until(&second, build_id(1, 1)));
    }
}
