//! Converts a wallet's key and signature from and to their message.

use buttonwood_messages::ApiError;
use buttonwood_protocol::{WalletKey, WalletSignature, encode};

use crate::field::{decode_field, parse_text, refuse_field, require_field};
use crate::proto::{self, SignatureScheme};

const KEY_FIELD: &str = "signature.public_key";
const VALUE_FIELD: &str = "signature.value";

/// Ethereum libraries write the prefix `0x`.
fn parse_hex(field: &str, text: &str) -> Result<Vec<u8>, ApiError> {
    let digits = text.trim().strip_prefix("0x").unwrap_or(text.trim());
    hex::decode(digits)
        .map_err(|error| refuse_field(field, format_args!("expected hexadecimal digits: {error}")))
}

pub(crate) fn parse_signature(
    signature: Option<&proto::WalletSignature>,
) -> Result<(WalletKey, WalletSignature), ApiError> {
    let proto::WalletSignature { scheme, public_key, value } =
        require_field("signature", signature)?;
    let (key, expected_value) = match scheme.as_known() {
        Some(SignatureScheme::SIGNATURE_SCHEME_ED25519) => {
            let key = WalletKey::Ed25519(parse_text(KEY_FIELD, public_key)?);
            return Ok((key, WalletSignature::Single(parse_text(VALUE_FIELD, value)?)));
        }
        Some(SignatureScheme::SIGNATURE_SCHEME_P256) => (
            WalletKey::P256(parse_text(KEY_FIELD, public_key)?),
            "expected r and s, as 64 bytes or in DER",
        ),
        Some(SignatureScheme::SIGNATURE_SCHEME_ETHEREUM) => (
            WalletKey::Ethereum(parse_text(KEY_FIELD, public_key)?),
            "expected r, s and v, or the 64 bytes of ERC-2098",
        ),
        Some(SignatureScheme::SIGNATURE_SCHEME_THRESHOLD) => (
            WalletKey::Threshold(decode_field(KEY_FIELD, &parse_hex(KEY_FIELD, public_key)?)?),
            "expected an encoded list of holders' indexes and signatures",
        ),
        _ => {
            let cause = "expected SIGNATURE_SCHEME_ED25519, SIGNATURE_SCHEME_P256, SIGNATURE_SCHEME_ETHEREUM \
                         or SIGNATURE_SCHEME_THRESHOLD";
            return Err(refuse_field("signature.scheme", cause));
        }
    };
    let signature = key.parse_signature(&parse_hex(VALUE_FIELD, value)?);
    Ok((key, signature.ok_or_else(|| refuse_field(VALUE_FIELD, expected_value))?))
}

pub(crate) fn describe_signature(
    key: &WalletKey,
    signature: &WalletSignature,
) -> proto::WalletSignature {
    let (scheme, public_key) = match key {
        WalletKey::Ed25519(key) => (SignatureScheme::SIGNATURE_SCHEME_ED25519, key.to_string()),
        WalletKey::P256(key) => (SignatureScheme::SIGNATURE_SCHEME_P256, key.to_string()),
        WalletKey::Ethereum(key) => (SignatureScheme::SIGNATURE_SCHEME_ETHEREUM, key.to_string()),
        WalletKey::Threshold(key) => {
            (SignatureScheme::SIGNATURE_SCHEME_THRESHOLD, hex::encode(encode(key)))
        }
    };
    proto::WalletSignature {
        scheme: scheme.into(),
        public_key,
        value: hex::encode(encode(signature)),
    }
}
