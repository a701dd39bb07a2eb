//! Follows `docs/upgrades.md` with two executables, beside a member that upgrades only at the end.

use std::fs;

use buttonwood_client::Client;
use buttonwood_protocol::ChainId;
use buttonwood_runtime::FormatVersion;
use serde_json::json;

use super::admission::{CHAIN, MEMBER_HOSTS, admit_member, withdraw};
use crate::harness::{EXECUTABLE, NEXT_EXECUTABLE, TOKEN, run, wait_until};
use crate::hosts::{HOSTS, Hosts, Load, get_wallet};

const NEXT_VERSION: u16 = FormatVersion::MAX.0 + 1;

/// Sends 5 to the member's chain and back.
async fn exchange_with_member(client: &Client) {
    for (seed, route) in [(4, (ChainId(0), CHAIN)), (3, (CHAIN, ChainId(1)))] {
        let receipt = withdraw(client, &get_wallet(seed), route, TOKEN).await;
        client.wait_for_settlement(&receipt).await.unwrap();
    }
}

impl Hosts {
    async fn roll_out(
        &mut self,
        executable: &'static str,
        hosts: &[&'static str],
        client: &Client,
    ) {
        self.executable = executable;
        for host in hosts {
            self.restart_host(host);
            exchange_with_member(client).await;
        }
    }

    fn upgrade_member_host(&mut self, host: &'static str, url: &str) {
        self.stop_host(host);
        self.start_host(host);
        wait_until("the member has three participating replicas", || {
            self.run(&format!("status --chain {CHAIN} --check --url {url}")).exit_code == Some(0)
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upgrade_a_rollback_and_a_finalization_fail_no_transfer() {
    let mut hosts = Hosts::start();
    let client = hosts.connect_client().await;
    // This process is of the previous release, so it cannot open the finalized deployment.
    let url = hosts.open_deployment().list_gateway_urls().remove(0);
    admit_member(&hosts);
    MEMBER_HOSTS[..3].iter().for_each(|host| hosts.start_member_host(host));
    hosts.run("member init").expect_json();
    let load = Load::start(&client);

    hosts.roll_out(NEXT_EXECUTABLE, &HOSTS[..3], &client).await;
    let report = hosts.run("deploy finalize-upgrade --dry-run").expect_json();
    assert_eq!(report["outdated_hosts"][0]["host"], HOSTS[3], "{report}");
    hosts.run("deploy finalize-upgrade").expect_error(3, "CHANGE_REFUSED", "upgrade their hosts");
    hosts.roll_out(NEXT_EXECUTABLE, &HOSTS[3..], &client).await;
    hosts.run("member finalize-upgrade").expect_error(3, "CHANGE_REFUSED", "has not finalized");
    hosts.run("deploy backup --output-directory before").expect_json();

    hosts.roll_out(EXECUTABLE, &HOSTS, &client).await;
    let verify =
        |name| format!("deploy verify-backup {name} --network {}", client.get_network_id());
    hosts.run(&verify("before")).expect_json();

    hosts.roll_out(NEXT_EXECUTABLE, &HOSTS, &client).await;
    for _ in 0..2 {
        let report = hosts.run("deploy finalize-upgrade").expect_json();
        let expected = json!({
            "format_version": NEXT_VERSION,
            "pending_group_count": 0,
            "outdated_hosts": [],
            "unreachable_hosts": [],
            "lagging_member_chains": [CHAIN.0],
        });
        assert_eq!(report, expected);
    }
    exchange_with_member(&client).await;
    hosts.run("deploy backup --output-directory after").expect_json();
    hosts.run(&verify("after")).expect_json();

    // The previous release now refuses the deployment, the backup and each replica's data.
    hosts.stop_host("b1");
    let identity_path = hosts.get_path("b1/data/chain-0-replica-1/data/identity");
    let identity = fs::read(&identity_path).unwrap();
    let start_replica = "node --config b1/bundle/nodes/chain-0-replica-1/node.toml \
        --state-directory b1/data/chain-0-replica-1";
    for command in ["deploy wait", &verify("after"), start_replica] {
        let outcome = run(hosts.directory.path(), command);
        assert!(outcome.exit_code.is_some_and(|code| code != 0), "{outcome:?}");
        assert!(outcome.stderr.contains(&format!("version {NEXT_VERSION}")), "{outcome:?}");
    }
    assert_eq!(fs::read(&identity_path).unwrap(), identity);
    hosts.start_host("b1");
    hosts.run("deploy wait").expect_json();

    MEMBER_HOSTS[..2].iter().for_each(|host| hosts.upgrade_member_host(host, &url));
    hosts.run("member finalize-upgrade").expect_error(3, "CHANGE_REFUSED", "upgrade their hosts");
    hosts.upgrade_member_host(MEMBER_HOSTS[2], &url);
    assert_eq!(hosts.run("member finalize-upgrade").expect_json()["format_version"], NEXT_VERSION);
    exchange_with_member(&client).await;
    let report = hosts.run("deploy finalize-upgrade --dry-run").expect_json();
    assert_eq!(report["lagging_member_chains"], json!([]));
    load.stop_and_check_balances(&client).await;
}
