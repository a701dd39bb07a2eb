//! When the draft is due to be sealed.

use std::time::Duration;

use buttonwood_protocol::ChainId;
use buttonwood_runtime::Host;
use tokio::time::Instant;

use crate::{ChainSettings, EpochCadence};

/// An idle chain seals an empty epoch this often, which leaves most of the 10 s deadline for a
/// failover.
const IDLE_EPOCH_INTERVAL: Duration = Duration::from_secs(3);
const QUOTA_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const SLOT_MS: u64 = 10_000;
/// The offset between the slots of consecutive chains. It is near the golden ratio of a slot, which
/// spreads any number of chains evenly.
const SLOT_STRIDE_MS: u64 = 6_181;

pub struct Schedule {
    cadence: EpochCadence,
    min_interval: Duration,
    /// The least time from the last seal to the next: `min_interval`, stretched under congestion.
    interval: Duration,
    /// The start of one of this chain's slots. Checkpoint time fixes it, so a failover keeps it.
    slot_start: Instant,
    last_sealed_at: Option<Instant>,
}

impl Schedule {
    pub fn new(
        settings: &ChainSettings,
        chain: ChainId,
        checkpoint_time_ms: u64,
        now: Instant,
    ) -> Self {
        let slot_elapsed_ms = (checkpoint_time_ms + u64::from(chain.0) * SLOT_STRIDE_MS) % SLOT_MS;
        Self {
            cadence: settings.epoch_cadence,
            min_interval: Duration::from_millis(settings.min_epoch_interval_ms),
            interval: Duration::ZERO,
            slot_start: now + Duration::from_millis(SLOT_MS - slot_elapsed_ms),
            last_sealed_at: None,
        }
    }

    /// Returns when to seal a draft that is not full. A new sequencer seals at once, because the
    /// failover has used up part of the deadline.
    pub fn get_seal_time(&self, has_work: bool, now: Instant) -> Instant {
        self.last_sealed_at.map_or(now, |sealed_at| match self.cadence {
            EpochCadence::Adaptive if has_work => sealed_at + self.interval,
            EpochCadence::Adaptive => sealed_at + IDLE_EPOCH_INTERVAL,
            EpochCadence::Fixed => self.slot_start,
        })
    }

    /// Returns when to seal a draft that has used up the known quota. Only a certificate reports
    /// the refill, so waiting for the slot would limit the chain to one burst in two slots.
    pub fn get_quota_refresh_time(&self, now: Instant) -> Instant {
        let refresh_at = self.last_sealed_at.map_or(now, |time| time + QUOTA_REFRESH_INTERVAL);
        refresh_at.min(self.get_seal_time(true, now))
    }

    pub fn record_seal(&mut self, host: &Host, now: Instant) {
        self.interval = host.stretch_interval(self.min_interval).min(IDLE_EPOCH_INTERVAL);
        self.last_sealed_at = Some(now);
        while self.slot_start <= now {
            self.slot_start += Duration::from_millis(SLOT_MS);
        }
    }
}
