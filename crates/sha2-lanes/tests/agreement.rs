//! Checks every backend of this processor against NIST's vectors and against `sha2`.
//!
//! `data/` holds the byte-oriented short messages of NIST's Cryptographic Algorithm Validation Program.

use buttonwood_sha2_lanes::{Backend, sha256, sha512};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha256, Sha512};

/// Past the longest short input of both algorithms.
const MAX_LENGTH: usize = 300;

/// Returns the hashes of SHA-256 and SHA-512, on which all backends must agree.
fn hash_messages(messages: &[Vec<u8>]) -> (Vec<sha256::Hash>, Vec<sha512::Hash>) {
    let mut results = Vec::from_iter(Backend::list_supported().into_iter().map(|backend| {
        let mut hashes = Vec::new();
        sha256::append_hashes_with(backend, messages, &mut hashes, |it, input| input.append(it));
        (hashes, sha512::hash_batch(backend, messages, |it, input| input.append(it)))
    }));
    results.dedup();
    assert_eq!(results.len(), 1, "the backends disagree on {messages:?}");
    results.remove(0)
}

#[track_caller]
fn check_against_library(messages: &[Vec<u8>]) {
    let expected = messages.iter().map(|it| (Sha256::digest(it).0, Sha512::digest(it).0)).unzip();
    assert_eq!(hash_messages(messages), expected, "on {messages:?}");
}

/// Returns the messages of a response file, and their hashes in hex.
fn parse_vectors(text: &str) -> (Vec<Vec<u8>>, Vec<&str>) {
    let list_values = |name| text.lines().filter_map(move |line| line.strip_prefix(name));
    let messages = list_values("Len = ").zip(list_values("Msg = ")).map(|(bit_count, message)| {
        hex::decode(message).unwrap()[..bit_count.parse::<usize>().unwrap() / 8].to_vec()
    });
    (messages.collect(), list_values("MD = ").collect())
}

#[test]
fn nist_short_messages_have_their_hashes() {
    let (messages, expected) = parse_vectors(include_str!("data/SHA256ShortMsg.rsp"));
    assert_eq!(messages.len(), 65);
    assert_eq!(Vec::from_iter(hash_messages(&messages).0.iter().map(hex::encode)), expected);
    let (messages, expected) = parse_vectors(include_str!("data/SHA512ShortMsg.rsp"));
    assert_eq!(messages.len(), 129);
    assert_eq!(Vec::from_iter(hash_messages(&messages).1.iter().map(hex::encode)), expected);
}

#[test]
fn every_length_hashes_as_the_library_does_in_every_lane() {
    let mut random = StdRng::seed_from_u64(0);
    for length in 0..=MAX_LENGTH {
        let build_message = |_| Vec::from_iter((0..length).map(|_| random.random::<u8>()));
        check_against_library(&Vec::from_iter((0..16).map(build_message)));
    }
}

#[test]
fn batches_of_any_size_with_mixed_lengths_hash_as_the_library_does() {
    let mut random = StdRng::seed_from_u64(0);
    for size in (0..=50).cycle().take(1_000) {
        let max_length = random.random_range(0..=MAX_LENGTH);
        let build_message = |_| {
            let length = random.random_range(0..=max_length);
            Vec::from_iter((0..length).map(|_| random.random::<u8>()))
        };
        check_against_library(&Vec::from_iter((0..size).map(build_message)));
    }
}

#[test]
fn every_split_of_an_input_has_the_same_hash() {
    let bytes = Vec::from_iter(1..=200);
    for message in (0..=bytes.len()).map(|length| &bytes[..length]) {
        let splits = (0..=message.len()).map(|index| message.split_at(index));
        let mut hashes = sha256::hash_batch(splits.clone(), |parts, input| {
            input.append(parts.0);
            input.append(parts.1);
        });
        hashes.extend(splits.map(|(left, right)| sha256::hash_parts(&[left, right])));
        assert_eq!(hashes, vec![Sha256::digest(message).0; 2 * (message.len() + 1)]);
    }
}
