//! A chain that takes part in a Buttonwood network with only the protocol crate and the SDK.
//! `docs/chain-operator.md` shows how to admit and run it.

mod chain;
mod journal;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use buttonwood_client::{Client, ClientSettings};
use buttonwood_protocol::{
    Address, Amount, ChainId, ClaimBundle, ClaimMode, NetworkId, Payment, PaymentTerms, SecretKey,
    TokenId, TransferId, Withdrawal, decode, encode,
};
use clap::{Parser, Subcommand};
use hex::FromHex;

use crate::chain::Chain;
use crate::journal::Journal;

/// Well within the network's deadline of 10 s.
const EPOCH_INTERVAL: Duration = Duration::from_secs(1);

/// A chain with one account. Its commands may run at the same time.
#[derive(Parser)]
struct Arguments {
    /// A gateway; repeat it for fallbacks
    #[arg(long, required = true, env = "BUTTONWOOD_URL", value_delimiter = ',')]
    url: Vec<String>,
    #[arg(long, env = "BUTTONWOOD_NETWORK")]
    network: NetworkId,
    #[arg(long, env = "BUTTONWOOD_CHAIN")]
    chain: ChainId,
    /// The chain's key, from `buttonwood member request`
    #[arg(long)]
    key_file: PathBuf,
    #[arg(long)]
    data_directory: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Credit incoming exits, in one epoch a second, until an error
    Run,
    /// Credit incoming exits once, and print the balance of a token in base units
    Balance { token: TokenId },
    /// Pay a wallet on another chain, and write the proof for `buttonwood claim`; safe to repeat
    Withdraw {
        /// 32 hexadecimal digits
        #[arg(long)]
        id: TransferId,
        #[arg(long)]
        destination: ChainId,
        #[arg(long)]
        to: Address,
        #[arg(long)]
        token: TokenId,
        #[arg(long)]
        base_units: Amount,
        #[arg(long)]
        output_file: PathBuf,
    },
}

/// Fails if `path` holds anything but a proof, such as the chain's key or a record of its journal.
fn check_output_file(path: &Path) -> Result<()> {
    if path.is_file() {
        let text =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let is_proof =
            hex::decode(text.trim_ascii()).is_ok_and(|bytes| decode::<ClaimBundle>(&bytes).is_ok());
        ensure!(
            text.is_empty() || is_proof,
            "--output-file {} exists and holds no proof; choose another path",
            path.display()
        );
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let Arguments { url, network, chain, key_file, data_directory, command } = Arguments::parse();
    let describe_key = || format!("cannot read the key in {}", key_file.display());
    let seed = std::fs::read_to_string(&key_file).with_context(describe_key)?;
    let seed = FromHex::from_hex(seed.trim_start_matches('\u{feff}').trim());
    let key = SecretKey::from_seed(seed.with_context(describe_key)?);
    let api_key = std::env::var("BUTTONWOOD_API_KEY").ok().map(|key| key.parse()).transpose()?;
    let settings =
        ClientSettings { expected_network: Some(network), api_key, ..ClientSettings::default() };
    let client = Client::connect(&url, settings).await?;
    let mut chain = Chain::new(client, chain, key, Journal::open(&data_directory)?)?;
    match command {
        Command::Run => loop {
            chain.credit_incoming_exits().await?;
            tokio::time::sleep(EPOCH_INTERVAL).await;
        },
        Command::Balance { token } => {
            chain.credit_incoming_exits().await?;
            println!("{}", chain.get_balance(token)?);
        }
        Command::Withdraw { id, destination, to, token, base_units, output_file } => {
            check_output_file(&output_file)?;
            let payment = Payment {
                sender: Address([0; 20]),
                recipient: to,
                token,
                amount: base_units,
                transfer_id: id,
                // No relayer can reach this chain.
                claim_mode: ClaimMode::Manual,
                reference: None,
                terms: PaymentTerms::Final,
            };
            let proof = chain.withdraw(Withdrawal { destination, payment }).await?;
            std::fs::write(&output_file, hex::encode(encode(&proof)) + "\n")
                .with_context(|| format!("cannot write {}", output_file.display()))?;
        }
    }
    Ok(())
}
