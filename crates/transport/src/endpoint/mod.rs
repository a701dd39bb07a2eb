//! A node's identity on the network, and the authentication of its peers in either direction.

mod fencing;
mod inbound;
mod outbound;
mod peer_health;
mod pending_handshakes;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{
    NetworkId, NodeId, NodeRecord, PublicKey, RegistryUpdate, SecretKey, SignedNodeRecord,
};
use buttonwood_runtime::Host;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::inbound::Registration;
pub(crate) use self::peer_health::PeerHealth;
use crate::connection_table::{ConnectionTable, Direction, is_exempt_from_fence};
use crate::handshake::Identity;
use crate::send_queue::SendQueue;
use crate::tls::Tls;
use crate::{Directory, Refusal};

/// Covers TCP, TLS and the first frames.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

struct Shared {
    host: Host,
    network: NetworkId,
    node: NodeId,
    credential: SecretKey,
    tls: Tls,
    directory: Directory,
    record: SignedNodeRecord,
    /// With its index among the operator's keys.
    operator_key: watch::Sender<(PublicKey, usize)>,
    key_rotations: Mutex<Arc<[RegistryUpdate]>>,
    aggregator_keys: Mutex<Arc<[PublicKey]>>,
    services: Mutex<BTreeMap<u8, Registration>>,
    /// By service id.
    client_observers: Mutex<BTreeMap<u8, inbound::ClientObserver>>,
    connections: Arc<ConnectionTable>,
    health: Arc<PeerHealth>,
    listeners: Mutex<JoinSet<()>>,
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
        let connections = Arc::new(ConnectionTable::new(&record.record));
        directory.attach_connection_table(&connections);
        directory.insert_record(record.clone());
        Self(Arc::new(Shared {
            host,
            network,
            node: record.record.node,
            tls: Tls::new(&credential),
            credential,
            directory,
            record,
            operator_key: watch::Sender::new((operator_key, 0)),
            key_rotations: Mutex::default(),
            aggregator_keys: Mutex::default(),
            services: Mutex::default(),
            client_observers: Mutex::default(),
            connections,
            health: Arc::default(),
            listeners: Mutex::default(),
        }))
    }

    /// Takes every key that the aggregator has had in this node's registry, the current one last.
    pub fn set_aggregator_keys(&self, keys: Arc<[PublicKey]>) {
        *self.0.aggregator_keys.lock() = keys;
    }

    pub fn get_aggregator_keys(&self) -> Arc<[PublicKey]> {
        self.0.aggregator_keys.lock().clone()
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

    pub fn get_credential(&self) -> &SecretKey {
        &self.0.credential
    }

    pub fn get_record(&self) -> SignedNodeRecord {
        self.0.record.clone()
    }

    /// Replaces the key under which later handshakes verify a record that the directory lacks, and
    /// any record of the operator. An open connection of the previous operator still gets its
    /// responses, and is closed at its next request or message.
    pub fn set_operator_key(&self, key: PublicKey, key_index: usize) {
        let operator_key = (key, key_index);
        self.0
            .operator_key
            .send_if_modified(|key| std::mem::replace(key, operator_key) != operator_key);
    }

    /// Unbinds the listeners and closes every present and future connection.
    pub async fn close(&self) {
        self.0.connections.close_all();
        let mut listeners = std::mem::take(&mut *self.0.listeners.lock());
        listeners.shutdown().await;
    }

    fn authenticate_peer(
        &self,
        identity: Identity,
        tls_key: PublicKey,
    ) -> Result<NodeRecord, Refusal> {
        let (operator_key, directory) = (*self.0.operator_key.borrow(), &self.0.directory);
        let known = directory.get_record(identity.record.record.node);
        identity.verify(self.0.network, operator_key, known.as_ref(), tls_key)?;
        self.0.directory.check_incarnation(&identity.record.record)?;
        self.0.directory.insert_record(identity.record.clone());
        self.check_fence(identity.record.record.node)?;
        Ok(identity.record.record)
    }

    fn check_fence(&self, peer: NodeId) -> Result<(), Refusal> {
        if is_exempt_from_fence(self.0.node, peer) { Ok(()) } else { self.check_own_incarnation() }
    }

    fn track_connection(
        &self,
        peer: &NodeRecord,
        direction: Direction,
        queue: &Arc<SendQueue>,
    ) -> Result<(), Refusal> {
        self.0.connections.insert(peer, direction, queue);
        // A replacement that another thread stored before the insert has not closed this one.
        self.0.directory.check_incarnation(peer)?;
        self.check_fence(peer.node)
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
