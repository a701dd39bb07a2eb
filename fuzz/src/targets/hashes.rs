//! Compares every backend's batches of SHA-256 and SHA-512 with `sha2`.
//!
//! An input is a list of messages. Each is a byte with its length, a byte with the size of the parts
//! in which it is appended, and its bytes.

use buttonwood_sha2_lanes::{Backend, sha256, sha512};
use sha2::{Digest, Sha256, Sha512};

pub fn list_batches() -> Vec<Vec<u8>> {
    let build_batch = |lengths: &[u8]| {
        let build_message = |&length| [length, length / 3].into_iter().chain(0..length);
        Vec::from_iter(lengths.iter().flat_map(build_message))
    };
    let boundaries = [0, 1, 55, 56, 63, 64, 111, 112, 119, 120, 127, 128, 239, 240, 255];
    [&[65; 16][..], &[34; 41], &boundaries, &boundaries.repeat(3)].map(build_batch).into()
}

/// Returns whether the input ends with a complete message.
pub fn run_batch(mut input: &[u8]) -> bool {
    let mut messages = Vec::new();
    while let [length, part_size, remainder @ ..] = input
        && let Some((message, remainder)) = remainder.split_at_checked(usize::from(*length))
    {
        messages.push((message, 1 + usize::from(*part_size)));
        input = remainder;
    }
    for backend in Backend::list_supported() {
        let mut hashes = Vec::new();
        sha256::append_hashes_with(backend, &messages, &mut hashes, |(message, size), input| {
            message.chunks(*size).for_each(|part| input.append(part));
        });
        let expected = messages.iter().map(|(message, _)| Sha256::digest(message).0);
        assert!(hashes.into_iter().eq(expected), "SHA-256 differs with {backend:?}");
        let hashes = sha512::hash_batch(backend, &messages, |(message, size), input| {
            message.chunks(*size).for_each(|part| input.append(part));
        });
        let expected = messages.iter().map(|(message, _)| Sha512::digest(message).0);
        assert!(hashes.into_iter().eq(expected), "SHA-512 differs with {backend:?}");
    }
    input.is_empty()
}
