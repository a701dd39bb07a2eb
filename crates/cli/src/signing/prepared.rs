//! `prepared`: shows, exports, signs and submits a message that `--prepare` has written.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_client::signing::{ExternalWallet, PreparedMessage, WalletFile};
use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_deployment::read_text_file;
use buttonwood_protocol::{Action, Operation, WalletRequest};
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use super::HolderArguments;
use super::command_signer::MAX_SIGNATURE_BYTES;
use super::payloads::write_payloads;
use super::report::describe_prepared;
use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::failure::{Failure, FailureClass, IoContext};
use crate::output::{OutputFile, ProtectedKind};
use crate::policy::describe_policy;
use crate::signer::Signer;
use crate::transfer::follow_payments;

#[derive(Subcommand)]
pub enum PreparedCommand {
    /// Print every field that a holder signs, and who has signed; it needs no network
    Show { file: PathBuf },
    /// Write the bytes, digests and typed data that a signer needs into a new directory
    Export { file: PathBuf, directory: PathBuf },
    /// Add holders' signatures to the file; it needs no network
    Sign(SignatureArguments),
    /// Send the signed message, and wait as the command that prepared it would; safe to repeat
    Submit {
        #[command(flatten)]
        signatures: SignatureArguments,
        /// Return once the exits are certified, without waiting for their credits
        #[arg(long)]
        no_wait: bool,
    },
}

#[derive(Args)]
pub struct SignatureArguments {
    file: PathBuf,
    /// A file with a holder's signature as bytes, DER, hexadecimal or Base64; repeat it for each
    #[arg(long = "signature", value_name = "FILE")]
    signature_files: Vec<PathBuf>,
    #[command(flatten)]
    holders: HolderArguments,
}

fn refuse_file(path: &Path, error: ApiError) -> Failure {
    Failure::new(
        FailureClass::Usage,
        "INVALID_FILE",
        format!("{}: {}", path.display(), error.message),
    )
}

fn read_prepared(path: &Path) -> Result<PreparedMessage, Failure> {
    read_text_file(path)?.parse().map_err(|error| refuse_file(path, error))
}

impl SignatureArguments {
    /// Returns the file's message with the signatures that the options add.
    async fn collect_signatures(
        &self,
        options: &GlobalOptions,
    ) -> Result<PreparedMessage, Failure> {
        let mut prepared = read_prepared(&self.file)?;
        for path in &self.signature_files {
            let mut bytes = Vec::new();
            File::open(path)
                .and_then(|file| file.take(MAX_SIGNATURE_BYTES).read_to_end(&mut bytes))
                .with_action(format_args!("read {}", path.display()))?;
            prepared.add_signature(&bytes).map_err(|error| refuse_file(path, error))?;
        }
        for (number, signer) in (1..).zip(self.holders.open_signers(options)?) {
            prepared.add_signature_from(&*signer).await.map_err(|error| {
                let message = format!("signer {number} has failed: {}", error.message);
                Failure::new(FailureClass::Local, "SIGNER_FAILED", message)
            })?;
        }
        Ok(prepared)
    }
}

pub async fn run_command(
    command: PreparedCommand,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    match command {
        PreparedCommand::Show { file } => Ok(describe_prepared(&read_prepared(&file)?)),
        PreparedCommand::Export { file, directory } => {
            let prepared = read_prepared(&file)?;
            let names =
                fs::create_dir(&directory).and_then(|()| write_payloads(&directory, &prepared));
            Ok(
                json!({ "files": names.with_action(format_args!("create {}", directory.display()))? }),
            )
        }
        PreparedCommand::Sign(arguments) => {
            if arguments.signature_files.is_empty() && arguments.holders.count_signers() == 0 {
                let message = "pass --signature, --signer or --signer-key";
                return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
            }
            let prepared = arguments.collect_signatures(options).await?;
            let output = OutputFile::create_replacing(
                &arguments.file,
                Some(ProtectedKind::PreparedMessage),
            )?;
            output.finish_with(format!("{prepared}\n").as_bytes())?;
            Ok(describe_prepared(&prepared))
        }
        PreparedCommand::Submit { signatures, no_wait } => {
            submit_message(&signatures.collect_signatures(options).await?, no_wait, options).await
        }
    }
}

async fn submit_message(
    prepared: &PreparedMessage,
    no_wait: bool,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    prepared
        .to_signature()
        .map_err(|error| Failure::from(error).with_note("this run sent nothing"))?;
    // A gateway that refuses this client, such as for its API key, has not refused the operation.
    let client = connect(options).await.map_err(|failure| match failure.class {
        FailureClass::Refused => failure.into_retriable().with_note("this run sent nothing"),
        _ => failure,
    })?;
    let message = prepared.get_message();
    let Operation { chain, transfer_id, action, .. } = match &message.request {
        WalletRequest::Operation(operation) => operation,
        WalletRequest::Policy { chain, next } => {
            client.submit_prepared_policy(prepared).await?;
            return Ok(describe_policy(*chain, next, &client.get_registry()));
        }
    };
    let wallet = Arc::new(ExternalWallet::new(WalletFile::new(message.signer.clone()), Vec::new()));
    let signer = Signer { client, wallet, chain: *chain };
    let advice = "repeat this command, and prepare the payment again only with its id";
    let submission = signer.client.submit_prepared(prepared);
    let receipt =
        signer.wait_for_receipt(action, &format!("{advice} {transfer_id}"), submission).await?;
    match action {
        Action::Withdraw { .. }
        | Action::Transfer { .. }
        | Action::TransferWithReference { .. } => {
            follow_payments(&signer, action, (*transfer_id, receipt), no_wait).await
        }
        _ => Ok(signer.describe_submission(*transfer_id, receipt, Vec::new())),
    }
}
