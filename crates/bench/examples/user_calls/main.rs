//! Times what users call beside settlement, on a chain with a history of a given size: reads, old
//! proofs, listings, export, audit, restarts and a replacement. See `docs/performance.md`.

mod bulk;
mod calls;
mod fixture;
mod load;
mod recovery;

use std::path::PathBuf;

use clap::Parser;

use crate::fixture::Fixture;

#[derive(Parser)]
struct Arguments {
    /// The `buttonwood` binary that the nodes run
    #[arg(long, default_value = "target/release/buttonwood")]
    executable: PathBuf,
    /// The number of transfers that are added to the chain's history
    #[arg(long)]
    transfer_count: usize,
    /// The share of them that stays unclaimed
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(0..=100))]
    manual_percent: u32,
    /// The most transfers that wait for their receipt
    #[arg(long, default_value_t = 20_000)]
    max_in_flight: usize,
    /// Keeps the network there, and continues with the history of earlier runs
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Measure only the rows whose name contains this
    #[arg(long)]
    only: Vec<String>,
    /// Leave out the rows whose name contains this
    #[arg(long)]
    skip: Vec<String>,
    /// Moves the history to the store that `scripts/start-object-store` describes in this file
    #[arg(long)]
    object_store: Option<PathBuf>,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let fixture = Fixture::start(Arguments::parse()).await?;
    anyhow::ensure!(!fixture.samples.is_empty(), "no transfer was sent: raise --transfer-count");
    calls::time_calls(&fixture).await?;
    bulk::time_replay(&fixture).await?;
    bulk::time_export_and_audit(&fixture).await?;
    recovery::time_restarts(&fixture).await?;
    recovery::time_replacement(&fixture).await
}
