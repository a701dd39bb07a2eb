//! `keygen` and `address`.

use std::io;
use std::path::{Path, PathBuf};

use buttonwood_client::Wallet;
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::failure::{Failure, IoContext};
use crate::key_file::{KeyFile, PassphraseArguments, create_wallet_file};

#[derive(Subcommand)]
pub enum WalletCommand {
    /// Create a wallet's key file, encrypted with a passphrase, and print its address
    Keygen(KeygenArguments),
    /// Print the address of a wallet's key file
    Address { key_file: PathBuf },
}

#[derive(Args)]
pub struct KeygenArguments {
    key_file: PathBuf,
    #[command(flatten)]
    passphrase: PassphraseArguments,
    /// Store the key unencrypted
    #[arg(long, conflicts_with = "passphrase_file")]
    no_passphrase: bool,
}

pub fn run_command(command: WalletCommand) -> Result<Value, Failure> {
    match command {
        WalletCommand::Keygen(arguments) => generate_key(arguments),
        WalletCommand::Address { key_file } => get_address(&key_file),
    }
}

fn generate_key(arguments: KeygenArguments) -> Result<Value, Failure> {
    let KeygenArguments { key_file, passphrase, no_passphrase } = arguments;
    // Fails before the prompt. The creation itself is what rules out overwriting.
    if key_file.exists() {
        let error = io::Error::other("it exists, and a key file is never overwritten");
        return Err(error).with_action(format_args!("create {}", key_file.display()));
    }
    let passphrase = (!no_passphrase).then(|| passphrase.read_new_passphrase(&key_file));
    let passphrase = passphrase.transpose().map_err(|failure| {
        failure.with_note("no key was created; --no-passphrase creates an unencrypted one")
    })?;
    create_wallet_file(&key_file, &Wallet::generate(), passphrase.as_deref().map(String::as_str))?;
    get_address(&key_file)
}

fn get_address(key_file: &Path) -> Result<Value, Failure> {
    Ok(json!({ "address": KeyFile::read(key_file)?.get_address().to_string() }))
}
