//! `export` and `audit`.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::{Path, PathBuf};

use buttonwood_audit::{audit_export, export_chain};
use buttonwood_client::Client;
use buttonwood_protocol::{ChainId, NetworkId};
use clap::Subcommand;
use serde_json::{Value, json};

use crate::arguments::GlobalOptions;
use crate::connection::connect;
use crate::failure::{Failure, IoContext};
use crate::output::{OutputFile, print_notice};
use crate::signals::StopSignals;

#[derive(Subcommand)]
pub enum AuditCommand {
    /// Save a chain's whole history for `audit`
    Export {
        #[arg(long)]
        chain: ChainId,
        #[arg(long)]
        output_file: PathBuf,
    },
    /// Verify an export offline
    Audit { export_file: PathBuf },
}

pub async fn run_command(command: AuditCommand, options: &GlobalOptions) -> Result<Value, Failure> {
    match command {
        AuditCommand::Export { chain, output_file } => {
            export_file(&connect(options).await?, chain, &output_file).await
        }
        AuditCommand::Audit { export_file } => audit_file(&export_file, options.network),
    }
}

pub async fn export_file(client: &Client, chain: ChainId, path: &Path) -> Result<Value, Failure> {
    // Handling the signals lets an interrupted export remove its temporary file.
    let mut signals = StopSignals::install()?;
    let output = OutputFile::create(path)?;
    let export =
        async { Ok(export_chain(client, chain, BufWriter::new(output.get_file())).await?) };
    let height = signals.run_until_signal(export).await?;
    output.finish()?;
    Ok(
        json!({ "network": client.get_network_id().to_string(), "chain": chain.0, "height": height.0 }),
    )
}

pub fn audit_file(path: &Path, expected_network: Option<NetworkId>) -> Result<Value, Failure> {
    let file = File::open(path).with_action(format_args!("read {}", path.display()))?;
    let auditor = audit_export(BufReader::new(file), expected_network)?;
    if expected_network.is_none() {
        print_notice("anyone can create a network: compare its id with yours, or pass --network");
    }
    let (header, totals) = (auditor.get_header(), auditor.get_totals());
    let holdings = auditor
        .iterate_token_sums()
        .map(|(token, sum)| json!({ "token": token.to_string(), "base_units": sum.to_string() }));
    Ok(json!({
        "result": "passed",
        "network": auditor.get_network().to_string(),
        "chain": header.chain.0,
        "height": header.height.0,
        "header_hash": hex::encode(header.compute_hash()),
        "operation_count": totals.operation_count,
        "exit_count": totals.exit_count,
        "claim_count": totals.claim_count,
        "witness_bytes": totals.witness_bytes,
        "holdings": Vec::from_iter(holdings),
    }))
}
