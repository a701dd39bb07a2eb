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
    /// Stop after this epoch [default: follow until interrupted]
    #[arg(long)]
    to_height: Option<Height>,
}

#[derive(Clone, Copy, ValueEnum)]
enum StreamKind {
    Exits,
    Credits,
}

fn describe_resumption(stream: &TransferStream) -> String {
    let hash_option =
        stream.get_previous_hash().map(|hash| format!(" --previous-hash {}", hex::encode(hash)));
    let height = stream.get_next_height();
    format!("resume with --from-height {height}{}", hash_option.unwrap_or_default())
}

/// Prints one line for each transfer.
pub async fn run_command(
    arguments: StreamArguments,
    options: &GlobalOptions,
    printer: Printer,
) -> Result<(), Failure> {
    let client = connect(options).await?;
    let StreamArguments { kind, chain, from_height, previous_hash, to_height } = arguments;
    if let Some(to_height) = to_height.filter(|to_height| *to_height < from_height) {
        let message = format!("--to-height {to_height} is below --from-height {from_height}");
        return Err(Failure::from_code(ErrorCode::InvalidArgument, message));
    }
    let kind = match kind {
        StreamKind::Exits => TransferKind::Exits,
        StreamKind::Credits => TransferKind::Credits,
    };
    let mut stream =
        client.subscribe_transfers(chain, kind, from_height).with_previous_hash(previous_hash);
    while to_height.is_none_or(|to_height| stream.get_next_height() <= to_height) {
        let epoch = stream.receive_epoch().await.map_err(|error| match error.is_retriable() {
            true => Failure::from(error).with_note(describe_resumption(&stream)),
            false => error.into(),
        })?;
        for exit in &epoch.transfers {
            let mut view = describe_exit(exit, &client.get_registry());
            view["height"] = json!(epoch.certificate.header.height.0);
            printer.print_line(&render_pairs(&view), &view)?;
        }
    }
    Ok(())
}
