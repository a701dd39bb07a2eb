//! The commands that sign and submit a wallet operation: `withdraw`, `transfer` and `token`.

use buttonwood_client::{
    ApiError, ClaimWait, Client, DEFAULT_OPERATION_LIFETIME, OutputStatus, TransferStatus, Wallet,
    generate_transfer_id,
};
use buttonwood_protocol::{
    Action, ClaimMode, Operation, OperationReceipt, Output, SignedOperation, TokenOperation,
};
use serde_json::Value;

use crate::arguments::{SignerArguments, TokenCommand, TransferArguments, WithdrawArguments};
use crate::failure::Failure;
use crate::output::print_notice;
use crate::queries::describe_transfer;
use crate::wallet::read_wallet;

struct Submission {
    signed: SignedOperation,
    receipt: OperationReceipt,
}

impl Submission {
    fn describe(self, outputs: Vec<OutputStatus>) -> Value {
        let status = TransferStatus::Certified { receipt: self.receipt, outputs };
        describe_transfer(&(&self.signed).into(), &status)
    }
}

async fn submit_action(
    client: &Client,
    signer: &SignerArguments,
    build_action: impl FnOnce(&Wallet) -> Action,
) -> Result<Submission, Failure> {
    let wallet = read_wallet(&signer.key)?;
    let transfer_id = signer.id.unwrap_or_else(generate_transfer_id);
    let valid_until_ms = client.compute_valid_until_ms(DEFAULT_OPERATION_LIFETIME).await?;
    let action = build_action(&wallet);
    let operation = Operation { chain: signer.chain, transfer_id, valid_until_ms, action };
    let signed = wallet.sign_operation(client.get_network_id(), operation);
    print_notice(&format!("sending; if interrupted, repeat the command with --id {transfer_id}"));
    match client.submit(signed.clone()).await {
        Ok(receipt) => Ok(Submission { signed, receipt }),
        Err(error) if error.is_retriable() => Err(Failure::from(error).with_note(format!(
            "the outcome is unknown: repeat the command with --id {transfer_id}"
        ))),
        Err(error) => Err(error.into()),
    }
}

pub async fn withdraw(client: &Client, arguments: WithdrawArguments) -> Result<Value, Failure> {
    let WithdrawArguments { signer, destination, to, token, amount, output, manual, no_wait } =
        arguments;
    let claim_mode = if manual { ClaimMode::Manual } else { ClaimMode::Automatic };
    let outputs = match (destination, to, token, amount) {
        (Some(destination), Some(recipient), Some(token), Some(amount)) => {
            vec![Output { destination, recipient, token, amount, claim_mode }]
        }
        _ => output.into_iter().map(|output| Output { claim_mode, ..output }).collect(),
    };
    let submission = submit_action(client, &signer, |_| Action::Withdraw { outputs }).await?;
    match follow_outputs(client, &submission, !manual && !no_wait).await {
        Ok(outputs) => Ok(submission.describe(outputs)),
        Err(error) => Err(Failure::from(error).with_note(format!(
            "the sender is debited and the exits stay claimable, so do not withdraw again except \
             with --id {}",
            submission.signed.operation.transfer_id
        ))),
    }
}

/// Returns the status of each output: at once, or with `should_settle` when all are credited.
async fn follow_outputs(
    client: &Client,
    Submission { signed, receipt }: &Submission,
    should_settle: bool,
) -> Result<Vec<OutputStatus>, ApiError> {
    let is_over_quota = receipt.certificate.inclusion.is_over_quota;
    let assume_wait = |claim_mode| match claim_mode {
        ClaimMode::Manual => ClaimWait::ManualClaim,
        ClaimMode::Automatic if is_over_quota => ClaimWait::OverQuota,
        ClaimMode::Automatic => ClaimWait::AutomaticDelivery,
    };
    let outputs = match client.get_transfer_status(signed.into()).await? {
        TransferStatus::Certified { outputs, .. } => outputs,
        // The receipt proves more than a server that is behind can report.
        _ => Vec::from_iter(
            receipt
                .get_exits()
                .iter()
                .map(|exit| OutputStatus::ExitCertified(assume_wait(exit.payment.claim_mode))),
        ),
    };
    if !should_settle {
        return Ok(outputs);
    }
    // No relayer will deliver these. A claim either settles one or says why it is refused.
    for (index, output) in outputs.iter().enumerate() {
        if let OutputStatus::ExitCertified(ClaimWait::OverQuota | ClaimWait::DestinationPolicy(_)) =
            output
        {
            client.claim_output(receipt, index).await?;
        }
    }
    Ok(client.wait_for_settlement(receipt).await?.into_iter().map(OutputStatus::Settled).collect())
}

pub async fn transfer(client: &Client, arguments: TransferArguments) -> Result<Value, Failure> {
    let TransferArguments { signer, to: recipient, token, amount } = arguments;
    let action = Action::Transfer { recipient, token, amount };
    Ok(submit_action(client, &signer, |_| action).await?.describe(Vec::new()))
}

pub async fn issue_token(client: &Client, command: TokenCommand) -> Result<Value, Failure> {
    let (TokenCommand::Create { issuance, .. } | TokenCommand::Mint(issuance)) = &command;
    let (index, amount) = (issuance.index, issuance.amount);
    let operation = match command {
        TokenCommand::Create { cap, .. } => {
            TokenOperation::Create { index, amount, cap: cap.unwrap_or(amount) }
        }
        TokenCommand::Mint(_) => TokenOperation::Mint { index, amount },
    };
    let build_action = |wallet: &Wallet| Action::Issue {
        recipient: issuance.to.unwrap_or(wallet.get_address()),
        operation,
    };
    let mut report =
        submit_action(client, &issuance.signer, build_action).await?.describe(Vec::new());
    report["token"] = format!("{}:{index}", issuance.signer.chain).into();
    Ok(report)
}
