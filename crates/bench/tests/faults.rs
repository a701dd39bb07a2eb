//! A small version of each fault scenario, on real processes. A run fails if a fault is skipped or a
//! promise is broken, so the assertions here only show that the faults really happened.

#[allow(dead_code, reason = "other tests use the rest")]
mod support;

use std::sync::{Condvar, Mutex};

use serde_json::Value;
use support::Workspace;

/// A cluster has up to 36 processes, and a starved one would miss its 10 s deadlines.
const CORES_PER_CLUSTER: usize = 4;

/// Limits how many clusters run at once.
struct ClusterPermit;

static RUNNING_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_ENDED: Condvar = Condvar::new();

impl ClusterPermit {
    fn acquire() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let is_full = |count: &mut usize| *count >= core_count.div_ceil(CORES_PER_CLUSTER);
        *CLUSTER_ENDED.wait_while(RUNNING_COUNT.lock().unwrap(), is_full).unwrap() += 1;
        Self
    }
}

impl Drop for ClusterPermit {
    fn drop(&mut self) {
        *RUNNING_COUNT.lock().unwrap() -= 1;
        CLUSTER_ENDED.notify_one();
    }
}

fn generate_trace(scenario: &str, duration_s: u32) -> Workspace {
    let workspace = Workspace::new();
    let options = format!("--scale 0.001 --rate 200 --seed 1 --duration-s {duration_s}");
    workspace.run_command(
        &format!("generate --scenario {scenario} {options} --output-directory trace"),
        0,
    );
    workspace
}

/// Returns the report of a run that passed.
fn run_trace(workspace: &Workspace, cadence: &str) -> Value {
    let _permit = ClusterPermit::acquire();
    let run = format!("run --trace trace --output-directory result --epoch-cadence {cadence}");
    println!("{}", workspace.run_command(&run, 0));
    assert!(workspace.list_files("result").iter().all(|name| !name.starts_with("cluster")));
    let report: Value = serde_json::from_str(&workspace.read_file("result/report.json")).unwrap();
    let fault_count = workspace.read_file("trace/faults.csv").lines().count() - 1;
    assert_eq!(report["faults"].as_array().unwrap().len(), fault_count);
    report
}

/// Returns one count of each fault whose row contains `pattern`.
fn list_counts(report: &Value, pattern: &str, name: &str) -> Vec<u64> {
    let faults = report["faults"].as_array().unwrap().iter();
    let matching = faults.filter(|fault| fault["row"].as_str().unwrap().contains(pattern));
    matching.map(|fault| fault["counts"][name].as_u64().unwrap_or(0)).collect()
}

#[track_caller]
fn assert_counts_positive(report: &Value, pattern: &str, name: &str, fault_count: usize) {
    let counts = list_counts(report, pattern, name);
    assert!(counts.len() == fault_count && !counts.contains(&0), "{name} of {pattern}: {counts:?}");
}

fn check_sequencer_failover(cadence: &str) {
    let report = run_trace(&generate_trace("sequencer-failover", 20), cadence);
    assert_counts_positive(&report, "claims_in_flight=5000", "unanswered_claim_count", 8);
    assert_counts_positive(&report, "step=before_commit", "unreplicated_entry_count", 2);
    assert_counts_positive(&report, "step=after_", "percent_at_step", 6);
}

#[test]
fn claims_survive_a_failover_at_every_pipeline_step() {
    check_sequencer_failover("adaptive");
}

#[test]
fn claims_survive_a_failover_at_every_pipeline_step_at_the_fixed_cadence() {
    check_sequencer_failover("fixed");
}

/// Only epochs of thousands of operations are filled and applied on several threads.
#[test]
fn large_epochs_debit_each_wallet_once_with_a_cold_cache_and_after_a_failover() {
    const WALLET_COUNT: usize = 6_000;
    let workspace = Workspace::new();
    let settings =
        r#"{"chain_count": 2, "filler_token": 0, "reserved_wallet_by_chain": [9000, 9001]}"#;
    workspace.write_file("trace/trace.json", settings);
    let mut genesis = "chain,wallet,token,amount\n0,9000,0,1\n1,9001,0,1\n".to_owned();
    genesis.extend((0..WALLET_COUNT).map(|wallet| format!("0,{wallet},0,{}\n", 10 + wallet)));
    workspace.write_file("trace/genesis.csv", &genesis);
    let mut transfers = "time_ms,source_chain,sender,destination_chain,recipient,token,amount,\
                         claim_delay_ms\n"
        .to_owned();
    for time_ms in [0, 12_000] {
        transfers
            .extend((0..WALLET_COUNT).map(|wallet| format!("{time_ms},0,{wallet},1,8000,0,5,\n")));
    }
    workspace.write_file("trace/transfers.csv", &transfers);
    let faults = "time_ms,action,target,duration_ms,argument\n12000,kill_sequencer,0,1000,\n";
    workspace.write_file("trace/faults.csv", faults);

    let report = run_trace(&workspace, "fixed");
    assert_eq!(report["outcome_counts"]["settled"], 2 * WALLET_COUNT);
    let epochs = workspace.read_file("result/epochs.csv");
    let exit_counts = epochs.lines().filter_map(|row| row.split(',').nth(4)?.parse::<usize>().ok());
    assert!(exit_counts.max() >= Some(WALLET_COUNT / 2), "{epochs}");
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "fill_disk needs Linux")]
fn a_lost_or_damaged_disk_loses_nothing_acknowledged() {
    let report = run_trace(&generate_trace("disk-loss", 58), "adaptive");
    assert_counts_positive(&report, "fill_disk", "exit_count", 4);
    assert_counts_positive(&report, "replace_replica", "refusing_peer_count", 4);
}

#[test]
fn crashes_power_loss_and_wrong_clocks_lose_nothing_acknowledged() {
    let report = run_trace(&generate_trace("process-failures", 20), "adaptive");
    assert_counts_positive(&report, "duplicate_", "duplicate_count", 2);
    let has_fallen_back = report["faults"].to_string().contains("only SIGKILL");
    assert_eq!(report["unsynced_writes_dropped"], !has_fallen_back);
}

#[test]
fn each_returnable_transfer_has_one_outcome_across_failovers() {
    let report = run_trace(&generate_trace("returns", 20), "adaptive");
    for name in ["returned_count", "credited_count"] {
        assert_counts_positive(&report, "send_returnable_transfers", name, 1);
    }
}

#[test]
fn a_refused_or_expired_transfer_never_executes_when_it_is_resent() {
    let report = run_trace(&generate_trace("final-errors", 20), "adaptive");
    assert_counts_positive(&report, "send_expiring_transfers", "expired_count", 1);
    let rejected_count = report["outcome_counts"]["rejected"].as_u64().unwrap();
    let refusal_count = report["error_counts"]["INSUFFICIENT_BALANCE"].as_u64().unwrap();
    assert!(rejected_count > 0 && refusal_count >= 2 * rejected_count, "{report}");
}

#[test]
fn a_partition_or_stall_delays_only_its_own_chain() {
    let report = run_trace(&generate_trace("partitions", 30), "adaptive");
    // A row of a chain that stalls for 25 s cannot settle within the first 10 s.
    let faults = report["faults"].as_array().unwrap().iter();
    let stalls = faults.filter(|fault| fault["row"].as_str().unwrap().contains(",25000,"));
    let p99s_ms = Vec::from_iter(stalls.map(|fault| fault["target_p99_ms"].as_f64().unwrap()));
    assert!(p99s_ms.len() == 3 && p99s_ms.iter().all(|p99_ms| *p99_ms > 10_000.0), "{p99s_ms:?}");
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "fill_disk needs Linux")]
fn random_overlapping_faults_break_no_promise() {
    run_trace(&generate_trace("random-faults", 36), "adaptive");
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "fill_disk needs Linux")]
fn spam_is_certified_throughout_random_faults_and_power_losses() {
    let workspace = generate_trace("spam-and-random-faults", 36);
    assert!(workspace.read_file("trace/faults.csv").contains("power_loss"));
    // 50,000 exits a minute at this scale.
    let report = run_trace(&workspace, "adaptive");
    assert!(report["certified_spam_exit_count"].as_u64().unwrap() >= 30_000, "{report}");
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "measure_window needs Linux")]
fn a_history_of_batched_claims_is_checked_and_a_window_reports_each_cost() {
    let workspace = generate_trace("peak", 4);
    let faults = "time_ms,action,target,duration_ms,argument
        0,prefill_claim_history,1,0,claim_count=20001;unclaimed_percent=25
        0,measure_window,1,4000,";
    workspace.write_file("trace/faults.csv", faults);
    let report = run_trace(&workspace, "adaptive");
    assert_eq!(list_counts(&report, "prefill", "claim_count"), [20_001]);
    let costs = report["windows"][0]["by_chain"][1].as_object().unwrap();
    assert!(costs.values().all(|cost| cost.as_f64().unwrap() > 0.0), "{costs:?}");
}

#[test]
fn a_power_loss_during_a_replacement_loses_nothing_acknowledged() {
    let workspace = generate_trace("peak", 6);
    let faults = "time_ms,action,target,duration_ms,argument
        500,replace_replica,1,3000,role=follower
        2500,power_loss,all,500,";
    workspace.write_file("trace/faults.csv", faults);
    run_trace(&workspace, "adaptive");
}

#[test]
fn faults_apply_to_all_chains_to_nodes_that_are_down_and_without_an_end() {
    let workspace = generate_trace("peak", 8);
    let faults = "time_ms,action,target,duration_ms,argument
        500,kill_sequencer,all,500,claims_in_flight=50
        2000,kill_chain,0,1500,
        2200,pause_sequencer,0,2000,
        2400,wipe_replica_disk,all,100,role=follower
        2600,partition_chain,all,1000,mode=sequencer_only
        3000,restore_old_disk,all,100,role=sequencer
        4000,kill_checker,all,1000,
        4100,kill_checker,all,1000,
        6000,pause_sequencer,aggregator,86400000,";
    workspace.write_file("trace/faults.csv", faults);
    let report = run_trace(&workspace, "adaptive");
    assert_eq!(report["outcome_counts"]["unfinished"], 0);
    assert!(report["faults"].to_string().contains("had no leader"));
}

#[test]
fn a_chain_settles_while_its_sequencer_stays_paused() {
    let workspace = generate_trace("peak", 8);
    let faults = "time_ms,action,target,duration_ms,argument\n2000,pause_sequencer,1,86400000,";
    workspace.write_file("trace/faults.csv", faults);
    assert_eq!(run_trace(&workspace, "adaptive")["outcome_counts"]["unfinished"], 0);
}

/// The restart falls among the replacements, which are issued one after another.
#[test]
fn a_replacement_starts_once_when_another_fault_restarts_its_replica() {
    let workspace = generate_trace("peak", 4);
    let faults = "time_ms,action,target,duration_ms,argument
        1000,kill_chain,all,1000,
        1995,replace_replica,all,100,role=follower";
    workspace.write_file("trace/faults.csv", faults);
    assert_counts_positive(
        &run_trace(&workspace, "adaptive"),
        "replace_",
        "refusing_peer_count",
        1,
    );
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "start_abuse needs Linux")]
fn abuse_by_clients_and_members_stops_no_transfer() {
    let report = run_trace(&generate_trace("abuse", 8), "adaptive");
    assert_counts_positive(&report, "start_abuse", "request_count", 6);
    assert_counts_positive(&report, "slow_name_resolution", "lookup_count", 1);
}

#[test]
fn invalid_signatures_are_refused_beside_valid_ones() {
    let report = run_trace(&generate_trace("invalid-signatures", 8), "adaptive");
    assert_counts_positive(&report, "flood_invalid_signatures", "refused_count", 1);
}

/// The other scenarios of high rates differ from these only in their size.
#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "measure_window needs Linux")]
fn each_shape_of_load_settles() {
    for scenario in [
        "shifting-peak",
        "busy-neighbours",
        "sudden-floods",
        "idle",
        "one-source",
        "one-destination",
        "bursty-overload",
    ] {
        run_trace(&generate_trace(scenario, 3), "adaptive");
    }
}

#[test]
fn a_chain_with_a_sick_sequencer_meets_its_deadline() {
    let report = run_trace(&generate_trace("sick-sequencers", 15), "adaptive");
    assert_counts_positive(&report, "stall_disk", "role_change_count", 1);
    let faults = report["faults"].as_array().unwrap();
    assert!(faults.iter().all(|fault| fault["target_outage_ms"].is_u64()), "{faults:?}");
    // A chain that has lost its relayers still gets certificates.
    assert!(report["latency"]["worst_chain_p99_ms"].as_f64().unwrap() < 10_000.0);
}

#[test]
fn every_chain_meets_its_deadline_with_a_sick_aggregator() {
    let report = run_trace(&generate_trace("sick-aggregator", 45), "adaptive");
    assert_counts_positive(&report, "stall_disk", "role_change_count", 1);
}
