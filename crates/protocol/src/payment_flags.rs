//! [`PaymentFlags`]: the byte that ends the fixed fields of an encoded payment or output, and announces
//! the optional ones.

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::{ClaimMode, OutputTerms, PaymentTerms, Reference, Unaligned, measure_reference};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentFlags(pub u8);

const MANUAL: u8 = 1;
const DEADLINE: u8 = 1 << 1;
const REFERENCE: u8 = 1 << 2;
const RETURNABLE: u8 = 1 << 3;
const RETURN: u8 = 1 << 4;
const SWEEP: u8 = 1 << 5;
const RETURNABLE_WITH_DEADLINE: u8 = RETURNABLE | DEADLINE;

impl PaymentFlags {
    #[inline(always)]
    pub fn new(claim_mode: ClaimMode, fields: OptionalFields<impl Terms>) -> Self {
        let manual = if claim_mode == ClaimMode::Manual { MANUAL } else { 0 };
        let reference = if fields.1.is_some() { REFERENCE } else { 0 };
        Self(manual | reference | fields.0.get_flag_bits())
    }

    /// Returns whether protocol version 1 has these flags, which then announce no field.
    #[inline(always)]
    pub fn is_plain(self) -> bool {
        self.0 <= MANUAL
    }

    /// Returns whether each bit has a meaning.
    pub fn is_known(self) -> bool {
        self.0 < SWEEP << 1
    }

    #[inline(always)]
    pub fn get_claim_mode(self) -> ClaimMode {
        if self.0 & MANUAL == 0 { ClaimMode::Automatic } else { ClaimMode::Manual }
    }

    fn get_term_bits(self) -> u8 {
        self.0 & !(MANUAL | REFERENCE)
    }

    fn read_reference(self, reader: &mut impl io::Read) -> io::Result<Option<Reference>> {
        (self.0 & REFERENCE != 0).then(|| Reference::deserialize_reader(reader)).transpose()
    }

    fn report_invalid(self) -> io::Error {
        let message = format!("the payment flags {:#04x} are invalid", self.0);
        io::Error::new(io::ErrorKind::InvalidData, message)
    }
}

/// The terms and the reference of a payment or an output.
pub type OptionalFields<'a, T> = (T, Option<&'a Reference>);

/// [`PaymentTerms`] or [`OutputTerms`], with the encoding of the fields that follow the flags.
pub trait Terms: Copy + Default + PartialEq {
    fn get_flag_bits(self) -> u8;

    /// Returns the bytes that the terms add to an encoding.
    fn measure_terms(self) -> usize;

    fn write_fields(
        self,
        reference: Option<&Reference>,
        writer: &mut impl io::Write,
    ) -> io::Result<()>;

    /// Fails if `flags` are invalid for this type.
    fn read_fields(
        flags: PaymentFlags,
        reader: &mut impl io::Read,
    ) -> io::Result<(Self, Option<Reference>)>;
}

/// Returns the bytes that follow the flags.
#[inline(always)]
pub fn measure_optional_fields((terms, reference): OptionalFields<impl Terms>) -> usize {
    terms.measure_terms() + measure_reference(reference)
}

fn write_present(
    value: Option<impl BorshSerialize>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    value.map_or(Ok(()), |value| value.serialize(writer))
}

impl Terms for OutputTerms {
    #[inline(always)]
    fn get_flag_bits(self) -> u8 {
        match self {
            Self::Final => 0,
            Self::Returnable => RETURNABLE,
            Self::Sweep => SWEEP,
            Self::Lifetime { .. } => RETURNABLE_WITH_DEADLINE,
        }
    }

    #[inline(always)]
    fn measure_terms(self) -> usize {
        self.get_lifetime_seconds().map_or(0, |seconds| size_of_val(&seconds))
    }

    fn write_fields(
        self,
        reference: Option<&Reference>,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        write_present(self.get_lifetime_seconds(), writer)?;
        write_present(reference, writer)
    }

    fn read_fields(
        flags: PaymentFlags,
        reader: &mut impl io::Read,
    ) -> io::Result<(Self, Option<Reference>)> {
        let terms = match flags.get_term_bits() {
            0 => Self::Final,
            RETURNABLE => Self::Returnable,
            SWEEP => Self::Sweep,
            RETURNABLE_WITH_DEADLINE => {
                Self::Lifetime { seconds: <_>::deserialize_reader(reader)? }
            }
            _ => return Err(flags.report_invalid()),
        };
        Ok((terms, flags.read_reference(reader)?))
    }
}

impl Terms for PaymentTerms {
    #[inline(always)]
    fn get_flag_bits(self) -> u8 {
        match self {
            Self::Final => 0,
            Self::Returnable => RETURNABLE,
            Self::Sweep => SWEEP,
            Self::Deadline { .. } => RETURNABLE_WITH_DEADLINE,
            Self::Return { .. } => RETURN,
        }
    }

    #[inline(always)]
    fn measure_terms(self) -> usize {
        match self {
            Self::Final | Self::Returnable | Self::Sweep => 0,
            Self::Deadline { deadline_ms } => size_of_val(&deadline_ms),
            Self::Return { original_position, reason } => {
                size_of_val(&original_position) + size_of_val(&reason)
            }
        }
    }

    fn write_fields(
        self,
        reference: Option<&Reference>,
        writer: &mut impl io::Write,
    ) -> io::Result<()> {
        write_present(self.get_deadline_ms(), writer)?;
        write_present(reference, writer)?;
        write_present(self.get_origin(), writer)
    }

    fn read_fields(
        flags: PaymentFlags,
        reader: &mut impl io::Read,
    ) -> io::Result<(Self, Option<Reference>)> {
        let terms = match flags.get_term_bits() {
            0 => Self::Final,
            RETURNABLE => Self::Returnable,
            SWEEP => Self::Sweep,
            RETURNABLE_WITH_DEADLINE => {
                Self::Deadline { deadline_ms: Unaligned(<_>::deserialize_reader(reader)?) }
            }
            RETURN if flags.get_claim_mode() == ClaimMode::Automatic => {
                let reference = flags.read_reference(reader)?;
                let (position, reason) = <_>::deserialize_reader(reader)?;
                let terms = Self::Return { original_position: Unaligned(position), reason };
                return Ok((terms, reference));
            }
            _ => return Err(flags.report_invalid()),
        };
        Ok((terms, flags.read_reference(reader)?))
    }
}

/// Writes the flags and the fields that they announce.
#[inline(always)]
pub(crate) fn write_flagged_fields(
    claim_mode: ClaimMode,
    fields: OptionalFields<impl Terms>,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    let flags = PaymentFlags::new(claim_mode, fields);
    flags.0.serialize(writer)?;
    if flags.is_plain() { Ok(()) } else { fields.0.write_fields(fields.1, writer) }
}

#[inline(always)]
pub(crate) fn read_flagged_fields<T: Terms>(
    reader: &mut impl io::Read,
) -> io::Result<(ClaimMode, T, Option<Reference>)> {
    let flags = PaymentFlags(u8::deserialize_reader(reader)?);
    if flags.is_plain() {
        return Ok((flags.get_claim_mode(), T::default(), None));
    }
    let (terms, reference) = T::read_fields(flags, reader)?;
    Ok((flags.get_claim_mode(), terms, reference))
}
