//! A process that has loaded a key leaves no core dump.

use std::fs::File;
use std::os::unix::process::ExitStatusExt;

use rustix::fs::{CWD, FileType, Mode, mknodat};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};

use crate::harness::build_command;

#[test]
fn a_command_that_aborts_while_it_reads_a_key_is_not_dumped() {
    let directory = tempfile::tempdir().unwrap();
    let key_path = directory.path().join("wallet.key");
    mknodat(CWD, &key_path, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
    let mut child = build_command(directory.path(), "address wallet.key").spawn().unwrap();
    // This returns once the command has opened the file.
    let _writer = File::options().write(true).open(&key_path).unwrap();
    let (pid, maximum) = (Pid::from_child(&child), getrlimit(Resource::Core).maximum);
    prlimit(Some(pid), Resource::Core, Rlimit { current: maximum, maximum }).unwrap();
    kill_process(pid, Signal::ABORT).unwrap();
    let status = child.wait().unwrap();
    assert_eq!(status.signal(), Some(Signal::ABORT.as_raw()));
    assert!(!status.core_dumped());
}
