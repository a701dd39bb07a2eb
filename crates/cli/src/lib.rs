//! Parses the command line and runs one command. It is a library so that a second executable costs only a link.

mod allocator;
mod amounts;
mod api_keys;
mod archive_status;
mod arguments;
mod audit;
mod backup;
mod chain_rules;
mod claims;
mod completions;
mod connection;
mod core_dumps;
mod demo;
mod deploy;
mod devnet;
mod failure;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod heap_retention;
mod host;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod huge_pages;
mod key_file;
mod listings;
mod member;
mod operator;
mod output;
mod payout;
mod placement;
mod policy;
mod queries;
mod recovery;
mod retirement;
mod signals;
mod signer;
mod signing;
mod statement;
mod status;
mod stranded_funds;
mod stream;
mod supervisor_lock;
mod sweep;
mod tls_certificates;
mod tokens;
mod transfer;
mod views;
mod wallet;
mod wallet_states;

use std::process::ExitCode;

use buttonwood_deployment::{LoadedNode, LogQueue, NodeLifetime, run_node};
use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;
use clap::Parser;

use crate::arguments::{Arguments, Command, GlobalOptions};
use crate::failure::{Failure, IoContext};
use crate::output::Printer;

pub fn run_command_line() -> ExitCode {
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
    LogQueue::wait_until_written();
    result.map_or_else(|failure| printer.print_failure(&failure), |()| ExitCode::SUCCESS)
}

fn run_command(command: Command, options: &GlobalOptions, printer: Printer) -> Result<(), Failure> {
    core_dumps::forbid_core_dumps()?;
    let report = match command {
        Command::Deploy(arguments) => run_parallel(deploy::run_command(arguments, options)),
        Command::Wallet(command) => wallet::run_command(command),
        Command::Transfer(arguments) => run_async(transfer::run_command(*arguments, options)),
        Command::Prepared(command) => run_async(signing::prepared::run_command(command, options)),
        Command::Token(command) => run_async(tokens::run_command(command, options)),
        Command::WalletState(command) => run_async(wallet_states::run_command(command, options)),
        Command::Sweep(arguments) => run_async(sweep::run_command(arguments, options)),
        Command::Retirement(command) => run_async(retirement::run_command(command, options)),
        Command::Policy(command) => run_async(policy::run_command(command, options)),
        Command::Backup(command) => run_async(backup::run_command(command)),
        Command::Rebuild(arguments) => run_async(recovery::rebuild(arguments, options)),
        Command::Claim(command) => run_async(claims::run_command(command, options)),
        Command::Query(command) => run_async(queries::run_command(command, options)),
        Command::Listing(command) => run_async(listings::run_command(command, options)),
        Command::Audit(command) => run_async(audit::run_command(command, options)),
        Command::Operator(arguments) => run_parallel(operator::run_command(arguments, options)),
        Command::Member(arguments) => run_async(member::run_command(arguments, options)),
        Command::AddKey(arguments) => operator::add_key(arguments, options),
        Command::AddApiKey(arguments) => api_keys::add_api_key(arguments),
        Command::SignTokenAuthority(arguments) => {
            run_async(chain_rules::sign_token_authority(arguments, options))
        }
        // The other commands print their own output.
        Command::Demo => return run_async(demo::run_demo(printer)),
        Command::Devnet(command) => {
            return run_async(devnet::run_command(
                command,
                options.get_devnet_directory(),
                printer,
            ));
        }
        Command::Host(command) => return run_async(host::run_command(command, printer)),
        Command::Completions { shell } => return completions::print_script(shell, printer),
        Command::TlsCertificates => {
            return run_async(tls_certificates::print_certificates(options, printer));
        }
        Command::Statement(arguments) => {
            return run_parallel(statement::run_command(arguments, options, printer));
        }
        Command::Status(arguments) => {
            return run_async(status::run_command(arguments, options, printer));
        }
        Command::Stream(arguments) => {
            return run_async(stream::run_command(arguments, options, printer));
        }
        Command::Node { config, state_directory, exit_with_parent } => {
            let lifetime = match exit_with_parent {
                true => NodeLifetime::BoundToParent,
                false => NodeLifetime::Independent,
            };
            let node = LoadedNode::load_with_state(&config, state_directory)?;
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            huge_pages::map_code_in_huge_pages();
            if matches!(node.config.node, NodeId::Gateway(_)) {
                allocator::select_mimalloc_at_start();
            }
            buttonwood_runtime::set_epoch_size_handler(allocator::adapt_to_epoch);
            return Ok(run_node(node, Host::real(), lifetime)?);
        }
    };
    printer.print_report(&report?)
}

fn run_async<T>(future: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.with_action("build the async runtime")?.block_on(future)
}

/// For a command whose handshakes with every node, or downloads, run on a few worker threads.
fn run_parallel<T>(future: impl Future<Output = Result<T, Failure>>) -> Result<T, Failure> {
    const MAX_WORKER_THREADS: usize = 8;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(core_count.min(MAX_WORKER_THREADS)).enable_all().build();
    runtime.with_action("build the async runtime")?.block_on(future)
}
