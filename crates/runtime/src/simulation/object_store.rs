//! An object store in memory, which can be slow, down, full or wrong.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::sleep;

use crate::{BoxFuture, ObjectStore};

/// A request takes this long in each direction.
const NETWORK_DELAY: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectStoreFault {
    /// Each request takes this much longer.
    Slow(Duration),
    RefusesConnections,
    NeverResponds,
    Full,
    /// It acknowledges a write without storing it.
    LosesWrites,
    /// It stores a write, and reports a failure.
    LosesAcknowledgements,
    CorruptsWrites,
    TruncatesWrites,
    CorruptsReads,
    /// It reports every object as missing.
    HidesObjects,
}

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Vec<u8>>,
    fault: Option<ObjectStoreFault>,
    request_count: u64,
}

/// Clones share the objects and the fault.
#[derive(Clone, Default)]
pub struct SimulatedObjectStore {
    state: Arc<Mutex<State>>,
    prefix: String,
}

impl SimulatedObjectStore {
    pub fn with_prefix(self, prefix: String) -> Self {
        Self { prefix, ..self }
    }

    pub fn set_fault(&self, fault: Option<ObjectStoreFault>) {
        self.state.lock().fault = fault;
    }

    /// The names include their prefixes.
    pub fn lock_objects(&self) -> MappedMutexGuard<'_, BTreeMap<String, Vec<u8>>> {
        MutexGuard::map(self.state.lock(), |state| &mut state.objects)
    }

    /// Counts the requests that have been sent.
    pub fn get_request_count(&self) -> u64 {
        self.state.lock().request_count
    }

    fn run_request<T: Send + 'static>(
        &self,
        name: &str,
        handle: impl FnOnce(&mut State, String) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (state, name) = (self.state.clone(), format!("{}{name}", self.prefix));
        Box::pin(async move {
            state.lock().request_count += 1;
            sleep(NETWORK_DELAY).await;
            let fault = state.lock().fault;
            match fault {
                Some(ObjectStoreFault::Slow(delay)) => sleep(delay).await,
                Some(ObjectStoreFault::NeverResponds) => std::future::pending().await,
                Some(ObjectStoreFault::RefusesConnections) => {
                    return Err(ErrorKind::ConnectionRefused.into());
                }
                _ => {}
            }
            let result = handle(&mut state.lock(), name);
            sleep(NETWORK_DELAY).await;
            result
        })
    }
}

/// Reads and writes use different masks. A read that undid a write's corruption would verify an
/// object that the store does not have, which amounts to losing it later.
fn flip_middle_bits(bytes: &mut [u8], mask: u8) {
    if let Some(byte) = bytes.get_mut(bytes.len() / 2) {
        *byte ^= mask;
    }
}

impl ObjectStore for SimulatedObjectStore {
    fn create_object(&self, name: &str, contents: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.run_request(name, move |state, name| {
            let mut contents = contents.to_vec();
            match state.fault {
                Some(ObjectStoreFault::Full) => return Err(ErrorKind::StorageFull.into()),
                Some(ObjectStoreFault::LosesWrites) => return Ok(()),
                Some(ObjectStoreFault::CorruptsWrites) => flip_middle_bits(&mut contents, 0x0f),
                Some(ObjectStoreFault::TruncatesWrites) => _ = contents.pop(),
                _ => {}
            }
            state.objects.entry(name).or_insert(contents);
            match state.fault {
                Some(ObjectStoreFault::LosesAcknowledgements) => {
                    Err(ErrorKind::ConnectionReset.into())
                }
                _ => Ok(()),
            }
        })
    }

    fn read_range(&self, name: &str, range: Range<u64>) -> BoxFuture<'static, io::Result<Bytes>> {
        self.run_request(name, move |state, name| {
            let is_hidden = state.fault == Some(ObjectStoreFault::HidesObjects);
            let object = state.objects.get(&name).filter(|_| !is_hidden);
            let bytes = object.ok_or(ErrorKind::NotFound)?;
            let bytes = bytes.get(range.start as usize..range.end as usize);
            let mut bytes = bytes.ok_or(ErrorKind::UnexpectedEof)?.to_vec();
            if state.fault == Some(ObjectStoreFault::CorruptsReads) {
                flip_middle_bits(&mut bytes, 0xf0);
            }
            Ok(bytes.into())
        })
    }

    fn list_objects(
        &self,
        directory: &str,
    ) -> BoxFuture<'static, io::Result<BTreeMap<String, u64>>> {
        let prefix_length = self.prefix.len();
        self.run_request(format!("{directory}/").trim_start_matches('/'), move |state, start| {
            let is_hidden = state.fault == Some(ObjectStoreFault::HidesObjects);
            let objects =
                state.objects.iter().filter(|(it, _)| it.starts_with(&start) && !is_hidden);
            Ok(objects
                .map(|(it, bytes)| (it[prefix_length..].to_owned(), bytes.len() as u64))
                .collect())
        })
    }

    fn delete_object(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.run_request(name, |state, name| {
            state.objects.remove(&name);
            Ok(())
        })
    }
}
