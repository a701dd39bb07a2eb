//! Replays small traces against real clusters, through the binary.

mod support;

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use support::Workspace;

const RUN: &str = "run --trace trace --output-directory result";
const OUTPUT_FILES: [&str; 6] =
    ["balances.csv", "epochs.csv", "history.bin", "report.html", "report.json", "transfers.csv"];

#[test]
fn a_generated_trace_settles_and_leaves_only_the_outputs() {
    let workspace = Workspace::new();
    let generate =
        "generate --scenario peak --scale 0.01 --seed 1 --duration-s 3 --output-directory trace";
    workspace.run_command(generate, 0);
    let summary = workspace.run_command(RUN, 0);
    assert!(summary.lines().last().unwrap().starts_with("PASSED"), "{summary}");
    assert_eq!(workspace.list_files("result"), OUTPUT_FILES);

    let report: serde_json::Value =
        serde_json::from_str(&workspace.read_file("result/report.json")).unwrap();
    let row_count = workspace.read_file("trace/transfers.csv").lines().count() as u64 - 1;
    let get_count = |outcome: &str| report["outcome_counts"][outcome].as_u64().unwrap();
    assert_eq!(get_count("settled") + get_count("unclaimed"), row_count);
    assert_eq!(report["violations"], serde_json::json!([]));
    assert!(report["latency"]["overall"]["p99_ms"].is_f64());
    // Three replicas each keep at least the signed operation.
    assert!(report["disk_bytes_stored"].as_u64().unwrap() > 3 * 150 * row_count, "{summary}");
    if cfg!(target_os = "linux") {
        assert!(report["peak_rss_bytes"]["chain"].as_u64().unwrap() > 0);
        assert!(report["cpu_seconds"]["chain"].as_f64().unwrap() > 0.0);
    }
    let epochs = workspace.read_file("result/epochs.csv");
    let claim_counts =
        epochs.lines().skip(1).map(|line| line.split(',').nth(3).unwrap().parse::<u64>().unwrap());
    assert_eq!(claim_counts.sum::<u64>(), get_count("settled"));
    workspace.run_command("check-history result", 0);
}

#[test]
fn each_kind_of_row_gets_its_outcome_and_balance() {
    let workspace = Workspace::new();
    workspace.write_file(
        "trace/trace.json",
        r#"{"chain_count": 3, "filler_token": 9, "exit_quota": 500}"#,
    );
    let genesis = format!("chain,wallet,token,amount\n0,10,4,100\n1,99000000000,5,{}\n", u128::MAX);
    workspace.write_file("trace/genesis.csv", &genesis);
    workspace.write_file("trace/faults.csv", "time_ms,action,target,duration_ms,argument\n");
    let rows = [
        ("0,0,10,1,20,4,1,", "settled"),
        ("0,0,10,1,20,4,1,", "settled"),
        ("5,0,10,2,30,4,4,300", "settled"),
        ("5,0,10,2,30,4,8,86400000", "unclaimed"),
        ("10,0,10,2,30,4,101,", "rejected"),
        ("10,0,10,0,11,4,1,", "rejected"),
        ("10,0,10,1,20,4,0,", "rejected"),
        ("10,2,31,1,20,6,1,", "rejected"),
        (&format!("20,1,99000000000,2,30,5,{},0", u128::MAX), "settled"),
    ];
    let header =
        "time_ms,source_chain,sender,destination_chain,recipient,token,amount,claim_delay_ms";
    workspace.write_file(
        "trace/transfers.csv",
        &format!("{header}\n{}", rows.map(|row| row.0).join("\n")),
    );
    workspace.run_command(RUN, 0);

    let transfers = workspace.read_file("result/transfers.csv");
    let outcomes = transfers.lines().skip(1).map(|line| line.split(',').nth(1).unwrap());
    assert_eq!(Vec::from_iter(outcomes), rows.map(|row| row.1));
    let expected =
        format!("chain,wallet,token,amount\n0,10,4,86\n1,20,4,2\n2,30,4,4\n2,30,5,{}\n", u128::MAX);
    assert_eq!(workspace.read_file("result/balances.csv"), expected);
    assert!(workspace.read_file("result/report.json").contains("exit_quota=500"));
}

#[test]
fn an_interrupted_run_removes_its_data() {
    let workspace = Workspace::new();
    let generate =
        "generate --scenario peak --scale 0.001 --duration-s 600 --output-directory trace";
    workspace.run_command(generate, 0);
    let mut child = workspace.build_command(RUN).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("replaying the trace")));
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert!(lines.any(|line| line.contains("interrupted by a signal")));
    assert_eq!(child.wait().unwrap().code(), Some(2));
    assert_eq!(workspace.list_files("result"), ["history.bin"]);
}
