//! Finds the servers whose hosts are silent, so that a failover does not wait for each in turn.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

const MAX_PROBED_SERVERS: usize = 64;
/// If no server accepts within this time, nothing is concluded.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a server may take beyond twice the time of the fastest server, or twice its own last.
const GRACE_PERIOD: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(crate) struct Prober {
    /// By server index. Without them, every probe would find a distant server silent.
    last_connect_times: Arc<Mutex<BTreeMap<usize, Duration>>>,
}

impl Prober {
    /// Returns the indexes of the `attempts` that stay unanswered while another is accepted. Each
    /// attempt connects to one server, and returns whether it was accepted.
    pub async fn list_silent_servers(
        &self,
        attempts: Vec<impl Future<Output = bool> + Send + 'static>,
    ) -> Vec<usize> {
        let started_at = Instant::now();
        let probes =
            attempts.into_iter().take(MAX_PROBED_SERVERS).enumerate().map(|(index, attempt)| {
                let last_connect_times = self.last_connect_times.clone();
                // A task of its own, so that an answer after the deadline is still timed.
                tokio::spawn(timeout_at(started_at + PROBE_TIMEOUT, async move {
                    let connect_time = attempt.await.then(|| started_at.elapsed());
                    last_connect_times.lock().extend(connect_time.map(|time| (index, time)));
                    (index, connect_time)
                }))
            });
        let mut probes = FuturesUnordered::from_iter(probes);
        let mut silent_indexes = Vec::from_iter(0..probes.len());
        let (mut fastest_time, mut deadline) = (None, started_at + PROBE_TIMEOUT);
        while let Ok(Some(Ok(Ok((index, connect_time))))) =
            timeout_at(deadline, probes.next()).await
        {
            silent_indexes.retain(|other| *other != index);
            fastest_time = fastest_time.or(connect_time);
            if let Some(fastest_time) = fastest_time {
                let last_connect_times = self.last_connect_times.lock();
                let times = silent_indexes.iter().filter_map(|index| last_connect_times.get(index));
                deadline =
                    started_at + 2 * times.copied().fold(fastest_time, Ord::max) + GRACE_PERIOD;
            }
        }
        if fastest_time.is_some() { silent_indexes } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const SILENT: (u64, bool) = (60_000, true);
    const REFUSING: (u64, bool) = (1, false);

    /// Each server is its response time in milliseconds, and whether it accepts.
    async fn probe_servers(prober: &Prober, servers: &[(u64, bool)]) -> (Vec<usize>, u128) {
        let started_at = Instant::now();
        let attempts = servers.iter().map(|&(time_ms, is_accepted)| async move {
            sleep(Duration::from_millis(time_ms)).await;
            is_accepted
        });
        (prober.list_silent_servers(attempts.collect()).await, started_at.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn server_is_silent_only_if_another_accepts() {
        let prober = Prober::default();
        assert_eq!(probe_servers(&prober, &[SILENT, REFUSING, SILENT]).await, (vec![], 1_000));
        assert_eq!(probe_servers(&prober, &[SILENT, REFUSING, (5, true)]).await, (vec![0], 50));
    }

    #[tokio::test(start_paused = true)]
    async fn distant_server_is_found_silent_only_once() {
        let (prober, servers) = (Prober::default(), [(1, true), SILENT, (200, true)]);
        assert_eq!(probe_servers(&prober, &servers).await, (vec![1, 2], 42));
        sleep(PROBE_TIMEOUT).await;
        assert_eq!(probe_servers(&prober, &servers).await, (vec![1], 200));
    }
}
