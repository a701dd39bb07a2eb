//! [`ArchiveStore`]: the archive's requests to the object store, with their timeouts and checks.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NetworkId, PublicKey};
use buttonwood_runtime::ObjectStore;
use bytes::Bytes;
use tokio::time::timeout;

use crate::catalog::Catalog;
use crate::format::{
    Branch, LOG_DIRECTORY, LogHeader, PREFIX_BYTES, Section, format_log_name, parse_log_name,
    read_record_length,
};

const PROBE_DIRECTORY: &str = "probe";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const LIST_TIMEOUT: Duration = Duration::from_secs(120);
/// A request gets another second for each of these.
const MIN_BYTES_PER_SECOND: u64 = 256 << 10;
/// A store may answer for a lost object with an error for ever. More of those are an outage.
const MAX_UNREADABLE_OBJECTS: usize = 8;
/// Bounds what a damaged length can make a reader download.
pub(crate) const MAX_RECORD_BYTES: u64 = 256 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("the object store failed for {name}: {cause}")]
    Unavailable { name: String, cause: io::Error },
    #[error("the object store lacks {0}")]
    Missing(String),
    #[error("{0} in the object store is damaged, or is not what the archiver wrote")]
    Damaged(String),
    #[error("the archive is of network {0}; give each network its own prefix")]
    OtherNetwork(NetworkId),
    #[error("the object store's answers contradict each other")]
    Inconsistent,
    #[error("another archiver has written {0}")]
    Superseded(String),
    #[error(
        "the archive continues in a recovery under aggregator key {key}, which the deployment's registry lacks; use \
         the deployment that accepted that loss; only if it was a rehearsal, stop its archiver and delete \
         archiver/{prefix} and then the object archiver/{marker}"
    )]
    UnknownRecovery { key: PublicKey, prefix: String, marker: String },
    #[error(
        "the archive's branch archiver/{prefix} has no marker, and may hold the newest cut; if it is of the last \
         recovery that this deployment accepted, create the object archiver/{marker} with any contents; only if it \
         was a rehearsal, stop its archiver and delete archiver/{prefix}"
    )]
    MissingMarker { prefix: String, marker: String },
    #[error("cannot write what was read from the archive: {0}")]
    Output(io::Error),
}

/// What the log objects say about the archive.
#[derive(PartialEq, Eq)]
pub(crate) struct LoadedCatalog {
    pub catalog: Catalog,
    /// The number after the last log object, intact or not.
    pub next_object: u64,
    /// Whether an intact object follows one that is missing or damaged.
    pub has_gap: bool,
    /// Whether it was read from the newest objects, none of which seemed missing or damaged.
    pub is_intact: bool,
    /// The first object from which the catalog was read.
    pub catalog_object: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct ArchiveStore {
    store: Arc<dyn ObjectStore>,
    pub network: NetworkId,
    /// Whether an object for which the store answers with errors counts as lost.
    pub skips_unreadable_objects: bool,
}

async fn run_request<T>(
    name: &str,
    limit: Duration,
    request: impl Future<Output = io::Result<T>>,
) -> Result<T, ArchiveError> {
    let result = timeout(limit, request).await.unwrap_or_else(|_| Err(ErrorKind::TimedOut.into()));
    result.map_err(|cause| match cause.kind() {
        ErrorKind::NotFound => ArchiveError::Missing(name.to_owned()),
        ErrorKind::UnexpectedEof => ArchiveError::Damaged(name.to_owned()),
        _ => ArchiveError::Unavailable { name: name.to_owned(), cause },
    })
}

fn compute_timeout(byte_count: u64) -> Duration {
    REQUEST_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND)
}

/// Turns the error of an object that is missing or damaged into `None`.
fn ignore_damage<T>(result: Result<T, ArchiveError>) -> Result<Option<T>, ArchiveError> {
    match result {
        Err(ArchiveError::Missing(_) | ArchiveError::Damaged(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl ArchiveStore {
    pub fn new(store: Arc<dyn ObjectStore>, network: NetworkId) -> Self {
        Self { store, network, skips_unreadable_objects: true }
    }

    pub async fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        let limit = compute_timeout(range.end - range.start);
        run_request(name, limit, self.store.read_range(name, range)).await
    }

    pub async fn create_object(&self, name: &str, contents: Bytes) -> Result<(), ArchiveError> {
        let limit = compute_timeout(contents.len() as u64);
        run_request(name, limit, self.store.create_object(name, contents)).await
    }

    /// Succeeds only once the store has returned exactly `contents` for `name`.
    pub async fn write_object(&self, name: &str, contents: Bytes) -> Result<(), ArchiveError> {
        self.create_object(name, contents.clone()).await?;
        let is_equal = self.read_range(name, 0..contents.len() as u64).await? == contents;
        is_equal.then_some(()).ok_or_else(|| ArchiveError::Damaged(name.to_owned()))
    }

    pub async fn write_marker(&self, branch: Branch) -> Result<(), ArchiveError> {
        let name = branch.format_marker_name();
        match self.write_object(&name, name.clone().into()).await {
            // Only its name is ever read.
            Err(ArchiveError::Damaged(_)) => Ok(()),
            result => result,
        }
    }

    pub async fn delete_object(&self, name: &str) -> Result<(), ArchiveError> {
        run_request(name, REQUEST_TIMEOUT, self.store.delete_object(name)).await
    }

    /// Returns the length of each object in `directory`.
    pub async fn list_objects(
        &self,
        directory: &str,
    ) -> Result<BTreeMap<String, u64>, ArchiveError> {
        run_request(directory, LIST_TIMEOUT, self.store.list_objects(directory)).await
    }

    /// In ascending order.
    pub async fn list_log_numbers(&self) -> Result<Vec<u64>, ArchiveError> {
        let names = self.list_objects(LOG_DIRECTORY).await?;
        Ok(names.keys().filter_map(|name| parse_log_name(name)).collect())
    }

    /// Also returns the offset of the object's first section.
    pub async fn read_log_header(&self, number: u64) -> Result<(LogHeader, u64), ArchiveError> {
        let name = format_log_name(number);
        let report_damage = || ArchiveError::Damaged(name.clone());
        let length = read_record_length(&self.read_range(&name, 0..PREFIX_BYTES).await?);
        let length = length.filter(|it| *it <= MAX_RECORD_BYTES).ok_or_else(report_damage)?;
        match LogHeader::decode_record(&self.read_range(&name, 0..length).await?) {
            Some(header) if header.network != self.network => {
                Err(ArchiveError::OtherNetwork(header.network))
            }
            Some(header) if header.number == number => Ok((header, length)),
            _ => Err(report_damage()),
        }
    }

    /// Returns the sections for which `is_needed` holds, with `None` for a damaged one.
    pub async fn read_sections(
        &self,
        header: &LogHeader,
        record_length: u64,
        is_needed: impl Fn(&Section) -> bool,
    ) -> Result<Vec<Option<(GroupId, Bytes)>>, ArchiveError> {
        let sections = header.locate_sections(record_length);
        let sections = Vec::from_iter(sections.filter(|(section, _)| is_needed(section)));
        let (Some((_, first)), Some((_, last))) = (sections.first(), sections.last()) else {
            return Ok(Vec::new());
        };
        let bytes = self.read_range(&format_log_name(header.number), first.start..last.end).await?;
        Ok(Vec::from_iter(sections.iter().map(|(section, range)| {
            let bytes = bytes
                .slice((range.start - first.start) as usize..(range.end - first.start) as usize);
            section.has_contents(&bytes).then_some((section.group, bytes))
        })))
    }

    /// With `is_unconfirmed`, a damaged section counts as damage of the header, whose catalog relies on it.
    async fn read_catalog_object(
        &self,
        number: u64,
        is_unconfirmed: bool,
    ) -> Result<LogHeader, ArchiveError> {
        let (header, record_length) = self.read_log_header(number).await?;
        let sections = self.read_sections(&header, record_length, |_| is_unconfirmed).await?;
        let is_intact = !sections.contains(&None);
        is_intact.then_some(header).ok_or_else(|| ArchiveError::Damaged(format_log_name(number)))
    }

    /// As [`Self::load_catalog`], for a writer. Its next object replaces the catalog, so a store that only
    /// misreads or hides objects for a while must not pass for one that has lost them.
    pub async fn load_confirmed_catalog(&self, random: u64) -> Result<LoadedCatalog, ArchiveError> {
        let loaded = self.load_catalog().await?;
        if loaded.is_intact {
            return Ok(loaded);
        }
        self.probe_store(random).await?;
        let repeated = self.load_catalog().await?;
        self.probe_store(!random).await?;
        (repeated == loaded).then_some(loaded).ok_or(ArchiveError::Inconsistent)
    }

    /// Succeeds if the store returns and lists a new object.
    pub async fn probe_store(&self, id: u64) -> Result<(), ArchiveError> {
        let name = format!("{PROBE_DIRECTORY}/{id:016x}");
        let probe = async {
            self.write_object(&name, name.clone().into()).await?;
            let is_listed = self.list_objects(PROBE_DIRECTORY).await?.contains_key(&name);
            is_listed.then_some(()).ok_or(ArchiveError::Inconsistent)
        };
        let result = probe.await;
        // The expiry reports a store that refuses deletions.
        _ = self.delete_object(&name).await;
        result
    }

    /// Reads the newest whole catalog and the changes after it. If every whole one is lost, the changes remain.
    pub async fn load_catalog(&self) -> Result<LoadedCatalog, ArchiveError> {
        let numbers = self.list_log_numbers().await?;
        let next_object = numbers.last().map_or(0, |number| number + 1);
        let (mut headers, mut failure_count, mut has_whole_catalog) = (Vec::new(), 0, false);
        for &number in numbers.iter().rev() {
            // The writer of an intact object has read back each earlier one on which its catalog relies.
            let is_unconfirmed = headers.is_empty();
            let header = match ignore_damage(self.read_catalog_object(number, is_unconfirmed).await)
            {
                Err(ArchiveError::Unavailable { .. })
                    if self.skips_unreadable_objects && failure_count < MAX_UNREADABLE_OBJECTS =>
                {
                    failure_count += 1;
                    None
                }
                result => result?,
            };
            let Some(header) = header else { continue };
            headers.push((number, header.catalog));
            has_whole_catalog = header.has_whole_catalog;
            if has_whole_catalog {
                break;
            }
        }
        let (catalog_object, intact_count) = (headers.last().map(|it| it.0), headers.len() as u64);
        let has_gap = headers.first().zip(catalog_object).is_some_and(|((last, _), first)| {
            !has_whole_catalog || last - first + 1 != intact_count
        });
        let read_numbers = catalog_object.unwrap_or(next_object)..next_object;
        let is_intact = has_whole_catalog && next_object - read_numbers.start == intact_count;
        let mut catalog = Catalog::default();
        headers.into_iter().rev().for_each(|(_, changes)| catalog.apply_changes(changes));
        if !has_whole_catalog {
            catalog.first_object = next_object;
        }
        if !is_intact {
            // An object that could not be read may still have any group's last entries.
            for group in Vec::from_iter(catalog.tails.keys().copied()) {
                catalog.extend_run(group, read_numbers.clone(), 1);
            }
        }
        Ok(LoadedCatalog { catalog, next_object, has_gap, is_intact, catalog_object })
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_runtime::BoxFuture;
    use buttonwood_runtime::simulation::SimulatedObjectStore;

    use super::*;
    use crate::format::encode_record;

    /// Fails each read of log object 1.
    struct FailingStore(SimulatedObjectStore);

    impl ObjectStore for FailingStore {
        fn create_object(&self, name: &str, contents: Bytes) -> BoxFuture<'static, io::Result<()>> {
            self.0.create_object(name, contents)
        }

        fn read_range(
            &self,
            name: &str,
            range: Range<u64>,
        ) -> BoxFuture<'static, io::Result<Bytes>> {
            match name == format_log_name(1) {
                true => Box::pin(std::future::ready(Err(ErrorKind::ConnectionReset.into()))),
                false => self.0.read_range(name, range),
            }
        }

        fn list_objects(
            &self,
            directory: &str,
        ) -> BoxFuture<'static, io::Result<BTreeMap<String, u64>>> {
            self.0.list_objects(directory)
        }
    }

    #[tokio::test]
    async fn an_object_that_fails_for_ever_is_a_gap_and_no_outage() {
        let network = NetworkId([1; 32]);
        let store = ArchiveStore::new(Arc::new(FailingStore(Default::default())), network);
        for number in 0..3 {
            let (catalog, sections) = Default::default();
            let header =
                LogHeader { network, number, has_whole_catalog: number == 0, catalog, sections };
            _ = store.write_object(&format_log_name(number), encode_record(&header).into()).await;
        }
        let loaded = store.load_confirmed_catalog(7).await.unwrap();
        assert_eq!((loaded.catalog_object, loaded.next_object, loaded.has_gap), (Some(0), 3, true));
    }

    #[tokio::test]
    async fn the_catalog_of_a_last_object_with_a_damaged_section_is_not_believed() {
        let (network, entries) = (NetworkId([1; 32]), [7; 16]);
        let store = ArchiveStore::new(Arc::new(SimulatedObjectStore::default()), network);
        for (number, stored_entries) in (0..).zip([&entries[..], &[8; 16], &entries[1..]]) {
            let header = LogHeader {
                network,
                number,
                has_whole_catalog: true,
                catalog: Catalog::default(),
                sections: vec![Section::new(GroupId::Aggregator, 1, &entries)],
            };
            let bytes = [&encode_record(&header), stored_entries].concat();
            store.write_object(&format_log_name(number), bytes.into()).await.unwrap();
            let loaded = store.load_confirmed_catalog(7).await.unwrap();
            assert_eq!((loaded.catalog_object, loaded.next_object), (Some(0), number + 1));
        }
    }
}
