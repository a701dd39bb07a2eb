//! `stream`: follows a chain's certified exits or credits.

use buttonwood_client::{ErrorCode, TransferStream};
use buttonwood_protocol::{ChainId, Hash, Height, TransferKind};
use clap::{Args, ValueEnum};
use hex::FromHex;
use serde_json::json;

use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::failure::Failure;
use crate::output::{Printer, render_pairs};
use crate::views::describe_exit;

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
    Credits,
}

fn describe_resumption(stream: &TransferStream, is_new_reader: bool) -> String {
    let option = match stream.get_previous_hash() {
        Some(hash) => format!(" --previous-hash {}", hex::encode(hash)),
        None if is_new_reader => " --new-reader".to_owned(),
        None => String::new(),
    };
    format!("resume with --from-height {}{option}", stream.get_next_height())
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
    let kind = match kind {
        StreamKind::Exits => TransferKind::Exits,
        StreamKind::Credits => TransferKind::Credits,
    };
    let stream = client.subscribe_transfers(chain, kind, from_height);
    let mut stream = stream.with_previous_hash(previous_hash).with_new_reader(new_reader);
    while to_height.is_none_or(|to_height| stream.get_next_height() <= to_height) {
        let epoch = stream.receive_epoch().await.map_err(|error| match error.is_retriable() {
            true => Failure::from(error).with_note(describe_resumption(&stream, new_reader)),
            false => error.into(),
        })?;
        let header_hash = hex::encode(epoch.certificate.header.compute_hash());
        for exit in &epoch.transfers {
            let mut view = describe_exit(exit, &client.get_registry());
            view["height"] = json!(epoch.certificate.header.height.0);
            view["header_hash"] = json!(header_hash);
            printer.print_line(&render_pairs(&view), &view)?;
        }
    }
    Ok(())
}
