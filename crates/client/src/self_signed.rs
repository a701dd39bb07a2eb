//! Verifies a server's self-signed certificate from the network id.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use buttonwood_api::field::decode_field;
use buttonwood_api::{NetworkInfo, proto};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    NetworkId, PublicKey, Registry, SignedTlsCertificate, TlsCertificateError,
};
use connectrpc::http::Uri;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};

use crate::certificate_scope::is_limited_to_host;
use crate::connector::{build_stub, build_tls_connector, get_host_and_port};
use crate::failure::{Failure, accept_field};
use crate::server::parse_url;
use crate::trust_roots::{TrustRoots, start_config};

/// Returns the self-signed certificate of the server at `url`, in DER, once it has verified that the
/// operator of `network` runs that server. Other programs can use it as a CA file.
pub async fn fetch_tls_certificate(url: &str, network: NetworkId) -> Result<Vec<u8>, ApiError> {
    Ok(TrustRoots::default().fetch_tls_certificates(&[url], network).await?.remove(0))
}

impl TrustRoots {
    /// [`fetch_tls_certificate`] for each of `urls`. It refuses a certificate under an operator key
    /// whose rotation is in the known registry, or in that of any of the servers.
    pub async fn fetch_tls_certificates(
        &self,
        urls: &[impl AsRef<str>],
        network: NetworkId,
    ) -> Result<Vec<Vec<u8>>, ApiError> {
        let trust_roots = self.clone().with_identity(Some(network), None);
        let mut responses = Vec::new();
        for url in urls.iter().map(AsRef::as_ref) {
            let uri = parse_url(url)?;
            if uri.scheme_str() != Some("https") {
                let message = format!("{url} is not an https URL, so it has no certificate");
                return Err(ApiError::new(ErrorCode::InvalidArgument, message));
            }
            let response = fetch_signed_certificate(&uri, &trust_roots).await;
            responses
                .push((uri, response.map_err(|failure| failure.explain_connection(url).error)?));
        }
        // Every registry counts, because a retired key can sign a longer fork of the true one.
        let registries =
            responses.iter().map(|(_, (_, registry))| (registry.get_operator_key().0, registry));
        for registry in BTreeMap::from_iter(registries).into_values() {
            for (uri, (signed, _)) in &responses {
                verify_certificate(uri, signed, registry).map_err(|failure| failure.error)?;
            }
        }
        Ok(responses.into_iter().map(|(_, (signed, _))| signed.certificate).collect())
    }
}

/// The operator's key that has vouched for a connection's self-signed certificate.
pub(crate) struct OperatorKeyPin {
    key: PublicKey,
    trust_roots: TrustRoots,
}

impl OperatorKeyPin {
    pub fn check_key(&self) -> io::Result<()> {
        match self.trust_roots.verifier.get() {
            Some(verifier) if verifier.get_registry().get_operator_key() != self.key => {
                Err(io::Error::other("the connection was verified with a retired operator key"))
            }
            _ => Ok(()),
        }
    }
}

pub(crate) async fn fetch_verified_certificate(
    uri: &Uri,
    trust_roots: &TrustRoots,
) -> Result<(Vec<u8>, OperatorKeyPin), Failure> {
    let (signed, registry) = fetch_signed_certificate(uri, trust_roots).await?;
    let pin = OperatorKeyPin { key: registry.get_operator_key(), trust_roots: trust_roots.clone() };
    verify_certificate(uri, &signed, &registry).map(|()| (signed.certificate, pin))
}

/// Returns the server's unverified certificate, and the latest verified registry.
async fn fetch_signed_certificate(
    uri: &Uri,
    trust_roots: &TrustRoots,
) -> Result<(SignedTlsCertificate, Arc<Registry>), Failure> {
    // The response proves itself, and this connection carries no other call.
    let config = start_config().dangerous().with_custom_certificate_verifier(Arc::new(NoVerifier));
    let stub = build_stub(uri, None, build_tls_connector(config.with_no_client_auth()));
    let request = proto::GetTlsCertificateRequest {
        protocol_version: buttonwood_api::CLIENT_PROTOCOL_VERSION,
    };
    let response = stub.get_tls_certificate(request).await?.into_owned();
    let network = response.network.into_option().unwrap_or_default();
    let info: NetworkInfo = accept_field(network.try_into())?;
    let signed: SignedTlsCertificate =
        accept_field(decode_field("encoded_certificate", &response.encoded_certificate))?;
    let registry = match trust_roots.verifier.get() {
        Some(verifier) => verifier.accept_network_info(&info).map(|()| verifier.get_registry())?,
        None => trust_roots.create_verifier(&info)?.get_registry(),
    };
    let found = registry.get_network();
    if let Some(expected) = trust_roots.expected_network.filter(|expected| *expected != found) {
        let message = format!("the server is in network {found}, not {expected}");
        return Err(Failure::new(ErrorCode::InvalidArgument, message));
    }
    Ok((signed, registry))
}

fn verify_certificate(
    uri: &Uri,
    signed: &SignedTlsCertificate,
    registry: &Registry,
) -> Result<(), Failure> {
    let (host, port) = get_host_and_port(uri);
    let verdict = signed.verify(registry, host, port);
    verdict.map_err(|error| match error {
        // During a rotation, an honest node learns of the new key before it gets its new record.
        TlsCertificateError::InvalidRecordSignature(_) => {
            Failure::new(ErrorCode::Unavailable, error)
        }
        _ => Failure::new(ErrorCode::InvalidArgument, error),
    })?;
    if !is_limited_to_host(&signed.certificate, host) {
        let node = signed.record.record.node;
        let message =
            format!("the certificate of {node} could authenticate other hosts than {host}");
        return Err(Failure::new(ErrorCode::InvalidArgument, message));
    }
    Ok(())
}

#[derive(Debug)]
struct NoVerifier;

impl ServerCertVerifier for NoVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.verify_tls12_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        start_config().crypto_provider().signature_verification_algorithms.supported_schemes()
    }
}
