//! The summary's lines about the busiest machines and nodes.

use std::fmt;

use super::RunMeasurements;

const LISTED_COUNT: usize = 6;

fn format_highest<'a>(cores: impl Iterator<Item = (&'a String, f64)>) -> String {
    let mut cores = Vec::from_iter(cores);
    cores.sort_by(|left, right| right.1.total_cmp(&left.1));
    let highest = cores.iter().take(LISTED_COUNT);
    Vec::from_iter(highest.map(|(name, cores)| format!("{name} {cores:.2}"))).join(", ")
}

pub(super) fn write_summary(
    formatter: &mut fmt::Formatter,
    RunMeasurements { hosts, election_count, .. }: &RunMeasurements,
) -> fmt::Result {
    let nodes = hosts.iter().flat_map(|host| &host.cores_by_node);
    let nodes = format_highest(nodes.map(|(node, cores)| (node, *cores)));
    writeln!(formatter, "cores of the busiest nodes: {nodes}")?;
    if hosts.len() > 1 {
        let busiest = format_highest(hosts.iter().map(|host| (&host.name, host.busy_cores)));
        writeln!(formatter, "cores of the busiest of {} machines: {busiest}", hosts.len())?;
    }
    election_count.map_or(Ok(()), |count| writeln!(formatter, "elections and handovers: {count}"))
}
