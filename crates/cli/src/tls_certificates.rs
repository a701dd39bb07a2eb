//! `tls-certificates`.

use buttonwood_client::fetch_tls_certificate;
use pem::{EncodeConfig, LineEnding, Pem};
use serde_json::json;

use crate::arguments::GlobalOptions;
use crate::connection::{find_servers, find_trusted_network};
use crate::failure::Failure;
use crate::output::Printer;

pub async fn print_certificates(options: &GlobalOptions, printer: Printer) -> Result<(), Failure> {
    let (network, mut certificates) = (find_trusted_network(options)?, Vec::new());
    for url in find_servers(options)?.0 {
        certificates.push(Pem::new("CERTIFICATE", fetch_tls_certificate(&url, network).await?));
    }
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    let text = pem::encode_many_config(&certificates, config);
    printer.print_line(text.trim_end(), &json!({ "pem": text }))
}
