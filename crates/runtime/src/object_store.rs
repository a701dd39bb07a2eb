//! [`ObjectStore`]: a replica's access to the immutable objects of its group.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::BoxFuture;

/// Names are relative to the group's prefix. The caller sets each timeout, and verifies what it reads.
pub trait ObjectStore: Send + Sync {
    /// Stores `contents` durably, unless an object has that name. It never replaces one.
    fn create_object(&self, name: &str, contents: Bytes) -> BoxFuture<'static, io::Result<()>>;
    /// Fails with `NotFound` if the store has no such object, and with `UnexpectedEof` if the object
    /// ends before `range`.
    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>>;

    /// Returns the name and length of each object whose name starts with `directory` and a slash.
    /// An empty `directory` lists every object.
    fn list_objects(
        &self,
        _directory: &str,
    ) -> BoxFuture<'static, io::Result<BTreeMap<String, u64>>> {
        Box::pin(std::future::ready(Err(io::ErrorKind::Unsupported.into())))
    }

    /// Also succeeds if the store has no such object. Only the archiver deletes.
    fn delete_object(&self, _name: &str) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(std::future::ready(Err(io::ErrorKind::Unsupported.into())))
    }
}
