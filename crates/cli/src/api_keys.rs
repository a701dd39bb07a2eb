//! `add-api-key`: makes an API key, and lists it in a gateway's `api_keys_file`.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use buttonwood_client::api_keys::{ApiKey, ApiKeyEntry, KeyScope, parse_api_keys};
use buttonwood_client::{ErrorCode, Wallet};
use buttonwood_protocol::ChainId;
use clap::{ArgGroup, Args};
use serde_json::{Value, json};

use crate::failure::{Failure, IoContext};

#[derive(Args)]
#[command(group(ArgGroup::new("scope").required(true)))]
pub struct AddApiKeyArguments {
    /// Who holds the key: letters, digits, '-', '_' and '.'
    name: String,
    /// The chains whose data the key may read
    #[arg(long, group = "scope", value_name = "CHAIN", value_delimiter = ',')]
    chains: Vec<ChainId>,
    /// The key may read every chain
    #[arg(long, group = "scope")]
    auditor: bool,
    /// The gateways' api_keys_file; it is created if it does not exist
    #[arg(long, value_name = "FILE")]
    keys_file: PathBuf,
}

pub fn add_api_key(arguments: AddApiKeyArguments) -> Result<Value, Failure> {
    let AddApiKeyArguments { name, chains, auditor, keys_file } = arguments;
    let refuse = |cause: String| Failure::from_code(ErrorCode::InvalidArgument, cause);
    if name.is_empty() || !name.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it)) {
        return Err(refuse(format!("name {name:?} is not only letters, digits, '-', '_' and '.'")));
    }
    let path = keys_file.display();
    let text = match fs::read_to_string(&keys_file) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        result => result.with_action(format!("read {path}"))?,
    };
    // This also keeps the command from changing a file of another kind.
    for entry in parse_api_keys(&text) {
        if entry.map_err(|cause| refuse(format!("--keys-file {path}: {cause}")))?.name == name {
            return Err(refuse(format!("{path} already has a key with the name {name}")));
        }
    }
    let scope =
        if auditor { KeyScope::AllChains } else { KeyScope::Chains(chains.into_iter().collect()) };
    let key = ApiKey::from_random_bytes(Wallet::generate().get_key().get_seed());
    let entry = ApiKeyEntry { hash: key.compute_hash(), scope, name };
    let separator = if text.is_empty() || text.ends_with('\n') { "" } else { "\n" };
    // One appending write keeps the file's owner, and loses no line of a concurrent command.
    let file = fs::OpenOptions::new().append(true).create(true).open(&keys_file);
    let mut file = file.with_action(format!("open {path}"))?;
    let written = std::io::Write::write_all(&mut file, format!("{separator}{entry}\n").as_bytes());
    written.and_then(|()| file.sync_all()).with_action(format!("write {path}"))?;
    Ok(
        json!({ "name": entry.name, "chains": entry.scope.to_string(), "api_key": key.get_secret() }),
    )
}
