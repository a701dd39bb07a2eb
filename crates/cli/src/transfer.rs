//! `transfer`: pays wallets on the same chain or on others, and waits for settlement.

use buttonwood_client::{
    ApiError, ClaimWait, DESTINATION_TIMEOUT, ErrorCode, OutputStatus, RetryPolicy, TransferStatus,
};
use buttonwood_input::{parse_amount, parse_token, refuse_value};
use buttonwood_protocol::{
    Action, Address, ChainId, ClaimMode, OperationReceipt, Output, Registry, TransferId,
};
use clap::{ArgGroup, Args};
use serde_json::{Value, json};

use crate::arguments::{GlobalOptions, parse_address};
use crate::failure::Failure;
use crate::payout::{PayoutArguments, run_payout};
use crate::signer::{Signer, SignerArguments};
use crate::views::add_amount;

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
    /// Leave the exits for `claim`, even if a destination refuses them now; return once certified
    #[arg(long, conflicts_with = "file")]
    manual: bool,
    /// Return once the exits are certified, without waiting for their credits
    #[arg(long)]
    pub no_wait: bool,
    #[command(flatten)]
    pub payout: PayoutArguments,
}

impl TransferArguments {
    fn build_action(&self, chain: ChainId, registry: &Registry) -> Result<Action, ApiError> {
        let claim_mode = if self.manual { ClaimMode::Manual } else { ClaimMode::Automatic };
        let build_output = |destination, recipient, token: &str, amount: &str| {
            let token = parse_token(token, registry)?;
            let amount = parse_amount(amount, token, registry)?;
            Ok(Output { destination, recipient, token, amount, claim_mode })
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
            _ if self.manual => {
                let message = "--manual needs a --destination other than --chain";
                Err(ApiError::new(ErrorCode::InvalidArgument, message))
            }
            Output { token, amount, .. } => Ok(Action::Transfer { recipient, token, amount }),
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
    let registry = signer.client.get_registry();
    let action = arguments.build_action(signer.chain, &registry)?;
    let (transfer_id, receipt) = signer.submit_action(arguments.signer.id, action.clone()).await?;
    if let Action::Transfer { recipient, token, amount } = action {
        let mut report = signer.describe_submission(transfer_id, receipt, Vec::new());
        report["recipient"] = json!(recipient.to_string());
        return Ok(add_amount(report, token, amount, &registry));
    }
    let should_settle = !arguments.manual && !arguments.no_wait;
    match follow_outputs(&signer, transfer_id, &receipt, should_settle).await {
        Ok(outputs) => Ok(signer.describe_submission(transfer_id, receipt, outputs)),
        Err(error) => Err(Failure::from(error).with_note(format!(
            "the sender is debited and the exits stay claimable, so do not repeat the command \
             except with --id {transfer_id}"
        ))),
    }
}

/// Returns the status of each output: at once, or with `should_settle` when all are credited.
async fn follow_outputs(
    signer: &Signer,
    transfer_id: TransferId,
    receipt: &OperationReceipt,
    should_settle: bool,
) -> Result<Vec<OutputStatus>, ApiError> {
    let (client, is_over_quota) = (&signer.client, receipt.certificate.inclusion.is_over_quota);
    let query = signer.build_query(transfer_id);
    let status = if should_settle {
        Some(client.get_transfer_status(query).await?)
    } else {
        let client = client.with_retry_policy(RetryPolicy::from_deadline(DESTINATION_TIMEOUT));
        client.get_transfer_status(query).await.ok()
    };
    let outputs =
        match status {
            Some(TransferStatus::Certified { outputs, .. }) => outputs,
            // The receipt proves more than a server that is behind, or a destination that is down.
            _ => Vec::from_iter(receipt.get_exits().iter().map(|exit| {
                OutputStatus::ExitCertified(ClaimWait::new(exit, is_over_quota, None))
            })),
        };
    if !should_settle {
        return Ok(outputs);
    }
    for (index, _) in outputs.iter().enumerate().filter(|(_, output)| output.needs_own_claim()) {
        client.claim_output(receipt, index).await?;
    }
    if outputs.iter().any(OutputStatus::is_external) {
        return Ok(outputs);
    }
    Ok(client.wait_for_settlement(receipt).await?.into_iter().map(OutputStatus::Settled).collect())
}
