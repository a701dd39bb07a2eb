//! `recovery-drill`: destroys the disks of a network that has been under load, and follows
//! `docs/recovery.md` with the real commands.

mod comparison;
mod cpu_usage;
mod disaster;
mod probe;
mod replayed_exits;
mod site;
mod upgrade;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use buttonwood_client::messages::aggregator::NetworkStatus;
use buttonwood_client::{Client, ClientSettings};
use buttonwood_deployment::Deployment;
use buttonwood_protocol::ClaimMode;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStderr};

use self::probe::{Probe, check_claim_is_refused};
use self::replayed_exits::count_replayed_exits;
use self::site::Site;
use crate::history::get_history_file_name;
use crate::run::{find_node_binary, listen_for_signals};
use crate::scenario::{GenerateOptions, generate_trace};

/// Withdrawn after the backup.
const LOST_AMOUNT: u128 = 900_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Disaster {
    /// Only the archiver and the object store survive.
    EveryDisk,
    /// One of three hosts survives.
    LargerSite,
}

#[derive(Clone, Debug, clap::Args)]
pub struct DrillOptions {
    #[command(flatten)]
    trace: GenerateOptions,
    /// Receives drill.json, the load's report and the nodes' logs. The disks and backups are in it
    /// only during the drill.
    #[arg(long)]
    output_directory: PathBuf,
    /// In three zones.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(3..=64))]
    host_count: u8,
    /// Kill hosts three quarters into the load, and recover without a backup [default: recover from a backup]
    #[arg(long, value_enum, conflicts_with = "host_count")]
    disaster: Option<Disaster>,
    /// A file with a topology's `object_store` table, whose prefix is unused. The archiver gets a host of its own.
    #[arg(
        long,
        value_name = "FILE",
        requires = "disaster",
        required_if_eq("disaster", "every-disk")
    )]
    object_store: Option<PathBuf>,
    /// Lose nothing, but upgrade every host to this executable under load, roll back, upgrade again and finalize
    #[arg(long, value_name = "EXECUTABLE", conflicts_with = "disaster")]
    upgrade_to: Option<PathBuf>,
    /// The `buttonwood` executable [default: the one beside this program]
    #[arg(long)]
    node_binary: Option<PathBuf>,
}

/// Returns the drill's report. Every failed check is an error.
pub fn run_drill(options: &DrillOptions) -> anyhow::Result<Value> {
    let output_directory = std::path::absolute(&options.output_directory)?;
    fs::create_dir_all(&output_directory)?;
    let directory = tempfile::TempDir::with_prefix_in("drill-", &output_directory)?;
    let mut trace = generate_trace(&options.trace)?;
    ensure!(trace.faults.is_empty(), "the drill needs a scenario without faults");
    let probe = Probe::add_to_trace(&mut trace);
    trace.write(&directory.path().join("trace"))?;
    let last_time_ms = trace.transfers.last().map_or(0, |row| row.time_ms);
    let node_binary = find_node_binary(options.node_binary.as_deref())?;
    let next_binary = options.upgrade_to.as_ref().map(|path| {
        fs::canonicalize(path)
            .with_context(|| format!("cannot find --upgrade-to {}", path.display()))
    });
    let next_binary = next_binary.transpose()?;
    let store_table = options.object_store.as_ref().map(fs::read_to_string).transpose();
    let store_table = store_table.context("cannot read --object-store")?;
    let site = Site::create(
        directory.path(),
        node_binary,
        trace.chain_count,
        options.host_count,
        store_table,
    )?;
    drop(trace);
    let drill = Drill {
        site,
        probe,
        directory: directory.path(),
        output_directory: &output_directory,
        backup_delay: Duration::from_millis(last_time_ms.into()) / 4,
    };
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let steps = async {
        match (options.disaster, &next_binary) {
            (Some(disaster), _) => drill.run_disaster(disaster).await,
            (None, Some(next_binary)) => drill.run_upgrade(next_binary).await,
            (None, None) => drill.run_steps().await,
        }
    };
    let report = runtime.block_on(async {
        tokio::select! {
            () = listen_for_signals()? => bail!("interrupted by a signal"),
            report = steps => report,
        }
    })?;
    fs::write(output_directory.join("drill.json"), format!("{report:#}\n"))?;
    // Checked last, so that a deadline missed on a busy machine does not hide the other steps' results.
    ensure!(report["load_passed"] != false, "every step succeeded, but the load failed its checks");
    ensure!(report["failure"].is_null(), "every step succeeded, but {}", report["failure"]);
    Ok(report)
}

/// The duration of each step, in order.
#[derive(Default)]
struct Timings(Vec<Value>);

impl Timings {
    async fn time_step<T>(
        &mut self,
        name: &str,
        step: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let started_at = Instant::now();
        let value = step.await.with_context(|| format!("step `{name}` failed"))?;
        let duration_ms = started_at.elapsed().as_millis() as u64;
        eprintln!("drill: {name}: {duration_ms} ms");
        self.0.push(json!({ "step": name, "duration_ms": duration_ms }));
        Ok(value)
    }
}

/// The standard error of the load.
struct LoadOutput(Lines<BufReader<ChildStderr>>);

impl LoadOutput {
    /// Returns `false` if the output ends before a line with `text`. Cancelling the call loses no line.
    async fn copy_until(&mut self, text: Option<&str>) -> bool {
        while let Ok(Some(line)) = self.0.next_line().await {
            eprintln!("{line}");
            if text.is_some_and(|text| line.contains(text)) {
                return true;
            }
        }
        false
    }
}

struct Drill<'a> {
    site: Site,
    probe: Probe,
    directory: &'a Path,
    output_directory: &'a Path,
    /// A quarter of the load's duration.
    backup_delay: Duration,
}

impl Drill<'_> {
    async fn run_steps(mut self) -> anyhow::Result<Value> {
        let mut timings = Timings::default();
        timings.time_step("start the network", self.start_network()).await?;
        let client = self.connect_client().await?;
        let backup = self.site.run_command("deploy backup --output-directory backup");
        let (backup, load_status) =
            self.run_under_load(timings.time_step("back up under load", backup)).await?;
        let lost = self.probe.withdraw(&client, 0, LOST_AMOUNT, ClaimMode::Manual).await?;
        let last_exit_count = count_exits(&client).await?;
        self.site.lose_every_disk().await?;

        timings
            .time_step("verify the backup", self.site.run_command("deploy verify-backup backup"))
            .await?;
        let (client, cut, loss) = self.restore_and_accept(&mut timings, &backup).await?;
        let cut_exit_count = sum_exits(&cut);
        ensure!(
            cut_exit_count + 1 < last_exit_count,
            "the load ended before the cut; raise --duration-s"
        );
        timings.time_step("settle on every chain", self.probe.settle_ring(&client)).await?;
        check_claim_is_refused(&client, &lost).await?;
        self.probe.check_balances(&client).await?;
        timings.time_step("wait until caught up", self.site.run_command("deploy wait")).await?;
        let history_path = self.output_directory.join("load").join(get_history_file_name(0));
        let kept_exit_count =
            cut_exit_count + count_replayed_exits(&client, &cut, &history_path).await?;
        let new_exit_count = count_exits(&client).await? - kept_exit_count;
        ensure!(
            backup["verified_chain_count"] == new_exit_count,
            "{new_exit_count} exits follow the cut; expected one a chain"
        );
        timings.time_step("audit and reconcile", self.reconcile_supply()).await?;
        let second_backup = self.site.run_command("deploy backup --output-directory second-backup");
        timings.time_step("back up again", second_backup).await?;
        self.site.stop_hosts().await?;

        let sizes =
            fs::read_dir(self.directory.join("backup"))?.map(|entry| Ok(entry?.metadata()?.len()));
        Ok(json!({
            "steps": timings.0,
            "load_passed": load_status.success(),
            "backup_bytes": sizes.sum::<std::io::Result<u64>>()?,
            "kept_exit_count": kept_exit_count,
            "lost_exit_count": last_exit_count - kept_exit_count,
            "lost_from": loss["lost_from"],
            "lost_until": loss["lost_until"],
        }))
    }

    async fn prepare_deployment(&self) -> anyhow::Result<()> {
        let arguments = "prepare --trace trace --topology topology.toml --deployment deployment";
        let mut command = self.site.build_command(&std::env::current_exe()?, arguments);
        ensure!(command.stdout(std::io::stderr()).status().await?.success(), "`prepare` failed");
        Ok(())
    }

    async fn start_network(&mut self) -> anyhow::Result<()> {
        self.prepare_deployment().await?;
        self.site.start_hosts(&self.output_directory.join("logs-before"))?;
        self.site.run_command("deploy init").await.map(drop)
    }

    async fn connect_client(&self) -> anyhow::Result<Client> {
        let urls = Deployment::open(&self.directory.join("deployment"))?.list_gateway_urls();
        Ok(Client::connect(&urls, ClientSettings::default()).await?)
    }

    /// Restores the directory `backup`, and returns a client, the halted network's status and the loss.
    async fn restore_and_accept(
        &mut self,
        timings: &mut Timings,
        backup: &Value,
    ) -> anyhow::Result<(Client, NetworkStatus, Value)> {
        let added_key = self.site.run_command("add-key aggregator --key-file next.key").await?;
        let key = added_key["public_key"].as_str().context("add-key printed no public_key")?;
        timings.time_step("restore the hosts", self.site.restore_hosts("backup")).await?;
        self.site.start_hosts(&self.output_directory.join("logs-after"))?;
        let client = self.connect_client().await?;
        timings.time_step("start halted", count_exits(&client)).await?;
        let cut = client.get_network_status().await?;
        self.site.run_expecting("status --check", 6).await?;
        self.site.run_expecting("deploy status", 4).await?;
        let accept = format!("operator accept-loss --public-key {key}");
        let loss = timings.time_step("accept the loss", self.site.run_command(&accept)).await?;
        ensure!(
            loss["cut_sequence"] == backup["cut_sequence"],
            "the network did not resume at the backup's cut"
        );
        Ok((client, cut, loss))
    }

    /// Returns once `run` replays the trace.
    async fn start_load(&self) -> anyhow::Result<(Child, LoadOutput)> {
        let arguments = "run --trace trace --deployment deployment --output-directory";
        let mut command = self.site.build_command(&std::env::current_exe()?, arguments);
        command
            .arg(self.output_directory.join("load"))
            .stdout(std::io::stderr())
            .stderr(Stdio::piped());
        let mut load = command.spawn()?;
        let mut lines =
            LoadOutput(BufReader::new(load.stderr.take().expect("it is piped")).lines());
        ensure!(lines.copy_until(Some("replaying the trace")).await, "the load did not start");
        Ok((load, lines))
    }

    /// Runs `action` during the load. Also returns how that ended.
    async fn run_under_load<T>(
        &self,
        action: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<(T, ExitStatus)> {
        let (mut load, mut lines) = self.start_load().await?;
        let delayed_action = async {
            tokio::time::sleep(self.backup_delay).await;
            action.await
        };
        let (value, _) =
            tokio::try_join!(delayed_action, async { Ok(lines.copy_until(None).await) })?;
        Ok((value, load.wait().await?))
    }

    async fn reconcile_supply(&self) -> anyhow::Result<()> {
        self.site.run_command("export --all-chains --output-directory exports").await?;
        let report = self.site.run_command("reconcile exports").await?;
        ensure!(report["result"] == "balanced", "the reconciliation is {}", report["result"]);
        Ok(())
    }
}

fn sum_exits(status: &NetworkStatus) -> u64 {
    status.chains.iter().map(|chain| chain.total.exits).sum()
}

async fn count_exits(client: &Client) -> anyhow::Result<u64> {
    Ok(sum_exits(&client.get_network_status().await?))
}
