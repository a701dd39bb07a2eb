//! Generates the network, and has its aggregator certify the sources' epochs before the run.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_checker::HeaderSubmitter;
use buttonwood_deployment::layout::SIGNING_KEY_FILE;
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, LocalCluster, LoopbackPorts, NetworkSpec, NodeAddresses, PortRange,
    generate_network, list_replicas, read_key_file,
};
use buttonwood_messages::checker::CheckerReply;
use buttonwood_messages::header_batch::CheckedHeader;
use buttonwood_protocol::{
    Address, Allocation, Amount, Attestation, ChainId, CheckerId, CheckpointInclusion, ClaimBundle,
    GroupId, NodeId, Quota, Registry, RegistryVersion, SignedHeader, SignedOperation,
};
use buttonwood_rogue::create_client_context;
use futures::future::try_join_all;
use rayon::prelude::*;
use tokio::time::Instant;

use crate::workload::{CHAIN_COUNT, SourceEpoch, TICK_MS, Workload, build_token, sign_withdrawals};
use crate::{Arguments, CHAIN, START_TIMEOUT};

pub const RELAYER_COUNT: u16 = 8;
/// The one that clients call. A sequencer sends its notices through the three before it.
pub const GATEWAY: NodeId = NodeId::Gateway(3);
const TOKEN_COUNT: u32 = 100;
const VALIDITY_MS: u64 = 12 * 3_600_000;

/// What reaches the chain in one tick.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Tick {
    pub bundles: Vec<ClaimBundle>,
    pub operations: Vec<SignedOperation>,
}

pub async fn load_ticks(arguments: &Arguments) -> anyhow::Result<Vec<Tick>> {
    let path = arguments.directory.join("traffic.bin");
    if !path.exists() {
        std::fs::create_dir_all(&arguments.directory)?;
        std::fs::write(&path, borsh::to_vec(&prepare_network(arguments).await?)?)?;
    }
    Ok(borsh::from_slice(&std::fs::read(path)?)?)
}

async fn certify_header(
    submitter: &HeaderSubmitter,
    header: CheckedHeader,
) -> anyhow::Result<CheckpointInclusion> {
    match submitter.submit_header(header).await? {
        CheckerReply::Answered { result, .. } => {
            result?.value.inclusions.pop().context("the reply is empty")
        }
        reply => bail!("the aggregator has not certified a header: {reply:?}"),
    }
}

async fn prepare_network(arguments: &Arguments) -> anyhow::Result<Vec<Tick>> {
    let tick_count = arguments.duration_s * 1_000 / TICK_MS;
    let mut workload = Workload::new((arguments.wallet_count, TOKEN_COUNT), false);
    let mut allocations = workload.list_allocations();
    let now_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let load = (tick_count, arguments.withdrawals_per_second);
    let withdrawals = workload.draw_withdrawals(load, now_ms + VALIDITY_MS, &mut allocations);

    let quota = Quota { exits_per_second: 1_000_000, burst_seconds: 4 };
    let fund_token = |index| Allocation {
        wallet: Address([1; 20]),
        token: build_token(index),
        amount: Amount(1),
    };
    let chain = ChainSpec { quota, ..ChainSpec::new(Address([1; 20]), Vec::new()) };
    let mut chains = vec![chain; CHAIN_COUNT as usize];
    chains[0].allocations = allocations;
    chains[1].allocations = (0..TOKEN_COUNT).map(fund_token).collect();
    let spec = NetworkSpec {
        checker_count: 1,
        relayer_count: RELAYER_COUNT,
        gateway_count: 4,
        ..NetworkSpec::new(chains)
    };
    let (root, mut ports) =
        (arguments.directory.join("network"), LoopbackPorts::new(PortRange::Temporary));
    // Ports of their own for the replicas that never run would leave none to other local networks.
    let unused_port = ports.allocate_address()?.parse::<SocketAddrV4>()?.port();
    let mut unused_addresses = (Ipv4Addr::new(127, 2, 0, 1).to_bits()..)
        .map(|bits| format!("{}:{unused_port}", Ipv4Addr::from_bits(bits)));
    let deployment = generate_network(&root, spec, |node| match node.get_chain() {
        None | Some(CHAIN) => ports.allocate_node_addresses(node),
        Some(_) => {
            let address = unused_addresses.next().expect("the range has no end");
            Ok(NodeAddresses::new(address, unused_addresses.next()))
        }
    })?;
    let genesis = deployment.get_genesis();
    let network = Registry::from_genesis(genesis)?.get_network();
    workload.set_sources(genesis.chains.iter().map(|chain| chain.first_header.clone()));
    let checker = deployment.load_node(NodeId::Checker(0))?;
    let read_chain_key = |index| {
        let node = NodeId::Replica { group: GroupId::Chain(ChainId(index)), index: 0 };
        read_key_file(&deployment.get_config_path(node).with_file_name(SIGNING_KEY_FILE))
    };
    let chain_keys = (0..CHAIN_COUNT).map(read_chain_key).collect::<Result<Vec<_>, _>>()?;
    let withdrawals = sign_withdrawals(network, withdrawals);

    let options = ClusterOptions::new(arguments.executable.canonicalize()?);
    let cluster = LocalCluster::new(deployment, ports, options)?;
    list_replicas(GroupId::Aggregator).try_for_each(|node| cluster.start_node(node))?;
    let deadline = Instant::now() + START_TIMEOUT;
    cluster.get_operator().initialize_group(GroupId::Aggregator, 0, deadline).await?;
    cluster.find_leader(GroupId::Aggregator, START_TIMEOUT).await?;
    let submitter = Arc::new(HeaderSubmitter::start(create_client_context(&checker).aggregator));
    let attest_header = |SourceEpoch { header, .. }: &SourceEpoch| {
        let (hash, version) = (header.compute_hash(), RegistryVersion(0));
        let (chain_key, checker_key) =
            (&chain_keys[header.chain.0 as usize], &checker.signing_keys[0]);
        CheckedHeader {
            signed: SignedHeader::sign(header.clone(), network, chain_key),
            attestation: Attestation::sign(&hash, CheckerId(0), version, network, checker_key),
            checked_version: version,
            checkpoints: Vec::new(),
        }
    };
    let mut ticks = Vec::new();
    for (tick, operations) in (1..=tick_count).zip(withdrawals) {
        let epochs = workload.seal_epochs(tick, arguments.credits_per_second);
        let headers: Vec<_> = epochs.par_iter().map(attest_header).collect();
        let inclusions = headers.into_iter().map(|header| certify_header(&submitter, header));
        let bundles = workload.build_bundles(tick, &epochs, try_join_all(inclusions).await?);
        ticks.push(Tick { bundles, operations });
    }
    for node in list_replicas(GroupId::Aggregator) {
        cluster.stop_node(node).await?;
    }
    Ok(ticks)
}
