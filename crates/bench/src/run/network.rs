//! Specifies the network that a trace describes.

use std::collections::BTreeMap;

use buttonwood_deployment::{ChainSpec, Deployment, EpochCadence, NetworkSpec};
use buttonwood_protocol::{Address, Allocation, Amount, ChainId, NodeId, Position};

use crate::history::Cadence;
use crate::load::{Wallets, derive_token_authority};
use crate::trace::{FaultAction, FaultTarget, Trace};

/// No key has this address, so nobody can create or mint a token.
const NO_TOKEN_AUTHORITY: Address = Address([0; 20]);

pub(super) fn build_chains(trace: &Trace, wallets: &Wallets) -> Vec<ChainSpec> {
    let mut actions = trace.faults.iter().map(|fault| &fault.action);
    let authority =
        match actions.any(|it| matches!(it, FaultAction::SendReturnableTransfers { .. })) {
            true => derive_token_authority().get_address(),
            false => NO_TOKEN_AUTHORITY,
        };
    let mut chains = vec![ChainSpec::new(authority, Vec::new()); trace.chain_count as usize];
    for allocation in trace.allocations.iter().filter(|allocation| allocation.amount > 0) {
        let token = trace.get_token_id(allocation.token);
        let chain = trace.accounts[allocation.account as usize].chain;
        let wallet = wallets.get_address(allocation.account);
        let allocation = Allocation { wallet, token, amount: Amount(allocation.amount) };
        chains[chain.0 as usize].allocations.push(allocation);
    }
    if let Some(exit_quota) = trace.exit_quota {
        chains.iter_mut().for_each(|chain| chain.quota.exits_per_second = exit_quota);
    }
    for fault in &trace.faults {
        let FaultAction::PrefillExitTree { exit_count } = fault.action else { continue };
        for (id, chain) in (0..).map(ChainId).zip(&mut chains) {
            if [FaultTarget::All, FaultTarget::Chain(id)].contains(&fault.target) {
                chain.first_position = Position(exit_count);
            }
        }
    }
    chains
}

/// Lists the trace's tokens, and sets the cadence.
pub(super) fn apply_settings(spec: &mut NetworkSpec, trace: &Trace, cadence: Cadence) {
    // A supply cap lists a token even if no wallet holds it.
    let tokens = trace.list_tokens().into_iter();
    spec.supply_caps =
        BTreeMap::from_iter(tokens.map(|token| (trace.get_token_id(token), Amount::ZERO)));
    for allocation in trace.allocations.iter().filter(|allocation| allocation.amount > 0) {
        spec.supply_caps.remove(&trace.get_token_id(allocation.token));
    }
    if cadence == Cadence::Fixed {
        spec.settings.chain.epoch_cadence = EpochCadence::Fixed;
    }
}

/// Returns each chain replica's URL. The network's own list has no scheme, and a replica may serve TLS.
pub(super) fn list_replica_urls(deployment: &Deployment) -> Vec<(NodeId, String)> {
    let replicas = deployment.list_nodes().into_iter().filter(|node| node.get_chain().is_some());
    replicas.filter_map(|node| Some((node, deployment.get_public_url(node)?))).collect()
}

/// Describes each setting of the trace or the command line that differs from its default.
pub(super) fn list_changed_settings(
    trace: &Trace,
    deployment: &Deployment,
    cadence: Cadence,
) -> Vec<String> {
    let threshold = deployment.get_genesis().attestation_threshold;
    let settings = [
        trace.exit_quota.map(|exit_quota| format!("exit_quota={exit_quota}")),
        (threshold != 1).then(|| format!("attestation_threshold={threshold}")),
        (cadence == Cadence::Fixed).then(|| format!("epoch_cadence={cadence}")),
    ];
    settings.into_iter().flatten().collect()
}
