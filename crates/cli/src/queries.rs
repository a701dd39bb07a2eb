//! `transfer-status`, `balance`, `certificate` and `witness`.

use std::path::{Path, PathBuf};

use buttonwood_client::listings::PageRequest;
use buttonwood_client::messages::chain::{Balances, MAX_BATCH_WALLETS};
use buttonwood_client::messages::listing::MAX_PAGE_ITEMS;
use buttonwood_client::{ApiError, Client, ErrorCode, TransferQuery};
use buttonwood_input::parse_token;
use buttonwood_protocol::{Address, Amount, ChainId, Height, LedgerBatch, TransferId, encode};
use clap::{Args, Subcommand};
use serde_json::{Value, json};

use crate::arguments::{GlobalOptions, parse_address, parse_transfer_id};
use crate::connection::{confirm_registry, connect};
use crate::failure::Failure;
use crate::output::{print_notice, write_file};
use crate::views::{add_amount, describe_certificate, describe_transfer};

#[derive(Subcommand)]
pub enum QueryCommand {
    /// Print how far a transfer is, and what it waits for
    TransferStatus(TransferStatusArguments),
    /// Print the certified balances of wallets, as their chain has signed them
    Balance {
        #[arg(long)]
        chain: ChainId,
        #[arg(required = true, value_name = "ADDRESS", value_parser = parse_address)]
        addresses: Vec<Address>,
        /// Only this token, as a symbol or ISSUER:INDEX
        #[arg(long)]
        token: Option<String>,
    },
    /// Print a verified certificate
    Certificate {
        #[arg(long)]
        chain: ChainId,
        /// [default: the latest]
        #[arg(long)]
        height: Option<Height>,
    },
    /// Fetch a certified epoch's witness
    Witness {
        #[arg(long)]
        chain: ChainId,
        #[arg(long)]
        height: Height,
        /// Write the binary witness here, instead of printing it in hexadecimal
        #[arg(long)]
        output_file: Option<PathBuf>,
    },
}

#[derive(Args)]
pub struct TransferStatusArguments {
    /// The chain to which the operation was sent
    #[arg(long)]
    chain: ChainId,
    #[arg(long, value_name = "ADDRESS", value_parser = parse_address)]
    sender: Address,
    #[arg(long, value_parser = parse_transfer_id)]
    id: TransferId,
    /// The operation's expiry; without it, an expired operation is reported as unknown
    #[arg(long)]
    valid_until_ms: Option<u64>,
}

pub async fn run_command(command: QueryCommand, options: &GlobalOptions) -> Result<Value, Failure> {
    let client = &connect(options).await?;
    match command {
        QueryCommand::TransferStatus(arguments) => get_transfer_status(client, arguments).await,
        QueryCommand::Balance { chain, addresses, token } => {
            get_balances(client, chain, &addresses, token).await
        }
        QueryCommand::Certificate { chain, height } => get_certificate(client, chain, height).await,
        QueryCommand::Witness { chain, height, output_file } => {
            get_witness(client, chain, height, output_file.as_deref()).await
        }
    }
}

async fn get_transfer_status(
    client: &Client,
    arguments: TransferStatusArguments,
) -> Result<Value, Failure> {
    let TransferStatusArguments { chain: source, sender, id: transfer_id, valid_until_ms } =
        arguments;
    let query = TransferQuery { source, sender, transfer_id, valid_until_ms };
    Ok(describe_transfer(&query, &client.get_transfer_status(query).await?, &client.get_registry()))
}

async fn get_balances(
    client: &Client,
    chain: ChainId,
    addresses: &[Address],
    token: Option<String>,
) -> Result<Value, Failure> {
    if token.as_ref().is_some_and(|text| parse_token(text, &client.get_registry()).is_err()) {
        confirm_registry(client).await?;
    }
    let registry = &client.get_registry();
    let token = token.map(|text| parse_token(&text, registry)).transpose()?;
    let may_page = token.is_none() && addresses.len() <= MAX_BATCH_WALLETS;
    let balances = match client.get_signed_balances(chain, addresses, token).await {
        Err(error) if error.code == ErrorCode::RequestTooLarge && may_page => {
            print_notice("the balances exceed one reply, so the chain has not signed them");
            collect_balance_pages(client, chain, addresses).await?
        }
        result => result?,
    };
    let rows = addresses.iter().zip(balances.wallets).flat_map(|(address, mut holdings)| {
        if holdings.is_empty() {
            holdings.extend(token.map(|token| (token, Amount::ZERO)));
        }
        holdings.into_iter().map(move |(token, amount)| {
            add_amount(json!({ "address": address.to_string() }), token, amount, registry)
        })
    });
    Ok(json!({ "chain": chain.0, "height": balances.height.0, "balances": Vec::from_iter(rows) }))
}

/// For more balances than one reply holds. It fails if an epoch between two pages may have changed one.
async fn collect_balance_pages(
    client: &Client,
    chain: ChainId,
    addresses: &[Address],
) -> Result<Balances, Failure> {
    let mut balances = Balances { height: Height(0), wallets: vec![Vec::new(); addresses.len()] };
    let mut last_height = None;
    for (address, holdings) in addresses.iter().zip(&mut balances.wallets) {
        let mut next = Some(PageRequest { size: Some(MAX_PAGE_ITEMS as u32), token: None });
        while let Some(request) = next {
            let (page, height) = client.list_balances(chain, *address, &request).await?;
            let previous_height = last_height.replace(height).unwrap_or(height);
            if !has_only_empty_epochs(client, chain, previous_height, height).await? {
                let message = format!(
                    "the balances exceed one reply, and chain {chain} reached height {height} \
                     between their pages; pass fewer addresses, or --token"
                );
                return Err(ApiError::new(ErrorCode::RequestTooLarge, message).into());
            }
            holdings.extend(page.items);
            (next, balances.height) = (page.next, height);
        }
    }
    Ok(balances)
}

/// Returns whether `end` follows `start` through epochs without an operation or a credit, such as an
/// idle chain seals every few seconds.
async fn has_only_empty_epochs(
    client: &Client,
    chain: ChainId,
    start: Height,
    end: Height,
) -> Result<bool, ApiError> {
    let empty_hash = LedgerBatch::new(&[], 0).compute_ledger_hash();
    for height in (start.next().0..=end.0).map(Height) {
        let header = &client.get_certificate(chain, Some(height)).await?.header;
        if header.claim_count > 0 || header.ledger_hash != empty_hash {
            return Ok(false);
        }
    }
    Ok(start <= end)
}

async fn get_certificate(
    client: &Client,
    chain: ChainId,
    mut height: Option<Height>,
) -> Result<Value, Failure> {
    // A paused chain's latest epoch has no certificate.
    if height.is_none() && client.is_chain_paused(chain) {
        let header = client.fetch_certified_header(chain).await?;
        height = header.map(|header| header.height).filter(|height| *height > Height(0));
    }
    let certificate = client.get_certificate(chain, height).await?;
    let mut report = describe_certificate(&certificate);
    report["certificate"] = hex::encode(encode(&*certificate)).into();
    Ok(report)
}

async fn get_witness(
    client: &Client,
    chain: ChainId,
    height: Height,
    output_file: Option<&Path>,
) -> Result<Value, Failure> {
    let (certificate, witness) = client.get_witness(chain, height).await?;
    let bytes = encode(&witness);
    if let Some(path) = output_file {
        write_file(path, &bytes)?;
    }
    Ok(json!({
        "chain": chain.0,
        "height": height.0,
        "header_hash": hex::encode(certificate.header.compute_hash()),
        "exit_count": certificate.header.exit_count,
        "claim_count": certificate.header.claim_count,
        "witness_bytes": bytes.len(),
        "witness": output_file.is_none().then(|| hex::encode(&bytes)),
    }))
}
