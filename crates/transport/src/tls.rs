//! TLS 1.3 with Ed25519 raw public keys (RFC 7250).
//!
//! TLS only proves that the peer holds some key. `handshake` decides whose key that is.

use std::io;
use std::sync::Arc;

use buttonwood_protocol::{PublicKey, SecretKey};
use buttonwood_runtime::Socket;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::read_ahead::ReadAheadSocket;

/// The DER bytes before an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER bytes before an Ed25519 seed in a PKCS #8 document (RFC 8410, section 7).
const SECRET_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Boxed, because a channel allocates 32 slots at once and the stream is large.
pub(crate) type TlsStream = Box<UnboxedTlsStream>;
type UnboxedTlsStream = tokio_rustls::TlsStream<ReadAheadSocket>;

pub(crate) struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(credential: &SecretKey) -> Self {
        Self::from_key(build_key(credential, credential.get_public_key()))
    }

    fn from_key(key: Arc<CertifiedKey>) -> Self {
        #[expect(deprecated, reason = "ring has no post-quantum key exchange; none is required")]
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![ring::kx_group::X25519],
            ..ring::default_provider()
        });
        let verifier = Arc::new(RawKeyVerifier(provider.signature_verification_algorithms));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.resumption = Resumption::disabled();
        client.enable_sni = false;

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }
    }

    /// Returns the stream and the key that the server proved to hold.
    pub async fn connect(&self, socket: Socket) -> io::Result<(TlsStream, PublicKey)> {
        let name = ServerName::try_from("buttonwood").expect("the constant is a valid DNS name");
        attach_peer_key(self.connector.connect(name, ReadAheadSocket::new(socket)).await?.into())
    }

    /// Returns the stream and the key that the client proved to hold.
    pub async fn accept(&self, socket: Socket) -> io::Result<(TlsStream, PublicKey)> {
        attach_peer_key(self.acceptor.accept(ReadAheadSocket::new(socket)).await?.into())
    }
}

fn build_key(secret_key: &SecretKey, public_key: PublicKey) -> Arc<CertifiedKey> {
    let secret_key = [SECRET_KEY_PREFIX, &secret_key.get_seed()].concat();
    let public_key = [PUBLIC_KEY_PREFIX, &public_key.0].concat();
    let signing_key =
        ring::sign::any_eddsa_type(&secret_key.into()).expect("every seed is a valid Ed25519 key");
    Arc::new(CertifiedKey::new(vec![public_key.into()], signing_key))
}

fn attach_peer_key(stream: UnboxedTlsStream) -> io::Result<(TlsStream, PublicKey)> {
    let Some([encoded_key]) = stream.get_ref().1.peer_certificates() else {
        return Err(io::Error::other("the peer did not present exactly one key"));
    };
    let key = parse_public_key(encoded_key).map_err(io::Error::other)?;
    Ok((Box::new(stream), key))
}

fn parse_public_key(encoded_key: &[u8]) -> Result<PublicKey, Error> {
    let key = encoded_key.strip_prefix(PUBLIC_KEY_PREFIX).and_then(|key| key.try_into().ok());
    key.map(PublicKey).filter(PublicKey::is_valid).ok_or(CertificateError::BadEncoding.into())
}

/// Verifies the handshake signature under whichever key the peer presents.
#[derive(Debug)]
struct RawKeyVerifier(WebPkiSupportedAlgorithms);

/// The methods that rustls's client and server verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for RawKeyVerifier {
    define_signature_methods!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for RawKeyVerifier {
    define_signature_methods!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use rustls::client::ResolvesClientCert;

    use super::*;

    #[derive(Debug)]
    struct NoCredential;

    impl ResolvesClientCert for NoCredential {
        fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
            None
        }

        fn only_raw_public_keys(&self) -> bool {
            true
        }

        fn has_certs(&self) -> bool {
            false
        }
    }

    fn create_key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    /// Returns the peer's key as the client and as the server see it.
    async fn run_handshake(client: Tls, server: Tls) -> [Result<PublicKey, String>; 2] {
        let (client_socket, server_socket) = tokio::io::duplex(1 << 16);
        let (connected, accepted) = tokio::join!(
            client.connect(Box::new(client_socket)),
            server.accept(Box::new(server_socket))
        );
        [connected, accepted].map(|end| end.map(|(_, key)| key).map_err(|error| error.to_string()))
    }

    #[tokio::test]
    async fn each_side_learns_the_key_of_the_other() {
        let keys = run_handshake(Tls::new(&create_key(1)), Tls::new(&create_key(2))).await;
        assert_eq!(keys, [2, 1].map(|seed| Ok(create_key(seed).get_public_key())));
    }

    #[tokio::test]
    async fn client_without_credential_is_refused() {
        let mut client = Tls::new(&create_key(1));
        let mut config = ClientConfig::clone(client.connector.config());
        config.client_auth_cert_resolver = Arc::new(NoCredential);
        client.connector = Arc::new(config).into();
        let [_, accepted] = run_handshake(client, Tls::new(&create_key(2))).await;
        assert_eq!(accepted, Err(Error::NoCertificatesPresented.to_string()));
    }

    #[tokio::test]
    async fn public_key_without_its_secret_key_is_refused_by_either_side() {
        let mismatched =
            || Tls::from_key(build_key(&create_key(1), create_key(3).get_public_key()));
        let expected = Err(Error::from(CertificateError::BadSignature).to_string());
        let [_, accepted] = run_handshake(mismatched(), Tls::new(&create_key(2))).await;
        assert_eq!(accepted, expected);
        let [connected, _] = run_handshake(Tls::new(&create_key(2)), mismatched()).await;
        assert_eq!(connected, expected);
    }
}
