//! Measures the CPU time of an echo call between two threads, each with its own runtime (Linux).
//!
//! `cargo run --release -p buttonwood-transport --example round_trip -- BYTES CALLS PAUSE_MS TASKS`

use std::time::{Duration, Instant};

use buttonwood_protocol::NodeId;
use buttonwood_transport::testing::TestNetwork;
use buttonwood_transport::{RpcClient, Service, serve_rpc};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

const CLIENT: NodeId = NodeId::Gateway(0);
const SERVER: NodeId = NodeId::Checker(0);

struct Echo;

impl Service for Echo {
    const ID: u8 = 100;
    const NAME: &str = "echo";
    type Request = Vec<u8>;
    type Response = Vec<u8>;
    const MAX_REQUEST_BYTES: usize = 16 << 20;
    const MAX_RESPONSE_BYTES: usize = 16 << 20;

    fn is_allowed(_: NodeId, _: NodeId) -> bool {
        true
    }
}

fn get_process_cpu_ns() -> u64 {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let statistics =
        threads.map(|thread| std::fs::read_to_string(thread?.path().join("schedstat")));
    statistics.map(|line| line.unwrap().split(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

#[tokio::main(flavor = "current_thread")]
async fn run_server(started: oneshot::Sender<TestNetwork>) {
    let mut network = TestNetwork::default();
    let endpoint = network.start_endpoints(&[SERVER]).await.remove(0);
    let server = serve_rpc::<Echo>(&endpoint, |_, request| async move { request });
    let _ = started.send(network);
    server.await;
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<u64> = std::env::args().skip(1).flat_map(|text| text.parse()).collect();
    let [payload_bytes, calls_per_task, pause_ms, task_count] = arguments[..] else {
        return eprintln!("expected four integers: BYTES CALLS PAUSE_MS TASKS");
    };
    let (started, network) = oneshot::channel();
    std::thread::spawn(|| run_server(started));
    let endpoint = network.await.unwrap().start_endpoints(&[CLIENT]).await.remove(0);
    let client = RpcClient::<Echo>::new(&endpoint, SERVER);
    client.connect().await.unwrap();

    let (start_time, start_cpu_ns) = (Instant::now(), get_process_cpu_ns());
    let tasks = (0..task_count).map(|_| client.clone()).map(|client| async move {
        let request = vec![7; payload_bytes as usize];
        for _ in 0..calls_per_task {
            assert!(client.call(&request, Duration::from_secs(5)).await.unwrap() == request);
            if pause_ms > 0 {
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            }
        }
    });
    tasks.collect::<JoinSet<_>>().join_all().await;
    let call_count = (calls_per_task * task_count) as f64;
    let cpu_us = (get_process_cpu_ns() - start_cpu_ns) as f64 / 1e3 / call_count;
    let calls_per_second = call_count / start_time.elapsed().as_secs_f64();
    let megabytes_per_second = calls_per_second * payload_bytes as f64 / 1e6;
    println!(
        "{cpu_us:.1} us CPU a call, {calls_per_second:.0} calls/s, \
         {megabytes_per_second:.0} MB/s each way"
    );
}
