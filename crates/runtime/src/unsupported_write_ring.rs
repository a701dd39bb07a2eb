//! `WriteRing` on a system without io_uring, where none can be created.

use std::io;
use std::os::fd::BorrowedFd;

pub enum WriteRing {}

impl WriteRing {
    pub fn create() -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn select_file(&mut self, _: BorrowedFd<'_>) -> io::Result<()> {
        match *self {}
    }

    pub async fn write_durably(self, _: u64, _: &[u8]) -> io::Result<Option<Self>> {
        match self {}
    }
}
