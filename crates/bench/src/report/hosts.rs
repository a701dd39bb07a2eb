//! The summary's lines about the hosts and the busiest nodes.

use std::collections::BTreeMap;
use std::fmt;

use super::RunMeasurements;
use crate::usage::{CpuShares, HostUsage};

const LISTED_NODE_COUNT: usize = 6;

pub(super) fn write_summary(
    formatter: &mut fmt::Formatter,
    RunMeasurements { hosts, election_count, .. }: &RunMeasurements,
) -> fmt::Result {
    let nodes = BTreeMap::from_iter(hosts.iter().flat_map(|host| &host.cores_by_node));
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by(|left, right| right.1.total_cmp(left.1));
    let busiest =
        nodes.iter().take(LISTED_NODE_COUNT).map(|(name, cores)| format!("{name} {cores:.2}"));
    writeln!(formatter, "cores of the busiest nodes: {}", Vec::from_iter(busiest).join(", "))?;
    writeln!(
        formatter,
        "host             cores  % computing kernel disk steal idle  sent MB/s packets/s  written MB/s"
    )?;
    for host @ HostUsage { name, core_count, sent_packets_per_second, .. } in hosts {
        let CpuShares { computing, kernel, disk_wait, steal, idle } = host.cpu_percent;
        let [sent, written] = [host.sent_bytes_per_second, host.written_bytes_per_second]
            .map(|bytes| bytes as f64 / 1e6);
        writeln!(
            formatter,
            "  {name:14} {core_count:5} {computing:12.0} {kernel:6.0} {disk_wait:4.0} {steal:5.0} \
             {idle:4.0} {sent:10.1} {sent_packets_per_second:9} {written:13.1}"
        )?;
    }
    election_count.map_or(Ok(()), |count| writeln!(formatter, "elections and handovers: {count}"))
}
