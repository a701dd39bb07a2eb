//! A file system whose syncs do not return while a marker file exists.

use std::io;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_runtime::{File, FileLock, FileStatus, FileSystem, Host};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) fn get_stall_marker_path(config_path: &Path) -> PathBuf {
    config_path.with_extension("stalled")
}

pub(super) fn add_stalling_disk(host: Host, config_path: &Path) -> Host {
    let (inner, marker_path) = (host.get_file_system().clone(), get_stall_marker_path(config_path));
    host.with_file_system(Arc::new(Stalling { inner, marker_path: marker_path.into() }))
}

struct Stalling<T: ?Sized> {
    inner: Arc<T>,
    marker_path: Arc<Path>,
}

impl<T: ?Sized> Stalling<T> {
    fn wait_for_disk(&self) -> &T {
        while self.marker_path.exists() {
            std::thread::sleep(POLL_INTERVAL);
        }
        &self.inner
    }

    fn wrap_file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Stalling { inner, marker_path: self.marker_path.clone() })
    }
}

macro_rules! delegate_methods {
    ($($name:ident($($parameter:ident: $type:ty),*) -> $output:ty;)*) => {$(
        fn $name(&self, $($parameter: $type),*) -> $output {
            self.inner.$name($($parameter),*)
        }
    )*};
}

impl File for Stalling<dyn File> {
    fn sync(&self) -> io::Result<()> {
        self.wait_for_disk().sync()
    }

    delegate_methods! {
        read_at(offset: u64, buffer: &mut [u8]) -> io::Result<()>;
        write_at(offset: u64, bytes: &[u8]) -> io::Result<()>;
        get_status() -> io::Result<FileStatus>;
        is_direct() -> bool;
        set_length(length: u64) -> io::Result<()>;
        deallocate_before(end_offset: u64) -> io::Result<()>;
        evict_from_cache(end_offset: NonZeroU64) -> io::Result<()>;
    }
}

impl FileSystem for Stalling<dyn FileSystem> {
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.open(path)?))
    }

    fn open_direct(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.open_direct(path)?))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.create(path)?))
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.wait_for_disk().sync_directory(directory)
    }

    delegate_methods! {
        rename(source: &Path, destination: &Path) -> io::Result<()>;
        link(source: &Path, destination: &Path) -> io::Result<()>;
        remove(path: &Path) -> io::Result<()>;
        get_status(path: &Path) -> io::Result<FileStatus>;
        list(directory: &Path) -> io::Result<Vec<String>>;
        create_directory(directory: &Path) -> io::Result<()>;
        lock_directory(directory: &Path) -> io::Result<FileLock>;
        is_native() -> bool;
        measure_space(path: &Path) -> io::Result<buttonwood_runtime::DiskSpace>;
    }
}
