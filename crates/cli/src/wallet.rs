//! `keygen` and `address`.

use std::path::Path;

use buttonwood_client::Wallet;
use buttonwood_deployment::{create_key_file, read_key_file};
use serde_json::{Value, json};

use crate::failure::Failure;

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
