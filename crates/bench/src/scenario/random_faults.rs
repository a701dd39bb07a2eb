//! `random-faults`: draws every fault action from the seed, with random targets, times and overlaps.
//!
//! `run` keeps a group within the fault model: it damages the next disk only after the previous
//! replica has caught up.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::performance::SPAM_EXITS_PER_MINUTE;
use super::timeline::Timeline;
use super::{PEAK, Scenario, Workload};
use crate::trace::{FaultAction, Trace};

const MEAN_INTERVAL_MS: u32 = 1_000;
const MAX_DURATION_MS: u32 = 4_000;
/// The dishonest actions come first, so that crashes and restarts follow them.
const DISHONEST_PHASE_MS: u32 = 6_000;
/// The busiest chains, so that faults often meet on one group.
const MAX_TARGET_CHAINS: u32 = 8;

pub(super) const RANDOM_FAULTS: Scenario = Scenario {
    name: "random-faults",
    description: "Every fault action, about one a second, drawn from the seed",
    workload: Workload { min_chain_count: 6, duration_s: 120, ..PEAK },
    extend_trace: Some(add_random_faults),
};

pub(super) const SPAM_AND_RANDOM_FAULTS: Scenario = Scenario {
    name: "spam-and-random-faults",
    description: "The same faults while one chain certifies 50 million exits a minute",
    workload: RANDOM_FAULTS.workload,
    extend_trace: Some(add_spam_and_random_faults),
};

#[derive(Clone, Copy)]
enum Scope {
    Chain,
    Group,
    Network,
}

/// An argument's value is drawn from the choices that `|` separates.
const ACTIONS: [(Scope, &str, &str); 21] = [
    (Scope::Chain, "kill_sequencer", "claims_in_flight=0|100|5000"),
    (Scope::Chain, "pause_sequencer", "claims_in_flight=0|100|5000"),
    (Scope::Group, "pause_sequencer", ""),
    (Scope::Group, "kill_follower", ""),
    (Scope::Group, "kill_chain", ""),
    (Scope::Group, "pause_chain", ""),
    (Scope::Group, "wipe_replica_disk", "role=sequencer|follower"),
    (Scope::Group, "restore_old_disk", "role=sequencer|follower"),
    (Scope::Group, "damage_log", "role=sequencer|follower;damage=torn_tail|corrupt_record"),
    (Scope::Group, "fill_disk", "role=sequencer|follower"),
    (Scope::Group, "replace_replica", "role=sequencer|follower"),
    (Scope::Group, "partition_chain", "mode=sequencer_only;direction=both|inbound|outbound"),
    (
        Scope::Group,
        "partition_chain",
        "mode=whole_chain|aggregator_replies;direction=both|inbound|outbound",
    ),
    (Scope::Network, "kill_aggregator_leader", ""),
    (Scope::Network, "kill_checker", ""),
    (Scope::Network, "kill_relayer", ""),
    (Scope::Network, "kill_gateway", ""),
    (Scope::Network, "power_loss", ""),
    (Scope::Network, "duplicate_withdrawals", "percent=5|50;maximum_delay_ms=0|5000"),
    (Scope::Network, "duplicate_claims", "percent=5|50;maximum_delay_ms=0|5000"),
    (Scope::Network, "replay_acknowledged_claims", "claim_count=100|2000"),
];

fn draw_step(
    action: &str,
    duration_ms: u32,
    arguments: &str,
    random: &mut Xoshiro256PlusPlus,
) -> [String; 1] {
    let pairs =
        arguments.split(';').filter_map(|pair| pair.split_once('=')).map(|(name, choices)| {
            let choices = Vec::from_iter(choices.split('|'));
            format!("{name}={}", choices.choose(random).expect("a split has a part"))
        });
    [format!("0,{action},{duration_ms},{}", Vec::from_iter(pairs).join(";"))]
}

fn add_random_faults(trace: &mut Trace, workload: &Workload, seed: u64) {
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut timeline = Timeline::new(trace, workload, workload.duration_s);
    // The last chain stays healthy, and the two before it are dishonest.
    let (spammer, liar) = (workload.chain_count - 3, workload.chain_count - 2);
    let draw_chain = |random: &mut Xoshiro256PlusPlus| {
        random.random_range(0..spammer.min(MAX_TARGET_CHAINS)).to_string()
    };
    let flood = format!("source_chain={spammer};claim_type=invalid_proof;claims_per_second=500");
    for (target, action, duration_ms, arguments) in [
        ("all".to_owned(), "skew_clocks", 0, "offset_ms=-36000000|5000|7200000"),
        (draw_chain(random), "prefill_exit_tree", 0, "exit_count=4294967200|1000000000000"),
        (draw_chain(random), "prefill_claim_history", 0, "claim_count=100|10000"),
        (spammer.to_string(), "start_spam", 1_000, "exits_per_minute=60000"),
        (
            liar.to_string(),
            "start_lying",
            1_000,
            "mode=overdraw|double_claim|claim_uncertified_root|equivocate|withhold_exit_data",
        ),
        (draw_chain(random), "flood_claims", 2_000, &flood),
    ] {
        timeline.add_steps(0, target, &draw_step(action, duration_ms, arguments, random));
    }

    let (mut time_ms, mut remaining_actions) = (DISHONEST_PHASE_MS, Vec::new());
    while time_ms < workload.duration_s * 1000 {
        if remaining_actions.is_empty() {
            remaining_actions = ACTIONS.to_vec();
            remaining_actions.shuffle(random);
        }
        let (scope, action, arguments) = remaining_actions.pop().expect("the list was refilled");
        let target = match scope {
            Scope::Network => "all".to_owned(),
            Scope::Group if random.random_ratio(1, 4) => "aggregator".to_owned(),
            Scope::Group | Scope::Chain => draw_chain(random),
        };
        let duration_ms = random.random_range(1..=MAX_DURATION_MS);
        timeline.add_steps(time_ms, target, &draw_step(action, duration_ms, arguments, random));
        time_ms += random.random_range(0..2 * MEAN_INTERVAL_MS);
    }
}

/// The short spam of `random-faults` lasts for the whole trace, at a rate that follows the scale.
fn add_spam_and_random_faults(trace: &mut Trace, workload: &Workload, seed: u64) {
    add_random_faults(trace, workload, seed);
    let scale = f64::from(workload.wallet_count) / f64::from(PEAK.wallet_count);
    for fault in &mut trace.faults {
        if let FaultAction::StartSpam { exits_per_minute, .. } = &mut fault.action {
            *exits_per_minute = (f64::from(SPAM_EXITS_PER_MINUTE) * scale) as u64;
            fault.duration_ms = 0;
        }
    }
}
