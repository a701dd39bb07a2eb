//! Outflow limits and changes of the token authority, on the command line.

use buttonwood_protocol::{ChainId, GroupId, list_replicas};
use serde_json::Value;

use crate::harness::{Network, Outcome, run};
use crate::references::{audit_chain, start_version_1_network, upgrade_chains};

fn run_operator(network: &Network, arguments: &str) -> Outcome {
    run(network.directory.path(), &format!("{arguments} --deployment . --json"))
}

fn read_rules(network: &Network) -> Value {
    network.run("token rules --chain 0").expect_json()
}

fn restart_chain(network: &Network) {
    for node in list_replicas(GroupId::Chain(ChainId(0))) {
        network.cluster.restart_node(node).unwrap();
    }
}

/// Continues the saved audit of chain 0.
fn continue_audit(network: &Network, name: &str) {
    network.run(&format!("export --chain 0 --output-file {name}")).expect_json();
    let network_id = network.client.get_network_id();
    let audit = format!("audit {name} --state audit --json --network {network_id}");
    run(network.directory.path(), &audit).expect_json();
}

#[tokio::test]
async fn a_limit_bounds_the_net_outflow_through_a_restart_until_it_is_removed() {
    let network = start_version_1_network().await;
    let set_limit = |options: &str| {
        run_operator(&network, &format!("operator set-outflow-limit 0 0:0 {options}"))
    };
    let pay = |key: &str, (chain, destination): (u32, u32), options: &str| {
        let bob = network.bob.get_address();
        network.run(&format!(
            "transfer --key {key}.key --chain {chain} --destination {destination} --to {bob} \
             --token 0:0 {options}"
        ))
    };
    let withdraw = |options: &str| pay("alice", (0, 1), options);
    let limit = "--capacity 100base --refill-per-second 0base";
    set_limit(limit).expect_error(3, "CHANGE_REFUSED", "has not upgraded chain 0");
    upgrade_chains(&network, "0");
    for _ in 0..2 {
        let report = set_limit(limit).expect_json();
        assert_eq!((&report["registry_version"], &report["is_binding"]), (&2.into(), &true.into()));
    }
    withdraw("--amount 101base").expect_error(3, "OUTFLOW_LIMIT_EXCEEDED", "capacity");
    withdraw("--amount 70base").expect_json();
    continue_audit(&network, "first");

    restart_chain(&network);
    assert_eq!(read_rules(&network)["outflow_limits"][0]["available"], "30");
    let waiting = format!("--amount 40base --id {}", "07".repeat(16));
    withdraw(&format!("{waiting} --timeout-seconds 8")).expect_error(
        4,
        "OUTFLOW_LIMIT_REACHED",
        "30",
    );
    pay("bob", (0, 1), "--amount 40base").expect_error(3, "INSUFFICIENT_BALANCE", "");
    pay("bob", (1, 0), "--amount 10base").expect_json();
    withdraw(&waiting).expect_json();

    set_limit("--capacity 100base --refill-per-second 50base").expect_json();
    withdraw("--amount 100base").expect_json();
    withdraw("--amount 100base").expect_json();
    set_limit("--remove").expect_json();
    withdraw("--amount 1000base").expect_json();
    network.check_balances(1_310, 1_300).await;
    continue_audit(&network, "second");
    audit_chain(&network, 0);
}

#[tokio::test]
async fn a_payout_above_the_capacity_pays_every_row_as_the_limit_refills() {
    let network = Network::start().await;
    let limit = "--capacity 100base --refill-per-second 100base";
    run_operator(&network, &format!("operator set-outflow-limit 0 0:0 {limit}")).expect_json();
    let bob = network.bob.get_address();
    let rows = String::from_iter((31..=40).map(|amount| format!("1,{bob},0:0,{amount}base\n")));
    let file = network.directory.path().join("payout.csv");
    std::fs::write(file, format!("destination,to,token,amount\n{rows}")).unwrap();
    network.run("transfer --key alice.key --chain 0 --file payout.csv").expect_json();
    network.check_balances(355, 355).await;
}

#[tokio::test]
async fn a_row_above_the_capacity_fails_the_dry_run_and_stops_no_other_row() {
    let network = Network::start().await;
    let set_capacity = |capacity: u32| {
        let limit = format!("--capacity {capacity}base --refill-per-second 100base");
        run_operator(&network, &format!("operator set-outflow-limit 0 0:0 {limit}")).expect_json();
    };
    let bob = network.bob.get_address();
    // The large row precedes the other row of its batch.
    let first = buttonwood_protocol::Address(std::array::from_fn(|index| u8::from(index == 19)));
    let rows = format!("1,{bob},0:0,100base\n1,{first},0:0,101base\n0,{bob},0:0,500base\n");
    let file = network.directory.path().join("payout.csv");
    std::fs::write(file, format!("destination,to,token,amount\n{rows}")).unwrap();
    let payout = "transfer --key alice.key --chain 0 --file payout.csv";
    set_capacity(100);
    let outcome = network.run(&format!("{payout} --dry-run"));
    let report = outcome.expect_error(3, "OUTFLOW_LIMIT_EXCEEDED", "split that row");
    assert_eq!(report["unpaid_count"], 3);
    let errors = report["errors"].as_array().unwrap();
    assert_eq!(Vec::from_iter(errors.iter().map(|error| &error["row"])), [3]);
    network.check_balances(0, 0).await;
    for _ in 0..2 {
        let report = network.run(payout).expect_error(4, "OUTFLOW_LIMIT_EXCEEDED", "capacity");
        assert_eq!(report["settled_count"], 2);
        network.check_balances(600, 100).await;
    }
    set_capacity(101);
    let report = network.run(payout).expect_json();
    assert_eq!([&report["paid_earlier_count"], &report["settled_count"]], [2, 3]);
}

#[tokio::test]
async fn the_authority_passes_on_and_the_operator_replaces_a_stolen_one() {
    let network = Network::start().await;
    let (alice, bob) = (network.alice.get_address(), network.bob.get_address());
    let mut token_index = 0;
    let mut check_authority = |current: &str, former: &str| {
        token_index += 1;
        for command in [
            format!("token create --chain 0 --index {token_index} --amount 5base"),
            format!("policy set --chain 0 --minimum 0:0={}base", token_index + 1),
        ] {
            let run_as = |name: &str| network.run(&format!("{command} --key {name}.key"));
            run_as(former).expect_error(3, "PERMISSION_DENIED", "token authority");
            run_as(current).expect_json();
        }
    };
    let pass_to_bob =
        |name: &str| network.run(&format!("token set-authority {bob} --chain 0 --key {name}.key"));
    pass_to_bob("bob").expect_error(3, "PERMISSION_DENIED", "token authority");
    pass_to_bob("alice").expect_json();
    continue_audit(&network, "first");
    restart_chain(&network);
    check_authority("bob", "alice");

    let replace = format!("operator replace-token-authority 0 {alice}");
    let sign = || {
        let report =
            run_operator(&network, &format!("sign-token-authority 0 {alice}")).expect_json();
        format!("{replace} --chain-signature {}", report["chain_signature"].as_str().unwrap())
    };
    let outdated = sign();
    run_operator(&network, "operator set-quota 1 --exits-per-second 999").expect_json();
    run_operator(&network, &outdated).expect_error(3, "CHANGE_REFUSED", "for registry version 2");
    let signed = sign();
    for _ in 0..2 {
        assert_eq!(run_operator(&network, &signed).expect_json()["registry_version"], 2);
    }
    run_operator(
        &network,
        "operator set-outflow-limit 0 1:0 --capacity 9base --refill-per-second 1base",
    )
    .expect_json();
    assert_eq!(run_operator(&network, &signed).expect_json()["registry_version"], 3);
    check_authority("alice", "bob");

    // A replacement applies once, so no later sequencer undoes this.
    pass_to_bob("alice").expect_json();
    restart_chain(&network);
    check_authority("bob", "alice");
    run_operator(&network, &replace).expect_json();
    assert_eq!(read_rules(&network)["token_authority"], alice.to_string());
    continue_audit(&network, "second");
}
