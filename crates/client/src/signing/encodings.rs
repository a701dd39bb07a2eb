//! Reads public keys and signatures in the encodings that other programs write.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::WalletKey;
use rustls::pki_types::SubjectPublicKeyInfoDer;
use rustls::pki_types::pem::PemObject;

/// Returns `bytes`, and what they stand for as hexadecimal or Base64 text.
pub(super) fn list_decodings(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let text = Vec::from_iter(bytes.iter().copied().filter(|byte| !byte.is_ascii_whitespace()));
    let digits = text.strip_prefix(b"0x").unwrap_or(&text);
    [Some(bytes.to_vec()), hex::decode(digits).ok(), STANDARD.decode(&text).ok()]
        .into_iter()
        .flatten()
}

/// Reads a key's text form, or an Ed25519, P-256 or secp256k1 `SubjectPublicKeyInfo` as PEM, DER or Base64.
/// No error quotes `bytes`, which may be a secret key.
pub fn parse_public_key(bytes: &[u8]) -> Result<WalletKey, ApiError> {
    let pem = SubjectPublicKeyInfoDer::from_pem_slice(bytes).map(|der| der.to_vec());
    let key =
        pem.into_iter().chain(list_decodings(bytes)).find_map(|der| WalletKey::from_spki(&der));
    key.or_else(|| str::from_utf8(bytes).ok()?.parse().ok()).ok_or_else(|| {
        let message = "expected an Ed25519, P-256 or secp256k1 public key as PEM or DER, or a key's text form";
        ApiError::new(ErrorCode::InvalidArgument, message)
    })
}

/// Returns the line `FORMAT CHECK HEX`.
pub(super) fn format_line(format: &str, check: &str, encoded: &[u8]) -> String {
    format!("{format} {check} {}", hex::encode(encoded))
}

/// Returns the check and the bytes of [`format_line`]'s result. `prefix` is `format` without its version.
pub(super) fn parse_line<'a>(
    text: &'a str,
    prefix: &str,
    format: &str,
) -> Result<(&'a str, Vec<u8>), ApiError> {
    let words = Vec::from_iter(text.split_whitespace().take(4));
    let version = words.first().and_then(|word| word.strip_prefix(prefix)?.parse::<u8>().ok());
    match (&words[..], version) {
        (&[first, check, digits], _) if first == format => {
            Ok((check, hex::decode(digits).map_err(refuse_damaged_file)?))
        }
        (_, Some(version)) if words[0] != format => {
            let message = format!("its format version is {version}; expected {format}");
            Err(ApiError::new(ErrorCode::InvalidArgument, message))
        }
        _ => Err(ApiError::new(
            ErrorCode::InvalidArgument,
            format!("expected {format} and two more words"),
        )),
    }
}

pub(super) fn refuse_damaged_file(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, format!("it is damaged: {cause}"))
}
