//! The commands that sign and submit a wallet operation: `withdraw`, `transfer` and `token`.

use std::path::PathBuf;

use buttonwood_client::{
    ApiError, ClaimWait, Client, DEFAULT_OPERATION_LIFETIME, ErrorCode, OutputStatus,
    TransferStatus, Wallet, generate_transfer_id,
};
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimMode, Operation, OperationReceipt, Output,
    SignedOperation, TokenId, TokenOperation, TransferId,
};
use clap::{Args, Subcommand};
use serde_json::Value;

use crate::arguments::{GlobalOptions, parse_address};
use crate::connection::connect;
use crate::failure::Failure;
use crate::output::print_notice;
use crate::queries::describe_transfer;
use crate::wallet::read_wallet;

#[derive(Subcommand)]
pub enum OperationCommand {
    /// Pay wallets on other chains, and wait until they are credited
    Withdraw(WithdrawArguments),
    /// Pay a wallet on the same chain
    Transfer(TransferArguments),
    /// Create or mint a token, as its chain's token authority
    #[command(subcommand)]
    Token(TokenCommand),
}

#[derive(Args)]
pub struct SignerArguments {
    /// The key file of the wallet that signs
    #[arg(long, env = "BUTTONWOOD_KEY", value_name = "FILE")]
    pub key: PathBuf,
    /// The chain that executes the operation
    #[arg(long)]
    pub chain: ChainId,
    /// 32 hexadecimal digits; the same id and contents never execute twice [default: random]
    #[arg(long)]
    pub id: Option<TransferId>,
}

#[derive(Args)]
pub struct WithdrawArguments {
    #[command(flatten)]
    pub signer: SignerArguments,
    /// The recipient's chain
    #[arg(long, required_unless_present = "output", requires_all = ["to", "token", "amount"])]
    pub destination: Option<ChainId>,
    #[arg(long, requires = "destination", value_name = "ADDRESS", value_parser = parse_address)]
    pub to: Option<Address>,
    /// ISSUER:INDEX
    #[arg(long, requires = "destination")]
    pub token: Option<TokenId>,
    #[arg(long, requires = "destination")]
    pub amount: Option<Amount>,
    /// One of several payments, which execute all or none; repeat it for each
    #[arg(long, conflicts_with = "destination", value_parser = parse_output)]
    #[arg(value_name = "DESTINATION,ADDRESS,TOKEN,AMOUNT")]
    pub output: Vec<Output>,
    /// Leave the exits for `claim`, and return once they are certified
    #[arg(long)]
    pub manual: bool,
    /// Return once the exits are certified, without waiting for their credits
    #[arg(long)]
    pub no_wait: bool,
}

#[derive(Args)]
pub struct TransferArguments {
    #[command(flatten)]
    pub signer: SignerArguments,
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub to: Address,
    /// ISSUER:INDEX
    #[arg(long)]
    pub token: TokenId,
    #[arg(long)]
    pub amount: Amount,
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create the token CHAIN:INDEX with an initial supply
    Create {
        #[command(flatten)]
        issuance: IssuanceArguments,
        /// The most that can ever be issued [default: the amount]
        #[arg(long)]
        cap: Option<Amount>,
    },
    /// Issue more of the token CHAIN:INDEX, up to its cap
    Mint(IssuanceArguments),
}

#[derive(Args)]
pub struct IssuanceArguments {
    #[command(flatten)]
    pub signer: SignerArguments,
    /// The token's index among its chain's tokens
    #[arg(long)]
    pub index: u32,
    #[arg(long)]
    pub amount: Amount,
    /// The wallet that receives the amount [default: the signer]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    pub to: Option<Address>,
}

fn parse_output(text: &str) -> Result<Output, ApiError> {
    let [destination, recipient, token, amount] = Vec::from_iter(text.split(','))[..] else {
        let message = "expected 4 comma-separated fields: DESTINATION,ADDRESS,TOKEN,AMOUNT";
        return Err(ApiError::new(ErrorCode::InvalidArgument, message));
    };
    Ok(Output {
        destination: destination.parse()?,
        recipient: parse_address(recipient)?,
        token: token.parse()?,
        amount: amount.parse()?,
        claim_mode: ClaimMode::Automatic,
    })
}

pub async fn run_command(
    command: OperationCommand,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let client = &connect(options).await?;
    match command {
        OperationCommand::Withdraw(arguments) => withdraw(client, arguments).await,
        OperationCommand::Transfer(arguments) => transfer(client, arguments).await,
        OperationCommand::Token(command) => issue_token(client, command).await,
    }
}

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
