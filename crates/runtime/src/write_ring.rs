//! [`WriteRing`]: durable writes through io_uring, which need no blocking thread of the runtime.

use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, BorrowedFd};

use io_uring::{IoUring, Probe, opcode, squeue, types};
use rustix::fs::{FlockOperation, flock};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::DIRECT_IO_ALIGNMENT_BYTES;

/// A larger buffer is freed after its write.
const MAX_REUSED_BUFFER_BYTES: usize = 4 * DIRECT_IO_ALIGNMENT_BYTES;

pub struct WriteRing {
    ring: Box<AsyncFd<IoUring>>,
    buffer: Vec<u8>,
}

fn is_worker_missing(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::ECANCELED | libc::EAGAIN))
}

impl WriteRing {
    /// Fails where the kernel refuses io_uring. It needs a runtime with an IO driver.
    pub fn create() -> io::Result<Self> {
        let ring = IoUring::new(1)?;
        // Before Linux 5.6, a ring supports neither this probe nor `opcode::Write`.
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Write::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        ring.submitter().register_files(&[-1])?;
        // SAFETY: `ring` owns its descriptor, and nothing replaces `ring`.
        #[allow(unsafe_code)]
        let registered = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) };
        Ok(Self { ring: Box::new(registered?), buffer: Vec::new() })
    }

    /// Directs all later writes to `file`, which the ring keeps open.
    pub fn select_file(&mut self, file: BorrowedFd<'_>) -> io::Result<()> {
        // A write can outlive a killed process, and keeps this lock meanwhile. See
        // `File::wait_for_orphaned_writes`.
        flock(file, FlockOperation::NonBlockingLockShared)?;
        // A worker would resolve a plain descriptor later, perhaps after a cancellation has closed it.
        self.ring.get_ref().submitter().register_files_update(0, &[file.as_raw_fd()]).map(drop)
    }

    /// Writes `bytes` at `offset` of the selected file and makes them durable (`RWF_DSYNC`). The ring is
    /// returned only after a success, so that no write is in flight when the next one starts.
    ///
    /// Returns `None` if the kernel could not start a worker, as at a limit on tasks. Nothing is then written.
    pub async fn write_durably(mut self, offset: u64, bytes: &[u8]) -> io::Result<Option<Self>> {
        let mut buffer = ManuallyDrop::new(std::mem::take(&mut self.buffer));
        if buffer.len() < bytes.len() + DIRECT_IO_ALIGNMENT_BYTES {
            *buffer = vec![0; bytes.len() + DIRECT_IO_ALIGNMENT_BYTES];
        }
        let start = buffer.as_ptr().align_offset(DIRECT_IO_ALIGNMENT_BYTES);
        let aligned = &mut buffer[start..start + bytes.len()];
        aligned.copy_from_slice(bytes);
        let mut written_bytes = 0;
        while written_bytes < aligned.len() {
            let remaining = &aligned[written_bytes..];
            let length = u32::try_from(remaining.len()).map_err(io::Error::other)?;
            let entry = opcode::Write::new(types::Fixed(0), remaining.as_ptr(), length)
                .offset(offset + written_bytes as u64)
                .rw_flags(libc::RWF_DSYNC)
                .build()
                // Otherwise this thread starts the write, and may wait for the file system's journal.
                .flags(squeue::Flags::ASYNC);
            // SAFETY: `buffer` is freed or reused only after the last completion. An error or a cancellation
            // leaks it. The ring has its own reference to the file.
            #[allow(unsafe_code)]
            unsafe { self.ring.get_mut().submission().push(&entry) }.map_err(io::Error::other)?;
            self.ring.get_mut().submit()?;
            written_bytes += match self.wait_for_completion().await {
                Err(error) if written_bytes == 0 && is_worker_missing(&error) => return Ok(None),
                result => result?,
            };
        }
        let buffer = ManuallyDrop::into_inner(buffer);
        if buffer.len() <= MAX_REUSED_BUFFER_BYTES {
            self.buffer = buffer;
        }
        Ok(Some(self))
    }

    /// Returns the number of bytes written.
    async fn wait_for_completion(&mut self) -> io::Result<usize> {
        loop {
            let result = self.ring.get_mut().completion().next().map(|entry| entry.result());
            match result {
                Some(0) => return Err(io::ErrorKind::WriteZero.into()),
                Some(result) => {
                    return usize::try_from(result)
                        .map_err(|_| io::Error::from_raw_os_error(-result));
                }
                None => self.ring.readable().await?.clear_ready(),
            }
        }
    }
}
