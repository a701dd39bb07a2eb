//! `deploy apply` takes nothing from outside a hosted member's directory.

use std::fs;
use std::os::unix::fs::symlink;

use buttonwood_deployment::{Deployment, NodeConfig, layout};
use buttonwood_protocol::{ChainId, GroupId, NodeId};

use crate::hosts::{CHAIN_COUNT, Hosts};

#[test]
fn links_foreign_paths_and_foreign_keys_of_a_member_are_refused() {
    let hosts = Hosts::start_with(Hosts::add_controller_address);
    hosts.admit_member_at(["127.0.0.21", "127.0.0.22", "127.0.0.23"]);
    hosts.edit_topology(|text| format!("hosted_members = ['member']\n{text}"));
    let chain = ChainId(CHAIN_COUNT);
    let node = NodeId::Replica { group: GroupId::Chain(chain), index: 0 };
    let member = Deployment::open(&hosts.get_path("member")).unwrap();
    let directory = member.get_node_directory(node);
    let check_refusal = |cause: &str| {
        hosts.run("deploy apply topology.toml").expect_error(3, "CHANGE_REFUSED", cause);
        assert!(!hosts.open_deployment().get_node_directory(node).exists());
    };

    let outside_path = hosts.get_path("outside");
    let genesis_path = member.get_root().join(layout::get_chain_genesis_file(chain));
    for path in [&directory.join(layout::CREDENTIAL_FILE), &genesis_path, &directory] {
        fs::rename(path, &outside_path).unwrap();
        symlink(&outside_path, path).unwrap();
        check_refusal("symbolic link");
        fs::remove_file(path).unwrap();
        fs::rename(&outside_path, path).unwrap();
    }

    let config = fs::read_to_string(member.get_config_path(node)).unwrap();
    let store = "[object_store]\nendpoint = 'http://127.0.0.21:9'\nregion = 'r'\nbucket = 'b'\n\
                 prefix = 'p'\ncredential_file = '../chain-0-replica-0/object-store.key'\n";
    let foreign_key = "../chain-0-replica-0/signing.key";
    for (name, contents, cause) in [
        (layout::CONFIG_FILE, format!("{config}\n{store}"), "object_store.credential_file"),
        (layout::CONFIG_FILE, config.replace("signing.key", foreign_key), "signing_key_files"),
        (layout::CONFIG_FILE, config.replace(&node.to_string(), "chain-0-replica-0"), "expected"),
        (layout::SIGNING_KEY_FILE, "07".repeat(32), "signing_key_files"),
        (layout::SIGNING_KEY_FILE, "malformed".to_owned(), "no key of chain"),
    ] {
        let original = fs::read(directory.join(name)).unwrap();
        fs::write(directory.join(name), contents).unwrap();
        check_refusal(cause);
        fs::write(directory.join(name), original).unwrap();
    }

    let foreign_data = config.replace("\"data\"", "\"../chain-0-replica-0/data\"");
    assert_ne!(foreign_data, config);
    fs::write(member.get_config_path(node), foreign_data).unwrap();
    hosts.apply_topology();
    let hosted = NodeConfig::read(&hosts.open_deployment().get_config_path(node)).unwrap();
    assert_eq!(hosted.data_directory, Some(layout::DATA_DIRECTORY.into()));
}
