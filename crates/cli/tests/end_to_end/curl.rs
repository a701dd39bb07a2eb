//! Calls a node with `curl`, and reads its metrics.

use std::process::Command;

use buttonwood_deployment::{LocalCluster, NodeConfig};
use buttonwood_protocol::NodeId;

use crate::harness::TIMEOUT;

#[derive(Debug)]
pub struct Response {
    /// The status line and the headers, in lower case.
    pub head: String,
    pub status: u16,
    pub body: String,
}

/// Fails with curl's message if there is no response.
pub fn run_curl(url: &str, options: &[&str]) -> Result<Response, String> {
    let mut command = Command::new("curl");
    command.args(["--disable", "--silent", "--show-error", "--include", "--noproxy", "*"]);
    command.args(["--max-time", &TIMEOUT.as_secs().to_string(), url]).args(options);
    let output = command.output().expect("curl is installed");
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stderr).into_owned());
    }
    let text = String::from_utf8(output.stdout).unwrap();
    let (head, body) = text.split_once("\r\n\r\n").unwrap();
    let status = head.split(' ').nth(1).unwrap().parse().unwrap();
    Ok(Response { head: head.to_lowercase(), status, body: body.to_owned() })
}

pub fn fetch_monitoring_path(
    cluster: &LocalCluster,
    node: NodeId,
    path: &str,
) -> Result<Response, String> {
    let config = NodeConfig::read(&cluster.get_deployment().get_config_path(node)).unwrap();
    run_curl(&format!("http://{}{path}", config.monitoring_listen_address.unwrap()), &[])
}

pub fn is_ready(cluster: &LocalCluster, node: NodeId) -> bool {
    fetch_monitoring_path(cluster, node, "/readyz").is_ok_and(|response| response.status == 200)
}

/// Sums `series`, a name with its labels as they are exported, over the `nodes` that have it.
pub fn sum_series(cluster: &LocalCluster, nodes: &[NodeId], series: &str) -> f64 {
    let read_value = |node: &NodeId| {
        let text = fetch_monitoring_path(cluster, *node, "/metrics").unwrap().body;
        let value = text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
        value.map(|value| value.parse::<f64>().unwrap())
    };
    nodes.iter().filter_map(read_value).sum()
}
