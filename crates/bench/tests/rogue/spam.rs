//! Spam and claim floods, with the quota of 200 exits a second and 4,000 in a burst.

use crate::support::Workspace;
use crate::{
    FILLER_TOKEN, RESERVED_AMOUNT, RESERVED_WALLET_OFFSET, run_trace, run_until_all_rows_settle,
    write_trace,
};

fn count_spam_credits(workspace: &Workspace, chain: u64) -> u64 {
    let prefix = format!("{chain},{},{FILLER_TOKEN},", RESERVED_WALLET_OFFSET + chain);
    let balances = workspace.read_file("result/balances.csv");
    let balance = balances.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap();
    balance.parse::<u64>().unwrap() - RESERVED_AMOUNT
}

#[test]
fn spam_over_quota_is_certified_and_credited_only_by_hand() {
    let faults = [
        "1000,start_spam,1,2000,exits_per_minute=6000000",
        "3000,start_spam,1,2000,exits_per_minute=6000000;destination=2",
        "1000,flood_claims,2,5000,source_chain=1;claim_type=valid_spam_exit;claims_per_second=100",
        "1000,flood_claims,2,5000,source_chain=1;claim_type=invalid_proof;claims_per_second=300",
    ];
    let workspace = write_trace(7_000, &faults);
    let (_, report) = run_until_all_rows_settle(&workspace);
    assert_eq!(report["certified_spam_exit_count"], 400_000);
    if cfg!(target_os = "linux") {
        assert!(report["peak_rss_bytes"]["dishonest_chain"].as_u64().unwrap() > 0);
    }
    // At most the burst, a minute's quota, the flood and the samples.
    let credit_counts = [0, 2].map(|chain| count_spam_credits(&workspace, chain));
    assert!(credit_counts[0] >= 1 && credit_counts[1] > 3, "{credit_counts:?}");
    assert!(credit_counts.iter().sum::<u64>() < 17_000, "{credit_counts:?}");
    assert!(report.to_string().contains("invalid_proof claims to chain 2: 0 credited"), "{report}");
}

#[test]
fn spam_within_quota_is_delivered_automatically() {
    let workspace = write_trace(8_000, &["500,start_spam,1,3000,exits_per_minute=11000"]);
    let (_, report) = run_until_all_rows_settle(&workspace);
    assert_eq!(report["certified_spam_exit_count"], 550);
    assert_eq!([0, 2].map(|chain| count_spam_credits(&workspace, chain)), [275, 275]);
}

#[test]
fn spam_beyond_the_reserved_balance_is_skipped_with_its_cause() {
    let workspace = write_trace(1_000, &["0,start_spam,1,2000,exits_per_minute=50000000"]);
    let (_, report) = run_trace(&workspace, 1);
    let cause = report["skipped_faults"][0].as_str().unwrap();
    assert!(cause.contains("holds 1000000 of token 0:9, but 1666666 spam exits need"), "{cause}");
    assert_eq!(report["violations"], serde_json::json!([]));
}
