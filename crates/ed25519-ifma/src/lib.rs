//! Verifies a batch of Ed25519 signatures under ZIP-215 rules in the eight lanes of AVX-512 IFMA.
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
//! The `unsafe` blocks are the call below, after the processor's features are detected, and two
//! conversions between a vector and an array in `vector.rs`.

#[cfg(target_arch = "x86_64")]
mod avx512;

#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    pub public_key: &'a [u8; 32],
    pub signature: &'a [u8; 64],
    pub message: &'a [u8],
}

#[cfg(target_arch = "x86_64")]
fn is_supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

/// Returns whether all signatures are valid, or `None` if this processor lacks the instructions.
/// If the signers cannot predict `random_seed`, an invalid batch passes with a probability of 2^-126.
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn verify_batch(batch: &[SignedMessage], random_seed: [u8; 32]) -> Option<bool> {
    #[cfg(target_arch = "x86_64")]
    if is_supported() {
        // SAFETY: the function is safe apart from needing the features that `is_supported` detects.
        #[allow(unsafe_code)]
        return Some(unsafe { avx512::verify_batch(batch, random_seed) });
    }
    None
}
