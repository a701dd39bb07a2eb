//! Binds the self-signed certificate of a public port to the network id: the registry names the
//! operator's current key, that key signs the node's record, and the record's credential signs the certificate.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{Domain, hash_value};
use crate::keys::Statement;
use crate::{NetworkId, NodeId, Registry, SecretKey, Signature, SignedNodeRecord};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedTlsCertificate {
    /// X.509, in DER.
    pub certificate: Vec<u8>,
    pub signature: Signature,
    pub record: SignedNodeRecord,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TlsCertificateError {
    #[error("the record of {0} is not signed by the operator's current key")]
    InvalidRecordSignature(NodeId),
    #[error("the certificate is not signed by the credential of {0}")]
    InvalidSignature(NodeId),
    #[error("the certificate is of {node}, whose public address is {public_address:?}")]
    WrongAddress { node: NodeId, public_address: String },
}

/// Returns the seed of the certificate's key. Browsers refuse Ed25519, so it cannot be `credential`.
pub fn derive_tls_seed(credential: &SecretKey, attempt: u8) -> [u8; 32] {
    hash_value(Domain::TlsKey, &(credential.get_seed(), attempt))
}

fn build_statement(network: NetworkId, certificate: &[u8]) -> Statement {
    let hash = hash_value(Domain::TlsCertificate, &certificate);
    Statement::new(Domain::TlsCertificate, network, &hash)
}

impl SignedTlsCertificate {
    pub fn sign(
        certificate: Vec<u8>,
        record: SignedNodeRecord,
        network: NetworkId,
        credential: &SecretKey,
    ) -> Self {
        let signature = credential.sign(build_statement(network, &certificate));
        Self { certificate, signature, record }
    }

    /// Checks that the node may answer at `host` and `port`, as a URL writes them. A gateway may be
    /// behind a forwarded port. A replica may not: its chain could pose as a gateway on its host.
    pub fn verify(
        &self,
        registry: &Registry,
        host: &str,
        port: u16,
    ) -> Result<(), TlsCertificateError> {
        let (network, record) = (registry.get_network(), &self.record.record);
        if !self.record.is_signed_by_current_key(registry) {
            return Err(TlsCertificateError::InvalidRecordSignature(record.node));
        }
        let statement = build_statement(network, &self.certificate);
        if !statement.to_check(record.credential, self.signature).is_valid() {
            return Err(TlsCertificateError::InvalidSignature(record.node));
        }
        let public_address = record.public_address.clone().unwrap_or_default();
        let is_match = public_address.rsplit_once(':').is_some_and(|(own_host, own_port)| {
            own_host.eq_ignore_ascii_case(host)
                && (matches!(record.node, NodeId::Gateway(_)) || own_port.parse() == Ok(port))
        });
        let error = TlsCertificateError::WrongAddress { node: record.node, public_address };
        is_match.then_some(()).ok_or(error)
    }
}
