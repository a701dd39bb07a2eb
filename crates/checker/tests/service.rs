//! The checker's service on loopback, with real witnesses and an aggregator that serves only the
//! registry.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use buttonwood_checker::CheckerSettings;
use buttonwood_merkle::map::NoSource;
use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, AggregatorService,
};
use buttonwood_messages::checker::{
    CheckError, CheckWitness, CheckerService, ForwardedCheckerService,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::*;
use buttonwood_transport::testing::{TestNetwork, list_replicas};
use buttonwood_transport::{RpcClient, serve_rpc};

const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const TOKEN: TokenId = TokenId { issuer: ChainId(0), index: 0 };
const WALLET: Address = Address([1; 20]);
const CHAIN_BALANCE: Amount = Amount(10_000);
const OPERATOR_SEED: u8 = 1;
const GENESIS_CHECKER_SEED: u8 = 2;
const ADDED_CHECKER_SEED: u8 = 3;
const CHAIN_SEED: u8 = 10;

fn build_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

fn build_chain_state(chain: u32) -> ChainState {
    let genesis = ChainGenesis {
        chain: ChainId(chain),
        token_authority: WALLET,
        first_position: Position(0),
        tokens: Vec::new(),
        allocations: vec![Allocation { wallet: WALLET, token: TOKEN, amount: CHAIN_BALANCE }],
    };
    genesis.build_state().unwrap()
}

/// Returns a witness of chain 0 and its header.
fn build_witness(exit_count: usize, registry_version: u32) -> (Witness, EpochHeader) {
    let payment = Payment {
        sender: WALLET,
        recipient: WALLET,
        token: TOKEN,
        amount: Amount(1),
        transfer_id: TransferId([0; 16]),
        claim_mode: ClaimMode::Automatic,
        reference: None,
        terms: PaymentTerms::Final,
    };
    let input = EpochInput {
        registry_version: RegistryVersion(registry_version),
        withdrawals: vec![Withdrawal { destination: ChainId(1), payment }; exit_count],
        ..EpochInput::default()
    };
    let (epoch, previous) = build_chain_state(0).execute(&input, &NoSource).unwrap();
    (Witness::new(previous, input), epoch.header)
}

struct Fixture {
    network: NetworkId,
    /// By chain id.
    clients: Vec<RpcClient<CheckerService>>,
    gateway: RpcClient<ForwardedCheckerService>,
    /// Of chain 0's replica.
    replica: NodeContext,
    /// The nodes that have asked the aggregator for the registry.
    registry_callers: Arc<Mutex<Vec<NodeId>>>,
}

impl Fixture {
    /// The aggregator's registry is the genesis plus `changes`. The checker knows only the genesis.
    async fn start(checker_seed: u8, changes: Vec<RegistryChange>) -> Self {
        let build_chain = |chain| GenesisChain {
            key: build_key(CHAIN_SEED).get_public_key(),
            quota: Quota::default(),
            first_header: build_chain_state(chain).get_header().clone(),
        };
        let operator_key = build_key(OPERATOR_SEED);
        let genesis = Genesis {
            time_ms: 0,
            operator_key: operator_key.get_public_key(),
            aggregator_key: build_key(11).get_public_key(),
            attestation_threshold: 1,
            checker_keys: vec![build_key(GENESIS_CHECKER_SEED).get_public_key()],
            chains: vec![build_chain(0), build_chain(1)],
            listed_tokens: Vec::new(),
            protocol_version: ProtocolVersion::V1,
        };
        let network = genesis.compute_network_id();
        let build_entry = |(version, change)| RegistryEntry {
            update: RegistryUpdate::sign(RegistryVersion(version), change, network, &operator_key),
            retirement: None,
        };
        let entries: Vec<_> = (1..).zip(changes).map(build_entry).collect();

        let [first, second] = [0, 1].map(|chain| list_replicas(GroupId::Chain(ChainId(chain)))[0]);
        let nodes = [
            first,
            second,
            NodeId::Checker(0),
            list_replicas(GroupId::Aggregator)[0],
            NodeId::Gateway(0),
        ];
        let endpoints = TestNetwork::new(network, operator_key).start_endpoints(&nodes).await;
        let registry_callers = Arc::<Mutex<Vec<NodeId>>>::default();
        let callers = registry_callers.clone();
        tokio::spawn(serve_rpc::<AggregatorService>(
            &endpoints[3],
            move |peer: Arc<NodeRecord>, request| {
                std::future::ready(match request {
                    AggregatorRequest::GetRegistry(call) => {
                        callers.lock().unwrap().push(peer.node);
                        Ok(AggregatorReply::GetRegistry(entries[call.after.0 as usize..].to_vec()))
                    }
                    AggregatorRequest::PollCheckpoints(_) => Err(AggregatorError::Overloaded),
                    request => panic!("{request:?}"),
                })
            },
        ));
        let replica = NodeContext::new(endpoints[0].clone(), genesis.clone()).unwrap();
        let context = NodeContext::new(endpoints[2].clone(), genesis).unwrap();
        buttonwood_checker::start(context, build_key(checker_seed), CheckerSettings::default());
        let clients = endpoints[..2].iter().map(|chain| RpcClient::new(chain, NodeId::Checker(0)));
        let gateway = RpcClient::new(&endpoints[4], NodeId::Checker(0));
        Self { network, clients: clients.collect(), gateway, replica, registry_callers }
    }

    async fn check_bytes(
        &self,
        chain: usize,
        witness: Vec<u8>,
        minimum_version: u32,
    ) -> Result<Attestation, CheckError> {
        let minimum_registry_version = RegistryVersion(minimum_version);
        let request = CheckWitness { minimum_registry_version, witness: witness.into() };
        let reply = self.clients[chain].call(&request.into(), CALL_TIMEOUT).await.unwrap();
        reply.map(|reply| reply.into_attestation().unwrap())
    }

    async fn check_witness(&self, witness: &Witness) -> Result<Attestation, CheckError> {
        self.check_bytes(0, encode(witness), 0).await
    }

    fn is_signed(&self, attestation: Attestation, header: &EpochHeader, checker_seed: u8) -> bool {
        let key = build_key(checker_seed).get_public_key();
        attestation.build_check(&header.compute_hash(), self.network, key).is_valid()
    }
}

#[tokio::test]
async fn attests_concurrent_small_and_large_witnesses() {
    let fixture = Fixture::start(GENESIS_CHECKER_SEED, Vec::new()).await;
    let checks = [0, 1, 5_000].repeat(5).into_iter().map(async |exit_count| {
        let (witness, header) = build_witness(exit_count, 0);
        let attestation = fixture.check_witness(&witness).await.unwrap();
        fixture.is_signed(attestation, &header, GENESIS_CHECKER_SEED)
    });
    assert_eq!(futures::future::join_all(checks).await, [true; 15]);
}

#[tokio::test]
async fn refuses_an_invalid_witness_with_its_cause() {
    let fixture = Fixture::start(GENESIS_CHECKER_SEED, Vec::new()).await;
    let (valid, _) = build_witness(1, 0);
    let mut overdraft = valid.clone();
    overdraft.input.withdrawals[0].payment.amount = Amount(CHAIN_BALANCE.0 + 1);
    for (chain, witness, expected_cause) in [
        (0, encode(&overdraft), "withdraws more"),
        (0, vec![1; 10], "malformed encoding"),
        (1, encode(&valid), "the caller is chain 1"),
    ] {
        let result = fixture.check_bytes(chain, witness, 0).await;
        let Err(CheckError::InvalidWitness { cause, .. }) = result else { panic!("{result:?}") };
        assert!(cause.contains(expected_cause), "cause={cause}");
    }
}

#[tokio::test]
async fn forwarded_call_needs_a_signature_by_the_chain_of_the_witness() {
    let fixture = Fixture::start(GENESIS_CHECKER_SEED, Vec::new()).await;
    let (witness, header) = build_witness(1, 0);
    let forward_call = async |chain, key_seed, method: HubMethod| {
        let (witness, nonce) = (encode(&witness), HubNonce { time_ms: 0, random: 0 });
        let (hash, key) = (method.compute_request_hash(&witness), build_key(key_seed));
        let authorization =
            HubAuthorization::sign(ChainId(chain), nonce, hash, fixture.network, &key);
        let request =
            CheckWitness { minimum_registry_version: RegistryVersion(0), witness: witness.into() };
        fixture.gateway.call(&(authorization, request), CALL_TIMEOUT).await.unwrap()
    };
    let attestation = forward_call(0, CHAIN_SEED, HubMethod::CheckWitness).await.unwrap();
    assert!(fixture.is_signed(attestation, &header, GENESIS_CHECKER_SEED));
    for (chain, key_seed, method, expected_cause) in [
        (0, CHAIN_SEED, HubMethod::GetChainView, "request_hash"),
        (0, OPERATOR_SEED, HubMethod::CheckWitness, "not signed by the key of chain 0"),
        (1, CHAIN_SEED, HubMethod::CheckWitness, "the caller is chain 1"),
    ] {
        let result = forward_call(chain, key_seed, method).await;
        let Err(CheckError::InvalidWitness { cause, .. }) = result else { panic!("{result:?}") };
        assert!(cause.contains(expected_cause), "cause={cause}");
    }
}

#[tokio::test]
async fn fetches_the_registry_version_that_a_witness_names() {
    let changes =
        vec![RegistryChange::ListToken(buttonwood_protocol::TokenListing::new_indivisible(TOKEN))];
    let fixture = Fixture::start(GENESIS_CHECKER_SEED, changes).await;
    let attestation = fixture.check_witness(&build_witness(1, 1).0).await.unwrap();
    assert_eq!(attestation.registry_version, RegistryVersion(1));
    let result = fixture.check_witness(&build_witness(1, 2).0).await;
    assert_eq!(result, Err(CheckError::UnknownRegistryVersion(RegistryVersion(2))));
}

fn list_token_listings(count: u32) -> Vec<RegistryChange> {
    let build_listing = |index| TokenListing::new_indivisible(TokenId { index, ..TOKEN });
    (0..count).map(build_listing).map(RegistryChange::ListToken).collect()
}

#[tokio::test]
async fn replica_gets_a_new_registry_version_through_the_checker() {
    let fixture = Fixture::start(GENESIS_CHECKER_SEED, list_token_listings(2)).await;
    let registry = fixture.replica.registry.fetch_version(RegistryVersion(1)).await.unwrap();
    assert_eq!(registry.get_version(), RegistryVersion(2));
    assert_eq!(fixture.registry_callers.lock().unwrap()[0], NodeId::Checker(0));

    // Only the aggregator can say that a version does not exist.
    assert!(fixture.replica.registry.fetch_version(RegistryVersion(3)).await.is_none());
    let last_caller = fixture.registry_callers.lock().unwrap().pop();
    assert_eq!(last_caller, Some(fixture.replica.endpoint.get_node_id()));
}

#[tokio::test]
async fn replica_that_is_far_behind_the_checker_asks_the_aggregator() {
    let fixture = Fixture::start(GENESIS_CHECKER_SEED, list_token_listings(9)).await;
    fixture.check_witness(&build_witness(1, 9).0).await.unwrap();
    let registry = fixture.replica.registry.fetch_version(RegistryVersion(1)).await.unwrap();
    assert_eq!(registry.get_version(), RegistryVersion(9));
    let last_caller = fixture.registry_callers.lock().unwrap().pop();
    assert_eq!(last_caller, Some(fixture.replica.endpoint.get_node_id()));
}

fn list_checker_replacement() -> Vec<RegistryChange> {
    vec![
        RegistryChange::AddChecker { key: build_key(ADDED_CHECKER_SEED).get_public_key() },
        RegistryChange::RemoveChecker { checker: CheckerId(0) },
    ]
}

#[tokio::test]
async fn added_checker_learns_its_id_from_the_aggregator() {
    let fixture = Fixture::start(ADDED_CHECKER_SEED, list_checker_replacement()).await;
    let (witness, header) = build_witness(1, 0);
    let attestation = fixture.check_witness(&witness).await.unwrap();
    assert_eq!(attestation.checker, CheckerId(1));
    assert!(fixture.is_signed(attestation, &header, ADDED_CHECKER_SEED));
}

#[tokio::test]
async fn removed_checker_stops_attesting_at_the_minimum_registry_version() {
    let fixture = Fixture::start(GENESIS_CHECKER_SEED, list_checker_replacement()).await;
    let result = fixture.check_bytes(0, encode(&build_witness(1, 0).0), 2).await;
    assert_eq!(result, Err(CheckError::InactiveChecker));
}

#[test]
fn invalid_settings_are_refused_by_name() {
    let default = CheckerSettings::default;
    assert_eq!(default().validate(), Ok(()));
    for (name, settings) in [
        ("worker_count", CheckerSettings { worker_count: Some(1), ..default() }),
        ("max_workers_per_chain", CheckerSettings { max_workers_per_chain: 0, ..default() }),
        ("max_chain_queue_bytes", CheckerSettings { max_chain_queue_bytes: 1, ..default() }),
        ("max_queue_bytes", CheckerSettings { max_queue_bytes: 1, ..default() }),
    ] {
        assert!(settings.validate().unwrap_err().starts_with(name));
    }
}
