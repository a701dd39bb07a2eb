//! Metrics, readiness and logs, and that the alert rules and the manual name what nodes export.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use buttonwood_client::generate_transfer_id;
use buttonwood_client::messages::aggregator::UpdateRegistry;
use buttonwood_deployment::list_replicas;
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::{
    ChainId, ClaimMode, GroupId, NodeId, RegistryChange, RegistryUpdate, RegistryVersion,
};
use buttonwood_rogue::{Liar, Lie};
use serde_json::Value;

use crate::curl::{fetch_monitoring_path, is_ready, run_curl, sum_series};
use crate::harness::{Network, SUPPLY, wait_until};
use crate::public_port::enable_tls;

const ALERT_RULES: &str = include_str!("../../../../monitoring/alerts.yml");
const ARCHIVER_MANUAL: &str = include_str!("../../../../docs/log-archive.md");
const ARCHIVER_PREFIX: &str = "buttonwood_archiver_";
const DASHBOARD: &str = include_str!("../../../../monitoring/grafana-dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");

/// A histogram's series count as the histogram.
fn list_metric_names(text: &str) -> BTreeSet<String> {
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names =
        words.filter(|word| word.starts_with("buttonwood_") || word.starts_with("process_"));
    let remove_suffix = |name: &str| match name.rsplit_once('_') {
        Some((base, "bucket" | "sum" | "count")) => base.to_owned(),
        _ => name.to_owned(),
    };
    names.map(remove_suffix).collect()
}

/// Checks the metrics that only a network with an archiver has.
pub fn check_archiver_metrics(network: &Network) {
    let select_names = |names: BTreeSet<String>| {
        BTreeSet::from_iter(names.into_iter().filter(|name| name.starts_with(ARCHIVER_PREFIX)))
    };
    let exported = select_names(list_exported_names(network));
    assert!(select_names(list_metric_names(ALERT_RULES)).is_subset(&exported));
    assert_eq!(list_metric_names(ARCHIVER_MANUAL), exported);
}

/// Scrapes every address in the targets file.
fn list_exported_names(network: &Network) -> BTreeSet<String> {
    let path = network.directory.path().join("operator/prometheus-targets.json");
    let groups: Vec<Value> = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    assert_eq!(groups.len(), network.cluster.get_deployment().list_nodes().len());
    let scrape_group = |group: &Value| {
        let url = format!("http://{}/metrics", group["targets"][0].as_str().unwrap());
        let text = run_curl(&url, &[]).unwrap().body;
        assert!(text.contains(&format!("buttonwood_node_info{{name={}", group["labels"]["node"])));
        list_metric_names(&text)
    };
    groups.iter().flat_map(scrape_group).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn metrics_show_transfers_refusals_and_equivocation() {
    let network = Network::start().await;
    let Network { cluster, client, alice, .. } = &network;
    enable_tls(&network, NodeId::Gateway(1));
    let nodes = cluster.get_deployment().list_nodes();
    let sum = |series| sum_series(cluster, &nodes, series);
    let withdraw = |amount, count| {
        let outputs = vec![network.build_output(amount, ClaimMode::Automatic); count];
        client.withdraw(alice, ChainId(0), generate_transfer_id(), outputs)
    };
    client.wait_for_settlement(&withdraw(1, 7).await.unwrap()).await.unwrap();
    withdraw(SUPPLY, 1).await.unwrap_err();
    assert_eq!(sum("buttonwood_chain_operations_total"), 1.0);
    assert_eq!(sum("buttonwood_chain_exits_total"), 7.0);
    assert_eq!(sum("buttonwood_chain_credits_total"), 7.0);
    // `withdraw` signs a refused id once more.
    assert_eq!(sum(r#"buttonwood_chain_errors_total{code="INSUFFICIENT_BALANCE"}"#), 2.0);
    for series in [
        "buttonwood_chain_certification_seconds_sum",
        r#"buttonwood_checker_checks_total{result="attested"}"#,
        "buttonwood_relayer_delivered_bundles_total",
        "buttonwood_api_items_total",
        "buttonwood_disk_available_bytes",
    ] {
        assert!(sum(series) > 0.0, "{series}");
    }

    let deployment = cluster.get_deployment();
    let replica = NodeId::Replica { group: GroupId::Chain(ChainId(1)), index: 0 };
    let mut liar = Liar::connect(deployment.load_node(replica).unwrap()).await.unwrap();
    liar.send_lie(Lie::Equivocate, Duration::ZERO).await.unwrap();
    let series = r#"buttonwood_aggregator_chain_has_equivocated{chain="1"}"#;
    wait_until("the equivocation shows", || sum(series) == 1.0);
    assert_eq!(sum(r#"buttonwood_aggregator_chain_has_equivocated{chain="0"}"#), 0.0);

    let change = RegistryChange::SetChainActive { chain: ChainId(0), is_active: false };
    let (network_id, operator_key) =
        (deployment.get_network_id(), deployment.read_operator_key().unwrap());
    let update = RegistryUpdate::sign(
        RegistryVersion(client.get_registry().get_version().0 + 1),
        change,
        network_id,
        &operator_key,
    );
    let aggregator = AggregatorClient::new(cluster.get_operator().get_endpoint());
    aggregator.call(UpdateRegistry { update }).await.unwrap();
    for series in [
        r#"buttonwood_aggregator_chain_refused{chain="0",reason="inactive_chain"}"#,
        r#"buttonwood_chain_problem{chain="0",reason="inactive_chain"}"#,
    ] {
        wait_until(series, || sum(series) == 1.0);
    }
    let series = r#"buttonwood_aggregator_chain_gap_seconds{chain="0"}"#;
    wait_until("the chain misses its deadline", || sum(series) > 10.0);

    let exported = list_exported_names(&network);
    let mut unknown = Vec::from_iter(list_metric_names(ALERT_RULES).difference(&exported).cloned());
    // `check_archiver_metrics` covers these.
    unknown.retain(|name| !name.starts_with(ARCHIVER_PREFIX));
    assert!(unknown.is_empty(), "the alert rules use {unknown:?}");
    let unknown = Vec::from_iter(list_metric_names(DASHBOARD).difference(&exported).cloned());
    assert!(unknown.is_empty(), "the dashboard uses {unknown:?}");
    let tables = MANUAL.split_once("## Logs").unwrap().0;
    assert_eq!(list_metric_names(tables), exported);
}

#[tokio::test]
async fn gated_replica_is_healthy_but_not_ready_and_logs_json() {
    let network = Network::start().await;
    let cluster = &network.cluster;
    let deployment = cluster.get_deployment();
    for node in deployment.list_nodes() {
        wait_until(&format!("{node} is ready"), || is_ready(cluster, node));
    }
    let replicas = Vec::from_iter(list_replicas(GroupId::Chain(ChainId(1))));
    let (dead, gated) = (replicas[0], replicas[1]);
    cluster.kill_nodes(&[dead, gated]).unwrap();
    deployment.edit_config(gated, |config| config.log_filter = Some("info".into())).unwrap();
    cluster.discard_supervisor_memory(gated);
    cluster.start_node(gated).unwrap();
    wait_until("the replica names the dead peer", || {
        let response = fetch_monitoring_path(cluster, gated, "/readyz");
        response.is_ok_and(|response| {
            response.status == 503 && response.body.contains("gate: waiting for replica 0,")
        })
    });
    assert_eq!(fetch_monitoring_path(cluster, gated, "/healthz").unwrap().status, 200);
    assert_eq!(sum_series(cluster, &[gated], r#"buttonwood_raft_role{state="gated"}"#), 1.0);
    assert_eq!(sum_series(cluster, &[gated], "buttonwood_raft_gate_waiting_peers"), 1.0);
    let public_url = deployment.get_public_url(gated).unwrap();
    assert!(run_curl(&format!("{public_url}/metrics"), &[]).unwrap().status >= 400);

    cluster.start_node(dead).unwrap();
    wait_until("the replica is ready", || is_ready(cluster, gated));
    cluster.kill_node(gated).unwrap();
    let log = fs::read_to_string(deployment.get_log_path(gated)).unwrap();
    let records =
        Vec::from_iter(log.lines().map(|line| serde_json::from_str::<Value>(line).expect(line)));
    assert!(
        records
            .iter()
            .any(|record| record["message"] == "role changed" && record["role"].is_string())
    );
}
