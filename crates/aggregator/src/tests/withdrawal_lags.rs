//! The bound that an outflow limit puts on a chain that chooses its timestamps.

use buttonwood_messages::aggregator::AggregatorError;
use buttonwood_protocol::limits::MAX_TIMELY_LAG_MS;
use buttonwood_protocol::*;

use super::fixture::*;
use crate::pipeline::Pipeline;
use crate::round::plan_proposal;

const CHAIN: ChainId = ChainId(0);
/// It refills by one base unit a millisecond.
const LIMIT: OutflowLimit =
    OutflowLimit { capacity: Amount(1_000_000), refill_per_second: Amount(1_000) };
const HOUR_MS: u64 = 3_600_000;

fn set_limit(leader: &mut Leader, limit: Option<OutflowLimit>) {
    let token = TokenId { issuer: CHAIN, index: 0 };
    leader.commit_change(RegistryChange::SetOutflowLimit { chain: CHAIN, token, limit });
}

fn start_limited_leader() -> Leader {
    let mut leader = Leader::new();
    leader.time_ms = 1_000 * HOUR_MS;
    leader.commit_change(RegistryChange::UpgradeChains { chains: vec![CHAIN] });
    set_limit(&mut leader, Some(LIMIT));
    leader
}

fn build_next_header(previous: &EpochHeader, timestamp_ms: u64, exit_count: u32) -> EpochHeader {
    let (registry_version, stored_height) = (RegistryVersion(2), previous.height);
    let header = build_successor(previous);
    EpochHeader { timestamp_ms, exit_count, registry_version, stored_height, ..header }
}

fn submit_epoch(
    leader: &mut Leader,
    timestamp_ms: u64,
    exit_count: u32,
) -> Result<(), AggregatorError> {
    let previous = &leader.state.get_chain(CHAIN).unwrap().header;
    let header = build_next_header(previous, timestamp_ms, exit_count);
    leader.submit_header(attest_with(&header, &[0, 1], 2)).map(drop)
}

#[test]
fn outflow_in_any_period_of_checkpoint_time_is_bounded_whatever_timestamps_a_chain_chooses() {
    let (mut refused_count, mut max_excess) = (0, 0);
    for seed in 0..12_u64 {
        let mut draw_count = 0_u64;
        let mut choose = |options: &[u64]| {
            draw_count += 1;
            let hash = buttonwood_merkle::hash_parts(&[&encode(&(seed, draw_count))]);
            options[usize::from(hash[0]) % options.len()]
        };
        let (mut leader, mut level) = (start_limited_leader(), None);
        let (mut timestamp_ms, mut outflows) = (0, Vec::new());
        for _ in 0..150 {
            let next_ms = match choose(&[0, 1_000, 59_000, 61_000, 1_000_000, HOUR_MS, 1, 1, 2]) {
                2 if seed % 2 == 0 => leader.time_ms - choose(&[0, MAX_TIMELY_LAG_MS]),
                step_ms => leader.time_ms.min(timestamp_ms + step_ms),
            };
            let (next_ms, exit_count) = (next_ms.max(timestamp_ms), choose(&[0, 1, 1, 1]) as u32);
            match submit_epoch(&mut leader, next_ms, exit_count) {
                Ok(()) if exit_count == 0 => timestamp_ms = next_ms,
                Ok(()) => {
                    let available = LIMIT.compute_available(level, next_ms).0;
                    let taken = available * u128::from(choose(&[0, 1, 1, 1]));
                    outflows.push((leader.time_ms, taken));
                    let amount = Amount(available - taken);
                    (level, timestamp_ms) =
                        (Some(OutflowLevel { amount, updated_at_ms: next_ms }), next_ms);
                }
                Err(AggregatorError::StaleTimestamp { .. }) => refused_count += 1,
                Err(error) => panic!("{error}"),
            }
            leader.time_ms += choose(&[0, 0, 0, 0, 0, 0, 20, 20, 10_000, 10 * HOUR_MS]);
            leader.commit_proposal(Default::default());
        }
        for (index, (start_ms, _)) in outflows.iter().enumerate() {
            let mut sum = 0;
            for (end_ms, taken) in &outflows[index..] {
                sum += taken;
                max_excess = sum.saturating_sub(u128::from(end_ms - start_ms)).max(max_excess);
            }
        }
    }
    let bound = 2 * LIMIT.capacity.0 + 2 * u128::from(MAX_TIMELY_LAG_MS);
    assert!(max_excess <= bound, "the outflow exceeded the refill by {max_excess}");
    assert!(refused_count > 0);
}

#[test]
fn stale_withdrawal_waits_across_a_restart_until_its_lag_has_grown_or_the_limit_is_removed() {
    for is_removed in [false, true] {
        let mut leader = start_limited_leader();
        assert_eq!(submit_epoch(&mut leader, 1, 1), Ok(()));
        assert_eq!(submit_epoch(&mut leader, 1 + MAX_TIMELY_LAG_MS, 1), Ok(()));
        assert_eq!(submit_epoch(&mut leader, HOUR_MS, 0), Ok(()));
        leader.reload_state();
        let wait_ms = HOUR_MS - 1 - MAX_TIMELY_LAG_MS;
        let refusal = AggregatorError::StaleTimestamp { timestamp_ms: HOUR_MS, wait_ms };
        assert_eq!(submit_epoch(&mut leader, HOUR_MS, 1), Err(refusal));
        match is_removed {
            true => set_limit(&mut leader, None),
            false => leader.time_ms += wait_ms,
        }
        assert_eq!(submit_epoch(&mut leader, HOUR_MS, 1), Ok(()));
    }
}

#[test]
fn one_proposal_takes_a_single_stale_withdrawal_and_any_number_of_timely_ones() {
    let leader = start_limited_leader();
    let header_counts = [0, leader.time_ms].map(|timestamp_ms| {
        let first = build_next_header(&build_first_header(0), timestamp_ms, 1);
        let second = build_next_header(&first, timestamp_ms, 1);
        let headers = [first, second].map(|header| attest_with(&header, &[0, 1], 2));
        let (calls, pipeline) =
            (leader.verify_calls(vec![headers.into()]), Pipeline::new(&leader.state));
        plan_proposal(&leader.state, &pipeline, calls.iter().collect(), leader.time_ms)
            .headers
            .len()
    });
    assert_eq!(header_counts, [1, 2]);
}
