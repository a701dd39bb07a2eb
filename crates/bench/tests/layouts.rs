//! Each layout, client mode and action on hosts, on a small real cluster. A run fails if a fault is
//! skipped or an answer is wrong, so the assertions here only show that each option had its effect.

#[allow(dead_code, reason = "other tests use the rest")]
mod support;

use std::sync::Mutex;

use serde_json::{Value, json};
use support::Workspace;

/// These clusters are pinned to the same cores, so they run one at a time.
static CORES: Mutex<()> = Mutex::new(());

fn generate_trace(duration_s: u32, faults: &[&str]) -> Workspace {
    let workspace = Workspace::new();
    let counts = "--chain-count 3 --wallet-count 300 --token-count 5 --derive-rows";
    let generate =
        format!("generate --scenario peak {counts} --rate 100 --duration-s {duration_s}");
    workspace.run_command(&format!("{generate} --output-directory trace"), 0);
    let header = workspace.read_file("trace/faults.csv");
    workspace.write_file("trace/faults.csv", &(header + &faults.join("\n")));
    workspace
}

/// Returns the report of a run that passed.
fn run_trace(workspace: &Workspace, options: &str) -> Value {
    let _cores = CORES.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
    let run = format!("run --trace trace --output-directory result {options}");
    println!("{}", workspace.run_command(&run, 0));
    assert!(workspace.list_files("result").iter().all(|name| !name.starts_with("cluster")));
    serde_json::from_str(&workspace.read_file("result/report.json")).unwrap()
}

/// Control groups and network namespaces need root.
fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[test]
fn unary_clients_settle_every_row_and_make_each_type_of_read() {
    let workspace = generate_trace(3, &[]);
    let cores = if count_cores() > 1 { " --gateway-cores 1" } else { "" };
    let options = "--client-mode unary --client-count 20 --reads-per-transfer 2 --seal-delay-ms 25";
    let report = run_trace(&workspace, &format!("{options}{cores}"));
    assert!(report["changed_settings"].as_array().unwrap().contains(&json!("seal_delay_ms=25")));
    let row_count = report["row_count"].as_u64().unwrap();
    assert_eq!(report["reads"]["all"]["latency"]["row_count"], 2 * row_count);
    for name in ["balance", "status", "history"] {
        assert!(report["reads"][name]["answered_per_second"].as_f64().unwrap() > 0.0, "{name}");
    }
    workspace.run_command("check-history result", 0);
}

#[test]
fn polling_json_clients_outlast_a_killed_zone() {
    let workspace = generate_trace(4, &["1000,kill_zone,0,2000,"]);
    let report = run_trace(&workspace, "--hosts 3 --client-mode json --client-count 9 --polling");
    // The zone has a third of the sequencers, and of the clients' gateways.
    assert!(report["election_count"].as_u64().unwrap() > 0);
    assert!(report["error_counts"]["UNAVAILABLE"].as_u64().unwrap() > 0);
    assert!(report["cpu_seconds"]["supervisor"].is_number());
}

#[test]
fn the_report_shows_where_the_time_goes_on_each_host() {
    let report = run_trace(&generate_trace(3, &[]), "--hosts 3");
    let list_names = |items: &Value| {
        Vec::from_iter(items.as_array().unwrap().iter().map(|item| item["name"].to_string()))
    };
    let table = &report["time_table"];
    assert_eq!(
        (list_names(&table["client_stages"]).len(), list_names(&table["node_stages"]).len()),
        (3, 5)
    );
    for name in
        ["epoch_count", "bundle_count", "call_count", "api_request_count", "connection_count"]
    {
        assert!(table["counts"][name].as_u64().unwrap() > 0, "{name}");
    }
    let slowest_hosts = list_names(&table["slowest_percent"]["hosts"]);
    assert!(list_names(&report["hosts"]).contains(&slowest_hosts[0]), "{slowest_hosts:?}");
    // The machine comes first.
    for host in &report["hosts"].as_array().unwrap()[1..4] {
        let shares = host["cpu_percent"].as_object().unwrap().values();
        assert!((shares.map(|share| share.as_f64().unwrap()).sum::<f64>() - 100.0).abs() < 1.0);
        assert!(host["sent_packets_per_second"].as_u64().unwrap() > 0, "{host}");
    }
}

#[test]
fn a_partitioned_zone_loses_its_sequencers_and_recovers() {
    if is_root() {
        let report = run_trace(&generate_trace(6, &["500,partition_zone,1,5000,"]), "--hosts 3");
        assert!(report["election_count"].as_u64().unwrap() > 0);
    }
}

#[test]
fn a_host_loses_each_resource() {
    let mut faults =
        vec![("0,slow_host,aggregator,2000,resource=cpu;percent=50", "stolen_percent")];
    if is_root() && std::path::Path::new("/sys/fs/cgroup/blkio").exists() {
        faults.push(("2000,slow_host,1,2000,resource=quota;percent=1", "throttled_period_count"));
        faults
            .push(("4000,slow_host,sequencer,1000,resource=disk;percent=50", "writes_per_second"));
    }
    let rows = Vec::from_iter(faults.iter().map(|fault| fault.0));
    let report = run_trace(&generate_trace(6, &rows), "--hosts 3");
    for (index, (row, count_name)) in faults.into_iter().enumerate() {
        assert!(report["faults"][index]["counts"][count_name].as_u64().unwrap() > 0, "{row}");
    }
}

#[test]
fn an_action_that_the_layout_cannot_perform_is_refused() {
    let run = "run --trace trace --output-directory result";
    for (fault, options, expected) in [
        ("0,kill_zone,0,1,", "", "needs --hosts"),
        ("0,kill_zone,3,1,", " --hosts 3", "expected a zone below 3"),
        ("0,kill_follower,0,1,", " --hosts 3", "without --hosts"),
        ("0,slow_host,0,1,resource=cpu;percent=0", " --hosts 3", "expected 1 to 100"),
        ("", " --polling", "--polling needs"),
    ] {
        let output = generate_trace(1, &[fault]).run_command(&format!("{run}{options}"), 2);
        assert!(output.contains(expected), "{output}");
    }
}
