//! The kernel's counters of a machine: each core's time by its use, and the network's traffic.

use std::fs;
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use serde::Serialize;

/// Percentages of some cores' time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CpuShares {
    pub computing: f64,
    /// With interrupts, which include most of the work of receiving packets.
    pub kernel: f64,
    pub disk_wait: f64,
    /// The hypervisor ran another guest.
    pub steal: f64,
    pub idle: f64,
}

pub(super) struct MachineCounters {
    pub time: Instant,
    /// By core, in the order of the fields of [`CpuShares`].
    ticks: HashMap<usize, [u64; 5]>,
    /// These two count every interface, also the loopback one.
    pub sent_bytes: u64,
    pub sent_packets: u64,
    pub connection_count: u64,
    /// By this machine's clients.
    pub opened_connection_count: u64,
}

fn parse_numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map(|field| field.parse().unwrap_or(0)).collect()
}

/// Parses a line of `/proc/stat`.
fn parse_core(line: &str) -> Option<(usize, [u64; 5])> {
    let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
    let [user, nice, system, idle, disk_wait, irq, softirq, steal] =
        *parse_numbers(fields).first_chunk()?;
    Some((core.parse().ok()?, [user + nice, system + irq + softirq, disk_wait, steal, idle]))
}

impl MachineCounters {
    /// A counter that cannot be read is 0.
    pub fn read() -> Self {
        let read_file = |name| fs::read_to_string(format!("/proc/{name}")).unwrap_or_default();
        let (devices, protocols) = (read_file("net/dev"), read_file("net/snmp"));
        let devices =
            devices.lines().filter_map(|line| Some(parse_numbers(line.split_once(':')?.1)));
        let sum_column =
            |index: usize| devices.clone().filter_map(|row| row.get(index).copied()).sum();
        let mut tcp_lines = protocols.lines().filter(|line| line.starts_with("Tcp:"));
        let (names, values) = tcp_lines.next().zip(tcp_lines.next()).unwrap_or_default();
        let tcp = HashMap::from_iter(names.split_whitespace().zip(parse_numbers(values)));
        Self {
            time: Instant::now(),
            ticks: read_file("stat").lines().filter_map(parse_core).collect(),
            sent_bytes: sum_column(8),
            sent_packets: sum_column(9),
            connection_count: tcp.get("CurrEstab").copied().unwrap_or(0),
            opened_connection_count: tcp.get("ActiveOpens").copied().unwrap_or(0),
        }
    }

    pub fn compute_cpu_shares(&self, start: &Self, cores: &[usize]) -> CpuShares {
        let sum_ticks = |counters: &Self, index: usize| {
            cores.iter().filter_map(|core| Some(counters.ticks.get(core)?[index])).sum::<u64>()
        };
        let ticks: [_; 5] = std::array::from_fn(|index| {
            sum_ticks(self, index).saturating_sub(sum_ticks(start, index))
        });
        let total = ticks.iter().sum::<u64>().max(1) as f64;
        let [computing, kernel, disk_wait, steal, idle] =
            ticks.map(|ticks| (1000.0 * ticks as f64 / total).round() / 10.0);
        CpuShares { computing, kernel, disk_wait, steal, idle }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_are_those_of_the_given_cores_since_the_start() {
        let build_counters = |text: &str| MachineCounters {
            ticks: text.lines().filter_map(parse_core).collect(),
            ..MachineCounters::read()
        };
        let start =
            build_counters("cpu  9 9 9 9 9 9 9 9\ncpu0 0 0 0 0 0 0 0 0\ncpu1 5 5 5 5 5 5 5 5 0");
        let end = build_counters("cpu0 900 0 0 0 0 0 0 0\ncpu1 25 15 15 40 10 7 13 15 0");
        let expected =
            CpuShares { computing: 30.0, kernel: 20.0, disk_wait: 5.0, steal: 10.0, idle: 35.0 };
        assert_eq!(end.compute_cpu_shares(&start, &[1]), expected);
    }
}
