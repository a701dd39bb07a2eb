//! Accepts connections, and hands each admitted one to its service.

use std::io;
use std::sync::Arc;

use buttonwood_protocol::{NodeId, NodeRecord, PublicKey};
use buttonwood_runtime::{FormatVersion, Listener, Socket};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::pending_handshakes::PendingHandshakes;
use super::{Endpoint, limit_handshake_time};
use crate::connection::Connection;
use crate::connection_table::Direction;
use crate::handshake::{ClientHello, ServerHello, read_hello, write_hello};
use crate::send_queue::SendQueue;
use crate::{Refusal, Service, TransportError};

/// Authenticated connections that a service has not taken yet.
const MAX_PENDING_CONNECTIONS: usize = 1024;

pub(super) type ClientObserver = Arc<dyn Fn(NodeId) + Send + Sync>;

#[derive(Clone)]
pub(super) struct Registration {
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

    /// Calls `observe`, which must not wait, with the client of each connection to `S` that is admitted.
    pub fn observe_clients<S: Service>(&self, observe: impl Fn(NodeId) + Send + Sync + 'static) {
        self.0.client_observers.lock().insert(S::ID, Arc::new(observe));
    }

    async fn run_listener(self, listener: Listener) {
        let pending = Arc::new(Mutex::new(PendingHandshakes::new()));
        loop {
            let (socket, address) = listener.accept().await;
            let (slot, displacement) = oneshot::channel::<()>();
            let Some(id) = pending.lock().insert(address, slot, Instant::now()) else { continue };
            let (endpoint, pending) = (self.clone(), pending.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = displacement => {}
                    result = limit_handshake_time(endpoint.answer_handshake(socket)) => {
                        if let Err(error) = result {
                            tracing::debug!(%error, "inbound handshake failed");
                        }
                    }
                }
                pending.lock().remove(id);
            });
        }
    }

    async fn answer_handshake(&self, socket: Socket) -> io::Result<()> {
        let (mut stream, tls_key) = self.0.tls.accept(socket).await?;
        let hello = read_hello::<ClientHello>(&mut stream, &self.0.host).await?;
        let client = hello.as_ref().ok().map(|(hello, _)| hello.identity.record.clone());
        // Before the admission, so that no rotation falls between the two.
        let operator_key = self.0.operator_key.subscribe();
        match hello.and_then(|(hello, version)| self.admit_client(hello, version, tls_key)) {
            Ok(Admission { peer, queue, slot }) => {
                write_hello(&mut stream, &self.0.host, &ServerHello::Ok(self.get_identity()))
                    .await?;
                let operator_key = (peer.node == NodeId::Operator).then_some(operator_key);
                slot.send(Connection { stream, peer, queue, operator_key });
                Ok(())
            }
            Err(refusal) => {
                write_hello(&mut stream, &self.0.host, &ServerHello::Err(refusal.clone())).await?;
                Box::pin(self.complete_refusal(&mut stream, &refusal, client)).await?;
                Err(io::Error::other(refusal))
            }
        }
    }

    fn admit_client(
        &self,
        hello: ClientHello,
        format_version: FormatVersion,
        tls_key: PublicKey,
    ) -> Result<Admission, Refusal> {
        let ClientHello { identity, server, service_id } = hello;
        let peer = self.authenticate_peer(identity, tls_key)?;
        if server != self.0.node {
            return Err(Refusal::WrongNode { expected: server, actual: self.0.node });
        }
        let unavailable = Refusal::ServiceUnavailable { service_id };
        let service = self.0.services.lock().get(&service_id).cloned();
        let service = service.ok_or(unavailable.clone())?;
        // This node would not learn that a peer outside its scope has been replaced.
        if !(service.is_allowed)(peer.node, server)
            || !self.0.directory.get_scope().contains(peer.node)
        {
            return Err(Refusal::NotAllowed { service_id, client: peer.node, server });
        }
        let slot = service.connections.try_reserve_owned().map_err(|_| unavailable)?;
        let queue = Arc::new(SendQueue::new(peer.node, service.send_queue_bytes));
        queue.set_format_version(format_version);
        let direction = Direction::Inbound { service_id, max_connections: service.max_connections };
        self.track_connection(&peer, direction, &queue)?;
        let observer = self.0.client_observers.lock().get(&service_id).cloned();
        if let Some(observe) = observer {
            observe(peer.node);
        }
        Ok(Admission { peer, queue, slot })
    }
}
