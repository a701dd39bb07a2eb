//! The `buttonwood` binary: parses the command line and runs one command.

mod amounts;
mod arguments;
mod audit;
mod backup;
mod claims;
mod completions;
mod connection;
mod demo;
mod deploy;
mod devnet;
mod failure;
mod history;
mod host;
mod key_file;
mod member;
mod operator;
mod output;
mod overwrite;
mod payout;
mod policy;
mod queries;
mod signals;
mod signer;
mod status;
mod supervisor_lock;
mod tokens;
mod transfer;
mod views;
mod wallet;

use std::process::ExitCode;

use buttonwood_deployment::{LoadedNode, NodeLifetime, run_node};
use buttonwood_runtime::Host;
use clap::Parser;

use crate::arguments::{Arguments, Command, GlobalOptions};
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
        Command::Node { config, state_directory, exit_with_parent } => {
            let lifetime = match exit_with_parent {
                true => NodeLifetime::BoundToParent,
                false => NodeLifetime::Independent,
            };
            let node = LoadedNode::load_with_state(&config, state_directory)?;
            Ok(run_node(node, Host::real(), lifetime)?)
        }
        Command::Demo => run_async(demo::run_demo(printer)),
        Command::Devnet(command) => {
            run_async(devnet::run_command(command, options.get_devnet_directory(), printer))
        }
        Command::Deploy(arguments) => {
            printer.print_report(&run_async(deploy::run_command(arguments, options))?)
        }
        Command::Host(command) => run_async(host::run_command(command, printer)),
        Command::Wallet(command) => printer.print_report(&wallet::run_command(command)?),
        Command::Transfer(arguments) => {
            printer.print_report(&run_async(transfer::run_command(*arguments, options))?)
        }
        Command::Token(command) => {
            printer.print_report(&run_async(tokens::run_command(command, options))?)
        }
        Command::Policy(command) => {
            printer.print_report(&run_async(policy::run_command(command, options))?)
        }
        Command::Backup(command) => printer.print_report(&run_async(backup::run_command(command))?),
        Command::Completions { shell } => completions::print_script(shell, printer),
        Command::Claim(command) => {
            printer.print_report(&run_async(claims::run_command(command, options))?)
        }
        Command::Query(command) => {
            printer.print_report(&run_async(queries::run_command(command, options))?)
        }
        Command::History(command) => {
            printer.print_report(&run_async(history::run_command(command, options))?)
        }
        Command::Audit(command) => {
            printer.print_report(&run_async(audit::run_command(command, options))?)
        }
        Command::Operator(arguments) => {
            printer.print_report(&run_async(operator::run_command(arguments, options))?)
        }
        Command::Member(arguments) => {
            printer.print_report(&run_async(member::run_command(arguments, options))?)
        }
        Command::AddKey(arguments) => printer.print_report(&operator::add_key(arguments, options)?),
        Command::Status(arguments) => run_async(status::run_command(arguments, options, printer)),
        Command::Stream(arguments) => run_async(async {
            queries::stream_transfers(&connection::connect(options).await?, arguments, printer)
                .await
        }),
    }
}

fn run_async<T>(future: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.with_action("build the async runtime")?.block_on(future)
}
