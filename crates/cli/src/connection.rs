//! Connects a client command to `--url`, or to the local devnet.

use std::time::Duration;

use buttonwood_client::{Client, ClientSettings, RetryPolicy, TrustRoots};
use buttonwood_deployment::read_text_file;

use crate::arguments::GlobalOptions;
use crate::devnet::Devnet;
use crate::failure::Failure;

pub async fn connect(options: &GlobalOptions) -> Result<Client, Failure> {
    let (urls, expected_network) = if options.url.is_empty() {
        let deployment = Devnet::new(&options.devnet)?
            .open_running()
            .map_err(|failure| failure.with_note("or name a gateway with --url"))?;
        (deployment.list_gateway_urls(), options.network.or(Some(deployment.get_network_id())))
    } else {
        (options.url.clone(), options.network)
    };
    let retry = RetryPolicy::from_deadline(Duration::from_secs(options.timeout_seconds));
    let trust_roots = read_trust_roots(options)?;
    Ok(Client::connect(&urls, ClientSettings { expected_network, retry, trust_roots }).await?)
}

fn read_trust_roots(options: &GlobalOptions) -> Result<TrustRoots, Failure> {
    let Some(path) = &options.ca_file else { return Ok(TrustRoots::default()) };
    TrustRoots::from_pem(&read_text_file(path)?).map_err(|error| {
        Failure::from_code(error.code, format!("--ca-file {}: {}", path.display(), error.message))
    })
}
