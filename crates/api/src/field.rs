//! Parses one field of a message. Every error names the field.

use std::fmt::Display;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
pub use buttonwood_messages::check_length;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Address, Amount, ChainId, Height, ParseError, Reference, decode, encode,
};
use bytes::Bytes;

pub fn refuse_field(name: &str, cause: impl Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, format_args!("{name}: {cause}"))
}

pub fn require_field<T>(name: &str, value: Option<T>) -> Result<T, ApiError> {
    value.ok_or_else(|| refuse_field(name, "the field is required"))
}

/// Prefixes the field name in `error` with the name of the enclosing field.
pub fn nest_error(parent: impl Display, error: ApiError) -> ApiError {
    ApiError { message: format!("{parent}.{}", error.message), ..error }
}

pub fn parse_chain(name: &str, value: Option<u32>) -> Result<ChainId, ApiError> {
    require_field(name, value).map(ChainId)
}

/// Parses the height of a certified epoch.
pub fn parse_height(name: &str, value: Option<u64>) -> Result<Height, ApiError> {
    match require_field(name, value)? {
        0 => Err(refuse_field(name, "the value is 0, but heights count from 1")),
        height => Ok(Height(height)),
    }
}

pub fn parse_optional_height(name: &str, value: Option<u64>) -> Result<Option<Height>, ApiError> {
    value.map(|_| parse_height(name, value)).transpose()
}

/// Parses an optional limit on the items of a response.
pub fn parse_max_count(name: &str, value: Option<u32>, default: u32) -> Result<u32, ApiError> {
    match value.unwrap_or(default) {
        0 => Err(refuse_field(name, "the value is 0; the minimum is 1")),
        count => Ok(count),
    }
}

fn parse_with_code<T>(name: &str, text: &str, code: ErrorCode) -> Result<T, ApiError>
where
    T: FromStr<Err = ParseError>,
{
    let text = require_field(name, Some(text).filter(|text| !text.is_empty()))?;
    text.parse().map_err(|error| ApiError { code, ..refuse_field(name, error) })
}

pub fn parse_text<T: FromStr<Err = ParseError>>(name: &str, text: &str) -> Result<T, ApiError> {
    parse_with_code(name, text, ErrorCode::InvalidArgument)
}

pub fn parse_address(name: &str, text: &str) -> Result<Address, ApiError> {
    parse_with_code(name, text, ErrorCode::InvalidAddress)
}

pub fn parse_amount(name: &str, text: &str) -> Result<Amount, ApiError> {
    parse_with_code(name, text, ErrorCode::InvalidAmount)
}

/// Decodes a required field of canonical bytes.
pub fn decode_field<T: BorshDeserialize>(name: &str, bytes: &[u8]) -> Result<T, ApiError> {
    decode_optional_field(name, bytes).and_then(|value| require_field(name, value))
}

pub fn decode_optional_field<T: BorshDeserialize>(
    name: &str,
    bytes: &[u8],
) -> Result<Option<T>, ApiError> {
    let value = (!bytes.is_empty()).then(|| decode(bytes)).transpose();
    value.map_err(|error| refuse_field(name, error))
}

pub fn encode_field(value: &impl BorshSerialize) -> Bytes {
    encode(value).into()
}

/// The empty string stands for no reference.
pub fn parse_reference(name: &str, text: &str) -> Result<Option<Reference>, ApiError> {
    Reference::parse_optional(text).map_err(|error| refuse_field(name, error))
}

pub fn describe_reference(reference: Option<&Reference>) -> String {
    reference.map_or("", Reference::as_str).to_owned()
}
