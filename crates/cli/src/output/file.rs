//! Writes output files atomically, and escapes the cells of CSV ones.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use buttonwood_runtime::Host;
use tempfile::NamedTempFile;

use super::{ProtectedKind, check_overwrite};
use crate::failure::{Failure, IoContext};

/// A file that appears under its name only when it is complete.
pub struct OutputFile<'a> {
    path: &'a Path,
    temporary: NamedTempFile,
}

impl<'a> OutputFile<'a> {
    pub fn create(path: &'a Path) -> Result<Self, Failure> {
        Self::create_replacing(path, None)
    }

    pub fn create_replacing(
        path: &'a Path,
        replaceable_kind: Option<ProtectedKind>,
    ) -> Result<Self, Failure> {
        let action = format!("create {}", path.display());
        if path.metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(io::Error::other("it is not a regular file")).with_action(action);
        }
        check_overwrite(path, replaceable_kind)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        // `File::create` gives the usual permissions; a temporary file's are private.
        let temporary = tempfile::Builder::new().make_in(directory, |path| File::create_new(path));
        Ok(Self { path, temporary: temporary.with_action(action)? })
    }

    pub fn get_file(&self) -> &File {
        self.temporary.as_file()
    }

    pub fn finish_with(self, bytes: &[u8]) -> Result<(), Failure> {
        self.get_file()
            .write_all(bytes)
            .with_action(format_args!("write {}", self.path.display()))?;
        self.finish()
    }

    pub fn finish(self) -> Result<(), Failure> {
        let action = format!("write {}", self.path.display());
        self.get_file().sync_all().with_action(&action)?;
        self.temporary.persist(self.path).with_action(&action)?;
        Host::real().get_file_system().sync_parent_directory(self.path).with_action(&action)
    }
}

pub fn write_file(path: &Path, bytes: &[u8]) -> Result<(), Failure> {
    OutputFile::create(path)?.finish_with(bytes)
}

/// Keeps a spreadsheet from running `text` as a formula, and a terminal from interpreting it.
pub fn escape_cell(text: &str) -> Cow<'_, str> {
    let text = match text.contains(char::is_control) {
        true => Cow::from(text.replace(char::is_control, " ")),
        false => Cow::from(text),
    };
    match text.trim_start().starts_with(['=', '+', '-', '@']) {
        true => format!("'{text}").into(),
        false => text,
    }
}
