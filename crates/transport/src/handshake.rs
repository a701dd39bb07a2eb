//! The first frame in each direction, and the check of the identity that it claims.
//!
//! A handshake frame is its length (`u16`), the sender's highest and lowest format version (`u16` each) and a
//! Borsh body. The client sends a [`ClientHello`], and the server answers with a [`ServerHello`]. The connection
//! then uses the highest version that both support.
//!
//! A body is read before that version is agreed, so no release may change one. It may append fields, which
//! earlier releases ignore.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{NetworkId, NodeId, PublicKey, SignedNodeRecord, encode};
use buttonwood_runtime::{FormatVersion, Host};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::Refusal;
use crate::tls::TlsStream;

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
    host: &Host,
    hello: &(impl BorshSerialize + Sync),
) -> io::Result<()> {
    let body = encode(&(host.get_max_format_version(), FormatVersion::MIN, hello));
    let length = u16::try_from(body.len()).map_err(io::Error::other)?;
    stream.write_all(&[&length.to_le_bytes()[..], &body].concat()).await?;
    stream.flush().await
}

/// Also returns the connection's format version.
pub(crate) async fn read_hello<T: BorshDeserialize>(
    stream: &mut TlsStream,
    host: &Host,
) -> io::Result<Result<(T, FormatVersion), Refusal>> {
    let length = stream.read_u16_le().await?;
    if length > MAX_HANDSHAKE_BYTES {
        return Ok(Err(Refusal::MalformedHandshake));
    }
    let mut bytes = vec![0; length.into()];
    stream.read_exact(&mut bytes).await?;
    Ok(decode_hello(&bytes, host.get_max_format_version()))
}

fn read_field<T: BorshDeserialize>(bytes: &mut &[u8]) -> Result<T, Refusal> {
    T::deserialize(bytes).map_err(|_| Refusal::MalformedHandshake)
}

pub(crate) fn decode_hello<T: BorshDeserialize>(
    mut bytes: &[u8],
    own_max: FormatVersion,
) -> Result<(T, FormatVersion), Refusal> {
    // Releases 0.1.0 to 0.3.0 send only this field, as 1 to 3.
    let peer_max: FormatVersion = read_field(&mut bytes)?;
    if peer_max < FormatVersion::MIN {
        return Err(Refusal::WrongVersion { expected: FormatVersion::MIN.0, actual: peer_max.0 });
    }
    let (peer_min, version): (FormatVersion, _) = (read_field(&mut bytes)?, peer_max.min(own_max));
    if peer_min > version {
        return Err(Refusal::WrongVersion { expected: version.0, actual: peer_min.0 });
    }
    Ok((read_field(&mut bytes)?, version))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN: u16 = FormatVersion::MIN.0;

    fn negotiate_version(own_max: u16, peer_min: u16, peer_max: u16) -> Result<u16, Refusal> {
        let hello =
            decode_hello::<u8>(&encode(&(peer_max, peer_min, 7_u8)), FormatVersion(own_max));
        hello.map(|(_, version)| version.0)
    }

    #[test]
    fn other_version_is_refused_whatever_its_body() {
        for actual in [1, 2, 3] {
            let expected = Refusal::WrongVersion { expected: MIN, actual };
            let hello =
                decode_hello::<ClientHello>(&encode(&(actual, 0xff_u8)), FormatVersion::MAX);
            assert_eq!(hello.err(), Some(expected));
        }
        let expected = Refusal::WrongVersion { expected: MIN, actual: MIN + 1 };
        assert_eq!(negotiate_version(MIN, MIN + 1, MIN + 2), Err(expected));
    }

    #[test]
    fn the_highest_common_version_is_used() {
        assert_eq!(negotiate_version(MIN, MIN, MIN + 1), Ok(MIN));
        assert_eq!(negotiate_version(MIN + 1, MIN, MIN), Ok(MIN));
        assert_eq!(negotiate_version(MIN + 1, MIN, MIN + 1), Ok(MIN + 1));
        assert_eq!(negotiate_version(MIN + 1, MIN + 1, MIN + 2), Ok(MIN + 1));
    }

    #[test]
    fn a_later_releases_further_fields_are_ignored() {
        let bytes = encode(&(MIN + 1, MIN, 7_u8, "further field"));
        assert_eq!(decode_hello(&bytes, FormatVersion::MIN), Ok((7_u8, FormatVersion::MIN)));
    }

    #[test]
    fn truncated_hello_is_refused() {
        for bytes in [&[][..], &[1], &encode(&(MIN, 5_u8)), &encode(&(MIN, MIN, 5_u8))] {
            let hello = decode_hello::<ClientHello>(bytes, FormatVersion::MAX);
            assert_eq!(hello.err(), Some(Refusal::MalformedHandshake));
        }
    }
}
