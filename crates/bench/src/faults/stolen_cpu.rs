//! A process that takes a share of each of its cores, as another guest of a hypervisor does.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use rustix::process::setpriority_process;
use rustix::thread::gettid;

use crate::hosts::{list_allowed_cores, pin_thread};

/// Each core is taken once in this time.
const PERIOD: Duration = Duration::from_millis(20);
/// The scheduler weighs such a thread like 87 ordinary ones.
const HIGHEST_PRIORITY: i32 = -20;

#[derive(Clone, Debug, clap::Args)]
pub struct StealCpuOptions {
    #[arg(long)]
    percent: u8,
}

fn steal_core(core: usize, percent: u8) -> anyhow::Result<Infallible> {
    pin_thread(None, &[core])?;
    // Without root it competes as an equal, and the fault's `stolen_percent` shows what it got.
    _ = setpriority_process(Some(gettid()), HIGHEST_PRIORITY);
    loop {
        let started_at = Instant::now();
        while started_at.elapsed() < PERIOD * percent.into() / 100 {}
        std::thread::sleep(PERIOD.saturating_sub(started_at.elapsed()));
    }
}

/// Runs until it is killed.
pub fn steal_cpu(&StealCpuOptions { percent }: &StealCpuOptions) -> anyhow::Result<Infallible> {
    let (failures, first_failure) = std::sync::mpsc::channel();
    for core in list_allowed_cores()? {
        let failures = failures.clone();
        std::thread::spawn(move || failures.send(steal_core(core, percent)));
    }
    first_failure.recv()?
}
