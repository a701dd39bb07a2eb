//! Targets for the files and text that operators and users supply.

use std::fmt::{Debug, Display};
use std::fs;
use std::path::PathBuf;
use std::str::FromStr;

use buttonwood_api::{ApiKey, parse_api_keys};
use buttonwood_audit::{audit_export, encode_export};
use buttonwood_deployment::{
    ChainSpec, Deployment, LoadedNode, NetworkSpec, NodeAddresses, NodeConfig, generate_network,
};
use buttonwood_protocol::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tempfile::TempDir;

use crate::encodings::{prefix_inputs, select_choice};
use crate::fixture::FIXTURE;

const REPLICA: NodeId = NodeId::Replica { group: GroupId::Chain(ChainId(1)), index: 0 };
/// The magic text and the version byte.
const EXPORT_PREFIX_BYTES: usize = 18;
const DISK_WORKS: &str = "the test's own disk works";
/// The files that the configuration of `REPLICA` names.
const NODE_FILES: [&str; 5] = [
    "network/genesis.bin",
    "network/node-records.bin",
    "network/chain-1-genesis.bin",
    "nodes/chain-1-replica-0/credential.key",
    "nodes/chain-1-replica-0/signing.key",
];
const CHAIN_SETTINGS: &str = r#"
[address_overrides]
checker-0 = "proxy.invalid:1"
[chain]
epoch_cadence = "fixed"
min_epoch_interval_ms = 50
max_epoch_bytes = 2_000_000
replication = { heartbeat_interval_ms = 100, election_timeout_ms = 900 }
"#;

thread_local! {
    /// No node of this network is started. Its keys are random.
    static NETWORK: (Deployment, TempDir) = create_network();
    /// Keeps the audit on the thread whose allocations are counted.
    static AUDIT_POOL: ThreadPool = ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build()
        .expect("this thread is in no other pool");
}

fn create_network() -> (Deployment, TempDir) {
    let genesis = &FIXTURE.origin.chain_genesis;
    let chain = ChainSpec::new(genesis.token_authority, genesis.allocations.clone());
    let assign_addresses = |node: NodeId| {
        let is_public = matches!(node, NodeId::Gateway(_)) || node.get_chain().is_some();
        let public_address = is_public.then(|| format!("{node}.invalid:8000"));
        Ok(NodeAddresses::new(format!("{node}.invalid:7000"), public_address))
    };
    let root = tempfile::tempdir().expect(DISK_WORKS);
    let spec = NetworkSpec::new(vec![chain; 2]);
    (generate_network(root.path(), spec, assign_addresses).expect(DISK_WORKS), root)
}

fn get_path(name: &str) -> PathBuf {
    NETWORK.with(|(deployment, _)| deployment.get_root().join(name))
}

fn get_config_path(node: NodeId) -> PathBuf {
    NETWORK.with(|(deployment, _)| deployment.get_config_path(node))
}

pub fn list_node_files() -> Vec<Vec<u8>> {
    let files = NODE_FILES.map(|name| fs::read(get_path(name)).expect(DISK_WORKS));
    (0..).zip(files).flat_map(|(index, contents)| prefix_inputs(index, [contents])).collect()
}

/// Loads a chain replica with one of its files replaced. No change to a binary file goes unnoticed.
pub fn run_node_file(input: &[u8]) -> bool {
    let Some((name, input)) = select_choice(&NODE_FILES, input) else { return false };
    let path = get_path(name);
    let original = fs::read(&path).expect(DISK_WORKS);
    fs::write(&path, input).expect(DISK_WORKS);
    let node = LoadedNode::load(&get_config_path(REPLICA));
    let is_accepted = node.is_ok_and(|node| {
        let state =
            node.build_chain_genesis_reader()().ok().and_then(|genesis| genesis.build_state().ok());
        state.is_some_and(|state| *state.get_header() == node.genesis.chains[1].first_header)
    });
    fs::write(&path, &original).expect(DISK_WORKS);
    // A key is text, whose case and surrounding white space do not matter.
    assert!(!is_accepted || input == original || name.ends_with(".key"), "{name} was changed");
    is_accepted
}

pub fn list_configurations() -> Vec<Vec<u8>> {
    let read_config = |node| fs::read_to_string(get_config_path(node)).expect(DISK_WORKS);
    let nodes = NETWORK.with(|(deployment, _)| deployment.list_nodes());
    let tuned = format!("log_filter = \"info,h2=warn\"\n{}{CHAIN_SETTINGS}", read_config(REPLICA));
    nodes.into_iter().map(read_config).chain([tuned]).map(String::into_bytes).collect()
}

/// Parses and validates a configuration, without opening the paths or addresses in it.
pub fn run_configuration(input: &[u8]) -> bool {
    let path = get_path("input.toml");
    fs::write(&path, input).expect(DISK_WORKS);
    NodeConfig::read(&path).is_ok()
}

pub fn list_texts() -> Vec<Vec<u8>> {
    let signed = &FIXTURE.epochs[0].record.operations[0];
    let texts = [
        signed.compute_sender().to_string(),
        signed.compute_committed_signature().to_string(),
        signed.operation.transfer_id.to_string(),
        FIXTURE.registry.get_network().to_string(),
        REPLICA.to_string(),
        "aggregator-replica-2".to_owned(),
        " 3:4294967295 ".to_owned(),
        u128::MAX.to_string(),
    ];
    texts.map(String::into_bytes).into()
}

/// A value that is parsed survives its own text form.
fn check_text<T: FromStr<Err = ParseError> + Display + Debug + PartialEq>(text: &str) -> bool {
    let check_value = |value: T| assert_eq!(value.to_string().parse(), Ok(value));
    text.parse().map(check_value).is_ok()
}

pub fn run_text(input: &[u8]) -> bool {
    let checks = [
        check_text::<Address>,
        check_text::<Amount>,
        check_text::<ChainId>,
        check_text::<NetworkId>,
        check_text::<NodeId>,
        check_text::<Position>,
        check_text::<PublicKey>,
        check_text::<Signature>,
        check_text::<TokenId>,
        check_text::<TransferId>,
    ];
    let text = String::from_utf8_lossy(input);
    checks.map(|check| check(&text)).contains(&true)
}

pub fn list_api_key_texts() -> Vec<Vec<u8>> {
    let key = ApiKey::from_random_bytes([7; 32]);
    let file = format!("# Keys\n{} 0,3 bank\n{} all auditor\n", "a".repeat(64), "b".repeat(64));
    [key.to_authorization(), file].map(String::into_bytes).into()
}

/// An `Authorization` header or a gateway's `api_keys_file`. What is parsed survives its text form.
pub fn run_api_key_text(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    if let Some(key) = ApiKey::from_authorization(&text) {
        assert_eq!(ApiKey::from_authorization(&key.to_authorization()), Some(key));
        return true;
    }
    let entries = parse_api_keys(&text);
    for entry in entries.iter().flatten() {
        assert_eq!(parse_api_keys(&entry.to_string()), [Ok(entry.clone())]);
    }
    entries.iter().all(Result::is_ok)
}

pub fn list_exports() -> Vec<Vec<u8>> {
    let encode = |count| encode_export(&FIXTURE.origin, Height(0), &FIXTURE.epochs[..count]);
    (0..=FIXTURE.epochs.len()).map(encode).collect()
}

/// Repairs the frames' checksums first, so that a mutated epoch reaches every rule.
pub fn run_export(input: &[u8]) -> bool {
    let mut export = input.to_vec();
    let mut rest = export.get_mut(EXPORT_PREFIX_BYTES..).unwrap_or_default();
    while let Some((length, frame)) = rest.split_first_chunk_mut()
        && let Some((bytes, tail)) =
            frame.split_at_mut_checked(u32::from_le_bytes(*length) as usize)
        && let Some((checksum, tail)) = tail.split_first_chunk_mut()
    {
        *checksum = buttonwood_merkle::hash_parts(&[bytes]);
        rest = tail;
    }
    AUDIT_POOL.with(|pool| pool.install(|| audit_export(&export[..], None).is_ok()))
}
