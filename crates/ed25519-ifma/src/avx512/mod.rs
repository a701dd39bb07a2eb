//! Turns a batch into the terms of its equation, and evaluates that.

mod field;
mod multiscalar;
mod point;
mod vector;

use std::collections::HashMap;

use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha512};

use self::multiscalar::{Term, sum_terms};
use crate::SignedMessage;

/// The signed digits of a number of this size fit 128 bits.
const COEFFICIENT_BITS: u32 = 126;

#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn verify_batch(batch: &[SignedMessage], random_seed: [u8; 32]) -> bool {
    let Some(terms) = build_terms(batch, random_seed) else { return false };
    sum_terms(&terms).is_some_and(|sum| sum.has_small_order())
}

/// Returns `None` if some `s` is not canonical. Signatures of one key share a term.
fn build_terms(batch: &[SignedMessage], random_seed: [u8; 32]) -> Option<Vec<Term>> {
    let mut random = StdRng::from_seed(random_seed);
    let mut terms = Vec::with_capacity(2 * batch.len() + 1);
    let mut key_scalars = HashMap::<_, Scalar>::with_capacity(batch.len());
    let mut base_scalar = Scalar::ZERO;
    for SignedMessage { public_key, signature, message } in batch {
        let (&[r, s], []) = signature.as_chunks() else { unreachable!("64 bytes are two halves") };
        let s = Scalar::from_canonical_bytes(s).into_option()?;
        let hash = Sha512::new().chain_update(r).chain_update(public_key).chain_update(message);
        let k = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let z = Scalar::from(random.random::<u128>() >> (u128::BITS - COEFFICIENT_BITS));
        terms.push(Term { scalar: z, point: r });
        let key_scalar = z * k;
        key_scalars.entry(**public_key).and_modify(|sum| *sum += key_scalar).or_insert(key_scalar);
        base_scalar -= z * s;
    }
    terms.extend(key_scalars.into_iter().map(|(point, scalar)| Term { scalar, point }));
    terms.push(Term { scalar: base_scalar, point: ED25519_BASEPOINT_COMPRESSED.0 });
    Some(terms)
}
