//! `keygen` and `address`.

use std::path::{Path, PathBuf};

use buttonwood_client::Wallet;
use buttonwood_deployment::{create_key_file, read_key_file};
use clap::Subcommand;
use serde_json::{Value, json};

use crate::failure::Failure;

#[derive(Subcommand)]
pub enum WalletCommand {
    /// Create a wallet's key file and print its address
    Keygen { key_file: PathBuf },
    /// Print the address of a wallet's key file
    Address { key_file: PathBuf },
}

pub fn run_command(command: WalletCommand) -> Result<Value, Failure> {
    match command {
        WalletCommand::Keygen { key_file } => generate_key(&key_file),
        WalletCommand::Address { key_file } => get_address(&key_file),
    }
}

pub fn read_wallet(key_file: &Path) -> Result<Wallet, Failure> {
    Ok(Wallet::new(read_key_file(key_file)?))
}

pub fn generate_key(key_file: &Path) -> Result<Value, Failure> {
    create_key_file(key_file, Wallet::generate().get_key())?;
    get_address(key_file)
}

pub fn get_address(key_file: &Path) -> Result<Value, Failure> {
    Ok(json!({ "address": read_wallet(key_file)?.get_address().to_string() }))
}
