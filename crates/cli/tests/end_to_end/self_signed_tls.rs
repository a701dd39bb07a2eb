//! The default TLS of a public port that is not on a loopback address.

use std::fs;
use std::path::Path;
use std::process::Command;

use buttonwood_client::{
    Client, ClientSettings, ErrorCode, RetryPolicy, Wallet, fetch_tls_certificate,
    generate_transfer_id,
};
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, Deployment, LocalCluster, LoopbackPorts, NetworkSpec, PortRange,
    generate_network, list_replicas,
};
use buttonwood_protocol::{
    Address, Allocation, Amount, ChainId, ClaimMode, GroupId, NetworkId, NodeId, Output,
    OutputTerms,
};
use buttonwood_runtime::Host;
use tokio::net::{TcpListener, TcpStream};

use crate::curl::{is_ready, run_curl};
use crate::harness::{EXECUTABLE, TOKEN, run, wait_until};

/// Returns the URL of a port that forwards its connections to `urls`, in rotation.
async fn forward_port(host: &str, urls: &[&str]) -> String {
    let listener = TcpListener::bind((host, 0)).await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    let addresses = Vec::from_iter(urls.iter().map(|url| url.replace("https://", "")));
    tokio::spawn(async move {
        for address in addresses.iter().cycle() {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut server = TcpStream::connect(address).await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    url
}

fn generate_exposed_deployment(root: &Path, wallet: Address) -> (Deployment, LoopbackPorts) {
    let allocations = vec![Allocation { wallet, token: TOKEN, amount: Amount(10) }];
    let spec = NetworkSpec::new(vec![ChainSpec::new(wallet, allocations); 2]);
    let mut ports = LoopbackPorts::new(PortRange::Temporary);
    let deployment = generate_network(root, spec, |node| {
        let mut addresses = ports.allocate_node_addresses(node)?;
        addresses.public_listen_address = addresses
            .public_address
            .as_ref()
            .map(|address| address.replace("127.0.0.1", "0.0.0.0"));
        Ok(addresses)
    });
    (deployment.unwrap(), ports)
}

#[tokio::test(flavor = "multi_thread")]
async fn exposed_ports_serve_tls_that_clients_verify_from_the_network_id() {
    let (directory, alice) = (tempfile::tempdir().unwrap(), Wallet::from_seed([1; 32]));
    let (root, wallet) = (directory.path(), alice.get_address());
    let (deployment, ports) = generate_exposed_deployment(root, wallet);
    let options = ClusterOptions::new(EXECUTABLE);
    let cluster = LocalCluster::start(deployment.clone(), ports, options).await.unwrap();
    let (network, gateway) = (deployment.get_network_id(), NodeId::Gateway(0));
    let url = &deployment.get_public_url(gateway).unwrap();
    run_curl(&format!("{}/explorer/", url.replace("https:", "http:")), &[]).unwrap_err();

    let connect = async |url: &str, network| {
        let settings = ClientSettings { expected_network: Some(network), ..Default::default() };
        Client::connect(&[url], settings).await
    };
    let replicas = list_replicas(GroupId::Chain(ChainId(0)));
    let replica_urls =
        Vec::from_iter(replicas.map(|node| deployment.get_public_url(node).unwrap()));
    let forwarded_url = forward_port("127.0.0.1", &[url]).await;
    for url in replica_urls.iter().chain([url, &forwarded_url]) {
        let output = Output {
            destination: ChainId(1),
            recipient: wallet,
            token: TOKEN,
            amount: Amount(1),
            claim_mode: ClaimMode::Manual,
            reference: None,
            terms: OutputTerms::Final,
        };
        let client = connect(url, network).await.unwrap();
        client.withdraw(&alice, ChainId(0), generate_transfer_id(), vec![output]).await.unwrap();
    }
    run(root, &format!("balance {wallet} --chain 0 --json --url {url} --network {network}"))
        .expect_json();

    let replica_url = &replica_urls[0];
    for (url, network, cause) in [
        (url.clone(), NetworkId([7; 32]), "the server is in network"),
        (forward_port("127.0.0.2", &[url]).await, network, "is of gateway-0"),
        (forward_port("127.0.0.1", &[replica_url]).await, network, "is of chain-0-replica-0"),
        // The gateway supplies the proof, and another server answers the calls.
        (
            forward_port("127.0.0.1", &[replica_url, url, replica_url]).await,
            network,
            "UnknownIssuer",
        ),
    ] {
        let error = connect(&url, network).await.err().unwrap();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        assert!(error.message.contains(cause), "{error}");
    }

    let report = run(root, &format!("tls-certificates --json --url {url} --network {network}"));
    let ca_file = root.join("ca.pem");
    fs::write(&ca_file, report.expect_json()["pem"].as_str().unwrap()).unwrap();
    cluster.restart_node(gateway).unwrap();
    wait_until("the gateway is ready", || is_ready(&cluster, gateway));
    let fetch_page =
        |url| run_curl(&format!("{url}/explorer/"), &["--cacert", ca_file.to_str().unwrap()]);
    assert_eq!(fetch_page(url).unwrap().status, 200);
    fetch_page(replica_url).unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_knows_of_a_rotation_refuses_a_certificate_under_the_retired_operator_key() {
    let (directory, stolen) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (root, wallet) = (directory.path(), Wallet::from_seed([1; 32]).get_address());
    let (deployment, ports) = generate_exposed_deployment(root, wallet);
    let copied = Command::new("cp").arg("-a").arg(root.join(".")).arg(stolen.path()).status();
    assert!(copied.unwrap().success());
    let options = ClusterOptions::new(EXECUTABLE);
    let cluster = LocalCluster::start(deployment.clone(), ports, options).await.unwrap();
    let (network, gateways) = (deployment.get_network_id(), [0, 1].map(NodeId::Gateway));
    let urls = gateways.map(|gateway| deployment.get_public_url(gateway).unwrap());
    let certificate = fetch_tls_certificate(&urls[0], network).await.unwrap();

    // The second gateway misses the rotation, and neither one's files get it.
    cluster.kill_node(gateways[1]).unwrap();
    run(root, "operator --deployment . rotate-key operator --json").expect_json();
    let records_file = "network/node-records.bin";
    fs::copy(stolen.path().join(records_file), root.join(records_file)).unwrap();
    let registry_file = root.join("network/registry.bin");
    let registry_bytes = fs::read(&registry_file).unwrap();
    fs::remove_file(&registry_file).unwrap();
    let settings = ClientSettings { expected_network: Some(network), ..Default::default() };
    let client = Client::connect(&urls[..1], settings).await.unwrap();
    assert_eq!(client.get_registry().get_operator_key_index(), 1);
    cluster.start_node(gateways[1]).unwrap();
    client.with_urls(&urls[1..]).unwrap().get_network_info().await.unwrap();

    // Without an aggregator, the new signature can only come from the gateway's own disk.
    cluster.kill_nodes(&Vec::from_iter(list_replicas(GroupId::Aggregator))).unwrap();
    cluster.restart_node(gateways[0]).unwrap();
    client.with_urls(&urls[..1]).unwrap().get_network_info().await.unwrap();
    assert_eq!(fetch_tls_certificate(&urls[0], network).await.unwrap(), certificate);

    // The impostor has a record of the retired key, and withholds the rotation.
    cluster.kill_node(gateways[0]).unwrap();
    let stolen = Deployment::open(stolen.path()).unwrap();
    stolen.issue_replacement(gateways[0], None).unwrap();
    let impostor = stolen.load_node(gateways[0]).unwrap();
    let context = impostor.create_context(Host::real()).await.unwrap();
    let address = urls[0].trim_start_matches("https://");
    buttonwood_gateway::start(
        context,
        address,
        impostor.get_api_settings(),
        tokio::runtime::Handle::current(),
    )
    .await
    .unwrap();
    assert_ne!(fetch_tls_certificate(&urls[0], network).await.unwrap(), certificate);
    let client = client.with_urls(&urls[..1]).unwrap().with_retry_policy(RetryPolicy::none());
    let error = client.get_network_info().await.unwrap_err();
    assert!(error.message.contains("is not signed by the operator's current key"), "{error}");

    // A connection ends once the client learns that its certificate's operator key is retired.
    let settings = ClientSettings { expected_network: Some(network), ..Default::default() };
    let client = Client::connect(&urls[..1], settings).await.unwrap();
    assert_eq!(client.get_registry().get_operator_key_index(), 0);
    client.with_urls(&urls[1..]).unwrap().get_network_info().await.unwrap();
    assert!(client.with_retry_policy(RetryPolicy::none()).get_network_info().await.is_err());

    // The command line knows of the rotation from the deployment's registry.
    fs::write(registry_file, registry_bytes).unwrap();
    for command in ["tls-certificates", "token list"] {
        let outcome = run(
            root,
            &format!("{command} --deployment . --json --timeout-seconds 20 --url {}", urls[0]),
        );
        outcome.expect_error(4, "UNAVAILABLE", "is not signed by the operator's current key");
    }
    // Or from a later server in its list.
    let command =
        format!("tls-certificates --network {network} --json --url {}", urls.join(" --url "));
    run(root, &command).expect_error(4, "UNAVAILABLE", "the operator's current key");
}
