//! Hosts that do not answer, a slow uplink, and calls that share a connection with a cancelled one.

#[cfg(target_os = "linux")]
use std::sync::{Arc, atomic::AtomicBool, atomic::Ordering};
use std::time::Duration;

use buttonwood_client::ErrorCode::*;
use buttonwood_client::protocol::*;
use buttonwood_client::*;
use buttonwood_gateway::GatewaySettings;
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
#[cfg(target_os = "linux")]
use tokio::sync::{Notify, mpsc};

use crate::mock_server::*;

/// Returns a socket whose port refuses connections, and its address.
fn reserve_port() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

/// Its listen queue is full, so the kernel drops connection attempts as a partition would.
struct SilentHost {
    address: String,
    listener: TcpListener,
    _queued_connection: TcpStream,
}

impl SilentHost {
    async fn start() -> Self {
        let (socket, address) = reserve_port();
        let listener = socket.listen(0).unwrap();
        let _queued_connection = TcpStream::connect(&address).await.unwrap();
        Self { address, listener, _queued_connection }
    }

    /// Ends the silence, and forwards every connection to `server_address`.
    async fn forward_connections(self, server_address: String) {
        while let Ok((mut client, _)) = self.listener.accept().await {
            let mut server = TcpStream::connect(&server_address).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
        }
    }
}

/// Forwards one connection, with at most 250 kB/s towards the server. Returns its address.
#[cfg(target_os = "linux")]
async fn start_slow_uplink(server_address: &str) -> String {
    let (socket, address) = reserve_port();
    // With the kernel's doubling, the link queues 128 KiB, or half a second.
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let listener = socket.listen(1).unwrap();
    let server = TcpStream::connect(server_address).await.unwrap();
    tokio::spawn(async move {
        let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
        let (mut server_reader, mut server_writer) = server.into_split();
        tokio::spawn(async move { copy(&mut server_reader, &mut client_writer).await });
        let (mut buffer, mut ticks) =
            ([0; 5_000], tokio::time::interval(Duration::from_millis(20)));
        while let byte_count @ 1.. = client_reader.read(&mut buffer).await? {
            server_writer.write_all(&buffer[..byte_count]).await?;
            ticks.tick().await;
        }
        std::io::Result::Ok(())
    });
    address
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn upload_that_outlasts_the_ping_timeout_succeeds() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    // About 1 MB, which takes 4 s.
    let mut operations = Vec::new();
    for _ in 0..20 {
        operations.push(sign_withdrawal(&client, 0, &[build_output(2, 1); 1_000]).await);
    }
    let client = client.with_urls(&[start_slow_uplink(&server.address).await]).unwrap();
    let policy = RetryPolicy { attempt_timeout: Duration::from_secs(60), ..RetryPolicy::none() };
    for result in client.with_retry_policy(policy).submit_batch(operations).await {
        result.unwrap();
    }
}

#[tokio::test]
async fn one_failure_skips_every_silent_host() {
    let server = MockServer::start().await;
    let (_socket, refusing_address) = reserve_port();
    let silent = [SilentHost::start().await, SilentHost::start().await];
    let urls = [&refusing_address, &silent[0].address, &silent[1].address, &server.address];
    let (client, codes) = observe_codes(&server.connect().await.with_urls(&urls).unwrap());
    withdraw_once(&client, 0).await.unwrap();
    assert_eq!(*codes.lock().unwrap(), [Unavailable]);
}

#[tokio::test]
async fn submitter_does_not_wait_for_the_connect_timeout_of_a_second_lost_host() {
    let (server, silent) = (MockServer::start().await, SilentHost::start().await);
    let (_socket, refusing_address) = reserve_port();
    let client = server.connect().await;
    let operation = sign_withdrawal(&client, 0, &[build_output(2, 5)]).await;
    let client = client.with_urls(&[&refusing_address, &silent.address, &server.address]).unwrap();
    let (mut submitter, mut messages) = (client.open_submitter(), Vec::new());
    loop {
        submitter.send_operation((), operation.clone()).await;
        let answer = submitter.receive_answer().await;
        let (.., Err(error)) = submitter.verify_answer(answer).await else { break };
        messages.push(error.message);
    }
    assert!(messages[1..].iter().all(|text| text.contains("its host is silent")), "{messages:?}");
}

#[tokio::test]
async fn host_that_was_silent_is_used_again_when_the_others_refuse() {
    let gateway = MockServer::start().await;
    let first = gateway.start_peer(GatewaySettings::default()).await;
    let second = gateway.start_peer(GatewaySettings::default()).await;
    let silent = SilentHost::start().await;
    let urls = [&first.address, &second.address, &silent.address];
    let client = gateway.connect().await.with_urls(&urls).unwrap();
    first.rewrite_next_reply(|_| refuse_call(Unavailable));
    withdraw_once(&client, 0).await.unwrap();

    tokio::spawn(silent.forward_connections(gateway.address.clone()));
    for server in [&first, &second] {
        server.rewrite_replies(|_, _| refuse_call(WrongChain));
    }
    withdraw_once(&client, 1).await.unwrap();
}

#[tokio::test]
async fn streams_that_are_cancelled_while_they_connect_do_not_block_other_calls() {
    let server = MockServer::start().await;
    let client = server.connect().await.with_urls(&[&server.address]).unwrap();
    let mut streams = [TransferKind::Exits, TransferKind::Credits]
        .map(|kind| client.subscribe_transfers(ChainId(0), kind, Height(1)));
    for stream in &mut streams {
        assert!(stream.receive_epoch().now_or_never().is_none());
    }
    let policy = RetryPolicy { attempt_timeout: Duration::from_secs(60), ..RetryPolicy::none() };
    withdraw_once(&client.with_retry_policy(policy), 0).await.unwrap();
}

/// A runtime that shuts down cancels its tasks in any order, while its workers still poll others.
#[tokio::test]
async fn stream_resumes_after_a_runtime_has_cancelled_its_task() {
    let server = MockServer::start().await;
    let client = server.connect().await;
    let mut stream = client.subscribe_transfers(ChainId(0), TransferKind::Credits, Height(1));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let context = runtime.enter();
    assert!(stream.receive_epoch().now_or_never().is_none());
    drop(context);
    runtime.shutdown_background();
    server.lock_chains().certify_epoch(ChainId(0), Vec::new(), Vec::new());
    assert_eq!(stream.receive_epoch().await.unwrap().certificate.header.height, Height(1));
}

/// Forwards one connection.
#[cfg(target_os = "linux")]
struct PausableProxy {
    /// It reaches this machine, but is no loopback address.
    url: String,
    has_accepted: Arc<AtomicBool>,
    /// Ends the forwarding, and keeps the connection open.
    pause: Arc<Notify>,
}

#[cfg(target_os = "linux")]
impl PausableProxy {
    async fn start(server_address: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("0.0.0.0:{}", listener.local_addr().unwrap().port());
        let proxy = Self { url, has_accepted: Arc::default(), pause: Arc::default() };
        let (has_accepted, pause) = (proxy.has_accepted.clone(), proxy.pause.clone());
        let server_address = server_address.to_owned();
        tokio::spawn(async move {
            let (mut client, _) = listener.accept().await.unwrap();
            has_accepted.store(true, Ordering::Relaxed);
            let mut server = TcpStream::connect(server_address).await.unwrap();
            tokio::select! {
                biased;
                () = pause.notified() => {}
                _ = copy_bidirectional(&mut client, &mut server) => {}
            }
            std::future::pending::<()>().await
        });
        proxy
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn paused_server_is_left_once_another_responds_and_an_idle_one_is_kept() {
    let server = MockServer::start().await;
    let first = PausableProxy::start(&server.address).await;
    let second = PausableProxy::start(&server.address).await;
    let (sender, mut failures) = mpsc::unbounded_channel();
    let client = server.connect().await.with_urls(&[&first.url, &second.url]).unwrap();
    let client = client
        .with_observer(move |_| sender.send(second.has_accepted.load(Ordering::Relaxed)).unwrap());
    for _ in 0..2 {
        withdraw_once(&client, 0).await.unwrap();
        tokio::time::sleep(Duration::from_millis(400)).await;
    }
    assert!(failures.is_empty());
    first.pause.notify_one();
    withdraw_once(&client, 0).await.unwrap();
    // A ping timeout would fail the attempt before the second server has been contacted.
    assert_eq!(failures.try_recv(), Ok(true));
    assert!(failures.is_empty());
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn server_that_is_paused_before_the_tls_handshake_is_left_once_another_responds() {
    let server = MockServer::start().await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let paused_url = format!("https://0.0.0.0:{}", listener.local_addr().unwrap().port());
    let (sender, mut failures) = mpsc::unbounded_channel();
    let client = server.connect().await.with_urls(&[&paused_url, &server.address]).unwrap();
    let client = client.with_observer(move |attempt| sender.send(attempt.error.clone()).unwrap());
    withdraw_once(&client, 0).await.unwrap();
    let message = failures.try_recv().unwrap().message;
    assert!(message.contains("silent while another server responds"), "{message}");
}

/// Forwards connections from another loopback host, with each read 300 ms late while `is_slow` is set.
#[cfg(target_os = "linux")]
async fn start_slow_host(server_address: String, is_slow: Arc<AtomicBool>) -> String {
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut client_reader, mut client_writer) = client.into_split();
            let server = TcpStream::connect(&server_address).await.unwrap();
            let ((mut server_reader, mut server_writer), is_slow) =
                (server.into_split(), is_slow.clone());
            tokio::spawn(async move { copy(&mut server_reader, &mut client_writer).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 20];
                while let byte_count @ 1.. = client_reader.read(&mut buffer).await? {
                    if is_slow.load(Ordering::Relaxed) {
                        tokio::time::sleep(Duration::from_millis(300)).await;
                    }
                    server_writer.write_all(&buffer[..byte_count]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    address
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn busy_client_leaves_a_gateway_whose_host_has_become_slow() {
    let first = MockServer::start().await;
    let (second, is_slow) = (first.start_peer(GatewaySettings::default()).await, Arc::default());
    let urls = [
        start_slow_host(first.address.clone(), Arc::clone(&is_slow)).await,
        second.address.clone(),
    ];
    let client = first.connect().await.with_urls(&urls).unwrap();
    for _ in 0..50 {
        withdraw_once(&client, 0).await.unwrap();
    }
    is_slow.store(true, Ordering::Relaxed);
    let withdrawals = async {
        while second.lock_state().requests.is_empty() {
            withdraw_once(&client, 0).await.unwrap();
        }
    };
    tokio::time::timeout(Duration::from_secs(120), withdrawals).await.unwrap();
}
