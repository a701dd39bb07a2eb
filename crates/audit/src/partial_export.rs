//! [`PartialExport`]: an export file that is being written, and that a later run continues.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use buttonwood_client::Client;
use buttonwood_protocol::{ChainId, Height, RegistryVersion};
use buttonwood_runtime::{Host, LockedFile};

use crate::download::Download;
use crate::export::Frame;
use crate::{DownloadError, ExportError, ExportHeader, ExportReader, ExportWriter};

const BUFFER_BYTES: usize = 256 << 10;

/// The bytes are in `PATH.partial` until [`Self::finish`].
pub struct PartialExport {
    path: PathBuf,
    partial_path: PathBuf,
    file: LockedFile,
    pub last_height: Height,
    pub registry_version: RegistryVersion,
    /// How many epochs an earlier run had written.
    pub reused_epoch_count: u64,
}

fn open_partial_file(path: &Path) -> io::Result<(PathBuf, File)> {
    let mut partial_path = path.to_owned();
    partial_path.as_mut_os_string().push(".partial");
    let mut options = File::options();
    let file = options.read(true).write(true).create(true).open(&partial_path)?;
    Ok((partial_path, file))
}

impl PartialExport {
    /// Writes the epochs after `base_height`, up to `last_height` or the latest. `observe_progress`
    /// gets the written height and the last one.
    pub async fn download(
        client: &Client,
        chain: ChainId,
        (base_height, last_height): (Height, Option<Height>),
        path: &Path,
        mut observe_progress: impl FnMut(Height, Height),
    ) -> Result<Self, DownloadError> {
        if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(io::Error::other("it is not a regular file").into());
        }
        let (mut download, header) =
            Download::start(client, chain, base_height, last_height).await?;
        let (partial_path, file) = open_partial_file(path)?;
        let file = LockedFile::try_lock(file).map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => io::Error::other("another process is writing it"),
            _ => error,
        })?;

        let (reused_epoch_count, reused_bytes) = measure_reusable_prefix(&file, &header)?;
        file.set_len(reused_bytes)?;
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, &*file);
        output.rewind()?;
        let mut writer = ExportWriter::new(output, &header)?;
        writer.output.seek(SeekFrom::End(0))?;
        download.fetched_height.0 += reused_epoch_count;
        let last_height = header.last_height;
        let registry_version = RegistryVersion(header.origin.registry_entries.len() as u32);
        drop(header);
        download.write_epochs(writer, |height| observe_progress(height, last_height)).await?;
        Ok(Self {
            path: path.to_owned(),
            partial_path,
            file,
            last_height,
            registry_version,
            reused_epoch_count,
        })
    }

    /// Syncs the file, and gives it its name.
    pub fn finish(&self) -> io::Result<()> {
        self.file.sync_all()?;
        fs::rename(&self.partial_path, &self.path)?;
        Host::real().get_file_system().sync_parent_directory(&self.path)
    }
}

/// Returns the count and the end offset of the intact epochs that an export with `header` starts
/// with. If the count is not 0, the file's header has the same length as `header`.
fn measure_reusable_prefix(file: &File, header: &ExportHeader) -> io::Result<(u64, u64)> {
    let mut input = BufReader::with_capacity(BUFFER_BYTES, file);
    let is_reusable = match ExportReader::open(&mut input) {
        Ok((_, old)) => old.base_height == header.base_height && old.origin == header.origin,
        Err(ExportError::Io(error)) => return Err(error),
        Err(_) => false,
    };
    let (mut epoch_count, mut end_offset) = (0, 0);
    while is_reusable
        && epoch_count < header.last_height.0 - header.base_height.0
        && Frame::read(&mut input)?.is_some_and(|frame| frame.verify_checksum().is_ok())
    {
        (epoch_count, end_offset) = (epoch_count + 1, input.stream_position()?);
    }
    Ok((epoch_count, end_offset))
}
