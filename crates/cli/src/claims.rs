//! `claim-proof`, `claim` and `is-claimed`. A proof file holds an encoded claim bundle in hexadecimal.

use std::path::{Path, PathBuf};

use buttonwood_client::{ApiError, Client, ErrorCode, GetClaimProof};
use buttonwood_deployment::read_text_file;
use buttonwood_protocol::{ChainId, ClaimBundle, Position, decode, encode};
use clap::{Args, Subcommand};
use futures::stream::{self, StreamExt};
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::failure::Failure;
use crate::output::write_file;
use crate::views::{describe_credit, describe_exit};

const MAX_CONCURRENT_PROOF_REQUESTS: usize = 32;

#[derive(Subcommand)]
pub enum ClaimCommand {
    /// Fetch the proof with which anyone can claim a certified exit
    ClaimProof(ClaimProofArguments),
    /// Claim exits on their destinations; a claimed exit gets its first receipt
    Claim(ClaimArguments),
    /// Print whether an exit is claimed
    IsClaimed {
        /// The chain that the exit left
        #[arg(long)]
        source: ChainId,
        #[arg(long)]
        position: Position,
        /// The chain to ask [default: the exit's destination, fetched from its source]
        #[arg(long)]
        destination: Option<ChainId>,
    },
}

#[derive(Args)]
pub struct ClaimProofArguments {
    /// The chain that the exit left
    #[arg(long)]
    source: ChainId,
    #[arg(long)]
    position: Position,
    /// Also prove following exits, up to this many in all, that share the epoch and destination
    #[arg(long, default_value_t = 1)]
    max_exit_count: u32,
    /// Write the proof here, instead of printing it
    #[arg(long)]
    output_file: Option<PathBuf>,
}

#[derive(Args)]
pub struct ClaimArguments {
    /// Files written by `claim-proof`
    #[arg(value_name = "PROOF_FILE", required_unless_present = "source")]
    proof_files: Vec<PathBuf>,
    /// Fetch the proofs from this chain
    #[arg(long, requires = "position")]
    source: Option<ChainId>,
    /// The positions of exits of --source; repeat it, or separate them with commas
    #[arg(long, requires = "source", value_delimiter = ',')]
    position: Vec<Position>,
}

pub async fn run_command(command: ClaimCommand, options: &GlobalOptions) -> Result<Value, Failure> {
    let client = &connect(options).await?;
    match command {
        ClaimCommand::ClaimProof(arguments) => get_claim_proof(client, arguments).await,
        ClaimCommand::Claim(arguments) => claim_exits(client, arguments).await,
        ClaimCommand::IsClaimed { source, position, destination } => {
            get_claim(client, source, position, destination).await
        }
    }
}

pub async fn fetch_bundle(
    client: &Client,
    source: ChainId,
    position: Position,
    max_exit_count: u32,
) -> Result<ClaimBundle, ApiError> {
    let request = GetClaimProof { position, max_exit_count, exit_root_height: None };
    Ok(client.get_claim_proof(source, request).await?.bundle)
}

fn read_bundle(path: &Path) -> Result<ClaimBundle, Failure> {
    let bytes = hex::decode(read_text_file(path)?.trim()).map_err(|error| error.to_string());
    bytes.and_then(|bytes| decode(&bytes).map_err(|error| error.to_string())).map_err(|cause| {
        let message = format!("{} is not a claim proof: {cause}", path.display());
        Failure::from_code(ErrorCode::InvalidArgument, message)
    })
}

async fn get_claim_proof(
    client: &Client,
    arguments: ClaimProofArguments,
) -> Result<Value, Failure> {
    let ClaimProofArguments { source, position, max_exit_count, output_file } = arguments;
    let bundle = fetch_bundle(client, source, position, max_exit_count).await?;
    let proof = hex::encode(encode(&bundle));
    if let Some(path) = &output_file {
        write_file(path, format!("{proof}\n").as_bytes())?;
    }
    Ok(json!({
        "source_height": bundle.source.height.0,
        "exits": Vec::from_iter(bundle.iterate_exits().map(|exit| describe_exit(&exit, &client.get_registry()))),
        "proof": output_file.is_none().then_some(proof),
    }))
}

/// One refused claim does not stop the others. The command then fails, and still reports them all.
async fn claim_exits(client: &Client, arguments: ClaimArguments) -> Result<Value, Failure> {
    let mut bundles: Vec<_> =
        arguments.proof_files.iter().map(|path| read_bundle(path)).collect::<Result<_, _>>()?;
    let mut fetch_errors = Vec::new();
    if let Some(source) = arguments.source {
        let fetches = stream::iter(&arguments.position)
            .map(|position| fetch_bundle(client, source, *position, 1))
            .buffered(MAX_CONCURRENT_PROOF_REQUESTS);
        for (position, result) in arguments.position.iter().zip(fetches.collect::<Vec<_>>().await) {
            let view = json!({ "source": source.0, "position": position.to_string() });
            match result {
                Ok(bundle) => bundles.push(bundle),
                Err(error) => fetch_errors.push((view, error)),
            }
        }
    }
    let (mut claims, mut failures) = (Vec::new(), Vec::new());
    let mut record_failure = |mut view: Value, error: ApiError| {
        let failure = Failure::from(error);
        view["error"] = failure.to_json();
        failures.push(failure);
        view
    };
    for (bundle, results) in bundles.iter().zip(client.claim_batch(&bundles).await) {
        // A bundle without exits is refused too, and must not look like a success.
        let results = results.unwrap_or_else(|error| vec![Err(error); bundle.exits.len().max(1)]);
        let mut exits = bundle.iterate_exits();
        for (result, exit) in results.into_iter().map(|result| (result, exits.next())) {
            claims.push(result.map_or_else(
                |error| {
                    let view = exit
                        .as_ref()
                        .map_or(json!({}), |exit| describe_exit(exit, &client.get_registry()));
                    record_failure(view, error)
                },
                |receipt| describe_credit(&receipt, &client.get_registry()),
            ));
        }
    }
    claims.extend(fetch_errors.into_iter().map(|(view, error)| record_failure(view, error)));
    let note = format!("{} of {} claims failed", failures.len(), claims.len());
    let report = json!({ "claims": claims });
    // A retriable failure comes first, because its claim's outcome is still open.
    match failures.into_iter().min_by_key(|failure| !failure.is_retriable()) {
        Some(failure) => Err(failure.with_note(note).with_partial_report(report)),
        None => Ok(report),
    }
}

async fn get_claim(
    client: &Client,
    source: ChainId,
    position: Position,
    destination: Option<ChainId>,
) -> Result<Value, Failure> {
    let destination = match destination {
        Some(destination) => destination,
        None => fetch_bundle(client, source, position, 1).await?.destination,
    };
    let receipt = client.get_claim(destination, source, position).await?;
    let claim = receipt.map(|receipt| describe_credit(&receipt, &client.get_registry()));
    Ok(json!({ "is_claimed": claim.is_some(), "claim": claim }))
}
