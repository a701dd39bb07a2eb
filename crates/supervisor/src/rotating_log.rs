//! [`RotatingLog`]: a log file and one older generation, each of bounded size.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};

use super::process::{LOG_TAIL_BYTES, format_log_tail};

pub(crate) struct RotatingLog {
    path: PathBuf,
    max_bytes: u64,
    is_at_line_start: bool,
}

impl RotatingLog {
    pub fn new(path: PathBuf, max_bytes: u64) -> Self {
        Self { path, max_bytes, is_at_line_start: true }
    }

    /// Copies `input` until it ends. Text that cannot be written is dropped: a full disk must not
    /// block the process that logs. Returns the last few kilobytes, written or not.
    pub async fn copy_lines(mut self, input: impl AsyncRead + Unpin) -> String {
        let (mut input, mut tail) = (BufReader::new(input), Vec::new());
        while let Ok(bytes @ [_, ..]) = input.fill_buf().await {
            let last_line_end = bytes.iter().rposition(|byte| *byte == b'\n');
            let byte_count = last_line_end.map_or(bytes.len(), |index| index + 1);
            _ = self.append_bytes(&bytes[..byte_count]);
            tail.extend_from_slice(&bytes[..byte_count]);
            tail.drain(..tail.len().saturating_sub(LOG_TAIL_BYTES as usize));
            input.consume(byte_count);
        }
        format_log_tail(&tail)
    }

    /// Opens the file each time, so that it can be moved or deleted.
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        // A line is split only if it has no end in sight.
        let limit = self.max_bytes.saturating_mul(if self.is_at_line_start { 1 } else { 2 });
        self.is_at_line_start = bytes.ends_with(b"\n");
        if fs::metadata(&self.path).is_ok_and(|metadata| metadata.len() >= limit) {
            fs::rename(&self.path, self.path.with_extension("log.1"))?;
        }
        File::options().create(true).append(true).open(&self.path)?.write_all(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_last_line_is_kept_although_the_log_cannot_be_written() {
        let directory = tempfile::tempdir().unwrap();
        let text = "line\n".repeat(10_000) + "No space left on device\n";
        let log = RotatingLog::new(directory.path().join("missing/node.log"), 50_000);
        let tail = log.copy_lines(text.as_bytes()).await;
        assert!(tail.ends_with("line\nNo space left on device") && tail.len() < 5_000, "{tail}");
    }

    #[tokio::test]
    async fn two_bounded_files_hold_the_latest_whole_lines() {
        let directory = tempfile::tempdir().unwrap();
        let text = String::from_iter((0..100_000).map(|index| format!("line {index}\n")));
        let log = RotatingLog::new(directory.path().join("node.log"), 50_000);
        log.copy_lines(text.as_bytes()).await;
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
        let files = ["node.log.1", "node.log"]
            .map(|name| fs::read_to_string(directory.path().join(name)).unwrap());
        assert!(files.iter().all(|file| file.starts_with("line ") && file.len() < 60_000));
        assert!(files[0].len() >= 50_000 && text.ends_with(&files.concat()));
    }
}
