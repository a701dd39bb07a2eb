//! [`Extension`]: the optional fields of a payment, which do not fit its fixed-width row.

use std::ops::Range;

use borsh::BorshSerialize;
use buttonwood_protocol::{PaymentFlags, Reference, decode, measure_reference};

use super::{RowError, require};

/// Locates, in the table of extensions, the bytes that follow the flags in a payment's encoding.
/// Without any it is zero, so the columns of an epoch without references take no space.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Extension {
    pub offset: u32,
    pub length: u32,
}

impl Extension {
    /// Takes the next bytes of a table that has `end` bytes so far.
    #[inline(always)]
    pub fn allocate_range(reference: Option<&Reference>, end: &mut u32) -> Self {
        let length = measure_reference(reference) as u32;
        *end += length;
        Self { offset: if length == 0 { 0 } else { *end - length }, length }
    }

    pub fn get_range(self) -> Range<u32> {
        self.offset..self.offset + self.length
    }
}

/// Appends the extension of each of `references` to `table`.
pub fn append_extensions<'a>(references: impl Iterator<Item = &'a Reference>, table: &mut Vec<u8>) {
    references.for_each(|it| it.serialize(table).expect("a reference can be encoded in memory"));
}

/// Checks and decodes the extensions of consecutive rows.
pub struct ExtensionDecoder<'a> {
    table: &'a [u8],
    offset: usize,
}

impl<'a> ExtensionDecoder<'a> {
    pub fn new(table: &'a [u8]) -> Self {
        Self { table, offset: 0 }
    }

    #[inline(always)]
    pub fn decode_next(
        &mut self,
        flags: PaymentFlags,
        extension: Extension,
    ) -> Result<Option<Reference>, RowError> {
        flags.is_supported().then_some(()).ok_or(RowError::Unsupported("payment flag"))?;
        if !flags.has_reference() {
            require(extension == Extension::default(), "no flag announces an extension")?;
            return Ok(None);
        }
        self.decode_reference(extension).map(Some)
    }

    fn decode_reference(&mut self, extension: Extension) -> Result<Reference, RowError> {
        require(extension.offset as usize == self.offset, "the extensions are not consecutive")?;
        let bytes = self.table[self.offset..].get(..extension.length as usize);
        let reference = bytes.and_then(|bytes| decode(bytes).ok());
        let reference = reference.ok_or(RowError::Malformed("an extension is no reference"))?;
        self.offset += extension.length as usize;
        Ok(reference)
    }

    pub fn check_end(&self) -> Result<(), RowError> {
        require(self.offset == self.table.len(), "the extensions do not fill their table")
    }
}
