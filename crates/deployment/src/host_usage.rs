//! Asks one replica on each host how busy that host is.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_replication::fetch_busy_percent;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::Operator;

/// A host's measure covers about the last second, so several are averaged.
const SAMPLE_COUNT: u32 = 3;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(750);
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);

impl Operator {
    /// Returns the share of each host's cores that is not spare. It omits a host that has no replica, does not
    /// answer, or cannot measure that.
    pub async fn measure_busy_fractions(&self) -> BTreeMap<String, f64> {
        let measure_host = async |host: String| {
            let nodes = self.deployment.list_host_nodes(&host).ok()?;
            let replica = nodes.into_iter().find(|node| node.get_group().is_some())?;
            self.endpoint.get_directory().insert_record(self.deployment.get_record(replica).ok()?);
            let mut total_percent = 0.0;
            for index in 0..SAMPLE_COUNT {
                sleep(SAMPLE_INTERVAL * index.min(1)).await;
                let percent = timeout(SAMPLE_TIMEOUT, fetch_busy_percent(&self.endpoint, replica));
                total_percent += f64::from(percent.await.ok()?.ok()??);
            }
            Some((host, total_percent / f64::from(100 * SAMPLE_COUNT)))
        };
        let hosts = self.deployment.list_hosts().into_iter();
        join_all(hosts.map(measure_host)).await.into_iter().flatten().collect()
    }
}
