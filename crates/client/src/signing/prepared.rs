//! [`PreparedMessage`]: a message on its way from holder to holder, with the signatures so far.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::limits::MAX_WALLET_HOLDERS;
use buttonwood_protocol::{
    Hash, PolicyUpdate, Signature, SignedOperation, WalletKey, WalletMessage, WalletRequest,
    WalletSignature, decode, encode,
};
use sha2::{Digest, Sha256};

use super::encodings::{format_line, list_decodings, parse_line, refuse_damaged_file};

/// Precedes the version, in this and every later format.
pub const PREPARED_PREFIX: &str = "buttonwood-prepared-";
const PREPARED_FORMAT: &str = "buttonwood-prepared-1";

/// Each of its signatures is valid. Its text is one line: the format, the digest, and the encoding of the
/// message and the signatures, both in hexadecimal. It has no readable copy of a field, which could lie.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PreparedMessage {
    message: WalletMessage,
    /// By holder index.
    signatures: BTreeMap<u8, Signature>,
}

fn refuse_argument(message: impl fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidArgument, message)
}

impl PreparedMessage {
    /// Refuses an operation that no chain would execute.
    pub fn new(message: WalletMessage) -> Result<Self, ApiError> {
        if let WalletRequest::Operation(operation) = &message.request {
            operation.validate(operation.chain, u32::MAX)?;
        }
        Ok(Self { message, signatures: BTreeMap::new() })
    }

    pub fn get_message(&self) -> &WalletMessage {
        &self.message
    }

    /// By holder index.
    pub fn get_signatures(&self) -> &BTreeMap<u8, Signature> {
        &self.signatures
    }

    /// Returns the SHA-256 hash of the statement. It identifies the message, and a P-256 key signs it.
    pub fn compute_digest(&self) -> Hash {
        Sha256::digest(self.message.encode_statement()).into()
    }

    /// Adds a signature in any form of [`WalletMessage::identify_signature`], as bytes, hexadecimal or
    /// Base64. Returns its holder's index. A holder's later signature replaces the earlier one.
    pub fn add_signature(&mut self, bytes: &[u8]) -> Result<u8, ApiError> {
        let found = list_decodings(bytes).find_map(|bytes| self.message.identify_signature(&bytes));
        let (index, signature) = found.ok_or_else(|| {
            let (length, wallet) = (bytes.len(), self.message.signer.compute_address());
            let message = format!(
                "these {length} bytes are no signature of this message by a holder of {wallet}"
            );
            ApiError::new(ErrorCode::InvalidSignature, message)
        })?;
        self.signatures.insert(index, signature);
        Ok(index)
    }

    /// Returns how many further holders must sign.
    pub fn count_missing_signatures(&self) -> usize {
        self.message.signer.get_threshold().saturating_sub(self.signatures.len())
    }

    /// Fails while a signature is missing. It leaves out those beyond the threshold.
    pub fn to_signature(&self) -> Result<WalletSignature, ApiError> {
        let (signer, count) = (&self.message.signer, self.signatures.len());
        let threshold = signer.get_threshold();
        let pairs = Vec::from_iter(self.signatures.clone().into_iter().take(threshold));
        match signer {
            _ if count < threshold => Err(refuse_argument(format!(
                "{count} of the {threshold} required holders have signed"
            ))),
            WalletKey::Threshold(_) => Ok(WalletSignature::Threshold(pairs)),
            _ => Ok(pairs[0].1.into()),
        }
    }

    pub fn to_signed_operation(&self) -> Result<SignedOperation, ApiError> {
        let WalletMessage { signer, request: WalletRequest::Operation(operation), .. } =
            self.message.clone()
        else {
            return Err(refuse_argument("the prepared message is not an operation"));
        };
        Ok(SignedOperation { signer, operation, signature: self.to_signature()? })
    }

    pub fn to_policy_update(&self) -> Result<PolicyUpdate, ApiError> {
        let WalletMessage { signer, request: WalletRequest::Policy { chain, next }, .. } =
            self.message.clone()
        else {
            return Err(refuse_argument("the prepared message is not a claim policy"));
        };
        Ok(PolicyUpdate { signer, chain, next, signature: self.to_signature()? })
    }
}

impl fmt::Display for PreparedMessage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let encoded = encode(&(&self.message, Vec::from_iter(self.signatures.values())));
        formatter.write_str(&format_line(
            PREPARED_FORMAT,
            &hex::encode(self.compute_digest()),
            &encoded,
        ))
    }
}

impl FromStr for PreparedMessage {
    type Err = ApiError;

    fn from_str(text: &str) -> Result<Self, ApiError> {
        let (digest, encoded) = parse_line(text, PREPARED_PREFIX, PREPARED_FORMAT)?;
        let (message, signatures): (_, Vec<Signature>) =
            decode(&encoded).map_err(refuse_damaged_file)?;
        let mut prepared =
            Self::new(message).map_err(|error| refuse_damaged_file(error.message))?;
        if hex::encode(prepared.compute_digest()) != digest || signatures.len() > MAX_WALLET_HOLDERS
        {
            return Err(refuse_damaged_file(
                "its message does not have its digest, or has too many signatures",
            ));
        }
        for Signature(bytes) in signatures {
            prepared.add_signature(&bytes).map_err(|error| refuse_damaged_file(error.message))?;
        }
        Ok(prepared)
    }
}
