//! [`EncodedWitness`]: only a sequencer sends witnesses, so a follower encodes none of a large epoch.

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, LazyLock};

use buttonwood_protocol::{Witness, encode, measure_encoding};
use bytes::Bytes;

/// The first dereference encodes the witness.
pub struct EncodedWitness {
    byte_count: usize,
    bytes: LazyLock<Bytes, Box<dyn FnOnce() -> Bytes + Send>>,
}

impl EncodedWitness {
    pub fn new(witness: Arc<Witness>) -> Self {
        let byte_count = measure_encoding(&witness);
        Self { byte_count, bytes: LazyLock::new(Box::new(move || encode(&witness).into())) }
    }

    /// Unlike the method of the bytes, this encodes nothing.
    #[allow(clippy::len_without_is_empty, reason = "no witness is empty")]
    pub fn len(&self) -> usize {
        self.byte_count
    }

    /// Encodes the witness on the caller's thread, unless that has happened.
    pub fn encode_now(&self) {
        LazyLock::force(&self.bytes);
    }
}

impl Deref for EncodedWitness {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        &self.bytes
    }
}

impl fmt::Debug for EncodedWitness {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "EncodedWitness({} bytes)", self.byte_count)
    }
}
