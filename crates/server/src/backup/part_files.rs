//! The files of a snapshot's immutable parts, which consecutive backups share as hard links.
//!
//! Those of `NAME.backup` are in the directory `NAME.parts`. A file's first frame is its
//! [`SnapshotPart`], and the others are that part's bytes.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use buttonwood_replication::BackupChunk;
use buttonwood_storage::{SnapshotPart, SnapshotParts};

use super::frames::{FrameReader, FrameWriter};

fn get_part_directory(backup_path: &Path) -> PathBuf {
    backup_path.with_extension("parts")
}

fn get_part_path(backup_path: &Path, part: SnapshotPart) -> PathBuf {
    get_part_directory(backup_path).join(match part {
        SnapshotPart::Archive { start, .. } => format!("archive-{start:020}"),
        SnapshotPart::IdRun { number, .. } => format!("ids-{number}"),
    })
}

/// The parts of an earlier backup of the same group, which a new one need not copy.
#[derive(Default)]
pub struct BackupBase {
    pub(super) backup_path: PathBuf,
    pub(super) parts: SnapshotParts,
}

/// Reads one part's file.
struct PartReader {
    path: PathBuf,
    part: SnapshotPart,
    frames: FrameReader,
    offset: u64,
}

impl PartReader {
    fn open(backup_path: &Path, part: SnapshotPart) -> Result<Self, String> {
        let path = get_part_path(backup_path, part);
        let mut frames = FrameReader::open(&path).map_err(|error| error.to_string())?;
        if frames.read_frame() != Ok(part) {
            return Err(format!("{} is damaged or of another backup", path.display()));
        }
        Ok(Self { path, part, frames, offset: 0 })
    }

    /// Returns the next bytes with their offset in the part, or `None` after the last.
    fn read_bytes(&mut self) -> Result<Option<(u64, Vec<u8>)>, String> {
        let add_path = |cause| format!("{}: {cause}", self.path.display());
        if self.offset >= self.part.get_length() {
            return self.frames.check_end().map(|()| None).map_err(add_path);
        }
        let (offset, bytes) = (self.offset, self.frames.read_frame::<Vec<u8>>().map_err(add_path)?);
        self.offset += bytes.len() as u64;
        Ok(Some((offset, bytes)))
    }
}

/// Yields the chunks that import a backup's parts.
pub(super) struct PartChunks<'a> {
    backup_path: &'a Path,
    parts: SnapshotParts,
    next_index: usize,
    reader: Option<PartReader>,
}

impl<'a> PartChunks<'a> {
    pub fn new(backup_path: &'a Path, parts: SnapshotParts) -> Self {
        Self { backup_path, parts, next_index: 0, reader: None }
    }

    pub fn read_chunk(&mut self) -> Result<Option<BackupChunk>, String> {
        loop {
            if let Some(reader) = &mut self.reader
                && let Some((offset, bytes)) = reader.read_bytes()?
            {
                let chunk = self.parts.build_chunk(reader.part, offset, bytes);
                return Ok(Some(BackupChunk::from_state(chunk)));
            }
            self.reader = None;
            let Some(part) = self.parts.parts.get(self.next_index) else { return Ok(None) };
            self.reader = Some(PartReader::open(self.backup_path, *part)?);
            self.next_index += 1;
        }
    }
}

/// Fills the part directory of a new backup.
pub(super) struct PartWriter {
    backup_path: PathBuf,
    base: BackupBase,
    reused_parts: Vec<SnapshotPart>,
    /// The first one is being written.
    missing_parts: VecDeque<SnapshotPart>,
    /// Its file, and the bytes in that.
    output: Option<(FrameWriter, u64)>,
}

impl PartWriter {
    /// Removes what an earlier attempt has left.
    pub fn create(backup_path: &Path, base: BackupBase) -> io::Result<Self> {
        let directory = get_part_directory(backup_path);
        if directory.exists() {
            fs::remove_dir_all(&directory)?;
        }
        fs::create_dir(directory)?;
        let (reused_parts, missing_parts, output) = Default::default();
        Ok(Self { backup_path: backup_path.to_owned(), base, reused_parts, missing_parts, output })
    }

    /// Returns `false` for a chunk that belongs in the backup's own file.
    pub fn take_chunk(&mut self, chunk: &BackupChunk) -> io::Result<bool> {
        if let Some(snapshot) = chunk.get_parts() {
            let (reused_parts, missing_parts): (_, Vec<_>) =
                snapshot.parts.iter().partition(|part| self.base.parts.parts.contains(part));
            (self.reused_parts, self.missing_parts) = (reused_parts, missing_parts.into());
        }
        let Some(&part) = self.missing_parts.front() else { return Ok(false) };
        let Some(bytes) = chunk.get_state().and_then(SnapshotPart::extract_bytes) else {
            return Ok(false);
        };
        let (mut frames, mut length) = match self.output.take() {
            Some(output) => output,
            None => {
                let mut frames = FrameWriter::create(&get_part_directory(&self.backup_path))?;
                frames.write_frame(&part)?;
                (frames, 0)
            }
        };
        frames.write_frame(&bytes)?;
        length += bytes.len() as u64;
        if length < part.get_length() {
            self.output = Some((frames, length));
        } else {
            frames.sync_file()?.persist(get_part_path(&self.backup_path, part))?;
            self.missing_parts.pop_front();
        }
        Ok(true)
    }

    /// Links the base's parts, or copies them from another file system. Returns their bytes.
    pub fn finish(self) -> io::Result<u64> {
        for &part in &self.reused_parts {
            let [source, target] =
                [&self.base.backup_path, &self.backup_path].map(|path| get_part_path(path, part));
            if fs::hard_link(&source, &target).is_err() {
                fs::copy(source, &target)?;
                File::open(target)?.sync_all()?;
            }
        }
        File::open(get_part_directory(&self.backup_path))?.sync_all()?;
        Ok(self.reused_parts.iter().map(|part| part.get_length()).sum())
    }
}
