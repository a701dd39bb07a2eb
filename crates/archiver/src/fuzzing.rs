//! The decoders of the archive and of its streams, as an entry point for fuzz targets.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::GroupId;
use buttonwood_replication::{BackupEditor, TailBatch, TailRequest};

use crate::ArchiveStatus;
use crate::catalog::Catalog;
use crate::expiry::plan_expiry;
use crate::format::{
    BasePart, Branch, LogHeader, PartName, RecentName, format_log_name, parse_log_name,
    read_record_length,
};

/// Anything that the archiver or a reader decodes, after its checksum.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ArchiveInput(Input);

#[derive(BorshSerialize, BorshDeserialize)]
enum Input {
    LogHeader {
        header: LogHeader,
        listing: BTreeMap<String, u32>,
    },
    Base {
        part: BasePart,
        section: Vec<u8>,
        batch: TailBatch,
    },
    Record(Vec<u8>),
    Request(TailRequest),
    Status(ArchiveStatus),
    Changes {
        catalog: Catalog,
        changes: Catalog,
        run_id: u64,
    },
    /// Bytes replace those of a valid name from an offset on.
    Name {
        group: GroupId,
        numbers: (u64, u64, u32),
        offset: u8,
        bytes: Vec<u8>,
    },
}

impl ArchiveInput {
    /// Uses the value as its receiver does.
    pub fn process(self) {
        match self.0 {
            Input::LogHeader { mut header, listing } => {
                let numbers = Vec::from_iter(listing.keys().filter_map(|it| parse_log_name(it)));
                let lengths = listing.into_iter().map(|(name, it)| (name, it.into())).collect();
                header.catalog.drop_expired_bases(header.number);
                plan_expiry(&header.catalog, header.number, header.number, &numbers, &lengths);
                header.locate_sections(header.number).for_each(drop);
            }
            Input::Base { part, mut section, batch } => {
                let mut editor = BackupEditor::default();
                part.chunks.into_iter().for_each(|chunk| _ = editor.filter_chunk(chunk));
                _ = batch.find_end();
                batch.encode_entries(&mut section);
                _ = (editor.append_entries(&section), editor.finish());
            }
            Input::Record(bytes) => {
                _ = (read_record_length(&bytes), LogHeader::decode_record(&bytes));
            }
            Input::Changes { mut catalog, changes, run_id } => {
                catalog.apply_changes(changes);
                for group in Vec::from_iter(catalog.bases.keys().copied()) {
                    for base in catalog.list_bases(group) {
                        let ranges = catalog.list_object_ranges(group, base);
                        assert!(ranges.iter().all(|it| it.start < it.end), "{ranges:?}");
                    }
                    catalog.end_run(group, run_id);
                }
                catalog.drop_expired_bases(run_id);
            }
            Input::Name { group, numbers: (first_object, base_id, index), offset, bytes } => {
                let part = PartName { group, first_object, base_id, index };
                assert_eq!(PartName::parse(&part.format()), Some(part));
                for name in [part.format(), format_log_name(first_object)] {
                    let mut name = name.into_bytes();
                    name.iter_mut()
                        .skip(offset.into())
                        .zip(&bytes)
                        .for_each(|(it, byte)| *it = *byte);
                    let name = String::from_utf8_lossy(&name);
                    _ = (PartName::parse(&name), parse_log_name(&name));
                    _ = (Branch::parse_marker_name(&name), RecentName::parse(&name));
                }
            }
            Input::Request(_) | Input::Status(_) => {}
        }
    }
}
