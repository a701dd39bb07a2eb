//! The public port's TLS: its certificate, which may follow files, and the handshake.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use buttonwood_runtime::{Host, Socket};
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

const RELOAD_INTERVAL: Duration = Duration::from_secs(2);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The contents of the certificate file and of the key file.
type Contents = [Vec<u8>; 2];

pub(crate) struct Tls {
    state: Mutex<State>,
}

struct State {
    config: Arc<ServerConfig>,
    /// Why the files are not in use.
    reload_error: Option<String>,
}

/// These files are often read-only, which `Host`'s file system cannot open, and are never simulated.
fn read_files(certificate_file: &Path, key_file: &Path) -> Result<Contents, String> {
    let read_file = |key, path: &Path| match fs::read(path) {
        Ok(bytes) => Ok(bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&bytes).to_vec()),
        Err(error) => Err(format!("cannot read {key} {}: {error}", path.display())),
    };
    Ok([read_file("tls_certificate_file", certificate_file)?, read_file("tls_key_file", key_file)?])
}

fn parse_files([certificates, key]: &Contents) -> Result<Arc<ServerConfig>, String> {
    let certificates = CertificateDer::pem_slice_iter(certificates).collect::<Result<Vec<_>, _>>();
    let certificates = certificates.ok().filter(|certificates| !certificates.is_empty());
    let certificates =
        certificates.ok_or("tls_certificate_file is not a chain of PEM certificates")?;
    let key = PrivateKeyDer::from_pem_slice(key)
        .map_err(|_| "tls_key_file holds no unencrypted PEM private key")?;
    build_config(certificates, key)
}

#[allow(
    deprecated,
    reason = "the post-quantum provider is a large C library that every node would map"
)]
fn build_config(
    certificates: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<Arc<ServerConfig>, String> {
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let builder =
        ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let builder = builder.expect("ring supports the default versions").with_no_client_auth();
    let mut config = builder.with_single_cert(certificates, key).map_err(|error| {
        format!("tls_key_file does not suit the first certificate of tls_certificate_file: {error}")
    })?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(config))
}

impl Tls {
    pub fn new(
        certificates: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Arc<Self>, String> {
        build_config(certificates, key).map(Self::from_config)
    }

    fn from_config(config: Arc<ServerConfig>) -> Arc<Self> {
        Arc::new(Self { state: Mutex::new(State { config, reload_error: None }) })
    }

    /// Reads the files now, and again in the background.
    pub fn follow_files(
        certificate_file: PathBuf,
        key_file: PathBuf,
        host: Host,
    ) -> Result<Arc<Self>, String> {
        let read_contents = move || read_files(&certificate_file, &key_file);
        let mut loaded_contents = read_contents()?;
        let tls = Self::from_config(parse_files(&loaded_contents)?);
        let follower = tls.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(RELOAD_INTERVAL).await;
                let contents = host.run_blocking(read_contents.clone()).await;
                // A renewal replaces the files one after the other, so a mismatched pair is ignored.
                let reload = contents.and_then(|contents| {
                    if contents != loaded_contents {
                        follower.state.lock().config = parse_files(&contents)?;
                        loaded_contents = contents;
                        tracing::info!("loaded a new TLS certificate");
                    }
                    Ok(())
                });
                follower.set_reload_error(reload.err());
            }
        });
        Ok(tls)
    }

    fn set_reload_error(&self, reload_error: Option<String>) {
        let mut state = self.state.lock();
        if reload_error.is_some() && reload_error != state.reload_error {
            tracing::warn!(error = reload_error, "keeping the previous TLS certificate");
        }
        state.reload_error = reload_error;
    }

    pub fn has_reload_error(&self) -> bool {
        self.state.lock().reload_error.is_some()
    }

    pub async fn accept_socket(&self, socket: Socket) -> io::Result<Socket> {
        let acceptor = TlsAcceptor::from(self.state.lock().config.clone());
        Ok(Box::new(tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??))
    }
}
