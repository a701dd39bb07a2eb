//! `measure_window`: disturbs nothing, and records what each node uses during its duration.

use std::process::Command;

use anyhow::{Context, ensure};
use buttonwood_protocol::NodeId;
use foldhash::HashMap;
use tokio::task::block_in_place;

use super::Injection;
use crate::history::{ProcessUsage, WindowUsage};
use crate::usage::{ProcessCounters, read_pss_bytes};

/// A TCP connection's process id, local address and peer address.
type Connection = (u32, String, String);

struct Snapshot {
    time_us: u64,
    /// By process id.
    processes: HashMap<u32, (NodeId, ProcessCounters)>,
    received_bytes: HashMap<Connection, u64>,
}

/// Parses a line of `ss`. A connection that has received nothing has no counter.
fn parse_connection(line: &str) -> Option<(Connection, u64)> {
    let find_value = |key| line.split_once(key)?.1.split([',', ' ']).next();
    let mut addresses = line.split_whitespace().skip(3).map(str::to_owned);
    let connection = (find_value("pid=")?.parse().ok()?, addresses.next()?, addresses.next()?);
    Some((connection, find_value("bytes_received:")?.parse().ok()?))
}

/// `/proc` has no count of the bytes that a process receives from sockets.
fn read_received_bytes() -> anyhow::Result<HashMap<Connection, u64>> {
    let options = ["--tcp", "--info", "--numeric", "--processes", "--no-header", "--oneline"];
    let output = Command::new("ss").args(options).output().context("cannot run ss (iproute2)")?;
    ensure!(output.status.success(), "ss failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8_lossy(&output.stdout).lines().filter_map(parse_connection).collect())
}

impl Injection<'_> {
    fn take_snapshot(&self) -> anyhow::Result<Snapshot> {
        let time_us = self.get_time_us();
        let processes = self.context.list_process_ids().into_iter();
        let processes =
            processes.filter_map(|(node, id)| Some((id, (node, ProcessCounters::read(id)?))));
        Ok(Snapshot {
            time_us,
            processes: processes.collect(),
            received_bytes: read_received_bytes()?,
        })
    }

    /// What a process or a connection used is lost if it ends within the window.
    pub(super) async fn measure_window(&self) -> anyhow::Result<()> {
        let start = block_in_place(|| self.take_snapshot())?;
        self.wait_for_duration().await;
        let end = block_in_place(|| self.take_snapshot())?;
        let mut received_bytes = HashMap::<u32, u64>::default();
        for (connection, byte_count) in &end.received_bytes {
            let earlier_count = start.received_bytes.get(connection).copied().unwrap_or(0);
            *received_bytes.entry(connection.0).or_default() +=
                byte_count.saturating_sub(earlier_count);
        }
        let nodes = end.processes.iter().map(|(id, (node, counters))| {
            let earlier =
                start.processes.get(id).map(|(_, counters)| *counters).unwrap_or_default();
            let usage = ProcessUsage {
                cpu_seconds: counters.compute_cpu_seconds(&earlier),
                received_bytes: received_bytes.get(id).copied().unwrap_or(0),
                written_bytes: counters.written_bytes.saturating_sub(earlier.written_bytes),
                pss_bytes: read_pss_bytes(*id).unwrap_or(0),
                rss_bytes: counters.rss_bytes,
            };
            (*node, usage)
        });
        let duration_us = end.time_us - start.time_us;
        let window = WindowUsage { duration_us, nodes: block_in_place(|| nodes.collect()) };
        self.edit_record(|record| record.window = Some(window));
        Ok(())
    }
}
