//! `token`: lists, creates and mints tokens.

use buttonwood_input::parse_amount;
use buttonwood_protocol::{Action, Address, ChainId, TokenId, TokenOperation};
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::arguments::{GlobalOptions, parse_address};
use crate::chain_rules::{set_token_authority, show_rules};
use crate::connection::{confirm_registry, connect};
use crate::failure::Failure;
use crate::signer::{Signer, SignerArguments};
use crate::views::{add_amount, describe_listings};

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Print the listed tokens, with their symbols and decimals
    List,
    /// Create the token CHAIN:INDEX with an initial supply, as its chain's token authority
    Create {
        #[command(flatten)]
        issuance: IssuanceArguments,
        /// The most that can ever be issued [default: the amount]
        #[arg(long)]
        cap: Option<String>,
    },
    /// Issue more of the token CHAIN:INDEX, up to its cap
    Mint(IssuanceArguments),
    /// Print a chain's token authority, and its outflow limits with what each allows now
    Rules {
        #[arg(long, env = "BUTTONWOOD_CHAIN")]
        chain: ChainId,
    },
    /// Pass a chain's token authority to another wallet, as the current one
    SetAuthority {
        #[command(flatten)]
        signer: SignerArguments,
        #[arg(value_name = "ADDRESS", value_parser = parse_address)]
        authority: Address,
    },
}

#[derive(Args)]
pub struct IssuanceArguments {
    #[command(flatten)]
    signer: SignerArguments,
    /// The token's index among its chain's tokens
    #[arg(long)]
    index: u32,
    /// In base units, such as 500base; once the token is listed, also in tokens, such as 12.5
    #[arg(long)]
    amount: String,
    /// The wallet that receives the amount [default: the signer]
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    to: Option<Address>,
}

pub async fn run_command(command: TokenCommand, options: &GlobalOptions) -> Result<Value, Failure> {
    let (issuance, cap) = match &command {
        TokenCommand::List => {
            let client = connect(options).await?;
            let result = confirm_registry(&client).await;
            let report = json!({ "tokens": describe_listings(&client.get_registry()) });
            return match result {
                Ok(_) => Ok(report),
                Err(failure) => Err(failure.with_partial_report(report)),
            };
        }
        TokenCommand::Create { issuance, cap } => {
            (issuance, Some(cap.as_ref().unwrap_or(&issuance.amount)))
        }
        TokenCommand::Mint(issuance) => (issuance, None),
        TokenCommand::Rules { chain } => return show_rules(*chain, options).await,
        TokenCommand::SetAuthority { signer, authority } => {
            return set_token_authority(signer, *authority, options).await;
        }
    };
    let signer = Signer::open(&issuance.signer, options).await?;
    let (registry, index) = (signer.client.get_registry(), issuance.index);
    let token = TokenId { issuer: signer.chain, index };
    let amount = parse_amount(&issuance.amount, token, &registry)?;
    let operation = match cap {
        Some(cap) => {
            TokenOperation::Create { index, amount, cap: parse_amount(cap, token, &registry)? }
        }
        None => TokenOperation::Mint { index, amount },
    };
    let recipient = issuance.to.unwrap_or(signer.wallet.get_address());
    let action = Action::Issue { recipient, operation };
    let add_details = |mut report: Value| {
        report["recipient"] = json!(recipient.to_string());
        add_amount(report, token, amount, &registry)
    };
    signer.run_local_action(&issuance.signer, action, add_details).await
}
