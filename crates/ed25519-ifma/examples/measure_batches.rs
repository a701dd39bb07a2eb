//! Prints the microseconds for a signature by batch size, here and in `ed25519-zebra`.

use std::time::Instant;

use buttonwood_ed25519_ifma::{Backend, SignedMessage};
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
    let is_supported = |backend: &Backend| backend.verify_batch(&[], [0; 32]).is_some();
    let backends = Vec::from_iter(Backend::ALL.into_iter().filter(is_supported));
    println!("batch [library, {backends:?}] (medians of {ROUND_COUNT} alternating rounds)");
    for batch in BATCH_SIZES.map(|size| &items[..size]) {
        let mut times_us = vec![Vec::new(); 1 + backends.len()];
        for _ in 0..ROUND_COUNT {
            let variants = [None].into_iter().chain(backends.iter().map(Some));
            for (times_us, backend) in times_us.iter_mut().zip(variants) {
                let started_at = Instant::now();
                let verdict = backend.and_then(|it| it.verify_batch(batch, rand::random()));
                assert!(verdict.unwrap_or_else(|| verify_with_library(batch)));
                times_us.push(started_at.elapsed().as_secs_f64() * 1e6 / batch.len() as f64);
            }
        }
        let medians = times_us
            .iter_mut()
            .map(|times_us| *times_us.select_nth_unstable_by(ROUND_COUNT / 2, f64::total_cmp).1);
        println!("{:5} {:5.1?}", batch.len(), Vec::from_iter(medians));
    }
}
