//! Topology files, and the bundles that they generate.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use buttonwood_deployment::object_store::read_credential_file;
use buttonwood_deployment::{
    ConfigError, Deployment, HostAddresses, LoadedNode, Topology, TopologyPlan, ZoneModel,
};
use buttonwood_protocol::{Address, Amount, ChainId, GroupId, KeyHolder, NodeId};
use tempfile::TempDir;

const TOPOLOGY: &str = r#"chain_count = 6
allocations_file = "allocations.csv"
tokens."0:0" = { symbol = "GOLD", decimals = 6, supply_cap_base_units = "900" }
quota.burst_seconds = 5
chains.1.quota.exits_per_second = 7
settings.chain.min_epoch_interval_ms = 50
hosts = [
    { name = "a1", zone = "a", address = "a1.example", public_address = "api.example", listen_address = "10.0.0.1" },
    { name = "b1", zone = "b", address = "10.0.0.2" },
    { name = "c1", zone = "c", address = "fd00::3" },
    { name = "a2", zone = "a", address = "10.0.0.4", roles = ["chain"] },
]
"#;
/// `WALLET` stands for an address.
const ALLOCATIONS: &str = "chain,address,token,base_units\n0,WALLET,0:0,500\n5,WALLET,0:0,30\n";

fn read_topology(topology: &str, allocations: &str) -> Result<Topology, ConfigError> {
    let directory = tempfile::tempdir().unwrap();
    let allocations = allocations.replace("WALLET", &Address([1; 20]).to_string());
    fs::write(directory.path().join("allocations.csv"), allocations).unwrap();
    fs::write(directory.path().join("topology.toml"), topology).unwrap();
    Topology::read(&directory.path().join("topology.toml"))
}

fn generate_deployment() -> (Deployment, TempDir) {
    let root = tempfile::tempdir().unwrap();
    (read_topology(TOPOLOGY, ALLOCATIONS).unwrap().generate(root.path()).unwrap(), root)
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.to_owned()] };
    entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect()
}

#[test]
fn a_bundle_is_complete_and_holds_only_its_own_secrets() {
    let (deployment, root) = generate_deployment();
    let moved = tempfile::tempdir().unwrap();
    let mut owners = BTreeMap::<Vec<u8>, BTreeSet<String>>::new();
    for host in deployment.list_hosts() {
        let bundle = moved.path().join(&host);
        fs::rename(deployment.get_bundle_directory(&host), &bundle).unwrap();
        let mut expected_keys = BTreeSet::new();
        for node in deployment.list_host_nodes(&host).unwrap() {
            let loaded = LoadedNode::load(&bundle.join(format!("nodes/{node}/node.toml"))).unwrap();
            let keys = loaded.signing_keys.iter().chain([&loaded.credential]);
            expected_keys.extend(keys.map(|key| format!("{}\n", hex::encode(key.get_seed()))));
            if let (Some(chain), Some(settings)) = (node.get_chain(), &loaded.config.chain) {
                assert_eq!(loaded.build_chain_genesis_reader()().unwrap().chain, chain);
                assert_eq!(settings.min_epoch_interval_ms, 50);
                assert_eq!(settings.replication.preferred_leader, Some(chain.0 as u8 % 3));
            }
        }
        for path in list_files(&bundle).iter().filter(|path| path.extension().unwrap() == "key") {
            let key = fs::read_to_string(path).unwrap();
            assert!(expected_keys.contains(&key), "{}", path.display());
            owners.entry(key.into_bytes()).or_default().insert(host.clone());
        }
    }
    // Only a group's signing key is shared, by its three hosts.
    assert_eq!(owners.values().filter(|hosts| hosts.len() == 3).count(), 7);
    assert!(owners.values().all(|hosts| [1, 3].contains(&hosts.len())));
    for path in list_files(&root.path().join("operator")) {
        assert!(!owners.contains_key(&fs::read(path).unwrap()));
    }
    let quotas = deployment.get_genesis().chains.iter().map(|chain| chain.quota);
    let quotas = Vec::from_iter(quotas.map(|quota| (quota.exits_per_second, quota.burst_seconds)));
    assert_eq!(quotas[..2], [(20_000, 5), (7, 5)]);
}

#[test]
fn only_gateways_use_the_public_address() {
    let (deployment, _root) = generate_deployment();
    let get_addresses = |host: &str, is_gateway: bool| {
        let mut nodes = deployment.list_host_nodes(host).unwrap().into_iter();
        let is_match = |node: &NodeId| match is_gateway {
            true => matches!(node, NodeId::Gateway(_)),
            false => node.get_chain().is_some(),
        };
        let node = nodes.find(is_match).unwrap();
        let listen_address = deployment.load_node(node).unwrap().config.public_listen_address;
        format!("{} {}", deployment.get_public_url(node).unwrap(), listen_address.unwrap())
    };
    assert_eq!(get_addresses("a1", true), "https://api.example:10000 0.0.0.0:10000");
    assert_eq!(get_addresses("a1", false), "https://a1.example:10001 10.0.0.1:10001");
    assert_eq!(get_addresses("b1", true), "https://10.0.0.2:10000 10.0.0.2:10000");
    assert_eq!(get_addresses("c1", true), "https://[fd00::3]:10000 [fd00::3]:10000");
    assert_eq!(get_addresses("b1", false), "https://10.0.0.2:10001 10.0.0.2:10001");
}

#[test]
fn metrics_listen_only_on_the_address_of_their_host() {
    let (deployment, _root) = generate_deployment();
    for (host, prefix) in [("a1", "10.0.0.1:"), ("b1", "10.0.0.2:"), ("c1", "[fd00::3]:")] {
        for node in deployment.list_host_nodes(host).unwrap() {
            let address = deployment.load_node(node).unwrap().config.monitoring_listen_address;
            assert!(address.as_ref().unwrap().starts_with(prefix), "{node}: {address:?}");
        }
    }
}

#[test]
fn a_replaced_host_gets_new_records_and_monitoring_targets() {
    let (deployment, root) = generate_deployment();
    let nodes = deployment.list_host_nodes("b1").unwrap();
    let addresses =
        HostAddresses { address: "b2.example".into(), public_address: None, listen_address: None };
    let error = deployment.replace_host("b1", "c1", &addresses).err().unwrap();
    assert!(error.to_string().contains("already is a host \"c1\""), "{error}");
    let lock = fs::File::create(root.path().join("operator/operator.lock")).unwrap();
    lock.lock().unwrap();
    let error = deployment.replace_host("b1", "b2", &addresses).err().unwrap();
    assert!(error.to_string().contains("another command has locked"), "{error}");
    drop(lock);
    let deployment = deployment.replace_host("b1", "b2", &addresses).unwrap();
    assert_eq!(deployment.list_hosts(), ["a1", "a2", "b2", "c1"]);
    assert_eq!(deployment.list_host_nodes("b2").unwrap(), nodes);
    for node in deployment.list_nodes() {
        let record = deployment.get_record(node).unwrap().record;
        let expected = if nodes.contains(&node) { (2, true) } else { (1, false) };
        assert_eq!((record.incarnation, record.address.starts_with("b2.example:7")), expected);
        deployment.load_node(node).unwrap();
    }
    assert!(
        nodes.iter().any(|node| matches!(node, NodeId::Replica { group: GroupId::Aggregator, .. }))
    );
    let targets = fs::read_to_string(root.path().join("operator/prometheus-targets.json")).unwrap();
    assert!(targets.contains("\"b2.example:13000\"") && !targets.contains("10.0.0.2"));
}

#[test]
fn allocations_are_read_as_spreadsheets_save_them() {
    let saved = "\u{feff}Token;Note; chain ;BASE_UNITS;address\r\n\r\n\
                 0:0;\"a;b\";0; 500;WALLET\r\n;;;;\r\n0:0;;5;30;WALLET";
    for allocations in [ALLOCATIONS, saved] {
        let chains = read_topology(TOPOLOGY, allocations).unwrap().spec.chains;
        let amounts = chains.iter().zip(0..).flat_map(|(chain, id)| {
            chain.allocations.iter().map(move |allocation| (ChainId(id), allocation.amount))
        });
        assert_eq!(Vec::from_iter(amounts), [(ChainId(0), Amount(500)), (ChainId(5), Amount(30))]);
    }
}

#[test]
fn allocations_accept_the_forms_that_payouts_accept() {
    let saved =
        "sep=,\nFirst balances\nChain,Address,Token,Base Units\n5.0,WALLET,gold,\"1,000,000\"";
    let chains = read_topology(TOPOLOGY, saved).unwrap().spec.chains;
    let allocation = chains[5].allocations[0];
    assert_eq!((allocation.token, allocation.amount), ("0:0".parse().unwrap(), Amount(1_000_000)));
}

#[test]
fn allocations_accept_each_name_of_a_payouts_recipient() {
    for name in ["to", "Recipient", "recipient_address"] {
        let topology = read_topology(TOPOLOGY, &ALLOCATIONS.replace("address", name)).unwrap();
        assert_eq!(topology.spec.chains[5].allocations[0].wallet, Address([1; 20]));
    }
}

#[test]
fn an_allocation_that_a_comma_may_have_split_is_refused() {
    let allocations = "chain,address,token,base_units,note\n0,WALLET,0:0,2,500\n";
    let error = read_topology(TOPOLOGY, allocations).map(drop).unwrap_err().to_string();
    assert!(error.contains("row 2") && error.contains("ambiguous"), "{error}");
}

#[test]
fn a_topology_value_with_two_readings_is_refused() {
    let second_listing = "tokens.\"0:00\" = { symbol = \"TIN\", decimals = 2 }\nquota.burst";
    let cases = [
        ("quota.burst", second_listing, "duplicate"),
        ("quota.burst", "chains.01.weight = 2\nquota.burst", "duplicate"),
        ("10.0.0.2", "10.0.0.010", "IP address"),
        ("10.0.0.2", "10.0.2", "IP address"),
        ("zone = \"b\"", "zone = \"A\"", "differ only in case"),
    ];
    let misread = cases.iter().filter(|(old, new, cause)| {
        let result = read_topology(&TOPOLOGY.replace(old, new), ALLOCATIONS);
        !result.is_err_and(|error| error.to_string().contains(cause))
    });
    assert_eq!(Vec::from_iter(misread.map(|case| case.1)), [""; 0]);
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    for (old, new, cause) in [
        ("chain_count = 6", "chain_count = 0", "key `chain_count`: it is 0"),
        ("chain_count = 6", "chain_count = 5", "row 3: column chain is 5, but chain_count"),
        ("chain_count = 6", "chain_count = 4000", "ports from first_public_port = 10000 overlap"),
        ("chains.1.", "chains.6.", "key `chains.6`: chain_count is only 6"),
        ("_ms = 50", "_ms = 5", "key `settings.chain`: min_epoch_interval_ms is 5"),
        ("roles", "role", "key `hosts[3].role`: unknown field"),
        ("name = \"b1\"", "name = \"../b1\"", "name is \"../b1\"; expected"),
        ("name = \"b1\"", "name = \"A1\"", "hosts \"a1\" and \"A1\" have the name"),
        ("10.0.0.2", "10.0.0.4", "hosts \"b1\" and \"a2\" have the address"),
        ("10.0.0.2", "10.0.0.2:7000", "without a port"),
        ("10.0.0.2\"", "10.0.0.2\", roles = [\"chain\"]", "2 hosts have the role \"aggregator\""),
        ("tokens.\"0:0\"", "tokens.\"0:1\"", "key `tokens.\"0:0\"`"),
        (",30\n", ",1,000\n", "row 3: the text \"1,000\" is ambiguous"),
        (
            "500\n5,WALLET,0:0,30",
            "500\r\n\r\n5,WALLET,0:0,2.5",
            "row 4: base_units \"2.5\" has more",
        ),
        ("base_units\n", "amount\n", "must name the column \"base_units\""),
    ] {
        let result = read_topology(&TOPOLOGY.replace(old, new), &ALLOCATIONS.replace(old, new));
        let error = result.err().unwrap_or_else(|| panic!("{new} is accepted")).to_string();
        assert!(error.contains(cause), "{error}");
    }
    let root = tempfile::tempdir().unwrap();
    let topology = read_topology(&TOPOLOGY.replace("900", "529"), ALLOCATIONS).unwrap();
    assert!(topology.generate(root.path()).err().unwrap().to_string().contains("supply cap 529"));
    assert_eq!(list_files(root.path()), [] as [PathBuf; 0]);
}

const OBJECT_STORE: &str = r#"
[object_store]
endpoint = "https://store.invalid"
region = "us-east-1"
bucket = "history"
prefix = "main"
credentials_directory = "."
"#;

/// Writes a credential for each group of `TOPOLOGY`, and returns the `object_store` table for them.
fn write_credentials(directory: &Path) -> String {
    for group in (0..6).map(|chain| GroupId::Chain(ChainId(chain))).chain([GroupId::Aggregator]) {
        let text = format!("access_key_id = \"{group}\"\nsecret_access_key = \"secret-{group}\"\n");
        fs::write(directory.join(format!("{group}.toml")), text).unwrap();
    }
    OBJECT_STORE.replace("\".\"", &format!("{directory:?}"))
}

#[test]
fn each_replica_gets_the_prefix_and_credential_of_its_own_group() {
    let (credentials, root) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let topology = format!("{TOPOLOGY}{}", write_credentials(credentials.path()));
    let deployment = read_topology(&topology, ALLOCATIONS).unwrap().generate(root.path()).unwrap();
    for node in deployment.list_nodes() {
        let config_path = deployment.get_config_path(node);
        let store = LoadedNode::load(&config_path).unwrap().config.object_store;
        assert_eq!(
            store.map(|it| it.prefix),
            node.get_group().map(|group| format!("main/{group}"))
        );
        let key_path = config_path.with_file_name("object-store.key");
        assert_eq!(key_path.exists(), node.get_group().is_some());
        if let Some(group) = node.get_group() {
            assert_eq!(
                read_credential_file(&key_path).unwrap().secret_access_key,
                format!("secret-{group}")
            );
            assert_eq!(key_path.metadata().unwrap().mode() & 0o077, 0);
            // Nothing takes the place of a missing credential.
            fs::remove_file(key_path).unwrap();
            let error = LoadedNode::load(&config_path).err().unwrap().to_string();
            assert!(error.contains("object_store.credential_file"), "{error}");
        }
    }
}

#[test]
fn a_bad_object_store_credential_is_refused_without_quoting_it() {
    let credentials = tempfile::tempdir().unwrap();
    let topology = format!("{TOPOLOGY}{}", write_credentials(credentials.path()));
    let path = credentials.path().join("chain-5.toml");
    let contents = [
        "access_key_id = \"a\"\nsecret_access_key = 123456789",
        "access_key_id = \"a\"\n123456789 = \"b\"",
        "access_key_id = \"a\"\nsecret_access_key = \"123456789 \"",
    ];
    for text in contents.map(Some).into_iter().chain([None]) {
        text.map_or_else(|| fs::remove_file(&path), |text| fs::write(&path, text)).unwrap();
        let error = read_topology(&topology, ALLOCATIONS).err().unwrap().to_string();
        assert!(error.contains("chain-5.toml") && !error.contains("123456789"), "{error}");
    }
}

#[test]
fn a_plan_refuses_each_edit_that_it_would_ignore() {
    let [authority, other_authority] = [1, 2].map(|byte| Address([byte; 20]).to_string());
    let original = format!(
        "controller_address = '10.0.0.9:6000'\ntoken_authority = '{authority}'\n{}",
        TOPOLOGY.replace(r#"roles = ["chain"]"#, "roles = []")
    );
    let root = tempfile::tempdir().unwrap();
    read_topology(&original, ALLOCATIONS).unwrap().generate(root.path()).unwrap();
    let deployment = Deployment::open(root.path()).unwrap();
    let find_error = |text: &str| {
        let plan = TopologyPlan::compute(&deployment, &read_topology(text, ALLOCATIONS).unwrap());
        plan.err().map(|error| error.to_string())
    };
    assert_eq!(find_error(&original), None);
    assert_eq!(find_error(&original.replace("token_authority", "# token_authority")), None);
    let edits = [
        ("10.0.0.4", "10.0.0.5", r#"the address of host "a2""#),
        ("api.example", "new.example", r#"the public_address of host "a1""#),
        ("10.0.0.1", "0.0.0.0", r#"the listen_address of host "a1""#),
        (&authority, &other_authority, "the token_authority of chain 0"),
        (r#""900""#, r#""901""#, "the supply_cap_base_units of token 0:0"),
    ];
    let accepted_edits = Vec::from_iter(edits.into_iter().filter(|(old, new, expected)| {
        find_error(&original.replace(old, new)).is_none_or(|error| !error.contains(expected))
    }));
    assert_eq!(accepted_edits, []);
}

#[test]
fn the_key_of_one_holder_is_not_added_to_another() {
    let (deployment, root) = generate_deployment();
    let (next_key_file, holder) = (root.path().join("next.key"), KeyHolder::Chain(ChainId(0)));
    deployment.add_signing_key(KeyHolder::Aggregator, &next_key_file, false).unwrap();
    let files = list_files(root.path());
    for (key_file, expected) in [
        (next_key_file, "belongs to aggregator"),
        (root.path().join("operator/operator.key"), "belongs to operator"),
    ] {
        let error = deployment.add_signing_key(holder, &key_file, true).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert_eq!(list_files(root.path()), files);
}

fn estimate_zone_losses(zones: &str, settings: &str) -> Vec<buttonwood_deployment::ZoneLoss> {
    let hosts = zones.chars().enumerate().map(|(index, zone)| {
        format!("{{ name = \"h{index}\", zone = \"{zone}\", address = \"10.0.0.{index}\" }},")
    });
    let text = format!("chain_count = 60\n{settings}\nhosts = [{}]", String::from_iter(hosts));
    let (topology, root) = (read_topology(&text, "").unwrap(), tempfile::tempdir().unwrap());
    let (model, deployment) = (ZoneModel::new(&topology), topology.generate(root.path()).unwrap());
    model.estimate_losses(&deployment, &deployment.read_registry().unwrap())
}

#[test]
fn the_other_two_zones_carry_a_lost_ones_load_only_with_slack() {
    let losses = estimate_zone_losses("abcabc", "");
    assert_eq!(losses.len(), 3);
    for loss in losses {
        let limit = loss.compute_max_busy_fraction();
        assert!(!loss.stops_settlement && (0.5..0.8).contains(&limit), "{loss:?}");
        let judge = |host_count: usize, busy_fraction: f64| {
            let hosts = (0..host_count).map(|index| (format!("h{index}"), busy_fraction));
            loss.is_load_carried(&hosts.collect())
        };
        let verdicts = [judge(6, limit - 0.01), judge(6, limit + 0.01), judge(3, 0.1)];
        assert_eq!(verdicts, [Some(true), Some(false), None]);
    }
}

#[test]
fn the_loss_of_a_zone_with_a_required_checker_stops_settlement() {
    for (threshold, expected_count) in [(1, 0), (2, 2)] {
        let settings = format!("checker_count = 2\nattestation_threshold = {threshold}");
        let losses = estimate_zone_losses("abc", &settings);
        assert_eq!(losses.iter().filter(|loss| loss.stops_settlement).count(), expected_count);
    }
}

#[test]
fn the_loss_of_a_zone_with_two_replicas_of_a_group_stops_settlement() {
    let losses = estimate_zone_losses("aab", "");
    assert_eq!(Vec::from_iter(losses.iter().map(|loss| loss.stops_settlement)), [true, false]);
    assert_eq!(losses[0].is_load_carried(&BTreeMap::new()), Some(false));
}
