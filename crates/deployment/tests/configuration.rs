//! Generates networks, and sets nodes up from their configuration files, with and without mistakes.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;

use buttonwood_deployment::ConfigErrorCode::*;
use buttonwood_deployment::*;
use buttonwood_protocol::{Address, Allocation, Amount, ChainId, GroupId, NodeId, TokenId};
use buttonwood_runtime::Host;
use tempfile::{TempDir, tempdir};

const REPLICA: NodeId = NodeId::Replica { group: GroupId::Chain(ChainId(0)), index: 1 };
const TOKEN: TokenId = TokenId { issuer: ChainId(1), index: 4 };

fn build_spec(chain_count: usize) -> NetworkSpec {
    let allocation = Allocation { wallet: Address([1; 20]), token: TOKEN, amount: Amount(5) };
    NetworkSpec::new(vec![ChainSpec::new(Address([1; 20]), vec![allocation]); chain_count])
}

/// Nothing connects to these addresses or listens on them.
fn assign_addresses(node: NodeId) -> Result<NodeAddresses, DeploymentError> {
    let is_public = matches!(node, NodeId::Gateway(_)) || node.get_chain().is_some();
    Ok(NodeAddresses {
        address: format!("{node}.invalid:7000"),
        listen_address: "0.0.0.0:7000".to_owned(),
        public_address: is_public.then(|| format!("{node}.invalid:8000")),
        public_listen_address: is_public.then(|| "127.0.0.1:8000".to_owned()),
        monitoring_address: None,
    })
}

fn generate(spec: NetworkSpec) -> (TempDir, Deployment) {
    let directory = tempdir().unwrap();
    let deployment = generate_network(directory.path(), spec, assign_addresses).unwrap();
    (directory, deployment)
}

fn list_file_names(directory: &Path) -> BTreeSet<String> {
    let entries = fs::read_dir(directory).unwrap();
    entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn every_node_loads_and_holds_only_its_own_secrets() {
    let mut spec = build_spec(2);
    spec.settings.chain.epoch_cadence = EpochCadence::Fixed;
    let (_directory, deployment) = generate(spec);
    assert_eq!(
        deployment.get_genesis().listed_tokens,
        [buttonwood_protocol::TokenListing::new_indivisible(TOKEN)]
    );
    assert_eq!(deployment.list_nodes().len(), 3 + 2 * 3 + 2 + 2 + 2);
    let mut credentials = BTreeSet::new();
    for node in deployment.list_nodes() {
        let loaded = deployment.load_node(node).unwrap();
        assert!(credentials.insert(loaded.credential.get_public_key()));
        let directory = deployment.get_config_path(node).with_file_name("");
        let secrets = Vec::from_iter(
            list_file_names(&directory).into_iter().filter(|name| name != "node.toml"),
        );
        assert_eq!(secrets.len(), 1 + loaded.signing_keys.len(), "{node}");
        for name in secrets {
            assert_eq!(
                directory.join(name).metadata().unwrap().permissions().mode() & 0o777,
                0o600
            );
        }
    }
    let text = fs::read_to_string(deployment.get_config_path(REPLICA)).unwrap();
    assert!(
        text.contains("epoch_cadence = \"fixed\"") && !text.contains("max_epoch_bytes"),
        "{text}"
    );
    let aggregator = deployment.load_node(NodeId::Replica { group: GroupId::Aggregator, index: 0 });
    assert_eq!(aggregator.unwrap().config.aggregator.unwrap().submission_interval_ms, Some(1_000));
    let chain_genesis =
        deployment.load_node(REPLICA).unwrap().build_chain_genesis_reader()().unwrap();
    let first_header = chain_genesis.build_state().unwrap().get_header().clone();
    assert_eq!(first_header, deployment.get_genesis().chains[0].first_header);
}

#[test]
fn pools_grow_with_the_chain_count() {
    let get_pool_sizes =
        |spec: NetworkSpec| (spec.checker_count, spec.relayer_count, spec.gateway_count);
    assert_eq!(get_pool_sizes(build_spec(1)), (2, 2, 2));
    assert_eq!(get_pool_sizes(build_spec(300)), (4, 3, 2));
}

#[test]
fn invalid_spec_writes_nothing_and_a_network_is_never_overwritten() {
    let edits: [fn(&mut NetworkSpec); 5] = [
        |spec| spec.chains.clear(),
        |spec| drop(spec.chains.pop()),
        |spec| spec.attestation_threshold = 3,
        |spec| spec.supply_caps = [(TOKEN, Amount(9))].into(),
        |spec| spec.settings.chain.min_epoch_interval_ms = 0,
    ];
    for edit in edits {
        let (directory, mut spec) = (tempdir().unwrap(), build_spec(2));
        edit(&mut spec);
        assert!(generate_network(directory.path(), spec, assign_addresses).is_err());
        assert!(list_file_names(directory.path()).is_empty());
    }
    let (directory, deployment) = generate(build_spec(2));
    assert!(generate_network(directory.path(), build_spec(2), assign_addresses).is_err());
    Deployment::remove_incomplete(directory.path()).unwrap();
    assert_eq!(deployment.load_node(REPLICA).unwrap().config.network, deployment.get_network_id());
}

#[test]
fn interrupted_generation_can_be_repeated() {
    let (directory, _) = generate(build_spec(2));
    fs::remove_file(directory.path().join("network/genesis.bin")).unwrap();
    assert!(!Deployment::exists(directory.path()));
    Deployment::remove_incomplete(directory.path()).unwrap();
    generate_network(directory.path(), build_spec(2), assign_addresses)
        .unwrap()
        .load_node(REPLICA)
        .unwrap();
}

#[test]
fn each_mistake_is_reported_with_its_code_file_key_and_cause() {
    let ((_directory, deployment), (other_directory, _)) =
        (generate(build_spec(2)), generate(build_spec(2)));
    let path = deployment.get_config_path(REPLICA);
    let original = fs::read_to_string(&path).unwrap();
    let replace = |from: &str, to: &str| {
        assert!(original.contains(from), "{from}");
        original.replacen(from, to, 1)
    };
    let append = |text: &str| format!("{original}\n{text}\n");
    let use_other_network = |file: &str| {
        let other = other_directory.path().join("network").join(file);
        replace(&format!("../../network/{file}"), other.to_str().unwrap())
    };
    let cases = [
        (append("colour = 1"), UnknownKey, "colour", "unknown field"),
        (
            append("[chain]\nmin_epoch_interval = 1"),
            UnknownKey,
            "chain.min_epoch_interval",
            "min_epoch_interval_ms",
        ),
        (append("[relayer]"), UnknownKey, "relayer", "does not use"),
        (
            append("[chain]\nmax_epoch_bytes = \"big\""),
            InvalidValue,
            "chain.max_epoch_bytes",
            "string",
        ),
        (append("[chain]\nmax_epoch_bytes = -1"), InvalidValue, "chain.max_epoch_bytes", "-1"),
        (
            append("[chain]\nmin_epoch_interval_ms = 0"),
            InvalidValue,
            "chain",
            "min_epoch_interval_ms is 0",
        ),
        (append("[chain]\nepoch_cadence = \"slow\""), InvalidValue, "chain.epoch_cadence", "slow"),
        (append("log_filter = \"verbose\""), InvalidValue, "log_filter", "verbose"),
        (
            append("[address_overrides]\nchecker-9 = \"a:1\""),
            InvalidValue,
            "address_overrides.checker-9",
            "does not list",
        ),
        (replace("0.0.0.0:7000", "0.0.0.0:70000"), InvalidValue, "listen_address", "70000"),
        (replace("chain-0-replica-1", "chain-0-replica-3"), InvalidValue, "node", "replica-3"),
        (replace("credential_file", "# credential_file"), MissingKey, "credential_file", "missing"),
        (replace("data_directory", "# data_directory"), MissingKey, "data_directory", "needs"),
        (replace("credential.key", "absent.key"), Unreadable, "credential_file", "absent.key"),
        (
            replace("credential.key", "node.toml"),
            Malformed,
            "credential_file",
            "64 hexadecimal digits",
        ),
        (replace("credential.key", "signing.key"), KeyMismatch, "credential_file", "incarnation 1"),
        (
            replace("signing.key", "../chain-1-replica-1/signing.key"),
            KeyMismatch,
            "signing_key_files",
            "public key",
        ),
        (
            replace("network/genesis.bin", "network/node-records.bin"),
            Malformed,
            "genesis_file",
            "not a genesis",
        ),
        (
            replace("chain-0-genesis", "chain-1-genesis"),
            ForeignData,
            "chain_genesis_file",
            "chain 1",
        ),
        (use_other_network("genesis.bin"), ForeignData, "genesis_file", "belongs to network"),
        (
            use_other_network("node-records.bin"),
            ForeignData,
            "node_records_file",
            "belongs to network",
        ),
        (
            use_other_network("chain-0-genesis.bin"),
            ForeignData,
            "chain_genesis_file",
            "belongs to network",
        ),
    ];
    for (text, code, key, cause) in cases {
        fs::write(&path, text).unwrap();
        let error = LoadedNode::load(&path).err().unwrap_or_else(|| panic!("{key} was accepted"));
        assert_eq!(
            (error.code, &error.file, error.key.as_deref()),
            (code, &path, Some(key)),
            "{error}"
        );
        assert!(error.cause.contains(cause), "{error}");
    }
    fs::write(&path, "node = \"checker-0\"\nnetwork 5\n").unwrap();
    let error = LoadedNode::load(&path).err().unwrap();
    assert!(error.code == Malformed && error.cause.starts_with("line 2"), "{error}");
    assert!(!deployment.get_data_directory(REPLICA).exists());
}

#[test]
fn data_directory_of_another_node_is_refused() {
    let (_directory, deployment) = generate(build_spec(2));
    deployment.load_node(REPLICA).unwrap().open_data_directory(&Host::real()).unwrap();
    let other = NodeId::Replica { group: GroupId::Chain(ChainId(1)), index: 1 };
    let path = deployment.get_data_directory(REPLICA);
    deployment.edit_config(other, |config| config.data_directory = Some(path)).unwrap();
    let error =
        deployment.load_node(other).unwrap().open_data_directory(&Host::real()).err().unwrap();
    assert_eq!((error.code, error.key.as_deref()), (ForeignData, Some("data_directory")));
    assert!(error.cause.contains("chain-0-replica-1"), "{error}");
}

#[test]
fn files_with_a_byte_order_mark_and_crlf_read_like_clean_ones() {
    let (_directory, deployment) = generate(build_spec(2));
    let (clean, path) =
        (deployment.load_node(REPLICA).unwrap(), deployment.get_config_path(REPLICA));
    for path in [path.with_file_name("credential.key"), path] {
        let text = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
        fs::write(&path, format!("\u{feff}{text}")).unwrap();
    }
    let loaded = deployment.load_node(REPLICA).unwrap();
    assert_eq!(format!("{:?}", loaded.config), format!("{:?}", clean.config));
    assert_eq!(loaded.credential.get_seed(), clean.credential.get_seed());
}

#[test]
fn replacement_has_a_higher_incarnation_and_retires_the_old_credential() {
    let (directory, deployment) = generate(build_spec(2));
    let credential_path = deployment.get_config_path(REPLICA).with_file_name("credential.key");
    let old_credential = fs::read(&credential_path).unwrap();
    let addresses =
        NodeAddresses::new("new.invalid:1".to_owned(), Some("new.invalid:2".to_owned()));
    let signed = deployment.issue_replacement(REPLICA, Some(addresses)).unwrap();
    assert_eq!((signed.record.incarnation, &*signed.record.address), (2, "new.invalid:1"));
    assert_eq!(Deployment::open(directory.path()).unwrap().get_record(REPLICA).unwrap(), signed);
    assert_eq!(deployment.load_node(REPLICA).unwrap().config.listen_address, "new.invalid:1");
    fs::write(&credential_path, old_credential).unwrap();
    assert_eq!(
        LoadedNode::load(&deployment.get_config_path(REPLICA)).err().unwrap().code,
        KeyMismatch
    );
}

#[test]
fn concurrent_allocators_never_share_a_port() {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let bounds = text.as_deref().unwrap_or("32768 65535").split_whitespace();
    let bounds = Vec::from_iter(bounds.map(|bound| bound.parse::<u16>().unwrap()));
    let ephemeral_ports = bounds[0]..=bounds[1];
    let mut allocators = [(); 3].map(|()| LoopbackPorts::new(PortRange::Temporary));
    let mut addresses = BTreeSet::new();
    for _ in 0..1000 {
        for allocator in &mut allocators {
            let address = allocator.allocate_address().unwrap();
            let port = address.strip_prefix("127.0.0.1:").unwrap().parse::<u16>().unwrap();
            assert!(!ephemeral_ports.contains(&port), "{port} is in {ephemeral_ports:?}");
            assert!(addresses.insert(address));
        }
    }
}

/// Runs itself again as the node's process.
#[test]
fn panic_in_a_task_aborts_the_process() {
    const CONFIG_VARIABLE: &str = "BUTTONWOOD_TEST_CONFIG";
    if let Some(path) = std::env::var_os(CONFIG_VARIABLE) {
        let config = NodeConfig::read(path.as_ref()).unwrap();
        let runtime = prepare_node_process(&config, NodeLifetime::Independent).unwrap();
        runtime.block_on(runtime.spawn(async { panic!("broken invariant") })).ok();
        return;
    }
    let (directory, deployment) = generate(build_spec(2));
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "panic_in_a_task_aborts_the_process", "--nocapture"])
        .env(CONFIG_VARIABLE, deployment.get_config_path(REPLICA))
        .current_dir(directory.path())
        .output()
        .unwrap();
    assert_eq!(output.status.signal(), Some(rustix::process::Signal::ABORT.as_raw()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("broken invariant"));
}
