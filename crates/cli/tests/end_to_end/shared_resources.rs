//! One party takes all that it can of a resource that it shares, and the others are still served.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use buffa::Message;
use buttonwood_api::proto;
use buttonwood_client::listings::PageRequest;
use buttonwood_client::{
    ApiError, ErrorCode, HubClient, ReplicaScope, RetryPolicy, generate_transfer_id,
};
use buttonwood_deployment::{Operator, list_replicas, raise_open_file_limit};
use buttonwood_messages::chain::{ChainReply, ChainRequest, ChainService, ClientRequest};
use buttonwood_protocol::{ChainId, ClaimMode, GroupId, NodeId, Output};
use buttonwood_runtime::Host;
use buttonwood_transport::{RpcClient, serve_rpc};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::curl::{is_ready, run_curl, sum_series};
use crate::harness::{Network, TIMEOUT, build_command, wait_until};
use crate::hub_calls::load_chain_key;

const GATEWAY: NodeId = NodeId::Gateway(0);

async fn settle_transfer(network: &Network) {
    let outputs = vec![network.build_output(1, ClaimMode::Automatic)];
    let receipt =
        network.client.withdraw(&network.alice, ChainId(0), generate_transfer_id(), outputs);
    network.client.wait_for_settlement(&receipt.await.unwrap()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn lying_chain_cannot_make_a_gateway_hold_its_long_texts() {
    let network = Network::start().await;
    let (client, chain) = (&network.client, ChainId(1));
    let mut status = client.get_replica_status(chain, None).await.unwrap();
    status.role = "x".repeat(30 << 20);
    for node in list_replicas(GroupId::Chain(chain)) {
        network.cluster.kill_node(node).unwrap();
        let loaded = network.cluster.get_deployment().load_node(node).unwrap();
        let (context, status) =
            (loaded.create_context(Host::real()).await.unwrap(), status.clone());
        tokio::spawn(serve_rpc::<ChainService>(
            &context.endpoint,
            move |_, call: ClientRequest| {
                std::future::ready(match call.request {
                    ChainRequest::GetReplicaStatus(_) => {
                        Ok(ChainReply::GetReplicaStatus(status.clone()))
                    }
                    _ => Err(ApiError::new(ErrorCode::InsufficientBalance, "é".repeat(20_000))),
                })
            },
        ));
    }

    let output = Output { destination: ChainId(0), ..network.build_output(1, ClaimMode::Manual) };
    let error = client.withdraw(&network.alice, chain, generate_transfer_id(), vec![output]).await;
    let error = error.unwrap_err();
    assert_eq!(error.code, ErrorCode::InsufficientBalance);
    assert!(error.message.len() <= 2_048, "the message has {} bytes", error.message.len());

    let health = client.get_network_health(ReplicaScope::REPLICA_SCOPE_ALL_CHAINS).await.unwrap();
    assert!(health.replicas[&chain].iter().all(Result::is_err));
    let outputs = vec![network.build_output(1, ClaimMode::Manual)];
    client.withdraw(&network.alice, ChainId(0), generate_transfer_id(), outputs).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connections_do_not_keep_a_peer_out() {
    raise_open_file_limit();
    let network = Network::start().await;
    let deployment = network.cluster.get_deployment();
    let node = NodeId::Replica { group: GroupId::Chain(ChainId(0)), index: 0 };
    let (address, mut idle_connections) =
        (deployment.get_record(node).unwrap().record.address, Vec::new());
    // More than the node holds at once.
    for index in 0..5_000 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 2 + (index % 2) as u8], 0).into()).unwrap();
        idle_connections.push(socket.connect(address.parse().unwrap()).await.unwrap());
    }
    let operator = Operator::new(deployment).unwrap();
    RpcClient::<ChainService>::new(operator.get_endpoint(), node).connect().await.unwrap();
    settle_transfer(&network).await;
}

fn build_request(method: &str, content_type: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "POST /buttonwood.v1.Buttonwood/{method} HTTP/1.0\r\ncontent-type: {content_type}\r\n\
         content-length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_streams_of_one_address_share_one_limit() {
    raise_open_file_limit();
    let network =
        Network::start_with_spec(|spec| spec.chains[0].allocations[0].amount.0 = 1 << 20).await;
    for _ in 0..40 {
        let outputs = vec![network.build_output(1, ClaimMode::Manual); 1_000];
        network
            .client
            .withdraw(&network.alice, ChainId(0), generate_transfer_id(), outputs)
            .await
            .unwrap();
    }
    let message = br#"{"chain":0,"fromHeight":1}"#;
    let body = [&[0, 0, 0, 0, message.len() as u8][..], message].concat();
    let request = build_request("SubscribeExits", "application/connect+json", &body);
    let (url, mut unread_streams) = (network.get_url(), Vec::new());
    for _ in 0..300 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4_096).unwrap();
        let mut stream = socket.connect(url["http://".len()..].parse().unwrap()).await.unwrap();
        stream.write_all(&request).await.unwrap();
        unread_streams.push(stream);
    }
    let series = "buttonwood_api_refusals_total{limit=\"buffered_bytes\"}";
    wait_until("streams are refused", || sum_series(&network.cluster, &[GATEWAY], series) >= 100.0);

    let options = ["--interface", "127.0.0.2", "--json", "{}"];
    let response = run_curl(&format!("{url}/buttonwood.v1.Buttonwood/GetNetworkInfo"), &options);
    assert_eq!(response.unwrap().status, 200);
    drop(unread_streams);
    settle_transfer(&network).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_message_of_a_subscription_exceeds_the_default_limit_of_a_grpc_client() {
    const WITHDRAWAL_COUNT: usize = 60;
    let network =
        Network::start_with_spec(|spec| spec.chains[0].allocations[0].amount.0 = 1 << 20).await;
    let (client, output) = (&network.client, network.build_output(1, ClaimMode::Automatic));
    let settlements = (0..WITHDRAWAL_COUNT).map(async |_| {
        let outputs = vec![output; 1_000];
        let receipt = client.withdraw(&network.alice, ChainId(0), generate_transfer_id(), outputs);
        client.wait_for_settlement(&receipt.await.unwrap()).await.unwrap();
    });
    futures::future::join_all(settlements).await;
    for (method, chain) in [("SubscribeExits", 0), ("SubscribeCredits", 1)] {
        // A frame with `chain`, and `from_height` = 1.
        let request =
            build_request(method, "application/connect+proto", &[0, 0, 0, 0, 4, 8, chain, 16, 1]);
        let mut stream = TcpStream::connect(&network.get_url()["http://".len()..]).await.unwrap();
        stream.write_all(&request).await.unwrap();
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            head.push(stream.read_u8().await.unwrap());
        }
        let (mut next_height, mut transfer_count) = (1, 0);
        while transfer_count < 1_000 * WITHDRAWAL_COUNT {
            assert_eq!(stream.read_u8().await.unwrap(), 0, "{method} has ended");
            let mut message = vec![0; stream.read_u32().await.unwrap() as usize];
            assert!(message.len() <= 4 << 20, "{method} sent {} bytes", message.len());
            stream.read_exact(&mut message).await.unwrap();
            let response = proto::SubscribeResponse::decode_from_slice(&message).unwrap();
            for epoch in &response.epochs {
                assert_eq!(epoch.certificate.header.height, Some(next_height));
                (next_height, transfer_count) =
                    (next_height + 1, transfer_count + epoch.transfers.len());
            }
            assert_eq!(response.next_height, Some(next_height));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn client_that_reads_only_after_its_upload_learns_that_the_body_is_too_large() {
    let network = Network::start().await;
    let mut stream = TcpStream::connect(&network.get_url()["http://".len()..]).await.unwrap();
    let request = build_request("Withdraw", "application/json", &vec![b' '; 30 << 20]);
    stream.write_all(&request).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.contains("REQUEST_TOO_LARGE"), "{response}");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_serves_while_nobody_reads_its_standard_error() {
    let network = Network::start().await;
    let (cluster, node) =
        (&network.cluster, NodeId::Replica { group: GroupId::Chain(ChainId(0)), index: 0 });
    cluster.kill_node(node).unwrap();
    let deployment = cluster.get_deployment();
    deployment.edit_config(node, |config| config.log_filter = Some("debug".to_owned())).unwrap();
    let (mut output, _unread) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    while output.write(b"x").is_ok() {}
    output.set_nonblocking(false).unwrap();
    let arguments = format!("node --config nodes/{node}/node.toml");
    let mut command =
        tokio::process::Command::from(build_command(network.directory.path(), &arguments));
    let _child = command.stderr(OwnedFd::from(output)).kill_on_drop(true).spawn().unwrap();
    wait_until("the replica is ready", || is_ready(cluster, node));
    tokio::time::timeout(TIMEOUT, settle_transfer(&network)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn floods_of_hub_calls_and_searches_stop_no_transfer() {
    let network = Network::start().await;
    let client = network.client.with_retry_policy(RetryPolicy::none());
    let hub = HubClient::new(client.clone(), ChainId(1), load_chain_key(&network, 1));
    let is_refused = tokio::sync::watch::Sender::new(false);
    let send_calls = async |_| {
        loop {
            let (wallet, page) = (network.alice.get_address(), PageRequest::default());
            let (view, _) = tokio::join!(hub.get_chain_view(), client.find_wallet(wallet, &page));
            if view.is_err_and(|error| error.code == ErrorCode::Overloaded) {
                is_refused.send_replace(true);
            }
        }
    };
    let settle_transfers = async {
        is_refused.subscribe().wait_for(|is_refused| *is_refused).await.unwrap();
        let other_hub =
            HubClient::new(network.client.clone(), ChainId(0), load_chain_key(&network, 0));
        for _ in 0..3 {
            settle_transfer(&network).await;
            other_hub.get_chain_view().await.unwrap();
        }
    };
    tokio::select! {
        _ = futures::future::join_all((0..32).map(send_calls)) => unreachable!(),
        result = tokio::time::timeout(TIMEOUT, settle_transfers) => result.unwrap(),
    }
}
