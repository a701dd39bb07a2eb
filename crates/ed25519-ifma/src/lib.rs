//! Verifies a batch of Ed25519 signatures under ZIP-215 rules in eight lanes of AVX-512 IFMA or AVX2.
//!
//! With a random `z` for each signature `(R, s)` of key `A`, and `k = SHA-512(R, A, message)`, a
//! batch is valid if every `s` is canonical, every `R` and `A` decodes to a curve point, and
//!
//! ```text
//! 8 * (sum(z * R) + sum(z * k * A) - sum(z * s) * B) = 0
//! ```
//!
//! This is the equation of `ed25519-zebra`, which the tests and the fuzz target `signatures` compare
//! it with. All inputs are public, so nothing here runs in constant time.
//!
//! The `unsafe` blocks are the calls below, after the processor's features are detected, and two
//! conversions between a vector and an array in each `vector.rs`.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "x86_64")]
mod curve;
#[cfg(target_arch = "x86_64")]
mod product_sum;
#[cfg(target_arch = "x86_64")]
mod terms;

#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    pub public_key: &'a [u8; 32],
    pub signature: &'a [u8; 64],
    pub message: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    Avx512,
    Avx2,
}

impl Backend {
    /// The fastest first.
    pub const ALL: [Self; 2] = [Self::Avx512, Self::Avx2];

    /// `ed25519-zebra` verifies a smaller batch faster.
    fn get_min_batch_size(self) -> usize {
        match self {
            Self::Avx512 => 1,
            Self::Avx2 => 32,
        }
    }

    /// Returns whether all signatures are valid, or `None` if this processor lacks the instructions.
    /// If the signers cannot predict `random_seed`, an invalid batch passes with a probability of 2^-126.
    #[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
    #[allow(unsafe_code)]
    pub fn verify_batch(self, batch: &[SignedMessage], random_seed: [u8; 32]) -> Option<bool> {
        #[cfg(target_arch = "x86_64")]
        let build_terms = || terms::build_terms(batch, random_seed);
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx512 if avx512::is_supported() => {
                // SAFETY: the function is safe apart from needing the features that were just detected.
                Some(build_terms().is_some_and(|it| unsafe { avx512::has_small_order_sum(&it) }))
            }
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 if avx2::is_supported() => {
                // SAFETY: as above.
                Some(build_terms().is_some_and(|it| unsafe { avx2::has_small_order_sum(&it) }))
            }
            _ => None,
        }
    }
}

/// [`Backend::verify_batch`] with the fastest backend, or `None` if the library is faster than any.
pub fn verify_batch(batch: &[SignedMessage], random_seed: [u8; 32]) -> Option<bool> {
    let mut backends = Backend::ALL.into_iter().filter(|it| batch.len() >= it.get_min_batch_size());
    backends.find_map(|backend| backend.verify_batch(batch, random_seed))
}
