//! Writes to standard error from a thread of its own, so that a full pipe or a stalled disk loses
//! log lines and blocks nothing else.

use std::io::{self, Write};
use std::time::Duration;
use std::{mem, thread};

use parking_lot::{Condvar, Mutex, MutexGuard};
use serde_json::json;

/// Further lines are dropped and counted.
const MAX_QUEUED_BYTES: usize = 1 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

struct Queue {
    bytes: Vec<u8>,
    dropped_line_count: u64,
    /// The thread ends when the queue is empty, so that a quiet node has none.
    has_thread: bool,
}

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { bytes: Vec::new(), dropped_line_count: 0, has_thread: false });
static THREAD_ENDED: Condvar = Condvar::new();

/// Each write is one or more whole lines.
pub struct LogQueue;

impl LogQueue {
    pub fn push_line(text: &str) {
        _ = Self.write(format!("{text}\n").as_bytes());
    }

    /// Waits briefly until the queued lines are written. Call it before the process ends.
    pub fn wait_until_written() {
        THREAD_ENDED.wait_while_for(&mut QUEUE.lock(), |queue| queue.has_thread, FLUSH_TIMEOUT);
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if queue.bytes.len() < MAX_QUEUED_BYTES {
            queue.bytes.extend_from_slice(line);
        } else {
            queue.dropped_line_count += 1;
        }
        if !queue.has_thread {
            queue.has_thread = true;
            // At a limit on tasks, this line may be the one that names it.
            if thread::Builder::new().name("log".to_owned()).spawn(write_queued_lines).is_err() {
                drop(queue);
                write_queued_lines();
            }
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn write_queued_lines() {
    let mut queue = QUEUE.lock();
    while !queue.bytes.is_empty() {
        let mut bytes = mem::take(&mut queue.bytes);
        if let count @ 1.. = mem::take(&mut queue.dropped_line_count) {
            let message = "standard error was too slow, so log lines were dropped";
            _ = writeln!(
                bytes,
                "{}",
                json!({ "level": "WARN", "message": message, "count": count })
            );
        }
        // A full disk or a closed standard error must not stop the process.
        MutexGuard::unlocked(&mut queue, || _ = io::stderr().write_all(&bytes));
    }
    queue.has_thread = false;
    THREAD_ENDED.notify_all();
}
