//! The drills in which hosts are killed in the middle of the load, and no backup has been made.

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::time::{Duration, Instant, sleep};

use super::comparison::compare_acknowledgements;
use super::cpu_usage::CpuCounters;
use super::{Disaster, Drill, Timings, count_exits};
use crate::check::read_interrupted_facts;
use crate::history::get_history_file_name;
use crate::report::compute_latency_until;

const MAX_LOST_MS: u64 = 2_000;
const MAX_OUTAGE: Duration = Duration::from_secs(300);
const FIRST_CUT_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Drill<'_> {
    pub(super) async fn run_disaster(mut self, disaster: Disaster) -> anyhow::Result<Value> {
        let mut timings = Timings::default();
        timings.time_step("start the network", self.start_network()).await?;
        let has_archiver = self.site.has_archiver();
        if has_archiver {
            timings.time_step("archive the first cut", self.wait_for_complete_cut(0)).await?;
        }
        let processes = self.site.list_processes().await?;
        let (mut load, mut lines) = self.start_load().await?;
        let (load_started_at, counters) = (Instant::now(), CpuCounters::read(&processes)?);
        let ended = tokio::time::timeout(3 * self.backup_delay, lines.copy_until(None)).await;
        ensure!(ended.is_err(), "the load ended before the disaster");
        let cpu = counters.measure_usage()?;
        eprintln!("drill: cpu: {}", json!(cpu));
        let lost_at = Instant::now();
        let survivor = self.site.kill_hosts(disaster == Disaster::LargerSite).await?;
        let load_id = load.id().and_then(|id| Pid::from_raw(id as i32));
        kill_process(load_id.context("the load has exited")?, Signal::TERM)?;
        lines.copy_until(None).await;
        load.wait().await?;

        let disks = survivor.map(|disk| format!(" --disk {disk}")).unwrap_or_default();
        let assemble = format!("deploy assemble-backup --output-directory backup{disks}");
        let backup =
            timings.time_step("assemble a backup", self.site.run_command(&assemble)).await?;
        let (client, cut, loss) = self.restore_and_accept(&mut timings, &backup).await?;
        timings.time_step("settle on every chain", self.probe.settle_ring(&client)).await?;
        let outage = lost_at.elapsed();
        eprintln!("drill: settlement resumed {} ms after the kill", outage.as_millis());
        let history_path = self.output_directory.join("load").join(get_history_file_name(0));
        let end_ms = ((lost_at - load_started_at).as_millis() as u64).saturating_sub(MAX_LOST_MS);
        let latency = compute_latency_until(&read_interrupted_facts(&history_path)?, end_ms);
        eprintln!("drill: latency: {}", json!(latency));
        self.probe.check_balances(&client).await?;
        timings.time_step("wait until caught up", self.site.run_command("deploy wait")).await?;
        if has_archiver {
            let sequence = client.get_network_status().await?.checkpoint.checkpoint.sequence;
            timings.time_step("archive a new cut", self.wait_for_complete_cut(sequence)).await?;
        }
        let comparison = compare_acknowledgements(&client, &cut, &history_path);
        let comparison = timings.time_step("compare every transfer", comparison).await?;
        eprintln!("drill: comparison: {}", json!(comparison));
        ensure!(
            comparison.recovered_exit_count == count_exits(&client).await?,
            "exits are missing"
        );
        timings.time_step("audit and reconcile", self.reconcile_supply()).await?;
        self.site.stop_hosts().await?;
        let failure = (comparison.lost_ms > MAX_LOST_MS || outage > MAX_OUTAGE).then(|| {
            format!("more than {MAX_LOST_MS} ms were lost, or the outage exceeded {MAX_OUTAGE:?}")
        });
        Ok(json!({
            "steps": timings.0,
            "outage_ms": outage.as_millis() as u64,
            "comparison": comparison,
            "cpu": cpu,
            "latency": latency,
            "choices": backup["choices"],
            "sources": backup["sources"],
            "lost_from": loss["lost_from"],
            "lost_until": loss["lost_until"],
            "failure": failure,
        }))
    }

    async fn wait_for_complete_cut(&self, min_sequence: u64) -> anyhow::Result<()> {
        let (deadline, mut archive) = (Instant::now() + FIRST_CUT_TIMEOUT, Value::Null);
        while archive["cut_sequence"].as_u64() <= Some(min_sequence)
            || archive["missing_chains"] != json!([])
        {
            ensure!(Instant::now() < deadline, "the archive has no complete cut: {archive}");
            sleep(POLL_INTERVAL).await;
            archive = self.site.run_command("status").await?["archive"].take();
        }
        Ok(())
    }
}
