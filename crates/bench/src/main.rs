//! The `buttonwood-bench` command line.

use std::path::PathBuf;
use std::process::ExitCode;

use buttonwood_bench::check::{Conclusion, check_history};
use buttonwood_bench::faults::{FaultyNodeOptions, StealCpuOptions, run_faulty_node, steal_cpu};
use buttonwood_bench::hosts::{LaunchOptions, launch_program};
use buttonwood_bench::recovery_drill::{DrillOptions, run_drill};
use buttonwood_bench::run::{
    JoinOptions, MarkFaultOptions, MonitorOptions, PrepareOptions, RunOptions, join_run,
    mark_fault, monitor_host, prepare_deployment, run_benchmark,
};
use buttonwood_bench::scenario::{GenerateOptions, generate_trace};
use clap::Parser;

/// A larger trace derives its rows from its seed.
const MAX_CSV_LINES: usize = 100_000_000;

/// Each row allocates on one thread and frees on another, which is slow with glibc's allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Generates traces, replays them against a real cluster, and checks the promises.
///
/// Exits with 1 if a promise was broken or a fault was skipped, and with 2 on any other error.
#[derive(Parser)]
#[command(name = "buttonwood-bench", version)]
enum Command {
    /// Writes the trace of a named scenario.
    Generate {
        #[command(flatten)]
        options: GenerateOptions,
        #[arg(long)]
        output_directory: PathBuf,
        /// Writes the seed in place of genesis.csv and transfers.csv [default: above 100 million lines]
        #[arg(long)]
        derive_rows: bool,
    },
    /// Writes the hosts' bundles for a run on other hosts.
    Prepare(PrepareOptions),
    /// Starts a cluster, replays a trace, and checks every promise.
    Run(Box<RunOptions>),
    /// Sends a part of the load of a `run` on another machine.
    Join(JoinOptions),
    /// Measures this host's nodes for a `run` on another machine.
    Monitor(MonitorOptions),
    /// Records the start or end of a fault that you perform during a `run`.
    MarkFault(MarkFaultOptions),
    /// Backs up a network under load, deletes every disk, recovers it and checks the result. It also drills upgrades.
    RecoveryDrill(DrillOptions),
    /// Checks the history of an earlier run.
    CheckHistory {
        /// The run's output directory.
        result: PathBuf,
    },
    /// Runs a node with a wrong clock or a stalling disk. Only `run` starts it.
    #[command(hide = true)]
    FaultyNode(FaultyNodeOptions),
    /// Runs a program on given cores. Only `run` starts it.
    #[command(hide = true)]
    Launch(LaunchOptions),
    /// Takes a share of each of its cores. Only `run` starts it.
    #[command(hide = true)]
    StealCpu(StealCpuOptions),
    /// Runs as a rogue chain or a lying relayer in place of a node. Only `run` starts it.
    #[command(hide = true)]
    RogueNode {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        state_directory: Option<PathBuf>,
        #[arg(long, required = true)]
        exit_with_parent: bool,
    },
}

fn execute_command(command: Command) -> anyhow::Result<Conclusion> {
    match command {
        Command::Generate { options, output_directory, derive_rows } => {
            let trace = generate_trace(&options)?;
            match derive_rows || trace.allocations.len() + trace.transfers.len() > MAX_CSV_LINES {
                true => trace.write_derivation(&output_directory, options)?,
                false => trace.write(&output_directory)?,
            }
            println!(
                "wrote {} chains, {} wallets, {} transfers and {} faults to {}",
                trace.chain_count,
                trace.accounts.len(),
                trace.transfers.len(),
                trace.faults.len(),
                output_directory.display()
            );
            Ok(Conclusion::Passed)
        }
        Command::Run(options) => {
            let report = run_benchmark(&options)?;
            println!("{report}");
            Ok(report.conclusion)
        }
        Command::Prepare(options) => {
            let deployment = prepare_deployment(&options)?;
            let (node_count, root) = (deployment.list_nodes().len(), deployment.get_root());
            println!("wrote {node_count} nodes to {}", root.display());
            Ok(Conclusion::Passed)
        }
        Command::RecoveryDrill(options) => {
            println!("{:#}", run_drill(&options)?);
            Ok(Conclusion::Passed)
        }
        Command::Join(options) => join_run(options).map(|()| Conclusion::Passed),
        Command::Monitor(options) => monitor_host(options).map(|()| Conclusion::Passed),
        Command::MarkFault(options) => mark_fault(options).map(|()| Conclusion::Passed),
        Command::FaultyNode(options) => Ok(run_faulty_node(&options).map(|()| Conclusion::Passed)?),
        Command::Launch(options) => match launch_program(&options)? {},
        Command::StealCpu(options) => match steal_cpu(&options)? {},
        Command::RogueNode { config, state_directory, .. } => {
            match buttonwood_rogue::run_rogue_node(&config, state_directory)? {}
        }
        Command::CheckHistory { result } => {
            let verdict = check_history(&result)?;
            for violation in verdict.violations.list_descriptions() {
                println!("violation: {violation}");
            }
            for fault in verdict.list_skipped_faults() {
                println!("skipped fault: {fault}");
            }
            println!(
                "{}: {} violations in {} calls and {} credits",
                verdict.get_conclusion(),
                verdict.violations.get_count(),
                verdict.facts.call_count,
                verdict.facts.credits.len()
            );
            Ok(verdict.get_conclusion())
        }
    }
}

fn main() -> ExitCode {
    match execute_command(Command::parse()) {
        Ok(conclusion) => ExitCode::from(conclusion as u8),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
