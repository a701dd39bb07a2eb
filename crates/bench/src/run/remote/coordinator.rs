//! [`Coordinator`]: keeps a run's load machines in step, and collects what they and the hosts'
//! monitors have measured. A run on one machine has a coordinator without peers.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

use super::clock::answer_clock_requests;
use super::connection::{Connection, Greeting, JOIN_TIMEOUT};
use super::external_faults::ExternalFaults;
use super::load_machine::RunPlan;
use super::monitor::MonitorTask;
use crate::history::{Event, Recorder, get_history_file_name};
use crate::trace::Trace;
use crate::usage::HostUsage;

/// Lets the start time reach every load machine before it is due.
const START_DELAY: Duration = Duration::from_millis(250);
/// A host that was destroyed never answers.
const MONITOR_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Phase {
    Preparation,
    Load,
    FinalState,
}

/// What the connections' tasks share.
struct Session {
    recorder: Arc<Recorder>,
    phase: watch::Sender<Phase>,
    faults: Mutex<ExternalFaults>,
    monitors: TaskTracker,
    hosts: Mutex<Vec<HostUsage>>,
}

struct Admission {
    session: Arc<Session>,
    plan: RunPlan,
    trace_checksum: u32,
    /// The next index, and where the admitted machines go.
    machines: tokio::sync::Mutex<(u32, mpsc::Sender<Connection>)>,
}

impl Admission {
    async fn serve_connection(&self, mut connection: Connection) -> anyhow::Result<()> {
        let Session { recorder, phase, faults, monitors, .. } = &*self.session;
        match connection.receive_message().await? {
            Greeting::LoadMachine { trace_checksum } => {
                self.admit_machine(connection, trace_checksum).await
            }
            Greeting::Monitor => monitors.track_future(self.serve_monitor(connection)).await,
            Greeting::Fault(mark) => {
                let is_loading = *phase.borrow() == Phase::Load;
                let answer = match is_loading {
                    true => faults.lock().apply_mark(mark, recorder),
                    false => Err("the load is not running".to_owned()),
                };
                connection.send_message(&answer).await
            }
        }
    }

    async fn admit_machine(&self, mut machine: Connection, checksum: u32) -> anyhow::Result<()> {
        let (index, admitted) = &mut *self.machines.lock().await;
        let answer = if checksum != self.trace_checksum {
            Err("the load machine's trace differs from the coordinator's".to_owned())
        } else if *index == self.plan.shard_count {
            Err(format!("the run already has its {index} load machines"))
        } else {
            Ok((*index, &self.plan))
        };
        machine.send_message(&answer).await?;
        answer.map_err(anyhow::Error::msg)?;
        answer_clock_requests(&mut machine, &self.session.recorder).await?;
        *index += 1;
        admitted.send(machine).await.ok().context("the run has ended")
    }

    async fn serve_monitor(&self, mut monitor: Connection) -> anyhow::Result<()> {
        let mut phase = self.session.phase.subscribe();
        let (network, honest_chains) =
            (self.plan.genesis.compute_network_id(), self.plan.honest_chains.clone());
        phase.wait_for(|phase| *phase >= Phase::Load).await?;
        monitor.send_message(&MonitorTask { network, honest_chains }).await?;
        phase.wait_for(|phase| *phase >= Phase::FinalState).await?;
        monitor.send_message(&()).await?;
        let usage = timeout(MONITOR_TIMEOUT, monitor.receive_message()).await;
        let usage = usage.context("a monitor did not report")??;
        self.session.hosts.lock().push(usage);
        Ok(())
    }
}

pub(in crate::run) struct Coordinator {
    session: Arc<Session>,
    /// Those of shard 1 and up.
    machines: Vec<Connection>,
    arrivals: Option<mpsc::Receiver<Connection>>,
    listener: Option<AbortOnDropHandle<()>>,
}

impl Coordinator {
    pub fn new(recorder: Arc<Recorder>) -> Self {
        let session = Session {
            recorder,
            phase: watch::Sender::new(Phase::Preparation),
            faults: Mutex::default(),
            monitors: TaskTracker::new(),
            hosts: Mutex::default(),
        };
        Self { session: session.into(), machines: Vec::new(), arrivals: None, listener: None }
    }

    /// Admits load machines, monitors and fault marks in the background. Returns the address.
    pub async fn listen(
        &mut self,
        address: &str,
        trace: &Trace,
        plan: RunPlan,
    ) -> anyhow::Result<SocketAddr> {
        let trace_checksum = block_in_place(|| trace.compute_checksum());
        let listener = TcpListener::bind(address).await;
        let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
        let local_address = listener.local_addr()?;
        let (admitted, arrivals) = mpsc::channel(plan.shard_count as usize);
        let (session, machines) = (self.session.clone(), (1, admitted).into());
        let admission = Arc::new(Admission { session, plan, trace_checksum, machines });
        let accept_connections = async move {
            while let Ok((stream, peer)) = listener.accept().await {
                let admission = admission.clone();
                tokio::spawn(async move {
                    let serve = async {
                        admission.serve_connection(Connection::new(stream, peer.to_string())?).await
                    };
                    if let Err(error) = serve.await {
                        eprintln!("warning: {peer}: {error:#}");
                    }
                });
            }
        };
        self.arrivals = Some(arrivals);
        self.listener = Some(AbortOnDropHandle::new(tokio::spawn(accept_connections)));
        Ok(local_address)
    }

    pub async fn wait_until_joined(&mut self) -> anyhow::Result<()> {
        let Some(arrivals) = &mut self.arrivals else { return Ok(()) };
        let (deadline, shard_count) = (Instant::now() + JOIN_TIMEOUT, arrivals.max_capacity());
        for joined_count in 1..shard_count {
            let machine = timeout_at(deadline, arrivals.recv()).await.ok().flatten();
            self.machines.push(machine.with_context(|| {
                format!("{joined_count} of {shard_count} load machines joined in {JOIN_TIMEOUT:?}")
            })?);
        }
        Ok(())
    }

    /// Returns a time of the history, which the other machines get too, once all have arrived here.
    pub async fn wait_for_shards(&mut self) -> anyhow::Result<u64> {
        try_join_all(self.machines.iter_mut().map(Connection::receive_message::<()>)).await?;
        let delay = if self.machines.is_empty() { Duration::ZERO } else { START_DELAY };
        let time_us = self.session.recorder.get_time_us() + delay.as_micros() as u64;
        try_join_all(self.machines.iter_mut().map(|machine| machine.send_message(&time_us)))
            .await?;
        Ok(time_us)
    }

    /// Returns time 0 of the trace.
    pub async fn start_load(&mut self) -> anyhow::Result<u64> {
        let time_us = self.wait_for_shards().await?;
        self.session.phase.send_replace(Phase::Load);
        Ok(time_us)
    }

    pub async fn end_load(&mut self) -> anyhow::Result<()> {
        self.wait_for_shards().await?;
        let Session { recorder, phase, faults, .. } = &*self.session;
        phase.send_replace(Phase::FinalState);
        faults.lock().end_lasting_faults(recorder);
        Ok(())
    }

    /// Saves the other machines' histories, and returns their usage and that of the monitored hosts.
    pub async fn collect_results(&mut self, directory: &Path) -> anyhow::Result<Vec<HostUsage>> {
        self.wait_for_shards().await?;
        let Session { recorder, faults, monitors, hosts, .. } = &*self.session;
        let collect = async |(index, machine): (u32, &mut Connection)| {
            answer_clock_requests(machine, recorder).await?;
            let usage = machine.receive_message::<HostUsage>().await?;
            machine.receive_file(&directory.join(get_history_file_name(index))).await?;
            anyhow::Ok(usage)
        };
        let mut usages = try_join_all((1..).zip(&mut self.machines).map(collect)).await?;
        monitors.close();
        monitors.wait().await;
        usages.append(&mut hosts.lock());
        // A fault of the operator's may stop any node.
        if faults.lock().is_empty() {
            for HostUsage { name, exited_nodes, .. } in &usages {
                for node in exited_nodes {
                    let description = format!("{node} exited on host {name}");
                    recorder.record_event(&Event::NodeExited { description });
                }
            }
        }
        Ok(usages)
    }
}
