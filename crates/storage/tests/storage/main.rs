//! Tests of the crate's public API, on the native and the simulated file system.

mod archive_start;
mod data_directory;
mod faults;
mod id_index;
mod model;
mod packed_table;
mod posting_index;
mod scan;
mod snapshot_parts;
mod write_deferral;

use std::path::Path;
use std::sync::Arc;

use buttonwood_protocol::{NetworkId, NodeId};
use buttonwood_runtime::Host;
use buttonwood_runtime::simulation::SimulatedDisk;
use buttonwood_storage::{
    DataDirectory, DirectoryIdentity, ImportedSnapshot, StorageError, Store, StoreSnapshot,
};

const IDENTITY: DirectoryIdentity =
    DirectoryIdentity { network: NetworkId([1; 32]), node: NodeId::Checker(1) };

fn open_native_store(path: &Path) -> Store {
    Store::open(&DataDirectory::open(&Host::real(), path, IDENTITY).unwrap()).unwrap()
}

fn open_simulated_store(disk: &SimulatedDisk) -> Store {
    let host = Host::real().with_file_system(Arc::new(disk.clone()));
    Store::open(&DataDirectory::open(&host, "/data/node", IDENTITY).unwrap()).unwrap()
}

fn list_corrupt_blocks(store: &Store) -> Vec<u64> {
    Vec::from_iter(store.get_flushed_snapshot().watch_damage().borrow().corrupt_blocks.clone())
}

fn export_chunks(snapshot: &StoreSnapshot, target_bytes: usize) -> Vec<Vec<u8>> {
    let mut exporter = snapshot.begin_export();
    std::iter::from_fn(|| exporter.read_chunk(target_bytes).unwrap()).collect()
}

fn import_chunks(store: &Store, chunks: &[Vec<u8>]) -> Result<ImportedSnapshot, StorageError> {
    let mut importer = store.begin_import();
    chunks.iter().try_for_each(|chunk| importer.write_chunk(chunk))?;
    importer.finish()
}
