//! [`Signer`]: a wallet that signs and submits operations on one chain.

use std::collections::BTreeSet;
use std::path::PathBuf;

use buttonwood_client::{Client, ErrorCode, OutputStatus, TransferQuery, TransferStatus, Wallet};
use buttonwood_protocol::{Action, ChainId, OperationReceipt, TokenId, TransferId};
use clap::Args;
use serde_json::Value;

use crate::amounts::convert_error_amounts;
use crate::arguments::{GlobalOptions, parse_transfer_id};
use crate::connection::{confirm_registry, connect};
use crate::failure::Failure;
use crate::key_file::{KeyFile, PassphraseArguments};
use crate::output::print_notice;
use crate::views::describe_transfer;

#[derive(Args)]
pub struct SignerArguments {
    /// The key file of the wallet that signs
    #[arg(long, env = "BUTTONWOOD_KEY", value_name = "FILE")]
    key: PathBuf,
    #[command(flatten)]
    passphrase: PassphraseArguments,
    /// The chain that executes the operation
    #[arg(long, env = "BUTTONWOOD_CHAIN")]
    chain: ChainId,
    /// 32 hexadecimal digits or a UUID; the same id and contents never execute twice [default: random]
    #[arg(long, value_parser = parse_transfer_id)]
    pub id: Option<TransferId>,
}

pub struct Signer {
    pub client: Client,
    pub wallet: Wallet,
    pub chain: ChainId,
}

/// Explains in advance why a command that needs `chain` will time out.
pub fn warn_if_paused(client: &Client, chain: ChainId) {
    if client
        .get_registry()
        .get_chain(chain)
        .is_some_and(|record| !record.is_active && !record.is_closed)
    {
        print_notice(&format!("chain {chain} is paused; its transfers wait until it is resumed"));
    }
}

impl Signer {
    pub async fn open(
        arguments: &SignerArguments,
        options: &GlobalOptions,
    ) -> Result<Self, Failure> {
        let signer = Self::open_unconfirmed(arguments, options).await?;
        signer.confirm_chain().await?;
        Ok(signer)
    }

    /// The client's registry may be stale until [`Self::confirm_chain`] returns.
    pub async fn open_unconfirmed(
        arguments: &SignerArguments,
        options: &GlobalOptions,
    ) -> Result<Self, Failure> {
        let wallet = KeyFile::read(&arguments.key)?.unlock_wallet(&arguments.passphrase)?;
        Ok(Self { client: connect(options).await?, wallet, chain: arguments.chain })
    }

    pub async fn confirm_chain(&self) -> Result<(), Failure> {
        let (client, chain) = (&self.client, self.chain);
        if confirm_registry(client).await?.get_chain(chain).is_none() {
            let message = format!("chain {chain} is not in the registry");
            return Err(Failure::from_code(ErrorCode::UnknownChain, message));
        }
        warn_if_paused(client, chain);
        Ok(())
    }

    pub fn build_query(&self, transfer_id: TransferId) -> TransferQuery {
        let sender = self.wallet.get_address();
        TransferQuery { source: self.chain, sender, transfer_id, valid_until_ms: None }
    }

    /// Submits a command's only operation, and tells the user how to repeat it safely.
    pub async fn submit_action(
        &self,
        transfer_id: Option<TransferId>,
        action: Action,
    ) -> Result<(TransferId, OperationReceipt), Failure> {
        let issued_token = match &action {
            Action::Issue { operation, .. } => {
                Some(TokenId { issuer: self.chain, index: operation.get_issuance().0 })
            }
            _ => None,
        };
        if let Action::Withdraw { outputs } = &action {
            for destination in BTreeSet::from_iter(outputs.iter().map(|output| output.destination))
            {
                warn_if_paused(&self.client, destination);
            }
        }
        let signed = match transfer_id {
            Some(id) => self.wallet.sign_action(&self.client, self.chain, id, action).await,
            None => self.wallet.sign_new_action(&self.client, self.chain, action).await,
        };
        let signed = signed.map_err(|error| {
            let is_refused = error.code == ErrorCode::RefusedByPolicy;
            let advice = if is_refused { "; --manual sends it for a later `claim`" } else { "" };
            Failure::from(error).with_note(format!("this run sent nothing{advice}"))
        })?;
        let is_new_id = transfer_id.is_none();
        let transfer_id = signed.operation.transfer_id;
        let advice = format!("repeat the command with --id {transfer_id}");
        print_notice(&format!("sending; if interrupted, {advice}"));
        let result = match is_new_id {
            true => self.client.submit(signed).await,
            false => self.client.submit_with_renewal(&self.wallet, signed).await,
        };
        let registry = self.client.get_registry();
        match result.map_err(|error| convert_error_amounts(error, issued_token, &registry)) {
            Ok(receipt) => Ok((transfer_id, receipt)),
            Err(error) if error.is_retriable() => {
                Err(Failure::from(error).with_note(format!("the outcome is unknown: {advice}")))
            }
            Err(error) => Err(error.into()),
        }
    }

    pub fn describe_submission(
        &self,
        transfer_id: TransferId,
        receipt: OperationReceipt,
        outputs: Vec<OutputStatus>,
    ) -> Value {
        let status = TransferStatus::Certified { receipt, outputs };
        describe_transfer(&self.build_query(transfer_id), &status, &self.client.get_registry())
    }
}
