//! Gives each kind of stored file a version from the future.

use std::fs;
use std::path::{Path, PathBuf};

use buttonwood_audit::EXPORT_MAGIC;
use buttonwood_deployment::BACKUP_MAGIC;
use sha2::{Digest, Sha256};

use super::upgrade::unpack_network;
use super::{list_files_recursively, list_releases};
use crate::harness::{build_command, wait_until};

const NEWER_VERSION: u8 = 99;
/// The magic of a network's binary file precedes its version.
const NETWORK_MAGIC_BYTES: usize = 8;

fn read_files(root: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    list_files_recursively(root).into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect()
}

fn replace_version(bytes: &mut Vec<u8>, prefix: &str) {
    let text = String::from_utf8(bytes.clone()).unwrap();
    *bytes = text.replacen(&format!("{prefix}1"), &format!("{prefix}{NEWER_VERSION}"), 1).into();
}

/// Sets the first field of the header frame, and that frame's hash.
fn replace_backup_version(bytes: &mut [u8]) {
    let (length, rest) = bytes[BACKUP_MAGIC.len()..].split_first_chunk_mut().unwrap();
    let (header, rest) = rest.split_at_mut(u32::from_le_bytes(*length) as usize);
    header[0] = NEWER_VERSION;
    rest[..32]
        .copy_from_slice(&Sha256::new().chain_update([0; 32]).chain_update(header).finalize());
}

/// Checks that after `edit_file`, `command` fails, names the version and changes no file.
fn check_refusal(root: &Path, file: &str, command: &str, edit_file: impl FnOnce(&mut Vec<u8>)) {
    let original = fs::read(root.join(file)).unwrap();
    let mut edited = original.clone();
    edit_file(&mut edited);
    fs::write(root.join(file), edited).unwrap();
    let files = read_files(root);
    let pipe = std::process::Stdio::piped;
    let mut child = build_command(root, command).stdin(pipe()).stderr(pipe()).spawn().unwrap();
    wait_until(&format!("`{command}` refuses {file}"), || child.try_wait().unwrap().is_some());
    let output = child.wait_with_output().unwrap();
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code().is_some_and(|code| code != 0), "{file}: {error}");
    assert!(error.contains(&format!("version {NEWER_VERSION}")), "{file}: {error}");
    assert!(read_files(root) == files, "`{command}` changed files after refusing {file}");
    fs::write(root.join(file), original).unwrap();
}

#[test]
fn a_file_of_a_newer_version_is_refused_and_nothing_changes() {
    let (directory, deployment, _ports) = unpack_network(&list_releases()[0]);
    let (root, network) = (directory.path(), deployment.get_network_id());
    let start_node = |node| format!("node --exit-with-parent --config nodes/{node}/node.toml");
    let edit_identity = |bytes: &mut Vec<u8>| replace_version(bytes, "format_version=");
    for node in ["aggregator-replica-0", "chain-0-replica-0"] {
        check_refusal(
            root,
            &format!("nodes/{node}/data/identity"),
            &start_node(node),
            edit_identity,
        );
    }
    for name in ["genesis", "node-records", "registry", "chain-0-genesis"] {
        let (file, command) = (format!("network/{name}.bin"), start_node("chain-0-replica-0"));
        check_refusal(root, &file, &command, |bytes| bytes[NETWORK_MAGIC_BYTES] = NEWER_VERSION);
    }
    let export = "exports/chain-0-from-1.export";
    let audit = format!("audit {export} --state audit-state --network {network}");
    check_refusal(root, export, &audit, |bytes| bytes[EXPORT_MAGIC.len()] = NEWER_VERSION);
    check_refusal(root, "audit-state/chain-0/identity", &audit, edit_identity);
    let restore =
        "restore chain-1.backup --state-directory empty --config nodes/chain-1-replica-0/node.toml";
    check_refusal(root, "chain-1.backup", restore, |bytes| replace_backup_version(bytes));
    check_refusal(root, "encrypted.key", "address encrypted.key", |bytes| {
        replace_version(bytes, "buttonwood-encrypted-key-");
    });
}
