//! Prints the microseconds for a signature by batch size, here and in `ed25519-zebra`.

use std::time::Instant;

use buttonwood_ed25519_ifma::{SignedMessage, verify_batch};
use ed25519_zebra::{Signature, SigningKey, VerificationKeyBytes, batch};

const BATCH_SIZES: [usize; 13] = [1, 2, 3, 5, 10, 20, 50, 100, 200, 250, 500, 1_024, 4_096];
const ROUND_COUNT: usize = 101;
const MESSAGE: [u8; 75] = [7; _];

fn verify_with_library(batch: &[SignedMessage]) -> bool {
    let mut verifier = batch::Verifier::new();
    for item in batch {
        let (key, signature) = ((*item.public_key).into(), Signature::from_bytes(item.signature));
        verifier.queue((key, signature, item.message));
    }
    verifier.verify(rand::rng()).is_ok()
}

fn verify_in_lanes(batch: &[SignedMessage]) -> bool {
    verify_batch(batch, rand::random()).expect("the processor has AVX-512 IFMA")
}

fn main() {
    let signed = Vec::from_iter((0..BATCH_SIZES[BATCH_SIZES.len() - 1]).map(|_| {
        let key = SigningKey::from(rand::random::<[u8; 32]>());
        (VerificationKeyBytes::from(&key).into(), key.sign(&MESSAGE).to_bytes())
    }));
    let items = Vec::from_iter(signed.iter().map(|(public_key, signature)| SignedMessage {
        public_key,
        signature,
        message: &MESSAGE,
    }));
    println!("batch  library  lanes  (medians of {ROUND_COUNT} alternating rounds)");
    for size in BATCH_SIZES {
        let mut times_us = [Vec::new(), Vec::new()];
        for _ in 0..ROUND_COUNT {
            for (times_us, verify) in
                times_us.iter_mut().zip([verify_with_library, verify_in_lanes])
            {
                let started_at = Instant::now();
                assert!(verify(&items[..size]));
                times_us.push(started_at.elapsed().as_secs_f64() * 1e6 / size as f64);
            }
        }
        let [library_us, lanes_us] = times_us
            .map(|mut times| *times.select_nth_unstable_by(ROUND_COUNT / 2, f64::total_cmp).1);
        println!("{size:5}  {library_us:7.1}  {lanes_us:5.1}");
    }
}
