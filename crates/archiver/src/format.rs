//! The names and bytes of the archive's objects. No IO.
//!
//! An object starts with a *record*: [`MAGIC`], a `u64` length, a checksum, and a Borsh value of that
//! length. A log object's sections follow it, so that one group can be read without the others.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{GroupId, NetworkId, NodeId, PublicKey, decode, encode};
use buttonwood_replication::{BackupChunk, LogPosition};
use xxhash_rust::xxh3::xxh3_128;

use crate::catalog::{Catalog, RunGaps};

/// Its last byte is the format's version.
const MAGIC: [u8; 8] = *b"bw-arch1";
pub(crate) const PREFIX_BYTES: u64 = 32;
pub(crate) const LOG_DIRECTORY: &str = "log";
pub(crate) const BASE_DIRECTORY: &str = "base";
pub(crate) const RECENT_DIRECTORY: &str = "recent";
pub(crate) const BRANCH_DIRECTORY: &str = "branches";
/// Stands for the parent in the marker of a child of the root.
const ROOT_NAME: &str = "root";

#[derive(BorshSerialize, BorshDeserialize)]
struct RecordPrefix {
    magic: [u8; 8],
    length: u64,
    checksum: u128,
}

/// Consecutive entries of one run.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Section {
    pub group: GroupId,
    pub run_id: u64,
    pub byte_count: u32,
    checksum: u128,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogHeader {
    pub network: NetworkId,
    pub number: u64,
    pub has_whole_catalog: bool,
    pub catalog: Catalog,
    pub sections: Vec<Section>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BasePart {
    pub base_id: u64,
    pub index: u32,
    pub chunks: Vec<BackupChunk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PartName {
    pub group: GroupId,
    pub first_object: u64,
    pub base_id: u64,
    pub index: u32,
}

impl PartName {
    pub fn format(&self) -> String {
        let Self { group, first_object, base_id, index } = self;
        format!("{BASE_DIRECTORY}/{group}-{first_object:020}-{base_id:020}-{index:06}")
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(BASE_DIRECTORY)?.strip_prefix('/')?.rsplitn(4, '-');
        let parsed = Self {
            index: fields.next()?.parse().ok()?,
            base_id: fields.next()?.parse().ok()?,
            first_object: fields.next()?.parse().ok()?,
            group: format!("{}-replica-0", fields.next()?).parse::<NodeId>().ok()?.get_group()?,
        };
        (parsed.format() == name).then_some(parsed)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecentObject {
    pub sections: Vec<RecentSection>,
}

/// The entries of one run after `start`, up to `end`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RecentSection {
    pub group: GroupId,
    pub run_id: u64,
    pub start: LogPosition,
    pub end: LogPosition,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RecentName {
    /// The one that gets the same entries.
    pub log_object: u64,
    pub index: u64,
}

impl RecentName {
    pub fn format(&self) -> String {
        format!("{RECENT_DIRECTORY}/{:020}-{:020}", self.log_object, self.index)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let fields = name.strip_prefix(RECENT_DIRECTORY)?.strip_prefix('/')?.split_once('-')?;
        let parsed = Self { log_object: parse_number(fields.0)?, index: parse_number(fields.1)? };
        (parsed.format() == name).then_some(parsed)
    }
}

/// The bound leaves room for arithmetic on numbers.
fn parse_number(text: &str) -> Option<u64> {
    text.parse().ok().filter(|number| *number < u64::MAX / 2)
}

/// The objects of one history of the aggregator. Its marker's name holds all of this, so it has no contents to damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Branch {
    /// Earlier log objects, and the bases that begin in them, are the parent's.
    pub first_object: u64,
    pub history_id: u64,
    /// `None` is the root.
    pub parent_history_id: Option<u64>,
    /// The one under which the history ran when the branch was created.
    pub aggregator_key: PublicKey,
}

impl Branch {
    pub fn format_prefix(&self) -> String {
        format!("history-{:020}/", self.history_id)
    }

    /// Returns the history id and the object number of `name`, if it is a log object of a branch.
    pub fn parse_log_name(name: &str) -> Option<(u64, u64)> {
        let (history_id, name) = name.strip_prefix("history-")?.split_once('/')?;
        Some((history_id.parse().ok()?, parse_log_name(name)?))
    }

    pub fn format_marker_name(&self) -> String {
        let Self { first_object, history_id, parent_history_id, aggregator_key } = self;
        let parent = parent_history_id.map_or(ROOT_NAME.to_owned(), |id| format!("{id:020}"));
        format!("{BRANCH_DIRECTORY}/{first_object:020}-{history_id:020}-{parent}-{aggregator_key}")
    }

    pub fn parse_marker_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(BRANCH_DIRECTORY)?.strip_prefix('/')?.splitn(4, '-');
        let parsed = Self {
            first_object: parse_number(fields.next()?)?,
            history_id: fields.next()?.parse().ok()?,
            parent_history_id: fields.next()?.parse().ok(),
            aggregator_key: fields.next()?.parse().ok()?,
        };
        (parsed.format_marker_name() == name).then_some(parsed)
    }
}

/// Returns the number of the log object that `name` is, begins in or precedes.
pub(crate) fn parse_object_number(name: &str) -> Option<u64> {
    parse_log_name(name)
        .or_else(|| Some(PartName::parse(name)?.first_object))
        .or_else(|| Some(RecentName::parse(name)?.log_object))
}

pub(crate) fn format_log_name(number: u64) -> String {
    format!("{LOG_DIRECTORY}/{number:020}")
}

pub(crate) fn parse_log_name(name: &str) -> Option<u64> {
    let number = parse_number(name.strip_prefix(LOG_DIRECTORY)?.strip_prefix('/')?)?;
    (format_log_name(number) == name).then_some(number)
}

pub(crate) fn encode_record(value: &impl BorshSerialize) -> Vec<u8> {
    let body = encode(value);
    let prefix =
        RecordPrefix { magic: MAGIC, length: body.len() as u64, checksum: xxh3_128(&body) };
    [encode(&prefix), body].concat()
}

/// Returns the length of the record that starts with `bytes`.
pub(crate) fn read_record_length(mut bytes: &[u8]) -> Option<u64> {
    let prefix = RecordPrefix::deserialize(&mut bytes).ok().filter(|it| it.magic == MAGIC)?;
    prefix.length.checked_add(PREFIX_BYTES)
}

/// Returns `None` unless `bytes` are exactly one intact record.
pub(crate) fn decode_record<T: BorshDeserialize>(mut bytes: &[u8]) -> Option<T> {
    let RecordPrefix { magic, length, checksum } = RecordPrefix::deserialize(&mut bytes).ok()?;
    let is_intact = magic == MAGIC && length == bytes.len() as u64 && checksum == xxh3_128(bytes);
    is_intact.then(|| decode(bytes).ok())?
}

impl Section {
    pub fn new(group: GroupId, run_id: u64, bytes: &[u8]) -> Self {
        let byte_count = bytes.len().try_into().expect("the pending bytes are bounded");
        Self { group, run_id, byte_count, checksum: xxh3_128(bytes) }
    }

    pub fn has_contents(&self, bytes: &[u8]) -> bool {
        self.checksum == xxh3_128(bytes)
    }
}

/// The record of a log object whose catalog has gaps. Any other has only the header.
#[derive(BorshSerialize, BorshDeserialize)]
struct LogHeaderWithGaps(LogHeader, RunGaps);

impl LogHeader {
    pub fn encode_record(&self) -> Vec<u8> {
        match self.catalog.gaps.is_empty() {
            true => encode_record(self),
            false => encode_record(&LogHeaderWithGaps(self.clone(), self.catalog.gaps.clone())),
        }
    }

    /// Returns `None` unless `bytes` are exactly one intact record.
    pub fn decode_record(bytes: &[u8]) -> Option<Self> {
        decode_record(bytes).or_else(|| {
            let LogHeaderWithGaps(header, gaps) = decode_record(bytes)?;
            Some(Self { catalog: Catalog { gaps, ..header.catalog }, ..header })
        })
    }

    /// Iterates over the sections with their ranges in the object, whose record has `record_length` bytes.
    pub fn locate_sections(
        &self,
        record_length: u64,
    ) -> impl Iterator<Item = (&Section, Range<u64>)> {
        self.sections.iter().scan(record_length, |offset, section| {
            let start = std::mem::replace(offset, offset.saturating_add(section.byte_count.into()));
            Some((section, start..*offset))
        })
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::ChainId;

    use super::*;

    #[test]
    fn only_the_archivers_own_names_are_parsed() {
        for group in [GroupId::Aggregator, GroupId::Chain(ChainId(17))] {
            let name = PartName { group, first_object: 5, base_id: u64::MAX, index: 3 };
            assert_eq!(PartName::parse(&name.format()), Some(name));
            assert_eq!(PartName::parse(&format!("{}.copy", name.format())), None);
        }
        assert_eq!(parse_log_name(&format_log_name(7)), Some(7));
        assert_eq!(parse_log_name("log/7"), None);
    }

    #[test]
    fn every_flipped_or_missing_byte_of_a_record_is_detected() {
        let record = encode_record(&"value".to_owned());
        assert_eq!(read_record_length(&record[..PREFIX_BYTES as usize]), Some(record.len() as u64));
        assert_eq!(decode_record::<String>(&record).unwrap(), "value");
        for index in 0..record.len() {
            let mut damaged = record.clone();
            damaged[index] ^= 1;
            assert_eq!(decode_record::<String>(&damaged), None);
            assert_eq!(decode_record::<String>(&record[..index]), None);
        }
    }
}
