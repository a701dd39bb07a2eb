//! Nearby addresses are found without waiting for distant or silent ones.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_runtime::{BoxFuture, Host, HostPage, Listener, Platform, Socket};
use tokio::time::{Instant, sleep};

/// An address is the milliseconds that a connection takes. Any other one refuses.
struct DelayingPlatform;

impl Platform for DelayingPlatform {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Socket>> {
        Box::pin(async move {
            sleep(Duration::from_millis(address.parse().map_err(io::Error::other)?)).await;
            Ok(Box::new(tokio::io::duplex(1).0) as Socket)
        })
    }

    fn get_unix_time_ms(&self) -> u64 {
        unreachable!("a probe only connects")
    }

    fn get_host_page(&self) -> Arc<HostPage> {
        unreachable!("a probe only connects")
    }

    fn fill_random(&self, _: &mut [u8]) {
        unreachable!("a probe only connects")
    }

    fn run_blocking(&self, _: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        unreachable!("a probe only connects")
    }

    fn listen<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Listener>> {
        unreachable!("a probe only connects")
    }
}

#[tokio::test(start_paused = true)]
async fn nearby_addresses_accept_within_ten_milliseconds_of_the_fastest() {
    let host = Host::new(Arc::new(DelayingPlatform), Host::real().get_file_system().clone());
    for (addresses, expected_indexes, expected_ms) in [
        (["60", "4", "1", "99999"], vec![1, 2], 11),
        (["refused", "60", "65", "120"], vec![1, 2], 210),
        (["refused", "99999", "99999", "99999"], vec![], 300),
    ] {
        let (items, started_at) = ((0..).zip(addresses.map(str::to_owned)), Instant::now());
        let (nearby, distant) = host.partition_by_distance(items.collect()).await;
        assert_eq!(nearby.len() + distant.len(), addresses.len());
        assert_eq!((nearby, started_at.elapsed().as_millis()), (expected_indexes, expected_ms));
    }
}
