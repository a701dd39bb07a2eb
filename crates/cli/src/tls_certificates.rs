//! `tls-certificates`.

use buttonwood_client::TrustRoots;
use pem::{EncodeConfig, LineEnding, Pem};
use serde_json::json;

use crate::arguments::GlobalOptions;
use crate::connection::{add_known_registry, find_servers, find_trusted_network};
use crate::failure::Failure;
use crate::output::Printer;

pub async fn print_certificates(options: &GlobalOptions, printer: Printer) -> Result<(), Failure> {
    let (network, urls) = (find_trusted_network(options)?, find_servers(options)?.0);
    let trust_roots = add_known_registry(TrustRoots::default(), options)?;
    let certificates = trust_roots.fetch_tls_certificates(&urls, network).await?.into_iter();
    let certificates = Vec::from_iter(certificates.map(|bytes| Pem::new("CERTIFICATE", bytes)));
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    let text = pem::encode_many_config(&certificates, config);
    printer.print_line(text.trim_end(), &json!({ "pem": text }))
}
