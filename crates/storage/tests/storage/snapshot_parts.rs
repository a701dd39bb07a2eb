//! An export in parts sends only what its base lacks, and imports to the same state.

use buttonwood_protocol::{Address, TransferId};
use buttonwood_storage::{RecordLocation, SnapshotPart, SnapshotParts};

use super::*;

const RECORD_BYTES: usize = 50_000;

/// Each part's bytes, and the chunks that belong to no part.
#[derive(Default)]
struct Backup {
    parts: SnapshotParts,
    part_bytes: Vec<Vec<u8>>,
    other_chunks: Vec<Vec<u8>>,
    copied_bytes: usize,
}

fn back_up(snapshot: &StoreSnapshot, base: &Backup) -> Backup {
    let (parts, mut exporter) = snapshot.export_parts(&base.parts);
    let mut chunks = std::iter::from_fn(|| exporter.read_chunk(7_000).unwrap());
    let mut copied_bytes = 0;
    let part_bytes = Vec::from_iter(parts.parts.iter().map(|part| {
        if let Some(index) = base.parts.parts.iter().position(|known| known == part) {
            return base.part_bytes[index].clone();
        }
        let mut bytes = Vec::new();
        while (bytes.len() as u64) < part.get_length() {
            bytes.extend(SnapshotPart::extract_bytes(&chunks.next().unwrap()).unwrap());
        }
        copied_bytes += bytes.len();
        bytes
    }));
    Backup { parts, part_bytes, other_chunks: chunks.collect(), copied_bytes }
}

fn restore_store(backup: &Backup) -> Store {
    let mut chunks = vec![backup.parts.build_first_chunk()];
    for (part, bytes) in backup.parts.parts.iter().zip(&backup.part_bytes) {
        let pieces = (0..).step_by(9_000).zip(bytes.chunks(9_000));
        chunks
            .extend(pieces.map(|(at, bytes)| backup.parts.build_chunk(*part, at, bytes.to_vec())));
    }
    chunks.extend(backup.other_chunks.clone());
    import_chunks(&open_simulated_store(&SimulatedDisk::default()), &chunks).unwrap().commit()
}

/// Adds a record and a transfer id for each of `numbers`, and flushes.
fn add_history(store: &mut Store, numbers: std::ops::Range<u8>) -> Vec<RecordLocation> {
    let locations = Vec::from_iter(numbers.map(|number| {
        let ids = [(Address([1; _]), TransferId([number; _]), number.into())].into_iter();
        store.insert_transfer_ids_beside(ids, 0, std::time::Duration::ZERO, |_| ());
        store.append_record(&[number; RECORD_BYTES])
    }));
    store.freeze().run();
    locations
}

fn check_history(backup: &Backup, locations: &[RecordLocation], first_index: usize) {
    let store = restore_store(backup);
    for (number, location) in (0u8..).zip(locations).skip(first_index) {
        assert!(store.get_archive().read_record(*location) == [number; RECORD_BYTES]);
        let found =
            store.get_view().find_transfer_id(Address([1; _]), TransferId([number; _]), None);
        assert_eq!(found.unwrap(), buttonwood_storage::IdMatch::Candidates(vec![number.into()]));
    }
}

#[test]
fn each_backup_copies_only_new_parts_while_the_archive_start_advances() {
    let mut store = open_simulated_store(&SimulatedDisk::default());
    let (mut locations, mut backup) = (Vec::new(), Backup::default());
    // The last record, the first retained one, and the records to copy.
    for (end, first_index, copied_count) in [(10, 0, 10), (13, 0, 3), (15, 11, 2), (20, 17, 3)] {
        locations.extend(add_history(&mut store, locations.len() as u8..end));
        store.discard_archive_before(locations[first_index]);
        backup = back_up(&store.freeze().run(), &backup);
        assert_eq!(backup.copied_bytes / RECORD_BYTES, copied_count, "up to record {end}");
        check_history(&backup, &locations, first_index);
        assert_eq!(back_up(&store.freeze().run(), &backup).copied_bytes, 0);
    }
}

#[test]
fn a_base_with_another_history_is_not_reused() {
    let mut stores = [(); 2].map(|()| open_simulated_store(&SimulatedDisk::default()));
    add_history(&mut stores[0], 50..53);
    let base = back_up(&stores[0].get_flushed_snapshot(), &Backup::default());
    let locations = add_history(&mut stores[1], 0..5);
    check_history(&back_up(&stores[1].get_flushed_snapshot(), &base), &locations, 0);
}
