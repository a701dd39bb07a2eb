//! Chooses among the cuts that a recovery's sources hold. No IO.

use std::cmp::Reverse;

use buttonwood_aggregator::CutChoice;
use buttonwood_protocol::ChainId;

/// A cut may be this much older than the newest acceptable one, if it then lacks fewer chains.
pub(super) const MAX_EXTRA_LOSS_MS: u64 = 1_000;

/// A later history has a higher registry version, and may use sequences again.
fn get_recency(choice: &CutChoice) -> impl Ord + use<> {
    (choice.checkpoint.registry_version, choice.checkpoint.sequence)
}

/// Returns the indexes of the choices that lack fewer chains than every newer one, newest first.
pub fn list_useful_choices(choices: &[CutChoice]) -> Vec<usize> {
    let mut indexes = Vec::from_iter(0..choices.len());
    indexes
        .sort_by_key(|it| (Reverse(get_recency(&choices[*it])), choices[*it].lacking_chains.len()));
    let mut min_count = usize::MAX;
    indexes.retain(|index| {
        let count = choices[*index].lacking_chains.len();
        let is_useful = count < min_count;
        min_count = min_count.min(count);
        is_useful
    });
    indexes
}

/// Returns the index of the newest choice that lacks only chains for which `may_lack` holds.
pub fn select_cut(choices: &[CutChoice], may_lack: impl Fn(ChainId) -> bool) -> Option<usize> {
    let acceptable = choices.iter().enumerate();
    let acceptable = acceptable.filter(|(_, it)| it.lacking_chains.iter().all(|it| may_lack(*it)));
    let newest = acceptable.clone().max_by_key(|(_, choice)| get_recency(choice))?.1.checkpoint;
    let recent = acceptable.filter(|(_, CutChoice { checkpoint, .. })| {
        checkpoint.registry_version == newest.registry_version
            && newest.time_ms.saturating_sub(checkpoint.time_ms) <= MAX_EXTRA_LOSS_MS
    });
    let best = recent.min_by_key(|(_, it)| (it.lacking_chains.len(), Reverse(get_recency(it))));
    best.map(|(index, _)| index)
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::{Checkpoint, RegistryVersion};

    use super::*;

    fn build_choice(version: u32, time_ms: u64, lacking_chains: &[u32]) -> CutChoice {
        let checkpoint = Checkpoint {
            sequence: time_ms,
            time_ms,
            previous_hash: [0; 32],
            registry_version: RegistryVersion(version),
            header_count: 0,
            headers_root: [0; 32],
            chain_count: 3,
            network_root: [0; 32],
        };
        let lacking_chains = lacking_chains.iter().copied().map(ChainId).collect();
        CutChoice { log_index: time_ms, checkpoint, position_sum: 0, lacking_chains }
    }

    #[test]
    fn only_a_required_chain_holds_the_cut_back_for_more_than_a_second() {
        let choices = [
            build_choice(1, 1_000, &[]),
            build_choice(1, 500, &[]),
            build_choice(1, 5_000, &[0]),
            build_choice(1, 8_500, &[0, 1]),
            build_choice(1, 9_000, &[0, 1, 2]),
        ];
        assert_eq!(list_useful_choices(&choices), [4, 3, 2, 0]);
        let selections = [0, 1, 2, 3].map(|count| select_cut(&choices, |chain| chain.0 < count));
        assert_eq!(selections, [0, 2, 3, 3].map(Some));
        assert_eq!(select_cut(&choices[2..], |_| false), None);
    }

    #[test]
    fn a_cut_from_after_a_recovery_is_newer_than_a_higher_sequence_before_it() {
        let choices = [build_choice(1, 9_000, &[]), build_choice(2, 8_500, &[0])];
        assert_eq!(select_cut(&choices, |_| true), Some(1));
    }
}
