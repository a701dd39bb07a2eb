//! [`HostPage`]: the memory that the processes of one host share. Any value in it affects only timing.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, io};

use memmap2::{MmapOptions, MmapRaw};

use super::epoch_interval::MAX_INTERVAL;
use super::meter::read_clock_us;
use super::{HostLoad, compute_decay};

/// One sync's weight, in fixed point so that it can decay.
const SYNC_WEIGHT: u64 = 1 << 10;
/// A longer sync counts as this, so that one stall is forgotten within a few seconds.
const MAX_SYNC_TIME: Duration = Duration::from_millis(500);

/// Work that the nodes of one host take turns at, so that its rate is bounded for the whole host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostTurn {
    ShedLeadership,
    AcceptLeadership,
    /// Probing a leader's dependencies.
    Probe,
}

const TURN_KIND_COUNT: usize = HostTurn::Probe as usize + 1;

/// The layout of the page. All zeros is a valid start.
#[repr(C)]
struct Fields {
    /// A monotonic clock that the meter advances.
    time_us: AtomicU64,
    /// The bits of an `f64` each.
    congestion_factor: AtomicU64,
    cpu_delay_s: AtomicU64,
    cores: AtomicU64,
    spare_cores: AtomicU64,
    node_cores: AtomicU64,
    stolen_fraction: AtomicU64,
    throttled_fraction: AtomicU64,
    epoch_interval_us: AtomicU64,
    /// The epochs that the sequencers have committed since the meter last took them.
    epoch_count: AtomicU64,
    /// Weighted sums, to which the replicas add.
    sync_time_us: AtomicU64,
    sync_weight: AtomicU64,
    /// The nodes' waits for a CPU since the meter's last sample.
    wait_time_us: AtomicU64,
    wakeup_count: AtomicU64,
    /// What the nodes have used since the meter last took it.
    node_cpu_time_us: AtomicU64,
    next_turn_times_us: [AtomicU64; TURN_KIND_COUNT],
}

pub(super) const PAGE_BYTES: usize = size_of::<Fields>();

pub struct HostPage {
    mapping: MmapRaw,
    /// Whether the meter may be in another process.
    is_shared: bool,
}

fn load_number(field: &AtomicU64) -> f64 {
    f64::from_bits(field.load(Relaxed))
}

impl HostPage {
    /// Returns a page that no other process sees.
    pub fn create_private() -> Self {
        let mapping = MmapOptions::new().len(PAGE_BYTES).map_anon();
        Self { mapping: mapping.expect("the process can map one page").into(), is_shared: false }
    }

    /// The size of `file` must be sealed.
    pub(super) fn map_file(file: &fs::File) -> io::Result<Self> {
        match file.metadata()?.len() {
            length if length == PAGE_BYTES as u64 => {
                Ok(Self { mapping: MmapRaw::map_raw(file)?, is_shared: true })
            }
            length => {
                Err(io::Error::other(format!("it has {length} bytes, expected {PAGE_BYTES}")))
            }
        }
    }

    fn get_fields(&self) -> &Fields {
        // SAFETY: the mapping is writable, aligned to a page, and `PAGE_BYTES` long for as long as `self`
        // lives. Every process accesses it only through these atomics, for which any bits are valid.
        #[allow(unsafe_code)]
        unsafe {
            &*self.mapping.as_ptr().cast()
        }
    }

    pub fn get_load(&self) -> HostLoad {
        let fields = self.get_fields();
        let sync_weight = fields.sync_weight.load(Relaxed).max(1);
        let sync_time_us = fields.sync_time_us.load(Relaxed).saturating_mul(SYNC_WEIGHT);
        HostLoad {
            cpu_delay: Duration::try_from_secs_f64(load_number(&fields.cpu_delay_s))
                .unwrap_or_default(),
            sync_time: Duration::from_micros(sync_time_us / sync_weight).min(MAX_SYNC_TIME),
            cores: load_number(&fields.cores) as f32,
            spare_cores: load_number(&fields.spare_cores) as f32,
            node_cores: load_number(&fields.node_cores) as f32,
            stolen_fraction: load_number(&fields.stolen_fraction) as f32,
            throttled_fraction: load_number(&fields.throttled_fraction) as f32,
            epoch_interval: Duration::from_micros(fields.epoch_interval_us.load(Relaxed))
                .min(MAX_INTERVAL),
        }
    }

    /// Returns 1 while timers fire on time, and more while threads wait for a CPU.
    pub fn get_congestion_factor(&self) -> f64 {
        load_number(&self.get_fields().congestion_factor).max(1.0)
    }

    /// Ignores `load.sync_time`, which comes from [`Self::record_sync_time`].
    pub(crate) fn publish_load(&self, load: HostLoad, congestion_factor: f64) {
        let fields = self.get_fields();
        for (field, value) in [
            (&fields.congestion_factor, congestion_factor),
            (&fields.cpu_delay_s, load.cpu_delay.as_secs_f64()),
            (&fields.cores, load.cores.into()),
            (&fields.spare_cores, load.spare_cores.into()),
            (&fields.node_cores, load.node_cores.into()),
            (&fields.stolen_fraction, load.stolen_fraction.into()),
            (&fields.throttled_fraction, load.throttled_fraction.into()),
        ] {
            field.store(value.to_bits(), Relaxed);
        }
        self.publish_epoch_interval(load.epoch_interval);
    }

    pub(super) fn publish_epoch_interval(&self, interval: Duration) {
        self.get_fields().epoch_interval_us.store(interval.as_micros() as u64, Relaxed);
    }

    /// Counts an epoch that a sequencer of this host has committed.
    pub fn count_epoch(&self) {
        self.get_fields().epoch_count.fetch_add(1, Relaxed);
    }

    pub(super) fn take_epoch_count(&self) -> u64 {
        self.get_fields().epoch_count.swap(0, Relaxed)
    }

    pub fn record_sync_time(&self, duration: Duration) {
        let fields = self.get_fields();
        fields.sync_weight.fetch_add(SYNC_WEIGHT, Relaxed);
        fields.sync_time_us.fetch_add(duration.min(MAX_SYNC_TIME).as_micros() as u64, Relaxed);
    }

    pub(super) fn record_waits(&self, total_time: Duration, wakeup_count: u64) {
        let fields = self.get_fields();
        fields.wakeup_count.fetch_add(wakeup_count, Relaxed);
        fields.wait_time_us.fetch_add(total_time.as_micros() as u64, Relaxed);
    }

    /// Returns the sums of [`Self::record_waits`] since the last call.
    pub(super) fn take_waits(&self) -> (Duration, u64) {
        let fields = self.get_fields();
        let total_time = Duration::from_micros(fields.wait_time_us.swap(0, Relaxed));
        (total_time, fields.wakeup_count.swap(0, Relaxed))
    }

    /// Lowers the weight of the recorded syncs. The mean of a host without new syncs stays.
    pub(crate) fn decay_sync_times(&self, elapsed: Duration) {
        let (fields, decay) = (self.get_fields(), compute_decay(elapsed));
        if fields.sync_weight.load(Relaxed) > SYNC_WEIGHT {
            for field in [&fields.sync_time_us, &fields.sync_weight] {
                field.fetch_sub((field.load(Relaxed) as f64 * (1.0 - decay)) as u64, Relaxed);
            }
        }
    }

    pub(super) fn add_node_cpu_time(&self, time_us: u64) {
        self.get_fields().node_cpu_time_us.fetch_add(time_us, Relaxed);
    }

    pub(super) fn take_node_cpu_time(&self) -> Duration {
        Duration::from_micros(self.get_fields().node_cpu_time_us.swap(0, Relaxed))
    }

    pub(super) fn get_time_us(&self) -> u64 {
        self.get_fields().time_us.load(Relaxed)
    }

    pub(crate) fn set_time(&self, time: Duration) {
        self.get_fields().time_us.store(time.as_micros() as u64, Relaxed);
    }

    /// Reserves the host's next `turn`, which lasts for `duration`, and returns the time until it starts.
    /// If that exceeds `max_wait`, it reserves nothing.
    pub fn reserve_turn(
        &self,
        turn: HostTurn,
        duration: Duration,
        max_wait: Duration,
    ) -> Option<Duration> {
        // The meter's clock stops while its supervisor is paused, and the nodes still need turns.
        let now_us =
            if self.is_shared { read_clock_us(libc::CLOCK_MONOTONIC) } else { self.get_time_us() };
        let field = &self.get_fields().next_turn_times_us[turn as usize];
        let mut next_time_us = field.load(Relaxed);
        loop {
            let wait = Duration::from_micros(next_time_us.saturating_sub(now_us));
            if wait > max_wait {
                return None;
            }
            let end_time_us = next_time_us.max(now_us).saturating_add(duration.as_micros() as u64);
            match field.compare_exchange(next_time_us, end_time_us, Relaxed, Relaxed) {
                Ok(_) => return Some(wait),
                Err(found_time_us) => next_time_us = found_time_us,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn turns_of_one_kind_follow_each_other_and_a_refused_one_reserves_nothing() {
        let page = HostPage::create_private();
        let reserve = |turn| page.reserve_turn(turn, SECOND, SECOND);
        let waits = [HostTurn::Probe; 4].map(reserve);
        assert_eq!(waits, [Some(Duration::ZERO), Some(SECOND), None, None]);
        assert_eq!(reserve(HostTurn::ShedLeadership), Some(Duration::ZERO));
        page.set_time(SECOND);
        assert_eq!(reserve(HostTurn::Probe), Some(SECOND));
        page.set_time(100 * SECOND);
        assert_eq!([HostTurn::Probe; 3].map(reserve), waits[..3]);
    }

    #[test]
    fn turn_in_a_shared_page_ends_without_a_meter() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(PAGE_BYTES as u64).unwrap();
        let duration = Duration::from_millis(5);
        for page in [(); 3].map(|()| HostPage::map_file(&file).unwrap()) {
            let wait = page.reserve_turn(HostTurn::Probe, duration, Duration::ZERO);
            assert_eq!(wait, Some(Duration::ZERO));
            std::thread::sleep(2 * duration);
        }
    }

    #[test]
    fn sync_time_follows_recent_syncs_and_stays_without_new_ones() {
        let page = HostPage::create_private();
        let run_for_ten_seconds = |sync_time_ms: Option<u64>| {
            for _ in 0..10 {
                sync_time_ms.inspect(|ms| page.record_sync_time(Duration::from_millis(*ms)));
                page.decay_sync_times(SECOND);
            }
            (page.get_load().sync_time.as_secs_f64() * 1e3).round()
        };
        assert_eq!(
            [None, Some(40), None, Some(2)].map(run_for_ten_seconds),
            [0.0, 40.0, 40.0, 2.0]
        );
    }
}
