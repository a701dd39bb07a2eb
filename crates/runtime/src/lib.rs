//! What a node takes from its machine, and the scheduling primitives that every role uses.
//!
//! Node code gets sockets, files, the wall clock, randomness and blocking threads only from
//! [`Host`], and monotonic time only from `tokio::time`. The same code therefore runs on a real
//! machine and in the deterministic simulation (feature `simulation`).

mod backoff;
mod blocking_drop;
mod blocking_pool;
mod call_gate;
mod deferred_input;
mod distance;
mod fair_queue;
mod fair_semaphore;
mod file_system;
mod format_version;
mod heavy_load;
mod host;
mod host_load;
mod io_failures;
mod keyed_rate_limiter;
mod local_time;
mod locked_file;
mod native_file_system;
mod native_platform;
#[cfg(feature = "next-version")]
pub mod next_version;
mod object_store;
mod parallel;
mod rate_limiter;
mod resolver;
mod retransmission;
mod shared_fetch;
#[cfg(feature = "simulation")]
pub mod simulation;
mod stagger;
mod supervisor_memory;
mod task_limit;
mod throttle;
mod timer_grid;
#[cfg_attr(not(target_os = "linux"), path = "unsupported_write_ring.rs")]
mod write_ring;

pub use backoff::{Backoff, add_jitter};
pub use blocking_drop::BlockingDrop;
pub use blocking_pool::BlockingPool;
pub use call_gate::{CallClass, CallGate};
pub use deferred_input::{defer_input, sleep_while_input_is_deferred};
pub use fair_queue::{FairQueue, FairQueueLimits};
pub use fair_semaphore::{FairLockGuard, FairSemaphore, FairSemaphoreLimits};
pub use file_system::{
    DIRECT_IO_ALIGNMENT_BYTES, DiskSpace, File, FileLock, FileStatus, FileSystem,
};
pub use format_version::{FormatVersion, UnsupportedFormat};
pub use heavy_load::{report_epoch_size, set_epoch_size_handler};
pub use host::{Acceptor, BoxFuture, ByteStream, Host, Listener, Platform, Socket};
pub use host_load::{HostLoad, HostMeter, HostPage, HostTurn};
pub use io_failures::{IoFailureWatch, record_io_failure};
pub use keyed_rate_limiter::KeyedRateLimiter;
pub use local_time::LocalTime;
pub use locked_file::LockedFile;
pub use object_store::ObjectStore;
pub use parallel::{join_computations, map_computations};
pub use rate_limiter::RateLimiter;
pub use resolver::{NameLookup, look_up_name};
pub use retransmission::shorten_retransmission_timeout;
pub use shared_fetch::SharedFetch;
pub use stagger::race_staggered;
pub use supervisor_memory::SupervisorMemory;
pub use task_limit::{TASK_LIMITS, count_available_threads, spawn_optional_thread};
pub use throttle::Throttle;
pub use timer_grid::TimerGrid;
pub use write_ring::WriteRing;
