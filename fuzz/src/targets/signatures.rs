//! Compares each backend of the batch verifier with `ed25519-zebra`.
//!
//! An input is a byte of flags and some records. A record is a byte of flags and three 32-byte
//! values. They are a key, `R` and `s`, or else a secret, a nonce and a message to sign, so that
//! mutations also yield valid signatures.

use buttonwood_ed25519_ifma::{Backend, SignedMessage};
use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_zebra::{Signature, VerificationKey};
use sha2::{Digest, Sha256, Sha512};

const RECORD_BYTES: usize = 1 + 3 * 32;
const MAX_RECORDS: usize = 12;
/// In a record's flags. The low six bits select the torsion of its key and of its `R`.
const IS_LITERAL: u8 = 0x80;
/// With all of these flags, the records are repeated until the batch is summed in buckets.
const IS_LARGE: u8 = 0x03;
const LARGE_BATCH_SIZE: usize = 460;

fn build_signature([flags, values @ ..]: &[u8; RECORD_BYTES]) -> ([u8; 32], [u8; 64], [u8; 32]) {
    let (&[first, second, third], []) = values.as_chunks() else { unreachable!("there are three") };
    if flags & IS_LITERAL != 0 {
        return (first, Signature::from_components(second, third).to_bytes(), [0; 32]);
    }
    let [secret, nonce] = [first, second].map(Scalar::from_bytes_mod_order);
    let [key, r] = [(secret, flags & 7), (nonce, flags >> 3 & 7)].map(|(scalar, torsion_index)| {
        (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[usize::from(torsion_index)]).compress().0
    });
    let k =
        Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, key, third].as_flattened()).into());
    (key, Signature::from_components(r, (nonce + k * secret).to_bytes()).to_bytes(), third)
}

pub fn list_batches() -> Vec<Vec<u8>> {
    let signed: [u8; RECORD_BYTES] =
        std::array::from_fn(|index| if index <= 64 { index as u8 + 9 } else { 0 });
    let (key, signature, _) = build_signature(&signed);
    let literal = [&[IS_LITERAL][..], &key, &signature].concat();
    let small_order = [&[IS_LITERAL][..], &[0; 96]].concat();
    vec![
        [&[0][..], &signed].concat(),
        [&[0][..], &literal].concat(),
        [&[0][..], &small_order].concat(),
        [&[0][..], &signed, &[0x7f; RECORD_BYTES], &[0; RECORD_BYTES], &literal].concat(),
        [&[IS_LARGE][..], &signed, &literal].concat(),
    ]
}

pub fn run_batch(input: &[u8]) -> bool {
    let Some((flags, records)) = input.split_first() else { return false };
    let signed =
        Vec::from_iter(records.as_chunks().0.iter().take(MAX_RECORDS).map(build_signature));
    let is_valid = signed.iter().all(|(key, signature, message)| {
        let key = VerificationKey::try_from(*key);
        key.and_then(|key| key.verify(&Signature::from_bytes(signature), message)).is_ok()
    });
    let size = if flags & IS_LARGE == IS_LARGE { LARGE_BATCH_SIZE } else { signed.len() };
    let items = signed.iter().cycle().take(size);
    let batch = Vec::from_iter(items.map(|(public_key, signature, message)| SignedMessage {
        public_key,
        signature,
        message,
    }));
    for backend in Backend::ALL {
        let verdict = backend.verify_batch(&batch, Sha256::digest(input).into());
        assert_ne!(verdict, Some(!is_valid), "{backend:?} disagrees with the library");
    }
    is_valid
}
