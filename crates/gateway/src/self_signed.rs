//! The self-signed certificate that a node derives from its credential, and the call that proves it.

use buttonwood_api::field::encode_field;
use buttonwood_api::proto;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{SignedTlsCertificate, derive_tls_seed};
use buttonwood_transport::Endpoint;
use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::EncodePrivateKey;
use rcgen::{CertificateParams, DnType, IsCa, SignatureAlgorithm};
use rustls::pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer};

use crate::gateway::{CallResult, Gateway};

/// Signs deterministically (RFC 6979), unlike rcgen's keys, so that a restart yields the same
/// certificate and the clients' CA files stay valid.
struct DeterministicKey {
    key: SigningKey,
    public_key: Vec<u8>,
}

impl rcgen::PublicKeyData for DeterministicKey {
    fn der_bytes(&self) -> &[u8] {
        &self.public_key
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for DeterministicKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: DerSignature = self.key.sign(message);
        Ok(signature.as_bytes().to_vec())
    }
}

pub(crate) fn derive_certificate(
    endpoint: &Endpoint,
) -> Result<(SignedTlsCertificate, PrivateKeyDer<'static>), String> {
    let (signed, network) = (endpoint.get_record(), endpoint.get_network_id());
    let (record, credential) = (&signed.record, endpoint.get_credential());
    let key = (0..=u8::MAX)
        .find_map(|attempt| SigningKey::from_slice(&derive_tls_seed(credential, attempt)).ok())
        .expect("only one seed in 2^32 is not a P-256 scalar");
    let encoded_key = key.to_pkcs8_der().expect("a P-256 key has an encoding").as_bytes().to_vec();
    let public_key = key.verifying_key().to_sec1_point(false).as_bytes().to_vec();

    let address = record.public_address.as_deref().unwrap_or_default();
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let certificate = CertificateParams::new([host.to_owned()]).and_then(|mut parameters| {
        // OpenSSL finds a trusted certificate by its name, which has at most 64 characters.
        let name = format!("{} {} {:.16}", record.node, record.incarnation, network.to_string());
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.self_signed(&DeterministicKey { key, public_key })
    });
    let certificate = certificate
        .map_err(|error| format!("cannot make a certificate for {address:?}: {error}"))?;
    let signed =
        SignedTlsCertificate::sign(certificate.der().to_vec(), signed, network, credential);
    Ok((signed, PrivatePkcs8KeyDer::from(encoded_key).into()))
}

impl Gateway {
    pub async fn get_tls_certificate(
        &self,
        _: ClientId,
        request: proto::GetTlsCertificateRequest,
    ) -> CallResult<proto::GetTlsCertificateResponse> {
        let (certificate, directory) = self.tls_certificate.get().ok_or_else(|| {
            ApiError::new(ErrorCode::NotFound, "this server has no self-signed certificate")
        })?;
        let mut certificate = certificate.clone();
        let known = directory.get_record(certificate.record.record.node);
        if let Some(known) = known.filter(|known| known.record == certificate.record.record) {
            certificate.record = known;
        }
        let (genesis, registry) = (self.backend.load_genesis().await?, self.backend.get_registry());
        let required = registry.get_protocol_version();
        buttonwood_api::check_protocol_version(request.protocol_version, required, "the registry")?;
        let network =
            proto::GetNetworkInfoResponse::new(Some(&genesis), &registry, None, Vec::new());
        Ok(proto::GetTlsCertificateResponse {
            encoded_certificate: encode_field(&certificate),
            network: network.into(),
        })
    }
}
