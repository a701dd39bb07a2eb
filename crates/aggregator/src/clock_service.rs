//! Lets a replica read the wall clocks of the other replicas.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, REPLICA_COUNT};
use buttonwood_runtime::{Host, LocalTime};
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::clock::{AGREEMENT_MS, ClockReadings, MAX_BOUNDING_SAMPLE_AGE, has_clock_jumped};

/// A replica that dies this soon after a jump of another clock leaves no sample that outvotes it.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A sample's error is at most half of this.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(30);

struct ClockService;

impl Service for ClockService {
    const ID: u8 = 19;
    const NAME: &str = "aggregator clock";
    type Request = ();
    /// Milliseconds since 1970.
    type Response = u64;
    const MAX_REQUEST_BYTES: usize = 64;
    const MAX_RESPONSE_BYTES: usize = 64;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        let is_aggregator =
            |node| matches!(node, NodeId::Replica { group: GroupId::Aggregator, .. });
        is_aggregator(client) && is_aggregator(server)
    }
}

#[derive(Clone, Copy)]
struct Sample {
    time_ms: u64,
    taken_at: LocalTime,
}

impl Sample {
    fn get_age(&self, now: LocalTime) -> Duration {
        now.instant.saturating_duration_since(self.taken_at.instant)
    }

    /// Returns `None` after a jump of this wall clock.
    fn extrapolate_ms(&self, now: LocalTime) -> Option<u64> {
        let age_ms = self.get_age(now).as_millis() as u64;
        (!has_clock_jumped(self.taken_at, now)).then(|| self.time_ms.saturating_add(age_ms))
    }
}

struct PeerClock {
    client: RpcClient<ClockService>,
    sample: Mutex<Option<Sample>>,
    /// From the last round in which both peers answered.
    joint_sample: Mutex<Option<Sample>>,
}

impl PeerClock {
    /// Returns whether the peer answered.
    async fn take_sample(&self, host: &Host) -> bool {
        // A handshake inside the call would shift the sample.
        if !matches!(timeout(SAMPLE_TIMEOUT, self.client.connect()).await, Ok(Ok(()))) {
            return false;
        }
        let sent_at = host.get_local_time();
        let result = self.client.call(&(), SAMPLE_TIMEOUT).await;
        // After a pause of this process, a late reply can win against the timeout.
        let round_trip = sent_at.instant.elapsed();
        let Some(time_ms) = result.ok().filter(|_| round_trip <= SAMPLE_TIMEOUT) else {
            return false;
        };
        *self.sample.lock() = Some(Sample { time_ms, taken_at: sent_at + round_trip / 2 });
        true
    }

    fn estimate_ms(&self, now: LocalTime, max_age: Duration) -> Option<u64> {
        self.sample.lock().filter(|sample| sample.get_age(now) <= max_age)?.extrapolate_ms(now)
    }

    /// Estimates a silent peer's clock from a sample of any age. That needs a monotonic clock that has
    /// neither stopped nor drifted since, which the clock of the `other` peer must confirm.
    fn estimate_beside_ms(&self, other: &Self, now: LocalTime) -> Option<u64> {
        let [own_ms, expected_ms] =
            [self, other].map(|peer| peer.joint_sample.lock().as_ref()?.extrapolate_ms(now));
        let error_ms = other.estimate_ms(now, MAX_SAMPLE_AGE)?.abs_diff(expected_ms?);
        own_ms.filter(|_| error_ms <= AGREEMENT_MS)
    }
}

pub struct ReplicaClocks {
    host: Host,
    /// By replica index, with `None` for this replica.
    peers: [Option<PeerClock>; REPLICA_COUNT as usize],
}

impl ReplicaClocks {
    /// Serves this replica's clock and samples the others'. A follower does so too, so that a
    /// failover need not wait for samples.
    pub fn start(endpoint: &Endpoint, own_index: u8) -> Arc<Self> {
        let host = endpoint.get_host().clone();
        let read_clock = move |_, ()| std::future::ready(host.get_unix_time_ms());
        tokio::spawn(serve_rpc::<ClockService>(endpoint, read_clock));
        let peers = std::array::from_fn(|index| {
            let peer = NodeId::Replica { group: GroupId::Aggregator, index: index as u8 };
            (index as u8 != own_index).then(|| PeerClock {
                client: RpcClient::new(endpoint, peer),
                sample: Mutex::default(),
                joint_sample: Mutex::default(),
            })
        });
        let clocks = Arc::new(Self { host: endpoint.get_host().clone(), peers });
        tokio::spawn(clocks.clone().run_sampler());
        clocks
    }

    async fn run_sampler(self: Arc<Self>) {
        loop {
            self.sample_peers().await;
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Returns whether any peer answered.
    pub async fn sample_peers(&self) -> bool {
        let peers = self.peers.iter().flatten();
        let answers = join_all(peers.clone().map(|peer| peer.take_sample(&self.host))).await;
        if !answers.contains(&false) {
            peers.for_each(|peer| *peer.joint_sample.lock() = *peer.sample.lock());
        }
        answers.contains(&true)
    }

    /// Discards the samples, and asks both peers until at least one has answered.
    pub async fn renew_samples(&self) {
        self.peers.iter().flatten().for_each(|peer| *peer.sample.lock() = None);
        while !self.sample_peers().await {
            sleep(RETRY_INTERVAL).await;
        }
    }

    pub fn read_clocks(&self, now: Instant) -> ClockReadings {
        let now = LocalTime { instant: now, unix_time_ms: self.host.get_unix_time_ms() };
        let wall_clocks = std::array::from_fn(|index| {
            let Some(peer) = &self.peers[index] else { return Some(now.unix_time_ms) };
            let other = self.peers.iter().cycle().skip(index + 1).flatten().next()?;
            peer.estimate_ms(now, MAX_SAMPLE_AGE).or_else(|| peer.estimate_beside_ms(other, now))
        });
        let mut peers = self.peers.iter().flatten();
        let recent_peer_clocks =
            std::array::from_fn(|_| peers.next()?.estimate_ms(now, MAX_BOUNDING_SAMPLE_AGE));
        ClockReadings { wall_clocks, recent_peer_clocks }
    }
}
