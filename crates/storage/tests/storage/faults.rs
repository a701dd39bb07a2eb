//! Corrupt records, damaged exports and the removal of replaced state.

use std::fs;

use buttonwood_storage::{ArchivePrefix, MAX_RECORD_BYTES, RecordLocation};

use super::*;

fn build_flushed_store(disk: &SimulatedDisk) -> (Store, RecordLocation) {
    let mut store = open_simulated_store(disk);
    (1..10).for_each(|byte| store.put(&[byte], &[byte; 30]));
    let location = store.append_record(&[7; 200]);
    store.freeze().run();
    (store, location)
}

fn import_empty_state(store: Store) -> Store {
    let empty = open_simulated_store(&SimulatedDisk::default()).get_flushed_snapshot();
    import_chunks(&store, &export_chunks(&empty, 64)).unwrap().commit()
}

fn corrupt_archive(disk: &SimulatedDisk, offset: u64) {
    let path = Path::new("/data/node/state/generation-0/archive-00000000");
    disk.corrupt_byte(path, offset).unwrap();
}

#[test]
#[should_panic(expected = "checksum mismatch")]
fn corrupt_record_is_never_returned() {
    let disk = SimulatedDisk::default();
    let (store, location) = build_flushed_store(&disk);
    corrupt_archive(&disk, 100);
    store.get_archive().read_record(location);
}

#[test]
fn import_refuses_an_archive_with_any_corrupt_byte() {
    /// A chunk's tag and length.
    const FRAMING_BYTES: usize = 5;
    let (store, _) = build_flushed_store(&SimulatedDisk::default());
    for offset in 0..208 {
        let mut chunks = export_chunks(&store.get_flushed_snapshot(), 64);
        chunks[offset / 64][FRAMING_BYTES + offset % 64] ^= 0xff;
        let result = import_chunks(&store, &chunks);
        assert!(matches!(result, Err(StorageError::InvalidSnapshot(_))), "offset={offset}");
    }
}

#[test]
fn export_marks_any_corrupt_byte_and_only_the_original_block_repairs_it() {
    let (peer, _) = build_flushed_store(&SimulatedDisk::default());
    let original = peer.get_flushed_snapshot().get_archive_repairer().read_valid_blocks(0, 1);
    for offset in 0..208 {
        let disk = SimulatedDisk::default();
        let (store, location) = build_flushed_store(&disk);
        corrupt_archive(&disk, offset);
        let mut exporter = store.get_flushed_snapshot().begin_export();
        let error = (0..4).find_map(|_| exporter.read_chunk(64).err());
        assert!(matches!(error, Some(StorageError::Corrupt { .. })), "offset={offset}");

        let repairer = store.get_flushed_snapshot().get_archive_repairer();
        assert_eq!(
            (list_corrupt_blocks(&store), repairer.read_valid_blocks(0, 1)),
            (vec![0], vec![])
        );
        let mut modified = original.clone();
        modified[offset as usize] ^= 1;
        let copies = [(0, &modified), (1, &original), (0, &original)];
        assert_eq!(
            copies.map(|(offset, copy)| repairer.replace_blocks(offset, copy).unwrap()),
            [0, 0, 1]
        );
        assert!(list_corrupt_blocks(&store).is_empty());
        let store = open_simulated_store(&disk.copy_after_power_loss(offset));
        assert_eq!(store.get_archive().read_record(location), [7; 200]);
    }
}

#[test]
fn missing_pointer_file_is_corruption_and_deletes_nothing() {
    for name in ["state/current", "state/generation-1/tables/current"] {
        let root = tempfile::tempdir().unwrap();
        let mut store = import_empty_state(open_native_store(root.path()));
        let location = store.append_record(b"record");
        store.freeze().run();
        drop(store);
        let (path, moved_path) = (root.path().join(name), root.path().join("moved"));
        fs::rename(&path, &moved_path).unwrap();
        let result =
            Store::open(&DataDirectory::open(&Host::real(), root.path(), IDENTITY).unwrap());
        assert!(matches!(result, Err(StorageError::Corrupt { path: named, .. }) if named == path));
        fs::rename(&moved_path, &path).unwrap();
        assert_eq!(open_native_store(root.path()).get_archive().read_record(location), b"record");
    }
}

#[test]
fn import_refuses_a_missing_repeated_or_truncated_chunk() {
    let (store, _) = build_flushed_store(&SimulatedDisk::default());
    let chunks = export_chunks(&store.get_flushed_snapshot(), 64);
    assert!(import_chunks(&store, &chunks).is_ok());
    for index in 0..chunks.len() {
        let mut variants = [chunks.clone(), chunks.clone(), chunks.clone()];
        variants[0].remove(index);
        variants[1].insert(index, chunks[index].clone());
        variants[2][index].pop();
        for variant in variants {
            let result = import_chunks(&store, &variant);
            assert!(matches!(result, Err(StorageError::InvalidSnapshot(_))), "index={index}");
        }
    }
}

/// Imports `source` into `target` on `base`. Returns the new store and the bytes that were sent.
fn import_on_base(source: &Store, target: &Store, base: ArchivePrefix) -> (Store, usize) {
    let mut exporter = source.get_flushed_snapshot().resume_export(base.summarize());
    let (mut importer, mut sent_bytes) = (target.begin_import().with_base(base), 0);
    while let Some(chunk) = exporter.read_chunk(10_000).unwrap() {
        importer.write_chunk(&chunk).unwrap();
        sent_bytes += chunk.len();
    }
    (importer.finish().unwrap().commit(), sent_bytes)
}

#[test]
fn import_reuses_an_archive_prefix_only_if_the_source_has_the_same() {
    let build_store = |bytes: &[u8]| {
        let mut store = open_simulated_store(&SimulatedDisk::default());
        let locations =
            Vec::from_iter(bytes.iter().map(|byte| store.append_record(&[*byte; 50_000])));
        store.freeze().run();
        (store, locations)
    };
    let (mut source, locations) = build_store(&[1, 2, 3]);
    source.append_record(&[4; 50_000]);
    let check_import = |target: &Store, base, expected_records: usize| {
        let (imported, sent_bytes) = import_on_base(&source, target, base);
        assert_eq!(sent_bytes / 50_000, expected_records);
        for (byte, location) in (1..).zip(&locations) {
            assert_eq!(imported.get_archive().read_record(*location), [byte; 50_000]);
        }
    };
    for (bytes, expected_records) in [(&[1, 2][..], 1), (&[1, 2, 3, 4], 0), (&[1, 9], 3), (&[], 3)]
    {
        let (target, _) = build_store(bytes);
        check_import(&target, target.get_flushed_snapshot().get_archive_prefix(), expected_records);
    }

    let (target, _) = build_store(&[]);
    let mut interrupted = target.begin_import();
    for chunk in &export_chunks(&source.get_flushed_snapshot(), 10_000)[..9] {
        interrupted.write_chunk(chunk).unwrap();
    }
    let base = interrupted.get_archive_prefix().unwrap();
    drop(interrupted);
    check_import(&target, base, 1);
}

#[test]
fn replaced_state_is_removed_after_its_last_reader() {
    let disk = SimulatedDisk::default();
    let count_archives = || {
        let files = disk.list_files(Path::new("/")).unwrap();
        files.iter().filter(|(path, _)| path.ends_with("archive-00000000")).count()
    };
    let (store, location) = build_flushed_store(&disk);
    let reader = store.get_archive();
    let mut store = import_empty_state(store);
    assert_eq!(open_simulated_store(&disk.copy_after_power_loss(0)).get(&[1]), None);
    store.freeze().run();
    assert_eq!((reader.read_record(location), count_archives()), (vec![7; 200], 1));
    drop(reader);
    store.freeze().run();
    assert_eq!(count_archives(), 0);
}

#[test]
fn state_found_after_a_process_crash_survives_a_later_power_loss() {
    for operation_count in 0..30 {
        let disk = SimulatedDisk::default();
        let (mut store, _) = build_flushed_store(&disk);
        let chunks = export_chunks(&store.get_flushed_snapshot(), 1000);
        disk.schedule_crash(operation_count);
        store.put(&[1], b"second flush");
        store.freeze().run();
        import_chunks(&store, &chunks).unwrap().commit();
        let disk = disk.copy();
        let expected = open_simulated_store(&disk).get(&[1]);
        for seed in 0..10 {
            assert_eq!(open_simulated_store(&disk.copy_after_power_loss(seed)).get(&[1]), expected);
        }
    }
}

#[test]
fn largest_record_survives_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let mut store = open_native_store(root.path());
    let record = vec![3; MAX_RECORD_BYTES];
    let location = store.append_record(&record);
    store.freeze().run();
    drop(store);
    assert!(open_native_store(root.path()).get_archive().read_record(location) == record);
}

#[test]
fn corrupt_table_manifest_never_yields_an_older_value() {
    let root = tempfile::tempdir().unwrap();
    let mut store = open_native_store(root.path());
    for value in [b"old", b"new"] {
        store.put(b"key", value);
        store.freeze().run();
    }
    drop(store);
    let tables = root.path().join("state/generation-0/tables");
    let version =
        u64::from_le_bytes(*fs::read(tables.join("current")).unwrap().first_chunk().unwrap());
    for path in [tables.join(format!("v{version}")), tables.join("current")] {
        let original = fs::read(&path).unwrap();
        for index in 0..original.len() {
            let mut corrupt = original.clone();
            corrupt[index] ^= 1;
            fs::write(&path, corrupt).unwrap();
            let directory = DataDirectory::open(&Host::real(), root.path(), IDENTITY).unwrap();
            if let Ok(store) = Store::open(&directory) {
                assert_eq!(
                    store.get(b"key").as_deref(),
                    Some(&b"new"[..]),
                    "{path:?} byte {index}"
                );
            }
        }
        fs::write(&path, original).unwrap();
    }
    assert_eq!(open_native_store(root.path()).get(b"key").as_deref(), Some(&b"new"[..]));
}

#[test]
fn import_shares_the_full_segments_of_its_base_on_a_native_disk() {
    let root = tempfile::tempdir().unwrap();
    let mut store = open_native_store(root.path());
    let locations = [1, 2, 3, 4].map(|byte| store.append_record(&vec![byte; MAX_RECORD_BYTES]));
    store.freeze().run();
    let base = store.get_flushed_snapshot().get_archive_prefix();
    let (imported, sent_bytes) = import_on_base(&store, &store, base);
    assert!(sent_bytes < 1_000, "{sent_bytes} bytes were sent");
    let segment = root.path().join("state/generation-1/archive-00000000");
    assert_eq!(std::os::unix::fs::MetadataExt::nlink(&segment.metadata().unwrap()), 2);
    drop((store, imported));
    let record = open_native_store(root.path()).get_archive().read_record(locations[3]);
    assert!(record == vec![4; MAX_RECORD_BYTES]);
}

#[test]
fn an_unreadable_sector_of_the_archive_is_overwritten_with_a_peers_blocks() {
    let disks = [SimulatedDisk::default(), SimulatedDisk::default()];
    let [(store, location), (peer, _)] = disks.each_ref().map(|disk| {
        let mut store = open_simulated_store(disk);
        let location = store.append_record(&[7; 20_000]);
        store.freeze().run();
        (store, location)
    });
    let [repairer, source] =
        [&store, &peer].map(|it| it.get_flushed_snapshot().get_archive_repairer());
    for sector_offset in [8192, 20_000] {
        let path = Path::new("/data/node/state/generation-0/archive-00000000");
        disks[0].fail_reads(path, sector_offset, u64::MAX).unwrap();
        let offset = repairer.scan_blocks(0, 1 << 20);
        assert_eq!(list_corrupt_blocks(&store), [offset]);
        repairer.replace_blocks(offset, &source.read_valid_blocks(offset, 1 << 20)).unwrap();
        assert_eq!(store.get_archive().read_record(location), [7; 20_000]);
    }
}

#[test]
fn an_archive_that_ends_in_an_unreadable_sector_is_damaged_at_a_start() {
    let disk = SimulatedDisk::default();
    let mut store = open_simulated_store(&disk);
    store.append_record(&[7; 20_000]);
    store.freeze().run();
    drop(store);
    let path = Path::new("/data/node/state/generation-0/archive-00000000");
    disk.fail_reads(path, 20_000, u64::MAX).unwrap();
    let host = Host::real().with_file_system(Arc::new(disk.clone()));
    let directory = DataDirectory::open(&host, "/data/node", IDENTITY).unwrap();
    assert!(Store::open_or_substitute(&directory, || Ok(false)).unwrap().1.is_some());
    assert!(host.get_file_system().get_status(path).unwrap().length > 20_000);
}

#[test]
fn unreadable_metadata_does_not_prevent_a_start() {
    let disk = SimulatedDisk::default();
    let store = open_simulated_store(&disk);
    import_chunks(&store, &export_chunks(&store.get_flushed_snapshot(), 64)).unwrap().commit();
    drop(store);
    for path in ["/data/node/identity", "/data/node/state/current"] {
        disk.fail_reads(path.as_ref(), 0, u64::MAX).unwrap();
    }
    let host = Host::real().with_file_system(Arc::new(disk));
    let directory = DataDirectory::open(&host, "/data/node", IDENTITY).unwrap();
    assert!(Store::open_or_substitute(&directory, || Ok(false)).unwrap().1.is_some());
}

#[test]
fn an_import_reuses_the_archive_of_a_store_whose_tables_cannot_be_opened() {
    let disks = [SimulatedDisk::default(), SimulatedDisk::default()];
    let [_, (peer, location)] = disks.each_ref().map(|disk| {
        let mut store = open_simulated_store(disk);
        store.append_record(&[1; 5000]);
        let location = store.append_record(&vec![2; 4 << 20]);
        store.discard_archive_before(location);
        (store.freeze().run(), location)
    });
    let disk = disks[0].copy();
    disk.corrupt_byte("/data/node/state/generation-0/tables".as_ref(), 0).unwrap();
    let host = Host::real().with_file_system(Arc::new(disk));
    let directory = DataDirectory::open(&host, "/data/node", IDENTITY).unwrap();
    let (substitute, _) = Store::open_or_substitute(&directory, || Ok(false)).unwrap();
    let base = substitute.get_flushed_snapshot().salvage_archive().unwrap();
    assert_eq!(base.get_start(), location.get_offset());

    let mut exporter = peer.resume_export(base.summarize());
    let (mut importer, mut copied_bytes) = (substitute.begin_import().with_base(base), 0);
    while let Some(chunk) = exporter.read_chunk(64 << 10).unwrap() {
        copied_bytes += chunk.len();
        importer.write_chunk(&chunk).unwrap();
    }
    assert!(copied_bytes < 2 << 20, "{copied_bytes} bytes were copied");
    assert!(
        importer.finish().unwrap().commit().get_archive().read_record(location) == vec![2; 4 << 20]
    );
}
