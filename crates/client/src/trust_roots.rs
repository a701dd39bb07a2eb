//! The certificate authorities that an `https` server's certificate must chain to.

use std::fmt;
use std::sync::{Arc, OnceLock};

use buttonwood_api::field::refuse_field;
use buttonwood_api::{ApiKey, NetworkInfo};
use buttonwood_messages::ApiError;
use buttonwood_protocol::{Genesis, NetworkId, Registry, RegistryVersion};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, WantsVerifier};

use crate::certificate_scope::CaFileVerifier;
use crate::failure::Failure;
use crate::verifier::Verifier;

/// The default is the system's authorities, which are read when the first `https` URL is used, and
/// the self-signed certificates of the network's own nodes.
#[derive(Clone, Default)]
pub struct TrustRoots {
    config: Arc<OnceLock<ClientConfig>>,
    /// Whether nothing but `config` is trusted.
    pub(crate) is_exclusive: bool,
    pub(crate) expected_network: Option<NetworkId>,
    /// Sent to each server that is trusted.
    pub(crate) api_key: Option<ApiKey>,
    known_network: Option<Arc<NetworkInfo>>,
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
        // The parser would skip the section whose first line starts with a byte order mark.
        let pem = pem.replace('\u{feff}', "");
        let certificates: Result<Vec<_>, _> =
            CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        let certificates = certificates.map_err(|error| refuse(error.to_string()))?;
        if certificates.is_empty() {
            return Err(refuse("expected at least one PEM certificate".to_owned()));
        }
        let verifier =
            CaFileVerifier::new(certificates).map_err(|error| refuse(error.to_string()))?;
        let config =
            start_config().dangerous().with_custom_certificate_verifier(Arc::new(verifier));
        let config = Arc::new(config.with_no_client_auth().into());
        Ok(Self { config, is_exclusive: true, ..Self::default() })
    }

    /// Makes a client start from `registry`, so that no server can withhold its key rotations.
    pub fn with_registry(self, genesis: Genesis, registry: &Registry) -> Self {
        let registry_entries = registry.get_entries_after(RegistryVersion(0)).to_vec();
        let info = NetworkInfo {
            genesis: genesis.into(),
            registry_entries,
            checkpoint: None,
            nodes: Vec::new(),
        };
        Self { known_network: Some(Arc::new(info)), ..self }
    }

    /// Returns a verifier that has accepted a server's `info`, after the known registry.
    pub(crate) fn create_verifier(&self, info: &NetworkInfo) -> Result<Verifier, Failure> {
        // The caller reports a server of another network.
        match self.known_network.as_ref().filter(|known| known.genesis == info.genesis) {
            Some(known) => {
                let verifier = Verifier::new(known)?;
                verifier.accept_network_info(info).map(|()| verifier)
            }
            None => Verifier::new(info),
        }
    }

    pub(crate) fn with_identity(
        self,
        expected_network: Option<NetworkId>,
        api_key: Option<ApiKey>,
    ) -> Self {
        Self { expected_network, api_key, verifier: Arc::default(), ..self }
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
