//! The drill of `docs/upgrades.md`: an upgrade, a rollback and a finalized upgrade, all under one load.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use buttonwood_deployment::Deployment;
use buttonwood_protocol::ChainId;
use serde_json::{Value, json};

use super::{Drill, Timings};

const MAX_P99_MS: f64 = 1_000.0;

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
        timings.time_step("audit and reconcile", self.reconcile_supply()).await?;
        self.site.stop_hosts().await?;

        let report = fs::read(self.output_directory.join("load/report.json"))?;
        let report: Value = serde_json::from_slice(&report)?;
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
                timings.time_step(&format!("{name} {host}"), self.restart_host(&host)).await?;
            }
        }
        timings.time_step("finalize", self.site.run_command("deploy finalize-upgrade")).await
    }

    async fn restart_host(&mut self, host: &str) -> anyhow::Result<()> {
        self.site.stop_host(host).await?;
        self.site.start_hosts(&self.output_directory.join("logs"))?;
        self.site.run_command("deploy wait").await.map(drop)
    }
}
