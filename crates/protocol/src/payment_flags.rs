//! [`PaymentFlags`]: the byte that ends the fixed fields of an encoded payment or output, and announces
//! the optional ones.

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::{ClaimMode, Reference};

/// Bits 1, 3 and 4 are reserved for deadlines and returns. Like the higher bits, they are errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentFlags(pub u8);

impl PaymentFlags {
    const MANUAL: u8 = 1;
    const REFERENCE: u8 = 1 << 2;

    #[inline(always)]
    pub fn new(claim_mode: ClaimMode, has_reference: bool) -> Self {
        let manual = if claim_mode == ClaimMode::Manual { Self::MANUAL } else { 0 };
        Self(manual | if has_reference { Self::REFERENCE } else { 0 })
    }

    #[inline(always)]
    pub fn is_supported(self) -> bool {
        self.0 & !(Self::MANUAL | Self::REFERENCE) == 0
    }

    #[inline(always)]
    pub fn has_reference(self) -> bool {
        self.0 & Self::REFERENCE != 0
    }

    #[inline(always)]
    pub fn get_claim_mode(self) -> ClaimMode {
        if self.0 & Self::MANUAL == 0 { ClaimMode::Automatic } else { ClaimMode::Manual }
    }
}

/// Writes the flags and the fields that they announce.
#[inline(always)]
pub(crate) fn write_flagged_fields(
    claim_mode: ClaimMode,
    reference: Option<&Reference>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    PaymentFlags::new(claim_mode, reference.is_some()).0.serialize(writer)?;
    reference.map_or(Ok(()), |reference| reference.serialize(writer))
}

#[inline(always)]
pub(crate) fn read_flagged_fields(
    reader: &mut impl io::Read,
) -> io::Result<(ClaimMode, Option<Reference>)> {
    let flags = PaymentFlags(u8::deserialize_reader(reader)?);
    if !flags.is_supported() {
        let message = format!("the payment flags {:#04x} have an unknown bit", flags.0);
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    let reference = flags.has_reference().then(|| Reference::deserialize_reader(reader));
    Ok((flags.get_claim_mode(), reference.transpose()?))
}
