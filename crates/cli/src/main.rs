//! The `buttonwood` binary: parses the command line and runs one command.

mod arguments;
mod audit;
mod claims;
mod connection;
mod demo;
mod devnet;
mod failure;
mod operations;
mod output;
mod queries;
mod signals;
mod views;
mod wallet;

use std::process::ExitCode;

use buttonwood_deployment::{LoadedNode, NodeLifetime, run_node};
use buttonwood_runtime::Host;
use clap::Parser;
use serde_json::Value;

use crate::arguments::{Arguments, ClientCommand, Command, GlobalOptions};
use crate::failure::{Failure, IoContext};
use crate::output::Printer;

fn main() -> ExitCode {
    let (printer, result) = match Arguments::try_parse() {
        Ok(Arguments { options, command }) => {
            let printer = Printer { is_json: options.json };
            (printer, run_command(command, &options, printer))
        }
        Err(error) => {
            let is_json = std::env::args_os().any(|argument| argument == "--json");
            (Printer { is_json }, Err(Failure::from_usage_error(error)))
        }
    };
    result.map_or_else(|failure| printer.print_failure(&failure), |()| ExitCode::SUCCESS)
}

fn run_command(command: Command, options: &GlobalOptions, printer: Printer) -> Result<(), Failure> {
    match command {
        Command::Node { config, exit_with_parent } => {
            let lifetime = match exit_with_parent {
                true => NodeLifetime::BoundToParent,
                false => NodeLifetime::Independent,
            };
            Ok(run_node(LoadedNode::load(&config)?, Host::real(), lifetime)?)
        }
        Command::Demo => run_async(demo::run_demo(printer)),
        Command::Devnet(command) => {
            run_async(devnet::run_command(command, &options.devnet, printer))
        }
        Command::Keygen { key_file } => printer.print_report(&wallet::generate_key(&key_file)?),
        Command::Address { key_file } => printer.print_report(&wallet::get_address(&key_file)?),
        Command::Audit { export_file } => {
            printer.print_report(&audit::audit_file(&export_file, options.network)?)
        }
        Command::Stream(arguments) => run_async(async {
            queries::stream_transfers(&connection::connect(options).await?, arguments, printer)
                .await
        }),
        Command::Client(command) => {
            printer.print_report(&run_async(run_client_command(command, options))?)
        }
    }
}

fn run_async<T>(future: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.with_action("build the async runtime")?.block_on(future)
}

async fn run_client_command(
    command: ClientCommand,
    options: &GlobalOptions,
) -> Result<Value, Failure> {
    let client = &connection::connect(options).await?;
    match command {
        ClientCommand::Withdraw(arguments) => operations::withdraw(client, arguments).await,
        ClientCommand::Transfer(arguments) => operations::transfer(client, arguments).await,
        ClientCommand::Token(command) => operations::issue_token(client, command).await,
        ClientCommand::ClaimProof(arguments) => claims::get_claim_proof(client, arguments).await,
        ClientCommand::Claim(arguments) => claims::claim_exits(client, arguments).await,
        ClientCommand::IsClaimed { source, position, destination } => {
            claims::get_claim(client, source, position, destination).await
        }
        ClientCommand::TransferStatus(arguments) => {
            queries::get_transfer_status(client, arguments).await
        }
        ClientCommand::Balance { chain, addresses, token } => {
            queries::get_balances(client, chain, &addresses, token).await
        }
        ClientCommand::Certificate { chain, height } => {
            queries::get_certificate(client, chain, height).await
        }
        ClientCommand::Witness { chain, height, output_file } => {
            queries::get_witness(client, chain, height, output_file.as_deref()).await
        }
        ClientCommand::Status { chain } => queries::get_status(client, chain).await,
        ClientCommand::Export { chain, output_file } => {
            audit::export_file(client, chain, &output_file).await
        }
    }
}
