//! Which flows each fault cuts, the proxies that a trace therefore needs, and `partition_chain`.

use std::collections::BTreeMap;

use anyhow::Context;
use buttonwood_deployment::Deployment;
use buttonwood_protocol::{GroupId, NodeId};
use rayon::prelude::*;

use super::Injection;
use super::proxy::{Flow, Hold, Party, Proxies};
use super::selection::is_targeted;
use crate::trace::{
    Direction, Fault, FaultAction, FaultTarget, LostPeers, PartitionMode, PipelineStep,
};

/// The other side of a cut.
#[derive(Clone, Copy, Debug)]
pub(super) enum Peers {
    All,
    OutsideGroup,
    /// A chain's clients are the gateways. The aggregator's are all nodes outside its group.
    AllButClients,
    SameGroup,
    Checkers,
    Relayers,
    Aggregator,
    /// The aggregator, and the checkers that pass on its answers.
    Hub,
}

impl From<LostPeers> for Peers {
    fn from(peers: LostPeers) -> Self {
        match peers {
            LostPeers::Aggregator => Self::Aggregator,
            LostPeers::Checkers => Self::Checkers,
            LostPeers::Relayers => Self::Relayers,
            LostPeers::OutsideGroup => Self::OutsideGroup,
        }
    }
}

impl Peers {
    fn contains_peer(self, node: NodeId, peer: NodeId) -> bool {
        let is_same_group = node.get_group() == peer.get_group();
        let is_aggregator = |node: NodeId| node.get_group() == Some(GroupId::Aggregator);
        match self {
            Self::All => true,
            Self::OutsideGroup => !is_same_group,
            Self::SameGroup => is_same_group,
            Self::AllButClients if is_aggregator(node) => is_same_group,
            Self::AllButClients => !matches!(peer, NodeId::Gateway(_)),
            Self::Checkers => matches!(peer, NodeId::Checker(_)),
            Self::Relayers => matches!(peer, NodeId::Relayer(_)),
            Self::Aggregator | Self::Hub if is_aggregator(node) => !is_same_group,
            Self::Aggregator => is_aggregator(peer),
            Self::Hub => is_aggregator(peer) || matches!(peer, NodeId::Checker(_)),
        }
    }

    /// Returns whether `flow` runs in `direction` between a party on the inside and one of `self`.
    pub fn matches_flow(
        self,
        is_inside: impl Fn(Party) -> bool,
        direction: Direction,
        flow: Flow,
    ) -> bool {
        let is_cut = |party: Party, peer: Party| {
            is_inside(party) && self.contains_peer(party.node, peer.node)
        };
        (direction != Direction::Inbound && is_cut(flow.from, flow.to))
            || (direction != Direction::Outbound && is_cut(flow.to, flow.from))
    }
}

/// Returns the peers whose connections with the fault's target need a proxy.
fn list_proxied_peers(action: FaultAction) -> Vec<Peers> {
    use FaultAction::*;
    match action {
        PartitionChain { mode: PartitionMode::WholeChain, .. } => vec![Peers::OutsideGroup],
        PartitionChain { mode: PartitionMode::SequencerOnly, .. } => vec![Peers::AllButClients],
        PartitionChain { mode: PartitionMode::AggregatorReplies, .. } => vec![Peers::Hub],
        IsolateLeader { peers } => vec![peers.into()],
        ReplaceReplica { .. } => vec![Peers::All],
        KillSequencer { step: Some(step), .. } | PauseSequencer { step: Some(step), .. } => {
            match step {
                PipelineStep::BeforeCommit => vec![Peers::SameGroup],
                _ => vec![Peers::Hub],
            }
        }
        _ => Vec::new(),
    }
}

/// Returns whether `client` ever opens a connection to `server`.
fn connects_to(client: NodeId, server: NodeId) -> bool {
    let is_peer = client.get_group().is_some() && client.get_group() == server.get_group();
    match server {
        _ if client == server => false,
        NodeId::Replica { group: GroupId::Aggregator, .. } => true,
        NodeId::Replica { .. } => {
            is_peer
                || client.get_group() == Some(GroupId::Aggregator)
                || matches!(client, NodeId::Gateway(_) | NodeId::Archiver)
        }
        NodeId::Checker(_) | NodeId::Relayer(_) => client.get_chain().is_some(),
        // A replica probes whether it reaches its callers.
        NodeId::Gateway(_) | NodeId::Archiver => client.get_group().is_some(),
        NodeId::Operator | NodeId::Supervisor(_) => false,
    }
}

/// Returns the current incarnation of `node`, and its address.
pub(super) fn resolve_node(deployment: &Deployment, node: NodeId) -> (Party, String) {
    let record = deployment.get_record(node).expect("the node is of the deployment").record;
    (Party { node, incarnation: record.incarnation }, record.address)
}

/// Makes the current incarnation of `client` reach each of `servers` through a new proxy.
pub(super) fn route_through_proxies(
    proxies: &Proxies,
    deployment: &Deployment,
    client: NodeId,
    servers: impl IntoIterator<Item = NodeId>,
) -> anyhow::Result<()> {
    let (party, mut overrides) = (resolve_node(deployment, client).0, BTreeMap::new());
    for server in servers {
        let deployment = deployment.clone();
        let address = proxies.add_proxy(party, Box::new(move || resolve_node(&deployment, server)));
        let address =
            address.with_context(|| format!("cannot open a proxy from {client} to {server}"))?;
        overrides.insert(server, address);
    }
    if !overrides.is_empty() {
        deployment.edit_config(client, |config| config.address_overrides.extend(overrides))?;
    }
    Ok(())
}

/// Puts a proxy on each connection that one of `faults` may cut, and on no other. The operator's
/// connections never have one.
pub(super) fn start_proxies(
    deployment: &Deployment,
    faults: &[Fault],
) -> anyhow::Result<Option<Proxies>> {
    let cuts = Vec::from_iter(faults.iter().flat_map(|fault| {
        list_proxied_peers(fault.action).into_iter().map(|peers| (fault.target, peers))
    }));
    if cuts.is_empty() {
        return Ok(None);
    }
    let is_cut = |node, peer| {
        cuts.iter()
            .any(|(target, peers)| is_targeted(*target, node) && peers.contains_peer(node, peer))
    };
    buttonwood_deployment::raise_open_file_limit();
    let (proxies, nodes) = (Proxies::new()?, deployment.list_nodes());
    nodes.par_iter().try_for_each(|&client| {
        let servers = nodes.iter().copied().filter(|&server| {
            connects_to(client, server) && (is_cut(client, server) || is_cut(server, client))
        });
        route_through_proxies(&proxies, deployment, client, servers)
    })?;
    Ok(Some(proxies))
}

impl Injection<'_> {
    pub(super) fn get_proxies(&self) -> &Proxies {
        self.harness.proxies.as_ref().expect("`list_proxied_peers` names the action")
    }

    /// Cuts the current incarnation of `node` from `peers`.
    pub(super) fn cut_node(&self, node: NodeId, peers: Peers, direction: Direction) -> Hold {
        let cut_party = resolve_node(self.cluster.get_deployment(), node).0;
        self.get_proxies()
            .hold_flows(move |flow| peers.matches_flow(|party| party == cut_party, direction, flow))
    }

    pub(super) async fn partition_target(&self, mode: PartitionMode, direction: Direction) {
        let target = self.fault.target;
        let cut_target = |peers: Peers, direction| {
            let is_inside = move |party: Party| is_targeted(target, party.node);
            self.get_proxies()
                .hold_flows(move |flow| peers.matches_flow(is_inside, direction, flow))
        };
        let is_aggregator = target == FaultTarget::Aggregator;
        let _hold = match mode {
            PartitionMode::WholeChain => cut_target(Peers::OutsideGroup, direction),
            PartitionMode::AggregatorReplies if is_aggregator => {
                cut_target(Peers::Aggregator, Direction::Outbound)
            }
            PartitionMode::AggregatorReplies => cut_target(Peers::Hub, Direction::Inbound),
            PartitionMode::SequencerOnly => {
                return self.isolate_leaders(Peers::AllButClients, direction).await;
            }
        };
        self.wait_for_duration().await;
    }
}
