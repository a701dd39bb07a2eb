//! [`Reference`]: the text that a sender attaches to a payment, such as an invoice number.

use std::fmt;
use std::num::NonZeroU8;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::limits::MAX_REFERENCE_BYTES;

/// JSON leaves the first two unescaped, and many readers end a line at them. XML has no form for the others.
const NON_TEXT_CHARACTERS: [char; 4] = ['\u{2028}', '\u{2029}', '\u{fffe}', '\u{ffff}'];

/// 1 to [`MAX_REFERENCE_BYTES`] bytes of UTF-8, without control characters and `NON_TEXT_CHARACTERS`. So
/// it fits a protobuf string, an XML text node and one line of any output. It is public and permanent.
///
/// It is stored inline, which keeps a payment `Copy`. See `journal/product/references.md`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reference {
    /// Zero after `length`, so the derived order is that of the text.
    bytes: [u8; MAX_REFERENCE_BYTES],
    length: NonZeroU8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReferenceError {
    #[error("the reference has {0} bytes; expected 1 to {MAX_REFERENCE_BYTES} bytes of UTF-8")]
    Length(usize),
    #[error("the reference is not UTF-8")]
    Encoding,
    #[error("the reference has the character U+{:04X}, which is not text", u32::from(*.0))]
    Character(char),
}

impl Reference {
    pub fn from_bytes(text: &[u8]) -> Result<Self, ReferenceError> {
        let length = NonZeroU8::new(text.len() as u8).filter(|_| text.len() <= MAX_REFERENCE_BYTES);
        let length = length.ok_or(ReferenceError::Length(text.len()))?;
        // Without an early exit, the loop is vectorized.
        if !text.iter().fold(true, |is_ascii, byte| is_ascii & (b' '..=b'~').contains(byte)) {
            let mut characters = str::from_utf8(text).or(Err(ReferenceError::Encoding))?.chars();
            let invalid = characters.find(|it| it.is_control() || NON_TEXT_CHARACTERS.contains(it));
            invalid.map_or(Ok(()), |character| Err(ReferenceError::Character(character)))?;
        }
        let mut bytes = [0; MAX_REFERENCE_BYTES];
        bytes[..text.len()].copy_from_slice(text);
        Ok(Self { bytes, length })
    }

    /// Parses a field in which the empty string stands for no reference.
    pub fn parse_optional(text: &str) -> Result<Option<Self>, ReferenceError> {
        (!text.is_empty()).then(|| text.parse()).transpose()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length.get())]
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("the constructor has validated the text")
    }
}

/// Returns the bytes that `reference` adds to an encoded payment or output.
#[inline]
pub fn measure_reference(reference: Option<&Reference>) -> usize {
    reference.map_or(0, |reference| 1 + usize::from(reference.length.get()))
}

impl FromStr for Reference {
    type Err = ReferenceError;

    fn from_str(text: &str) -> Result<Self, ReferenceError> {
        Self::from_bytes(text.as_bytes())
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// Quotes the text, and escapes invisible and bidirectional characters.
impl fmt::Debug for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), formatter)
    }
}

impl BorshSerialize for Reference {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.length.get().serialize(writer)?;
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for Reference {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let refuse = |error: ReferenceError| io::Error::new(io::ErrorKind::InvalidData, error);
        let (length, mut bytes) =
            (u8::deserialize_reader(reader)?.into(), [0; MAX_REFERENCE_BYTES]);
        let text = bytes.get_mut(..length).ok_or_else(|| refuse(ReferenceError::Length(length)))?;
        reader.read_exact(text)?;
        Self::from_bytes(text).map_err(refuse)
    }
}
