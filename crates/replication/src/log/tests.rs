//! The log against a plain model, and its recovery from corrupt files.

use std::path::Path;

use buttonwood_runtime::FileSystem;
use buttonwood_runtime::simulation::SimulatedDisk;
use proptest::prelude::*;
use tokio::task::JoinSet;

use super::*;
use crate::types::{Payload, Vote};

const DIRECTORY: &str = "log";
const BLOCK_BYTES: u64 = buttonwood_runtime::DIRECT_IO_ALIGNMENT_BYTES as u64;

struct OpenLog {
    log: Log,
    disk: SimulatedDisk,
    _writer: JoinSet<()>,
}

fn create_disk() -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    disk.create_directory(DIRECTORY.as_ref()).unwrap();
    disk.sync_parent_directory(DIRECTORY.as_ref()).unwrap();
    disk
}

fn build_entry(term: u64, index: u64, length: usize) -> Entry {
    let command = vec![(term * 31 + index) as u8 | 1; length];
    Entry { id: LogId { term, index }, payload: Payload::Command(command.into()) }
}

impl OpenLog {
    async fn open(disk: SimulatedDisk, flushed_id: Option<LogId>) -> Self {
        let host = Host::real().with_file_system(Arc::new(disk.clone()));
        let (log, writer) =
            Log::open(host, DIRECTORY.into(), flushed_id, RecoveryScope::RecentSegments)
                .await
                .unwrap();
        Self { log, disk, _writer: JoinSet::from_iter([writer]) }
    }

    /// Returns a log whose `entry_count` entries of `length` bytes were synced one by one.
    async fn create_filled(entry_count: u64, length: usize) -> Self {
        let open = Self::open(create_disk(), None).await;
        for index in 0..entry_count {
            open.append_synced(vec![build_entry(1, index, length)]).await;
        }
        open
    }

    async fn append_synced(&self, entries: Vec<Entry>) {
        self.log.append_entries(entries, || {});
        self.log.wait_until_synced().await.unwrap();
    }

    async fn read_all(&self) -> Vec<Entry> {
        self.log.read_entries(0..u64::MAX, usize::MAX).await
    }

    /// Returns a copy of the disk in which a byte of the first segment is inverted.
    fn copy_corrupted(&self, offset: u64) -> SimulatedDisk {
        let disk = self.disk.copy();
        disk.corrupt_byte(&segment::get_segment_path(DIRECTORY.as_ref(), 0), offset).unwrap();
        disk
    }
}

#[tokio::test]
async fn a_batch_costs_one_sync() {
    let open = OpenLog::create_filled(1, 300).await;
    let sync_count = open.disk.get_sync_count();
    open.append_synced((1..20).map(|index| build_entry(1, index, 300)).collect()).await;
    open.log.wait_until_synced().await.unwrap();
    assert_eq!(open.disk.get_sync_count(), sync_count + 1);
}

#[test]
fn an_append_fails_after_an_old_copy_has_overwritten_the_segment_but_not_after_a_touch() {
    let (directory, host) = (tempfile::tempdir().unwrap(), Host::real());
    let (file_system, filling) = (&**host.get_file_system(), segment::Filling::Zeros);
    let allocated = segment::Segment::allocate(file_system, directory.path(), 0, 1, filling, None);
    let mut appender = segment::Appender::new(allocated.unwrap(), 1);
    let mut append = || appender.append_records(file_system, &[Record::HardState(Box::default())]);
    let path = segment::get_segment_path(directory.path(), 0);
    let touch = || std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    append().unwrap();
    let old_copy = std::fs::read(&path).unwrap();
    touch();
    append().unwrap();
    std::fs::write(&path, old_copy).unwrap();
    touch();
    assert!(append().is_err());
}

/// Where the kernel refuses io_uring, this tests the fallback.
#[tokio::test]
async fn entries_written_through_the_ring_and_the_thread_in_turn_are_recovered() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(DIRECTORY);
    std::fs::create_dir(&path).unwrap();
    let open_log = async || {
        Log::open(Host::real(), path.clone(), None, RecoveryScope::WholeLog).await.unwrap()
    };
    let (log, writer) = open_log().await;
    let mut writer = JoinSet::from_iter([writer]);
    log.enable_write_ring();
    let entries = Vec::from_iter(
        (0..12).map(|index| build_entry(1, index, [10, 5000, 300_000][index as usize % 3])),
    );
    for entry in entries.clone() {
        log.append_entries([entry], || {});
        log.wait_until_synced().await.unwrap();
    }
    writer.shutdown().await;
    drop(log);
    assert!(open_log().await.0.read_entries(0..u64::MAX, usize::MAX).await == entries);
}

#[tokio::test]
async fn unsynced_entries_that_a_start_recovers_survive_a_later_power_loss() {
    let open = OpenLog::create_filled(3, 300).await;
    // The write takes effect, but not its sync.
    open.disk.schedule_crash(1);
    open.append_synced(vec![build_entry(1, 3, 3000)]).await;
    let restarted = OpenLog::open(open.disk.copy(), None).await;
    for seed in 0..10 {
        let open = OpenLog::open(restarted.disk.copy_after_power_loss(seed), None).await;
        assert_eq!(open.read_all().await.len(), 4);
    }
}

#[tokio::test]
async fn a_power_loss_while_entries_are_prepended_loses_no_entry() {
    let entries = Vec::from_iter((0..12).map(|index| build_entry(1, index, 3000)));
    let mut start_indexes = std::collections::BTreeSet::new();
    for operation_count in 0..12 {
        let open = OpenLog::open(create_disk(), Some(entries[5].id)).await;
        open.append_synced(entries[6..].to_vec()).await;
        open.disk.schedule_crash(operation_count);
        open.log.prepend_entries(Some(entries[1].id), entries[2..6].to_vec()).await.unwrap();
        assert!(open.read_all().await == entries[2..]);
        for seed in 0..10 {
            let disk = open.disk.copy_after_power_loss(seed);
            let start_id = OpenLog::open(disk.copy(), None).await.log.adopt_detached_entries();
            let start_index = get_next_index(start_id) as usize;
            assert!(OpenLog::open(disk, start_id).await.read_all().await == entries[start_index..]);
            start_indexes.insert(start_index);
        }
    }
    assert_eq!(start_indexes, [2, 6].into());
}

#[tokio::test]
async fn a_corrupt_entry_of_a_rewritten_log_hides_no_other() {
    let entries = Vec::from_iter((0..12).map(|index| build_entry(1, index, 300)));
    let open = OpenLog::open(create_disk(), Some(entries[5].id)).await;
    open.append_synced(entries[6..].to_vec()).await;
    open.log.prepend_entries(None, entries[..6].to_vec()).await.unwrap();
    let locations = Vec::from_iter(open.log.lock_state().index.iterate_locations().cloned());
    for index in 1..entries.len() - 1 {
        let (disk, Location { segment, range }) = (open.disk.copy(), &locations[index]);
        let path = segment::get_segment_path(DIRECTORY.as_ref(), segment.sequence);
        disk.corrupt_byte(&path, range.start + 100).unwrap();
        let recovered = OpenLog::open(disk, None).await;
        assert!(recovered.read_all().await == entries[..index], "before entry {index}");
        assert_eq!(recovered.log.adopt_detached_entries(), Some(entries[index].id));
        assert!(recovered.read_all().await == entries[index + 1..], "after entry {index}");
    }
}

#[tokio::test]
async fn a_torn_tail_is_dropped_and_never_returns() {
    for seed in 0..40 {
        let open = OpenLog::create_filled(3, 300).await;
        open.disk.schedule_crash(1);
        let torn: Vec<_> = (3..9).map(|index| build_entry(1, index, 3000)).collect();
        open.append_synced(torn.clone()).await;

        let open = OpenLog::open(open.disk.copy_after_power_loss(seed), None).await;
        let mut expected = open.read_all().await;
        assert!(torn.starts_with(&expected[3..]));
        expected.push(build_entry(2, expected.len() as u64, 3000));
        open.append_synced(expected[expected.len() - 1..].to_vec()).await;
        let open = OpenLog::open(open.disk.copy_after_power_loss(seed), None).await;
        assert_eq!(open.read_all().await, expected);
    }
}

#[tokio::test]
async fn a_corrupt_record_leaves_the_valid_prefix_and_a_usable_log() {
    let open = OpenLog::create_filled(100, 10_000).await;
    let mut expected = open.read_all().await;
    // Each entry takes three blocks.
    let open = OpenLog::open(open.copy_corrupted(15 * BLOCK_BYTES + 5000), None).await;
    expected.truncate(5);
    assert_eq!(open.read_all().await, expected);

    expected.push(build_entry(2, 5, 10));
    open.append_synced(expected[5..].to_vec()).await;
    assert_eq!(OpenLog::open(open.disk.copy(), None).await.read_all().await, expected);
}

#[tokio::test]
async fn a_corrupt_record_behind_the_flushed_state_loses_nothing_after_it() {
    let open = OpenLog::create_filled(200, 10_000).await;
    let flushed_id = Some(LogId { term: 1, index: 190 });
    let recovered = OpenLog::open(open.copy_corrupted(55_000), flushed_id).await;
    assert!(open.read_all().await.ends_with(&recovered.read_all().await));
    assert_eq!(recovered.log.get_last_id(), open.log.get_last_id());
}

fn get_first_segment_path() -> PathBuf {
    segment::get_segment_path(DIRECTORY.as_ref(), 0)
}

#[tokio::test]
async fn a_write_that_garbles_its_blocks_loses_no_synced_entry() {
    let open = OpenLog::create_filled(3, 300).await;
    let (expected, path) = (open.read_all().await, get_first_segment_path());
    let before = open.disk.read_file(&path).unwrap().unwrap();
    open.append_synced(vec![build_entry(1, 3, 300)]).await;
    let after = open.disk.read_file(&path).unwrap().unwrap();
    let offset = before.iter().zip(after).position(|(old, new)| *old != new).unwrap() as u64;
    let (disk, block) = (open.disk.copy(), [0xff; BLOCK_BYTES as usize]);
    disk.open(&path).unwrap().write_at(offset - offset % BLOCK_BYTES, &block).unwrap();
    assert!(OpenLog::open(disk, None).await.read_all().await == expected);
}

#[tokio::test]
async fn an_unreadable_unused_block_or_a_transient_read_error_loses_no_entry() {
    let open = OpenLog::create_filled(3, 300).await;
    for (offset, failure_count) in [(200_000, u64::MAX), (0, 3)] {
        let disk = open.disk.copy();
        disk.fail_reads(&get_first_segment_path(), offset, failure_count).unwrap();
        assert!(OpenLog::open(disk, None).await.read_all().await == open.read_all().await);
    }
}

#[tokio::test]
async fn a_start_does_not_recycle_a_segment_that_it_cannot_read() {
    let open = OpenLog::create_filled(1, 300).await;
    let disk = open.disk.copy();
    disk.fail_reads(&get_first_segment_path(), 0, u64::MAX).unwrap();
    let disk = OpenLog::open(disk, None).await.disk.copy();
    disk.fail_reads(&get_first_segment_path(), 0, 0).unwrap();
    assert!(OpenLog::open(disk, None).await.read_all().await == open.read_all().await);
}

#[tokio::test]
async fn the_batches_after_a_corrupt_one_are_recovered() {
    let open = OpenLog::create_filled(10, 300).await;
    let entries = open.read_all().await;
    for index in [0, 4] {
        let (offset, id) = (index as u64 * BLOCK_BYTES + 100, Some(entries[index].id));
        let flushed = OpenLog::open(open.copy_corrupted(offset), id).await;
        assert!(flushed.read_all().await == entries[index + 1..]);
        let unflushed = OpenLog::open(open.copy_corrupted(offset), None).await;
        assert_eq!(unflushed.log.adopt_detached_entries(), id);
        assert!(unflushed.read_all().await == entries[index + 1..]);
    }
}

#[tokio::test]
async fn the_batches_after_a_corrupt_one_are_recovered_from_a_later_oldest_segment() {
    // The second start recycles the empty segment 0.
    let open = OpenLog::open(OpenLog::open(create_disk(), None).await.disk.copy(), None).await;
    assert!(open.disk.get_status(&get_first_segment_path()).is_err());
    let entries = Vec::from_iter((0..4).map(|index| build_entry(1, index, 300)));
    for entry in entries.clone() {
        open.append_synced(vec![entry]).await;
    }
    for index in [1, 0] {
        let (disk, path) = (open.disk.copy(), segment::get_segment_path(DIRECTORY.as_ref(), 1));
        disk.corrupt_byte(&path, index as u64 * BLOCK_BYTES + 100).unwrap();
        let recovered = OpenLog::open(disk, Some(entries[index].id)).await.read_all().await;
        assert!(recovered == entries[index + 1..], "lost the entries after corrupt batch {index}");
    }
}

#[tokio::test]
async fn a_start_restores_a_corrupt_salt_file_from_the_batches() {
    let open = OpenLog::create_filled(3, 300).await;
    let (disk, path) = (open.disk.copy(), Path::new("log.salt"));
    disk.corrupt_byte(path, 0).unwrap();
    let restarted = OpenLog::open(disk, None).await;
    assert_eq!(restarted.disk.read_file(path).unwrap(), open.disk.read_file(path).unwrap());
}

#[tokio::test]
async fn a_batch_without_the_logs_salt_is_ignored() {
    let open = OpenLog::create_filled(1, 300).await;
    let (mut forged, start_offset) = (Vec::new(), 5 * BLOCK_BYTES);
    let entry =
        Record::Entry { previous_id: open.log.get_last_id(), entry: build_entry(1, 1, 300) };
    record::encode_record(0, &entry, &mut forged);
    record::encode_padding(0, record::BatchTrailer { start_offset, salt: 0 }, 0, &mut forged);
    let disk = open.disk.copy();
    disk.open(&get_first_segment_path()).unwrap().write_at(start_offset, &forged).unwrap();
    assert!(OpenLog::open(disk, None).await.read_all().await == open.read_all().await);
}

#[tokio::test]
async fn without_direct_io_a_start_does_not_rely_on_the_cached_pages_of_the_last_segment() {
    let disk = OpenLog::create_filled(3, 300).await.disk.copy();
    disk.disable_direct_io();
    let cached_file = disk.open(&get_first_segment_path()).unwrap();
    let open = OpenLog::open(disk, None).await;
    open.append_synced(vec![build_entry(1, 3, 300)]).await;
    // The kernel evicts a page whose write has failed.
    cached_file.write_at(2 * BLOCK_BYTES, &[0; BLOCK_BYTES as usize]).unwrap();
    assert_eq!(OpenLog::open(open.disk.copy(), None).await.read_all().await.len(), 4);
}

#[tokio::test]
async fn a_log_that_lacks_the_flushed_entry_restarts_after_it() {
    let open = OpenLog::create_filled(10, 300).await;
    for flushed_id in [LogId { term: 2, index: 5 }, LogId { term: 1, index: 20 }] {
        let recovered = OpenLog::open(open.disk.copy(), Some(flushed_id)).await;
        assert_eq!(recovered.log.get_last_id(), Some(flushed_id));
        assert_eq!(recovered.read_all().await, []);
    }
}

/// Returns a log of a history, with 60 entries of 40 kB in several segments.
async fn create_long_log() -> OpenLog {
    let open = OpenLog::open(create_disk(), None).await;
    let history = crate::history::History::default().create_branch(7, None);
    open.log.set_history(&StoredHistory { history, ..StoredHistory::default() });
    for index in 0..60 {
        if index % 5 == 0 {
            open.log.start_new_segment();
        }
        open.append_synced(vec![build_entry(1, index, 40_000)]).await;
    }
    open
}

#[tokio::test]
async fn a_start_skips_the_segments_long_before_the_flushed_entry_and_keeps_all_later_entries() {
    let open = create_long_log().await;
    let entries = open.read_all().await;
    for (flushed_index, first_index) in [(3, 0), (9, 0), (10, 5), (42, 35), (59, 50)] {
        let mut disk = open.disk.copy();
        // The second start follows the writes of the first.
        for _ in 0..2 {
            let restarted = OpenLog::open(disk, Some(entries[flushed_index].id)).await;
            assert!(restarted.read_all().await == entries[first_index..], "{flushed_index}");
            assert_eq!(restarted.log.get_history(), open.log.get_history());
            restarted.log.rewrite_hard_state(false);
            restarted.log.wait_until_synced().await.unwrap();
            disk = restarted.disk.copy();
        }
    }
}

#[tokio::test]
async fn a_start_reads_the_whole_log_if_it_has_a_gap_or_the_state_is_damaged() {
    let open = create_long_log().await;
    let entries = open.read_all().await;
    let host = Host::real().with_file_system(Arc::new(open.disk.copy()));
    let opening = Log::open(host, DIRECTORY.into(), Some(entries[42].id), RecoveryScope::WholeLog);
    assert!(opening.await.unwrap().0.read_entries(0..u64::MAX, usize::MAX).await == entries);

    let Location { segment, range } =
        open.log.lock_state().index.select_entries(51..52, 1).0[0].clone();
    let (disk, path) =
        (open.disk.copy(), segment::get_segment_path(DIRECTORY.as_ref(), segment.sequence));
    disk.corrupt_byte(&path, range.start + 100).unwrap();
    let restarted = OpenLog::open(disk, Some(entries[42].id)).await;
    assert!(restarted.read_all().await == entries[..51]);
    assert_eq!(restarted.log.adopt_detached_entries(), Some(entries[51].id));
}

#[tokio::test]
async fn purged_segments_are_recycled_or_deleted() {
    let open = OpenLog::open(create_disk(), None).await;
    for index in 0..1500 {
        open.append_synced(vec![build_entry(1, index, 100_000)]).await;
        open.log.purge(LogId { term: 1, index });
    }
    let files = open.disk.list_files(Path::new(DIRECTORY)).unwrap();
    assert!(files.iter().map(|(_, length)| length).sum::<u64>() < 75_000_000, "{files:?}");
}

#[tokio::test]
async fn repeated_restarts_do_not_accumulate_segments() {
    let mut open = OpenLog::create_filled(1, 300).await;
    for term in 1..20 {
        let vote = Some(Vote { term, voted_for: 1, is_committed: false });
        open.log.update_hard_state(|state| state.vote = vote);
        open.log.wait_until_synced().await.unwrap();
        for seed in 0..2 {
            open = OpenLog::open(open.disk.copy_after_power_loss(seed), None).await;
            assert_eq!(open.log.get_hard_state().vote, vote);
        }
    }
    assert!(open.disk.list_files(Path::new(DIRECTORY)).unwrap().len() <= 3);
}

#[derive(Clone, Debug)]
enum Operation {
    Append {
        lengths: Vec<usize>,
    },
    /// A new leader replaces up to `entry_count` entries with one of its own.
    Overwrite {
        entry_count: usize,
    },
    FlushAndPurge {
        entry_count: usize,
    },
    InstallSnapshot {
        distance: u64,
    },
    LosePower {
        seed: u64,
    },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let lengths = prop::collection::vec(prop_oneof![4 => 0..2000usize, 1 => 0..200_000usize], 1..8);
    prop_oneof![
        8 => lengths.prop_map(|lengths| Operation::Append { lengths }),
        2 => (0..10usize).prop_map(|entry_count| Operation::Overwrite { entry_count }),
        2 => (1..20usize).prop_map(|entry_count| Operation::FlushAndPurge { entry_count }),
        1 => (0..12u64).prop_map(|distance| Operation::InstallSnapshot { distance }),
        2 => any::<u64>().prop_map(|seed| Operation::LosePower { seed }),
    ]
}

async fn compare_with_model(operations: Vec<Operation>) {
    let mut open = OpenLog::open(create_disk(), None).await;
    // The model: the entries after `flushed_id`.
    let (mut entries, mut flushed_id, mut term) = (Vec::<Entry>::new(), None, 1);
    for operation in operations {
        let first_index = get_next_index(flushed_id);
        let mut appended_lengths = Vec::new();
        match operation {
            Operation::Append { lengths } => appended_lengths = lengths,
            Operation::Overwrite { entry_count } => {
                term += 1;
                entries.truncate(entries.len().saturating_sub(entry_count));
                open.log.truncate_after(entries.last().map(|entry| entry.id).or(flushed_id));
                appended_lengths.push(entry_count);
            }
            Operation::FlushAndPurge { entry_count } => {
                let last = entries.drain(..entry_count.min(entries.len())).next_back();
                flushed_id = last.map(|entry| entry.id).or(flushed_id);
                flushed_id.into_iter().for_each(|id| open.log.purge(id));
            }
            Operation::InstallSnapshot { distance } => {
                term += 1;
                entries.clear();
                open.log.truncate_after(flushed_id);
                open.log.purge(*flushed_id.insert(LogId { term, index: first_index + distance }));
            }
            Operation::LosePower { seed } => {
                let hard_state = open.log.get_hard_state();
                open = OpenLog::open(open.disk.copy_after_power_loss(seed), flushed_id).await;
                assert_eq!(open.log.get_hard_state(), hard_state);
            }
        }
        let vote = Some(Vote { term, voted_for: 0, is_committed: true });
        open.log.update_hard_state(|state| state.vote = vote);
        let old_count = entries.len();
        for length in appended_lengths {
            entries.push(build_entry(term, first_index + entries.len() as u64, length));
        }
        open.append_synced(entries[old_count..].to_vec()).await;

        let range = get_next_index(flushed_id)..u64::MAX;
        assert!(open.log.read_entries(range.clone(), usize::MAX).await == entries);
        assert!(open.log.read_entries(range, 1).await == entries[..entries.len().min(1)]);
        assert_eq!(open.log.get_last_id(), entries.last().map(|entry| entry.id).or(flushed_id));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn the_log_matches_a_model(operations in prop::collection::vec(generate_operation(), 1..80)) {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(compare_with_model(operations));
    }
}
