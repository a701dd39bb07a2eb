//! Verifies a server's self-signed certificate from the network id.

use std::sync::Arc;

use buttonwood_api::field::decode_field;
use buttonwood_api::{NetworkInfo, proto};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{NetworkId, SignedTlsCertificate};
use connectrpc::http::Uri;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};

use crate::connector::{build_stub, build_tls_connector, get_host_and_port};
use crate::failure::{Failure, accept_field};
use crate::server::parse_url;
use crate::trust_roots::{TrustRoots, start_config};
use crate::verifier::Verifier;

/// Returns the self-signed certificate of the server at `url`, in DER, once it has verified that the
/// operator of `network` runs that server. Other programs can use it as a CA file.
pub async fn fetch_tls_certificate(url: &str, network: NetworkId) -> Result<Vec<u8>, ApiError> {
    let uri = parse_url(url)?;
    if uri.scheme_str() != Some("https") {
        let message = format!("{url} is not an https URL, so it has no certificate");
        return Err(ApiError::new(ErrorCode::InvalidArgument, message));
    }
    let trust_roots = TrustRoots::default().with_network(Some(network));
    let certificate = fetch_verified_certificate(&uri, &trust_roots).await;
    certificate.map_err(|failure| failure.explain_connection(url).error)
}

pub(crate) async fn fetch_verified_certificate(
    uri: &Uri,
    trust_roots: &TrustRoots,
) -> Result<Vec<u8>, Failure> {
    // The response proves itself, and this connection carries no other call.
    let config = start_config().dangerous().with_custom_certificate_verifier(Arc::new(NoVerifier));
    let stub = build_stub(uri, build_tls_connector(config.with_no_client_auth()));
    let response = stub.get_tls_certificate(proto::GetTlsCertificateRequest {}).await?.into_owned();
    let network = response.network.into_option().unwrap_or_default();
    let info: NetworkInfo = accept_field(network.try_into())?;
    let signed: SignedTlsCertificate =
        accept_field(decode_field("encoded_certificate", &response.encoded_certificate))?;
    let registry = match trust_roots.verifier.get() {
        Some(verifier) => verifier.accept_network_info(&info).map(|()| verifier.get_registry())?,
        None => Verifier::new(&info)?.get_registry(),
    };
    let found = registry.get_network();
    if let Some(expected) = trust_roots.expected_network.filter(|expected| *expected != found) {
        let message = format!("the server is in network {found}, not {expected}");
        return Err(Failure::new(ErrorCode::InvalidArgument, message));
    }
    let (host, port) = get_host_and_port(uri);
    let verdict = signed.verify(&registry, host, port);
    verdict.map_err(|error| Failure::new(ErrorCode::InvalidArgument, error))?;
    Ok(signed.certificate)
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
