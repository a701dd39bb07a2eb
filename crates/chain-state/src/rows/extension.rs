//! [`Extension`]: the optional fields of a payment, which do not fit its fixed-width row.

use std::ops::Range;

use buttonwood_protocol::{
    OptionalFields, PaymentFlags, Reference, Terms, measure_optional_fields,
};

use super::{RowError, require};

/// The terms and the reference of a row.
pub type DecodedFields<T> = (T, Option<Reference>);

/// Locates, in the table of extensions, the bytes that follow the flags in a payment's encoding.
/// Without any it is zero, so the columns of an epoch without extensions take no space.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Extension {
    pub offset: u32,
    pub length: u32,
}

impl Extension {
    /// Takes the next bytes of a table that has `end` bytes so far.
    #[inline(always)]
    pub fn allocate_range(fields: OptionalFields<impl Terms>, end: &mut u32) -> Self {
        let length = measure_optional_fields(fields) as u32;
        *end += length;
        Self { offset: if length == 0 { 0 } else { *end - length }, length }
    }

    pub fn get_range(self) -> Range<u32> {
        self.offset..self.offset + self.length
    }
}

/// Appends the extension of each of `rows` to `table`.
#[inline]
pub fn append_extensions<'a>(
    rows: impl Iterator<Item = OptionalFields<'a, impl Terms>>,
    table: &mut Vec<u8>,
) {
    for (terms, reference) in rows.filter(|fields| measure_optional_fields(*fields) > 0) {
        terms.write_fields(reference, table).expect("an extension can be encoded in memory");
    }
}

/// Returns `None` unless `bytes` are exactly the fields that `flags` announce.
pub fn decode_extension<T: Terms>(
    flags: PaymentFlags,
    mut bytes: &[u8],
) -> Option<DecodedFields<T>> {
    T::read_fields(flags, &mut bytes).ok().filter(|_| bytes.is_empty())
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
    pub fn decode_next<T: Terms>(
        &mut self,
        flags: PaymentFlags,
        extension: Extension,
    ) -> Result<DecodedFields<T>, RowError> {
        if flags.is_plain() {
            require(extension == Extension::default(), "no flag announces an extension")?;
            return Ok((T::default(), None));
        }
        self.decode_fields(flags, extension)
    }

    fn decode_fields<T: Terms>(
        &mut self,
        flags: PaymentFlags,
        extension: Extension,
    ) -> Result<DecodedFields<T>, RowError> {
        flags.is_known().then_some(()).ok_or(RowError::Unsupported("payment flag"))?;
        let expected_offset = if extension.length == 0 { 0 } else { self.offset };
        require(
            extension.offset as usize == expected_offset,
            "the extensions are not consecutive",
        )?;
        let bytes = self.table[self.offset..].get(..extension.length as usize);
        let fields = bytes.and_then(|bytes| decode_extension(flags, bytes));
        let fields = fields.ok_or(RowError::Malformed("an extension does not match its flags"))?;
        self.offset += extension.length as usize;
        Ok(fields)
    }

    pub fn check_end(&self) -> Result<(), RowError> {
        require(self.offset == self.table.len(), "the extensions do not fill their table")
    }
}
