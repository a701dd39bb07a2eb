//! [`Signer`]: a wallet that signs and submits operations on one chain.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_client::signing::WalletSigner;
use buttonwood_client::{ApiError, Client, ErrorCode, OutputStatus, TransferQuery, TransferStatus};
use buttonwood_protocol::{Action, ChainId, OperationReceipt, TokenId, TransferId};
use clap::Args;
use serde_json::Value;

use crate::amounts::convert_error_amounts;
use crate::arguments::{GlobalOptions, parse_transfer_id};
use crate::connection::{confirm_registry, connect};
use crate::failure::Failure;
use crate::output::print_notice;
use crate::signing::{KeyArguments, create_prepared_file};
use crate::views::describe_transfer;

const DEFAULT_PREPARED_LIFETIME: Duration = Duration::from_hours(1);
const MAX_PREPARED_LIFETIME: Duration = Duration::from_hours(30 * 24);

#[derive(Args)]
pub struct SignerArguments {
    #[command(flatten)]
    key: KeyArguments,
    /// How long a prepared operation can execute, such as 30m or 2d [default: 1h]
    #[arg(long, requires = "prepare", value_name = "DURATION", value_parser = parse_lifetime)]
    valid_for: Option<Duration>,
    /// The chain that executes the operation
    #[arg(long, env = "BUTTONWOOD_CHAIN")]
    chain: ChainId,
    /// 32 hexadecimal digits or a UUID; the same id and contents never execute twice [default: random]
    #[arg(long, value_parser = parse_transfer_id)]
    id: Option<TransferId>,
}

fn parse_lifetime(text: &str) -> Result<Duration, String> {
    let lifetime = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let is_in_range = !lifetime.is_zero() && lifetime <= MAX_PREPARED_LIFETIME;
    is_in_range
        .then_some(lifetime)
        .ok_or_else(|| "expected more than 0s and at most 30d".to_owned())
}

/// What a command's only action has led to.
#[allow(clippy::large_enum_variant, reason = "a command has one")]
pub enum ActionOutcome {
    Executed(TransferId, OperationReceipt),
    /// With `--prepare`. It has the command's report.
    Prepared(Value),
}

pub struct Signer {
    pub client: Client,
    pub wallet: Arc<dyn WalletSigner>,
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
        let signer = Self::open_unconfirmed(arguments, false, options).await?;
        signer.confirm_chain().await?;
        Ok(signer)
    }

    /// The client's registry may be stale until [`Self::confirm_chain`] returns.
    pub async fn open_unconfirmed(
        arguments: &SignerArguments,
        is_dry_run: bool,
        options: &GlobalOptions,
    ) -> Result<Self, Failure> {
        let wallet = arguments.key.open_wallet(is_dry_run, options)?;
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

    /// Prepares or submits a command's only operation.
    pub async fn run_action(
        &self,
        arguments: &SignerArguments,
        action: Action,
    ) -> Result<ActionOutcome, Failure> {
        let (Self { client, wallet, chain }, given_id) = (self, arguments.id);
        if let Action::Withdraw { outputs } = &action {
            for destination in BTreeSet::from_iter(outputs.iter().map(|output| output.destination))
            {
                warn_if_paused(client, destination);
            }
        }
        let explain_error = |error: ApiError| {
            let is_refused = error.code == ErrorCode::RefusedByPolicy;
            let advice = if is_refused { "; --manual sends it for a later `claim`" } else { "" };
            Failure::from(error).with_note(format!("this run sent nothing{advice}"))
        };
        if let Some(path) = &arguments.key.prepare {
            let lifetime = arguments.valid_for.unwrap_or(DEFAULT_PREPARED_LIFETIME);
            let prepared =
                client.prepare_action(wallet.get_wallet_key(), *chain, given_id, action, lifetime);
            let report = create_prepared_file(path, &prepared.await.map_err(explain_error)?)?;
            print_notice(&format!("nothing is sent until `prepared submit {}`", path.display()));
            return Ok(ActionOutcome::Prepared(report));
        }
        let signed = client
            .sign_action(&**wallet, *chain, given_id, action.clone())
            .await
            .map_err(explain_error)?;
        let transfer_id = signed.operation.transfer_id;
        let submission = async {
            match given_id {
                None => client.submit(signed).await,
                Some(_) => client.submit_with_renewal(&**wallet, signed).await,
            }
        };
        let advice = format!("repeat the command with --id {transfer_id}");
        Ok(ActionOutcome::Executed(
            transfer_id,
            self.wait_for_receipt(&action, &advice, submission).await?,
        ))
    }

    /// Runs the `submission` of `action`. `advice` tells the user how to repeat it safely.
    pub async fn wait_for_receipt(
        &self,
        action: &Action,
        advice: &str,
        submission: impl Future<Output = Result<OperationReceipt, ApiError>>,
    ) -> Result<OperationReceipt, Failure> {
        let issued_token = match action {
            Action::Issue { operation, .. } => {
                Some(TokenId { issuer: self.chain, index: operation.get_issuance().0 })
            }
            _ => None,
        };
        print_notice(&format!("sending; if interrupted, {advice}"));
        submission.await.map_err(|error| {
            match convert_error_amounts(error, issued_token, &self.client.get_registry()) {
                error if error.is_retriable() => {
                    Failure::from(error).with_note(format!("the outcome is unknown: {advice}"))
                }
                error => error.into(),
            }
        })
    }

    /// [`Self::run_action`] for an action without outputs. `add_details` completes the report of its execution.
    pub async fn run_local_action(
        &self,
        arguments: &SignerArguments,
        action: Action,
        add_details: impl FnOnce(Value) -> Value,
    ) -> Result<Value, Failure> {
        Ok(match self.run_action(arguments, action).await? {
            ActionOutcome::Prepared(report) => report,
            ActionOutcome::Executed(transfer_id, receipt) => {
                add_details(self.describe_submission(transfer_id, receipt, Vec::new()))
            }
        })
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
