//! [`History`]: which run of a group each log id belongs to. No IO.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::types::LogId;

/// Bounds a probe and a log record. A log that ends in a dropped branch fits no later history.
const MAX_BRANCH_COUNT: usize = 32;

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
    /// The wall clock when a replica appended that entry. It orders sibling histories.
    irrevocable_at_ms: u64,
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
        Self { ancestors, current: Branch { id, base_log_id }, irrevocable_log_id, ..*self }
    }

    /// Returns whether the current branch has an irrevocable entry.
    pub fn is_irrevocable(&self) -> bool {
        self.irrevocable_log_id > self.current.base_log_id
    }

    /// Records that the entry `id` must not be undone by a return to an earlier history.
    pub fn mark_irrevocable(&mut self, id: LogId, time_ms: u64) {
        if !self.is_irrevocable() && self.current.base_log_id < Some(id) {
            (self.irrevocable_log_id, self.irrevocable_at_ms) = (Some(id), time_ms);
        }
    }

    /// Returns the part that changes only with the id.
    pub fn without_irrevocable_entry(self) -> Self {
        Self { irrevocable_log_id: None, irrevocable_at_ms: 0, ..self }
    }

    /// Returns whether this history has an irrevocable entry since it branched from `other`, or from an
    /// ancestor of an `other` that became irrevocable earlier.
    pub fn has_discarded(&self, other: &Self) -> bool {
        let is_earlier_sibling = other.is_irrevocable()
            && other.irrevocable_at_ms < self.irrevocable_at_ms
            && other.ancestors.iter().any(|branch| self.ancestors.contains(branch));
        (self.ancestors.contains(&other.current) || is_earlier_sibling)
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
