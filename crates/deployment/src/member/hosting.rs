//! Reads a member's directory for the operator that hosts its chain. The member is not trusted, so
//! neither its files nor its configuration may refer to anything outside that directory.

use std::fs::File;
use std::io::Read;
use std::path::{Component, Path, PathBuf};

use buttonwood_protocol::{ChainId, KeyHolder, NodeId, Registry, SecretKey};
use rustix::fs::{Mode, OFlags, openat};

use crate::error::{IoContext, refuse_change};
use crate::generate::build_config;
use crate::{Deployment, DeploymentError, Files, NodeAddresses, NodeConfig, RoleSettings, layout};

fn refuse_file(path: &Path, cause: impl std::fmt::Display) -> DeploymentError {
    refuse_change(format!("hosted_members: {}: {cause}", path.display()))
}

/// Opens `path`, which is below the member's root, without following a link in any component.
fn open_member_path(member: &Deployment, path: &Path) -> Result<File, DeploymentError> {
    let root = member.get_root();
    let mut file = File::open(root).with_path("open", root)?;
    // Opening a named pipe would block without `NONBLOCK`.
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    for name in path.strip_prefix(root).expect("the path is below the member's root") {
        file = match openat(&file, name, flags, Mode::empty()) {
            Err(rustix::io::Errno::LOOP) => {
                return Err(refuse_file(path, format!("{name:?} is a symbolic link")));
            }
            result => result.map_err(std::io::Error::from).with_path("open", path)?.into(),
        };
    }
    Ok(file)
}

pub(crate) fn read_member_file(
    member: &Deployment,
    path: &Path,
) -> Result<Vec<u8>, DeploymentError> {
    let (mut file, mut bytes) = (open_member_path(member, path)?, Vec::new());
    if !file.metadata().with_path("read", path)?.is_file() {
        return Err(refuse_file(path, "expected a regular file"));
    }
    file.read_to_end(&mut bytes).with_path("read", path)?;
    Ok(bytes)
}

/// Resets the paths and peer addresses that describe the member's own hosts.
fn read_member_config(member: &Deployment, node: NodeId) -> Result<NodeConfig, DeploymentError> {
    let (path, network) = (member.get_config_path(node), member.get_network_id());
    let config: NodeConfig = toml::from_slice(&read_member_file(member, &path)?)
        .map_err(|error| refuse_file(&path, error))?;
    config.validate(&path)?;
    if (config.node, config.network) != (node, network) {
        return Err(refuse_file(&path, format!("expected node {node} of network {network}")));
    }
    let addresses = NodeAddresses::new(config.listen_address.clone(), None);
    Ok(NodeConfig {
        listen_address: config.listen_address,
        public_listen_address: config.public_listen_address,
        credential_file: config.credential_file,
        signing_key_files: config.signing_key_files,
        log_filter: config.log_filter,
        object_store: config.object_store,
        chain: config.chain,
        gateway: config.gateway,
        ..build_config(node, network, &addresses, true, &RoleSettings::default())
    })
}

/// Returns the configuration of `node`, a replica of `chain`, and the files that it names.
pub(crate) fn read_member_replica(
    member: &Deployment,
    chain: ChainId,
    node: NodeId,
    registry: &Registry,
) -> Result<Files, DeploymentError> {
    let (config, config_path) = (read_member_config(member, node)?, member.get_config_path(node));
    let text = config.to_toml().map_err(refuse_change)?;
    let mut files = Files::from([(layout::CONFIG_FILE.to_owned(), text.into_bytes())]);
    let mut add_file = |key: &str, path: &Path| {
        let name = PathBuf::from_iter(path.components().filter(|part| *part != Component::CurDir));
        let is_inside = name.components().all(|part| matches!(part, Component::Normal(_)));
        if !is_inside || name.as_os_str().eq_ignore_ascii_case(layout::CONFIG_FILE) {
            let cause = format!("{key} is {path:?}; expected another file in the node's directory");
            return Err(refuse_file(&config_path, cause));
        }
        let bytes = read_member_file(member, &member.get_node_directory(node).join(&name))?;
        files.insert(name.display().to_string(), bytes.clone());
        Ok(bytes)
    };
    let (store, gateway) = (config.object_store.as_ref(), config.gateway.as_ref());
    for (key, path) in [
        ("credential_file", Some(&config.credential_file)),
        ("object_store.credential_file", store.map(|store| &store.credential_file)),
        ("gateway.tls_certificate_file", gateway.and_then(|it| it.tls_certificate_file.as_ref())),
        ("gateway.tls_key_file", gateway.and_then(|it| it.tls_key_file.as_ref())),
        ("gateway.api_keys_file", gateway.and_then(|it| it.api_keys_file.as_ref())),
    ] {
        path.map(|path| add_file(key, path)).transpose()?;
    }
    // Hosting shuts out the chain's running replicas, so the directory must be its owner's.
    let (chain_keys, mut has_chain_key) = (registry.list_keys(KeyHolder::Chain(chain)), false);
    for path in &config.signing_key_files {
        let seed = hex::FromHex::from_hex(add_file("signing_key_files", path)?.trim_ascii());
        has_chain_key |= seed
            .is_ok_and(|seed| chain_keys.contains(&SecretKey::from_seed(seed).get_public_key()));
    }
    if !has_chain_key {
        return Err(refuse_file(
            &config_path,
            format!("signing_key_files has no key of chain {chain}"),
        ));
    }
    Ok(files)
}
