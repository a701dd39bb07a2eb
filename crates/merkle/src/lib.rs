//! The two authenticated structures of the protocol: the Merkle [`log`] and the Merkle [`map`].

pub mod log;
pub mod map;

use sha2::{Digest, Sha256};

/// A SHA-256 digest.
pub type Hash = [u8; 32];

/// Hashes the concatenation of `parts`.
#[inline]
pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut hasher = Sha256::new();
    for part in parts {
        hasher.update(part);
    }
    hasher.finalize().into()
}
