//! The default TLS of a public port that is not on a loopback address.

use std::fs;

use buttonwood_client::{Client, ClientSettings, ErrorCode, Wallet, generate_transfer_id};
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, LocalCluster, LoopbackPorts, NetworkSpec, PortRange,
    generate_network, list_replicas,
};
use buttonwood_protocol::{
    Allocation, Amount, ChainId, ClaimMode, GroupId, NetworkId, NodeId, Output,
};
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

#[tokio::test(flavor = "multi_thread")]
async fn exposed_ports_serve_tls_that_clients_verify_from_the_network_id() {
    let (directory, alice) = (tempfile::tempdir().unwrap(), Wallet::from_seed([1; 32]));
    let (root, wallet) = (directory.path(), alice.get_address());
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
    let deployment = deployment.unwrap();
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
