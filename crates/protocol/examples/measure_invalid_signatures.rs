//! Prints the microseconds for a signature, in batches from 64 clients, with and without 1% invalid.

use std::time::Instant;

use buttonwood_protocol::{
    Action, ChainId, NetworkId, Operation, SecretKey, SignatureCheck, TransferId, WalletVerifier,
    verify_signatures,
};

const BATCH_SIZE: u64 = 1_024;
const CLIENT_COUNT: u64 = 64;
const ROUND_COUNT: usize = 301;

/// `select_client` gives the client of the invalid signature at an index, if there are any.
fn build_checks(select_client: Option<fn(u64) -> u64>) -> Vec<(u64, SignatureCheck)> {
    let (network, transfer_id) = (NetworkId([0; 32]), TransferId([0; 16]));
    Vec::from_iter((0..BATCH_SIZE).map(|index| {
        let action = Action::Withdraw { outputs: Vec::new() };
        let operation =
            Operation { chain: ChainId(0), transfer_id, valid_until_ms: 0, action, guard: None };
        let mut signed = operation.sign(network, &SecretKey::from_seed(rand::random()));
        let invalid_client =
            select_client.filter(|_| index % 100 == 50).map(|select| select(index));
        signed.operation.valid_until_ms += u64::from(invalid_client.is_some());
        (
            invalid_client.unwrap_or(index % CLIENT_COUNT),
            signed.build_ed25519_check(network).unwrap(),
        )
    }))
}

fn main() {
    let workloads = [
        ("all valid", build_checks(None)),
        (
            "1% invalid, from 3 further clients",
            build_checks(Some(|index| CLIENT_COUNT + index % 3)),
        ),
        ("1% invalid, from 3 of the clients", build_checks(Some(|index| index % 3))),
    ];
    let mut states = workloads.each_ref().map(|_| (WalletVerifier::default(), [vec![], vec![]]));
    for _ in 0..ROUND_COUNT {
        for ((_, checks), (verifier, times_us)) in workloads.iter().zip(&mut states) {
            let plain_checks = Vec::from_iter(checks.iter().map(|(_, check)| *check));
            let started_at = Instant::now();
            let expected = verify_signatures(&plain_checks, rand::random());
            let library_time = started_at.elapsed();
            assert_eq!(verifier.verify_signatures(checks, rand::random()), expected);
            let times = [library_time, started_at.elapsed() - library_time];
            for (times_us, time) in times_us.iter_mut().zip(times) {
                times_us.push(time.as_secs_f64() * 1e6 / BATCH_SIZE as f64);
            }
        }
    }
    println!("library  sequencer  (medians of {ROUND_COUNT} alternating rounds)");
    for ((name, _), (_, times_us)) in workloads.iter().zip(states) {
        let [library_us, sequencer_us] = times_us
            .map(|mut times| *times.select_nth_unstable_by(ROUND_COUNT / 2, f64::total_cmp).1);
        println!("{library_us:7.2}  {sequencer_us:9.2}  {name}");
    }
}
