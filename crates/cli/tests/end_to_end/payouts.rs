//! `transfer --file`: validation, spreadsheet formats, interruptions and repeats.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;

use buttonwood_client::listings::{EntryKind, HistoryEntry, HistoryQuery, Order, PageRequest};
use buttonwood_client::payout::{PaymentStatus, Payout, PayoutError, PayoutOptions, PayoutRow};
use buttonwood_client::{Client, ClientSettings, ErrorCode};
use buttonwood_protocol::{
    Address, Allocation, Amount, ChainId, ClaimMode, GroupId, Height, NodeId, OutputTerms,
    ProtocolVersion, Quota, Reference, SignedOperation, TokenId, TokenListing, list_replicas,
};
use serde_json::{Value, json};

use crate::curl::sum_series;
use crate::harness::{Network, SUPPLY, TIMEOUT, TOKEN, build_command};
use crate::references::{audit_chain, upgrade_chains};
use crate::wallets::{start_usd_network, start_usd_network_with};

pub const PAYOUT: &str = "transfer --key alice.key --chain 0 --file";
pub const HEADER: &str = "destination,recipient,token,amount";

/// Runs the test function `$name` with payouts on markers, and with payouts on records.
macro_rules! test_both_versions {
    ($name:ident) => {
        mod $name {
            use buttonwood_protocol::ProtocolVersion;

            #[tokio::test]
            async fn on_markers() {
                super::$name(ProtocolVersion::V1).await;
            }

            #[tokio::test]
            async fn on_records() {
                super::$name(ProtocolVersion::V2).await;
            }
        }
    };
}
pub(crate) use test_both_versions;

pub fn write_file(network: &Network, name: &str, contents: impl AsRef<[u8]>) {
    fs::write(network.directory.path().join(name), contents).unwrap();
}

/// Returns the column `name` of a results file.
pub fn read_column(network: &Network, file: &str, name: &str) -> Vec<String> {
    let mut reader = csv::Reader::from_path(network.directory.path().join(file)).unwrap();
    let index = reader.headers().unwrap().iter().position(|cell| cell == name).unwrap();
    reader.records().map(|record| record.unwrap()[index].to_owned()).collect()
}

fn get_counts(report: &Value) -> [u64; 3] {
    ["settled_count", "unpaid_count", "paid_earlier_count"]
        .map(|name| report[name].as_u64().unwrap())
}

/// Returns Alice's transfers to herself, oldest first.
pub async fn list_guards(network: &Network) -> Vec<HistoryEntry> {
    let (chain, wallet) = (ChainId(0), network.alice.get_address());
    let query = HistoryQuery {
        chain,
        wallet,
        kinds: vec![EntryKind::Local],
        order: Order::OldestFirst,
        reference: None,
    };
    let page = PageRequest { size: Some(1_000), token: None };
    let mut guards = network.client.list_history(&query, &page).await.unwrap();
    guards.items.retain(|entry| entry.recipient == wallet);
    assert!(guards.next.is_none() && !guards.items.is_empty());
    guards.items
}

/// Guards do not depend on the sender, so this is what Bob's run leaves if it is killed after them.
pub async fn copy_guards_to_bob(network: &Network, guards: &[HistoryEntry]) {
    let Network { client, bob, .. } = network;
    let transfers = guards.iter().map(|guard| {
        client.transfer(
            bob,
            ChainId(0),
            guard.transfer_id,
            bob.get_address(),
            guard.token,
            guard.amount,
        )
    });
    futures::future::try_join_all(transfers).await.unwrap();
}

#[tokio::test]
async fn an_invalid_payout_reports_every_error_and_pays_nothing() {
    let network = start_usd_network().await;
    let bob = network.bob.get_address();
    let rows = [
        (format!("1,{bob},USD,\"1,000\""), "ambiguous"),
        (format!("1,{bob},USD,1.000"), "ambiguous"),
        (format!("1,{bob},USD,1,000"), "no quotes"),
        (format!("1,{bob},USD,1.23E+11"), "scientific"),
        (format!("1,{bob},USD,0.001"), "never rounded"),
        (format!("1,{bob},USD,0"), "zero"),
        (format!("1,{bob},USD,-5"), "not a positive"),
        (format!("1,{bob},EUR,5"), "symbol"),
        (format!("1,{bob},0:1,5base"), "other chains refuse"),
        (format!("2,{bob},USD,5"), "destination 2"),
        (format!(",{bob},USD,5"), "destination is empty"),
        ("1,bw1,USD,5".to_owned(), "address"),
        (format!("1,{bob},USD,\"5\n1,{bob},USD,6"), "unclosed quote"),
    ];
    let lines = rows.each_ref().map(|(line, _)| line.as_str()).join("\n");
    write_file(&network, "a.csv", format!("{HEADER}\n1,{bob},USD,5\n\n{lines}"));
    let run_payout = |options: &str| network.run(&format!("{PAYOUT} a.csv{options}"));
    let report = run_payout("").expect_error(2, "INVALID_FILE", "13 errors");
    for (index, (_, cause)) in rows.iter().enumerate() {
        let error = &report["errors"][index];
        assert!(
            error["row"] == index + 4 && error["cause"].as_str().unwrap().contains(cause),
            "{error}"
        );
    }

    write_file(&network, "a.csv", format!("Chain,recipient,amount\n0,{bob},1"));
    run_payout(" --token USD --destination 1").expect_error(2, "INVALID_FILE", "is ambiguous");
    write_file(&network, "a.csv", format!("recipient,amount\n{bob},1\n{bob},{SUPPLY}base"));
    run_payout(" --token USD").expect_error(2, "INVALID_FILE", "--destination");
    let options = " --token USD --destination 1";
    run_payout(options).expect_error(3, "INSUFFICIENT_BALANCE", "need 1000000000000000001 USD");
    run_payout(" --results-file ./a.csv").expect_error(2, "INVALID_FILE", "overwrite");
    network.check_balances(0, 0).await;

    // No refusal has used up the name.
    write_file(&network, "a.csv", format!("recipient;amount\n{bob};1.000"));
    run_payout(&format!("{options} --decimal-separator comma")).expect_json();
    network.check_balances(100_000, 100_000).await;
}

#[tokio::test]
async fn a_file_with_an_unknown_column_is_paid_only_if_that_column_is_ignored() {
    let network = start_usd_network().await;
    let bob = network.bob.get_address();
    let text = format!("Paid from,Paid in,Source,recipient,amount\nRetail,WXYZ,web,{bob},1");
    write_file(&network, "a.csv", text);
    let run_payout = |options: &str| {
        network.run(&format!("{PAYOUT} a.csv --token USD --destination 1 --name a{options}"))
    };
    let report = run_payout("").expect_error(2, "INVALID_FILE", "--ignore-column");
    assert_eq!(report["unknown_columns"], json!(["Paid from", "Paid in"]));
    run_payout(" --ignore-column paid_from").expect_error(2, "INVALID_FILE", "Paid in");
    let options = " --ignore-column paid_from --ignore-column PaidIn";
    run_payout(options).expect_error(2, "INVALID_FILE", "1 errors");
    let options = format!("{options} --ignore-column source");
    let outcome = run_payout(&format!("{options} --ignore-column amount"));
    outcome.expect_error(2, "INVALID_FILE", "cannot be ignored");
    network.check_balances(0, 0).await;

    assert_eq!(get_counts(&run_payout(&options).expect_json()), [1, 0, 0]);
    assert_eq!(read_column(&network, "a.a.results.csv", "Paid from"), ["Retail"]);
    network.check_balances(100, 100).await;
}

test_both_versions!(a_payout_is_paid_once_however_its_file_is_saved);
async fn a_payout_is_paid_once_however_its_file_is_saved(version: ProtocolVersion) {
    let network = start_usd_network_with(version).await;
    let bob = network.bob.get_address();
    let original =
        format!("{HEADER},note\n1,{bob},0:0,1234.5,=1+1\n1,{bob},USD,1234.5,b\n0,{bob},usd,3,c\n");
    write_file(&network, "a.csv", &original);
    let report = network.run(&format!("{PAYOUT} a.csv --dry-run")).expect_json();
    assert_eq!((get_counts(&report), &report["totals"][0]["amount"]), ([0, 3, 0], &json!("2472")));
    network.check_balances(0, 0).await;
    let outcome = network.run(&format!("{PAYOUT} a.csv"));
    assert!(outcome.stderr.contains("paying 3 rows"), "{outcome:?}");
    assert_eq!(get_counts(&outcome.expect_json()), [3, 0, 0]);
    assert_eq!(read_column(&network, "a.default.results.csv", "status"), ["settled"; 3]);
    assert_eq!(read_column(&network, "a.default.results.csv", "note"), ["'=1+1", "b", "c"]);

    let saved = format!(
        "\u{feff}Payouts\r\nAmount\tTOKEN\tRecipient\tDestination\r\n3,00\t00:00:00\t{bob}\t0\r\n\
         \t\t\t\r\n\"1.234,50\"\t12:00:00 AM\t{bob}\t1\r\n1234,5\t0:00\t {bob} \t1\r\n\r\n"
    );
    write_file(&network, "b.txt", Vec::from_iter(saved.encode_utf16().flat_map(u16::to_le_bytes)));
    for file in ["a.csv", "b.txt", "a.default.results.csv"] {
        let outcome = network.run(&format!("{PAYOUT} {file}"));
        let report = outcome.expect_error(7, "PAYOUT_REPEATED", "--name");
        assert_eq!(get_counts(&report), [3, 0, 3]);
    }
    let additional = format!("{original}0,{bob},USD,1,d");
    let single = format!("{HEADER}\n0,{bob},USD,3");
    for edited in [original.replace(",3,", ",4,"), additional, single] {
        write_file(&network, "c.csv", edited);
        network.run(&format!("{PAYOUT} c.csv")).expect_error(7, "PAYOUT_CONFLICT", "other rows");
    }
    network.check_balances(247_200, 246_900).await;

    for (name, earlier_count) in [("February --repeat-of default", 0), ("february", 3)] {
        let report = network.run(&format!("{PAYOUT} a.csv --name {name}")).expect_json();
        assert_eq!(get_counts(&report), [3, 0, earlier_count]);
    }
    network.check_balances(2 * 247_200, 2 * 246_900).await;
}

test_both_versions!(a_mistyped_name_pays_nothing);
async fn a_mistyped_name_pays_nothing(version: ProtocolVersion) {
    let network = start_usd_network_with(version).await;
    let bob = network.bob.get_address();
    // Several batches, one batch, and one base unit.
    for (file, row_count) in [("a", 150), ("b", 2), ("c", 1)] {
        let rows = format!("1,{bob},USD,1base\n").repeat(row_count);
        write_file(&network, file, format!("{HEADER}\n{rows}"));
        let run_payout = |name: &str| network.run(&format!("{PAYOUT} {file} --name {file}-{name}"));
        run_payout("june").expect_json();
        for name in ["jnue", "jnue --dry-run"] {
            run_payout(name).expect_error(7, "PAYOUT_REPEATED", "under another name");
        }
        let outcome = run_payout(&format!("july --repeat-of {file}-jnue"));
        outcome.expect_error(2, "INVALID_ARGUMENT", "no payout of that name");
        run_payout(&format!("july --repeat-of {file}-june")).expect_json();
        let outcome = run_payout(&format!("jluy --repeat-of {file}-june"));
        outcome.expect_error(7, "PAYOUT_REPEATED", "under another name");
    }
    network.check_balances(2 * 153, 2 * 153).await;
}

test_both_versions!(a_killed_payout_resumes_from_a_sorted_copy_without_paying_twice);
async fn a_killed_payout_resumes_from_a_sorted_copy_without_paying_twice(version: ProtocolVersion) {
    // More local rows than are in flight at once, so a stopped process leaves some unpaid.
    const ROW_COUNT: u128 = 24_000;
    let network = start_usd_network_with(version).await;
    let recipients = Vec::from_iter((0..100).map(|index| Address([index; 20])));
    let get_payment = |index| ((index % 3 == 0) as u32, (index % 100) as usize, 1 + index % 7);
    let mut lines =
        Vec::from_iter((0..ROW_COUNT).map(get_payment).map(|(chain, index, amount)| {
            format!("{chain},{},USD,{amount}base", recipients[index])
        }));
    write_file(&network, "a.csv", format!("{HEADER}\n{}", lines.join("\n")));
    lines.sort();
    write_file(&network, "sorted.csv", format!("{HEADER}\r\n{}", lines.join("\r\n")));

    let arguments = format!("{PAYOUT} a.csv --name june --url {}", network.get_url());
    let mut command = build_command(network.directory.path(), &arguments);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    while network.client.get_balance(ChainId(0), recipients[0], TOKEN).await == Ok(Amount::ZERO) {
        assert_eq!(child.try_wait().unwrap(), None);
    }
    child.kill().unwrap();
    child.wait().unwrap();
    let statuses = read_column(&network, "a.june.results.csv", "status");
    assert!(statuses.iter().all(|status| status == "unknown"));
    let sequencer = network.cluster.find_leader(GroupId::Chain(ChainId(0)), TIMEOUT).await;
    network.cluster.kill_node(sequencer.unwrap()).unwrap();

    network.run(&format!("{PAYOUT} a.csv")).expect_error(7, "PAYOUT_NAME_REQUIRED", "--name");
    let outcome = network.run(&format!("{PAYOUT} a.csv --name jnue"));
    outcome.expect_error(7, "PAYOUT_REPEATED", "under another name");
    let report = network.run(&format!("{PAYOUT} sorted.csv --name june")).expect_json();
    let [settled_count, _, earlier_count] = get_counts(&report).map(u128::from);
    assert!(settled_count == ROW_COUNT && (1..ROW_COUNT).contains(&earlier_count), "{report}");
    for chain in 0..2 {
        let mut expected = vec![vec![(TOKEN, Amount::ZERO)]; recipients.len()];
        for (_, index, amount) in (0..ROW_COUNT).map(get_payment).filter(|row| row.0 == chain) {
            expected[index][0].1.0 += amount;
        }
        let balances = network.client.get_balances(ChainId(chain), &recipients, None).await;
        assert_eq!(balances.unwrap().wallets, expected);
    }
    network.check_balances((0..ROW_COUNT).map(|index| get_payment(index).2).sum(), 0).await;
}

test_both_versions!(concurrent_runs_pay_a_name_and_a_file_at_most_once);
async fn concurrent_runs_pay_a_name_and_a_file_at_most_once(version: ProtocolVersion) {
    let network = start_usd_network_with(version).await;
    let bob = network.bob.get_address();
    let files =
        [("a", 10, 150), ("b", 20, 150), ("c", 30, 150), ("d", 40, 150), ("e", 1, 2), ("f", 1, 1)];
    for (file, amount, row_count) in files {
        let rows = format!("1,{bob},USD,{amount}base\n").repeat(row_count);
        write_file(&network, file, format!("{HEADER}\n{rows}"));
    }
    let run_concurrently = |names: [&str; 2], files: [&str; 2]| {
        let children = [0, 1].map(|index| {
            let (file, name) = (files[index], names[index]);
            let arguments = format!("{PAYOUT} {file} --name {name} --url {}", network.get_url());
            let mut command = build_command(network.directory.path(), &arguments);
            command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        });
        children.map(|mut child| child.wait().unwrap().code().unwrap())
    };
    let select_paid = |exit_codes: [i32; 2], amounts: [u128; 2]| match exit_codes {
        [0, 7] => amounts[0],
        [7, 0] => amounts[1],
        exit_codes => panic!("unexpected exit codes {exit_codes:?}"),
    };
    assert_eq!(run_concurrently(["same"; 2], ["a"; 2]), [0, 0]);
    let amount = select_paid(run_concurrently(["different"; 2], ["b", "c"]), [20, 30]);
    for file in ["d", "e", "f"] {
        let names = [1, 2].map(|index| format!("{file}{index}"));
        let exit_codes = run_concurrently([&names[0], &names[1]], [file; 2]);
        let refused_name = &names[select_paid(exit_codes, [1, 0]) as usize];
        let outcome = network.run(&format!("{PAYOUT} {file} --name {refused_name} --dry-run"));
        outcome.expect_error(7, "PAYOUT_REPEATED", "under another name");
    }
    let total = 150 * (10 + amount + 40) + 2 + 1;
    network.check_balances(total, total).await;
}

#[tokio::test]
async fn a_payout_of_one_base_unit_resumes_after_its_guards() {
    let network = start_usd_network_with(ProtocolVersion::V1).await;
    let (client, bob) = (&network.client, network.bob.get_address());
    let recipient = Address([7; 20]);
    write_file(&network, "a.csv", format!("{HEADER}\n1,{recipient},USD,1base"));
    let run_payout = |key: &str| {
        network.run(&format!("transfer --key {key}.key --chain 0 --file a.csv --name june"))
    };
    let fund_bob = || {
        let command = format!("transfer --key alice.key --chain 0 --to {bob} --token USD");
        network.run(&format!("{command} --amount 1base")).expect_json();
    };
    run_payout("alice").expect_json();
    let guards = list_guards(&network).await;

    fund_bob();
    run_payout("bob").expect_error(3, "INSUFFICIENT_BALANCE", "add one base unit");
    fund_bob();
    copy_guards_to_bob(&network, &guards).await;
    for earlier_count in [0, 1] {
        assert_eq!(get_counts(&run_payout("bob").expect_json()), [1, 0, earlier_count]);
    }
    assert_eq!(client.get_balance(ChainId(1), recipient, TOKEN).await, Ok(Amount(2)));
}

#[tokio::test]
async fn a_payout_claims_small_rows_itself_and_reports_rows_that_a_policy_refuses() {
    let refused_token = TokenId { index: 1, ..TOKEN };
    let network = Network::start_with_spec(|spec| {
        let allocations = &mut spec.chains[0].allocations;
        allocations.push(Allocation { token: refused_token, ..allocations[0] });
    });
    let network = network.await;
    let set_policy = |change: String| {
        network.run(&format!("policy set --chain 1 --key alice.key {change}")).expect_json();
    };
    set_policy(format!("--refuse {refused_token} --minimum {TOKEN}=10base"));
    let bob = network.bob.get_address();
    let rows = format!("1,{bob},{refused_token},7\n1,{bob},{TOKEN},20\n1,{bob},{TOKEN},3");
    write_file(&network, "a.csv", format!("{HEADER}\n{rows}"));
    for options in [" --dry-run", ""] {
        let outcome = network.run(&format!("{PAYOUT} a.csv{options}"));
        outcome.expect_error(3, "REFUSED_BY_POLICY", "this run paid nothing");
    }
    network.check_balances(0, 0).await;

    // The policy changes after the debit. Until then, the minimum keeps the row unclaimed.
    set_policy(format!("--accept {refused_token} --minimum {refused_token}=10base"));
    network.run(&format!("{PAYOUT} a.csv --no-wait")).expect_json();
    set_policy(format!("--refuse {refused_token}"));
    for _ in 0..2 {
        network.run(&format!("{PAYOUT} a.csv")).expect_error(4, "REFUSED_BY_POLICY", "0:1");
        let [statuses, errors] =
            ["status", "error"].map(|name| read_column(&network, "a.default.results.csv", name));
        assert_eq!(statuses, ["sent", "settled", "settled"]);
        assert!(
            errors[0].starts_with("REFUSED_BY_POLICY") && errors[1..] == ["", ""],
            "{errors:?}"
        );
        network.check_balances(23, 23).await;
    }
}

#[tokio::test]
async fn an_amount_that_a_comma_may_have_split_is_refused() {
    let network = start_usd_network().await;
    let bob = network.bob.get_address();
    let rows = format!("1,{bob},USD,1,250.50\n1,{bob},USD,80");
    write_file(&network, "a.csv", format!("{HEADER},invoice\n{rows}"));
    let report = network.run(&format!("{PAYOUT} a.csv")).expect_error(2, "INVALID_FILE", "1 error");
    let error = &report["errors"][0];
    assert!(error["row"] == 2 && error["cause"].as_str().unwrap().contains("ambiguous"), "{error}");
    network.check_balances(0, 0).await;
}

#[tokio::test]
async fn an_unlisted_token_is_never_read_as_a_listed_one() {
    let [listed, unlisted] = ["0:75", "1:15"].map(|text| text.parse::<TokenId>().unwrap());
    let network = Network::start_with_spec(|spec| {
        let allocation = Allocation { token: listed, ..spec.chains[0].allocations[0] };
        spec.chains[1].allocations.push(allocation);
        spec.token_listings.push(TokenListing::new_indivisible(listed));
    });
    let network = network.await;
    let bob = network.bob.get_address();
    network.run("token create --key alice.key --chain 1 --index 15 --amount 9base").expect_json();
    write_file(&network, "a.csv", format!("{HEADER}\n1,{bob},{unlisted},5base"));
    let run_payout = || network.run("transfer --key alice.key --chain 1 --file a.csv");
    let report = run_payout().expect_error(2, "INVALID_FILE", "1 error");
    assert!(report["errors"][0]["cause"].as_str().unwrap().contains("1:15 or 0:75"), "{report}");

    write_file(&network, "a.csv", format!("{HEADER}\n1,{bob},'{unlisted},5base"));
    run_payout().expect_json();
    for (token, expected) in [(listed, 0), (unlisted, 5)] {
        assert_eq!(network.client.get_balance(ChainId(1), bob, token).await, Ok(Amount(expected)));
    }
}

#[tokio::test]
async fn a_repeat_of_a_payout_that_paid_nothing_admits_no_mistyped_name() {
    let network = start_usd_network_with(ProtocolVersion::V1).await;
    let (bob, recipient) = (network.bob.get_address(), Address([7; 20]));
    write_file(&network, "a.csv", format!("{HEADER}\n1,{recipient},USD,100000000"));
    let run_payout = |key: &str, name: &str| {
        network.run(&format!("transfer --key {key}.key --chain 0 --file a.csv --name {name}"))
    };
    let funding = format!("transfer --key alice.key --chain 0 --to {bob} --token USD");
    network.run(&format!("{funding} --amount 900000000")).expect_json();
    run_payout("alice", "mar").expect_json();
    run_payout("alice", "may --repeat-of mar").expect_json();
    // The naming marker, and then for each payout two name guards, two digest guards and an expiry marker.
    let guards = list_guards(&network).await;
    assert_eq!(guards.len(), 11);
    copy_guards_to_bob(&network, &guards[..3]).await;

    run_payout("bob", "apr --repeat-of mar").expect_json();
    for name in ["arp", "arp --repeat-of mar"] {
        run_payout("bob", name).expect_error(7, "PAYOUT_REPEATED", "under another name");
    }
    // As a successor of "may", "jun" would leave room for a second successor of "apr".
    copy_guards_to_bob(&network, &guards[6..8]).await;
    run_payout("bob", "jun --repeat-of may").expect_error(2, "INVALID_ARGUMENT", "has paid no row");
    run_payout("bob", "mar --repeat-of mar").expect_error(2, "INVALID_ARGUMENT", "itself");
    let get_balance = || network.client.get_balance(ChainId(0), bob, TOKEN);
    assert_eq!(get_balance().await, Ok(Amount(80_000_000_000)));
    for name in ["mar", "may --repeat-of apr", "jun --repeat-of may"] {
        assert_eq!(get_counts(&run_payout("bob", name).expect_json()), [1, 0, 0]);
    }
    assert_eq!(get_balance().await, Ok(Amount(50_000_000_000)));
}

test_both_versions!(a_payout_splits_its_batches_to_fit_the_quota);
async fn a_payout_splits_its_batches_to_fit_the_quota(version: ProtocolVersion) {
    let network = Network::start_with_spec(|spec| {
        spec.protocol_version = version;
        spec.chains[0].quota = Quota { exits_per_second: 70, burst_seconds: 1 };
    });
    let network = network.await;
    let bob = network.bob.get_address();
    let rows = String::from_iter((1..=130).map(|amount| format!("1,{bob},{TOKEN},{amount}\n")));
    write_file(&network, "a.csv", format!("{HEADER}\n{rows}"));
    for earlier_count in [0, 130] {
        let report = network.run(&format!("{PAYOUT} a.csv --name june")).expect_json();
        assert_eq!(get_counts(&report), [130, 0, earlier_count]);
        let ids = read_column(&network, "a.june.results.csv", "transfer_id");
        assert_eq!(Vec::from_iter(ids.chunk_by(String::eq).map(<[_]>::len)), [70, 30, 30]);
    }
    network.check_balances(130 * 131 / 2, 130 * 131 / 2).await;
}

test_both_versions!(the_sdk_pays_after_a_final_refusal_and_the_command_finds_its_payout);
async fn the_sdk_pays_after_a_final_refusal_and_the_command_finds_its_payout(
    version: ProtocolVersion,
) {
    let network = start_usd_network_with(version).await;
    let (client, chain, recipient) = (&network.client, ChainId(0), Address([7; 20]));
    let [alice, bob] = [&network.alice, &network.bob].map(|wallet| wallet.get_address());
    let move_funds = |key: &str, to: Address| {
        let command = format!("transfer --key {key}.key --chain 0 --to {to} --token USD");
        network.run(&format!("{command} --amount 1000000")).expect_json();
    };
    let mut payment = network.build_output(50_000_000, ClaimMode::Automatic);
    payment.recipient = recipient;
    let options =
        PayoutOptions { name: "june".parse().ok(), repeat_of: None, terms: OutputTerms::Final };
    let payout =
        Payout::new(client, &network.bob, chain, &[PayoutRow::from(payment); 2], options).unwrap();
    assert_eq!(payout.count_rows(PaymentStatus::Unknown), 2);

    move_funds("alice", bob);
    let run = payout.look_up().await.unwrap();
    move_funds("bob", alice);
    let Err(PayoutError::Api(error)) = run.pay().await else { panic!("the wallet is empty") };
    assert_eq!(
        (error.code, payout.count_rows(PaymentStatus::Unpaid)),
        (ErrorCode::InsufficientBalance, 2)
    );
    move_funds("alice", bob);
    let task = tokio::spawn(async move {
        payout.look_up().await.unwrap().pay_and_settle().await.unwrap();
        payout.count_rows(PaymentStatus::Settled)
    });
    assert_eq!(task.await.unwrap(), 2);

    let rows = format!("1,{recipient},USD,500000\n").repeat(2);
    write_file(&network, "a.csv", format!("{HEADER}\n{rows}"));
    let report = network.run("transfer --key bob.key --chain 0 --file a.csv --name june");
    assert_eq!(get_counts(&report.expect_json()), [2, 0, 2]);
    assert_eq!(client.get_balance(ChainId(1), recipient, TOKEN).await, Ok(Amount(100_000_000)));
}

test_both_versions!(runs_that_saw_different_quotas_pay_each_row_once);
async fn runs_that_saw_different_quotas_pay_each_row_once(version: ProtocolVersion) {
    let network = Network::start_with_spec(|spec| {
        spec.protocol_version = version;
        spec.chains[0].quota = Quota { exits_per_second: 30, burst_seconds: 1 };
    });
    let network = network.await;
    let rows = Vec::from_iter(
        (1..=100).map(|amount| PayoutRow::from(network.build_output(amount, ClaimMode::Automatic))),
    );
    let build_payout = |client| {
        Payout::new(client, &network.alice, ChainId(0), &rows, PayoutOptions::default()).unwrap()
    };
    let late_client =
        Client::connect(&[network.get_url()], ClientSettings::default()).await.unwrap();
    let (early_payout, late_payout) = (build_payout(&network.client), build_payout(&late_client));
    let late_run = late_payout.look_up().await.unwrap();
    early_payout.look_up().await.unwrap().pay().await.unwrap();

    network.run("operator set-quota 0 --exits-per-second 5000 --deployment .").expect_json();
    late_client.get_network_info().await.unwrap();
    assert_eq!(
        late_client.get_registry().get_chain(ChainId(0)).unwrap().quota.exits_per_second,
        5_000
    );
    late_run.pay_and_settle().await.unwrap();
    assert_eq!(late_payout.count_rows(PaymentStatus::Settled), 100);
    network.check_balances(5_050, 5_050).await;
}

#[tokio::test]
async fn a_payout_resumes_while_the_destination_of_a_paid_row_is_down() {
    let network = start_usd_network_with(ProtocolVersion::V1).await;
    let (client, bob, recipient) = (&network.client, network.bob.get_address(), Address([7; 20]));
    let rows = format!("0,{recipient},USD,1\n").repeat(200);
    write_file(&network, "a.csv", format!("{HEADER}\n1,{bob},USD,5\n{rows}"));
    network.run(&format!("{PAYOUT} a.csv --name june")).expect_json();
    let funding = format!("transfer --key alice.key --chain 0 --to {bob} --token USD --amount 900");
    network.run(&funding).expect_json();
    // Bob's run of the same file was killed after its only withdrawal.
    copy_guards_to_bob(&network, &list_guards(&network).await).await;
    let id = read_column(&network, "a.june.results.csv", "transfer_id")[0].parse().unwrap();
    let outputs = vec![network.build_output(500, ClaimMode::Automatic)];
    let receipt = client.withdraw(&network.bob, ChainId(0), id, outputs).await.unwrap();
    client.wait_for_settlement(&receipt).await.unwrap();
    let replicas = Vec::from_iter(list_replicas(GroupId::Chain(ChainId(1))));
    network.cluster.kill_nodes(&replicas).unwrap();

    let command = "transfer --key bob.key --chain 0 --file a.csv --name june --no-wait";
    let report = network.run(command).expect_json();
    assert_eq!((get_counts(&report), &report["sent_count"]), ([200, 0, 1], &json!(1)));
    assert_eq!(client.get_balance(ChainId(0), bob, TOKEN).await, Ok(Amount(69_500)));
}

#[tokio::test]
async fn a_finished_payout_is_confirmed_in_few_calls_from_memory_and_from_the_archive() {
    const ROW_COUNT: u64 = 6_000;
    let network = start_usd_network().await;
    let bob = network.bob.get_address();
    let rows = (0..ROW_COUNT).map(|index| format!("{},{bob},USD,{}\n", index % 2, index + 1));
    write_file(&network, "a.csv", format!("{HEADER}\n{}", String::from_iter(rows)));
    let run_payout =
        || get_counts(&network.run(&format!("{PAYOUT} a.csv --name june")).expect_json());
    let read_results = || {
        ["position", "credit_height"].map(|name| read_column(&network, "a.june.results.csv", name))
    };
    let count_requests =
        || sum_series(&network.cluster, &[NodeId::Gateway(0)], "buttonwood_api_requests_total");
    assert_eq!(run_payout(), [ROW_COUNT, 0, 0]);
    let (results, first_count) = (read_results(), count_requests());
    assert_eq!(run_payout(), [ROW_COUNT, 0, ROW_COUNT]);
    let request_count = count_requests() - first_count;
    assert!((1.0..ROW_COUNT as f64 / 20.0).contains(&request_count), "{request_count} requests");
    assert!(read_results() == results);

    for node in [0, 1].into_iter().flat_map(|chain| list_replicas(GroupId::Chain(ChainId(chain)))) {
        network.cluster.restart_node(node).unwrap();
    }
    assert_eq!(run_payout(), [ROW_COUNT, 0, ROW_COUNT]);
    assert!(read_results() == results);
}

#[tokio::test]
async fn the_first_rows_of_a_large_payout_do_not_wait_for_its_last() {
    let network = start_usd_network().await;
    let bob = network.bob.get_address();
    let rows = String::from_iter((1..=40_000).map(|amount| format!("0,{bob},USD,{amount}base\n")));
    write_file(&network, "a.csv", format!("{HEADER}\n{rows}"));
    network.run(&format!("{PAYOUT} a.csv")).expect_json();
    let heights = read_column(&network, "a.default.results.csv", "credit_height");
    let heights = Vec::from_iter(heights.iter().map(|text| text.parse::<u64>().unwrap()));
    let (first_rows, last_rows) = (&heights[..10_000], &heights[35_000..]);
    assert!(first_rows.iter().max() <= last_rows.iter().min());
}

test_both_versions!(other_invoices_with_the_same_amounts_never_count_as_paid);
async fn other_invoices_with_the_same_amounts_never_count_as_paid(version: ProtocolVersion) {
    let network = start_usd_network_with(version).await;
    let bob = network.bob.get_address();
    let run_payout = |rows: [(u32, &str); 2], options: &str| {
        let rows = rows.map(|(amount, invoice)| format!("\n1,{bob},USD,{amount},{invoice}"));
        write_file(&network, "a.csv", format!("{HEADER},Invoice{}", rows.concat()));
        network.run(&format!("{PAYOUT} a.csv {options}"))
    };
    let (january, february) = ([(5, "A-1"), (7, "A-2")], [(5, "B-1"), (7, "B-2")]);
    run_payout(january, "--name rent").expect_json();
    for (rows, options) in [
        (february, "--name rent"),
        (february, "--name rent --dry-run"),
        ([(5, "A-2"), (7, "A-1")], "--name rent"),
    ] {
        run_payout(rows, options).expect_error(7, "PAYOUT_CONFLICT", "with other invoices");
    }
    assert_eq!(read_column(&network, "a.rent.results.csv", "Invoice"), ["A-1", "A-2"]);
    for (rows, options) in [
        ([(7, " A-2"), (5, "A-1")], "--name rent"),
        ([(5, "a1"), (7, "a2")], "--name rent --ignore-column invoice"),
    ] {
        let report = run_payout(rows, options).expect_json();
        assert_eq!(get_counts(&report), [2, 0, 2]);
        assert_eq!(report["has_unconfirmed_invoices"], false);
    }
    network.check_balances(1_200, 1_200).await;
    run_payout(february, "--name rent-2 --repeat-of rent").expect_json();
    network.check_balances(2_400, 2_400).await;

    // An earlier release records no invoices either.
    run_payout([(1, ""), (2, "")], "--name fees").expect_json();
    let outcome = run_payout([(1, "C-1"), (2, "C-2")], "--name fees");
    match version {
        ProtocolVersion::V1 => assert_eq!(outcome.expect_json()["has_unconfirmed_invoices"], true),
        _ => _ = outcome.expect_error(7, "PAYOUT_CONFLICT", "with other invoices"),
    }
}

#[tokio::test]
async fn a_results_file_resumes_a_payout_whose_invoices_it_has_escaped() {
    let network = start_usd_network().await;
    let bob = network.bob.get_address();
    let rows = ["-", "+A-2", "A\t3", "'A-4"].map(|invoice| format!("\n1,{bob},USD,1,{invoice}"));
    write_file(&network, "a.csv", format!("{HEADER},Invoice{}", rows.concat()));
    network.run(&format!("{PAYOUT} a.csv --name rent")).expect_json();
    let invoices = read_column(&network, "a.rent.results.csv", "Invoice");
    assert_eq!(invoices, ["'-", "'+A-2", "A 3", "'A-4"]);
    let report = network.run(&format!("{PAYOUT} a.rent.results.csv --name rent")).expect_json();
    assert_eq!(get_counts(&report), [4, 0, 4]);
    assert_eq!(report["has_unconfirmed_invoices"], false);
    network.check_balances(400, 400).await;
}

#[tokio::test]
async fn a_payout_sends_its_references_and_adds_only_its_payments_to_the_history() {
    let network = start_usd_network().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let run_payout = |column: &str, references: [&str; 3], options: &str| {
        let rows = [0, 1, 1].into_iter().zip(references);
        let rows = rows.map(|(chain, reference)| format!("\n{chain},{bob},USD,1,{reference}"));
        write_file(&network, "a.csv", format!("{HEADER},{column}{}", String::from_iter(rows)));
        network.run(&format!("{PAYOUT} a.csv --name {options}"))
    };
    let references = ["=1+1", " é 2 ", ""];
    let report = run_payout("Reference", ["a\tb", &"x".repeat(65), ""], "june");
    report.expect_error(2, "INVALID_FILE", "2 errors");
    let header = format!("{HEADER},reference\n1,{bob},USD,1,");
    write_file(&network, "latin.csv", [header.as_bytes(), b"M\xfcller"].concat());
    let outcome = network.run(&format!("{PAYOUT} latin.csv"));
    let report = outcome.expect_error(2, "INVALID_FILE", "1 errors");
    assert!(report.to_string().contains("not UTF-8"), "{report}");
    let outcome = run_payout("Reference", references, "june --reference-column memo");
    outcome.expect_error(2, "INVALID_FILE", "is missing");
    assert_eq!(get_counts(&run_payout("Reference", references, "june").expect_json()), [3, 0, 0]);
    assert_eq!(read_column(&network, "a.june.results.csv", "Reference"), ["'=1+1", " é 2 ", ""]);
    let report = network.run(&format!("{PAYOUT} a.june.results.csv --name june")).expect_json();
    assert_eq!(get_counts(&report), [3, 0, 3]);

    let other = ["B-1", "B-2", "B-3"];
    run_payout("Reference", other, "june").expect_error(7, "PAYOUT_CONFLICT", "other rows");
    run_payout("Reference", references, "jnue").expect_error(7, "PAYOUT_REPEATED", "another name");
    run_payout("invoice", other, "july --reference-column Invoice").expect_json();
    network.check_balances(600, 400).await;

    let history = network.run(&format!("history --chain 0 {alice}")).expect_json();
    assert_eq!(history["entries"].as_array().unwrap().len(), 6);
    let epochs = network.client.read_epochs(ChainId(0), Height(1), u32::MAX).await.unwrap();
    let operations = epochs.iter().flat_map(|epoch| &epoch.record.operations);
    let sent = operations.flat_map(|SignedOperation { operation, .. }| {
        let outputs = operation.get_outputs().iter().flat_map(|output| &output.reference);
        outputs.chain(operation.action.get_local_reference()).map(Reference::as_str)
    });
    assert_eq!(BTreeSet::from_iter(sent), ["=1+1", "é 2", "B-1", "B-2", "B-3"].into());
    audit_chain(&network, 0);
}

#[tokio::test]
async fn a_payout_with_references_needs_the_upgrade_and_an_earlier_one_resumes_after_it() {
    let network = start_usd_network_with(ProtocolVersion::V1).await;
    let bob = network.bob.get_address();
    write_file(&network, "a.csv", format!("{HEADER},reference\n1,{bob},USD,1,A\n0,{bob},USD,2,B"));
    let run_payout = |options: &str| network.run(&format!("{PAYOUT} a.csv --name {options}"));
    run_payout("june").expect_error(3, "UPGRADE_REQUIRED", "chain 0");
    run_payout("june --ignore-column reference").expect_json();
    upgrade_chains(&network, "0");
    run_payout("july --repeat-of june").expect_error(3, "UPGRADE_REQUIRED", "chain 1");
    upgrade_chains(&network, "1");
    run_payout("june").expect_error(7, "PAYOUT_CONFLICT", "--ignore-column reference");
    assert_eq!(get_counts(&run_payout("june --ignore-column reference").expect_json()), [2, 0, 2]);
    run_payout("july").expect_error(7, "PAYOUT_REPEATED", "another name");
    let guard_count = list_guards(&network).await.len();
    assert_eq!(get_counts(&run_payout("july --repeat-of june").expect_json()), [2, 0, 0]);
    assert_eq!(list_guards(&network).await.len(), guard_count);
    network.check_balances(600, 200).await;
}
