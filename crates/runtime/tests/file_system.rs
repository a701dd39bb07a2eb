//! The `FileSystem` contract on both implementations, and the simulated disk's faults.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use buttonwood_runtime::simulation::SimulatedDisk;
use buttonwood_runtime::{DIRECT_IO_ALIGNMENT_BYTES, FileSystem, Host};

fn check_contract(file_system: &dyn FileSystem, root: &Path) {
    let directory = root.join("parent/child");
    let (first, second) = (directory.join("first"), directory.join("second"));
    file_system.create_directory(&directory).unwrap();
    assert_eq!(file_system.read_file(&first).unwrap(), None);

    let file = file_system.create(&first).unwrap();
    file.write_at(2, b"abcd").unwrap();
    file.set_length(5).unwrap();
    assert_eq!(file.read_at(3, &mut [0; 3]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
    file_system.rename(&first, &second).unwrap();
    assert_eq!(file_system.list(&directory).unwrap(), ["second"]);
    assert_eq!(file_system.read_file(&second).unwrap().unwrap(), b"\0\0abc");

    let (block, mut read_block) = ([7; DIRECT_IO_ALIGNMENT_BYTES], [0; DIRECT_IO_ALIGNMENT_BYTES]);
    let direct_file = file_system.open_direct(&second).unwrap();
    direct_file.write_at(block.len() as u64, &block).unwrap();
    direct_file.sync().unwrap();
    direct_file.read_at(block.len() as u64, &mut read_block).unwrap();
    assert_eq!(read_block, block);

    let lock = file_system.lock_directory(&directory).unwrap();
    assert_eq!(file_system.lock_directory(&directory).err().unwrap().kind(), ErrorKind::WouldBlock);
    drop(lock);
    assert!(file_system.lock_directory(&directory).is_ok());

    file_system.remove(&root.join("parent")).unwrap();
    assert!(file_system.list(root).unwrap().is_empty());
    assert_eq!(file.get_length().unwrap(), 2 * block.len() as u64);
}

#[test]
fn native_file_system_meets_the_contract() {
    check_contract(&**Host::real().get_file_system(), tempfile::tempdir().unwrap().path());
}

#[test]
fn simulated_disk_meets_the_contract() {
    check_contract(&SimulatedDisk::default(), Path::new("/"));
}

fn list_power_loss_outcomes(disk: &SimulatedDisk, path: &Path) -> BTreeSet<Option<Vec<u8>>> {
    (0..200).map(|seed| disk.copy_after_power_loss(seed).read_file(path).unwrap()).collect()
}

#[test]
fn power_loss_drops_or_tears_only_what_is_unsynced() {
    let (disk, path) = (SimulatedDisk::default(), Path::new("/file"));
    let build_contents = |sectors: [u8; 2]| Some(sectors.map(|byte| [byte; 512]).concat());
    let file = disk.create(path).unwrap();
    file.write_at(0, &[1; 1024]).unwrap();
    file.sync().unwrap();
    assert_eq!(list_power_loss_outcomes(&disk, path), [None, build_contents([1, 1])].into());
    disk.sync_parent_directory(path).unwrap();
    file.write_at(0, &[2; 1024]).unwrap();
    let expected = [[1, 1], [1, 2], [2, 1], [2, 2]].map(build_contents);
    assert_eq!(list_power_loss_outcomes(&disk.copy(), path), expected.into());
}

#[test]
fn atomic_write_leaves_old_or_new_contents_at_every_crash_point() {
    let (path, old, new) = (Path::new("/file"), vec![1; 2000], vec![2; 3000]);
    let mut outcomes = BTreeSet::new();
    for operation_count in 0..=5 {
        let disk = SimulatedDisk::default();
        disk.write_file_atomically(path, &old).unwrap();
        disk.schedule_crash(operation_count);
        disk.write_file_atomically(path, &new).unwrap();
        assert_eq!(disk.has_crashed(), operation_count < 5);
        outcomes.extend(list_power_loss_outcomes(&disk, path));
    }
    assert_eq!(outcomes, [Some(old), Some(new)].into());
}

#[test]
fn full_disk_refuses_growth_and_a_copy_is_independent() {
    let (disk, path) = (SimulatedDisk::default(), Path::new("/file"));
    disk.write_file_atomically(path, &[0, 0]).unwrap();
    let backup = disk.copy();
    disk.set_full(true);
    let file = disk.open(path).unwrap();
    file.write_at(0, &[1]).unwrap();
    assert_eq!(file.write_at(2, &[1]).unwrap_err().kind(), ErrorKind::StorageFull);
    disk.corrupt_byte(path, 1).unwrap();
    assert_eq!(disk.read_file(path).unwrap().unwrap(), [1, 255]);
    assert_eq!(backup.read_file(path).unwrap().unwrap(), [0, 0]);
}
