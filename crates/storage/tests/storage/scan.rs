//! Damage to each file of a native store is found, and never yields a wrong value.

use std::fs;
use std::path::PathBuf;

use buttonwood_storage::{ParityRepair, ParityWriter, TableScan};

use super::*;

const STEP_BYTES: usize = 300;

/// Returns a store in generation 1 with two tables, in which `key` has the value `new`.
fn build_store(root: &Path) -> Store {
    let store = open_native_store(root);
    let chunks = export_chunks(&store.get_flushed_snapshot(), 64);
    let mut store = import_chunks(&store, &chunks).unwrap().commit();
    for value in [b"old", b"new"] {
        store.put(b"key", value);
        store.freeze().run();
    }
    store
}

fn list_table_files(root: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(root.join("state/generation-1/tables/tables")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Calls `check` with a bit of each byte of the file flipped, with it truncated, and with it deleted.
fn damage_file(path: &Path, mut check: impl FnMut()) {
    let original = fs::read(path).unwrap();
    for index in 0..original.len() {
        let mut flipped = original.clone();
        flipped[index] ^= 0x40;
        fs::write(path, flipped).unwrap();
        check();
    }
    for length in [0, original.len() / 2] {
        fs::write(path, &original[..length]).unwrap();
        check();
    }
    fs::remove_file(path).unwrap();
    check();
    fs::write(path, original).unwrap();
}

fn scan_tables(store: &Store) -> Result<(), StorageError> {
    let mut scan = TableScan::default();
    while scan.scan_files(&store.get_flushed_snapshot(), STEP_BYTES)? == STEP_BYTES {}
    Ok(())
}

#[test]
fn the_scan_finds_any_damage_to_a_table_or_the_manifest() {
    let root = tempfile::tempdir().unwrap();
    let store = build_store(root.path());
    let pointer = root.path().join("state/generation-1/tables/current");
    let version = u64::from_le_bytes(*fs::read(&pointer).unwrap().first_chunk().unwrap());
    let manifest = [pointer.with_file_name(format!("v{version}")), pointer];
    for path in list_table_files(root.path()).into_iter().chain(manifest) {
        scan_tables(&store).unwrap();
        damage_file(&path, || {
            assert!(matches!(scan_tables(&store), Err(StorageError::Corrupt { .. })), "{path:?}");
        });
    }
}

#[test]
fn a_damaged_table_yields_its_value_or_asks_for_a_rebuild() {
    let root = tempfile::tempdir().unwrap();
    drop(build_store(root.path()));
    let directory = DataDirectory::open(&Host::real(), root.path(), IDENTITY).unwrap();
    damage_file(&list_table_files(root.path()).into_iter().max().unwrap(), || {
        match Store::open(&directory).and_then(|store| store.try_get(b"key")) {
            Ok(value) => assert_eq!(value.as_deref(), Some(&b"new"[..])),
            Err(error) => assert!(matches!(error, StorageError::Corrupt { .. }), "{error}"),
        }
    });
}

#[test]
fn a_compaction_that_meets_a_corrupt_table_asks_for_a_rebuild_and_flushes_go_on() {
    let root = tempfile::tempdir().unwrap();
    let mut store = build_store(root.path());
    for path in list_table_files(root.path()) {
        let mut contents = fs::read(&path).unwrap();
        contents[40] ^= 1;
        fs::write(path, contents).unwrap();
    }
    for byte in 0..20 {
        store.put(b"later", &[byte]);
        assert_eq!(store.freeze().run().get(b"later").as_deref(), Some(&[byte][..]));
    }
    assert!(store.get_flushed_snapshot().watch_damage().borrow().rebuild_cause.is_some());
    assert!(matches!(store.try_get(b"key"), Err(StorageError::Corrupt { .. })));
}

#[test]
fn a_running_store_restores_its_identity_and_its_generation_pointer() {
    let root = tempfile::tempdir().unwrap();
    let snapshot = build_store(root.path()).get_flushed_snapshot();
    assert!(!snapshot.restore_metadata().unwrap());
    for path in ["identity", "state/current"].map(|name| root.path().join(name)) {
        let original = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        assert!(snapshot.restore_metadata().unwrap());
        assert_eq!(fs::read(&path).unwrap(), original);
    }
}

#[test]
fn a_start_restores_a_damaged_identity() {
    let root = tempfile::tempdir().unwrap();
    drop(open_native_store(root.path()));
    let path = root.path().join("identity");
    damage_file(&path, || {
        DataDirectory::open(&Host::real(), root.path(), IDENTITY).unwrap();
        assert!(fs::read_to_string(&path).unwrap().contains("\nnode=checker-1\n"));
    });
}

#[test]
fn an_identity_whose_checksum_is_damaged_too_is_restored_but_another_nodes_is_refused() {
    let root = tempfile::tempdir().unwrap();
    drop(open_native_store(root.path()));
    let path = root.path().join("identity");
    let original = fs::read_to_string(&path).unwrap();
    let open_directory = |contents: &str, node| {
        fs::write(&path, contents).unwrap();
        DataDirectory::open(&Host::real(), root.path(), DirectoryIdentity { node, ..IDENTITY })
    };
    open_directory(&original.replace("ck", "c?"), IDENTITY.node).unwrap();
    for contents in [&original, original.split_once("checksum").unwrap().0] {
        let result = open_directory(contents, NodeId::Checker(2));
        assert!(matches!(result, Err(StorageError::IdentityMismatch { .. })));
    }
}

#[test]
fn foreign_entries_among_the_table_files_are_ignored() {
    let root = tempfile::tempdir().unwrap();
    drop(build_store(root.path()));
    let directory = root.path().join("state/generation-1/tables/tables");
    for _ in 0..2 {
        fs::write(directory.join(".keep"), []).unwrap();
        fs::create_dir_all(directory.join("lost+found/entry")).unwrap();
        assert_eq!(open_native_store(root.path()).get(b"key").as_deref(), Some(&b"new"[..]));
    }
}

#[test]
fn parity_restores_one_block_of_each_stripe_and_changes_nothing_else() {
    let root = tempfile::tempdir().unwrap();
    let mut store = build_store(root.path());
    (0..20_000_u64).for_each(|index| store.put(format!("key {index}").as_bytes(), &[7; 30]));
    let snapshot = store.freeze().run();
    ParityWriter::default().update_files(&snapshot).unwrap();
    let paths = list_table_files(root.path()).into_iter();
    let path = paths.max_by_key(|path| fs::metadata(path).unwrap().len()).unwrap();
    let original = fs::read(&path).unwrap();
    let stripe_distance = original.len().div_ceil(64 * 4096) * 4096;
    let cases = [
        (vec![0, 4096], true),
        (vec![original.len() - 1], true),
        (vec![0, stripe_distance], false),
    ];
    for (offsets, is_restorable) in cases {
        let mut damaged = original.clone();
        offsets.iter().for_each(|offset| damaged[*offset] ^= 1);
        fs::write(&path, &damaged).unwrap();
        let repair = snapshot.restore_from_parity().unwrap();
        assert_eq!(matches!(repair, ParityRepair::Restored), is_restorable, "{offsets:?}");
        assert!(fs::read(&path).unwrap() == *if is_restorable { &original } else { &damaged });
    }

    drop((store, snapshot));
    fs::write(&path, &original[..original.len() - 1]).unwrap();
    let directory = DataDirectory::open(&Host::real(), root.path(), IDENTITY).unwrap();
    let (substitute, _) = Store::open_or_substitute(&directory, || Ok(false)).unwrap();
    let repair = substitute.get_flushed_snapshot().restore_from_parity().unwrap();
    let ParityRepair::Reopened(reopened) = repair else { panic!("the store was not reopened") };
    assert_eq!(reopened.get(b"key").as_deref(), Some(&b"new"[..]));
    drop(reopened);
    scan_tables(&Store::open(&directory).unwrap()).unwrap();
}

#[test]
fn a_start_removes_the_parity_of_deleted_tables() {
    let root = tempfile::tempdir().unwrap();
    let mut store = build_store(root.path());
    let count_parity_files = || {
        let entries = fs::read_dir(root.path().join("state/generation-1")).unwrap().flatten();
        entries.filter(|entry| entry.file_name().to_string_lossy().starts_with("parity-")).count()
    };
    ParityWriter::default().update_files(&store.get_flushed_snapshot()).unwrap();
    let paths = list_table_files(root.path());
    assert_eq!(count_parity_files(), paths.len());
    while paths.iter().any(|path| path.exists()) {
        store.put(b"key", b"newer");
        store.freeze().run();
    }
    drop(store);
    drop(open_native_store(root.path()));
    assert_eq!(count_parity_files(), 0);
}

#[test]
fn a_table_that_cannot_be_opened_does_not_keep_parity_from_restoring_another() {
    for index in [0, 1] {
        let root = tempfile::tempdir().unwrap();
        let snapshot = build_store(root.path()).get_flushed_snapshot();
        ParityWriter::default().update_files(&snapshot).unwrap();
        let mut paths = list_table_files(root.path());
        paths.sort();
        fs::remove_file(&paths[1 - index]).unwrap();
        fs::create_dir(&paths[1 - index]).unwrap();
        let original = fs::read(&paths[index]).unwrap();
        fs::write(&paths[index], vec![0; original.len()]).unwrap();
        snapshot.restore_from_parity().unwrap();
        assert!(fs::read(&paths[index]).unwrap() == original);
    }
}
