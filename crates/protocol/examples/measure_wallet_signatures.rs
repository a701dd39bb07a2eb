//! Prints the time of one verification for each scheme, beside the cost that a sequencer charges for it.

use std::time::Instant;

use buttonwood_protocol::testing::{Scheme, TestWallet, build_withdrawal, derive_key};
use buttonwood_protocol::{
    Action, ChainId, NetworkId, Operation, TransferId, verify_signatures_in_lanes,
};

const NETWORK: NetworkId = NetworkId([7; 32]);
const OPERATION_COUNT: u32 = 512;
const ROUND_COUNT: usize = 9;

/// Returns the least time of `verify_all` for one operation, in microseconds.
fn measure_least_us(verify_all: impl Fn() -> bool) -> f64 {
    let durations = (0..ROUND_COUNT).map(|_| {
        let started_at = Instant::now();
        assert!(verify_all());
        started_at.elapsed() / OPERATION_COUNT
    });
    durations.min().unwrap_or_default().as_secs_f64() * 1e6
}

fn main() {
    let schemes = Scheme::ALL.map(|scheme| (scheme, 1));
    for (scheme, output_count) in schemes.into_iter().chain([(Scheme::Ethereum, 100)]) {
        let operations = Vec::from_iter((0..OPERATION_COUNT).map(|index| {
            let outputs = vec![build_withdrawal(1, 1).to_output(0); output_count];
            let (chain, transfer_id, action) =
                (ChainId(0), TransferId([0; 16]), Action::Withdraw { outputs });
            let operation =
                Operation { chain, transfer_id, valid_until_ms: 0, guard: None, action };
            TestWallet::new(scheme, derive_key("wallet", index)).sign_operation(NETWORK, operation)
        }));
        let time_us =
            measure_least_us(|| operations.iter().all(|it| it.verify_signature(NETWORK).is_ok()));
        let cost = operations[0].compute_signature_cost();
        println!("{scheme:?}, {output_count} outputs: {time_us:.1} us, cost {cost}");
        let checks =
            Vec::from_iter(operations.iter().filter_map(|it| it.build_ed25519_check(NETWORK)));
        if !checks.is_empty() {
            let time_us =
                measure_least_us(|| !verify_signatures_in_lanes(&checks, [1; 32]).contains(&false));
            println!("{scheme:?} in a batch: {time_us:.1} us");
        }
    }
}
