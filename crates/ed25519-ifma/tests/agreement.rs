//! Checks that a batch is accepted exactly if `ed25519-zebra` accepts each of its signatures. Each
//! backend that the processor supports is compared with the expected results, and so is the library.

use std::collections::BTreeSet;

use buttonwood_ed25519_ifma::{Backend, SignedMessage};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::{Signature, VerificationKey};
use num_bigint::BigUint;
use sha2::{Digest, Sha512};

/// The message of ZIP-215's test vectors.
const MESSAGE: &[u8] = b"Zcash";
/// A batch of this many keys is summed in buckets.
const LARGE_BATCH_SIZE: usize = 260;

#[derive(Clone, Copy, Debug)]
struct Case {
    key: [u8; 32],
    r: [u8; 32],
    s: [u8; 32],
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(parts.concat()).into())
}

/// Each argument is a scalar, and an encoding of its multiple of the base point plus any torsion.
fn sign_message((secret, key): (Scalar, [u8; 32]), (nonce, r): (Scalar, [u8; 32])) -> Case {
    Case { key, r, s: (nonce + hash_to_scalar(&[&r, &key, MESSAGE]) * secret).to_bytes() }
}

fn derive_point(seed: usize, torsion_index: usize) -> (Scalar, [u8; 32]) {
    let scalar = hash_to_scalar(&[&seed.to_le_bytes()]);
    (scalar, (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion_index]).compress().0)
}

fn build_valid_cases(count: usize) -> Vec<Case> {
    (0..count)
        .map(|index| sign_message(derive_point(2 * index, 0), derive_point(2 * index + 1, 0)))
        .collect()
}

/// Returns every `y` up to 18 and from `p`, and those of the torsion points, with both sign bits.
fn list_edge_encodings() -> BTreeSet<[u8; 32]> {
    let build =
        |low_byte, fill| std::array::from_fn(|index| if index == 0 { low_byte } else { fill });
    let ends = (0..19).flat_map(|offset| [build(offset, 0), build(0xed + offset, 0xff)]);
    let set_sign = |mut bytes: [u8; 32], sign_bit: u8| {
        bytes[31] = bytes[31] & 0x7f | sign_bit;
        bytes
    };
    let encodings = ends.chain(EIGHT_TORSION.map(|point| point.compress().0));
    encodings.flat_map(|bytes| [set_sign(bytes, 0), set_sign(bytes, 0x80)]).collect()
}

fn has_small_order(encoding: &[u8; 32]) -> bool {
    CompressedEdwardsY(*encoding).decompress().is_some_and(|point| point.is_small_order())
}

#[track_caller]
fn check_batch(cases: &[Case], is_valid: bool) {
    let signatures = Vec::from_iter(
        cases.iter().map(|case| Signature::from_components(case.r, case.s).to_bytes()),
    );
    let items = cases.iter().zip(&signatures);
    let batch = Vec::from_iter(items.map(|(case, signature)| SignedMessage {
        public_key: &case.key,
        signature,
        message: MESSAGE,
    }));
    let is_accepted_by_library = batch.iter().all(|item| {
        let key = VerificationKey::try_from(*item.public_key);
        key.and_then(|key| key.verify(&Signature::from_bytes(item.signature), MESSAGE)).is_ok()
    });
    assert_eq!(is_accepted_by_library, is_valid, "the library, on {cases:?}");
    let seed = rand::random();
    for backend in Backend::ALL {
        let verdict = backend.verify_batch(&batch, seed);
        assert_ne!(verdict, Some(!is_valid), "{backend:?} with seed {seed:?}, on {cases:?}");
    }
}

#[test]
fn all_196_small_order_vectors_are_valid_and_no_other_edge_encoding_is() {
    let (encodings, mut valid_cases) = (list_edge_encodings(), Vec::new());
    for (&key, &r) in encodings.iter().flat_map(|key| encodings.iter().map(move |r| (key, r))) {
        let (case, is_valid) =
            (Case { key, r, s: [0; 32] }, has_small_order(&key) && has_small_order(&r));
        check_batch(&[case], is_valid);
        valid_cases.extend(is_valid.then_some(case));
    }
    assert_eq!(valid_cases.len(), 196);
    check_batch(&valid_cases, true);
    check_batch(&[valid_cases, build_valid_cases(LARGE_BATCH_SIZE)].concat(), true);
}

#[test]
fn torsion_in_a_key_or_a_nonce_is_accepted() {
    let mixed = (0..8).map(|torsion_index| derive_point(torsion_index, torsion_index));
    let small = list_edge_encodings()
        .into_iter()
        .filter(has_small_order)
        .map(|bytes| (Scalar::ZERO, bytes));
    let points = &Vec::from_iter(mixed.chain(small));
    let cases =
        Vec::from_iter(points.iter().flat_map(|key| points.iter().map(|r| sign_message(*key, *r))));
    cases.chunks(1).chain([&cases[..]]).for_each(|batch| check_batch(batch, true));
}

#[test]
fn a_scalar_that_is_not_canonical_is_refused() {
    let case = build_valid_cases(1)[0];
    let order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1u8;
    for multiple in 1..15u8 {
        let s = (BigUint::from_bytes_le(&case.s) + &order * multiple).to_bytes_le();
        check_batch(&[Case { s: s.try_into().unwrap(), ..case }], false);
    }
}

#[test]
fn flipping_any_bit_invalidates_a_signature() {
    let Case { key, r, s } = build_valid_cases(1)[0];
    for bit in 0..3 * 256 {
        let mut parts = [key, r, s];
        parts.as_flattened_mut()[bit / 8] ^= 1 << (bit % 8);
        check_batch(&[Case { key: parts[0], r: parts[1], s: parts[2] }], false);
    }
}

#[test]
fn one_invalid_signature_fails_a_batch_of_any_size() {
    let cases = build_valid_cases(LARGE_BATCH_SIZE);
    for size in (0..20).chain([224, 225, LARGE_BATCH_SIZE]) {
        check_batch(&cases[..size], true);
        for index in (0..size).rev().step_by(1 + size / 20) {
            let mut batch = cases[..size].to_vec();
            batch[index].s[0] ^= 1;
            check_batch(&batch, false);
        }
    }
}

#[test]
fn errors_that_cancel_in_a_plain_sum_fail_a_batch() {
    let mut cases = vec![build_valid_cases(1)[0]; 2];
    for (case, error) in cases.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
        case.s = (Scalar::from_bytes_mod_order(case.s) + error).to_bytes();
    }
    check_batch(&cases, false);
}
