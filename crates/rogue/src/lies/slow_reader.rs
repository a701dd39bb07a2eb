//! Asks every hub node and relayer for data, and reads the answers slowly or never.
//!
//! The transport always drains its socket, so each connection passes through a throttling proxy.

use std::io;
use std::marker::PhantomData;
use std::time::Duration;

use buttonwood_delivery::wire::{DeliveryService, RouterRequest};
use buttonwood_messages::aggregator::{AggregatorService, GetNetworkStatus};
use buttonwood_messages::checker::{CheckWitness, CheckerService};
use buttonwood_protocol::{GroupId, NodeId, RegistryVersion};
use buttonwood_transport::{Endpoint, RpcClient, Service};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout_at};

use super::{Liar, Lie};
use crate::RogueError;
use crate::hub::create_client_context;

/// A proxy passes this much at once, which covers the handshake.
const UNTHROTTLED_BYTES: u64 = 8 << 10;
const READ_INTERVAL: Duration = Duration::from_millis(100);
const SLOW_BYTES_PER_INTERVAL: u64 = 100;
const CALLS_PER_INTERVAL: usize = 1_000;
/// Covers the refusals of [`CALLS_PER_INTERVAL`] calls.
const UNANSWERED_CALL_TIMEOUT: Duration = READ_INTERVAL;

/// `S` for a client that does not give up on a silent connection.
struct WithoutPings<S>(PhantomData<S>);

impl<S: Service> Service for WithoutPings<S> {
    const ID: u8 = S::ID;
    const NAME: &str = S::NAME;
    type Request = S::Request;
    type Response = S::Response;
    const MAX_REQUEST_BYTES: usize = S::MAX_REQUEST_BYTES;
    const MAX_RESPONSE_BYTES: usize = S::MAX_RESPONSE_BYTES;
    const PING_TIMEOUT: Duration = Duration::from_secs(86_400);

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        S::is_allowed(client, server)
    }
}

/// Forwards one connection to `address`, and throttles what comes back.
async fn run_proxy(
    listener: TcpListener,
    address: String,
    bytes_per_interval: u64,
) -> io::Result<()> {
    let (mut client_reader, mut client_writer) = listener.accept().await?.0.into_split();
    let (server_reader, mut server_writer) = TcpStream::connect(address).await?.into_split();
    let throttle = async {
        let mut reader = server_reader.take(UNTHROTTLED_BYTES);
        loop {
            tokio::io::copy(&mut reader, &mut client_writer).await?;
            client_writer.flush().await?;
            sleep(READ_INTERVAL).await;
            reader.set_limit(bytes_per_interval);
        }
    };
    tokio::select! {
        result = throttle => result,
        result = tokio::io::copy(&mut client_reader, &mut server_writer) => result.map(drop),
    }
}

async fn repeat_calls<S: Service>(
    endpoint: &Endpoint,
    node: NodeId,
    request: S::Request,
    deadline: Instant,
) -> Result<(), RogueError> {
    let client = RpcClient::<WithoutPings<S>>::new(endpoint, node);
    client.call(&request, crate::hub::CALL_TIMEOUT).await?;
    while Instant::now() < deadline {
        let calls = (0..CALLS_PER_INTERVAL).map(|_| client.call(&request, UNANSWERED_CALL_TIMEOUT));
        tokio::join!(join_all(calls), sleep(READ_INTERVAL));
    }
    Ok(())
}

impl Liar {
    /// Has no answer to check: the other chains' deadlines and transfers show the effect.
    pub(super) async fn read_slowly(&self, lie: Lie, duration: Duration) -> Result<(), RogueError> {
        let bytes_per_interval = if lie == Lie::ReadSlowly { SLOW_BYTES_PER_INTERVAL } else { 0 };
        let endpoint = &create_client_context(&self.node).endpoint;
        let deadline = Instant::now() + duration;
        let (mut proxies, mut readers) = (Vec::new(), Vec::new());
        for record in self.node.records.iter().map(|signed| &signed.record) {
            let node = record.node;
            readers.push(match node {
                NodeId::Relayer(_) => self.request_filters(endpoint, node, deadline).boxed(),
                NodeId::Checker(_) => {
                    let (minimum_registry_version, witness) =
                        (RegistryVersion(0), Default::default());
                    let request = CheckWitness { minimum_registry_version, witness }.into();
                    repeat_calls::<CheckerService>(endpoint, node, request, deadline).boxed()
                }
                NodeId::Replica { group: GroupId::Aggregator, .. } => {
                    let request = GetNetworkStatus.into();
                    repeat_calls::<AggregatorService>(endpoint, node, request, deadline).boxed()
                }
                _ => continue,
            });
            let listener = TcpListener::bind("127.0.0.1:0").await;
            let bound = listener.and_then(|listener| Ok((listener.local_addr()?, listener)));
            let (address, listener) = bound.map_err(|error| {
                RogueError::NotPerformed(format!("cannot listen for a proxy of {node}: {error}"))
            })?;
            endpoint.get_directory().set_address_override(node, address.to_string());
            proxies.push(run_proxy(listener, record.address.clone(), bytes_per_interval));
        }
        // A server may close a slow reader's connection, so a proxy's error is expected.
        let (result, _) =
            tokio::join!(try_join_all(readers), timeout_at(deadline, join_all(proxies)));
        endpoint.close().await;
        result.map(drop)
    }

    /// Also takes over the chain's subscription, so its bundles are read slowly too.
    async fn request_filters(
        &self,
        endpoint: &Endpoint,
        relayer: NodeId,
        deadline: Instant,
    ) -> Result<(), RogueError> {
        let (sender, _receiver) = endpoint.open::<WithoutPings<DeliveryService>>(relayer).await?;
        sender.send(&RouterRequest::Subscribe(Default::default())).await?;
        while Instant::now() < deadline {
            let chains = Vec::from_iter(self.iterate_other_chains());
            for chain in chains.into_iter().cycle().take(CALLS_PER_INTERVAL) {
                // The relayer may close the connection.
                _ = sender.try_send(&RouterRequest::GetFilter(chain));
            }
            sleep(READ_INTERVAL).await;
        }
        Ok(())
    }
}
