//! What each process has sent and received. `/proc` counts that only for a whole machine.

use std::process::Command;

use anyhow::{Context, ensure};
use foldhash::HashMap;

/// A TCP connection's process id, local address and peer address.
type Connection = (u32, String, String);

#[derive(Clone, Copy, Default)]
pub struct SocketTraffic {
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub sent_packets: u64,
    pub connection_count: u64,
}

/// The counters of every open TCP connection.
#[derive(Default)]
pub struct SocketCounters(HashMap<Connection, [u64; 3]>);

/// Parses a line of `ss`, which omits a counter of 0.
fn parse_connection(line: &str) -> Option<(Connection, [u64; 3])> {
    let find_value = |key| line.split_once(key)?.1.split([',', ' ']).next();
    let mut addresses = line.split_whitespace().skip(3).map(str::to_owned);
    let connection = (find_value("pid=")?.parse().ok()?, addresses.next()?, addresses.next()?);
    let read_counter = |key| find_value(key).and_then(|text| text.parse().ok()).unwrap_or(0);
    Some((connection, [" bytes_received:", " bytes_sent:", " segs_out:"].map(read_counter)))
}

impl SocketCounters {
    pub fn read() -> anyhow::Result<Self> {
        let options = ["--tcp", "--info", "--numeric", "--processes", "--no-header", "--oneline"];
        let output =
            Command::new("ss").args(options).output().context("cannot run ss (iproute2)")?;
        ensure!(output.status.success(), "ss failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(Self(
            String::from_utf8_lossy(&output.stdout).lines().filter_map(parse_connection).collect(),
        ))
    }

    /// Returns each process id's traffic. That of a connection that has closed since `start` is lost.
    pub fn compute_traffic(&self, start: &Self) -> HashMap<u32, SocketTraffic> {
        let mut processes = HashMap::<u32, SocketTraffic>::default();
        for (connection, counters) in &self.0 {
            let earlier = start.0.get(connection).copied().unwrap_or_default();
            let compute_growth = |index: usize| counters[index].saturating_sub(earlier[index]);
            let traffic = processes.entry(connection.0).or_default();
            traffic.received_bytes += compute_growth(0);
            traffic.sent_bytes += compute_growth(1);
            traffic.sent_packets += compute_growth(2);
            traffic.connection_count += 1;
        }
        processes
    }
}
