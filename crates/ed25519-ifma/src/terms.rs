//! Turns a batch into the terms of its equation.

use std::collections::HashMap;

use buttonwood_sha2_lanes::{Backend, sha512};
use curve25519_dalek::Scalar;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::SignedMessage;
use crate::product_sum::{ProductSum, read_limbs};

/// The signed digits of a number of this size fit 128 bits.
const COEFFICIENT_BITS: u32 = 126;

pub struct Term {
    pub scalar: Scalar,
    /// Compressed.
    pub point: [u8; 32],
}

/// Returns `None` if some `s` is not canonical. Signatures of one key share a term.
pub fn build_terms(batch: &[SignedMessage], random_seed: [u8; 32]) -> Option<Vec<Term>> {
    let challenges = sha512::hash_batch(Backend::detect_fastest(), batch, |signed, input| {
        input.append(&signed.signature[..32]);
        input.append(signed.public_key);
        input.append(signed.message);
    });
    let max_s: [u64; 4] = read_limbs((-Scalar::ONE).as_bytes());
    let mut random = StdRng::from_seed(random_seed);
    let mut terms = Vec::with_capacity(2 * batch.len() + 1);
    let mut key_sums = HashMap::<_, ProductSum>::with_capacity(batch.len());
    let mut base_sum = ProductSum::default();
    for (SignedMessage { public_key, signature, .. }, k) in batch.iter().zip(&challenges) {
        let (&[r, s], []) = signature.as_chunks::<32>() else {
            unreachable!("64 bytes are two halves")
        };
        let s: [u64; 4] = read_limbs(&s);
        if s.iter().rev().gt(max_s.iter().rev()) {
            return None;
        }
        let z = random.random::<u128>() >> (u128::BITS - COEFFICIENT_BITS);
        terms.push(Term { scalar: z.into(), point: r });
        key_sums.entry(*public_key).or_default().add_product(z, &read_limbs::<8>(k));
        base_sum.add_product(z, &s);
    }
    terms.extend(key_sums.iter().map(|(key, sum)| Term { scalar: sum.reduce(), point: **key }));
    terms.push(Term { scalar: -base_sum.reduce(), point: ED25519_BASEPOINT_COMPRESSED.0 });
    Some(terms)
}
