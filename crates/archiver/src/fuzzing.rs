//! The decoders of the archive and of its streams, as an entry point for fuzz targets.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_replication::{BackupEditor, TailBatch, TailRequest};

use crate::ArchiveStatus;
use crate::expiry::plan_expiry;
use crate::format::{BasePart, LogHeader, decode_record, parse_log_name, read_record_length};

/// Anything that the archiver or a reader decodes, after its checksum.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ArchiveInput(Input);

#[derive(BorshSerialize, BorshDeserialize)]
enum Input {
    LogHeader { header: LogHeader, listing: BTreeMap<String, u32> },
    Base { part: BasePart, section: Vec<u8>, batch: TailBatch },
    Record(Vec<u8>),
    Request(TailRequest),
    Status(ArchiveStatus),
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
                _ = (read_record_length(&bytes), decode_record::<LogHeader>(&bytes));
            }
            Input::Request(_) | Input::Status(_) => {}
        }
    }
}
