//! Copies the runs' files into and out of a snapshot's chunks, and verifies their checksums.

use std::collections::BTreeMap;
use std::sync::Arc;

use xxhash_rust::xxh3::Xxh3Default;

use super::run::Run;
use super::run_writer::RunOutput;
use super::{RunFiles, RunSet};
use crate::SnapshotPart;
use crate::error::{Result, StorageError};

/// A store has at most about a dozen runs in each of two dozen tiers.
const MAX_IMPORTED_RUNS: usize = 4_096;

pub(crate) struct RunExport {
    /// The last one is being read.
    remaining_runs: Vec<Arc<Run>>,
    offset: u64,
    hasher: Box<Xxh3Default>,
}

impl RunExport {
    pub fn new(runs: &RunSet) -> Self {
        let remaining_runs = runs.runs.iter().map(|live| live.run.clone()).collect();
        Self { remaining_runs, offset: 0, hasher: Box::default() }
    }

    /// Leaves out the runs in `known_parts`. Returns every run, in the order of the export.
    pub fn skip_known_runs(&mut self, known_parts: &[SnapshotPart]) -> Vec<SnapshotPart> {
        let describe_run = |run: &Arc<Run>| SnapshotPart::IdRun {
            number: run.record.number,
            length: run.file_bytes,
            checksum: run.record.checksum,
        };
        let parts = self.remaining_runs.iter().rev().map(describe_run).collect();
        self.remaining_runs.retain(|run| !known_parts.contains(&describe_run(run)));
        parts
    }

    /// Returns a run's number and its next bytes, or `None` after the last run.
    pub fn read_bytes(&mut self, max_bytes: usize) -> Result<Option<(u64, Vec<u8>)>> {
        let Some(run) = self.remaining_runs.last().cloned() else { return Ok(None) };
        let mut bytes = vec![0; (run.file_bytes - self.offset).min(max_bytes as u64) as usize];
        run.read_bytes(self.offset, &mut bytes)?;
        self.hasher.update(&bytes);
        self.offset += bytes.len() as u64;
        if self.offset == run.file_bytes {
            if std::mem::take(&mut self.hasher).digest128() != run.record.checksum {
                return Err(StorageError::corrupt(&run.path, "checksum mismatch"));
            }
            self.remaining_runs.pop();
            self.offset = 0;
        }
        Ok(Some((run.record.number, bytes)))
    }
}

#[derive(Default)]
pub(crate) struct RunImport {
    output: Option<RunOutput>,
    /// Of the synced files, by run number.
    checksums: BTreeMap<u64, u128>,
}

impl RunImport {
    pub fn append_bytes(&mut self, files: &RunFiles, number: u64, bytes: &[u8]) -> Result<()> {
        if let Some(output) = self.output.as_mut().filter(|output| output.number == number) {
            return output.append_bytes(bytes);
        }
        self.sync_files(files)?;
        if self.checksums.contains_key(&number) || self.checksums.len() >= MAX_IMPORTED_RUNS {
            let cause = format!("run {number} is repeated, or follows {MAX_IMPORTED_RUNS} others");
            return Err(StorageError::InvalidSnapshot(cause));
        }
        self.output.insert(files.create_output(number)?).append_bytes(bytes)
    }

    pub fn sync_files(&mut self, files: &RunFiles) -> Result<()> {
        let Some(output) = self.output.take() else { return Ok(()) };
        self.checksums.insert(output.number, output.sync_file()?);
        files.sync_directory()
    }

    /// Opens the synced files, which must be exactly those of `manifest`.
    pub fn open_runs(&self, files: &mut RunFiles, manifest: Option<&[u8]>) -> Result<()> {
        files.recover(manifest).map_err(|error| match error {
            StorageError::Corrupt { .. } => StorageError::InvalidSnapshot(error.to_string()),
            error => error,
        })?;
        let records = files.runs.runs.iter().map(|live| live.run.record);
        if self.checksums != records.map(|record| (record.number, record.checksum)).collect() {
            return Err(StorageError::InvalidSnapshot(
                "the runs do not match their manifest".to_owned(),
            ));
        }
        Ok(())
    }
}
