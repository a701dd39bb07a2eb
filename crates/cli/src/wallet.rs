//! `keygen`, `create-wallet`, `address` and `public-key`.

use std::io;
use std::path::{Path, PathBuf};

use buttonwood_client::signing::{WalletFile, WalletSigner, parse_public_key};
use buttonwood_client::{ErrorCode, Wallet};
use buttonwood_protocol::{ThresholdKey, ThresholdSalt, WalletKey};
use buttonwood_runtime::Host;
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::failure::{Failure, IoContext};
use crate::key_file::{KeyFile, PassphraseArguments, create_private_file, create_wallet_file};
use crate::signing::describe_wallet_key;

#[derive(Subcommand)]
pub enum WalletCommand {
    /// Create a wallet's key file, encrypted with a passphrase, and print its address
    Keygen(KeygenArguments),
    /// Print the address of a wallet's key file
    Address { key_file: PathBuf },
    /// Print the public key of a key file, or the holders and threshold of a wallet file
    PublicKey {
        key_file: PathBuf,
        #[command(flatten)]
        passphrase: PassphraseArguments,
    },
    /// Create the file of a wallet whose secret keys are elsewhere, and print its address
    CreateWallet(CreateWalletArguments),
}

#[derive(Args)]
pub struct CreateWalletArguments {
    wallet_file: PathBuf,
    /// ed25519:HEX, p256:HEX, an Ethereum address, or a file with a public key as PEM or DER; repeat it
    /// for each of up to 16 holders
    #[arg(long = "holder", value_name = "KEY", required = true)]
    holders: Vec<String>,
    /// How many of the holders sign each operation; several holders need it
    #[arg(long, value_name = "COUNT")]
    threshold: Option<u8>,
    /// 32 hexadecimal digits, on which the address depends [default: random]
    #[arg(long, requires = "threshold")]
    salt: Option<ThresholdSalt>,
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
        WalletCommand::PublicKey { key_file, passphrase } => {
            let file = KeyFile::read(&key_file)?;
            Ok(describe_wallet_key(&match file.get_wallet_file() {
                Some(file) => file.key.clone(),
                None => file.unlock_wallet(&passphrase)?.get_wallet_key(),
            }))
        }
        WalletCommand::CreateWallet(arguments) => create_wallet(arguments),
    }
}

fn refuse_argument(cause: impl std::fmt::Display) -> Failure {
    Failure::from_code(ErrorCode::InvalidArgument, cause)
}

fn read_holder(text: &str) -> Result<WalletKey, Failure> {
    if !Path::new(text).exists() {
        return text
            .parse()
            .map_err(|error| refuse_argument(format!("--holder names no file, and {error}")));
    }
    let bytes = std::fs::read(text).with_action(format_args!("read {text}"))?;
    parse_public_key(&bytes)
        .map_err(|error| refuse_argument(format!("--holder {text}: {}", error.message)))
}

fn create_wallet(arguments: CreateWalletArguments) -> Result<Value, Failure> {
    let CreateWalletArguments { wallet_file, holders, threshold, salt } = arguments;
    let mut holders =
        holders.iter().map(|text| read_holder(text)).collect::<Result<Vec<_>, _>>()?;
    let key = match threshold {
        None if holders.len() == 1 => holders.remove(0),
        None => return Err(refuse_argument("several --holder options need --threshold")),
        Some(threshold) => {
            let seed = Host::real().get_random_seed();
            let salt = salt.unwrap_or(ThresholdSalt(std::array::from_fn(|index| seed[index])));
            ThresholdKey::new(threshold, salt, holders).map_err(refuse_argument)?.into()
        }
    };
    create_private_file(&wallet_file, &WalletFile::new(key.clone()).to_string())?;
    Ok(describe_wallet_key(&key))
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
