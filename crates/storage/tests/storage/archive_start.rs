//! A store discards the start of its archive, and every later record stays readable.

use buttonwood_runtime::FileSystem;
use buttonwood_storage::{ArchivePrefix, RecordLocation, StoreSettings};

use super::*;

const SEGMENT_BYTES: u64 = 100_000;
const RECORD_BYTES: usize = 30_000;

fn open_store(disk: &SimulatedDisk) -> Store {
    let settings = StoreSettings { archive_segment_bytes: SEGMENT_BYTES, ..Default::default() };
    let host = Host::real().with_file_system(Arc::new(disk.clone()));
    let directory = DataDirectory::open(&host, "/data", IDENTITY).unwrap();
    Store::open_with_settings(&directory, settings).unwrap()
}

fn append_records(store: &mut Store, count: u8) -> Vec<RecordLocation> {
    (0..count).map(|byte| store.append_record(&[byte; RECORD_BYTES])).collect()
}

fn check_records(store: &Store, locations: &[RecordLocation], first_index: usize) {
    for (byte, location) in (0..).zip(locations).skip(first_index) {
        assert!(store.get_archive().read_record(*location) == [byte; RECORD_BYTES]);
    }
}

fn count_segments(disk: &SimulatedDisk) -> usize {
    let names = disk.list(Path::new("/data/state/generation-0")).unwrap();
    names.iter().filter(|name| name.starts_with("archive-")).count()
}

/// Returns the number of bytes that were sent.
fn import_snapshot(snapshot: &StoreSnapshot, target: Store, base: ArchivePrefix) -> usize {
    let (mut exporter, mut byte_count) = (snapshot.resume_export(base.summarize()), 0);
    let mut importer = target.begin_import().with_base(base);
    while let Some(chunk) = exporter.read_chunk(7_000).unwrap() {
        byte_count += chunk.len();
        importer.write_chunk(&chunk).unwrap();
    }
    importer.finish().unwrap().commit();
    byte_count
}

#[test]
fn segments_are_removed_only_after_the_flush_and_after_their_last_reader() {
    let disk = SimulatedDisk::default();
    let mut store = open_store(&disk);
    let locations = append_records(&mut store, 20);
    let earlier_snapshot = store.freeze().run();
    store.discard_archive_before(locations[12]);
    check_records(&open_store(&disk.copy_after_power_loss(1)), &locations, 0);
    store.freeze().run();
    assert_eq!(count_segments(&disk), 7);

    drop(earlier_snapshot);
    let snapshot = store.freeze().run();
    assert_eq!(count_segments(&disk), 4);
    assert!(store.get_archive().try_read_record(locations[0]).is_err());
    assert_eq!(*snapshot.watch_damage().borrow(), Default::default());
    for seed in 0..8 {
        let disk = disk.copy_after_power_loss(seed);
        check_records(&open_store(&disk), &locations, 12);
        assert_eq!(count_segments(&disk), 4);
    }
}

#[test]
fn a_snapshot_sends_only_the_retained_records_that_its_receiver_lacks() {
    // The receiver's record count and first retained record, and the records that it is sent.
    for (target_count, target_first, sent_count) in
        [(1, 0, 9), (11, 0, 9), (12, 0, 8), (18, 4, 2), (20, 11, 0), (20, 17, 9)]
    {
        let mut source = open_store(&SimulatedDisk::default());
        let mut locations = append_records(&mut source, 20);
        source.discard_archive_before(locations[11]);
        let disk = SimulatedDisk::default();
        let mut target = open_store(&disk);
        append_records(&mut target, target_count);
        target.discard_archive_before(locations[target_first]);
        let base = target.freeze().run().get_archive_prefix();
        let byte_count = import_snapshot(&source.freeze().run(), target, base);
        assert_eq!(byte_count / RECORD_BYTES, sent_count, "target_count {target_count}");

        let mut target = open_store(&disk.copy_after_power_loss(1));
        locations.push(target.append_record(&[20; RECORD_BYTES]));
        target.freeze().run();
        check_records(&target, &locations, 11);
    }
}
