//! Turns a [`NetworkSpec`] into keys, a genesis and one directory for each node, in its host's bundle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use buttonwood_node::FIRST_INCARNATION;
use buttonwood_protocol::limits::MAX_CHAINS;
use buttonwood_protocol::{
    ChainGenesis, ChainId, Genesis, GenesisChain, GroupId, NetworkId, NodeId, NodeRecord, Registry,
    SecretKey, TokenId, TokenListing, assign_issued_amounts,
};
use buttonwood_runtime::Host;
use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use crate::error::{IoContext, refuse_spec};
use crate::files::{
    CHAIN_GENESIS, GENESIS, NODE_RECORDS, PUBLIC_MODE, create_file, generate_key, replace_file,
    sync_parent_directory,
};
use crate::init_marker::create_init_marker;
use crate::layout::{self, get_chain_genesis_file, get_node_directory};
use crate::prometheus_targets::encode_prometheus_targets;
use crate::topology::{AllocationSpool, get_preferred_leader};
use crate::{
    Deployment, DeploymentError, NetworkSpec, NodeAddresses, NodeConfig, RoleSettings,
    create_key_file,
};

/// Writing a node's files mostly waits for five syncs, and concurrent syncs share a commit of the file
/// system's journal. So a large network is written by more threads than there are cores.
const MAX_WRITER_THREADS: usize = 128;
const NODES_PER_WRITER_THREAD: usize = 16;

#[derive(Clone, Debug)]
pub struct SigningKeys {
    pub operator: SecretKey,
    pub aggregator: SecretKey,
    pub checkers: Vec<SecretKey>,
    pub chains: Vec<SecretKey>,
}

impl SigningKeys {
    pub(crate) fn generate(spec: &NetworkSpec) -> Self {
        Self {
            operator: generate_key(),
            aggregator: generate_key(),
            checkers: (0..spec.checker_count).map(|_| generate_key()).collect(),
            chains: spec.chains.iter().map(|_| generate_key()).collect(),
        }
    }

    fn get_node_key(&self, node: NodeId) -> Option<&SecretKey> {
        match node {
            NodeId::Replica { group: GroupId::Aggregator, .. } => Some(&self.aggregator),
            NodeId::Replica { group: GroupId::Chain(chain), .. } => {
                self.chains.get(chain.0 as usize)
            }
            NodeId::Checker(index) => self.checkers.get(usize::from(index)),
            _ => None,
        }
    }
}

pub struct NodeLocation {
    pub addresses: NodeAddresses,
    /// `None` puts the node in no bundle.
    pub host: Option<String>,
}

struct GeneratedNode {
    /// Holds the node's `network` and `nodes` directories.
    host_root: PathBuf,
    config: NodeConfig,
    credential: SecretKey,
}

/// Writes a new network into `root`, and returns it. An invalid `spec` writes nothing, and no
/// existing file is overwritten. `assign_addresses` is called once for each of `spec.list_nodes()`.
pub fn generate_network(
    root: &Path,
    spec: NetworkSpec,
    mut assign_addresses: impl FnMut(NodeId) -> Result<NodeAddresses, DeploymentError>,
) -> Result<Deployment, DeploymentError> {
    generate_files(root, spec, None, |node| {
        Ok(NodeLocation { addresses: assign_addresses(node)?, host: None })
    })
}

/// As [`generate_network`], with each node in the bundle that `locate_node` names.
pub fn generate_files(
    root: &Path,
    spec: NetworkSpec,
    token_authority_key: Option<SecretKey>,
    locate_node: impl FnMut(NodeId) -> Result<NodeLocation, DeploymentError>,
) -> Result<Deployment, DeploymentError> {
    generate_spooled_files(
        root,
        spec,
        &AllocationSpool::default(),
        token_authority_key,
        locate_node,
    )
}

pub(crate) fn generate_spooled_files(
    root: &Path,
    mut spec: NetworkSpec,
    spool: &AllocationSpool,
    token_authority_key: Option<SecretKey>,
    mut locate_node: impl FnMut(NodeId) -> Result<NodeLocation, DeploymentError>,
) -> Result<Deployment, DeploymentError> {
    let chain_count = spec.chains.len();
    if !(1..=MAX_CHAINS).contains(&chain_count) {
        return Err(refuse_spec(format!(
            "it has {chain_count} chains; expected 1 to {MAX_CHAINS}"
        )));
    }
    if spec.relayer_count == 0 || spec.gateway_count == 0 {
        return Err(refuse_spec("relayer_count and gateway_count must be at least 1"));
    }
    let keys = spec.signing_keys.take().unwrap_or_else(|| SigningKeys::generate(&spec));
    let (genesis, chains) = build_genesis(&mut spec, spool, &keys)?;
    let network = Registry::from_genesis(&genesis).map_err(refuse_spec)?.get_network();

    let sign_record = |node, address, public_address, credential: &SecretKey| {
        let credential = credential.get_public_key();
        NodeRecord { node, incarnation: FIRST_INCARNATION, address, public_address, credential }
            .sign(network, &keys.operator)
    };
    // The operator only opens connections, so its record has no address.
    let operator_credential = generate_key();
    let mut records =
        vec![sign_record(NodeId::Operator, String::new(), None, &operator_credential)];
    let mut nodes = Vec::new();
    for node in spec.list_nodes() {
        let (NodeLocation { addresses, host }, credential) = (locate_node(node)?, generate_key());
        addresses.validate(node).map_err(refuse_spec)?;
        let has_signing_key = keys.get_node_key(node).is_some();
        let mut config = build_config(node, network, &addresses, has_signing_key, &spec.settings);
        if let (Some(_), Some(chain), Some(settings)) = (&host, node.get_chain(), &mut config.chain)
        {
            settings.replication.preferred_leader.get_or_insert(get_preferred_leader(chain));
        }
        config.object_store = spec.object_store.as_ref().and_then(|store| store.build_config(node));
        let host_root = layout::get_host_root(root, host.as_deref());
        config.validate(&get_node_directory(&host_root, node).join(layout::CONFIG_FILE))?;
        records.push(sign_record(node, addresses.address, addresses.public_address, &credential));
        nodes.push(GeneratedNode { host_root, config, credential });
    }

    fs::create_dir_all(root).with_path("create", root)?;
    for directory in layout::DIRECTORIES.map(|name| root.join(name)) {
        fs::create_dir(&directory).with_path("create", &directory)?;
    }
    create_init_marker(root)?;
    spec.object_store.iter().try_for_each(|store| store.record_credentials_directory(root))?;
    create_key_file(&root.join(layout::OPERATOR_KEY_FILE), &keys.operator)?;
    create_key_file(&root.join(layout::OPERATOR_CREDENTIAL_FILE), &operator_credential)?;
    if let Some(key) = token_authority_key {
        create_key_file(&root.join(layout::TOKEN_AUTHORITY_KEY_FILE), &key)?;
    }
    chains.par_iter().with_max_len(1).try_for_each(|chain| {
        let path = root.join(get_chain_genesis_file(chain.chain));
        create_file(&path, &CHAIN_GENESIS.encode(network, &load_chain(chain, spool)?), PUBLIC_MODE)
    })?;
    let targets = nodes.iter().map(|node| &node.config).zip(&records[1..]);
    let targets =
        encode_prometheus_targets(targets.map(|(config, signed)| (config, &signed.record)));
    replace_file(&root.join(layout::PROMETHEUS_TARGETS_FILE), &targets, PUBLIC_MODE)?;
    let records = NODE_RECORDS.encode(network, &records);
    let genesis = GENESIS.encode(network, &genesis);
    let bundles =
        BTreeSet::from_iter(nodes.iter().map(|node| &*node.host_root).filter(|path| *path != root));
    bundles.par_iter().try_for_each(|bundle| {
        for name in [layout::NETWORK_DIRECTORY, layout::NODES_DIRECTORY] {
            fs::create_dir_all(bundle.join(name)).with_path("create", &bundle.join(name))?;
        }
        create_file(&bundle.join(layout::NODE_RECORDS_FILE), &records, PUBLIC_MODE)?;
        create_file(&bundle.join(layout::GENESIS_FILE), &genesis, PUBLIC_MODE)
    })?;
    let write_nodes = || nodes.par_iter().try_for_each(|node| write_node(root, node, &keys, &spec));
    let thread_count = (nodes.len() / NODES_PER_WRITER_THREAD).min(MAX_WRITER_THREADS);
    let build_pool = || ThreadPoolBuilder::new().num_threads(thread_count).build().ok();
    match (thread_count > rayon::current_num_threads()).then(build_pool).flatten() {
        Some(pool) => pool.install(write_nodes)?,
        None => write_nodes()?,
    }
    for host_root in bundles.into_iter().chain([root]) {
        let node_directory = get_node_directory(host_root, NodeId::Gateway(0));
        let genesis_file = host_root.join(layout::GENESIS_FILE);
        let entries =
            [&node_directory, &genesis_file, &host_root.join(layout::NODES_DIRECTORY), host_root];
        entries.into_iter().try_for_each(sync_parent_directory)?;
    }
    replace_file(&root.join(layout::NODE_RECORDS_FILE), &records, PUBLIC_MODE)?;
    // Last: without this file the directory is not a network, and no node starts from it.
    replace_file(&root.join(layout::GENESIS_FILE), &genesis, PUBLIC_MODE)?;
    Deployment::open(root)
}

/// Returns `chain` with its spooled allocations too.
fn load_chain(
    chain: &ChainGenesis,
    spool: &AllocationSpool,
) -> Result<ChainGenesis, DeploymentError> {
    let mut whole = chain.clone();
    let spooled =
        spool.read_allocations(chain.chain).with_action("read the spooled allocations")?;
    whole.allocations.splice(..0, spooled);
    Ok(whole)
}

/// Moves the allocations out of `spec`. The returned chains lack those of `spool`.
pub(crate) fn build_genesis(
    spec: &mut NetworkSpec,
    spool: &AllocationSpool,
    keys: &SigningKeys,
) -> Result<(Genesis, Vec<ChainGenesis>), DeploymentError> {
    let mut chains =
        Vec::from_iter(spec.chains.iter_mut().zip(0..).map(|(chain, id)| ChainGenesis {
            chain: ChainId(id),
            token_authority: chain.token_authority,
            first_position: chain.first_position,
            tokens: Vec::new(),
            allocations: std::mem::take(&mut chain.allocations),
        }));
    let own_count = chains[0].allocations.len();
    chains[0].allocations.extend(spool.iterate_totals());
    assign_issued_amounts(&mut chains, &spec.supply_caps).map_err(refuse_spec)?;
    chains[0].allocations.truncate(own_count);
    let genesis_chains = (&chains, &spec.chains, &keys.chains)
        .into_par_iter()
        // The largest chains are usually neighbours, which would share a thread.
        .with_max_len(1)
        .map(|(chain, chain_spec, key)| {
            let state = load_chain(chain, spool)?.build_state().map_err(refuse_spec)?;
            let first_header = state.get_header().clone();
            Ok(GenesisChain { key: key.get_public_key(), quota: chain_spec.quota, first_header })
        })
        .collect::<Result<_, DeploymentError>>()?;
    let tokens = chains.iter().flat_map(|chain| {
        chain.tokens.iter().map(|token| TokenId { issuer: chain.chain, index: token.index })
    });
    let mut listed_tokens = spec.token_listings.clone();
    let described_tokens = BTreeSet::from_iter(listed_tokens.iter().map(|listing| listing.token));
    let other_tokens = tokens.filter(|token| !described_tokens.contains(token));
    listed_tokens.extend(other_tokens.map(TokenListing::new_indivisible));
    let genesis = Genesis {
        time_ms: Host::real().get_unix_time_ms(),
        operator_key: keys.operator.get_public_key(),
        aggregator_key: keys.aggregator.get_public_key(),
        attestation_threshold: spec.attestation_threshold,
        checker_keys: keys.checkers.iter().map(SecretKey::get_public_key).collect(),
        chains: genesis_chains,
        listed_tokens,
        protocol_version: spec.protocol_version,
    };
    Ok((genesis, chains))
}

pub(crate) fn build_config(
    node: NodeId,
    network: NetworkId,
    addresses: &NodeAddresses,
    has_signing_key: bool,
    settings: &RoleSettings,
) -> NodeConfig {
    let root = Path::new(layout::ROOT_FROM_NODE_DIRECTORY);
    let is_aggregator = matches!(node, NodeId::Replica { group: GroupId::Aggregator, .. });
    let mut config = NodeConfig {
        node,
        network,
        listen_address: addresses.listen_address.clone(),
        public_listen_address: addresses.public_listen_address.clone(),
        monitoring_listen_address: addresses.monitoring_address.clone(),
        genesis_file: root.join(layout::GENESIS_FILE),
        node_records_file: root.join(layout::NODE_RECORDS_FILE),
        chain_genesis_file: node.get_chain().map(|chain| root.join(get_chain_genesis_file(chain))),
        credential_file: layout::CREDENTIAL_FILE.into(),
        signing_key_files: Vec::from_iter(has_signing_key.then(|| layout::SIGNING_KEY_FILE.into())),
        data_directory: matches!(node, NodeId::Replica { .. })
            .then(|| PathBuf::from(layout::DATA_DIRECTORY)),
        log_filter: None,
        address_overrides: BTreeMap::new(),
        object_store: None,
        chain: node.get_chain().map(|_| settings.chain.clone()),
        aggregator: is_aggregator.then(|| settings.build_aggregator_settings()),
        checker: matches!(node, NodeId::Checker(_)).then(|| settings.checker.clone()),
        relayer: matches!(node, NodeId::Relayer(_)).then(|| settings.relayer.clone()),
        gateway: matches!(node, NodeId::Gateway(_)).then(|| settings.gateway.clone()),
        archiver: (node == NodeId::Archiver).then_some(settings.archiver),
    };
    config.enable_default_tls();
    config
}

fn write_node(
    root: &Path,
    node: &GeneratedNode,
    keys: &SigningKeys,
    spec: &NetworkSpec,
) -> Result<(), DeploymentError> {
    if let Some(chain) = node.config.node.get_chain().filter(|_| node.host_root != root) {
        let [original, link] =
            [root, &node.host_root].map(|root| root.join(get_chain_genesis_file(chain)));
        fs::hard_link(original, &link).with_path("create", &link)?;
    }
    let directory = get_node_directory(&node.host_root, node.config.node);
    fs::create_dir(&directory).with_path("create", &directory)?;
    let text = node.config.to_toml().map_err(refuse_spec)?;
    create_file(&directory.join(layout::CONFIG_FILE), text.as_bytes(), PUBLIC_MODE)?;
    if let Some(key) = keys.get_node_key(node.config.node) {
        create_key_file(&directory.join(layout::SIGNING_KEY_FILE), key)?;
    }
    if let Some(store) = &spec.object_store {
        store.write_credential(node.config.node, &directory)?;
    }
    create_key_file(&directory.join(layout::CREDENTIAL_FILE), &node.credential)
}
