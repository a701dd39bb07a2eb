//! The options that say who signs a command's message: a key file, other programs, or someone later.

mod command_signer;
mod payloads;
pub mod prepared;
mod report;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_client::ErrorCode;
use buttonwood_client::signing::{ExternalWallet, HolderSigner, PreparedMessage, WalletSigner};
use clap::Args;
use serde_json::Value;

use self::command_signer::CommandSigner;
pub use self::report::describe_wallet_key;
use crate::arguments::GlobalOptions;
use crate::failure::Failure;
use crate::key_file::{KeyFile, PassphraseArguments, create_private_file};

#[derive(Args)]
pub struct HolderArguments {
    /// A shell command that prints a holder's signature of a file in the directory $BUTTONWOOD_PAYLOAD;
    /// repeat it for each holder
    #[arg(long = "signer", value_name = "COMMAND")]
    signer_commands: Vec<String>,
    /// The key file of a holder; repeat it for each
    #[arg(long = "signer-key", value_name = "FILE")]
    signer_keys: Vec<PathBuf>,
    #[command(flatten)]
    passphrase: PassphraseArguments,
}

#[derive(Args)]
pub struct KeyArguments {
    /// The key file of the wallet that signs, or its file from `create-wallet`
    #[arg(long, env = "BUTTONWOOD_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    holders: HolderArguments,
    /// Sign and send nothing, and write the message to this new file for the `prepared` commands
    #[arg(long, value_name = "FILE", conflicts_with_all = ["signer_commands", "signer_keys"])]
    pub prepare: Option<PathBuf>,
}

impl HolderArguments {
    fn count_signers(&self) -> usize {
        self.signer_keys.len() + self.signer_commands.len()
    }

    /// Returns those of the key files first.
    fn open_signers(&self, options: &GlobalOptions) -> Result<Vec<Arc<dyn HolderSigner>>, Failure> {
        let mut signers: Vec<Arc<dyn HolderSigner>> = Vec::new();
        let mut addresses = BTreeSet::new();
        for path in &self.signer_keys {
            let key_file = KeyFile::read(path)?;
            if !addresses.insert(key_file.get_address()) {
                let message =
                    format!("--signer-key {} has the key of an earlier one", path.display());
                return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
            }
            signers.push(Arc::new(key_file.unlock_wallet(&self.passphrase)?));
        }
        for command in &self.signer_commands {
            signers.push(Arc::new(CommandSigner::new(command, options.get_timeout())));
        }
        Ok(signers)
    }
}

impl KeyArguments {
    /// Unless `is_dry_run` or `--prepare` is set, the wallet has enough signers.
    pub fn open_wallet(
        &self,
        is_dry_run: bool,
        options: &GlobalOptions,
    ) -> Result<Arc<dyn WalletSigner>, Failure> {
        let (key_file, path, count) =
            (KeyFile::read(&self.key)?, self.key.display(), self.holders.count_signers());
        let message = match key_file.get_wallet_file() {
            None if count == 0 => {
                return Ok(Arc::new(key_file.unlock_wallet(&self.holders.passphrase)?));
            }
            None => format!(
                "{path} is a secret key; --signer and --signer-key need a file from `create-wallet`"
            ),
            Some(file)
                if is_dry_run || self.prepare.is_some() || count >= file.key.get_threshold() =>
            {
                return Ok(Arc::new(ExternalWallet::new(
                    file.clone(),
                    self.holders.open_signers(options)?,
                )));
            }
            Some(file) => format!(
                "the wallet {path} has the threshold {}, but --signer and --signer-key name {count} signers; \
                 --prepare collects signatures later",
                file.key.get_threshold()
            ),
        };
        Err(Failure::from_code(ErrorCode::InvalidArgument, message))
    }
}

/// Never replaces a file, which may be the only record of another operation's transfer id.
pub fn create_prepared_file(path: &Path, prepared: &PreparedMessage) -> Result<Value, Failure> {
    create_private_file(path, &prepared.to_string())?;
    Ok(report::describe_prepared(prepared))
}
