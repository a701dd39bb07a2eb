//! `history`, `unclaimed`, `find-transfer` and `find-wallet`: the commands that read pages.

use buttonwood_client::listings::{
    EntryKind, HistoryEntry, HistoryQuery, MAX_PAGE_ITEMS, Order, Page, PageRequest, TransferMatch,
    UnclaimedQuery, UnclaimedTransfer, WalletRole,
};
use buttonwood_client::{ApiError, ClaimWait, Client, ErrorCode, RetryPolicy, TransferQuery};
use buttonwood_protocol::{Address, ChainId, Reference, Registry, TransferId};
use clap::{Args, Subcommand, ValueEnum, value_parser};
use futures::StreamExt;
use serde_json::{Value, json};

use crate::arguments::{GlobalOptions, parse_address, parse_transfer_id};
use crate::connection::connect;
use crate::failure::Failure;
use crate::output::{format_precise_time, print_notice};
use crate::views::{add_amount, add_terms, describe_transfer, get_kind_name};

/// A report is built in memory.
const MAX_LIMIT: i64 = 100_000;
const MAX_CONCURRENT_STATUSES: usize = 32;

#[derive(Subcommand)]
pub enum ListingCommand {
    /// Print what a wallet has sent, received and minted on a chain, newest first
    History {
        #[command(flatten)]
        wallet: WalletArguments,
        /// Only entries of these kinds
        #[arg(long = "kind", value_delimiter = ',', value_name = "KIND")]
        kinds: Vec<Kind>,
        /// Only entries with exactly this reference. Anyone can send any reference
        #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
        reference: Option<Reference>,
        #[arg(long)]
        oldest_first: bool,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Print a wallet's transfers that are not claimed yet, and what each waits for
    Unclaimed {
        #[command(flatten)]
        wallet: WalletArguments,
        /// Whether the wallet sent the transfers, or is to receive them
        #[arg(long, default_value = "recipient")]
        role: Role,
        /// Only transfers whose other end is this chain
        #[arg(long, value_name = "CHAIN")]
        other_chain: Option<ChainId>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Print the status of every transfer with this id, whoever sent it
    FindTransfer {
        #[arg(value_parser = parse_transfer_id)]
        id: TransferId,
        /// Only transfers that were sent on this chain
        #[arg(long)]
        chain: Option<ChainId>,
        #[command(flatten)]
        page: PageArguments,
    },
    /// Print the chains on which a wallet has a balance or a history
    FindWallet {
        #[arg(value_parser = parse_address)]
        address: Address,
    },
}

#[derive(Args)]
pub struct WalletArguments {
    /// The wallet's chain
    #[arg(long)]
    chain: ChainId,
    #[arg(value_parser = parse_address)]
    address: Address,
}

#[derive(Args)]
pub struct PageArguments {
    /// Print at most this many
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..=MAX_LIMIT))]
    limit: u32,
    /// Continue from the next_page_token of the same command
    #[arg(long)]
    page_token: Option<String>,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Kind {
    Sent,
    Received,
    Local,
    Mint,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Role {
    Sender,
    Recipient,
}

pub async fn run_command(
    command: ListingCommand,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let client = &connect(options).await?;
    let registry = &client.get_registry();
    let has_external_chain =
        (0..registry.get_chain_count()).any(|id| registry.lacks_replicas(ChainId(id)));
    if has_external_chain && !matches!(command, ListingCommand::History { .. }) {
        print_notice("chains that run other software are not searched");
    }
    match command {
        ListingCommand::History { wallet, kinds, reference, oldest_first, page } => {
            let kinds = kinds.into_iter().map(|kind| match kind {
                Kind::Sent => EntryKind::Sent,
                Kind::Received => EntryKind::Received,
                Kind::Local => EntryKind::Local,
                Kind::Mint => EntryKind::Mint,
            });
            let query = HistoryQuery {
                chain: wallet.chain,
                wallet: wallet.address,
                kinds: kinds.collect(),
                order: if oldest_first { Order::OldestFirst } else { Order::NewestFirst },
                reference,
            };
            let (page, error) =
                read_pages(page, async |page| client.list_history(&query, page).await).await?;
            let entries = page.items.iter().map(|entry| describe_entry(entry, registry));
            finish_report("entries", entries.collect(), &page, error, registry)
        }
        ListingCommand::Unclaimed { wallet, role, other_chain, page } => {
            let role = match role {
                Role::Sender => WalletRole::Sender,
                Role::Recipient => WalletRole::Recipient,
            };
            let query =
                UnclaimedQuery { chain: wallet.chain, wallet: wallet.address, role, other_chain };
            let read_page = async |page: &_| client.list_unclaimed_transfers(query, page).await;
            let (page, error) = read_pages(page, read_page).await?;
            let transfers =
                page.items.iter().map(|transfer| describe_unclaimed(transfer, registry));
            finish_report("transfers", transfers.collect(), &page, error, registry)
        }
        ListingCommand::FindTransfer { id, chain, page } => {
            let (page, error) =
                read_pages(page, async |page| client.find_transfers(id, chain, page).await).await?;
            let transfers = futures::stream::iter(&page.items)
                .map(|found| describe_match(client, id, found))
                .buffered(MAX_CONCURRENT_STATUSES);
            finish_report("transfers", transfers.collect().await, &page, error, registry)
        }
        ListingCommand::FindWallet { address } => {
            let all = PageArguments { limit: u32::MAX, page_token: None };
            let (page, error) =
                read_pages(all, async |page| client.find_wallet(address, page).await).await?;
            finish_report(
                "chains",
                page.items.iter().map(|chain| json!(chain.0)).collect(),
                &page,
                error,
                registry,
            )
        }
    }
}

/// Joins pages until they have `limit` items or the listing ends. It also returns the error of a
/// page after the first.
async fn read_pages<T>(
    PageArguments { limit, page_token }: PageArguments,
    read_page: impl AsyncFn(&PageRequest) -> Result<Page<T>, ApiError>,
) -> Result<(Page<T>, Option<ApiError>), ApiError> {
    let (mut has_page, mut page_error) = (false, None);
    let next = Some(PageRequest { size: None, token: page_token });
    let mut joined =
        Page { items: Vec::new(), next, unanswered_chains: Vec::new(), has_denied_chains: false };
    while let Some(request) = &mut joined.next
        && joined.items.len() < limit as usize
    {
        request.size = Some(MAX_PAGE_ITEMS.min(limit as usize - joined.items.len()) as u32);
        let page = match read_page(request).await {
            Err(error) if has_page => {
                page_error = Some(error);
                break;
            }
            result => result?,
        };
        has_page = true;
        joined.items.extend(page.items);
        joined.unanswered_chains.extend(page.unanswered_chains);
        joined.has_denied_chains |= page.has_denied_chains;
        joined.next = page.next;
    }
    joined
        .unanswered_chains
        .sort_by_key(|(chain, error)| (*chain, error.code == ErrorCode::NotFound));
    joined.unanswered_chains.dedup_by_key(|(chain, _)| *chain);
    Ok((joined, page_error))
}

/// Fails, with the items that were found, after a `page_error`, or if a chain that is not closed did
/// not answer. It also fails without an item if the API key has limited the search.
fn finish_report<T>(
    name: &str,
    items: Vec<Value>,
    page: &Page<T>,
    page_error: Option<ApiError>,
    registry: &Registry,
) -> Result<Value, Failure> {
    let next_page_token = page.next.as_ref().map(|next| &next.token);
    let mut report = json!({ name: items, "next_page_token": next_page_token });
    if !page.unanswered_chains.is_empty() {
        let chains = page.unanswered_chains.iter();
        report["unanswered_chains"] = chains
            .map(|(chain, error)| json!({ "chain": chain.0, "cause": error.message }))
            .collect();
    }
    if page.has_denied_chains {
        report["has_denied_chains"] = json!(true);
    }
    if let Some(error) = page_error {
        return Err(Failure::from(error).with_partial_report(report));
    }
    // `registry` may predate the reopening of a chain, so the server must call it closed too.
    let mut missing = page.unanswered_chains.iter().filter(|(chain, error)| {
        error.code != ErrorCode::NotFound || !registry.is_chain_closed(*chain)
    });
    let Some((_, first_error)) = missing.next() else {
        if !page.has_denied_chains || !page.items.is_empty() {
            return Ok(report);
        }
        let message = "the API key's chains have no match, and the others were not searched";
        return Err(
            Failure::from_code(ErrorCode::AccessDenied, message).with_partial_report(report)
        );
    };
    let count = 1 + missing.count();
    let message = format!("the list lacks the results of {count} chains: {}", first_error.message);
    Err(Failure::from_code(ErrorCode::Unavailable, message).with_partial_report(report))
}

fn describe_entry(entry: &HistoryEntry, registry: &Registry) -> Value {
    let view = json!({
        "booked_at": format_precise_time(entry.booked_at_ms),
        "kind": get_kind_name(entry.kind),
        "height": entry.height.0,
        "timestamp_ms": entry.timestamp_ms,
        "source": entry.source.0,
        "position": entry.exit.map(|(position, _)| position.to_string()),
        "destination": entry.destination.0,
        "sender": entry.sender.to_string(),
        "recipient": entry.recipient.to_string(),
        "transfer_id": entry.transfer_id.to_string(),
        "reference": entry.reference.as_ref().map(Reference::as_str),
        "is_self_transfer": entry.is_self_transfer(),
        "page_token": PageRequest::after_entry(entry).token,
    });
    add_terms(add_amount(view, entry.token, entry.amount, registry), entry.terms)
}

fn describe_unclaimed(transfer: &UnclaimedTransfer, registry: &Registry) -> Value {
    let payment = &transfer.payment;
    let outcome = match &transfer.wait {
        ClaimWait::Returned => "returned",
        wait if wait.is_outcome_unknown() => "unknown",
        _ => "unclaimed",
    };
    let view = json!({
        "source": transfer.source.0,
        "position": transfer.position.to_string(),
        "destination": transfer.destination.0,
        "source_height": transfer.source_height.0,
        "booked_at": format_precise_time(transfer.booked_at_ms),
        "timestamp_ms": transfer.timestamp_ms,
        "sender": payment.sender.to_string(),
        "recipient": payment.recipient.to_string(),
        "transfer_id": payment.transfer_id.to_string(),
        "reference": payment.reference.as_ref().map(Reference::as_str),
        "outcome": outcome,
        "waiting_for": transfer.wait.to_string(),
    });
    add_terms(add_amount(view, payment.token, payment.amount, registry), payment.terms)
}

/// Anyone can reuse an id for a transfer to a stalled chain, so a failed status hides no other match.
async fn describe_match(client: &Client, transfer_id: TransferId, found: &TransferMatch) -> Value {
    let TransferMatch { source, sender, source_height } = *found;
    let query = TransferQuery { source, sender, transfer_id, valid_until_ms: None };
    match client.with_retry_policy(RetryPolicy::none()).get_transfer_status(query).await {
        Ok(status) => describe_transfer(&query, &status, &client.get_registry()),
        Err(error) => json!({
            "transfer_id": transfer_id.to_string(),
            "chain": source.0,
            "sender": sender.to_string(),
            "height": source_height.0,
            "status_error": error.message,
        }),
    }
}
