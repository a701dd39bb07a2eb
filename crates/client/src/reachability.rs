//! Finds the servers whose hosts are silent, so that a failover does not wait for each in turn.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use crate::server::Server;

const MAX_PROBED_SERVERS: usize = 64;
/// For the first server to accept. If none does, nothing is concluded.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the others may take after that one, beyond as long again as it took.
const GRACE_PERIOD: Duration = Duration::from_millis(100);

/// Returns the indexes of the `servers` that leave a TCP connection unanswered while another accepts.
pub(crate) async fn list_silent_servers(servers: &[Arc<Server>]) -> Vec<usize> {
    let probes =
        servers.iter().take(MAX_PROBED_SERVERS).enumerate().map(async |(index, server)| {
            (index, TcpStream::connect(&server.address).await.is_ok())
        });
    let mut probes = FuturesUnordered::from_iter(probes);
    let (mut silent, started_at) = (Vec::from_iter(0..probes.len()), Instant::now());
    let mut deadline = None;
    while let Ok(Some((index, is_accepted))) =
        timeout_at(deadline.unwrap_or(started_at + PROBE_TIMEOUT), probes.next()).await
    {
        silent.retain(|other| *other != index);
        if is_accepted {
            deadline.get_or_insert(Instant::now() + started_at.elapsed() + GRACE_PERIOD);
        }
    }
    if deadline.is_some() { silent } else { Vec::new() }
}
