//! A node's identity on the network: it dials and accepts authenticated connections.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{NetworkId, NodeId, NodeRecord, PublicKey, SecretKey, SignedNodeRecord};
use buttonwood_runtime::{Host, Listener, Socket};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::connection::Connection;
use crate::connection_table::{ConnectionTable, Direction};
use crate::handshake::{ClientHello, Identity, ServerHello, read_hello, write_hello};
use crate::send_queue::SendQueue;
use crate::tls::Tls;
use crate::{Directory, Refusal, Service, TransportError};

/// Covers TCP, TLS and the first frames.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Further inbound connections wait in the listen backlog.
const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
/// Authenticated connections that a service has not taken yet.
const MAX_PENDING_CONNECTIONS: usize = 1024;

#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

struct Shared {
    host: Host,
    network: NetworkId,
    node: NodeId,
    tls: Tls,
    directory: Directory,
    record: SignedNodeRecord,
    operator_key: Mutex<PublicKey>,
    services: Mutex<BTreeMap<u8, Registration>>,
    connections: Arc<ConnectionTable>,
    listeners: Mutex<JoinSet<()>>,
}

#[derive(Clone)]
struct Registration {
    is_allowed: fn(NodeId, NodeId) -> bool,
    max_connections: usize,
    send_queue_bytes: usize,
    connections: mpsc::Sender<Connection>,
}

/// An inbound connection that has passed every check.
struct Admission {
    peer: NodeRecord,
    queue: Arc<SendQueue>,
    slot: mpsc::OwnedPermit<Connection>,
}

impl Endpoint {
    pub fn new(
        host: Host,
        network: NetworkId,
        operator_key: PublicKey,
        record: SignedNodeRecord,
        credential: SecretKey,
        directory: Directory,
    ) -> Self {
        let connections = Arc::default();
        directory.attach_connection_table(&connections);
        directory.insert_record(record.clone());
        Self(Arc::new(Shared {
            host,
            network,
            node: record.record.node,
            tls: Tls::new(&credential),
            directory,
            record,
            operator_key: Mutex::new(operator_key),
            services: Mutex::default(),
            connections,
            listeners: Mutex::default(),
        }))
    }

    pub fn get_node_id(&self) -> NodeId {
        self.0.node
    }

    pub fn get_network_id(&self) -> NetworkId {
        self.0.network
    }

    pub fn get_host(&self) -> &Host {
        &self.0.host
    }

    pub fn get_directory(&self) -> &Directory {
        &self.0.directory
    }

    pub fn get_record(&self) -> SignedNodeRecord {
        self.0.record.clone()
    }

    /// Replaces the key under which later handshakes verify a record that the directory lacks, and
    /// any record of the operator.
    pub fn set_operator_key(&self, operator_key: PublicKey) {
        *self.0.operator_key.lock() = operator_key;
    }

    /// Binds `address`, accepts connections in the background and returns the bound address.
    pub async fn listen(&self, address: &str) -> Result<String, TransportError> {
        let listener = self.0.host.listen(address).await.map_err(|error| {
            TransportError::Listen { address: address.to_owned(), cause: error.to_string() }
        })?;
        let local_address = listener.get_local_address().to_owned();
        self.attach_listener(listener);
        Ok(local_address)
    }

    /// Accepts connections from `listener` in the background, until [`Self::close`].
    pub fn attach_listener(&self, listener: Listener) {
        self.0.listeners.lock().spawn(self.clone().run_listener(listener));
    }

    /// Unbinds the listeners and closes every present and future connection.
    pub async fn close(&self) {
        self.0.connections.close_all();
        let mut listeners = std::mem::take(&mut *self.0.listeners.lock());
        listeners.shutdown().await;
    }

    /// Returns the inbound connections of `S`. It replaces an earlier registration.
    pub(crate) fn register_service<S: Service>(
        &self,
        send_queue_bytes: usize,
    ) -> mpsc::Receiver<Connection> {
        let (connections, receiver) = mpsc::channel(MAX_PENDING_CONNECTIONS);
        let registration = Registration {
            is_allowed: S::is_allowed,
            max_connections: S::MAX_CONNECTIONS_PER_PEER,
            send_queue_bytes,
            connections,
        };
        self.0.services.lock().insert(S::ID, registration);
        receiver
    }

    /// Opens a connection to the peer of `queue`.
    pub(crate) async fn connect(
        &self,
        service_id: u8,
        queue: Arc<SendQueue>,
    ) -> Result<Connection, TransportError> {
        let node = queue.peer;
        let address =
            self.0.directory.get_address(node).ok_or(TransportError::UnknownNode { node })?;
        // Boxed, so that the handshake's state does not stay in the connection's task.
        let exchange = Box::pin(async {
            let socket = self.0.host.connect(&address).await?;
            let (mut stream, tls_key) = self.0.tls.connect(socket).await?;
            let hello = ClientHello { identity: self.get_identity(), server: node, service_id };
            write_hello(&mut stream, &hello).await?;
            Ok((read_hello::<ServerHello>(&mut stream).await?, stream, tls_key))
        });
        let (hello, stream, tls_key) = limit_handshake_time(exchange)
            .await
            .map_err(|error| TransportError::Connect { node, address, cause: error.to_string() })?;

        let reject = |refusal| TransportError::Unauthenticated { node, refusal };
        let identity =
            hello.map_err(reject)?.map_err(|refusal| TransportError::Refused { node, refusal })?;
        let peer = self.authenticate_peer(identity, tls_key).map_err(reject)?;
        if peer.node != node {
            return Err(reject(Refusal::WrongNode { expected: node, actual: peer.node }));
        }
        self.track_connection(&peer, Direction::Outbound, &queue).map_err(reject)?;
        match queue.get_error() {
            Some(error) => Err(error),
            None => Ok(Connection { stream, peer, queue }),
        }
    }

    async fn run_listener(self, listener: Listener) {
        let handshake_slots = Arc::new(Semaphore::new(MAX_CONCURRENT_HANDSHAKES));
        while let Ok(slot) = handshake_slots.clone().acquire_owned().await {
            let (socket, _) = listener.accept().await;
            let endpoint = self.clone();
            tokio::spawn(async move {
                let handshake = endpoint.answer_handshake(socket);
                if let Err(error) = limit_handshake_time(handshake).await {
                    tracing::debug!(%error, "inbound handshake failed");
                }
                drop(slot);
            });
        }
    }

    async fn answer_handshake(&self, socket: Socket) -> io::Result<()> {
        let (mut stream, tls_key) = self.0.tls.accept(socket).await?;
        match read_hello(&mut stream).await?.and_then(|hello| self.admit_client(hello, tls_key)) {
            Ok(Admission { peer, queue, slot }) => {
                write_hello(&mut stream, &ServerHello::Ok(self.get_identity())).await?;
                slot.send(Connection { stream, peer, queue });
                Ok(())
            }
            Err(refusal) => {
                write_hello(&mut stream, &ServerHello::Err(refusal.clone())).await?;
                Err(io::Error::other(refusal))
            }
        }
    }

    fn admit_client(&self, hello: ClientHello, tls_key: PublicKey) -> Result<Admission, Refusal> {
        let ClientHello { identity, server, service_id } = hello;
        let peer = self.authenticate_peer(identity, tls_key)?;
        if server != self.0.node {
            return Err(Refusal::WrongNode { expected: server, actual: self.0.node });
        }
        let unavailable = Refusal::ServiceUnavailable { service_id };
        let service = self.0.services.lock().get(&service_id).cloned();
        let service = service.ok_or(unavailable.clone())?;
        if !(service.is_allowed)(peer.node, server) {
            return Err(Refusal::NotAllowed { service_id, client: peer.node, server });
        }
        let slot = service.connections.try_reserve_owned().map_err(|_| unavailable)?;
        let queue = Arc::new(SendQueue::new(peer.node, service.send_queue_bytes));
        let direction = Direction::Inbound { service_id, max_connections: service.max_connections };
        self.track_connection(&peer, direction, &queue)?;
        Ok(Admission { peer, queue, slot })
    }

    fn authenticate_peer(
        &self,
        identity: Identity,
        tls_key: PublicKey,
    ) -> Result<NodeRecord, Refusal> {
        let (operator_key, directory) = (*self.0.operator_key.lock(), &self.0.directory);
        let known = directory.get_record(identity.record.record.node);
        identity.verify(self.0.network, &operator_key, known.as_ref(), tls_key)?;
        self.0.directory.check_incarnation(&identity.record.record)?;
        self.0.directory.insert_record(identity.record.clone());
        Ok(identity.record.record)
    }

    fn track_connection(
        &self,
        peer: &NodeRecord,
        direction: Direction,
        queue: &Arc<SendQueue>,
    ) -> Result<(), Refusal> {
        self.0.connections.insert(peer, direction, queue);
        // A replacement that another thread stored before the insert has not closed this one.
        self.0.directory.check_incarnation(peer)
    }

    fn get_identity(&self) -> Identity {
        Identity { network: self.0.network, record: self.get_record() }
    }
}

async fn limit_handshake_time<T>(handshake: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(HANDSHAKE_TIMEOUT, handshake).await.unwrap_or_else(|_| {
        Err(io::Error::other(format!("the handshake took longer than {HANDSHAKE_TIMEOUT:?}")))
    })
}
