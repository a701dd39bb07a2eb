//! What the log's writer assumes of io_uring.
#![cfg(target_os = "linux")]

use std::fs;
use std::io::Read;
use std::os::fd::AsFd;

use buttonwood_runtime::WriteRing;

/// The kernel completes a write to an empty pipe on the submitting thread, unless it is told not to.
/// On a file, that thread could wait for the file system's journal, and answer no ping meanwhile.
#[tokio::test]
async fn a_kernel_worker_starts_even_a_write_that_would_not_block() {
    // The log then uses a blocking thread.
    let Ok(mut ring) = WriteRing::create() else { return };
    let (mut reader, writer) = std::io::pipe().unwrap();
    ring.select_file(writer.as_fd()).unwrap();
    let _ring = ring.write_durably(0, b"x").await.unwrap();
    let mut bytes = [0];
    reader.read_exact(&mut bytes).unwrap();
    assert_eq!(&bytes, b"x");
    let tasks = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    let names = Vec::from_iter(tasks.filter_map(|path| fs::read_to_string(path.join("comm")).ok()));
    assert!(names.iter().any(|name| name.starts_with("iou-wrk-")), "{names:?}");
}
