//! [`HostMeter`]: the thread that measures a host, and the way in which its nodes find the result.

use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use super::cpu_counters::{CpuCounters, CpuEstimator, compute_spare_fraction};
use super::delay::DelayEstimator;
use super::epoch_interval::{EpochIntervalController, IntervalSample};
use super::page::PAGE_BYTES;
use super::run_queue::sample_thread_if_due;
use super::{HostLoad, HostPage, SAMPLE_INTERVAL, compute_decay};

/// The path of the inherited descriptor of the page. Only root can open the supervisor's own below `/proc`,
/// because that process is not dumpable.
const VARIABLE: &str = "BUTTONWOOD_HOST_PAGE";
/// No multiple of a scheduler's tick, so that timers meet every phase of it.
const TIMER_INTERVAL: Duration = Duration::from_micros(6_700);
/// How often the epoch interval is updated while under `MAX_BUSY_SPARE_FRACTION` of the cores are spare.
const BUSY_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_BUSY_SPARE_FRACTION: f32 = 0.8;

/// Measures the cores and the cgroup of the thread that has started it, until it is dropped.
pub struct HostMeter {
    page: Arc<HostPage>,
    /// `None` where processes cannot share the page. Each then measures the host itself.
    file: Option<fs::File>,
}

impl HostMeter {
    pub const THREAD_NAME: &str = "host-meter";

    pub fn start() -> io::Result<Self> {
        let file = create_shared_file()?;
        let page = match &file {
            Some(file) => HostPage::map_file(file)?,
            None => HostPage::create_private(),
        };
        Ok(Self { page: start_measuring(page)?, file })
    }

    pub fn get_load(&self) -> HostLoad {
        self.page.get_load()
    }

    /// Makes the process of `command` read this measure.
    pub fn share_with(&self, command: &mut Command) {
        if let Some(file) = &self.file {
            command.env(VARIABLE, format!("/proc/self/fd/{}", file.as_raw_fd()));
        }
    }
}

#[cfg(target_os = "linux")]
fn create_shared_file() -> io::Result<Option<fs::File>> {
    use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
    // Without `CLOEXEC`: a `pre_exec` hook that cleared it would make each spawn a `fork`.
    let file = fs::File::from(memfd_create("buttonwood-host", MemfdFlags::ALLOW_SEALING)?);
    file.set_len(PAGE_BYTES as u64)?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(Some(file))
}

#[cfg(not(target_os = "linux"))]
fn create_shared_file() -> io::Result<Option<fs::File>> {
    Ok(None)
}

/// Fails unless `path` is a sealed file in memory, so that a wrong path damages no other file.
fn open_shared_page(path: &std::ffi::OsStr) -> io::Result<HostPage> {
    let file = fs::File::options().read(true).write(true).open(path)?;
    #[cfg(target_os = "linux")]
    if !rustix::fs::fcntl_get_seals(&file)?.contains(rustix::fs::SealFlags::SHRINK) {
        return Err(io::Error::other("its size is not sealed"));
    }
    HostPage::map_file(&file)
}

static PAGE: LazyLock<Arc<HostPage>> = LazyLock::new(|| {
    if let Some(path) = env::var_os(VARIABLE) {
        match open_shared_page(&path) {
            Ok(page) => return Arc::new(page),
            Err(error) => {
                tracing::warn!(%error, ?path, "cannot read the supervisor's measure of the host");
            }
        }
    }
    start_measuring(HostPage::create_private()).unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot start the thread that measures the host");
        Arc::new(HostPage::create_private())
    })
});

/// Returns the supervisor's page. A process without one starts to measure the host at the first call.
/// The calling thread adds its own waits.
pub(crate) fn get_process_page() -> &'static Arc<HostPage> {
    sample_thread_if_due(&PAGE);
    report_cpu_time();
    &PAGE
}

/// Adds this process's CPU time to its page, if it has one, at most once in [`SAMPLE_INTERVAL`]. Nodes call
/// this as they work, because the meter would have to read a file for each of thousands of them.
pub(crate) fn report_cpu_time() {
    static REPORTED_AT_US: AtomicU64 = AtomicU64::new(0);
    static REPORTED_CPU_TIME_US: AtomicU64 = AtomicU64::new(0);
    let Some(page) = LazyLock::get(&PAGE) else { return };
    let now_us = page.get_time_us();
    if now_us.abs_diff(REPORTED_AT_US.load(Relaxed)) >= SAMPLE_INTERVAL.as_micros() as u64 {
        REPORTED_AT_US.store(now_us, Relaxed);
        // Unlike `read_process_cpu_time`, this is one system call, and exact.
        let time_us = read_clock_us(libc::CLOCK_PROCESS_CPUTIME_ID);
        page.add_node_cpu_time(
            time_us.saturating_sub(REPORTED_CPU_TIME_US.fetch_max(time_us, Relaxed)),
        );
    }
}

pub(super) fn read_clock_us(clock_id: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the write. After a failure it stays zero.
    #[allow(unsafe_code)]
    unsafe {
        libc::clock_gettime(clock_id, &mut time)
    };
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

fn start_measuring(page: HostPage) -> io::Result<Arc<HostPage>> {
    let page = Arc::new(page);
    let weak_page = Arc::downgrade(&page);
    thread::Builder::new()
        .name(HostMeter::THREAD_NAME.to_owned())
        .spawn(move || run_meter(&weak_page))?;
    Ok(page)
}

fn run_meter(page: &Weak<HostPage>) {
    let ([mut timers, mut waits], mut cpu) =
        (<[DelayEstimator; 2]>::default(), CpuEstimator::default());
    let (started_at, mut sampled_at) = (Instant::now(), Instant::now());
    let mut node_cores = 0.0;
    let (mut counters, mut counters_read_at) = (CpuCounters::read(), Instant::now());
    let mut controller = EpochIntervalController::new();
    cpu.add_sample(counters, Duration::ZERO);
    loop {
        let due_time = Instant::now() + TIMER_INTERVAL;
        thread::sleep(TIMER_INTERVAL);
        let now = Instant::now();
        timers.record_timer(now - due_time);
        let Some(page) = page.upgrade() else { return };
        page.set_time(now - started_at);
        let elapsed = now - sampled_at;
        let (load, counters_age) = (page.get_load(), now - counters_read_at);
        let is_busy = load.spare_cores < MAX_BUSY_SPARE_FRACTION * load.cores;
        if elapsed >= SAMPLE_INTERVAL || is_busy && counters_age >= BUSY_SAMPLE_INTERVAL {
            let previous = std::mem::replace(&mut counters, CpuCounters::read());
            counters_read_at = now;
            let spare_fraction = compute_spare_fraction(previous, counters, counters_age);
            let epoch_count = page.take_epoch_count();
            let sample = IntervalSample { elapsed: counters_age, spare_fraction, epoch_count };
            controller.add_sample(sample, load);
            page.publish_epoch_interval(controller.get_interval());
        }
        if elapsed >= SAMPLE_INTERVAL {
            sampled_at = now;
            let (wait_time, wakeup_count) = page.take_waits();
            waits.record_waits(wait_time, wakeup_count);
            timers.finish_sample(elapsed);
            waits.finish_sample(elapsed);
            cpu.add_sample(counters, elapsed);
            page.decay_sync_times(elapsed);
            let sample_cores = page.take_node_cpu_time().div_duration_f32(elapsed);
            node_cores = sample_cores + (node_cores - sample_cores) * compute_decay(elapsed) as f32;
            let cpu_delay = timers.get_mean_delay().max(waits.get_mean_delay());
            let epoch_interval = controller.get_interval();
            page.publish_load(
                HostLoad { cpu_delay, node_cores, epoch_interval, ..cpu.get_load() },
                timers.get_factor().max(waits.get_factor()),
            );
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn page_that_a_child_would_open_shares_the_measure_and_the_syncs() {
        let (meter, mut command) = (HostMeter::start().unwrap(), Command::new("true"));
        meter.share_with(&mut command);
        let page = open_shared_page(command.get_envs().next().unwrap().1.unwrap()).unwrap();
        page.record_sync_time(Duration::from_millis(7));
        assert_eq!(meter.get_load().sync_time, Duration::from_millis(7));
        let deadline = Instant::now() + Duration::from_secs(60);
        while page.get_load().cores == 0.0 {
            assert!(Instant::now() < deadline, "the meter has published nothing");
            thread::sleep(SAMPLE_INTERVAL / 5);
        }
        assert!(page.get_load().cpu_delay > Duration::ZERO);
    }

    #[test]
    fn child_opens_the_page_without_the_descriptor_of_its_supervisor() {
        let (meter, mut command) = (HostMeter::start().unwrap(), Command::new("sh"));
        command.args(["-c", &format!("read line; test $(wc -c < ${VARIABLE}) = {PAGE_BYTES}")]);
        meter.share_with(&mut command);
        let mut child = command.stdin(std::process::Stdio::piped()).spawn().unwrap();
        drop(meter);
        // This closes the child's standard input first.
        assert!(child.wait().unwrap().success());
    }

    #[test]
    fn process_that_reads_its_page_reports_its_cpu_time() {
        let deadline = Instant::now() + Duration::from_secs(60);
        while get_process_page().get_load().node_cores == 0.0 {
            assert!(Instant::now() < deadline, "the meter has published no node_cores");
            thread::sleep(SAMPLE_INTERVAL / 5);
        }
    }

    #[test]
    fn ordinary_file_of_the_same_size_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(PAGE_BYTES as u64).unwrap();
        assert!(open_shared_page(file.path().as_os_str()).is_err());
    }
}
