//! Lets the leader read the wall clocks of the other replicas.

use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, REPLICA_COUNT};
use buttonwood_replication::Role;
use buttonwood_runtime::Host;
use buttonwood_transport::{Endpoint, RpcClient, Service, serve_rpc};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::clock::WallClocks;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// A sample's error is at most half of this.
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(500);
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
    taken_at: Instant,
}

pub struct ReplicaClocks {
    host: Host,
    /// By replica index, with `None` for this replica.
    samples: [Option<watch::Receiver<Option<Sample>>>; REPLICA_COUNT as usize],
}

impl ReplicaClocks {
    /// Serves this replica's clock, and samples the others' while `role` is that of a leader.
    pub fn start(endpoint: &Endpoint, own_index: u8, role: watch::Receiver<Role>) -> Self {
        let host = endpoint.get_host().clone();
        let read_clock = move |_, ()| std::future::ready(host.get_unix_time_ms());
        tokio::spawn(serve_rpc::<ClockService>(endpoint, read_clock));
        let samples = std::array::from_fn(|index| {
            let index = index as u8;
            (index != own_index).then(|| {
                let peer = NodeId::Replica { group: GroupId::Aggregator, index };
                let (sender, receiver) = watch::channel(None);
                tokio::spawn(sample_clock(RpcClient::new(endpoint, peer), role.clone(), sender));
                receiver
            })
        });
        Self { host: endpoint.get_host().clone(), samples }
    }

    pub fn estimate_wall_clocks(&self, now: Instant) -> WallClocks {
        self.samples.each_ref().map(|samples| {
            let Some(samples) = samples else { return Some(self.host.get_unix_time_ms()) };
            let sample = (*samples.borrow())?;
            let age = now.saturating_duration_since(sample.taken_at);
            (age <= MAX_SAMPLE_AGE).then(|| sample.time_ms.saturating_add(age.as_millis() as u64))
        })
    }
}

async fn sample_clock(
    client: RpcClient<ClockService>,
    mut role: watch::Receiver<Role>,
    samples: watch::Sender<Option<Sample>>,
) {
    while role.wait_for(|role| matches!(role, Role::Leader { .. })).await.is_ok() {
        let sent_at = Instant::now();
        if let Ok(time_ms) = client.call(&(), SAMPLE_TIMEOUT).await {
            samples
                .send_replace(Some(Sample { time_ms, taken_at: sent_at + sent_at.elapsed() / 2 }));
        }
        sleep(SAMPLE_INTERVAL).await;
    }
}
