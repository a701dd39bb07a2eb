//! Generates the network that a trace describes.

use std::collections::BTreeMap;
use std::path::Path;

use buttonwood_deployment::{
    ChainSpec, Deployment, DeploymentError, EpochCadence, LoopbackPorts, NetworkSpec,
    generate_network,
};
use buttonwood_protocol::{Address, Allocation, Amount, ChainId, Position};

use crate::history::Cadence;
use crate::load::Wallets;
use crate::trace::{FaultAction, FaultTarget, Trace};

/// No key has this address, so nobody can create or mint a token.
const NO_TOKEN_AUTHORITY: Address = Address([0; 20]);

/// Returns the network, and a description of each setting that differs from its default.
pub(super) fn generate_deployment(
    directory: &Path,
    trace: &Trace,
    wallets: &Wallets,
    cadence: Cadence,
    attestation_threshold: u8,
    ports: &mut LoopbackPorts,
) -> Result<(Deployment, Vec<String>), DeploymentError> {
    let mut chains =
        vec![ChainSpec::new(NO_TOKEN_AUTHORITY, Vec::new()); trace.chain_count as usize];
    // A supply cap lists a token even if no wallet holds it.
    let tokens = trace.list_tokens().into_iter();
    let mut supply_caps =
        BTreeMap::from_iter(tokens.map(|token| (trace.get_token_id(token), Amount::ZERO)));
    for allocation in trace.allocations.iter().filter(|allocation| allocation.amount > 0) {
        let token = trace.get_token_id(allocation.token);
        supply_caps.remove(&token);
        let chain = trace.accounts[allocation.account as usize].chain;
        let wallet = wallets.get_address(allocation.account);
        let allocation = Allocation { wallet, token, amount: Amount(allocation.amount) };
        chains[chain.0 as usize].allocations.push(allocation);
    }
    let mut spec = NetworkSpec { supply_caps, ..NetworkSpec::new(chains) };
    let mut changed_settings = Vec::new();
    if let Some(exit_quota) = trace.exit_quota {
        spec.chains.iter_mut().for_each(|chain| chain.quota.exits_per_second = exit_quota);
        changed_settings.push(format!("exit_quota={exit_quota}"));
    }
    for fault in &trace.faults {
        let FaultAction::PrefillExitTree { exit_count } = fault.action else { continue };
        for (id, chain) in (0..).map(ChainId).zip(&mut spec.chains) {
            if [FaultTarget::All, FaultTarget::Chain(id)].contains(&fault.target) {
                chain.first_position = Position(exit_count);
            }
        }
    }
    if attestation_threshold != spec.attestation_threshold {
        spec.attestation_threshold = attestation_threshold;
        changed_settings.push(format!("attestation_threshold={attestation_threshold}"));
    }
    if cadence == Cadence::Fixed {
        spec.settings.chain.epoch_cadence = EpochCadence::Fixed;
        changed_settings.push(format!("epoch_cadence={cadence}"));
    }
    let deployment = generate_network(directory, spec, |node| ports.allocate_node_addresses(node))?;
    Ok((deployment, changed_settings))
}
