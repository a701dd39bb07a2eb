//! A replaced process stops serving the peers that do not know of its replacement.

use buttonwood_protocol::{RegistryChange, RegistryUpdate, RegistryVersion, SecretKey};

use super::*;

#[tokio::test]
async fn refused_client_closes_its_connections_with_other_peers() {
    let (mut network, old_client, server) = start_pair().await;
    let mut incoming = server.accept::<Bytes>();
    let _channel = old_client.open::<Bytes>(SERVER).await.unwrap();
    let (_, _sender, mut receiver) = incoming.next().await;

    let informed_peer = network.start_endpoints(&[NodeId::Relayer(0), CLIENT]).await.remove(0);
    old_client.get_directory().insert_record(informed_peer.get_record());
    call_once(&old_client, informed_peer.get_node_id()).await.unwrap_err();
    old_client.check_own_incarnation().unwrap_err();
    receiver.receive().await.unwrap_err();
    assert!(old_client.open::<Bytes>(SERVER).await.is_err());
}

#[tokio::test]
async fn fenced_server_refers_clients_to_its_replacement_and_serves_only_the_operator() {
    let (mut network, client, old_server) = start_pair().await;
    let operator = network.start_endpoints(&[NodeId::Operator]).await.remove(0);
    let new_server = network.start_endpoints(&[SERVER]).await.remove(0);
    [&old_server, &new_server].into_iter().for_each(serve_echo);
    assert!(new_server.fence_predecessor(&old_server.get_record().record.address, &[]).await);

    let expected = TransportError::Replaced { node: SERVER, incarnation: 1 };
    assert_eq!(call_once(&client, SERVER).await, Err(expected));
    assert_eq!(call_once(&client, SERVER).await, Ok(vec![1]));
    new_server.close().await;
    assert_eq!(call_once(&operator, SERVER).await, Ok(vec![1]));
}

#[tokio::test]
async fn record_of_a_later_operator_key_fences_only_with_a_valid_rotation() {
    let (mut network, _, old_server) = start_pair().await;
    let retired_key = std::mem::replace(&mut network.operator_key, SecretKey::from_seed([1; 32]));
    let new_server = network.start_endpoints(&[SERVER]).await.remove(0);
    let address = old_server.get_record().record.address;
    let [forged, genuine] = [&network.operator_key, &retired_key].map(|signing_key| {
        let change =
            RegistryChange::RotateOperatorKey { key: network.operator_key.get_public_key() };
        [RegistryUpdate::sign(RegistryVersion(1), change, network.network, signing_key)]
    });
    for _ in 0..10 {
        assert!(!new_server.fence_predecessor(&address, &forged).await);
    }
    let fence = async { while !new_server.fence_predecessor(&address, &genuine).await {} };
    tokio::time::timeout(LONG_TIMEOUT, fence).await.unwrap();
}

#[tokio::test]
async fn server_without_a_rotation_accepts_a_client_that_has_shown_it() {
    let (mut network, _, server) = start_pair().await;
    serve_echo(&server);
    let retired_key = std::mem::replace(&mut network.operator_key, SecretKey::from_seed([1; 32]));
    let client = network.start_endpoints(&[CLIENT]).await.remove(0);
    client.get_directory().insert_record(server.get_record());
    let set_rotation = |signing_key| {
        let change =
            RegistryChange::RotateOperatorKey { key: network.operator_key.get_public_key() };
        let update = RegistryUpdate::sign(RegistryVersion(1), change, network.network, signing_key);
        client.set_key_rotations([update].into());
    };
    set_rotation(&network.operator_key);
    for _ in 0..10 {
        call_once(&client, SERVER).await.unwrap_err();
    }
    set_rotation(&retired_key);
    let call = async { while call_once(&client, SERVER).await.is_err() {} };
    tokio::time::timeout(LONG_TIMEOUT, call).await.unwrap();
}
