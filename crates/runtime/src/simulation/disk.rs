//! An in-memory file system that keeps only what POSIX promises through a power loss.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::SeedableRng;

use super::Random;
use super::inode::{Cached, DirectoryChange, FileChange, Inode, InodeId};
use crate::{DIRECT_IO_ALIGNMENT_BYTES, DiskSpace, File, FileLock, FileStatus, FileSystem};

const ROOT: InodeId = 0;

/// A handle to one disk; `clone` shares the disk, and `copy` duplicates it. It also works without
/// a `Simulation`, through `Host::with_file_system`. Relative paths start at the root.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

#[derive(Default)]
struct DiskState {
    image: Image,
    locked_directories: BTreeSet<InodeId>,
    sync_count: u64,
    operations_until_crash: Option<u64>,
    crash_image: Option<Image>,
    space: Option<DiskSpace>,
}

#[derive(Clone)]
struct Image {
    inodes: Vec<Inode>,
    is_full: bool,
    lacks_direct_io: bool,
    /// By inode and block index, the number of reads that still fail.
    unreadable_blocks: BTreeMap<(InodeId, usize), u64>,
}

impl Default for Image {
    fn default() -> Self {
        Self {
            inodes: vec![Inode::Directory(Cached::new())],
            is_full: false,
            lacks_direct_io: false,
            unreadable_blocks: BTreeMap::new(),
        }
    }
}

impl SimulatedDisk {
    /// Returns the disk that a process crash leaves: unsynced changes are visible and still
    /// unsynced. If a scheduled crash has been reached, returns the disk as of that moment.
    pub fn copy(&self) -> Self {
        let state = self.0.lock();
        let image = state.crash_image.as_ref().unwrap_or(&state.image).clone();
        Self(Arc::new(Mutex::new(DiskState { image, ..DiskState::default() })))
    }

    /// Like `copy`, but unsynced writes and directory operations are dropped or torn at random.
    pub fn copy_after_power_loss(&self, seed: u64) -> Self {
        let (disk, mut random) = (self.copy(), Random::seed_from_u64(seed));
        for inode in &mut disk.0.lock().image.inodes {
            match inode {
                Inode::File(file) => file.lose_power(&mut random),
                Inode::Directory(directory) => directory.lose_power(&mut random),
            }
        }
        disk
    }

    /// Lets `operation_count` more writes, syncs or directory changes take effect. Later ones
    /// appear to succeed, but no copy of the disk contains them.
    pub fn schedule_crash(&self, operation_count: u64) {
        self.0.lock().operations_until_crash = Some(operation_count);
    }

    pub fn has_crashed(&self) -> bool {
        self.0.lock().crash_image.is_some()
    }

    /// On a full disk, creating a file or directory and extending a file fail with `StorageFull`.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().image.is_full = is_full;
    }

    /// Sets what `measure_space` returns. Writes neither change it nor fail because of it.
    pub fn set_space(&self, space: DiskSpace) {
        self.0.lock().space = Some(space);
    }

    /// Inverts the byte at `offset`, if the file has one.
    pub fn corrupt_byte(&self, path: &Path, offset: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(path)?;
        state.get_file(inode)?.corrupt_byte(offset as usize);
        Ok(())
    }

    /// Makes the next `failure_count` reads of the block at `offset` fail with `EIO`, unless the whole
    /// block is overwritten first. A write to a part of it reads it, unless the file ends before it.
    pub fn fail_reads(&self, path: &Path, offset: u64, failure_count: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        let block = (state.resolve_path(path)?, offset as usize / DIRECT_IO_ALIGNMENT_BYTES);
        state.image.unreadable_blocks.insert(block, failure_count);
        Ok(())
    }

    /// Makes `open_direct` fall back to `open`.
    pub fn disable_direct_io(&self) {
        self.0.lock().image.lacks_direct_io = true;
    }

    /// Returns the path and length of every file under `directory`, recursively.
    pub fn list_files(&self, directory: &Path) -> io::Result<Vec<(PathBuf, u64)>> {
        let mut files = Vec::new();
        for path in self.list(directory)?.into_iter().map(|name| directory.join(name)) {
            match self.open(&path) {
                Ok(file) => files.push((path, file.get_length()?)),
                Err(_) => files.extend(self.list_files(&path)?),
            }
        }
        Ok(files)
    }

    pub fn get_sync_count(&self) -> u64 {
        self.0.lock().sync_count
    }

    fn open_file(&self, path: &Path, alignment: usize) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(path)?;
        state.get_file(inode)?;
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode, alignment }))
    }
}

fn split_path(path: &Path) -> impl Iterator<Item = String> {
    path.components().filter_map(|component| match component {
        Component::Normal(name) => Some(name.to_string_lossy().into_owned()),
        _ => None,
    })
}

impl DiskState {
    /// Counts one operation toward the scheduled crash.
    fn begin_operation(&mut self) {
        if self.operations_until_crash == Some(0) && self.crash_image.is_none() {
            self.crash_image = Some(self.image.clone());
        }
        self.operations_until_crash =
            self.operations_until_crash.and_then(|count| count.checked_sub(1));
    }

    fn get_file(&mut self, inode: InodeId) -> io::Result<&mut Cached<FileChange>> {
        match &mut self.image.inodes[inode] {
            Inode::File(file) => Ok(file),
            Inode::Directory(_) => Err(ErrorKind::IsADirectory.into()),
        }
    }

    fn get_directory(&mut self, inode: InodeId) -> io::Result<&mut Cached<DirectoryChange>> {
        match &mut self.image.inodes[inode] {
            Inode::Directory(directory) => Ok(directory),
            Inode::File(_) => Err(ErrorKind::NotADirectory.into()),
        }
    }

    fn find_child(&mut self, parent: InodeId, name: &str) -> io::Result<InodeId> {
        let child = self.get_directory(parent)?.get_visible().get(name);
        child.copied().ok_or_else(|| ErrorKind::NotFound.into())
    }

    fn resolve_path(&mut self, path: &Path) -> io::Result<InodeId> {
        split_path(path).try_fold(ROOT, |parent, name| self.find_child(parent, &name))
    }

    fn resolve_parent(&mut self, path: &Path) -> io::Result<(InodeId, String)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(ErrorKind::InvalidInput)?;
        Ok((self.resolve_path(parent)?, name.to_string_lossy().into_owned()))
    }

    fn change_directory(
        &mut self,
        directory: InodeId,
        removed: Option<String>,
        added: Option<(String, InodeId)>,
    ) -> io::Result<()> {
        self.begin_operation();
        self.get_directory(directory)?.apply_change(DirectoryChange { removed, added });
        Ok(())
    }

    fn create_child(&mut self, parent: InodeId, name: String, inode: Inode) -> io::Result<InodeId> {
        if self.image.is_full {
            return Err(ErrorKind::StorageFull.into());
        }
        let child = self.image.inodes.len();
        self.image.inodes.push(inode);
        self.change_directory(parent, None, Some((name, child)))?;
        Ok(child)
    }

    /// Applies `change`, which touches the file up to offset `end`.
    fn change_file(&mut self, inode: InodeId, end: usize, change: FileChange) -> io::Result<()> {
        if self.image.is_full && end > self.get_file(inode)?.get_visible().len() {
            return Err(ErrorKind::StorageFull.into());
        }
        self.begin_operation();
        self.get_file(inode)?.apply_change(change);
        Ok(())
    }

    /// Fails if `range` touches an unreadable block, unless it is a write of that whole block.
    fn access_blocks(
        &mut self,
        inode: InodeId,
        range: Range<usize>,
        is_write: bool,
    ) -> io::Result<()> {
        let length = self.get_file(inode)?.get_visible().len();
        let first = (inode, range.start / DIRECT_IO_ALIGNMENT_BYTES);
        let end = (inode, range.end.div_ceil(DIRECT_IO_ALIGNMENT_BYTES));
        for ((_, index), failure_count) in self.image.unreadable_blocks.range_mut(first..end) {
            let start = index * DIRECT_IO_ALIGNMENT_BYTES;
            if is_write
                && range.start <= start
                && (length <= start || start + DIRECT_IO_ALIGNMENT_BYTES <= range.end)
            {
                *failure_count = 0;
            } else if *failure_count > 0 {
                *failure_count -= 1;
                return Err(io::Error::from_raw_os_error(libc::EIO));
            }
        }
        Ok(())
    }

    fn sync_inode(&mut self, inode: InodeId) {
        self.begin_operation();
        self.sync_count += 1;
        match &mut self.image.inodes[inode] {
            Inode::File(file) => file.sync(),
            Inode::Directory(directory) => directory.sync(),
        }
    }
}

impl FileSystem for SimulatedDisk {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.open_file(path, 1)
    }

    fn open_direct(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let lacks_direct_io = self.0.lock().image.lacks_direct_io;
        self.open_file(path, if lacks_direct_io { 1 } else { DIRECT_IO_ALIGNMENT_BYTES })
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let mut state = self.0.lock();
        let (parent, name) = state.resolve_parent(path)?;
        match state.find_child(parent, &name) {
            Ok(inode) => state.change_file(inode, 0, FileChange::SetLength(0))?,
            Err(_) => drop(state.create_child(parent, name, Inode::File(Cached::new()))?),
        }
        drop(state);
        self.open(path)
    }

    /// A rename between two directories is two changes, which a power loss keeps independently.
    fn rename(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        let (source_parent, source_name) = state.resolve_parent(source)?;
        let (parent, name) = state.resolve_parent(destination)?;
        let added = Some((name, state.find_child(source_parent, &source_name)?));
        if parent == source_parent {
            return state.change_directory(parent, Some(source_name), added);
        }
        state.change_directory(parent, None, added)?;
        state.change_directory(source_parent, Some(source_name), None)
    }

    fn link(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(source)?;
        let (parent, name) = state.resolve_parent(destination)?;
        state.change_directory(parent, None, Some((name, inode)))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        // Like a real recursive removal, this is not atomic.
        for name in self.list(path).unwrap_or_default() {
            self.remove(&path.join(name))?;
        }
        let mut state = self.0.lock();
        let (parent, name) = state.resolve_parent(path)?;
        state.find_child(parent, &name)?;
        state.change_directory(parent, Some(name), None)
    }

    fn get_status(&self, path: &Path) -> io::Result<FileStatus> {
        self.open(path)?.get_status()
    }

    fn list(&self, directory: &Path) -> io::Result<Vec<String>> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(directory)?;
        Ok(state.get_directory(inode)?.get_visible().keys().cloned().collect())
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = split_path(directory).try_fold(ROOT, |parent, name| {
            let child = state.find_child(parent, &name);
            child.or_else(|_| state.create_child(parent, name, Inode::Directory(Cached::new())))
        })?;
        state.get_directory(inode).map(drop)
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(directory)?;
        state.sync_inode(inode);
        Ok(())
    }

    fn lock_directory(&self, directory: &Path) -> io::Result<FileLock> {
        let mut state = self.0.lock();
        let inode = state.resolve_path(directory)?;
        if !state.locked_directories.insert(inode) {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(Box::new(DirectoryLock { disk: self.clone(), inode }))
    }

    fn measure_space(&self, _: &Path) -> io::Result<DiskSpace> {
        let unlimited = DiskSpace { size_bytes: u64::MAX, available_bytes: u64::MAX };
        Ok(self.0.lock().space.unwrap_or(unlimited))
    }

    fn is_native(&self) -> bool {
        false
    }
}

struct DirectoryLock {
    disk: SimulatedDisk,
    inode: InodeId,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        self.disk.0.lock().locked_directories.remove(&self.inode);
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: InodeId,
    alignment: usize,
}

impl SimulatedFile {
    fn check_alignment(&self, offset: u64, length: usize) -> io::Result<usize> {
        let offset = offset as usize;
        let is_aligned = (offset | length).is_multiple_of(self.alignment);
        is_aligned.then_some(offset).ok_or_else(|| ErrorKind::InvalidInput.into())
    }
}

impl File for SimulatedFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let offset = self.check_alignment(offset, buffer.len())?;
        let mut state = self.disk.0.lock();
        state.access_blocks(self.inode, offset..offset + buffer.len(), false)?;
        let contents = state.get_file(self.inode)?.get_visible();
        let bytes = contents.get(offset..).unwrap_or_default().get(..buffer.len());
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let offset = self.check_alignment(offset, bytes.len())?;
        let change = FileChange::Write { offset, bytes: bytes.into() };
        let mut state = self.disk.0.lock();
        state.access_blocks(self.inode, offset..offset + bytes.len(), true)?;
        state.change_file(self.inode, offset + bytes.len(), change)
    }

    fn is_direct(&self) -> bool {
        self.alignment > 1
    }

    fn get_status(&self) -> io::Result<FileStatus> {
        let length = self.disk.0.lock().get_file(self.inode)?.get_visible().len() as u64;
        let id = (0, self.inode as u64);
        Ok(FileStatus { id, length, allocated_bytes: length, modified_at: None })
    }

    fn deallocate_before(&self, end_offset: u64) -> io::Result<()> {
        self.write_at(0, &vec![0; end_offset.min(self.get_length()?) as usize])
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let length = length as usize;
        self.disk.0.lock().change_file(self.inode, length, FileChange::SetLength(length))
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.0.lock().sync_inode(self.inode);
        Ok(())
    }
}
