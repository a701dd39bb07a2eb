//! The contract of [`ObjectStore`], on the simulated store and on SeaweedFS: with more objects than the
//! pages of a listing hold, and with the latency of a store at another site.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Duration;

use buttonwood_runtime::ObjectStore;
use buttonwood_runtime::simulation::{ObjectStoreFault, SimulatedObjectStore};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::object_store::SeaweedFs;

const LATENCY: Duration = Duration::from_millis(100);
/// A page of a listing has 1,000.
const OBJECT_COUNT: u64 = 2_500;
const MAX_CONCURRENT_REQUESTS: usize = 64;
/// Above a part of a base.
const LARGE_OBJECT_BYTES: usize = 5 << 20;

async fn run_requests<F: Future<Output = io::Result<()>>>(requests: impl Iterator<Item = F>) {
    let results = stream::iter(requests).buffer_unordered(MAX_CONCURRENT_REQUESTS);
    results.try_collect::<()>().await.unwrap();
}

async fn check_contract(store: &dyn ObjectStore) {
    assert_eq!(store.list_objects("log").await.unwrap(), BTreeMap::new());
    let mut expected =
        BTreeMap::from_iter((0..OBJECT_COUNT).map(|it| (format!("log/{it:020}"), 1 + it % 50)));
    let create_object = |(name, length): (&String, &u64)| {
        store.create_object(name, vec![*length as u8; *length as usize].into())
    };
    run_requests(expected.iter().map(create_object)).await;
    for name in ["log-2/0", "logs", "history-1/log/0"] {
        store.create_object(name, "other".into()).await.unwrap();
    }
    assert_eq!(store.list_objects("log").await.unwrap(), expected);
    let nested = store.list_objects("history-1/log").await.unwrap();
    assert_eq!(nested, BTreeMap::from([("history-1/log/0".to_owned(), 5)]));
    let mut all_objects = expected.clone();
    all_objects.extend(["log-2/0", "logs", "history-1/log/0"].map(|name| (name.to_owned(), 5)));
    assert_eq!(store.list_objects("").await.unwrap(), all_objects);

    let contents = Bytes::from_iter((0..LARGE_OBJECT_BYTES).map(|index| (index % 251) as u8));
    for contents in [contents.clone(), "replacement".into()] {
        store.create_object("large", contents).await.unwrap();
    }
    let length = LARGE_OBJECT_BYTES as u64;
    for range in [0..length, 7..70_000, length - 1..length] {
        let expected = contents.slice(range.start as usize..range.end as usize);
        assert!(store.read_range("large", range).await.unwrap() == expected);
    }
    for range in [0..length + 1, length..length + 1] {
        let error = store.read_range("large", range).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::UnexpectedEof);
    }
    store.create_object("empty", Bytes::new()).await.unwrap();
    assert_eq!(store.read_range("empty", 0..1).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);

    // The rest still needs two pages.
    let deleted = Vec::from_iter(expected.keys().step_by(2).cloned());
    run_requests(deleted.iter().map(|name| store.delete_object(name))).await;
    expected.retain(|name, _| deleted.binary_search(name).is_err());
    assert_eq!(store.list_objects("log").await.unwrap(), expected);
    assert_eq!(store.read_range(&deleted[0], 0..1).await.unwrap_err().kind(), ErrorKind::NotFound);
    store.delete_object(&deleted[0]).await.unwrap();
    store.create_object(&deleted[0], "again".into()).await.unwrap();
    assert_eq!(store.read_range(&deleted[0], 0..5).await.unwrap(), "again");
}

/// Forwards each byte half of [`LATENCY`] after it has arrived.
async fn forward_bytes(mut source: OwnedReadHalf, mut target: OwnedWriteHalf) {
    let (sender, mut receiver) = mpsc::channel(1 << 10);
    tokio::spawn(async move {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = source.read(&mut buffer).await {
            _ = sender.send((Instant::now() + LATENCY / 2, buffer[..length].to_vec())).await;
        }
    });
    while let Some((due_time, bytes)) = receiver.recv().await {
        sleep_until(due_time).await;
        _ = target.write_all(&bytes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_simulated_store_keeps_the_contract() {
    let store = SimulatedObjectStore::default().with_prefix("archiver/".to_owned());
    store.set_fault(Some(ObjectStoreFault::Slow(LATENCY)));
    check_contract(&store).await;
}

#[tokio::test]
async fn seaweedfs_keeps_the_contract() {
    let (server, listener) = (SeaweedFs::start(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let store = server.connect_to_endpoint(endpoint, "archiver", "network/archiver".to_owned());
    let server_address = server.get_endpoint().replace("http://", "");
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let upstream = TcpStream::connect(&server_address).await.unwrap();
            let (client, upstream) = (client.into_split(), upstream.into_split());
            tokio::spawn(forward_bytes(client.0, upstream.1));
            tokio::spawn(forward_bytes(upstream.0, client.1));
        }
    });
    check_contract(&store).await;
}
