//! The certificate authorities that an `https` server's certificate must chain to.

use std::fmt;
use std::sync::{Arc, OnceLock};

use buttonwood_api::field::refuse_field;
use buttonwood_messages::ApiError;
use buttonwood_protocol::NetworkId;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, WantsVerifier};

use crate::verifier::Verifier;

/// The default is the system's authorities, which are read when the first `https` URL is used, and
/// the self-signed certificates of the network's own nodes.
#[derive(Clone, Default)]
pub struct TrustRoots {
    config: Arc<OnceLock<ClientConfig>>,
    /// Whether nothing but `config` is trusted.
    pub(crate) is_exclusive: bool,
    pub(crate) expected_network: Option<NetworkId>,
    /// Set once the client has connected. Its registry may have rotations that a server withholds.
    pub(crate) verifier: Arc<OnceLock<Arc<Verifier>>>,
}

impl fmt::Debug for TrustRoots {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut fields = formatter.debug_struct("TrustRoots");
        fields.field("is_exclusive", &self.is_exclusive).finish_non_exhaustive()
    }
}

impl TrustRoots {
    /// Trusts only the certificates in `pem`.
    pub fn from_pem(pem: &str) -> Result<Self, ApiError> {
        let refuse = |cause: String| refuse_field("trust_roots", cause);
        let mut store = RootCertStore::empty();
        // The parser would skip the section whose first line starts with a byte order mark.
        let pem = pem.replace('\u{feff}', "");
        for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
            let certificate = certificate.map_err(|error| refuse(error.to_string()))?;
            store.add(certificate).map_err(|error| refuse(error.to_string()))?;
        }
        if store.is_empty() {
            return Err(refuse("expected at least one PEM certificate".to_owned()));
        }
        let config = Arc::new(build_config(store).into());
        Ok(Self { config, is_exclusive: true, ..Self::default() })
    }

    pub(crate) fn with_network(self, expected_network: Option<NetworkId>) -> Self {
        Self { expected_network, verifier: Arc::default(), ..self }
    }

    pub(crate) fn get_config(&self) -> &ClientConfig {
        self.config.get_or_init(|| {
            let mut store = RootCertStore::empty();
            store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
            build_config(store)
        })
    }
}

#[allow(
    deprecated,
    reason = "the post-quantum provider is a large C library that every node would map"
)]
pub(crate) fn start_config() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
}

pub(crate) fn build_config(store: RootCertStore) -> ClientConfig {
    start_config().with_root_certificates(store).with_no_client_auth()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_order_mark_and_crlf_are_accepted() {
        let pem = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap().cert.pem();
        TrustRoots::from_pem(&format!("\u{feff}{}", pem.replace('\n', "\r\n"))).unwrap();
    }
}
