//! [`TrialObjects`]: the history objects that a trial restore reads, from backups or else from the group's store.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use buttonwood_runtime::{BoxFuture, ObjectStore};
use buttonwood_storage::ColdError;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{BackupError, ObjectDirectory};

#[derive(Clone)]
pub struct TrialObjects {
    directories: Vec<ObjectDirectory>,
    store: Option<Arc<dyn ObjectStore>>,
    /// A trial's own runtime has no sockets, and ends before the store's connections do.
    runtime: Handle,
    /// The object of the last read from the store, unless the store has answered that read.
    unanswered_read: Arc<Mutex<Option<(String, String)>>>,
}

fn is_lost(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
}

impl TrialObjects {
    pub fn new(directories: Vec<ObjectDirectory>, store: Option<Arc<dyn ObjectStore>>) -> Self {
        Self { directories, store, runtime: Handle::current(), unanswered_read: Arc::default() }
    }

    /// Fails if the store, and not the copy, may have failed the trial.
    pub fn check_store(&self) -> Result<(), BackupError> {
        let read = self.unanswered_read.lock().take();
        read.map_or(Ok(()), |(name, cause)| Err(ColdError::Unavailable { name, cause }.into()))
    }

    async fn read_from_any(self, name: String, range: Range<u64>) -> io::Result<Bytes> {
        for directory in &self.directories {
            match directory.read_range(&name, range.clone()).await {
                Err(error) if is_lost(&error) => {}
                result => return result,
            }
        }
        let store = self.store.ok_or(ErrorKind::NotFound)?;
        // The caller's timeout drops this future.
        *self.unanswered_read.lock() = Some((name.clone(), "no answer".to_owned()));
        let object = name.clone();
        let read = self.runtime.spawn(async move { store.read_range(&object, range).await });
        let result = read.await?;
        let failure = result.as_ref().err().filter(|error| !is_lost(error));
        *self.unanswered_read.lock() = failure.map(|error| (name, error.to_string()));
        result
    }
}

impl ObjectStore for TrialObjects {
    fn create_object(&self, _: &str, _: Bytes) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(std::future::ready(Err(ErrorKind::ReadOnlyFilesystem.into())))
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        Box::pin(self.clone().read_from_any(name.to_owned(), range))
    }
}
