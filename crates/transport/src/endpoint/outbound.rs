//! Dials a node, and checks that it is the one that answers.

use std::io;
use std::sync::Arc;

use buttonwood_protocol::{NodeId, PublicKey, RegistryUpdate};
use buttonwood_runtime::FormatVersion;
use tokio::time::Instant;

use super::fencing::MAX_KEY_ROTATIONS;
use super::{Endpoint, limit_handshake_time};
use crate::connection::Connection;
use crate::connection_table::Direction;
use crate::handshake::{ClientHello, ServerHello, read_hello, write_hello};
use crate::send_queue::SendQueue;
use crate::tls::TlsStream;
use crate::{Refusal, TransportError};

impl Endpoint {
    /// Splits `nodes` into those in this node's zone and the others, and keeps their order.
    pub async fn partition_by_distance(&self, nodes: Vec<NodeId>) -> (Vec<NodeId>, Vec<NodeId>) {
        let add_address = |node| (node, self.0.directory.get_address(node).unwrap_or_default());
        self.0.host.partition_by_distance(nodes.into_iter().map(add_address).collect()).await
    }

    /// Returns whether the address of `node` differs from this node's only in its port.
    pub fn is_on_same_host(&self, node: NodeId) -> bool {
        let get_host =
            |node| Some(self.0.directory.get_address(node)?.rsplit_once(':')?.0.to_owned());
        get_host(node).is_some_and(|host| Some(host) == get_host(self.get_node_id()))
    }

    /// Also returns the connection's format version and the server's TLS key.
    pub(super) async fn exchange_hellos(
        &self,
        address: &str,
        server: NodeId,
        service_id: u8,
        key_rotations: &[RegistryUpdate],
    ) -> io::Result<(Result<(ServerHello, FormatVersion), Refusal>, TlsStream, PublicKey)> {
        let socket = self.0.host.connect(address).await?;
        let (mut stream, tls_key) = self.0.tls.connect(socket).await?;
        let hello = ClientHello { identity: self.get_identity(), server, service_id };
        write_hello(&mut stream, &self.0.host, &hello).await?;
        let hello = read_hello(&mut stream, &self.0.host).await?;
        if let Ok((Err(Refusal::OldIncarnation { .. }), _)) = hello {
            self.receive_later_record(&mut stream).await;
        } else if let Ok((Err(Refusal::InvalidSignature { .. }), _)) = hello {
            let first_index = key_rotations.len().saturating_sub(MAX_KEY_ROTATIONS);
            // The refusal is the result, also if the server has closed the connection.
            _ = write_hello(&mut stream, &self.0.host, &&key_rotations[first_index..]).await;
        }
        Ok((hello, stream, tls_key))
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
        let key_rotations = self.get_key_rotations();
        self.0.health.record_attempt(node, Instant::now());
        // Boxed, so that the handshake's state does not stay in the connection's task.
        let exchange = Box::pin(self.exchange_hellos(&address, node, service_id, &key_rotations));
        let (hello, stream, tls_key) = limit_handshake_time(exchange)
            .await
            .map_err(|error| TransportError::Connect { node, address, cause: error.to_string() })?;

        self.0.health.record_handshake(node, Instant::now());
        queue.report_stalls_to(self.0.health.clone());
        let reject = |refusal| TransportError::Unauthenticated { node, refusal };
        let (hello, format_version) = hello.map_err(reject)?;
        queue.set_format_version(format_version);
        let identity = hello.map_err(|refusal| match refusal {
            Refusal::OldIncarnation { node: replaced, highest, .. } if replaced == node => {
                TransportError::Replaced { node, incarnation: highest }
            }
            _ => TransportError::Refused { node, refusal },
        })?;
        let peer = self.authenticate_peer(identity, tls_key).map_err(reject)?;
        if peer.node != node {
            return Err(reject(Refusal::WrongNode { expected: node, actual: peer.node }));
        }
        self.track_connection(&peer, Direction::Outbound, &queue).map_err(reject)?;
        match queue.get_error() {
            Some(error) => Err(error),
            None => Ok(Connection { stream, peer, queue, operator_key: None }),
        }
    }
}
