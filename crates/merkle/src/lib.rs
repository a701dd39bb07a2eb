//! The two authenticated structures of the protocol: the Merkle [`log`] and the Merkle [`map`].

mod hashing;
pub mod log;
pub mod map;

pub use hashing::{ShortInput, hash_parts};

/// A SHA-256 digest.
pub type Hash = [u8; 32];
