//! Mock chains, relayers and gateways' routers on simulated machines, with real certificates and proofs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_delivery::{CertifiedExits, ExitLog};
use buttonwood_node::NodeContext;
use buttonwood_protocol::testing::build_withdrawal;
use buttonwood_protocol::{
    Amount, Certificate, ChainId, ExecutedEpoch, GroupId, NodeId, Position, Registry,
    RegistryChange, RegistryEntry, TokenId, TokenListing, TokenOperation, Withdrawal,
};
use buttonwood_relayer::RelayerSettings;
use buttonwood_runtime::simulation::{MachineId, Simulation, SimulationSettings};
use buttonwood_transport::testing::list_replicas;

use crate::mock_chain::MockChain;

pub const CHAIN_COUNT: u32 = 3;
pub const RELAYER_COUNT: u16 = 2;
/// Most tests send from `SOURCE`, whose first relayer is `PRIMARY_RELAYER`, to `DESTINATION`.
pub const SOURCE: u32 = 1;
pub const DESTINATION: u32 = 0;
pub const OTHER_CHAIN: u32 = 2;
pub const PRIMARY_RELAYER: NodeId = NodeId::Relayer(1);
pub const OTHER_RELAYER: NodeId = NodeId::Relayer(0);
pub const GATEWAYS: [NodeId; 2] = [NodeId::Gateway(0), NodeId::Gateway(1)];
pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Cluster {
    pub simulation: Simulation,
    pub chains: Vec<Arc<MockChain>>,
    pub machines: BTreeMap<NodeId, MachineId>,
    /// The chains that have created their [`get_unlisted_token`].
    issuers: BTreeSet<u32>,
    relayer_count: u16,
    protocol: buttonwood_protocol::testing::TestNetwork,
    transport: buttonwood_transport::testing::TestNetwork,
}

pub fn get_replica(chain: u32, index: u8) -> NodeId {
    NodeId::Replica { group: GroupId::Chain(ChainId(chain)), index }
}

pub fn get_unlisted_token(issuer: u32) -> TokenId {
    TokenId { issuer: ChainId(issuer), index: 7 }
}

pub fn sort(mut positions: Vec<u64>) -> Vec<u64> {
    positions.sort();
    positions
}

fn list_nodes(relayer_count: u16) -> impl Iterator<Item = NodeId> {
    let replicas = (0..CHAIN_COUNT).flat_map(|chain| list_replicas(GroupId::Chain(ChainId(chain))));
    (0..relayer_count).map(NodeId::Relayer).chain(GATEWAYS).chain(replicas)
}

impl Cluster {
    /// No node runs yet.
    pub fn new() -> Self {
        Self::with_seed(1)
    }

    pub fn with_seed(seed: u64) -> Self {
        Self::with_relayers(seed, RELAYER_COUNT)
    }

    pub fn with_relayers(seed: u64, relayer_count: u16) -> Self {
        let mut transport = buttonwood_transport::testing::TestNetwork::default();
        for node in list_nodes(relayer_count) {
            transport.add_node(node, 0, &format!("{node}:1"));
        }
        let (balance, position) = (Amount(1 << 60), Position(0));
        Self {
            simulation: Simulation::new(seed, SimulationSettings::default()),
            chains: (0..CHAIN_COUNT).map(|_| MockChain::new()).collect(),
            machines: BTreeMap::new(),
            issuers: BTreeSet::new(),
            relayer_count,
            protocol: buttonwood_protocol::testing::TestNetwork::new(
                CHAIN_COUNT,
                balance,
                position,
            ),
            transport,
        }
    }

    pub fn start() -> Self {
        let mut cluster = Self::new();
        cluster.start_remaining_nodes();
        cluster
    }

    pub fn start_node<F: Future<Output = ()> + Send + 'static>(
        &mut self,
        node: NodeId,
        run: impl Fn(NodeContext) -> F + Clone + Send + 'static,
    ) {
        let (transport, genesis) = (self.transport.clone(), self.protocol.genesis.clone());
        let machine = self.simulation.add_machine(node.to_string(), move |host| {
            let (transport, genesis, run) = (transport.clone(), genesis.clone(), run.clone());
            async move {
                let endpoint = transport.build_endpoint(host, node);
                endpoint.listen(&format!("{node}:1")).await.unwrap();
                run(NodeContext::new(endpoint, genesis).unwrap()).await;
            }
        });
        self.machines.insert(node, machine);
    }

    /// Starts the nodes that are not running as honest ones, and lets them connect.
    pub fn start_remaining_nodes(&mut self) {
        for node in list_nodes(self.relayer_count) {
            match node {
                _ if self.machines.contains_key(&node) => {}
                NodeId::Replica { group: GroupId::Chain(chain), index } => {
                    let chain = self.chains[chain.0 as usize].clone();
                    self.start_node(node, move |context| chain.clone().run_replica(context, index));
                }
                NodeId::Gateway(_) => self.start_node(node, |context| async {
                    buttonwood_relayer::start_notice_router(context);
                    std::future::pending().await
                }),
                _ => self.start_node(node, |context| async {
                    buttonwood_relayer::start(context, RelayerSettings::default());
                    std::future::pending().await
                }),
            }
        }
        self.run_for_ms(500);
    }

    /// The gateways' machines refuse every connection for delivery.
    pub fn disable_gateways(&mut self) {
        GATEWAYS.into_iter().for_each(|node| self.start_node(node, |_| std::future::pending()));
    }

    /// Only `chain` learns of it.
    pub fn list_token(&self, chain: u32, token: TokenId) {
        let update = self
            .protocol
            .sign_update(RegistryChange::ListToken(TokenListing::new_indivisible(token)));
        self.get_chain(chain)
            .listing
            .send_replace(Some(RegistryEntry { update, retirement: None }));
    }

    pub fn get_registry(&self) -> Registry {
        self.protocol.registry.clone()
    }

    pub fn get_chain(&self, chain: u32) -> &MockChain {
        &self.chains[chain as usize]
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        self.simulation.run_for(Duration::from_millis(duration_ms));
    }

    /// Certifies an epoch of `source`, lets `alter` change it, and publishes it.
    pub fn publish_altered_epoch(
        &mut self,
        source: u32,
        mut withdrawals: Vec<Withdrawal>,
        alter: impl FnOnce(&mut ExecutedEpoch, &mut Certificate),
    ) {
        withdrawals.sort_by_key(Withdrawal::get_sort_key);
        let mut input = self.protocol.build_input(source, Vec::new(), withdrawals);
        if self.issuers.insert(source) {
            let (cap, amount) = (Amount(1 << 60), Amount(1 << 60));
            input.token_operations = vec![TokenOperation::Create { index: 7, cap, amount }];
        }
        let (mut epoch, _) = self.protocol.execute_epoch(source, input).unwrap();
        let inclusion = self.protocol.certify_headers(&[&epoch.header]).remove(0);
        let mut certificate = Certificate { header: epoch.header.clone(), inclusion };
        alter(&mut epoch, &mut certificate);
        let log = ExitLog::from_executed(epoch.into());
        let certified = CertifiedExits { certificate: certificate.into(), log };
        self.get_chain(source).lock_state().history.push(certified.clone());
        // There is no receiver while the source has no sequencer.
        let _ = self.get_chain(source).epochs.send(certified);
    }

    pub fn publish_epoch(&mut self, source: u32, withdrawals: Vec<Withdrawal>) {
        self.publish_altered_epoch(source, withdrawals, |_, _| {});
    }

    /// Publishes an epoch with `exit_count` exits to [`DESTINATION`].
    pub fn publish_exits(&mut self, source: u32, exit_count: usize) {
        self.publish_epoch(source, vec![build_withdrawal(DESTINATION, 5); exit_count]);
    }

    #[track_caller]
    pub fn wait_for_credits(&mut self, destination: u32, expected: usize, timeout: Duration) {
        let chain = &self.chains[destination as usize];
        self.simulation.run_until(timeout, |_| chain.lock_state().credits.len() >= expected);
        assert_eq!(chain.lock_state().credits.len(), expected, "credits after {timeout:?}");
    }

    /// Returns the positions that reached [`DESTINATION`] from `source`, in order.
    pub fn list_arrivals(&self, source: u32) -> Vec<u64> {
        let state = self.get_chain(DESTINATION).lock_state();
        let arrivals = state.arrivals.iter().filter(|arrival| arrival.0 == ChainId(source));
        arrivals.map(|(_, position)| position.0).collect()
    }
}
