//! A fixed set of random runs.

use std::ops::Range;

use buttonwood_simulation::{Configuration, Counters, Report, run_seed};

const MAX_EXTRA_SEEDS: usize = 12;

fn run_drawn_seed(seed: u64) -> Report {
    println!("seed {seed}");
    run_seed(Configuration::draw(seed))
}

/// Also requires that each counter of `names` is positive, so that the faults reach the code that they are meant for.
/// Any change to a node changes what a seed draws, so up to [`MAX_EXTRA_SEEDS`] further ones run while a counter is 0.
fn run_until_covered(seeds: Range<u64>, names: &[&str], configure: fn(&mut Configuration)) {
    let mut totals = Counters::default();
    let extra_seeds = (1_000 * seeds.end..).take(MAX_EXTRA_SEEDS);
    for seed in seeds.clone().chain(extra_seeds) {
        if !seeds.contains(&seed) && names.iter().all(|name| totals.get_count(name) > 0) {
            break;
        }
        println!("seed {seed}");
        let mut configuration = Configuration::draw(seed);
        configure(&mut configuration);
        for (name, count) in run_seed(configuration).counters.0 {
            totals.add_count(name, count);
        }
    }
    for name in names {
        assert!(totals.get_count(name) > 0, "counter {name:?} is 0 in {totals:#?}");
    }
}

fn run_seeds(seeds: Range<u64>) {
    let names = [
        "raft: elections won",
        "raft: gate waits",
        "log: sending a snapshot",
        "fault: disk loss: rollback",
        "error: EXPIRED",
        "error: NOT_SEQUENCER",
        "error: TRANSFER_ID_CONFLICT",
        "run: credits",
        "run: objects of chains",
        "fault: object store",
    ];
    run_until_covered(seeds, &names, |_| {});
}

#[test]
fn seeds_0_to_11_keep_every_invariant() {
    run_seeds(0..12);
}

#[test]
fn seeds_12_to_23_keep_every_invariant() {
    run_seeds(12..24);
}

#[test]
fn a_seed_replays_exactly_on_another_thread() {
    let reports = Vec::from_iter((24..26).map(|seed| {
        let replay = std::thread::spawn(move || run_drawn_seed(seed)).join().unwrap();
        assert_eq!(run_drawn_seed(seed), replay);
        replay
    }));
    assert_ne!(reports[0].trace_hash, reports[1].trace_hash);
}

#[test]
fn handovers_to_preferred_leaders_keep_every_invariant() {
    run_until_covered(26..32, &["log: handing over to a preferred replica"], |configuration| {
        let chains = configuration.chains.iter_mut().map(|chain| &mut chain.replication);
        for (settings, index) in chains.chain([&mut configuration.aggregator.replication]).zip(1..)
        {
            // A handover then follows 0.5 to 1 s of stability, which fits between the faults.
            (settings.preferred_leader, settings.heartbeat_interval_ms) = (Some(index % 3), 40);
        }
    });
}

#[test]
fn recoveries_from_a_backup_keep_every_invariant() {
    let names = [
        "fault: recovery with a backlog",
        "fault: recovery with clocks that ran ahead",
        "fault: recovery with hosts that return",
        "fault: recovery with two empty disks",
        "fault: recovery with a disk that returns",
        "fault: recovery with raw copies of every disk",
        "fault: recovery with claims under lost checkpoints",
    ];
    run_until_covered(32..40, &names, |configuration| configuration.has_recovery = true);
}

#[test]
fn rolling_upgrades_and_rollbacks_keep_every_invariant() {
    let reports = Vec::from_iter((40..46).map(|seed| {
        println!("seed {seed}");
        run_seed(Configuration { has_upgrade: true, ..Configuration::draw(seed) })
    }));
    for name in ["fault: rollback of a node", "log: finalizing a format version"] {
        assert!(reports.iter().all(|report| report.counters.get_count(name) > 0), "no {name}");
    }
}
