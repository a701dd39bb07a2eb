//! The archive record of an epoch in rows: its entry's item section as it is, followed by the rest of
//! its witness.

use buttonwood_protocol::{EpochInput, EpochRecord, Height, PrunedState, Witness};

use super::decoder::DecodedItems;
use super::table::{append_header, split_header};
use super::{ItemRows, RowError};

/// The first byte of the record. That of a plain `EpochRecord` is its witness's version.
pub const ROW_RECORD_TAG: u8 = 0xfe;
/// Of the item section in the record.
pub const RECORD_ROWS_OFFSET: usize = size_of_val(&ROW_RECORD_TAG);

/// `witness` is that of the epoch of `rows`.
pub fn encode_record(rows: &ItemRows, witness: &Witness) -> Vec<u8> {
    let mut header = Vec::new();
    append_header(&(&witness.previous, witness.input.stored_height), &mut header);
    [&[ROW_RECORD_TAG], rows.section, &header].concat()
}

/// Returns the epoch of `record`, which starts with [`ROW_RECORD_TAG`], as an export has it.
pub fn regenerate_record(record: &[u8]) -> Result<EpochRecord, RowError> {
    let ((previous, stored_height), section) =
        split_header::<(PrunedState, Height)>(&record[RECORD_ROWS_OFFSET..])?;
    let rows = ItemRows::open(section)?;
    let DecodedItems { claims, batch, .. } = rows.decode_items()?;
    let input = EpochInput {
        timestamp_ms: rows.header.timestamp_ms,
        registry_version: rows.header.registry_version,
        stored_height,
        ledger_hash: batch.compute_ledger_hash(),
        claims,
        token_operations: batch.token_operations,
        withdrawals: batch.withdrawals,
        extension: rows.header.extension.clone(),
    };
    Ok(EpochRecord { witness: Witness::new(previous, input), operations: rows.list_operations() })
}
