use std::time::Duration;

use buttonwood_protocol::{ChainId, RegistryVersion};
use buttonwood_replication::{CheckpointMark, HeaderMark};

use super::*;
use crate::expiry::{ExpiryPlan, plan_expiry};
use crate::format::{PartName, format_log_name};

const NETWORK: NetworkId = NetworkId([1; 32]);
const CHAINS: [GroupId; 2] = [GroupId::Chain(ChainId(0)), GroupId::Chain(ChainId(1))];
const RETENTION_OBJECTS: u64 = 10;
const PART_BYTES: u64 = 100;

/// An archiver of two chains, in which each group's log index is also its height or sequence.
struct Driver {
    state: ArchiveState,
    now: Instant,
    /// What a start would load.
    stored: Catalog,
    log_numbers: Vec<u64>,
    part_lengths: BTreeMap<String, u64>,
}

fn build_position(index: u64) -> LogPosition {
    LogPosition { history_id: 1, term: 1, index }
}

/// The history `version` has other headers than any other, at every height.
fn build_header(height: u64, version: u32) -> HeaderMark {
    let (registry_version, hash_prefix) =
        (RegistryVersion(version), height << 32 | u64::from(version));
    HeaderMark { height: Height(height), registry_version, hash_prefix }
}

impl Driver {
    fn new() -> Self {
        let settings =
            ArchiverSettings { retention_seconds: RETENTION_OBJECTS as u32, ..Default::default() };
        let (stored, log_numbers, part_lengths) = Default::default();
        let state = ArchiveState::new(Catalog::default(), 0, settings);
        let mut driver = Self { state, now: Instant::now(), stored, log_numbers, part_lengths };
        for group in [GroupId::Aggregator, CHAINS[0], CHAINS[1]] {
            driver.state.start_run(group, 1, build_position(0));
            driver.add_base(group);
        }
        driver
    }

    fn add_base(&mut self, group: GroupId) -> String {
        let (tail, first_object) = (self.state.catalog.tails[&group], self.state.next_object);
        let id = 1_000 * first_object + self.part_lengths.len() as u64;
        let base = Base {
            id,
            run_id: tail.run_id,
            last_index: tail.position.index,
            part_count: 1,
            byte_count: PART_BYTES,
            first_object,
            recorded_object: 0,
            end_object: None,
        };
        assert!(self.state.add_base(group, base));
        let name = PartName { group, first_object, base_id: id, index: 0 }.format();
        self.part_lengths.insert(name.clone(), PART_BYTES);
        name
    }

    fn add_entry(&mut self, group: GroupId, index: u64, mark: AppliedMark, byte_count: usize) {
        let encode_entries = |bytes: &mut Vec<u8>| bytes.resize(bytes.len() + byte_count, 0);
        self.state.add_entries(group, build_position(index), Some(mark), self.now, encode_entries);
    }

    fn add_epoch(&mut self, chain: usize, height: u64) {
        self.add_entry(
            CHAINS[chain],
            height,
            AppliedMark::Epochs(vec![build_header(height, 0)]),
            10,
        );
    }

    fn add_checkpoint(&mut self, sequence: u64, heights: [u64; 2]) {
        self.certify_headers(sequence, heights.map(|height| build_header(height, 0)));
    }

    fn certify_headers(&mut self, sequence: u64, headers: [HeaderMark; 2]) {
        let (certified_headers, aggregator_keys) = (headers.map(Some).to_vec(), Vec::new());
        let mark =
            CheckpointMark { sequence, time_ms: sequence, certified_headers, aggregator_keys };
        self.add_entry(GroupId::Aggregator, sequence, AppliedMark::Checkpoint(mark), 10);
    }

    /// Returns the stored cut's sequence and missing chains.
    fn store_object(&mut self) -> Option<(u64, Vec<ChainId>)> {
        if let Some(sealed) = self.state.seal_object(NETWORK, self.now) {
            self.log_numbers.push(sealed.header.number);
            let header = LogHeader::decode_record(&sealed.header.encode_record()).unwrap();
            if header.has_whole_catalog {
                self.stored = Catalog::default();
            }
            self.stored.apply_changes(header.catalog);
        }
        assert_eq!(self.stored, self.state.catalog);
        self.stored.cut.clone().map(|cut| (cut.sequence, cut.missing_chains))
    }

    /// Stores one object for each of `sequences`, in which only chain 0 has an epoch.
    fn advance_first_chain(&mut self, sequences: std::ops::Range<u64>, second_height: u64) {
        for sequence in sequences {
            self.add_epoch(0, sequence);
            self.add_checkpoint(sequence, [sequence, second_height]);
            self.now += Duration::from_secs(1);
            self.store_object();
        }
    }

    fn plan_expiry(&self, min_needed_object: u64) -> ExpiryPlan {
        let Self { stored, log_numbers, part_lengths, .. } = self;
        plan_expiry(stored, min_needed_object, RETENTION_OBJECTS, log_numbers, part_lengths)
    }
}

#[test]
fn a_late_chain_holds_the_cut_back_for_a_second_and_is_then_missing() {
    let mut driver = Driver::new();
    driver.add_epoch(0, 2);
    driver.add_epoch(1, 1);
    driver.add_checkpoint(1, [1, 1]);
    driver.add_checkpoint(2, [2, 2]);
    assert_eq!(driver.store_object(), Some((1, vec![])));
    assert_eq!(driver.state.list_overdue_groups(driver.now), []);

    driver.now += Duration::from_secs(1);
    driver.add_checkpoint(3, [2, 3]);
    driver.add_checkpoint(4, [3, 4]);
    assert_eq!(driver.store_object(), Some((3, vec![ChainId(1)])));
    assert_eq!(driver.stored.complete_cut.as_ref().unwrap().sequence, 1);
    assert_eq!(driver.state.list_overdue_groups(driver.now), [CHAINS[1]]);

    driver.add_epoch(0, 3);
    driver.add_epoch(1, 4);
    assert_eq!(driver.store_object(), Some((4, vec![])));
    assert!(driver.state.seal_object(NETWORK, driver.now).is_none(), "nothing has changed");
}

#[test]
fn after_a_gap_a_group_counts_only_once_it_has_a_new_base() {
    let mut driver = Driver::new();
    let old_base = driver.state.catalog.list_bases(CHAINS[1])[0];
    driver.state.start_run(CHAINS[1], 2, build_position(5));
    driver.add_epoch(1, 6);
    driver.add_checkpoint(1, [0, 6]);
    driver.now += Duration::from_secs(1);
    assert_eq!(driver.store_object(), Some((1, vec![ChainId(1)])));
    assert_eq!(CHAINS.map(|group| driver.state.is_base_due(group)), [false, true]);
    assert!(!driver.state.add_base(CHAINS[1], old_base));
    driver.add_base(CHAINS[1]);
    assert_eq!(driver.store_object(), Some((1, vec![])));

    driver.state.start_run(GroupId::Aggregator, 2, build_position(5));
    driver.add_checkpoint(6, [0, 6]);
    assert_eq!(driver.store_object(), Some((1, vec![])));
}

#[test]
fn a_flooding_group_leaves_the_others_their_share() {
    let mut driver = Driver::new();
    driver.add_entry(
        CHAINS[0],
        1,
        AppliedMark::Epochs(vec![build_header(1, 0)]),
        MAX_PENDING_BYTES,
    );
    assert_eq!(CHAINS.map(|group| driver.state.has_capacity(group)), [false, true]);
    driver.store_object();
    assert!(driver.state.has_capacity(CHAINS[0]));
}

#[test]
fn only_what_a_later_base_has_replaced_for_the_retention_expires() {
    let mut driver = Driver::new();
    let mut old_parts = Vec::from_iter(driver.part_lengths.keys().cloned());
    // Chain 1 sends its last entry for log object 2, and is never heard from again.
    driver.advance_first_chain(1..3, 0);
    driver.add_epoch(1, 1);
    driver.advance_first_chain(3..8, 1);
    driver.add_base(GroupId::Aggregator);
    driver.add_base(CHAINS[0]);
    driver.advance_first_chain(8..16, 1);
    assert_eq!(driver.plan_expiry(u64::MAX), ExpiryPlan::default());

    driver.advance_first_chain(16..40, 2);
    old_parts.retain(|name| !name.contains("chain-1"));
    let add_logs = |numbers: std::ops::Range<u64>| {
        [old_parts.clone(), numbers.map(format_log_name).collect()].concat()
    };
    assert_eq!(driver.plan_expiry(u64::MAX).expired_names, add_logs(3..7));
    assert_eq!(driver.plan_expiry(5).expired_names, add_logs(3..5), "a base is being copied");
    driver.stored.first_object = 4;
    assert_eq!(
        driver.plan_expiry(u64::MAX).expired_names,
        Vec::from_iter((4..7).map(format_log_name))
    );
}

#[test]
fn the_last_complete_cut_outlasts_the_retention_but_pins_nothing_after_it() {
    let mut driver = Driver::new();
    driver.advance_first_chain(1..5, 0);
    let mut replaced_parts = Vec::new();
    for sequences in [5..9, 9..13] {
        driver.advance_first_chain(sequences, 1);
        let parts = [GroupId::Aggregator, CHAINS[0]].map(|group| driver.add_base(group));
        replaced_parts.extend(parts.into_iter().take(2 - replaced_parts.len()));
    }
    driver.advance_first_chain(13..50, 1);
    replaced_parts.extend((4..12).map(format_log_name));
    assert_eq!(driver.plan_expiry(u64::MAX).expired_names, replaced_parts);
}

#[test]
fn nothing_expires_while_no_cut_is_recorded() {
    let mut driver = Driver::new();
    driver.advance_first_chain(1..3, 0);
    driver.add_base(CHAINS[0]);
    for height in 3..50 {
        driver.add_epoch(0, height);
        driver.store_object();
    }
    assert_eq!(driver.plan_expiry(u64::MAX), ExpiryPlan::default());
}

#[test]
fn a_lost_object_damages_the_runs_that_need_it() {
    let mut driver = Driver::new();
    driver.advance_first_chain(1..5, 0);
    let part = driver.add_base(CHAINS[0]);
    driver.advance_first_chain(5..7, 0);
    driver.log_numbers.remove(1);
    assert_eq!(driver.plan_expiry(0).damaged_runs, [(GroupId::Aggregator, 1)]);
    driver.part_lengths.insert(part, PART_BYTES - 1);
    assert_eq!(driver.plan_expiry(0).damaged_runs, [(GroupId::Aggregator, 1), (CHAINS[0], 1)]);
}

#[test]
fn a_height_of_a_lost_history_does_not_count() {
    for is_archiver_restarted in [false, true] {
        let mut driver = Driver::new();
        driver.add_epoch(1, 200);
        driver.advance_first_chain(1..3, 200);
        if is_archiver_restarted {
            let ArchiveState { next_object, settings, .. } = driver.state;
            driver.state = ArchiveState::new(driver.stored.clone(), next_object, settings);
        }
        // The recovery returns chain 1 to an earlier height, and the archiver hears nothing more of it.
        driver.state.start_run(GroupId::Aggregator, 2, build_position(2));
        driver.add_base(GroupId::Aggregator);
        driver.add_epoch(0, 3);
        for (sequence, height) in [(3, 10), (4, 200)] {
            driver.certify_headers(sequence, [build_header(3, 0), build_header(height, 1)]);
            driver.now += Duration::from_secs(1);
            assert_eq!(driver.store_object(), Some((sequence, vec![ChainId(1)])));
            assert_eq!(driver.state.list_overdue_groups(driver.now), [CHAINS[1]]);
        }
        assert_eq!(driver.stored.complete_cut.unwrap().sequence, 2);
    }
}

#[test]
fn an_epoch_that_a_rebuild_has_replaced_does_not_count() {
    let mut driver = Driver::new();
    driver.add_epoch(1, 5);
    let replacement = HeaderMark { hash_prefix: 7, ..build_header(5, 0) };
    driver.certify_headers(1, [build_header(0, 0), replacement]);
    driver.now += Duration::from_secs(1);
    assert_eq!(driver.store_object(), Some((1, vec![ChainId(1)])));
}

#[test]
fn a_restarted_archiver_still_counts_a_silent_chain() {
    let mut driver = Driver::new();
    driver.add_epoch(1, 5);
    driver.advance_first_chain(1..3, 5);
    let ArchiveState { next_object, settings, .. } = driver.state;
    driver.state = ArchiveState::new(driver.stored.clone(), next_object, settings);
    driver.add_checkpoint(3, [2, 5]);
    assert_eq!(driver.store_object(), Some((3, vec![])));
}

#[test]
fn a_chain_that_returns_after_the_retention_needs_no_expired_object() {
    let mut driver = Driver::new();
    driver.add_epoch(1, 1);
    for sequences in [1..20, 20..40] {
        driver.advance_first_chain(sequences, 1);
        for group in [GroupId::Aggregator, CHAINS[0]] {
            driver.add_base(group);
        }
    }
    driver.advance_first_chain(40..42, 1);
    let expired_names = driver.plan_expiry(u64::MAX).expired_names;
    driver.log_numbers.retain(|number| !expired_names.contains(&format_log_name(*number)));
    assert_eq!(driver.log_numbers[..2], [0, 19]);

    driver.add_epoch(1, 2);
    driver.advance_first_chain(42..43, 2);
    assert_eq!(driver.plan_expiry(u64::MAX).damaged_runs, []);
    let base = driver.stored.list_bases(CHAINS[1])[0];
    assert_eq!(driver.stored.list_object_ranges(CHAINS[1], &base), [0..1, 41..42]);
    driver.log_numbers.remove(0);
    assert_eq!(driver.plan_expiry(u64::MAX).damaged_runs, [(CHAINS[1], 1)]);
}

#[test]
fn the_last_complete_cut_keeps_the_first_base_of_a_new_run() {
    let mut driver = Driver::new();
    driver.advance_first_chain(1..5, 0);
    driver.state.start_run(CHAINS[0], 2, build_position(7));
    let needed_part = driver.add_base(CHAINS[0]);
    driver.advance_first_chain(8..9, 0);
    driver.advance_first_chain(9..12, 1);
    driver.add_base(CHAINS[0]);
    driver.advance_first_chain(12..50, 1);
    assert_eq!(driver.stored.complete_cut.as_ref().unwrap().sequence, 8);
    assert!(!driver.plan_expiry(u64::MAX).expired_names.contains(&needed_part));
}

#[test]
fn a_chain_beyond_its_share_of_the_link_does_not_hold_the_cut_back() {
    let mut driver = Driver::new();
    driver.add_epoch(0, 1);
    driver.add_checkpoint(1, [1, 0]);
    driver.add_entry(CHAINS[1], 1, AppliedMark::Epochs(vec![build_header(1, 0)]), 8 << 20);
    assert_eq!(CHAINS.map(|group| driver.state.has_capacity(group)), [true, false]);
    driver.add_checkpoint(2, [1, 2]);
    assert_eq!(driver.store_object(), Some((2, vec![ChainId(1)])));
    assert_eq!(driver.stored.complete_cut.unwrap().sequence, 1);
}

#[test]
fn a_restarted_archiver_adopts_the_recent_entries_that_continue_its_runs() {
    let mut driver = Driver::new();
    driver.advance_first_chain(1..3, 0);
    let mut sections = Vec::new();
    for height in 3..6 {
        driver.add_epoch(0, height);
        driver.add_epoch(1, height);
        sections.extend(driver.state.take_recent_sections());
        assert!(driver.state.take_recent_sections().is_empty());
    }
    // Chain 1's second section is lost.
    sections.remove(3);
    let ArchiveState { next_object, settings, .. } = driver.state;
    driver.state = ArchiveState::new(driver.stored.clone(), next_object, settings);
    sections.into_iter().for_each(|section| driver.state.adopt_recent_section(section));
    assert_eq!(CHAINS.map(|group| driver.state.count_pending_bytes(group)), [30, 10]);
    driver.store_object();
    assert_eq!(CHAINS.map(|group| driver.stored.tails[&group].position.index), [5, 3]);
}
