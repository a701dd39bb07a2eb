//! No node can use another's authority, with its own credential, a stolen record or none.

use std::time::Duration;

use buttonwood_delivery::wire::DeliveryService;
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, Deployment, LocalCluster, LoopbackPorts, NetworkSpec, PortRange,
    generate_network,
};
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorService, AttestedHeader, GetRegistry, SubmitHeaders, UpdateRegistry,
};
use buttonwood_messages::chain::ChainService;
use buttonwood_messages::checker::{CheckError, CheckWitness, CheckerService};
use buttonwood_messages::health::ProblemChainsService;
use buttonwood_node::{AggregatorCallError, AggregatorClient};
use buttonwood_protocol::{
    Address, ChainId, EpochInput, GroupId, NodeId, NodeRecord, RegistryChange, RegistryUpdate,
    RegistryVersion, SecretKey, SignedHeader, SignedNodeRecord, Witness, encode,
};
use buttonwood_replication::{AdminError, get_replica_status};
use buttonwood_rogue::{Liar, Lie, create_client_context};
use buttonwood_transport::{Directory, Endpoint, Refusal, RpcClient, Service, TransportError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::lock_machine;
use crate::support::Workspace;

const TIMEOUT: Duration = Duration::from_secs(30);
const INTRUDER: NodeId = build_replica(0, 0);
const VICTIM: NodeId = build_replica(1, 0);
const AGGREGATOR: NodeId = NodeId::Replica { group: GroupId::Aggregator, index: 0 };

const fn build_replica(chain: u32, index: u8) -> NodeId {
    NodeId::Replica { group: GroupId::Chain(ChainId(chain)), index }
}

/// The service with this id, without the client's own check of who may use it.
struct Unchecked<const ID: u8>;

impl<const ID: u8> Service for Unchecked<ID> {
    const ID: u8 = ID;
    const NAME: &str = "unchecked";
    type Request = ();
    type Response = ();
    const MAX_REQUEST_BYTES: usize = 0;
    const MAX_RESPONSE_BYTES: usize = 0;

    fn is_allowed(_: NodeId, _: NodeId) -> bool {
        true
    }
}

async fn get_refusal<const ID: u8>(endpoint: &Endpoint, server: NodeId) -> Refusal {
    match endpoint.open::<Unchecked<ID>>(server).await.map(drop) {
        Err(TransportError::Refused { refusal, .. }) => refusal,
        result => {
            panic!("{server} answered {} on service {ID} with {result:?}", endpoint.get_node_id())
        }
    }
}

/// The refusals of the three Raft services and the admin service of replica `server`.
async fn list_replica_refusals(endpoint: &Endpoint, server: NodeId) -> Vec<Refusal> {
    vec![
        get_refusal::<1>(endpoint, server).await,
        get_refusal::<2>(endpoint, server).await,
        get_refusal::<3>(endpoint, server).await,
        get_refusal::<4>(endpoint, server).await,
    ]
}

fn create_endpoint(deployment: &Deployment, node: NodeId) -> Endpoint {
    create_client_context(&deployment.load_node(node).unwrap()).endpoint
}

/// Presents `record` with the intruder's own TLS key.
fn create_impostor(deployment: &Deployment, record: SignedNodeRecord) -> Endpoint {
    let host = create_endpoint(deployment, INTRUDER).get_host().clone();
    let (network, operator_key) =
        (deployment.get_network_id(), deployment.get_genesis().operator_key);
    let credential = deployment.load_node(INTRUDER).unwrap().credential;
    Endpoint::new(
        host,
        network,
        operator_key,
        record,
        credential,
        Directory::new(deployment.list_records()),
    )
}

async fn check_impostors(deployment: &Deployment) {
    let intruder = deployment.load_node(INTRUDER).unwrap();
    for node in [VICTIM, NodeId::Operator] {
        let stolen = deployment.get_record(node).unwrap();
        let credential = intruder.credential.get_public_key();
        let forged = NodeRecord { credential, incarnation: 9, ..stolen.record.clone() };
        let forged = forged.sign(deployment.get_network_id(), &intruder.signing_keys[0]);
        for (record, expected) in [
            (stolen, Refusal::WrongCredential { node }),
            (forged, Refusal::InvalidSignature { node }),
        ] {
            let endpoint = &create_impostor(deployment, record);
            let mut refusals = list_replica_refusals(endpoint, build_replica(1, 1)).await;
            refusals.extend([
                get_refusal::<{ CheckerService::ID }>(endpoint, NodeId::Checker(0)).await,
                get_refusal::<{ AggregatorService::ID }>(endpoint, AGGREGATOR).await,
                get_refusal::<{ DeliveryService::ID }>(endpoint, NodeId::Relayer(0)).await,
            ]);
            assert_eq!(refusals, vec![expected; 7]);
        }
    }
}

async fn check_roles(deployment: &Deployment) {
    // Only an admitted chain serves its member's admin calls.
    let refusal =
        get_refusal::<5>(&create_endpoint(deployment, INTRUDER), build_replica(0, 1)).await;
    assert_eq!(refusal, Refusal::ServiceUnavailable { service_id: 5 });
    for node in [INTRUDER, NodeId::Checker(1), NodeId::Relayer(1), NodeId::Gateway(1)] {
        let endpoint = &create_endpoint(deployment, node);
        let mut refusals = list_replica_refusals(endpoint, VICTIM).await;
        refusals.extend(list_replica_refusals(endpoint, AGGREGATOR).await);
        // The backup service and the operator's membership push.
        refusals.push(get_refusal::<8>(endpoint, VICTIM).await);
        refusals.push(get_refusal::<25>(endpoint, VICTIM).await);
        if node == INTRUDER {
            // The checker's service for calls that a gateway forwards.
            refusals.push(get_refusal::<30>(endpoint, NodeId::Checker(0)).await);
            refusals.push(get_refusal::<4>(endpoint, build_replica(0, 1)).await);
            refusals.push(
                get_refusal::<{ ProblemChainsService::ID }>(endpoint, NodeId::Gateway(0)).await,
            );
            refusals.push(get_refusal::<{ ChainService::ID }>(endpoint, VICTIM).await);
        } else {
            refusals
                .push(get_refusal::<{ CheckerService::ID }>(endpoint, NodeId::Checker(0)).await);
            refusals
                .push(get_refusal::<{ DeliveryService::ID }>(endpoint, NodeId::Relayer(0)).await);
            refusals
                .push(get_refusal::<{ DeliveryService::ID }>(endpoint, NodeId::Gateway(0)).await);
        }
        for refusal in refusals {
            assert!(
                matches!(refusal, Refusal::NotAllowed { client, .. } if client == node),
                "{refusal}"
            );
        }
        // Initializing a group uses the same service.
        let result = get_replica_status(endpoint, VICTIM).await;
        assert!(matches!(result, Err(AdminError::Unreachable { .. })), "{result:?}");
    }
}

/// The intruder even holds the victim's chain key, and so lacks only its credential.
async fn check_submissions_for_another_chain(deployment: &Deployment) {
    let victim = deployment.load_node(VICTIM).unwrap();
    let mut state = victim.build_chain_genesis_reader()().unwrap().build_state().unwrap();
    let input = EpochInput::default();
    let (epoch, previous) = state.execute(&input, &buttonwood_merkle::map::NoSource).unwrap();
    let witness = encode(&Witness::new(previous, input)).into();
    let request = CheckWitness { minimum_registry_version: RegistryVersion(0), witness }.into();
    let check_as = async |node| {
        let checker = RpcClient::<CheckerService>::new(
            &create_endpoint(deployment, node),
            NodeId::Checker(0),
        );
        checker.call(&request, TIMEOUT).await.unwrap()
    };
    let attestations = vec![check_as(VICTIM).await.unwrap().into_attestation().unwrap()];
    let Err(CheckError::InvalidWitness { cause, .. }) = check_as(INTRUDER).await else {
        panic!("attested")
    };
    assert_eq!(cause, "it is for chain 1, but the caller is chain 0");

    let signed =
        SignedHeader::sign(epoch.header, deployment.get_network_id(), &victim.signing_keys[0]);
    let submission = SubmitHeaders {
        headers: vec![AttestedHeader { signed, attestations }],
        checked_version: RegistryVersion(0),
    };
    for node in [INTRUDER, NodeId::Checker(0), NodeId::Gateway(0)] {
        let result = AggregatorClient::new(&create_endpoint(deployment, node))
            .call(submission.clone())
            .await;
        assert!(
            matches!(
                result,
                Err(AggregatorCallError::Refused(AggregatorError::PermissionDenied(_)))
            ),
            "{result:?}"
        );
    }
}

async fn check_registry_updates(cluster: &LocalCluster) {
    let deployment = cluster.get_deployment();
    let sign_update = |key: &SecretKey| {
        let change = RegistryChange::SetChainActive { chain: ChainId(1), is_active: false };
        UpdateRegistry {
            update: RegistryUpdate::sign(
                RegistryVersion(1),
                change,
                deployment.get_network_id(),
                key,
            ),
        }
    };
    let intruder = AggregatorClient::new(&create_endpoint(deployment, INTRUDER));
    let result = intruder.call(sign_update(&deployment.read_operator_key().unwrap())).await;
    assert!(
        matches!(result, Err(AggregatorCallError::Refused(AggregatorError::PermissionDenied(_)))),
        "{result:?}"
    );
    let operator = AggregatorClient::new(cluster.get_operator().get_endpoint());
    let result =
        operator.call(sign_update(&deployment.load_node(INTRUDER).unwrap().signing_keys[0])).await;
    assert!(
        matches!(result, Err(AggregatorCallError::Refused(AggregatorError::InvalidRequest(_)))),
        "{result:?}"
    );
    assert_eq!(operator.call(GetRegistry { after: RegistryVersion(0) }).await.unwrap(), []);
}

async fn check_connections_without_tls(deployment: &Deployment) {
    /// The header and the two bytes of a TLS alert.
    const ALERT_BYTES: usize = 7;
    for node in [VICTIM, AGGREGATOR, NodeId::Checker(0), NodeId::Relayer(0)] {
        let address = deployment.get_record(node).unwrap().record.address;
        let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
        socket.write_all(&[0; 64]).await.unwrap();
        let mut answer = Vec::new();
        // The node may reset the connection instead of closing it.
        drop(tokio::time::timeout(TIMEOUT, socket.read_to_end(&mut answer)).await.unwrap());
        assert!(answer.len() <= ALERT_BYTES, "{node} answered {answer:?}");
    }
}

/// The threshold is 2, so one checker's attestation, repeated, must not certify a valid header.
async fn check_repeated_attestations(deployment: &Deployment) {
    let mut liar = Liar::connect(deployment.load_node(INTRUDER).unwrap()).await.unwrap();
    liar.send_lie(Lie::MintPastCap, Duration::ZERO).await.unwrap();
}

#[test]
fn no_node_acts_with_the_authority_of_another() {
    let (workspace, _machine) = (Workspace::new(), lock_machine());
    let chains = vec![ChainSpec::new(Address([0; 20]), Vec::new()); 2];
    let spec = NetworkSpec { attestation_threshold: 2, ..NetworkSpec::new(chains) };
    let mut ports = LoopbackPorts::new(PortRange::Temporary);
    let deployment = generate_network(&workspace.get_path("network"), spec, |node| {
        ports.allocate_node_addresses(node)
    });
    let binary =
        std::path::Path::new(env!("CARGO_BIN_EXE_buttonwood-bench")).with_file_name("buttonwood");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let cluster = LocalCluster::start(deployment.unwrap(), ports, ClusterOptions::new(binary))
            .await
            .unwrap();
        let deployment = cluster.get_deployment();
        check_impostors(deployment).await;
        check_roles(deployment).await;
        check_submissions_for_another_chain(deployment).await;
        check_registry_updates(&cluster).await;
        check_connections_without_tls(deployment).await;
        check_repeated_attestations(deployment).await;
        cluster.wait_until_ready().await.unwrap();
    });
}
