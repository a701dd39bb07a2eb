//! Runs a range of seeds in parallel, and prints the failing ones and the coverage counters.

use std::num::NonZero;
use std::panic::{catch_unwind, set_hook};
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;
use std::thread;

use buttonwood_simulation::{Configuration, Counters, Report, run_seed};
use clap::{CommandFactory, Parser};

/// The system's allocator takes a ninth of a seed's CPU time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COMMAND: &str = "cargo run --profile simulation -p buttonwood-simulation --";

/// Runs the real nodes under a seeded network, clock and disk, and checks every invariant.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Defaults to the number of cores.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Prints the faults and the nodes' log events up to this level, such as `info` or `debug`.
    #[arg(long)]
    log_level: Option<tracing::Level>,
    /// Runs each seed twice, and fails it if the two traces differ.
    #[arg(long)]
    check_replay: bool,
    /// Runs the nodes on shared hosts with a controller, and injects faults of hosts and placement.
    #[arg(long)]
    placement: bool,
    /// Recovers the network from a backup before the other faults.
    #[arg(long, conflicts_with = "placement")]
    recovery: bool,
    /// Runs an archiver, and after the other faults destroys disks and recovers from what is left.
    #[arg(long, conflicts_with_all = ["placement", "recovery"])]
    archive: bool,
    /// Upgrades, rolls back and finalizes during the faults. The last chain stays behind.
    #[arg(long, conflicts_with_all = ["placement", "archive"])]
    upgrade: bool,
    /// Sends returnable outputs, and opens and blocks wallets.
    #[arg(long)]
    returns: bool,
    /// Gives three of the wallets P-256, Ethereum and threshold keys.
    #[arg(long)]
    wallet_keys: bool,
    /// Drains, sweeps and retires the last chain, and refunds under faults, instead of the other faults.
    #[arg(long, conflicts_with_all = ["placement", "archive", "upgrade", "recovery"])]
    retirement: bool,
}

/// Returns the flags among `arguments` that take no value, each after a space, so that no mode is left out.
fn format_modes(arguments: impl Iterator<Item = String>) -> String {
    let command = Arguments::command();
    let flags = command.get_arguments().filter(|it| !it.get_action().takes_values());
    let flags = Vec::from_iter(flags.filter_map(|it| Some(format!("--{}", it.get_long()?))));
    arguments.filter(|it| flags.contains(it)).map(|it| format!(" {it}")).collect()
}

fn try_seed(arguments: &Arguments, seed: u64) -> Result<Report, String> {
    let configuration = Configuration {
        log_level: arguments.log_level,
        has_controller: arguments.placement,
        has_recovery: arguments.recovery,
        has_upgrade: arguments.upgrade,
        has_wallet_keys: arguments.wallet_keys,
        ..Configuration::draw(seed)
    };
    let configuration =
        if arguments.returns { configuration.with_returns() } else { configuration };
    let configuration =
        if arguments.retirement { configuration.with_retirement() } else { configuration };
    let configuration =
        if arguments.archive { configuration.with_archiver() } else { configuration };
    if arguments.log_level.is_some() {
        println!("{configuration:?}");
    }
    let result = catch_unwind(|| {
        let report = run_seed(configuration.clone());
        if arguments.check_replay {
            let (first, second) = (report.trace_hash, run_seed(configuration).trace_hash);
            assert!(first == second, "replay: trace hash {first:x} became {second:x}");
        }
        report
    });
    result.map_err(|payload| match payload.downcast::<String>() {
        Ok(message) => *message,
        Err(payload) => payload.downcast_ref::<&str>().unwrap_or(&"unknown panic").to_string(),
    })
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if cfg!(panic = "abort") {
        eprintln!("error: this build aborts on a simulated node's panic; use `{COMMAND}`");
        return ExitCode::FAILURE;
    }
    // A failed seed's message is printed with its number below.
    set_hook(Box::new(|_| {}));
    let thread_count = arguments.threads.or(thread::available_parallelism().ok());
    let (started_count, (sender, results)) = (AtomicU64::new(0), mpsc::channel());
    let (mut totals, mut seed_counts, mut failure_count) =
        (Counters::default(), Counters::default(), 0);
    thread::scope(|scope| {
        for sender in std::iter::repeat_n(sender, thread_count.map_or(1, NonZero::get)) {
            let (arguments, started_count) = (&arguments, &started_count);
            scope.spawn(move || {
                while let offset = started_count.fetch_add(1, Ordering::Relaxed)
                    && offset < arguments.count
                {
                    let seed = arguments.seed.wrapping_add(offset);
                    sender.send((seed, try_seed(arguments, seed))).expect("the receiver is open");
                }
            });
        }
        for (seed, result) in results {
            match result {
                Ok(report) => {
                    for (name, count) in report.counters.0 {
                        seed_counts.add_count(&name, count.min(1));
                        totals.add_count(name, count);
                    }
                }
                Err(message) => {
                    failure_count += 1;
                    println!("seed {seed} failed: {}", message.replace('\n', " "));
                    let modes = format_modes(std::env::args().skip(1));
                    println!("  replay: {COMMAND} --seed {seed}{modes} --log-level info");
                }
            }
        }
    });
    println!("{:>10} {:>7}  counter, over the seeds that passed", "total", "seeds");
    for (name, total) in &totals.0 {
        println!("{total:>10} {:>7}  {name}", seed_counts.get_count(name));
    }
    println!("{failure_count} of {} seeds failed", arguments.count);
    if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_replay_command_keeps_every_mode() {
        let arguments = "--seed 7 --archive --count 9 --returns".split(' ').map(str::to_owned);
        assert_eq!(super::format_modes(arguments), " --archive --returns");
    }
}
