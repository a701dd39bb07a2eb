//! Rogue members inside small real clusters under light load.

mod credentials;
mod lies;
mod spam;
#[path = "../support/mod.rs"]
#[allow(dead_code, reason = "other test binaries use the rest")]
mod support;

use std::sync::{Mutex, MutexGuard};

use support::Workspace;

const CHAIN_COUNT: u64 = 3;
/// The chain that misbehaves.
const ROGUE: u64 = 1;
const FILLER_TOKEN: u64 = 9;
const RESERVED_WALLET_OFFSET: u64 = 100;
const RESERVED_AMOUNT: u64 = 1_000_000;
const ROW_INTERVAL_MS: usize = 50;

/// One cluster at a time keeps every deadline on two cores.
fn lock_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}

/// Writes a trace in which every pair of chains exchanges automatic and manual transfers for
/// `duration_ms`. Wallet `c` of chain `c` holds tokens 0 to 2, one of each issuer.
fn write_trace(duration_ms: u64, faults: &[&str]) -> Workspace {
    let workspace = Workspace::new();
    let reserved_wallets =
        Vec::from_iter((0..CHAIN_COUNT).map(|chain| RESERVED_WALLET_OFFSET + chain));
    let settings = serde_json::json!({
        "chain_count": CHAIN_COUNT,
        "filler_token": FILLER_TOKEN,
        "reserved_wallet_by_chain": reserved_wallets,
        "exit_quota": 200,
    });
    workspace.write_file("trace/trace.json", &settings.to_string());
    let mut genesis = String::from("chain,wallet,token,amount\n");
    for (chain, reserved) in (0..).zip(reserved_wallets) {
        genesis += &format!("{chain},{reserved},{FILLER_TOKEN},{RESERVED_AMOUNT}\n");
        (0..CHAIN_COUNT).for_each(|token| genesis += &format!("{chain},{chain},{token},100000\n"));
    }
    workspace.write_file("trace/genesis.csv", &genesis);
    let mut rows = String::from(
        "time_ms,source_chain,sender,destination_chain,recipient,token,amount,claim_delay_ms\n",
    );
    for (index, time_ms) in (0..).zip((0..duration_ms).step_by(ROW_INTERVAL_MS)) {
        let source = index % CHAIN_COUNT;
        let destination = (source + 1 + index / 12 % 2) % CHAIN_COUNT;
        let (token, amount, delay) =
            (index % 5 % 3, 1 + index, if index % 7 == 0 { "0" } else { "" });
        rows += &format!(
            "{time_ms},{source},{source},{destination},{destination},{token},{amount},{delay}\n"
        );
    }
    workspace.write_file("trace/transfers.csv", &rows);
    let faults = format!("time_ms,action,target,duration_ms,argument\n{}", faults.join("\n"));
    workspace.write_file("trace/faults.csv", &faults);
    workspace
}

/// Returns what the run printed, and its report.
#[track_caller]
fn run_trace(workspace: &Workspace, expected_exit_code: i32) -> (String, serde_json::Value) {
    let _machine = lock_machine();
    let output =
        workspace.run_command("run --trace trace --output-directory result", expected_exit_code);
    (output, serde_json::from_str(&workspace.read_file("result/report.json")).unwrap())
}

/// A run that exits with 0 has performed every fault, and passed every check of the history.
#[track_caller]
fn run_until_all_rows_settle(workspace: &Workspace) -> (String, serde_json::Value) {
    let (output, report) = run_trace(workspace, 0);
    let row_count = workspace.read_file("trace/transfers.csv").lines().count() - 1;
    assert_eq!(report["outcome_counts"]["settled"], row_count, "{output}");
    (output, report)
}
