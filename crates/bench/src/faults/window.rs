//! `measure_window`: disturbs nothing, and records what each node uses during its duration.

use buttonwood_protocol::NodeId;
use foldhash::HashMap;
use tokio::task::block_in_place;

use super::Injection;
use crate::history::{ProcessUsage, WindowUsage};
use crate::usage::{ProcessCounters, SocketCounters, read_pss_bytes};

struct Snapshot {
    time_us: u64,
    /// By process id.
    processes: HashMap<u32, (NodeId, ProcessCounters)>,
    sockets: SocketCounters,
}

impl Injection<'_> {
    fn take_snapshot(&self) -> anyhow::Result<Snapshot> {
        let time_us = self.get_time_us();
        let processes = self.context.list_process_ids().into_iter();
        let processes =
            processes.filter_map(|(node, id)| Some((id, (node, ProcessCounters::read(id)?))));
        Ok(Snapshot { time_us, processes: processes.collect(), sockets: SocketCounters::read()? })
    }

    /// What a process or a connection used is lost if it ends within the window.
    pub(super) async fn measure_window(&self) -> anyhow::Result<()> {
        let start = block_in_place(|| self.take_snapshot())?;
        self.wait_for_duration().await;
        let end = block_in_place(|| self.take_snapshot())?;
        let traffic = end.sockets.compute_traffic(&start.sockets);
        let nodes = end.processes.iter().map(|(id, (node, counters))| {
            let earlier =
                start.processes.get(id).map(|(_, counters)| *counters).unwrap_or_default();
            let usage = ProcessUsage {
                cpu_seconds: counters.compute_cpu_seconds(&earlier),
                received_bytes: traffic.get(id).map_or(0, |traffic| traffic.received_bytes),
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
