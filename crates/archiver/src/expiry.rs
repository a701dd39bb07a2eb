//! Compares the store's objects with a stored catalog: which may be deleted, and which are lost. No IO.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_protocol::GroupId;

use crate::catalog::{Base, Catalog};
use crate::format::{PartName, format_log_name};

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
    let find_indexes = |group, base: &Base| {
        let range = catalog.find_object_range(group, base);
        let find_index = |bound| log_numbers.partition_point(|number| *number < bound);
        (range.end - range.start, find_index(range.start)..find_index(range.end))
    };
    let mut needed_ranges = BTreeSet::new();
    for (&group, bases) in &catalog.bases {
        let ranges = bases.iter().map(|base| find_indexes(group, base).1);
        needed_ranges.extend(ranges.map(|indexes| (indexes.start, indexes.end)));
        if let Some(base) = catalog.iterate_current_bases(group).next_back() {
            let (expected_count, indexes) = find_indexes(group, base);
            if stored_bytes.get(&base.id) != Some(&base.byte_count)
                || indexes.len() as u64 != expected_count
            {
                plan.damaged_runs.push((group, base.run_id));
            }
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
