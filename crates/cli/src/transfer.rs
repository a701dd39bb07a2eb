//! `transfer`: pays wallets on the same chain or on others, and waits for settlement.

use std::collections::BTreeSet;
use std::time::Duration;

use buttonwood_client::{
    ApiError, ClaimWait, Client, DESTINATION_TIMEOUT, ErrorCode, OutputStatus, RetryPolicy,
    TransferStatus,
};
use buttonwood_input::{parse_amount, parse_token, refuse_value};
use buttonwood_protocol::limits::MIN_LIFETIME_SECONDS;
use buttonwood_protocol::{
    Action, Address, ChainId, ClaimMode, Exit, OperationReceipt, Output, OutputTerms, Reference,
    Registry, TransferId,
};
use clap::{ArgGroup, Args};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::arguments::{GlobalOptions, parse_address};
use crate::failure::Failure;
use crate::payout::{PayoutArguments, run_payout};
use crate::signer::{ActionOutcome, Signer, SignerArguments};
use crate::views::{add_amount, describe_reference};

/// Between the reads that show what an unsettled output waits for.
const STATUS_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Args)]
#[command(group(ArgGroup::new("payments").required(true).args(["to", "output", "file"])))]
pub struct TransferArguments {
    #[command(flatten)]
    pub signer: SignerArguments,
    /// The recipient
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    #[arg(requires_all = ["token", "amount"])]
    to: Option<Address>,
    /// The recipient's chain [default with --to: the sender's chain]
    #[arg(long, value_name = "CHAIN")]
    pub destination: Option<ChainId>,
    /// A listed symbol, or ISSUER:INDEX
    #[arg(long)]
    pub token: Option<String>,
    /// In tokens, such as 12.5, or in base units, such as 1250base
    #[arg(long, conflicts_with_all = ["output", "file"])]
    amount: Option<String>,
    /// One of several payments to other chains, which execute all or none; repeat it for each
    #[arg(long, conflicts_with_all = ["destination", "token"])]
    #[arg(value_name = "DESTINATION,ADDRESS,TOKEN,AMOUNT")]
    output: Vec<String>,
    /// Text for the recipient, such as an invoice number: up to 64 bytes, public and permanent. Each
    /// --output gets it
    #[arg(long, conflicts_with = "file", value_name = "TEXT")]
    reference: Option<Reference>,
    /// Leave the exits for `claim`, even if a destination refuses them now; return once certified
    #[arg(long, conflicts_with = "file")]
    manual: bool,
    /// Let a destination that refuses a payment send it back, for example if the recipient's wallet is
    /// blocked or not open
    #[arg(long)]
    returnable: bool,
    /// Send a payment back unless it is credited this many seconds after its debit; implies --returnable
    #[arg(long, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(MIN_LIFETIME_SECONDS)..))]
    lifetime: Option<u32>,
    /// Return once the exits are certified, without waiting for their credits
    #[arg(long)]
    pub no_wait: bool,
    #[command(flatten)]
    pub payout: PayoutArguments,
}

impl TransferArguments {
    pub fn get_terms(&self) -> OutputTerms {
        OutputTerms::new(self.returnable, self.lifetime)
    }

    fn build_action(&self, chain: ChainId, registry: &Registry) -> Result<Action, ApiError> {
        let claim_mode = if self.manual { ClaimMode::Manual } else { ClaimMode::Automatic };
        let build_output = |destination, recipient, token: &str, amount: &str| {
            let token = parse_token(token, registry)?;
            let amount = parse_amount(amount, token, registry)?;
            Ok(Output {
                destination,
                recipient,
                token,
                amount,
                claim_mode,
                reference: self.reference,
                terms: self.get_terms(),
            })
        };
        let (Some(recipient), Some(token), Some(amount)) = (self.to, &self.token, &self.amount)
        else {
            let outputs =
                self.output.iter().map(|text| match Vec::from_iter(text.split(','))[..] {
                    [destination, recipient, token, amount] => {
                        build_output(destination.parse()?, parse_address(recipient)?, token, amount)
                    }
                    _ => Err(refuse_value(
                        "--output",
                        text,
                        "is not DESTINATION,ADDRESS,TOKEN,AMOUNT",
                    )),
                });
            return Ok(Action::Withdraw { outputs: outputs.collect::<Result<_, _>>()? });
        };
        match build_output(self.destination.unwrap_or(chain), recipient, token, amount)? {
            output if output.destination != chain => Ok(Action::Withdraw { outputs: vec![output] }),
            Output { terms, .. } if self.manual || terms.is_returnable() => {
                let option = if self.manual { "--manual" } else { "a returnable payment" };
                let message = format!("{option} needs a --destination other than --chain");
                Err(ApiError::new(ErrorCode::InvalidArgument, message))
            }
            Output { token, amount, .. } => {
                Ok(Action::new_transfer(recipient, token, amount, self.reference))
            }
        }
    }
}

pub async fn run_command(
    arguments: TransferArguments,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    if let Some(path) = &arguments.payout.file {
        return run_payout(path, &arguments, options).await;
    }
    let signer = Signer::open(&arguments.signer, options).await?;
    let action = arguments.build_action(signer.chain, &signer.client.get_registry())?;
    match signer.run_action(&arguments.signer, action.clone()).await? {
        ActionOutcome::Prepared(report) => Ok(report),
        ActionOutcome::Executed(transfer_id, receipt) => {
            follow_payments(&signer, &action, (transfer_id, receipt), arguments.no_wait).await
        }
    }
}

/// Reports an executed transfer or withdrawal. Unless `no_wait` is set or its claims are manual, it first
/// waits for the credits.
pub async fn follow_payments(
    signer: &Signer,
    action: &Action,
    (transfer_id, receipt): (TransferId, OperationReceipt),
    no_wait: bool,
) -> Result<Value, Failure> {
    let registry = signer.client.get_registry();
    if let Action::Transfer { recipient, token, amount }
    | Action::TransferWithReference { recipient, token, amount, .. } = *action
    {
        let mut report = signer.describe_submission(transfer_id, receipt, Vec::new());
        report["recipient"] = json!(recipient.to_string());
        report["reference"] = describe_reference(action.get_local_reference());
        return Ok(add_amount(report, token, amount, &registry));
    }
    let reported = fetch_outputs(signer, transfer_id, receipt.get_exits()).await;
    let is_reported = reported.is_some();
    let mut outputs = reported.unwrap_or_else(|| list_proven_outputs(&signer.client, &receipt));
    let is_manual =
        receipt.get_exits().iter().any(|exit| exit.payment.claim_mode == ClaimMode::Manual);
    let result = match is_manual || no_wait {
        true => Ok(()),
        false => settle_outputs(signer, transfer_id, &receipt, &mut outputs, is_reported).await,
    };
    let unknown_indexes = Vec::from_iter(
        (0..outputs.len()).filter(|index| !is_reported && is_pending(&outputs[*index])),
    );
    let returns = Vec::from_iter(outputs.iter().filter_map(OutputStatus::get_return).cloned());
    let output_count = outputs.len();
    let pending = outputs.iter().zip(receipt.get_exits()).filter(|(output, _)| is_pending(output));
    let pending_destinations = BTreeSet::from_iter(pending.map(|(_, exit)| exit.destination));
    let mut report = signer.describe_submission(transfer_id, receipt, outputs);
    for index in unknown_indexes {
        report["outputs"][index]["waiting_for"] = json!(
            "unknown: its status could not be read, and its destination may have credited it"
        );
    }
    let Err(error) = result else {
        let Some(first) = returns.first() else { return Ok(report) };
        let note = format!(
            "{} of {output_count} outputs were returned; to pay those again, use a new --id",
            returns.len()
        );
        let failure = Failure::from(ApiError::from_return(first.clone()));
        return Err(failure.with_partial_report(report).with_note(note));
    };
    let mut failure = Failure::from(error).into_retriable().with_partial_report(report);
    let client = signer.client.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
    let registry = client.fetch_latest_registry().await.unwrap_or(registry);
    for destination in pending_destinations.into_iter().filter(|it| client.is_chain_paused(*it)) {
        let state = if registry.is_chain_closed(destination) { "closed" } else { "paused" };
        failure = failure.with_note(format!("the operator has {state} chain {destination}"));
    }
    Err(failure.with_note(format!(
        "the sender is debited and the exits stay claimable, so do not repeat the command except \
         with --id {transfer_id}"
    )))
}

/// Returns `None` if a destination does not answer, or the server is behind or omits one of `exits`.
async fn fetch_outputs(
    signer: &Signer,
    transfer_id: TransferId,
    exits: &[Exit],
) -> Option<Vec<OutputStatus>> {
    let client = signer.client.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
    match client.get_transfer_status(signer.build_query(transfer_id)).await {
        Ok(TransferStatus::Certified { receipt, outputs }) if receipt.get_exits() == exits => {
            Some(outputs)
        }
        _ => None,
    }
}

/// Returns the statuses that follow from `receipt` alone.
fn list_proven_outputs(client: &Client, receipt: &OperationReceipt) -> Vec<OutputStatus> {
    let (registry, inclusion) = (client.get_registry(), &receipt.certificate.inclusion);
    let waits =
        receipt.get_exits().iter().map(|exit| match registry.lacks_replicas(exit.destination) {
            true => ClaimWait::ExternalDestination,
            false => ClaimWait::new(exit, inclusion.is_over_quota, None),
        });
    waits.map(OutputStatus::ExitCertified).collect()
}

fn is_pending(output: &OutputStatus) -> bool {
    !output.is_external() && !output.get_stage().is_resolved()
}

/// Settles each output that is not external, independently of the others. Unless `outputs` are
/// what the destinations have reported, no relayer may be delivering them, so it claims them all.
async fn settle_outputs(
    signer: &Signer,
    transfer_id: TransferId,
    receipt: &OperationReceipt,
    outputs: &mut [OutputStatus],
    is_reported: bool,
) -> Result<(), ApiError> {
    let (client, latest) = (&signer.client, &watch::Sender::new(outputs.to_vec()));
    // A destination may change its policy during the wait.
    let poll_statuses = async {
        loop {
            tokio::time::sleep(STATUS_INTERVAL).await;
            if let Some(outputs) = fetch_outputs(signer, transfer_id, receipt.get_exits()).await {
                latest.send_replace(outputs);
            }
        }
    };
    let pending = outputs
        .iter_mut()
        .zip(receipt.get_exits())
        .enumerate()
        .filter(|(_, (output, _))| is_pending(output));
    let settlements = pending.map(|(index, (output, exit))| async move {
        let wait_for_hold = async {
            let mut statuses = latest.subscribe();
            statuses
                .wait_for(|outputs| outputs[index].needs_own_claim() || !is_reported)
                .await
                .ok();
        };
        let result = tokio::select! {
            biased;
            () = wait_for_hold => client.claim_output(receipt, index).await,
            result = client.wait_for_credit(exit) => result,
        };
        *output = latest.borrow()[index].clone();
        if !output.get_stage().is_resolved() {
            *output = OutputStatus::from_claim(result)?;
        }
        Ok(())
    });
    tokio::select! {
        results = join_all(settlements) => results.into_iter().collect(),
        result = poll_statuses => result,
    }
}
