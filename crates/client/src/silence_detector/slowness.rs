//! Finds a server that answers, but on a host that is clearly slower than another server's. See
//! `journal/measurements/saturation-on-separate-hosts.md`.
//!
//! A busy connection is probed now and then. If those probes are slow, the server and a few random others are
//! compared on new connections, so that the client's own uploads, downloads and pauses delay all alike.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use buttonwood_runtime::Host;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{ServerList, probe_server};
use crate::TrustRoots;
use crate::server::Server;

/// A connection is probed at most once for this many reads, and once in this time.
pub(crate) const READS_PER_PROBE: u32 = 16;
const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A probe that fails counts as this long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A response time is the mean of this many probes, without the slowest.
const SAMPLE_COUNT: usize = 6;
const COMPARISON_ROUND_INTERVAL: Duration = Duration::from_millis(50);
const MAX_COMPARED_ALTERNATIVES: usize = 4;
/// A server is slow if it takes this much longer than it has at its best, which its distance explains, and
/// also this much longer than `MIN_SLOWDOWN` times the time of another.
const MIN_DELAY: Duration = Duration::from_millis(15);
const MIN_SLOWDOWN: u32 = 4;
/// Between two comparisons of one client. Each doubles it, because its handshakes burden servers that may all
/// be overloaded, and the client's own load may be the cause. It is reset after twice the maximum without one.
const MIN_COMPARISON_INTERVAL: Duration = Duration::from_secs(2);
const MAX_COMPARISON_INTERVAL: Duration = Duration::from_secs(120);
const MEASUREMENT_LIFETIME: Duration = Duration::from_millis(1_500);

/// By URL, a response time and its expiry, which is locked during a measurement.
pub(crate) type Measurements =
    Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Option<(Duration, Instant)>>>>>;

/// Spaces the comparisons of one client's servers.
#[derive(Default)]
pub(crate) struct ComparisonSchedule {
    /// With the interval that follows it.
    last_comparison: Option<(Instant, Duration)>,
}

impl ComparisonSchedule {
    fn try_begin(&mut self, now: Instant) -> bool {
        self.last_comparison.take_if(|(time, _)| now >= *time + 2 * MAX_COMPARISON_INTERVAL);
        let interval = match self.last_comparison {
            Some((time, interval)) if now < time + interval => return false,
            Some((_, interval)) => MAX_COMPARISON_INTERVAL.min(2 * interval),
            None => MIN_COMPARISON_INTERVAL,
        };
        self.last_comparison = Some((now, interval));
        true
    }
}

pub(crate) struct SlownessDetector {
    server: Weak<Server>,
    known_servers: ServerList,
    trust_roots: TrustRoots,
    /// Set once a replica has named the server as its sequencer, which no other server can replace.
    is_sequencer: AtomicBool,
    recent_times: Mutex<VecDeque<Duration>>,
    min_time: Mutex<Duration>,
}

/// Returns the mean without the longest time, which one pause may have caused.
fn compute_typical_time(times: impl IntoIterator<Item = Duration>) -> Duration {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.pop();
    times.iter().sum::<Duration>().checked_div(times.len() as u32).unwrap_or_default()
}

/// Returns the index of the first of `alternative_times` that is clearly shorter than `own_time`.
fn choose_alternative(
    own_time: Duration,
    min_time: Duration,
    alternative_times: &[Duration],
) -> Option<usize> {
    let is_faster = |time: &Duration| own_time > min_time.max(*time * MIN_SLOWDOWN) + MIN_DELAY;
    alternative_times.iter().position(is_faster)
}

async fn time_probe(server: Arc<Server>) -> Duration {
    let started_at = Instant::now();
    match timeout(PROBE_TIMEOUT, probe_server(server)).await {
        Ok(true) => started_at.elapsed(),
        _ => PROBE_TIMEOUT,
    }
}

impl SlownessDetector {
    pub fn new(server: Weak<Server>, known_servers: ServerList, trust_roots: TrustRoots) -> Self {
        let (is_sequencer, recent_times) = Default::default();
        let min_time = Mutex::new(PROBE_TIMEOUT);
        Self { server, known_servers, trust_roots, is_sequencer, recent_times, min_time }
    }

    pub fn mark_sequencer(&self) {
        self.is_sequencer.store(true, Ordering::Relaxed);
    }

    /// Probes the server once. Returns whether the client should leave it, and has then stored the
    /// replacement in `known_servers`.
    pub async fn detect_slowness(&self) -> bool {
        let Some(server) = self.server.upgrade() else { return false };
        let mut alternatives = self.known_servers.list_servers();
        alternatives.retain(|other| other.get_host_name() != server.get_host_name());
        if !alternatives.is_empty()
            && !self.is_sequencer.load(Ordering::Relaxed)
            && self.record_time(time_probe(server.clone()).await)
            && self.known_servers.schedule.lock().try_begin(Instant::now())
            && let Some(replacement) = Box::pin(self.compare_servers(&server, alternatives)).await
        {
            self.recent_times.lock().clear();
            self.known_servers.store_replacement(&server, &replacement);
            return true;
        }
        drop(server);
        sleep(PROBE_INTERVAL).await;
        false
    }

    /// Returns whether the recent probes were slow.
    fn record_time(&self, time: Duration) -> bool {
        let (mut times, mut min_time) = (self.recent_times.lock(), self.min_time.lock());
        *min_time = time.min(*min_time);
        times.push_front(time);
        times.truncate(SAMPLE_COUNT);
        times.len() == SAMPLE_COUNT
            && compute_typical_time(times.iter().copied()) > *min_time + MIN_DELAY
    }

    /// The choice among the faster servers is random, so that a slow server's clients spread.
    async fn compare_servers(
        &self,
        server: &Arc<Server>,
        mut alternatives: Vec<Arc<Server>>,
    ) -> Option<Arc<Server>> {
        let host = Host::real();
        alternatives.sort_by_cached_key(|_| host.get_random_u64());
        alternatives.truncate(MAX_COMPARED_ALTERNATIVES);
        let servers = [server].into_iter().chain(&alternatives);
        let times = join_all(servers.map(|server| self.measure_server(&server.url))).await;
        let index = choose_alternative(times[0], *self.min_time.lock(), &times[1..])?;
        Some(alternatives.swap_remove(index))
    }

    /// Returns the response time on a new connection, or a recent measurement of it.
    async fn measure_server(&self, url: &str) -> Duration {
        let measurement =
            self.known_servers.measurements.lock().entry(url.into()).or_default().clone();
        let mut measurement = measurement.lock().await;
        if let Some((time, _)) = measurement.filter(|(_, expiry)| Instant::now() < *expiry) {
            return time;
        }
        let Ok(copy) = Server::new(url, &self.trust_roots, &ServerList::default()) else {
            return PROBE_TIMEOUT;
        };
        let mut times = Vec::new();
        while times.len() <= SAMPLE_COUNT && !times.ends_with(&[PROBE_TIMEOUT; 2]) {
            times.push(time_probe(copy.clone()).await);
            sleep(COMPARISON_ROUND_INTERVAL).await;
        }
        // The first probe has connected.
        let is_complete = times.len() > SAMPLE_COUNT;
        let time = if is_complete { compute_typical_time(times.drain(1..)) } else { PROBE_TIMEOUT };
        *measurement = Some((time, Instant::now() + MEASUREMENT_LIFETIME));
        time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose(own_ms: u64, min_ms: u64, alternatives_ms: &[u64]) -> Option<usize> {
        let times = Vec::from_iter(alternatives_ms.iter().copied().map(Duration::from_millis));
        choose_alternative(Duration::from_millis(own_ms), Duration::from_millis(min_ms), &times)
    }

    #[test]
    fn neither_distance_nor_a_shared_delay_nor_one_pause_makes_a_server_slow() {
        assert_eq!(choose(60, 1, &[40, 1_000, 2, 1]), Some(2));
        assert_eq!(choose(60, 55, &[1]), None);
        assert_eq!(choose(200, 1, &[60, 150]), None);
        assert_eq!(choose(12, 0, &[0]), None);
        let times = [2, 900, 4].map(Duration::from_millis);
        assert_eq!(compute_typical_time(times), Duration::from_millis(3));
    }

    #[test]
    fn client_whose_servers_all_stay_slow_compares_them_ever_less_often() {
        let (start, mut schedule) = (Instant::now(), ComparisonSchedule::default());
        let is_due = |second: &u64| schedule.try_begin(start + Duration::from_secs(*second));
        let seconds = Vec::from_iter((0..400).chain(1_000..1_003).filter(is_due));
        assert_eq!(seconds, [0, 2, 6, 14, 30, 62, 126, 246, 366, 1_000, 1_002]);
    }
}
