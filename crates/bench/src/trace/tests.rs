//! Tests of the trace files.

use std::fs;

use strum::VariantNames;

use super::*;

const DESCRIPTION: &str =
    r#"{"chain_count": 3, "filler_token": 7, "reserved_wallet_by_chain": [90, 91, 92]}"#;
const GENESIS: &str =
    "chain,wallet,token,amount\n0,18446744073709551615,4,340282366920938463463374607431768211455\n";
const TRANSFER_HEADER: &str =
    "time_ms,source_chain,sender,destination_chain,recipient,token,amount,claim_delay_ms\n";
const TRANSFER_ROWS: &str = "5,0,18446744073709551615,1,8,4,10,\n6,1,8,1,9,4,3,86400000\n";
const FAULT_HEADER: &str = "time_ms,action,target,duration_ms,argument\n";
const FAULT_ROWS: &str = "\
1,kill_sequencer,0,10,claims_in_flight=5000;step=after_commit
2,pause_sequencer,1,10,
3,kill_chain,2,10,
4,pause_chain,2,10,
5,kill_aggregator_leader,aggregator,10,
6,kill_checker,all,10,
7,kill_relayer,all,10,
8,kill_gateway,all,10,
9,wipe_replica_disk,aggregator,10,role=follower
10,restore_old_disk,0,10,role=sequencer
11,power_loss,all,10,
12,partition_chain,0,10,mode=aggregator_replies
13,duplicate_withdrawals,all,10,percent=2.5;maximum_delay_ms=100
14,duplicate_claims,all,10,percent=10;maximum_delay_ms=0
15,replay_acknowledged_claims,all,0,claim_count=100
16,start_spam,2,10,exits_per_minute=50000000
17,flood_claims,0,10,source_chain=2;claim_type=valid_spam_exit;claims_per_second=1000
18,start_lying,1,10,mode=claim_uncertified_root
18,start_lying_relayer,all,10,mode=skip
19,prefill_exit_tree,0,0,exit_count=5000000000
20,prefill_claim_history,0,0,claim_count=1000
20,kill_follower,0,5,
20,replace_replica,aggregator,5,role=sequencer
20,damage_log,0,5,role=follower;damage=torn_tail
20,fill_disk,all,5,role=follower
20,skew_clocks,all,0,offset_ms=-7200000
20,measure_window,all,5,
20,send_expiring_transfers,0,5,validity_ms=2
20,send_returnable_transfers,0,5,transfer_count=2
20,crash_beside_dead_replica,0,5,role=follower
20,stall_disk,aggregator,5,role=sequencer
20,isolate_leader,0,5,peers=relayers
20,start_abuse,0,5,mode=large_reads
20,flood_invalid_signatures,all,5,operations_per_second=3
20,spin_processes,all,5,process_count=16
20,slow_name_resolution,1,5,
20,block_log,aggregator,0,
20,slow_host,relayer,5,resource=disk;percent=25
20,kill_zone,2,5,
20,partition_zone,0,5,
";

/// Reads the clean trace after replacing some of its files.
fn read_trace(replacements: &[(&str, &str)]) -> Result<Trace, TraceError> {
    let directory = tempfile::tempdir().unwrap();
    let clean_files = [
        ("trace.json", DESCRIPTION),
        ("genesis.csv", GENESIS),
        ("transfers.csv", &format!("{TRANSFER_HEADER}{TRANSFER_ROWS}")),
        ("faults.csv", &format!("{FAULT_HEADER}{FAULT_ROWS}")),
    ];
    for (name, text) in clean_files.iter().chain(replacements) {
        fs::write(directory.path().join(name), text).unwrap();
    }
    Trace::read(directory.path())
}

#[test]
fn a_written_trace_reads_back_with_every_fault_action() {
    let trace = read_trace(&[]).unwrap();
    let names = trace.faults.iter().map(|fault| fault.action.get_name());
    assert_eq!(Vec::from_iter(names), FaultAction::VARIANTS);
    assert_eq!(trace.get_token_id(4).to_string(), "1:4");
    assert_eq!(trace.list_tokens(), [4, 7]);
    assert_eq!(trace.get_end_time_ms(), 28);

    let directory = tempfile::tempdir().unwrap();
    trace.write(directory.path()).unwrap();
    assert_eq!(Trace::read(directory.path()).unwrap(), trace);
    let faults = fs::read_to_string(directory.path().join("faults.csv")).unwrap();
    assert_eq!(faults, format!("{FAULT_HEADER}{FAULT_ROWS}"));
}

#[test]
fn files_saved_by_other_tools_read_like_clean_ones() {
    let description = "\u{feff}{\"chain_count\": 3, \"filler_token\": 7, \"seed\": 1,\r\n\
        \"reserved_wallet_by_chain\": {\"0\": 90, \"1\": 91, \"2\": 92}}";
    let transfers = "\u{feff}Amount, note, time_ms ,source_chain,sender,destination_chain,\
        recipient,token,claim_delay_ms\r\n\r\n\
        \"10\",\"a,b\", 5 ,0,18446744073709551615,1,8,4\r\n  \r\n,,,,\r\n\
        3,,6,1, \"8\" ,1,9,4,\"86400000\"";
    let faults =
        format!("\n{FAULT_HEADER}{}", FAULT_ROWS.replace('=', " = ").replace('\n', "\r\n"));
    let files =
        [("trace.json", description), ("transfers.csv", transfers), ("faults.csv", &faults)];
    assert_eq!(read_trace(&files).unwrap(), read_trace(&[]).unwrap());
}

#[test]
fn errors_name_the_file_line_and_value() {
    let cases = [
        ("transfers.csv", "\r\n\r\n5,0,1,3,8,4,10,\r\n", "line 4: destination_chain \"3\""),
        ("transfers.csv", "5,0,1,1,8,4,-10,", "line 2: amount \"-10\""),
        ("transfers.csv", "5,0,1,1,8,4,1,\n4,0,1,1,8,4,1,\n", "line 3: time_ms \"4\""),
        ("transfers.csv", "5,0,1,1,8,4,1,000,7\n", "line 2: value \"7\""),
        ("faults.csv", "1,reboot,0,1,\n", "line 2: action \"reboot\""),
        ("faults.csv", "1,kill_chain,every,1,\n", "line 2: target \"every\""),
        ("faults.csv", "1,kill_chain,0,1,mode=x\n", "line 2: argument \"mode\""),
        ("faults.csv", "1,partition_chain,0,1,\n", "line 2: argument \"mode\" is missing"),
        (
            "faults.csv",
            "1,kill_sequencer,0,1,step=after_commit\n",
            "line 2: step after_commit needs",
        ),
        ("faults.csv", "1,partition_chain,0,1,mode=half\n", "line 2: mode \"half\""),
        ("faults.csv", "1,duplicate_claims,0,1,percent=101\n", "line 2: percent \"101\""),
        ("faults.csv", "1,start_lying,all,1,mode=overdraw\n", "line 2: target \"all\""),
    ];
    for (name, rows, expected) in cases {
        let header = if name == "faults.csv" { FAULT_HEADER } else { TRANSFER_HEADER };
        let message = read_trace(&[(name, &format!("{header}{rows}"))]).unwrap_err().to_string();
        assert!(message.contains(&format!("{name} {expected}")), "{message}");
    }
    for (name, text, expected) in [
        ("genesis.csv", "chain,wallet,amount\n", "line 1: the header lacks column \"token\""),
        ("genesis.csv", "chain;wallet;token;amount\n", "found \"chain;wallet;token;amount\""),
        ("faults.csv", "", "the file has no header"),
        ("genesis.csv", &format!("{GENESIS}1,2,4,1\n"), "line 3: amount \"1\""),
        ("trace.json", r#"{"chain_count": 0}"#, "chain_count 0"),
        ("trace.json", r#"{"chain_count": 1, "reserved_wallet_by_chain": [1, 2]}"#, "chain \"1\""),
    ] {
        let message = read_trace(&[(name, text)]).unwrap_err().to_string();
        assert!(message.contains(name) && message.contains(expected), "{message}");
    }
}

#[test]
fn derived_rows_equal_the_generated_ones_and_other_rows_are_refused() {
    let (scenario, directory) = ("growth-zone-loss".into(), tempfile::tempdir().unwrap());
    let options = crate::scenario::GenerateOptions { scenario, scale: 1e-5, ..Default::default() };
    let trace = crate::scenario::generate_trace(&options).unwrap();
    trace.write_derivation(directory.path(), options).unwrap();
    assert!(!directory.path().join("transfers.csv").exists());
    assert!(Trace::read(directory.path()).unwrap() == trace);

    let path = directory.path().join("trace.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("seed\":0", "seed\":1")).unwrap();
    let message = Trace::read(directory.path()).err().unwrap().to_string();
    assert!(message.contains("derives other rows"), "{message}");
}

#[test]
fn each_chain_and_wallet_has_one_account_index() {
    let mut accounts = Accounts::new(2);
    let keys = [(0, 1), (1, 1), (0, 2), (0, 0), (1, 1), (0, 1), (0, 2), (0, 0)];
    let indexes = keys.map(|(chain, wallet)| accounts.intern(ChainId(chain), wallet));
    assert_eq!((indexes, accounts.into_vec().len()), ([0, 1, 2, 3, 1, 0, 2, 3], 4));
}
