//! Fences a process whose node has been replaced, and tells it so in either direction of a handshake.
//!
//! Peers that refuse an old incarnation are not enough, because replaced processes accept each other.
//! So an endpoint whose directory has a later record of its own node keeps only the operator's
//! connections, over which a forged record can be removed.
//!
//! A refused handshake has one further frame in two cases:
//!
//! - After [`Refusal::OldIncarnation`], the server sends the later record.
//! - After [`Refusal::InvalidSignature`], the client sends the rotations of the operator's key, which
//!   the server may have missed or lost. The server then adopts that client's record.

use std::io;
use std::sync::Arc;

use buttonwood_protocol::{NodeId, NodeRecord, RegistryChange, RegistryUpdate, SignedNodeRecord};

use super::{Endpoint, limit_handshake_time};
use crate::Refusal;
use crate::handshake::{Identity, read_hello, write_hello};
use crate::tls::TlsStream;

/// No service has this id, so the handshake opens no connection.
const NO_SERVICE_ID: u8 = 0;
/// This many fit in a handshake frame.
pub(super) const MAX_KEY_ROTATIONS: usize = 16;

impl Endpoint {
    /// Fails if this endpoint knows a later incarnation of its own node.
    pub fn check_own_incarnation(&self) -> Result<(), Refusal> {
        self.0.directory.check_incarnation(&self.0.record.record)
    }

    /// Applies the checks of a handshake to `record`, whose credential a trusted peer has authenticated.
    pub fn check_forwarded_record(&self, record: SignedNodeRecord) -> Result<NodeRecord, Refusal> {
        let credential = record.record.credential;
        self.authenticate_peer(Identity { network: self.0.network, record }, credential)
    }

    /// Sets the rotations of the operator's key, oldest first, that a server gets if it lacks one.
    pub fn set_key_rotations(&self, key_rotations: Arc<[RegistryUpdate]>) {
        *self.0.key_rotations.lock() = key_rotations;
    }

    pub fn get_key_rotations(&self) -> Arc<[RegistryUpdate]> {
        self.0.key_rotations.lock().clone()
    }

    /// Shows this node's record to an earlier incarnation at `address`. `key_rotations` are those of the
    /// operator's key, oldest first. Returns whether that process confirms that it is fenced.
    pub async fn fence_predecessor(&self, address: &str, key_rotations: &[RegistryUpdate]) -> bool {
        let exchange = Box::pin(async {
            let (hello, ..) =
                self.exchange_hellos(address, self.0.node, NO_SERVICE_ID, key_rotations).await?;
            Ok(matches!(hello, Ok((Err(Refusal::OldIncarnation { .. }), _))))
        });
        limit_handshake_time(exchange).await.unwrap_or(false)
    }

    /// The server's side of the frame that follows its `refusal` of the unverified record `client`.
    pub(super) async fn complete_refusal(
        &self,
        stream: &mut TlsStream,
        refusal: &Refusal,
        client: Option<SignedNodeRecord>,
    ) -> io::Result<()> {
        match (refusal, client) {
            (Refusal::OldIncarnation { node, .. }, _) => {
                write_hello(stream, &self.0.host, &self.0.directory.get_record(*node)).await?;
            }
            (Refusal::InvalidSignature { node }, Some(client))
                if ![*node, self.0.node].contains(&NodeId::Operator) =>
            {
                let hello = read_hello(stream, &self.0.host).await?;
                let key_rotations = hello.map_or(Vec::new(), |(key_rotations, _)| key_rotations);
                self.adopt_record(client, &key_rotations);
            }
            _ => {}
        }
        Ok(())
    }

    /// The client's side of the frame that follows [`Refusal::OldIncarnation`].
    pub(super) async fn receive_later_record(&self, stream: &mut TlsStream) {
        // The operator's directory must stay that of its files.
        if let Ok(Ok((Some(signed), _))) = read_hello(stream, &self.0.host).await
            && self.0.node != NodeId::Operator
        {
            self.adopt_record(signed, &[]);
        }
    }

    /// Stores `signed` if the current operator key has signed it, or one that `key_rotations` install after that.
    fn adopt_record(&self, signed: SignedNodeRecord, key_rotations: &[RegistryUpdate]) {
        let (network, (mut key, mut key_index)) = (self.0.network, *self.0.operator_key.borrow());
        let mut key_rotations = key_rotations.iter();
        while signed.verify(network, &key, key_index).is_err() {
            let rotation = key_rotations.find(|update| update.is_signed_by(network, key));
            let Some(RegistryChange::RotateOperatorKey { key: next_key }) =
                rotation.map(|update| &update.change)
            else {
                return;
            };
            (key, key_index) = (*next_key, key_index + 1);
        }
        self.0.directory.insert_record(signed);
    }
}
