//! What a replica knows about its own deliveries: whether it has a relayer, which exits are late, and
//! how long the transfers that it credits have spent in each stage.
//!
//! No two machines' clocks are compared. The source reports its own durations, and the time from its
//! certificate to the destination's is the difference of two checkpoint times.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use buttonwood_messages::health::LatePair;
use buttonwood_metrics::{Counter, DurationHistogram, Scrape, build_label};
use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_protocol::{Certificate, ClaimBundle, Height};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::publisher::PublisherCounts;
use crate::relayer_silence::RelayerSilence;
use crate::wire::SourceDurations;
use crate::{CertifiedExits, MAX_RELAYER_OUTAGE};

const STAGES: [&str; 5] = [
    "source_commit",
    "source_certification",
    "delivery",
    "destination_commit",
    "destination_certification",
];
const STAGE_BOUNDS_MS: [u32; 15] =
    [2, 5, 10, 20, 35, 50, 75, 125, 250, 500, 1_000, 2_500, 5_000, 12_000, 60_000];
const TOTAL_BOUNDS_MS: [u32; 26] = [
    20, 40, 60, 80, 100, 120, 150, 200, 250, 300, 400, 500, 700, 1_000, 1_500, 2_000, 2_500, 3_500,
    5_000, 7_000, 10_000, 15_000, 21_000, 60_000, 600_000, 3_600_000,
];

pub struct DeliveryMonitor {
    /// The latest epochs that this replica has committed, by ascending height.
    epochs: Mutex<VecDeque<EpochTimes>>,
    /// Since when the running sequencer has had no relayer, and whether that was logged.
    relayer_outage: Mutex<Option<(Instant, bool)>>,
    pub(crate) relayer_silence: Mutex<RelayerSilence>,
    publisher: Mutex<Option<Weak<dyn PublisherStatus>>>,
    pub(crate) ignored_bundle_count: Counter,
    useless_bundle_count: Counter,
    total_time: DurationHistogram,
    stage_times: [DurationHistogram; STAGES.len()],
}

pub(crate) trait PublisherStatus: Send + Sync {
    fn list_late_pairs(&self) -> Vec<LatePair>;
    fn count_pairs(&self) -> usize;
    fn get_counts(&self) -> PublisherCounts;
    fn count_connected_relayers(&self) -> usize;
}

struct EpochTimes {
    height: Height,
    /// Of its oldest operation.
    received_at: Instant,
    committed_at: Instant,
    source_durations: SourceDurations,
    /// Each with its number of first credits. Emptied by the certificate.
    bundles: Vec<(BundleTimes, usize)>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct BundleTimes {
    source_durations: SourceDurations,
    checkpoint_time_ms: u64,
    received_at: Instant,
}

impl BundleTimes {
    pub fn new(
        bundle: &ClaimBundle,
        source_durations: SourceDurations,
        received_at: Instant,
    ) -> Self {
        let checkpoint_time_ms = bundle.inclusion.get_checkpoint().time_ms;
        Self { source_durations, checkpoint_time_ms, received_at }
    }
}

impl Default for DeliveryMonitor {
    fn default() -> Self {
        Self {
            epochs: Mutex::default(),
            relayer_outage: Mutex::default(),
            relayer_silence: Mutex::default(),
            publisher: Mutex::default(),
            ignored_bundle_count: Counter::default(),
            useless_bundle_count: Counter::default(),
            total_time: DurationHistogram::new(&TOTAL_BOUNDS_MS),
            stage_times: STAGES.map(|_| DurationHistogram::new(&STAGE_BOUNDS_MS)),
        }
    }
}

impl DeliveryMonitor {
    /// Call it just before the epoch's bundles are reported as committed.
    pub fn record_commit(&self, height: Height, now: Instant) {
        let mut epochs = self.epochs.lock();
        // A chain that abandons epochs uses their heights again.
        epochs.retain(|epoch| {
            epoch.height < height && height.0 - epoch.height.0 < MAX_UNSTORED_EPOCHS
        });
        let (source_durations, bundles) = Default::default();
        epochs.push_back(EpochTimes {
            height,
            received_at: now,
            committed_at: now,
            source_durations,
            bundles,
        });
    }

    /// Records when the sequencer received an operation that the committed epoch has executed.
    pub fn record_operation(&self, height: Height, received_at: Instant) {
        self.modify_epoch(height, |epoch| epoch.received_at = epoch.received_at.min(received_at));
    }

    /// Call it before the epoch is published. Returns the time since its commit, if this replica
    /// committed it.
    pub fn record_certificate(&self, certificate: &Certificate, now: Instant) -> Option<Duration> {
        let time_ms = certificate.inclusion.get_checkpoint().time_ms;
        self.modify_epoch(certificate.header.height, |epoch| {
            let certification = now - epoch.committed_at;
            let to_ms = |duration: Duration| duration.as_millis().try_into().unwrap_or(u16::MAX);
            epoch.source_durations = SourceDurations {
                commit_ms: to_ms(epoch.committed_at - epoch.received_at),
                certification_ms: to_ms(certification),
            };
            for (bundle, credit_count) in std::mem::take(&mut epoch.bundles) {
                let since_exit =
                    Duration::from_millis(time_ms.saturating_sub(bundle.checkpoint_time_ms));
                let durations = [
                    Duration::from_millis(bundle.source_durations.commit_ms.into()),
                    Duration::from_millis(bundle.source_durations.certification_ms.into()),
                    since_exit.saturating_sub(now - bundle.received_at),
                    epoch.committed_at - bundle.received_at,
                    certification,
                ];
                self.total_time.observe_items(durations.iter().sum(), credit_count as u64);
                for (histogram, duration) in self.stage_times.iter().zip(durations) {
                    histogram.observe_items(duration, credit_count as u64);
                }
            }
            certification
        })
    }

    /// Returns for how long the sequencer has had no relayer. Meaningful only while one runs.
    pub fn get_relayer_outage(&self) -> Option<Duration> {
        self.relayer_outage.lock().map(|(time, _)| time.elapsed())
    }

    /// Returns for how long the sequencer has awaited a receipt or a missing bundle, without a message
    /// from any relayer.
    pub fn get_relayer_silence(&self) -> Duration {
        self.relayer_silence.lock().get_duration(Instant::now())
    }

    /// Returns true once in each outage that exceeds [`MAX_RELAYER_OUTAGE`].
    pub(crate) fn take_outage_warning(&self) -> bool {
        self.relayer_outage.lock().as_mut().is_some_and(|(time, is_logged)| {
            time.elapsed() > MAX_RELAYER_OUTAGE && !std::mem::replace(is_logged, true)
        })
    }

    /// Returns the destinations whose exits have waited for a few seconds.
    pub fn list_late_pairs(&self) -> Vec<LatePair> {
        self.get_publisher().map(|publisher| publisher.list_late_pairs()).unwrap_or_default()
    }

    /// Counts the destinations with unacknowledged or held exits.
    pub fn count_open_pairs(&self) -> usize {
        self.get_publisher().map_or(0, |publisher| publisher.count_pairs())
    }

    /// Counts the exits that the running sequencer has sent to a relayer, repeats included.
    pub fn count_pushed_exits(&self) -> u64 {
        self.get_publisher().map_or(0, |publisher| publisher.get_counts().pushed_exit_count)
    }

    /// Counts the bundles that were repeats, malformed, beyond their window, or of a suspended source.
    pub fn count_ignored_bundles(&self) -> u64 {
        self.ignored_bundle_count.get()
    }

    /// Returns 0 unless this replica is the sequencer.
    pub fn count_connected_relayers(&self) -> usize {
        self.get_publisher().map_or(0, |publisher| publisher.count_connected_relayers())
    }

    fn get_publisher(&self) -> Option<Arc<dyn PublisherStatus>> {
        self.publisher.lock().as_ref()?.upgrade()
    }

    pub(crate) fn set_publisher(&self, publisher: Arc<dyn PublisherStatus>) {
        *self.publisher.lock() = Some(Arc::downgrade(&publisher));
    }

    pub fn collect_metrics(&self, scrape: &mut Scrape) {
        // Most replicas never sequence, and would only add empty series.
        if self.epochs.lock().is_empty() {
            return;
        }
        let help = "Destinations with unacknowledged or held exits of this chain";
        scrape.add_gauge("buttonwood_delivery_open_pairs", help, self.count_open_pairs() as f64);
        let counts = self.get_publisher().map(|it| it.get_counts()).unwrap_or_default();
        for (name, help, total) in [
            ("pushed_exits", "Exits that this sequencer has pushed", counts.pushed_exit_count),
            ("delayed_exits", "Those that waited or were repeated", counts.delayed_exit_count),
            ("history_lookups", "Epochs that it has read for those", counts.history_lookup_count),
            ("ignored_bundles", "Bundles not verified", self.count_ignored_bundles()),
            ("useless_bundles", "Verified bundles with no credit", self.useless_bundle_count.get()),
        ] {
            scrape.add_total(&format!("buttonwood_delivery_{name}"), help, total as f64);
        }
        let help =
            "Time from a withdrawal's arrival at its source to the certificate of its credit";
        scrape.add_histogram("buttonwood_transfer_settlement_seconds", help, &self.total_time);
        let stages =
            STAGES.map(|stage| build_label("stage", stage)).into_iter().zip(&self.stage_times);
        scrape.add_histograms("buttonwood_transfer_stage_seconds", "That time by stage", stages);
    }

    pub(crate) fn get_source_durations(&self, certified: &CertifiedExits) -> SourceDurations {
        let height = certified.certificate.header.height;
        self.modify_epoch(height, |epoch| epoch.source_durations).unwrap_or_default()
    }

    pub(crate) fn record_credits(&self, bundle: BundleTimes, credit_count: usize) {
        if credit_count == 0 {
            self.useless_bundle_count.inc();
        } else if let Some(epoch) = self.epochs.lock().back_mut() {
            epoch.bundles.push((bundle, credit_count));
        }
    }

    pub(crate) fn set_relayer_lost_at(&self, time: Option<Instant>) {
        *self.relayer_outage.lock() = time.map(|time| (time, false));
    }

    fn modify_epoch<R>(
        &self,
        height: Height,
        modify: impl FnOnce(&mut EpochTimes) -> R,
    ) -> Option<R> {
        self.epochs.lock().iter_mut().rfind(|epoch| epoch.height == height).map(modify)
    }
}
