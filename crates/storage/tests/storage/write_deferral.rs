//! Appends that must not wait for the disk.

use buttonwood_runtime::FileSystem;

use super::*;

fn get_written_bytes(disk: &SimulatedDisk) -> u64 {
    let directory = Path::new("/data/node/state/generation-0");
    let names =
        disk.list(directory).unwrap().into_iter().filter(|name| name.starts_with("archive-"));
    names.map(|name| disk.get_status(&directory.join(name)).unwrap().length).sum()
}

#[test]
fn a_deferred_record_is_readable_and_is_written_by_the_next_append() {
    let disk = SimulatedDisk::default();
    let (mut store, record) = (open_simulated_store(&disk), vec![7; 1 << 20]);
    assert!(store.try_defer_writes());
    let location = store.append_record(&record);
    store.end_write_deferral();
    assert_eq!(get_written_bytes(&disk), 0);
    assert!(store.get_archive().read_record(location) == record);

    assert!(!store.try_defer_writes(), "the buffer is full");
    store.append_record(b"next");
    assert!(get_written_bytes(&disk) > record.len() as u64);

    let job = store.freeze();
    assert!(!store.try_defer_writes(), "a flush is running");
    job.run();
    assert!(store.try_defer_writes());
}
