//! An epoch as tables of fixed-width rows: its form in the log, and in the archive if it is large.
//!
//! `docs/row-format.md` specifies the bytes. Replicas repair each other's archives by offset, so what
//! a given entry makes them write must never change.

mod decoder;
mod encoder;
mod entry;
mod extension;
mod reader;
mod record;
mod schema;
mod table;
#[cfg(test)]
mod tests;

pub use self::encoder::encode_items;
pub use self::entry::{DecodedEntry, RowEntry, encode_entry};
pub use self::extension::decode_extension;
pub use self::reader::{ByteSource, RowReader};
pub use self::record::{RECORD_ROWS_OFFSET, ROW_RECORD_TAG, encode_record, regenerate_record};
pub use self::schema::{ItemRows, ItemTables, ItemsHeader};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowError {
    #[error("the rows are malformed: {0}")]
    Malformed(&'static str),
    #[error("the rows use a {0} that only a later release can apply")]
    Unsupported(&'static str),
}

fn require(condition: bool, cause: &'static str) -> Result<(), RowError> {
    condition.then_some(()).ok_or(RowError::Malformed(cause))
}
