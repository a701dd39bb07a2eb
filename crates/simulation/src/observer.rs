//! Reads the nodes' log events: counts them, tracks each replica's role, and prints them in a replay.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};
use std::sync::Arc;

use buttonwood_messages::recovery::Halt;
use buttonwood_runtime::simulation::{MachineId, get_running_process};
use parking_lot::Mutex;
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::span::{Attributes, Id, Record};
use tracing::subscriber::Interest;
use tracing::{Event, Level, Metadata, Subscriber};

/// How often each fault, log event and kind of answer occurred.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters(pub BTreeMap<String, u64>);

impl Counters {
    pub fn add_count(&mut self, name: impl Into<String>, count: u64) {
        *self.0.entry(name.into()).or_default() += count;
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.0.get(name).copied().unwrap_or(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ObservedRole {
    Gated,
    Follower,
    Leader { term: u64 },
}

#[derive(Default)]
pub(crate) struct Observations {
    pub counters: Counters,
    /// The last role of each replica since its process started.
    pub roles: BTreeMap<MachineId, ObservedRole>,
    /// The machines whose replica has led or followed a leader, and so has caught up.
    pub caught_up_machines: BTreeSet<MachineId>,
    /// Each machine that became leader, with the term.
    pub elections: Vec<(MachineId, u64)>,
    /// The message of each chain replica that halted.
    pub halts: Vec<String>,
    /// The aggregator's halt for a forged checkpoint, until its key is rotated. `halts` omits it.
    pub expected_halt: Option<Halt>,
}

pub(crate) struct Observer {
    pub observations: Arc<Mutex<Observations>>,
    pub log_level: Option<Level>,
}

impl Observations {
    fn record_role(&mut self, machine: MachineId, text: &str) {
        let role = match text.strip_prefix("leader in term ").and_then(|term| term.parse().ok()) {
            Some(term) => ObservedRole::Leader { term },
            None if text.starts_with("behind the restart gate") => ObservedRole::Gated,
            None if text.starts_with("outdated") => ObservedRole::Gated,
            None => ObservedRole::Follower,
        };
        if text.starts_with("leader in term ") || text.starts_with("follower of replica ") {
            self.caught_up_machines.insert(machine);
        }
        let previous = self.roles.insert(machine, role);
        match role {
            ObservedRole::Leader { term } if !self.elections.contains(&(machine, term)) => {
                self.elections.push((machine, term));
                self.counters.add_count("raft: elections won", 1);
            }
            ObservedRole::Follower if previous == Some(ObservedRole::Gated) => {
                self.counters.add_count("raft: gate waits", 1);
            }
            _ => {}
        }
    }
}

fn is_own_event(metadata: &Metadata) -> bool {
    metadata.target().starts_with("buttonwood") && *metadata.level() <= Level::INFO
}

impl Subscriber for Observer {
    /// Simulations with different log levels can share a process, so no decision is cached.
    fn register_callsite(&self, metadata: &'static Metadata) -> Interest {
        if metadata.is_event() { Interest::sometimes() } else { Interest::never() }
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(self.log_level.unwrap_or(Level::INFO).max(Level::INFO).into())
    }

    fn enabled(&self, metadata: &Metadata) -> bool {
        // Libraries log much more than the nodes do, so they appear only from the debug level on.
        let is_printed = |level| level >= Level::DEBUG && *metadata.level() <= level;
        metadata.is_event() && (is_own_event(metadata) || self.log_level.is_some_and(is_printed))
    }

    fn event(&self, event: &Event) {
        let Some(process) = get_running_process() else { return };
        let mut fields = BTreeMap::new();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            fields.insert(field.name(), format!("{value:?}"));
        });
        let message = fields.remove("message").unwrap_or_default();
        if self.log_level.is_some_and(|level| *event.metadata().level() <= level) {
            let mut line = format!("{:>7} {:<24} {message}", process.elapsed_ms, process.name);
            for (name, value) in &fields {
                write!(line, " {name}={value}").expect("writing to a string succeeds");
            }
            println!("{line}");
        }
        if !is_own_event(event.metadata()) {
            return;
        }
        let mut observations = self.observations.lock();
        if let Some(problem) = fields.get("problem").filter(|text| text.contains("halted"))
            && observations
                .expected_halt
                .is_none_or(|halt| *problem != format!("halted to prevent a fork: {halt}"))
        {
            observations.halts.push(format!("{} {problem}", process.name));
        }
        match fields.get("role") {
            Some(role) => observations.record_role(process.machine, role),
            None => observations.counters.add_count(format!("log: {message}"), 1),
        }
    }

    fn new_span(&self, _: &Attributes) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record) {}
    fn record_follows_from(&self, _: &Id, _: &Id) {}
    fn enter(&self, _: &Id) {}
    fn exit(&self, _: &Id) {}
}
