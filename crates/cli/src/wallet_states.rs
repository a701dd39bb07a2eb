//! `wallet-state`: shows and sets which wallets of a chain are open or blocked.

use buttonwood_protocol::{Action, Address, ChainId, WalletState};
use clap::{ArgAction, Subcommand, ValueEnum};
use serde_json::{Value, json};

use crate::arguments::{GlobalOptions, parse_address};
use crate::connection::connect;
use crate::failure::Failure;
use crate::signer::{Signer, SignerArguments};

#[derive(Subcommand)]
pub enum WalletStateCommand {
    /// Print whether the chain requires open wallets, and the state of each ADDRESS
    Show {
        #[arg(long, env = "BUTTONWOOD_CHAIN")]
        chain: ChainId,
        #[arg(value_name = "ADDRESS", value_parser = parse_address)]
        wallets: Vec<Address>,
    },
    /// Open or block a wallet, as the chain's token authority
    Set {
        #[command(flatten)]
        signer: SignerArguments,
        #[arg(value_name = "ADDRESS", value_parser = parse_address)]
        wallet: Address,
        state: StateName,
    },
    /// Decide whether only open wallets receive local transfers and returnable payments, as the chain's
    /// token authority
    RequireOpen {
        #[command(flatten)]
        signer: SignerArguments,
        #[arg(value_name = "true|false", action = ArgAction::Set, hide_possible_values = true)]
        is_required: bool,
    },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum StateName {
    /// As every wallet starts
    Unopened,
    Open,
    /// It sends nothing, and receives neither local transfers nor returnable payments
    Blocked,
}

pub async fn run_command(
    command: WalletStateCommand,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let (arguments, action, change) = match command {
        WalletStateCommand::Show { chain, wallets } => {
            return show_states(chain, &wallets, options).await;
        }
        WalletStateCommand::Set { signer, wallet, state } => {
            let state = match state {
                StateName::Unopened => WalletState::Unopened,
                StateName::Open => WalletState::Open,
                StateName::Blocked => WalletState::Blocked,
            };
            (signer, Action::SetWallet { wallet, state }, describe_state(wallet, state))
        }
        WalletStateCommand::RequireOpen { signer, is_required } => {
            let change = json!({ "requires_open_wallets": is_required });
            (signer, Action::RequireOpenWallets { is_required }, change)
        }
    };
    let signer = Signer::open(&arguments, options).await?;
    let add_details = |mut report: Value| {
        report["change"] = change;
        report
    };
    signer.run_local_action(&arguments, action, add_details).await
}

fn describe_state(wallet: Address, state: WalletState) -> Value {
    json!({ "wallet": wallet.to_string(), "state": state.get_name() })
}

async fn show_states(
    chain: ChainId,
    wallets: &[Address],
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let reply = connect(options).await?.get_wallet_states(chain, wallets).await?;
    let states = wallets.iter().zip(reply.states).map(|(wallet, it)| describe_state(*wallet, it));
    Ok(json!({
        "chain": chain.0,
        "requires_open_wallets": reply.requires_open_wallets,
        "wallets": Vec::from_iter(states),
    }))
}
