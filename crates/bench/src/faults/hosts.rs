//! The actions on the hosts of `--hosts`: `slow_host`, `kill_zone` and `partition_zone`.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use buttonwood_protocol::{ChainId, GroupId, NodeId};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use super::Injection;
use crate::hosts::{ConfinedProcess, LoopbackHost, LoopbackHosts};
use crate::trace::{FaultTarget, HostResource, HostedRole, ReplicaRole};
use crate::usage::ProcessCounters;

/// `resource=disk` measures the host's writes for this long before it limits them.
const WRITE_RATE_INTERVAL: Duration = Duration::from_secs(1);
/// A limit of 0 would mean none.
const MIN_WRITES_PER_SECOND: u64 = 2;

impl Injection<'_> {
    fn get_hosts(&self) -> &LoopbackHosts {
        self.context.hosts.as_ref().expect("`check_faults` refuses the action without --hosts")
    }

    /// Returns the source of the most rows in the trace.
    fn find_busiest_chain(&self) -> ChainId {
        let mut counts = vec![0u64; self.get_trace().chain_count as usize];
        self.get_trace().transfers.iter().for_each(|row| counts[row.source.0 as usize] += 1);
        ChainId(counts.into_iter().zip(0..).max().map_or(0, |(_, chain)| chain))
    }

    async fn select_host(&self) -> anyhow::Result<&LoopbackHost> {
        let hosts = self.get_hosts();
        let find_leader = |group| self.select_replica(group, ReplicaRole::Sequencer);
        let node = match self.fault.target {
            FaultTarget::Host(index) => {
                let host = hosts.get_hosts().get(usize::from(index));
                return host.with_context(|| format!("host {index} does not exist"));
            }
            FaultTarget::HostOf(HostedRole::Aggregator) => find_leader(GroupId::Aggregator).await,
            FaultTarget::HostOf(HostedRole::Sequencer) => {
                find_leader(GroupId::Chain(block_in_place(|| self.find_busiest_chain()))).await
            }
            FaultTarget::HostOf(HostedRole::Checker) => {
                self.select_busiest(|node| matches!(node, NodeId::Checker(_))).0
            }
            FaultTarget::HostOf(HostedRole::Relayer) => {
                self.select_busiest(|node| matches!(node, NodeId::Relayer(_))).0
            }
            FaultTarget::HostOf(HostedRole::Gateway) => {
                self.select_busiest(|node| matches!(node, NodeId::Gateway(_))).0
            }
            target => bail!("target is {target}; expected a host"),
        };
        hosts.find_host(node).with_context(|| format!("{node} is on no host"))
    }

    /// Leaves the target host `percent` of `resource`.
    pub(super) async fn slow_host(
        &self,
        resource: HostResource,
        percent: u8,
    ) -> anyhow::Result<()> {
        let host = self.select_host().await?;
        self.add_note(format!("slowed host {}", host.name));
        match resource {
            HostResource::Cpu => self.steal_cpu(host, 100 - percent).await,
            HostResource::Quota => self.limit_cpu(host, percent).await,
            HostResource::Disk => self.limit_writes(host, percent).await,
        }
    }

    async fn steal_cpu(&self, host: &LoopbackHost, percent: u8) -> anyhow::Result<()> {
        let arguments = vec!["steal-cpu".into(), format!("--percent={percent}").into()];
        let (program, started_at) = (std::env::current_exe()?, Instant::now());
        let mut process =
            ConfinedProcess::spawn(program, arguments, &host.cores, [], Stdio::inherit())?;
        self.mark_injected();
        self.wait_for_duration().await;
        ensure!(process.child.try_wait()?.is_none(), "the competing process exited early");
        let counters = ProcessCounters::read(process.child.id()).unwrap_or_default();
        let core_seconds = started_at.elapsed().as_secs_f64() * host.cores.len() as f64;
        let stolen_share = counters.compute_cpu_seconds(&Default::default()) / core_seconds;
        self.add_count("stolen_percent", (100.0 * stolen_share).round() as u64);
        block_in_place(|| drop(process));
        Ok(())
    }

    async fn limit_cpu(&self, host: &LoopbackHost, percent: u8) -> anyhow::Result<()> {
        let cgroup = host.cpu_cgroup.as_ref().expect("the trace has this action");
        let initial_count = cgroup.count_throttled_periods()?;
        cgroup.set_cpu_quota(Some(host.cores.len() as f64 * f64::from(percent) / 100.0))?;
        self.mark_injected();
        self.wait_for_duration().await;
        cgroup.set_cpu_quota(None)?;
        self.add_count("throttled_period_count", cgroup.count_throttled_periods()? - initial_count);
        Ok(())
    }

    /// The hosts share one disk, so a host's part of it is what it has just used.
    async fn limit_writes(&self, host: &LoopbackHost, percent: u8) -> anyhow::Result<()> {
        let disk = host.disk_cgroup.as_ref().expect("the trace has this action");
        let measure_rate = async |wait: &mut (dyn Future<Output = ()> + Send + Unpin)| {
            let (started_at, initial_count) = (Instant::now(), disk.count_writes()?);
            wait.await;
            let write_count = disk.count_writes()? - initial_count;
            anyhow::Ok((write_count as f64 / started_at.elapsed().as_secs_f64()) as u64)
        };
        let earlier_rate = measure_rate(&mut Box::pin(sleep(WRITE_RATE_INTERVAL))).await?;
        let limit = (earlier_rate * u64::from(percent) / 100).max(MIN_WRITES_PER_SECOND);
        disk.set_write_limit(Some(limit))?;
        self.mark_injected();
        let rate = measure_rate(&mut Box::pin(self.wait_for_duration())).await;
        disk.set_write_limit(None)?;
        self.add_count("earlier_writes_per_second", earlier_rate);
        self.add_count("allowed_writes_per_second", limit);
        self.add_count("writes_per_second", rate?);
        Ok(())
    }

    /// Calls `set_condition` with the target zone and true, and after the duration with false.
    pub(super) async fn disable_zone(
        &self,
        set_condition: fn(&LoopbackHosts, u8, bool) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let FaultTarget::Zone(zone) = self.fault.target else {
            bail!("target is {}; expected a zone", self.fault.target);
        };
        self.mark_injected();
        let result = block_in_place(|| set_condition(self.get_hosts(), zone, true));
        if result.is_ok() {
            self.wait_for_duration().await;
        }
        result.and(block_in_place(|| set_condition(self.get_hosts(), zone, false)))
    }
}
