//! [`Proxies`]: TCP proxies between nodes, which can hold the bytes of chosen directions.
//!
//! A held direction looks like lost packets: nothing arrives, not even the end of the connection,
//! and neither side gets an error. Afterwards its bytes arrive late, as TCP would retransmit them.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use buttonwood_protocol::NodeId;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

/// The proxies have their own threads, so that the load generator's work does not delay them. They may
/// carry all of the aggregator's traffic, and on a saturated machine each gets only part of a core.
const WORKER_THREAD_COUNT: usize = 8;
const MAX_CHUNK_BYTES: usize = 64 << 10;
const LISTEN_BACKLOG: u32 = 1_024;
/// A TLS record with only a ping or a pong is shorter.
const MIN_MESSAGE_BYTES: usize = 64;

/// One incarnation of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Party {
    pub node: NodeId,
    pub incarnation: u64,
}

/// The bytes that one party sends to another, whichever of them opened the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Flow {
    pub from: Party,
    pub to: Party,
}

/// Returns the current incarnation of a server, and its own address.
pub(super) type Resolver = Box<dyn Fn() -> (Party, String) + Send + Sync>;

struct Rule {
    matches_flow: Box<dyn Fn(Flow) -> bool + Send + Sync>,
    /// Chunks with a lower sequence number pass.
    first_held_sequence: u64,
    closes_connections: bool,
}

#[derive(Default)]
struct Shared {
    /// By the sequence number at their creation.
    rules: watch::Sender<BTreeMap<u64, Rule>>,
    /// Numbers the chunks of all connections in the order in which they are read.
    next_sequence: AtomicU64,
    /// By sequence number: each waiting chunk's flow and size.
    held_chunks: Mutex<BTreeMap<u64, (Flow, usize)>>,
    /// The sequence number of each flow's last forwarded chunk of at least `MIN_MESSAGE_BYTES`.
    last_messages: Mutex<BTreeMap<Flow, u64>>,
}

pub(super) struct Proxies {
    shared: Arc<Shared>,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

/// Holds the matching flows until it is dropped.
pub(super) struct Hold {
    shared: Arc<Shared>,
    id: u64,
}

impl Proxies {
    pub fn new() -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(WORKER_THREAD_COUNT).thread_name("proxy").enable_all();
        Ok(Self { shared: Arc::default(), runtime: Some(builder.build()?) })
    }

    /// Returns the loopback address at which `client` reaches the server through a new proxy.
    pub fn add_proxy(&self, client: Party, resolve_server: Resolver) -> io::Result<String> {
        let _context = self.runtime.as_ref().expect("the runtime is running").enter();
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(LISTEN_BACKLOG)?;
        let address = listener.local_addr()?.to_string();
        tokio::spawn(self.shared.clone().accept_connections(listener, client, resolve_server));
        Ok(address)
    }

    pub fn hold_flows(&self, matches_flow: impl Fn(Flow) -> bool + Send + Sync + 'static) -> Hold {
        let (id, matches_flow) = (self.take_sequence(), Box::new(matches_flow));
        let rule = Rule { matches_flow, first_held_sequence: 0, closes_connections: false };
        self.shared.rules.send_modify(|rules| drop(rules.insert(id, rule)));
        Hold { shared: self.shared.clone(), id }
    }

    /// Returns a number above that of every chunk read so far, and below that of every later one.
    pub fn take_sequence(&self) -> u64 {
        self.shared.take_sequence()
    }

    /// Returns the sequence number of the last message that a matching flow has forwarded.
    pub fn find_last_message(&self, matches_flow: impl Fn(Flow) -> bool) -> Option<u64> {
        let messages = self.shared.last_messages.lock();
        messages.iter().filter(|(flow, _)| matches_flow(**flow)).map(|(_, last)| *last).max()
    }
}

impl Drop for Proxies {
    fn drop(&mut self) {
        self.runtime.take().expect("it is dropped once").shutdown_background();
    }
}

impl Hold {
    fn edit_rule(&self, edit: impl FnOnce(&mut Rule)) {
        self.shared.rules.send_modify(|rules| edit(rules.get_mut(&self.id).expect("it exists")));
    }

    /// Lets through the chunks that were read before `sequence` was taken.
    pub fn pass_chunks_before(&self, sequence: u64) {
        self.edit_rule(|rule| rule.first_held_sequence = sequence);
    }

    /// From now on, closes each connection that has a held chunk, which is then never delivered.
    pub fn discard_chunks(&self) {
        self.edit_rule(|rule| rule.closes_connections = true);
    }

    /// Returns the size of each chunk that is waiting.
    pub fn list_held_sizes(&self) -> Vec<usize> {
        let rules = self.shared.rules.borrow();
        let chunks = self.shared.held_chunks.lock();
        let held = chunks.iter().filter(|(at, (flow, _))| rules[&self.id].holds_chunk(*flow, **at));
        held.map(|(_, (_, size_bytes))| *size_bytes).collect()
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.shared.rules.send_modify(|rules| drop(rules.remove(&self.id)));
    }
}

impl Rule {
    fn holds_chunk(&self, flow: Flow, sequence: u64) -> bool {
        sequence >= self.first_held_sequence && (self.matches_flow)(flow)
    }
}

/// Lists a chunk as held until it is dropped.
struct HeldChunk<'a>(&'a Shared, u64);

impl Drop for HeldChunk<'_> {
    fn drop(&mut self) {
        self.0.held_chunks.lock().remove(&self.1);
    }
}

impl Shared {
    fn take_sequence(&self) -> u64 {
        self.next_sequence.fetch_add(1, Ordering::SeqCst)
    }

    async fn accept_connections(
        self: Arc<Self>,
        listener: TcpListener,
        from: Party,
        resolve: Resolver,
    ) {
        loop {
            let (socket, _) = listener.accept().await.unwrap_or_else(|error| {
                panic!("the proxy for {} cannot accept a connection: {error}", from.node)
            });
            let (to, address) = resolve();
            tokio::spawn(self.clone().relay_connection(socket, Flow { from, to }, address));
        }
    }

    /// Closes both sockets at the first error.
    async fn relay_connection(
        self: Arc<Self>,
        mut client: TcpStream,
        flow: Flow,
        address: String,
    ) -> io::Result<()> {
        let reply_flow = Flow { from: flow.to, to: flow.from };
        // TCP's handshake, and its refusal, need both directions.
        self.wait_until_passable(flow, 0).await?;
        self.wait_until_passable(reply_flow, 0).await?;
        let mut server = TcpStream::connect(address).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((requests, to_client), (replies, to_server)) = (client.split(), server.split());
        let forwarding = tokio::try_join!(
            self.forward_flow(requests, to_server, flow),
            self.forward_flow(replies, to_client, reply_flow),
        );
        forwarding.map(drop)
    }

    async fn forward_flow(
        &self,
        reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        flow: Flow,
    ) -> io::Result<()> {
        loop {
            reader.readable().await?;
            // Allocated for each chunk, because most of the connections are idle.
            let mut chunk = Vec::with_capacity(MAX_CHUNK_BYTES);
            let result = reader.try_read_buf(&mut chunk);
            if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
                continue;
            }
            let sequence = self.wait_until_passable(flow, chunk.len()).await?;
            if result? == 0 {
                return writer.shutdown().await;
            }
            // The other direction reports a broken connection, unless it is held.
            if writer.write_all(&chunk).await.is_err() {
                return Ok(());
            }
            if chunk.len() >= MIN_MESSAGE_BYTES {
                self.last_messages.lock().insert(flow, sequence);
            }
        }
    }

    /// Returns the chunk's sequence number once no rule holds it. Fails if a rule discards it.
    async fn wait_until_passable(&self, flow: Flow, size_bytes: usize) -> io::Result<u64> {
        let (sequence, mut rules) = (self.take_sequence(), self.rules.subscribe());
        let mut held_chunk = None;
        loop {
            let is_discarded = {
                let rules = rules.borrow_and_update();
                let holding = rules.values().filter(|rule| rule.holds_chunk(flow, sequence));
                holding.map(|rule| rule.closes_connections).max()
            };
            match is_discarded {
                None => return Ok(sequence),
                Some(true) => return Err(io::ErrorKind::ConnectionAborted.into()),
                Some(false) => held_chunk.get_or_insert_with(|| {
                    self.held_chunks.lock().insert(sequence, (flow, size_bytes));
                    HeldChunk(self, sequence)
                }),
            };
            rules.changed().await.expect("`self` holds the sender");
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    const CLIENT: Party = Party { node: NodeId::Gateway(0), incarnation: 1 };
    const SERVER: Party = Party { node: NodeId::Checker(0), incarnation: 1 };

    async fn open_connection(proxies: &Proxies) -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let proxy = proxies.add_proxy(CLIENT, Box::new(move || (SERVER, address.clone())));
        (TcpStream::connect(proxy.unwrap()).await.unwrap(), listener.accept().await.unwrap().0)
    }

    async fn wait_until_held(hold: &Hold, sizes: &[usize]) {
        while hold.list_held_sizes() != sizes {
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn a_held_direction_delivers_neither_bytes_nor_the_close_until_it_is_released() {
        let proxies = Proxies::new().unwrap();
        let (mut client, mut server) = open_connection(&proxies).await;
        let hold = proxies.hold_flows(|flow| flow.from == CLIENT);
        client.write_u8(1).await.unwrap();
        wait_until_held(&hold, &[1]).await;
        server.write_u8(2).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 2);
        assert_eq!(server.try_read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        hold.pass_chunks_before(proxies.take_sequence());
        assert_eq!(server.read_u8().await.unwrap(), 1);
        drop(client);
        wait_until_held(&hold, &[0]).await;
        drop(hold);
        assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
    }

    #[tokio::test]
    async fn a_discarded_chunk_never_arrives() {
        let proxies = Proxies::new().unwrap();
        let (mut client, mut server) = open_connection(&proxies).await;
        let hold = proxies.hold_flows(|flow| flow.from == CLIENT);
        client.write_u8(1).await.unwrap();
        wait_until_held(&hold, &[1]).await;
        hold.discard_chunks();
        assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
    }
}
