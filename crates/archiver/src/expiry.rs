//! Compares the store's objects with a stored catalog: which may be deleted, and which are lost. No IO.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use buttonwood_protocol::GroupId;

use crate::catalog::Catalog;
use crate::format::{PartName, RecentName, format_log_name};

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct ExpiryPlan {
    pub expired_names: Vec<String>,
    /// The group and id of each run whose newest base lacks one of its objects.
    pub damaged_runs: Vec<(GroupId, u64)>,
}

/// `catalog` is a whole one. The listings are from after it was stored, and
/// `log_numbers` ascend. A base that is being copied may need the log objects from `min_needed_object` on.
pub(crate) fn plan_expiry(
    catalog: &Catalog,
    min_needed_object: u64,
    retention_objects: u64,
    log_numbers: &[u64],
    part_lengths: &BTreeMap<String, u64>,
) -> ExpiryPlan {
    let mut plan = ExpiryPlan::default();
    // By base id.
    let mut stored_bytes = BTreeMap::<u64, u64>::new();
    for (name, length) in part_lengths {
        let Some(part) = PartName::parse(name) else { continue };
        *stored_bytes.entry(part.base_id).or_default() += length;
        // The parts of a dropped base, or of a copy that has failed. One that runs is the group's latest.
        let bases = catalog.list_bases(part.group);
        let expirable_numbers = catalog.first_object..bases.last().map_or(0, |it| it.first_object);
        if expirable_numbers.contains(&part.first_object)
            && bases.iter().all(|it| it.id != part.base_id)
        {
            plan.expired_names.push(name.clone());
        }
    }
    let find_indexes = |range: &Range<u64>| {
        let find_index = |bound| log_numbers.partition_point(|number| *number < bound);
        (find_index(range.start), find_index(range.end))
    };
    let is_listed = |range: &Range<u64>| {
        let (start, end) = find_indexes(range);
        (end - start) as u64 == range.end - range.start
    };
    let mut needed_ranges = BTreeSet::new();
    for (&group, bases) in &catalog.bases {
        let ranges = bases.iter().flat_map(|base| catalog.list_object_ranges(group, base));
        needed_ranges.extend(ranges.map(|range| find_indexes(&range)));
        if let Some(base) = catalog.iterate_current_bases(group).next_back()
            && (stored_bytes.get(&base.id) != Some(&base.byte_count)
                || !catalog.list_object_ranges(group, base).iter().all(is_listed))
        {
            plan.damaged_runs.push((group, base.run_id));
        }
    }
    let horizon =
        catalog.cut.as_ref().map_or(0, |cut| cut.object.saturating_sub(retention_objects));
    let expirable_numbers = catalog.first_object..horizon.min(min_needed_object);
    let mut next_index = 0;
    for (start, end) in needed_ranges.into_iter().chain([(log_numbers.len(), log_numbers.len())]) {
        let unneeded = log_numbers.get(next_index..start).into_iter().flatten();
        let expired = unneeded.filter(|number| expirable_numbers.contains(number));
        plan.expired_names.extend(expired.map(|number| format_log_name(*number)));
        next_index = next_index.max(end);
    }
    plan
}

/// Lists those of `names` whose entries the log objects up to `log_object`, which has `catalog`, hold.
pub(crate) fn list_stored_recent_objects(
    catalog: &Catalog,
    log_object: u64,
    names: impl Iterator<Item = String>,
) -> Vec<String> {
    let numbers = catalog.first_object..=log_object;
    names
        .filter(|name| RecentName::parse(name).is_some_and(|it| numbers.contains(&it.log_object)))
        .collect()
}
