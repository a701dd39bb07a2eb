//! One seed from start to verdict.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use buttonwood_protocol::encode;

use crate::checks::{list_refunds, list_violations};
use crate::disaster::lose_disks_and_recover;
use crate::faults::FaultInjector;
use crate::hosts::inject_host_faults;
use crate::recovery::lose_and_recover_history;
use crate::retirement::retire_last_chain;
use crate::undecided_expiry::resolve_undecided_expiries;
use crate::{
    ArchiveMonitor, ClockFaults, Cluster, Configuration, Counters, Outcome, Workload,
    settle_transfers,
};

const FAULT_DURATION: Duration = Duration::from_secs(15);

#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    /// Covers the time and size of every network segment, and every answer to a client.
    pub trace_hash: u64,
    pub counters: Counters,
}

/// Runs the workload under random faults, heals, settles and checks.
///
/// # Panics
/// If a node panics, the healed network does not settle, or a check fails.
pub fn run_seed(configuration: Configuration) -> Report {
    let warm_up_duration = configuration.warm_up_duration;
    let mut cluster = Cluster::start(configuration);
    let mut aggregator_key = None;
    if cluster.network.configuration.has_recovery {
        aggregator_key = Some(lose_and_recover_history(&mut cluster));
        // A later fault could deliver the exits that the recovery has skipped.
        check_cluster(&mut cluster, ClockFaults::default());
    }
    let workload = Workload::start(&cluster);
    let has_archiver = cluster.network.configuration.has_archiver;
    let archive_monitor = has_archiver.then(|| ArchiveMonitor::start(&cluster));
    if !warm_up_duration.is_zero() {
        cluster.simulation.run_for(warm_up_duration);
    }
    let mut clock_faults = ClockFaults::default();
    if cluster.network.configuration.has_controller {
        inject_host_faults(&mut cluster);
    } else if cluster.network.configuration.has_retirement {
        cluster.simulation.run_for(FAULT_DURATION / 5);
    } else {
        let mut injector = FaultInjector::new(&mut cluster, aggregator_key);
        injector.inject_faults(FAULT_DURATION);
        workload.stop();
        clock_faults = injector.heal_cluster();
        resolve_undecided_expiries(&mut cluster, &workload, &clock_faults);
    }
    workload.finish(&mut cluster);
    if cluster.network.configuration.has_retirement {
        retire_last_chain(&mut cluster);
    }
    if let Some(monitor) = archive_monitor {
        monitor.check_cuts(&mut cluster);
        check_cluster(&mut cluster, clock_faults.clone());
        lose_disks_and_recover(&mut cluster);
    }
    let outcome = check_cluster(&mut cluster, clock_faults);

    let mut hasher = DefaultHasher::new();
    cluster.simulation.get_trace_hash().hash(&mut hasher);
    outcome.calls.iter().for_each(|call| encode(&call.result).hash(&mut hasher));
    let mut counters = cluster.get_counters();
    counters.add_count("run: simulated seconds", cluster.simulation.get_elapsed().as_secs());
    count_outcome(&outcome, &mut counters);
    for name in cluster.object_store.lock_objects().keys() {
        let owner = match name.split('/').next() {
            Some("aggregator") => "the aggregator",
            Some("archiver") => "the archiver",
            _ => "chains",
        };
        counters.add_count(format!("run: objects of {owner}"), 1);
    }
    Report { trace_hash: hasher.finish(), counters }
}

fn check_cluster(cluster: &mut Cluster, clock_faults: ClockFaults) -> Outcome {
    let outcome = Outcome { clock_faults: Some(clock_faults), ..settle_transfers(cluster) };
    let violations = Vec::from_iter(list_violations(&outcome).iter().map(ToString::to_string));
    assert!(violations.is_empty(), "{}", violations.join("; "));
    outcome
}

fn count_outcome(outcome: &Outcome, counters: &mut Counters) {
    counters.add_count("run: calls", outcome.calls.len() as u64);
    for error in outcome.calls.iter().flat_map(|call| call.list_errors()) {
        counters.add_count(format!("error: {}", error.code), 1);
    }
    counters.add_count("run: registry versions", outcome.registry_entries.len() as u64);
    for epoch in outcome.epochs.iter().flatten() {
        counters.add_count("run: epochs", 1);
        let operations = epoch.record.operations.iter().filter(|it| !it.signer.is_ed25519());
        counters.add_count("run: operations of other keys than Ed25519", operations.count() as u64);
        counters.add_count("run: refunds", list_refunds(epoch).count() as u64);
        counters.add_count("run: operations", epoch.record.operations.len() as u64);
        counters.add_count("run: credits", epoch.certificate.header.claim_count.into());
        counters
            .add_count("run: returns", epoch.record.witness.input.extension.returns.len() as u64);
    }
}
