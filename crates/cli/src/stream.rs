//! `stream`: follows a chain's certified exits, credits or deposits.

use buttonwood_client::{ApiError, Deposit, DepositReader, ErrorCode, LocalDeposit};
use buttonwood_protocol::{ChainId, Hash, Height, Reference, Registry, TransferKind};
use clap::{Args, ValueEnum};
use hex::FromHex;
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::failure::Failure;
use crate::output::{Printer, render_pairs};
use crate::views::{add_amount, describe_exit, format_booking_time};

#[derive(Args)]
pub struct StreamArguments {
    kind: StreamKind,
    #[arg(long)]
    chain: ChainId,
    #[arg(long, default_value = "1")]
    from_height: Height,
    /// The header hash before --from-height; the stream fails if a recovery has discarded that epoch
    #[arg(long, value_name = "HASH", value_parser = |text: &str| Hash::from_hex(text))]
    previous_hash: Option<Hash>,
    /// Nothing below --from-height was read before. After a change of the aggregator's key, a later
    /// height than 1 needs this or --previous-hash
    #[arg(long, conflicts_with = "previous_hash")]
    new_reader: bool,
    /// Stop after this epoch [default: follow until interrupted]
    #[arg(long)]
    to_height: Option<Height>,
}

#[derive(Clone, Copy, ValueEnum)]
enum StreamKind {
    Exits,
    /// Only the payments from other chains
    Credits,
    /// The credits, local transfers and mints
    Deposits,
}

fn describe_resumption(height: Height, previous_hash: Option<Hash>, is_new_reader: bool) -> String {
    let option = match previous_hash {
        Some(hash) => format!(" --previous-hash {}", hex::encode(hash)),
        None if is_new_reader => " --new-reader".to_owned(),
        None => String::new(),
    };
    format!("resume with --from-height {height}{option}")
}

/// `id` is the same as in the TypeScript SDK.
fn describe_deposit(deposit: Deposit, id: String, registry: &Registry) -> Value {
    let (kind, mut view) = match deposit {
        Deposit::Credit(exit) => ("received", describe_exit(&exit, registry)),
        Deposit::Local(local) => {
            let LocalDeposit { is_mint, sender, recipient, token, amount, transfer_id, .. } = local;
            let view = json!({
                "sender": sender.to_string(),
                "recipient": recipient.to_string(),
                "transfer_id": transfer_id.to_string(),
                "reference": local.reference.as_ref().map(Reference::as_str),
            });
            (if is_mint { "mint" } else { "local" }, add_amount(view, token, amount, registry))
        }
    };
    view["kind"] = json!(kind);
    view["id"] = json!(id);
    view
}

/// Prints one line for each transfer.
pub async fn run_command(
    arguments: StreamArguments,
    options: &GlobalOptions,
    printer: Printer,
) -> Result<(), Failure> {
    let client = connect(options).await?;
    let StreamArguments { kind, chain, from_height, previous_hash, new_reader, to_height } =
        arguments;
    if let Some(to_height) = to_height.filter(|to_height| *to_height < from_height) {
        let message = format!("--to-height {to_height} is below --from-height {from_height}");
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    let mut deposits =
        matches!(kind, StreamKind::Deposits).then(|| DepositReader::new(client.clone()));
    let kind = match kind {
        StreamKind::Exits => TransferKind::Exits,
        StreamKind::Credits | StreamKind::Deposits => TransferKind::Credits,
    };
    let stream = client.subscribe_transfers(chain, kind, from_height);
    let mut stream = stream.with_previous_hash(previous_hash).with_new_reader(new_reader);
    while to_height.is_none_or(|to_height| stream.get_next_height() <= to_height) {
        let (height, previous_hash) = (stream.get_next_height(), stream.get_previous_hash());
        let is_resumable = |error: &ApiError| {
            error.is_retriable()
                || matches!(error.code, ErrorCode::Unauthenticated | ErrorCode::AccessDenied)
        };
        let add_resumption = |error: ApiError| match is_resumable(&error) {
            true => Failure::from(error).with_note(describe_resumption(
                height,
                previous_hash,
                new_reader,
            )),
            false => error.into(),
        };
        let epoch = stream.receive_epoch().await.map_err(add_resumption)?;
        let registry = &client.get_registry();
        let views = match &mut deposits {
            None => {
                Vec::from_iter(epoch.transfers.iter().map(|exit| describe_exit(exit, registry)))
            }
            Some(reader) => {
                let deposits = reader.list_deposits(&epoch).await.map_err(add_resumption)?;
                Vec::from_iter(deposits.into_iter().enumerate().map(|(index, deposit)| {
                    describe_deposit(deposit, format!("{chain}:{height}:{index}"), registry)
                }))
            }
        };
        let header_hash = hex::encode(epoch.certificate.header.compute_hash());
        for mut view in views {
            view["booked_at"] = json!(format_booking_time(&epoch.certificate));
            view["height"] = json!(epoch.certificate.header.height.0);
            view["header_hash"] = json!(header_hash);
            printer.print_line(&render_pairs(&view), &view)?;
        }
    }
    Ok(())
}
