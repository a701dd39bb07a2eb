//! The first frame in each direction, and the check of the identity that it claims.
//!
//! A handshake frame is its length (`u16`), the format version (`u16`) and a Borsh body. The client
//! sends a [`ClientHello`], and the server answers with a [`ServerHello`].

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{NetworkId, NodeId, PublicKey, SignedNodeRecord, decode, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Refusal;
use crate::tls::TlsStream;

/// The version of every message between nodes. Releases 0.1.0 to 0.3.0 send 1 to 3.
pub(crate) const FORMAT_VERSION: u16 = 4;
const MAX_HANDSHAKE_BYTES: u16 = 2048;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Identity {
    pub network: NetworkId,
    pub record: SignedNodeRecord,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ClientHello {
    pub identity: Identity,
    pub server: NodeId,
    pub service_id: u8,
}

pub(crate) type ServerHello = Result<Identity, Refusal>;

impl Identity {
    /// Checks that an operator of `network` bound this identity to `tls_key`. A `known` record
    /// outlives the key that signed it, unless it is the operator's own.
    pub fn verify(
        &self,
        network: NetworkId,
        (operator_key, key_index): (PublicKey, usize),
        known: Option<&SignedNodeRecord>,
        tls_key: PublicKey,
    ) -> Result<(), Refusal> {
        let node = self.record.record.node;
        let is_known = node != NodeId::Operator
            && known.is_some_and(|known| known.record == self.record.record);
        if self.network != network {
            Err(Refusal::WrongNetwork { expected: network, actual: self.network })
        } else if self.record.record.credential != tls_key {
            Err(Refusal::WrongCredential { node })
        } else if !is_known && self.record.verify(network, &operator_key, key_index).is_err() {
            Err(Refusal::InvalidSignature { node })
        } else {
            Ok(())
        }
    }
}

pub(crate) async fn write_hello(
    stream: &mut TlsStream,
    hello: &(impl BorshSerialize + Sync),
) -> io::Result<()> {
    let body = encode(&(FORMAT_VERSION, hello));
    let length = u16::try_from(body.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_le_bytes()[..], &body].concat()).await?;
    stream.flush().await
}

pub(crate) async fn read_hello<T: BorshDeserialize>(
    stream: &mut TlsStream,
) -> io::Result<Result<T, Refusal>> {
    let length = stream.read_u16_le().await?;
    if length > MAX_HANDSHAKE_BYTES {
        return Ok(Err(Refusal::MalformedHandshake));
    }
    let mut bytes = vec![0; length.into()];
    stream.read_exact(&mut bytes).await?;
    Ok(decode_hello(&bytes))
}

pub(crate) fn decode_hello<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, Refusal> {
    let (version, body) = bytes.split_first_chunk().ok_or(Refusal::MalformedHandshake)?;
    match u16::from_le_bytes(*version) {
        FORMAT_VERSION => decode(body).map_err(|_| Refusal::MalformedHandshake),
        actual => Err(Refusal::WrongVersion { expected: FORMAT_VERSION, actual }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_version_is_refused_whatever_its_body() {
        for actual in [1, 2, 3, FORMAT_VERSION + 1] {
            let expected = Refusal::WrongVersion { expected: FORMAT_VERSION, actual };
            let bytes = encode(&(actual, 0xff_u8));
            assert_eq!(decode_hello::<ClientHello>(&bytes).err(), Some(expected));
        }
    }

    #[test]
    fn truncated_hello_is_refused() {
        for bytes in [&[][..], &[1], &encode(&(FORMAT_VERSION, 5_u8))] {
            assert_eq!(decode_hello::<ClientHello>(bytes).err(), Some(Refusal::MalformedHandshake));
        }
    }
}
