//! Refuses the edits of a topology that `deploy apply` cannot make.

use buttonwood_protocol::{ChainId, GenesisToken, NodeId, Registry, TokenId};

use super::Placement;
use crate::addresses::{join_port, remove_port};
use crate::error::refuse_spec;
use crate::replacement::is_at_host;
use crate::{Deployment, DeploymentError, HostSpec, Topology};

/// Refuses an edit of a key that only `deploy generate` reads, unless the registry already agrees.
pub(super) fn check_genesis_keys(
    deployment: &Deployment,
    registry: &Registry,
    topology: &Topology,
) -> Result<(), DeploymentError> {
    let (genesis, spec) = (deployment.get_genesis(), &topology.spec);
    let mut chains = genesis.chains.iter().zip(&spec.chains);
    let has_new_quota = chains.any(|(first, chain)| {
        let current = registry.get_chain(first.first_header.chain).map(|record| record.quota);
        ![Some(first.quota), current].contains(&Some(chain.quota))
    });
    let has_new_version = topology.protocol_version.is_some_and(|version| {
        ![genesis.protocol_version, registry.get_protocol_version()].contains(&version)
    });
    let thresholds = [genesis.attestation_threshold, registry.get_attestation_threshold()];
    let mut listings = spec.token_listings.iter();
    let edits = [
        ("chain_count", "admit-chain", spec.chains.len() != genesis.chains.len()),
        ("quota", "set-quota", has_new_quota),
        ("protocol_version", "upgrade-chains", has_new_version),
        (
            "attestation_threshold",
            "set-threshold",
            !thresholds.contains(&spec.attestation_threshold),
        ),
        (
            "tokens",
            "list-token",
            listings.any(|listing| registry.get_token_listing(listing.token) != Some(listing)),
        ),
        (
            "checker_count",
            "set-threshold",
            spec.checker_count < registry.get_attestation_threshold().into(),
        ),
    ];
    match edits.into_iter().find(|(_, _, is_edited)| *is_edited) {
        Some((key, command, _)) => {
            Err(refuse_spec(format!("this change of {key} needs `buttonwood operator {command}`")))
        }
        None => check_chain_geneses(deployment, registry, topology),
    }
}

/// A name stands for one machine, and two hosts at one address could hold two replicas of a group.
pub(super) fn check_address(
    deployment: &Deployment,
    placement: Option<&Placement>,
    host: &HostSpec,
) -> Result<(), DeploymentError> {
    let HostSpec { name, address, .. } = host;
    for node in deployment.list_nodes() {
        let Some(own_host) = deployment.get_host_name(node) else { continue };
        let record = deployment.get_record(node)?.record;
        if is_at_host(&record, address) != (own_host == name) {
            return Err(refuse_spec(format!(
                "host {name:?} has the address {address:?}, but {node} of host {own_host:?} is at {}; give \
                 another machine another name, or run `buttonwood deploy replace-host`",
                record.address
            )));
        }
    }
    find_edited_address(deployment, placement, host).map_or(Ok(()), |key| {
        Err(refuse_spec(format!(
            "this change of the {key} of host {name:?} needs `buttonwood deploy replace-host`"
        )))
    })
}

/// Covers a host without nodes too, whose machine still has the credential for its bundle.
fn find_edited_address(
    deployment: &Deployment,
    placement: Option<&Placement>,
    host: &HostSpec,
) -> Option<&'static str> {
    let nodes = deployment.list_host_nodes(&host.name).ok()?;
    let saved = placement.and_then(|placement| placement.find_host(&host.name)).unwrap_or(host);
    // A deployment without a controller has saved no hosts.
    let gateway_addresses = Vec::from_iter(
        nodes
            .into_iter()
            .filter(|node| matches!(node, NodeId::Gateway(_)))
            .filter_map(|node| deployment.get_record(node).ok()?.record.public_address),
    );
    let matches_records = |spec: &HostSpec| {
        let expected = join_port(spec.public_address.as_ref().unwrap_or(&spec.address), 0);
        gateway_addresses.is_empty()
            || gateway_addresses
                .iter()
                .any(|address| remove_port(address).eq_ignore_ascii_case(remove_port(&expected)))
    };
    // Release 0.2.0 saved an edited `public_address` without changing the gateways' records.
    let differs_from_saved = matches_records(saved) && saved.public_address != host.public_address;
    let edits = [
        ("address", !saved.address.eq_ignore_ascii_case(&host.address)),
        ("public_address", !matches_records(host) || differs_from_saved),
        ("listen_address", saved.listen_address != host.listen_address),
    ];
    edits.into_iter().find_map(|(key, is_edited)| is_edited.then_some(key))
}

/// Refuses a token authority or a supply cap that differs from the chain's genesis.
fn check_chain_geneses(
    deployment: &Deployment,
    registry: &Registry,
    topology: &Topology,
) -> Result<(), DeploymentError> {
    // Each reading of a topology without `token_authority` generates another.
    let generated_authority =
        topology.token_authority_key.as_ref().map(|key| key.get_public_key().into());
    for (spec, chain) in topology.spec.chains.iter().zip((0..).map(ChainId)) {
        let genesis = deployment.read_chain_genesis(chain, registry)?;
        if ![Some(genesis.token_authority), generated_authority]
            .contains(&Some(spec.token_authority))
        {
            return Err(refuse_spec(format!(
                "the token_authority of chain {chain} is {}, and cannot be changed",
                genesis.token_authority
            )));
        }
        for GenesisToken { index, supply } in genesis.tokens {
            let token = TokenId { issuer: chain, index };
            if topology.spec.supply_caps.get(&token).is_some_and(|cap| *cap != supply.cap) {
                return Err(refuse_spec(format!(
                    "the supply_cap_base_units of token {token} is {}, and cannot be changed",
                    supply.cap
                )));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOPOLOGY: &str = r#"chain_count = 1
controller_address = "10.0.0.9:6000"
hosts = [
    { name = "a", zone = "a", address = "10.0.0.1" },
    { name = "b", zone = "b", address = "10.0.0.2" },
    { name = "c", zone = "c", address = "10.0.0.3" },
]
"#;

    #[test]
    fn a_gateways_record_overrides_a_saved_public_address_that_differs() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("topology.toml");
        std::fs::write(&path, TOPOLOGY).unwrap();
        let root = tempfile::tempdir().unwrap();
        let deployment = Topology::read(&path).unwrap().generate(root.path()).unwrap();
        let mut placement = Placement::read(&deployment).unwrap().unwrap();
        let original = placement.hosting.hosts[0].clone();
        placement.hosting.hosts[0].public_address = Some("api.example".to_owned());
        let find_edit = |host| find_edited_address(&deployment, Some(&placement), host);
        assert_eq!(find_edit(&original), None);
        assert_eq!(find_edit(&placement.hosting.hosts[0]), Some("public_address"));
    }
}
