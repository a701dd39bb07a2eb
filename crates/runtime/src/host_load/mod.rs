//! One measure of a host's speed, which its supervisor takes and all its nodes read.
//!
//! The measure lives in one page of shared memory, so reading it is cheap, and an idle node
//! never wakes for it. See `journal/replication/host-load.md`.

mod cpu_counters;
mod delay;
mod epoch_interval;
mod meter;
mod page;
mod run_queue;

use std::time::Duration;

pub(crate) use cpu_counters::read_process_cpu_time;
#[cfg(feature = "simulation")]
pub(crate) use delay::compute_congestion_factor;
pub use meter::HostMeter;
pub(crate) use meter::{get_process_page, report_cpu_time};
pub use page::{HostPage, HostTurn};

/// How often the measure is updated.
pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Of a sample's weight in each mean.
const MEAN_HALF_LIFE: Duration = Duration::from_millis(750);

/// Means over about the last second. The default is a host about which nothing is known.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct HostLoad {
    /// How late a timer fires, which includes steal and throttling, or how long the nodes' threads wait for a CPU
    /// after a wake-up, whichever is more. An idle host has about 0.2 ms.
    pub cpu_delay: Duration,
    /// Of the small log writes of the host's replicas.
    pub sync_time: Duration,
    /// The cores that the nodes may use, within the affinity mask and the cgroup's quota. 0 if unknown.
    pub cores: f32,
    /// Those that were idle or ran programs of a lower priority, less the expected steal.
    pub spare_cores: f32,
    /// Those that the nodes which share this measure have used, as far as they have reported it.
    pub node_cores: f32,
    /// Of the CPU time that the host asked its hypervisor for.
    pub stolen_fraction: f32,
    /// Of the periods of the cgroup's quota.
    pub throttled_fraction: f32,
    /// How long the host's sequencers collect items for an epoch, so that CPU stays spare. It follows the load
    /// within a fraction of a second, and is 0 while over about 40% of the cores are spare.
    pub epoch_interval: Duration,
}

/// Returns what remains of a sample's weight after `elapsed`.
fn compute_decay(elapsed: Duration) -> f64 {
    (-elapsed.div_duration_f64(MEAN_HALF_LIFE)).exp2()
}
