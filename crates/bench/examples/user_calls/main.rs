//! Times what users call beside settlement, on a chain with a history of a given size: reads, old
//! proofs, listings, export, audit and a wiped replica's catch-up. See `docs/performance.md`.

mod bulk;
mod calls;
mod fixture;

use std::path::PathBuf;

use clap::Parser;

use crate::fixture::Fixture;

#[derive(Parser)]
struct Arguments {
    /// The `buttonwood` binary that the nodes run
    #[arg(long, default_value = "target/release/buttonwood")]
    executable: PathBuf,
    /// The number of transfers in the chain's history
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    transfer_count: u64,
    /// Leave out the rows whose name contains this
    #[arg(long)]
    skip: Vec<String>,
    /// Moves the history to the store that `scripts/start-object-store` describes in this file
    #[arg(long)]
    object_store: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { executable, transfer_count, skip, object_store } = Arguments::parse();
    let fixture =
        Fixture::start(executable.canonicalize()?, transfer_count as usize, skip, object_store)
            .await?;
    calls::time_calls(&fixture).await?;
    bulk::time_replay(&fixture).await?;
    bulk::time_export_and_audit(&fixture).await?;
    bulk::time_catch_up(&fixture).await
}
