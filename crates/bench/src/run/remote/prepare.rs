//! `prepare`: writes the hosts' bundles for a topology, with a trace's wallets and quotas.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use buttonwood_deployment::{Deployment, NodeAddresses, Topology};

use super::deployment::list_local_nodes;
use crate::faults::{ClusterType, check_faults};
use crate::history::Cadence;
use crate::load::Wallets;
use crate::run::network;
use crate::trace::Trace;

/// The exits and credits a second that cost a chain about as much CPU as its epochs do.
const RATE_PER_WEIGHT: u64 = 600;

#[derive(Clone, Debug, clap::Args)]
pub struct PrepareOptions {
    /// The trace's directory.
    #[arg(long)]
    trace: PathBuf,
    /// A topology file, as for `buttonwood deploy generate`.
    #[arg(long)]
    topology: PathBuf,
    /// The directory to write.
    #[arg(long)]
    deployment: PathBuf,
    #[arg(long, value_enum, default_value_t)]
    epoch_cadence: Cadence,
    /// The name or IPv4 address of the machine of `run`, which runs the dishonest chains.
    #[arg(long)]
    coordinator_host: Option<String>,
    /// The first of that machine's ports. A dishonest chain takes six.
    #[arg(long, default_value_t = 6_000)]
    coordinator_first_port: u16,
}

/// Returns each chain's weight for the placement on hosts. An operator knows only the past, so only
/// the first tenth of the rows counts, and only as far as it is in the first tenth of the time.
pub(in crate::run) fn compute_weights(trace: &Trace) -> impl Iterator<Item = u32> {
    let end_ms = trace.transfers.last().map_or(0, |row| row.time_ms);
    let rows = &trace.transfers[..trace.transfers.len() / 10];
    let rows = &rows[..rows.partition_point(|row| row.time_ms <= end_ms / 10)];
    let mut counts = vec![0u64; trace.chain_count as usize];
    for chain in rows.iter().flat_map(|row| [row.source, row.destination]) {
        counts[chain.0 as usize] += 1;
    }
    let duration_ms = rows.last().map_or(0, |row| u64::from(row.time_ms)).max(1000);
    counts.into_iter().map(move |count| 1 + (count * 1000 / duration_ms / RATE_PER_WEIGHT) as u32)
}

pub fn prepare_deployment(options: &PrepareOptions) -> anyhow::Result<Deployment> {
    let mut topology = Topology::read(&options.topology)?;
    let trace = Trace::read(&options.trace)?;
    check_faults(&trace, ClusterType::Remote, true)?;
    let (found, expected) = (topology.spec.chains.len(), trace.chain_count as usize);
    ensure!(found == expected, "the topology's chain_count is {found}; the trace's is {expected}");

    let mut ports = options.coordinator_first_port..=u16::MAX;
    for node in list_local_nodes(&trace) {
        let host = options.coordinator_host.as_ref();
        let host =
            host.context("the trace has a dishonest chain, so it needs --coordinator-host")?;
        let (port, public_port) =
            ports.next().zip(ports.next()).context("--coordinator-first-port is too high")?;
        let addresses = NodeAddresses {
            listen_address: format!("0.0.0.0:{port}"),
            public_listen_address: Some(format!("0.0.0.0:{public_port}")),
            ..NodeAddresses::new(format!("{host}:{port}"), Some(format!("{host}:{public_port}")))
        };
        topology.external_nodes.insert(node, addresses);
    }

    let spec = &mut topology.spec;
    let least_weights = Vec::from_iter(spec.chains.iter().map(|chain| chain.weight));
    spec.chains = network::build_chains(&trace, &Wallets::derive(&trace));
    for (chain, (weight, least_weight)) in
        spec.chains.iter_mut().zip(compute_weights(&trace).zip(least_weights))
    {
        chain.weight = weight.max(least_weight);
    }
    spec.token_listings.clear();
    network::apply_settings(spec, &trace, options.epoch_cadence);
    drop(trace);
    Ok(topology.generate(&options.deployment)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{GenerateOptions, generate_trace};

    #[test]
    fn placement_ignores_a_chain_that_becomes_busy_later() {
        let options = GenerateOptions {
            scenario: "shifting-peak".into(),
            scale: 0.1,
            seed: 1,
            duration_s: Some(10),
            rate: Some(10_000.0),
            ..Default::default()
        };
        let weights = Vec::from_iter(compute_weights(&generate_trace(&options).unwrap()));
        assert!(weights[0] >= 4 && weights[29] <= 2, "{weights:?}");
    }
}
