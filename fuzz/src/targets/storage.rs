//! Targets for a replica's disk and for the snapshots that replace it.

use std::any::Any;
use std::fs;
use std::panic;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Once};

use buttonwood_protocol::{NetworkId, NodeId, decode, encode};
use buttonwood_replication::fuzzing::{LogImage, check_recovery};
use buttonwood_runtime::Host;
use buttonwood_runtime::simulation::SimulatedDisk;
use buttonwood_storage::{
    DataDirectory, DirectoryIdentity, Key, RecordLocation, StorageError, Store, StoreSnapshot,
    Value,
};

use crate::encodings::{generate_encodings, prefix_inputs, select_choice};

const IDENTITY: DirectoryIdentity =
    DirectoryIdentity { network: NetworkId([1; 32]), node: NodeId::Checker(1) };
const RECORD_COUNT: u8 = 4;
const DISK_WORKS: &str = "the test's own disk works";
/// How the store starts the message with which it stops the process.
const STORAGE_FAILURE: &str = "storage failure: ";

pub fn list_log_images() -> Vec<Vec<u8>> {
    generate_encodings::<LogImage>()
}

pub fn run_log_image(input: &[u8]) -> bool {
    let check_image = |image| check_recovery(&image, &SimulatedDisk::default()).expect(DISK_WORKS);
    decode(input).map(check_image).is_ok()
}

fn open_store(host: &Host, path: &Path) -> Result<Store, StorageError> {
    Store::open(&DataDirectory::open(host, path, IDENTITY)?)
}

fn open_simulated_store() -> Store {
    let host = Host::real().with_file_system(Arc::new(SimulatedDisk::default()));
    open_store(&host, Path::new("/data")).expect(DISK_WORKS)
}

/// Stores the location of record `[index; 40]` under the key `[index]`, over an older value.
fn fill_store(store: &mut Store) -> StoreSnapshot {
    (1..=RECORD_COUNT).for_each(|index| store.put(&[index], b"older"));
    store.freeze().run();
    for index in 1..=RECORD_COUNT {
        let location = store.append_record(&[index; 40]);
        store.put(&[index], &encode(&location));
    }
    store.freeze().run()
}

fn export_chunks(snapshot: &StoreSnapshot, target_bytes: usize) -> Vec<Vec<u8>> {
    let mut exporter = snapshot.begin_export();
    std::iter::from_fn(|| exporter.read_chunk(target_bytes).expect("the archive is valid"))
        .collect()
}

fn import_chunks(store: &Store, chunks: &[Vec<u8>]) -> Result<Store, StorageError> {
    let mut importer = store.begin_import();
    chunks.iter().try_for_each(|chunk| importer.write_chunk(chunk))?;
    Ok(importer.finish()?.commit())
}

fn list_entries(store: &Store) -> Vec<(Key, Value)> {
    store.scan(&[0], &[u8::MAX; 8], usize::MAX)
}

pub fn list_snapshots() -> Vec<Vec<u8>> {
    let snapshot = fill_store(&mut open_simulated_store());
    [30, 100, 1000].map(|target_bytes| encode(&export_chunks(&snapshot, target_bytes))).into()
}

/// Whatever is imported can be exported and imported again.
pub fn run_snapshot(input: &[u8]) -> bool {
    let import = |chunks: Vec<Vec<u8>>| import_chunks(&open_simulated_store(), &chunks);
    let Ok(Ok(store)) = decode(input).map(import) else {
        return false;
    };
    let copy = import(export_chunks(&store.get_flushed_snapshot(), 1000));
    assert_eq!(list_entries(&copy.expect("an export is valid")), list_entries(&store));
    true
}

/// The relative path and the contents of each file of a data directory on the native file system.
static DATA_FILES: LazyLock<Vec<(PathBuf, Vec<u8>)>> = LazyLock::new(|| {
    let root = tempfile::tempdir().expect(DISK_WORKS);
    // An import makes the store write its `current` file.
    let store = open_store(&Host::real(), root.path()).and_then(|store| {
        import_chunks(&store, &export_chunks(&store.get_flushed_snapshot(), 1000))
    });
    fill_store(&mut store.expect(DISK_WORKS));
    let (mut paths, mut files) = (vec![root.path().to_owned()], Vec::new());
    while let Some(path) = paths.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => paths.extend(entries.map(|entry| entry.expect(DISK_WORKS).path())),
            Err(_) => {
                let name = path.strip_prefix(root.path()).expect("it is below the root");
                files.push((name.to_owned(), fs::read(&path).expect(DISK_WORKS)));
            }
        }
    }
    files.sort();
    files
});

pub fn list_data_files() -> Vec<Vec<u8>> {
    let files = DATA_FILES.iter().enumerate();
    files.flat_map(|(index, (_, contents))| prefix_inputs(index, [contents.clone()])).collect()
}

/// With one file replaced, the store refuses to open, stops with a storage failure, or returns what
/// was stored.
pub fn run_data_file(input: &[u8]) -> bool {
    let Some(((replaced_name, _), input)) = select_choice(&DATA_FILES, input) else { return false };
    let root = tempfile::tempdir().expect(DISK_WORKS);
    for (name, contents) in &*DATA_FILES {
        let path = root.path().join(name);
        fs::create_dir_all(path.parent().expect("it is below the root")).expect(DISK_WORKS);
        fs::write(path, if name == replaced_name { input } else { contents }).expect(DISK_WORKS);
    }
    let read_records = || {
        let Ok(store) = open_store(&Host::real(), root.path()) else { return false };
        let entries = list_entries(&store);
        assert_eq!(entries.len(), usize::from(RECORD_COUNT), "{replaced_name:?} hid entries");
        for (index, (key, value)) in (1..).zip(entries) {
            assert_eq!((&key[..], store.get(&[index])), (&[index][..], Some(value.clone())));
            let location: RecordLocation = decode(&value).expect("the value is the stored one");
            assert_eq!(store.get_archive().read_record(location), [index; 40]);
        }
        true
    };
    silence_storage_failures();
    panic::catch_unwind(read_records).unwrap_or_else(|payload| {
        assert!(is_storage_failure(&*payload), "{replaced_name:?} caused another panic");
        false
    })
}

fn is_storage_failure(payload: &dyn Any) -> bool {
    payload.downcast_ref::<String>().is_some_and(|message| message.starts_with(STORAGE_FAILURE))
}

/// Printing a backtrace would count as the target's memory.
fn silence_storage_failures() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let report_panic = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !is_storage_failure(info.payload()) {
                report_panic(info);
            }
        }));
    });
}
