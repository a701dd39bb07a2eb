//! The drill of `docs/upgrades.md`: an upgrade, a rollback and a finalized upgrade, all under one load.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use buttonwood_deployment::Deployment;
use buttonwood_protocol::ChainId;
use serde_json::{Value, json};

use super::{Drill, Timings};

const MAX_P99_MS: f64 = 1_000.0;

/// Adds to each of `steps`, which follow each other from the load's start on, the highest p99 of the
/// intervals that overlap it.
fn add_step_latencies(steps: &mut [Value], intervals: &[Value]) {
    let mut start_ms = 0;
    for step in steps {
        let end_ms = start_ms + step["duration_ms"].as_u64().unwrap_or(0);
        let overlapping = intervals.iter().filter(|interval| {
            let [start_s, duration_s] =
                ["start_s", "duration_s"].map(|name| interval[name].as_u64().unwrap_or(0));
            start_s * 1_000 < end_ms && (start_s + duration_s) * 1_000 > start_ms
        });
        let p99s = overlapping.map(|interval| &interval["latency"]["p99_ms"]);
        // An infinite latency is a string.
        let get_rank = |p99: &Value| p99.as_f64().unwrap_or(f64::INFINITY);
        let highest =
            p99s.filter(|it| !it.is_null()).max_by(|a, b| get_rank(a).total_cmp(&get_rank(b)));
        (step["start_ms"], step["highest_p99_ms"]) = (json!(start_ms), json!(highest));
        start_ms = end_ms;
    }
}

impl Drill<'_> {
    pub(super) async fn run_upgrade(mut self, next_binary: &Path) -> anyhow::Result<Value> {
        let mut timings = Timings::default();
        self.prepare_deployment().await?;
        let chain_count = Deployment::open(&self.directory.join("deployment"))?.get_chain_count();
        let (member, log_directory) =
            (ChainId(chain_count / 2), self.output_directory.join("logs"));
        self.site.start_member(member, &log_directory)?;
        self.site.start_hosts(&log_directory)?;
        timings.time_step("start the network", self.site.run_command("deploy init")).await?;

        let (mut load, mut lines) = self.start_load().await?;
        let first_step = timings.0.len();
        let load_duration = 4 * self.backup_delay;
        let binaries = [self.site.node_binary.clone(), next_binary.to_owned()];
        let steps = async {
            let steps = self.upgrade_and_finalize(&mut timings, binaries);
            let finalization = tokio::time::timeout(load_duration, steps).await;
            finalization.context("the load ended before the upgrade; raise --duration-s")?
        };
        let (finalization, _) =
            tokio::try_join!(steps, async { Ok(lines.copy_until(None).await) })?;
        let load_status = load.wait().await?;
        ensure!(
            finalization["pending_group_count"] == 0
                && finalization["lagging_member_chains"] == json!([member.0]),
            "expected that only chain {member} stays behind: {finalization}"
        );
        let report = fs::read(self.output_directory.join("load/report.json"))?;
        let report: Value = serde_json::from_slice(&report)?;
        let intervals = report["latency"]["by_interval"].as_array();
        let intervals = intervals.context("the load's report lacks latency.by_interval")?;
        add_step_latencies(&mut timings.0[first_step..], intervals);
        timings.time_step("audit and reconcile", self.reconcile_supply()).await?;
        self.site.stop_hosts().await?;

        let latency = &report["latency"]["overall"];
        let is_fast = latency["p99_ms"].as_f64().is_some_and(|p99_ms| p99_ms <= MAX_P99_MS);
        Ok(json!({
            "steps": timings.0,
            "load_passed": load_status.success(),
            "missed_deadline_count": report["missed_deadline_count"],
            "latency": latency,
            "finalization": finalization,
            "failure": (!is_fast).then(|| format!("the p99 exceeded {MAX_P99_MS} ms")),
        }))
    }

    /// Returns the report of the finalization.
    async fn upgrade_and_finalize(
        &mut self,
        timings: &mut Timings,
        [previous_binary, next_binary]: [PathBuf; 2],
    ) -> anyhow::Result<Value> {
        for (name, binary) in [
            ("upgrade", &next_binary),
            ("roll back", &previous_binary),
            ("upgrade again", &next_binary),
        ] {
            self.site.node_binary.clone_from(binary);
            for host in self.site.hosts.clone() {
                timings
                    .time_step(&format!("{name}: stop {host}"), self.site.stop_host(&host))
                    .await?;
                timings.time_step(&format!("{name}: start {host}"), self.start_hosts()).await?;
            }
        }
        timings.time_step("finalize", self.site.run_command("deploy finalize-upgrade")).await
    }

    async fn start_hosts(&mut self) -> anyhow::Result<()> {
        self.site.start_hosts(&self.output_directory.join("logs"))?;
        self.site.run_command("deploy wait").await.map(drop)
    }
}
