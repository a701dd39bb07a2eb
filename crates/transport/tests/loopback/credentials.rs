//! Which peers a handshake accepts, and the cause that a refused one is given.

use buttonwood_protocol::{NetworkId, SecretKey};
use buttonwood_transport::Refusal;
use buttonwood_transport::testing::derive_credential;

use super::*;

async fn assert_refused(client: &Endpoint, refusal: Refusal) {
    let expected = TransportError::Refused { node: SERVER, refusal };
    assert_eq!(call_once(client, SERVER).await, Err(expected));
}

/// Returns an endpoint that presents the record of `node` with another key.
fn build_with_wrong_key(network: &TestNetwork, node: NodeId) -> Endpoint {
    Endpoint::new(
        Host::real(),
        network.network,
        network.operator_key.get_public_key(),
        network.records[&node].clone(),
        derive_credential(NodeId::Relayer(9), 0),
        buttonwood_transport::Directory::new(network.records.values().cloned()),
    )
}

#[tokio::test]
async fn new_record_needs_the_current_operator_key() {
    let (mut network, _, server) = start_pair().await;
    serve_echo(&server);
    let old_key = network.operator_key.clone();
    network.operator_key = SecretKey::from_seed([1; 32]);
    let new_key = network.operator_key.get_public_key();
    network.add_node(CLIENT, 5, "");
    let client = network.build_endpoint(Host::real(), CLIENT);
    assert_refused(&client, Refusal::InvalidSignature { node: CLIENT }).await;
    assert_eq!(server.get_directory().get_record(CLIENT).unwrap().record.incarnation, 0);

    // The server's record is signed by the old key, and the client already holds it.
    server.set_operator_key(new_key, 1);
    assert_eq!(call_once(&client, SERVER).await, Ok(vec![1]));

    network.operator_key = old_key;
    network.add_node(CLIENT, 6, "");
    let client = network.build_endpoint(Host::real(), CLIENT);
    assert_refused(&client, Refusal::InvalidSignature { node: CLIENT }).await;
}

#[tokio::test]
async fn client_refuses_a_new_server_record_of_a_retired_operator_key() {
    let (mut network, client, _) = start_pair().await;
    client.set_operator_key(SecretKey::from_seed([1; 32]).get_public_key(), 1);
    let server = network.start_endpoints(&[SERVER]).await.remove(0);
    serve_echo(&server);
    client.get_directory().set_address_override(SERVER, server.get_record().record.address);
    let refusal = Refusal::InvalidSignature { node: SERVER };
    let expected = TransportError::Unauthenticated { node: SERVER, refusal };
    assert_eq!(call_once(&client, SERVER).await, Err(expected));
}

#[tokio::test]
async fn known_record_of_the_operator_does_not_outlive_its_key() {
    let mut network = TestNetwork::default();
    let endpoints = network.start_endpoints(&[NodeId::Operator, SERVER]).await;
    serve_echo(&endpoints[1]);
    endpoints[1].set_operator_key(SecretKey::from_seed([1; 32]).get_public_key(), 1);
    assert_refused(&endpoints[0], Refusal::InvalidSignature { node: NodeId::Operator }).await;
}

#[tokio::test]
async fn open_connection_of_the_operator_does_not_outlive_its_key() {
    let mut network = TestNetwork::default();
    let endpoints = network.start_endpoints(&[NodeId::Operator, SERVER]).await;
    let server = endpoints[1].clone();
    // Each request sets the operator's key to the one of that seed.
    tokio::spawn(serve_rpc::<Bytes>(&endpoints[1], move |_, seed: Vec<u8>| {
        server.set_operator_key(
            SecretKey::from_seed(seed[..].try_into().unwrap()).get_public_key(),
            usize::from(seed == [1; 32]),
        );
        async { Vec::new() }
    }));
    let client = RpcClient::<Bytes>::new(&endpoints[0], SERVER);
    let old_seed = network.operator_key.get_seed().to_vec();
    for seed in [&old_seed, &vec![1; 32]] {
        assert_eq!(client.call(seed, LONG_TIMEOUT).await, Ok(vec![]));
    }
    let result = client.call(&old_seed, LONG_TIMEOUT).await;
    assert!(matches!(result, Err(TransportError::Closed { .. })), "{result:?}");
    assert_refused(&endpoints[0], Refusal::InvalidSignature { node: NodeId::Operator }).await;
}

#[tokio::test]
async fn other_network_is_refused() {
    let (mut network, _, server) = start_pair().await;
    serve_echo(&server);
    let (expected, actual) = (network.network, NetworkId([1; 32]));
    network.network = actual;
    network.add_node(CLIENT, 0, "");
    let client = network.build_endpoint(Host::real(), CLIENT);
    assert_refused(&client, Refusal::WrongNetwork { expected, actual }).await;
}

#[tokio::test]
async fn record_of_another_node_is_refused_by_either_side() {
    let (network, client, server) = start_pair().await;
    serve_echo(&server);
    let wrong_client = build_with_wrong_key(&network, CLIENT);
    assert_refused(&wrong_client, Refusal::WrongCredential { node: CLIENT }).await;

    let wrong_server = build_with_wrong_key(&network, SERVER);
    serve_echo(&wrong_server);
    let address = wrong_server.listen("127.0.0.1:0").await.unwrap();
    client.get_directory().set_address_override(SERVER, address);
    let refusal = Refusal::WrongCredential { node: SERVER };
    let expected = TransportError::Unauthenticated { node: SERVER, refusal };
    assert_eq!(call_once(&client, SERVER).await, Err(expected));
}

#[tokio::test]
async fn other_node_at_the_address_is_refused() {
    let (mut network, client, _) = start_pair().await;
    let actual = NodeId::Checker(1);
    serve_echo(&network.start_endpoints(&[actual]).await[0]);
    client.get_directory().set_address_override(SERVER, &network.records[&actual].record.address);
    assert_refused(&client, Refusal::WrongNode { expected: SERVER, actual }).await;
}

#[tokio::test]
async fn disallowed_client_is_refused() {
    let (mut network, _, server) = start_pair().await;
    serve_echo(&server);
    let client = NodeId::Relayer(0);
    let endpoint = network.start_endpoints(&[client]).await.remove(0);
    let refusal = Refusal::NotAllowed { service_id: <Bytes>::ID, client, server: SERVER };
    assert_refused(&endpoint, refusal).await;
    assert!(!call_once(&endpoint, SERVER).await.unwrap_err().is_retriable());
}

#[tokio::test]
async fn unregistered_service_fails_retriably() {
    let (_, client, server) = start_pair().await;
    assert_refused(&client, Refusal::ServiceUnavailable { service_id: <Bytes>::ID }).await;
    assert!(call_once(&client, SERVER).await.unwrap_err().is_retriable());
    serve_echo(&server);
    assert_eq!(call_once(&client, SERVER).await, Ok(vec![1]));
}

#[tokio::test]
async fn new_incarnation_replaces_the_record_and_closes_old_connections() {
    let (mut network, old_client, server) = start_pair().await;
    serve_echo(&old_client);
    let mut incoming = server.accept::<Bytes>();
    let changes = server.get_directory().watch_changes();
    let (old_sender, _old_receiver) = old_client.open::<Bytes>(SERVER).await.unwrap();
    let (_, _sender, mut receiver) = incoming.next().await;
    old_sender.try_send(&vec![1]).unwrap();
    assert!(!changes.has_changed().unwrap());

    let new_client = network.start_endpoints(&[CLIENT]).await.remove(0);
    new_client.open::<Bytes>(SERVER).await.unwrap();
    assert!(changes.has_changed().unwrap());
    assert_eq!(server.get_directory().get_record(CLIENT), Some(new_client.get_record()));
    let expected = TransportError::Replaced { node: CLIENT, incarnation: 1 };
    assert_eq!(receiver.receive().await, Err(expected));
    let refusal = Refusal::OldIncarnation { node: CLIENT, incarnation: 0, highest: 1 };
    assert_refused(&old_client, refusal).await;
}

#[tokio::test]
async fn old_incarnation_of_a_server_is_refused() {
    let (mut network, client, server) = start_pair().await;
    serve_echo(&server);
    let replacement = network.add_node(SERVER, 1, &server.get_record().record.address);
    assert!(client.get_directory().insert_record(replacement));
    let refusal = Refusal::OldIncarnation { node: SERVER, incarnation: 0, highest: 1 };
    let expected = TransportError::Unauthenticated { node: SERVER, refusal };
    assert_eq!(call_once(&client, SERVER).await, Err(expected));
}

#[tokio::test]
async fn plain_text_is_disconnected_and_a_silent_socket_blocks_nobody() {
    let (_, client, server) = start_pair().await;
    serve_echo(&server);
    let address = server.get_record().record.address;
    let _silent_socket = Host::real().connect(&address).await.unwrap();
    let mut socket = Host::real().connect(&address).await.unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).await.unwrap();
    const TLS_ALERT_RECORD: u8 = 21;
    assert_eq!(reply[0], TLS_ALERT_RECORD);
    assert_eq!(call_once(&client, SERVER).await, Ok(vec![1]));
}
