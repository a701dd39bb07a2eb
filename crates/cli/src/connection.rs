//! Finds the network that a command acts on, and connects a client to it.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_client::api_keys::ApiKey;
use buttonwood_client::{Client, ClientSettings, ErrorCode, RetryPolicy, TrustRoots};
use buttonwood_deployment::{Deployment, read_text_file};
use buttonwood_protocol::{NetworkId, Registry};

use crate::arguments::GlobalOptions;
use crate::devnet::Devnet;
use crate::failure::Failure;

/// Opens `--deployment`, or else the devnet with `open_devnet`.
pub fn open_deployment(
    options: &GlobalOptions,
    open_devnet: impl FnOnce(&Devnet) -> Result<Deployment, Failure>,
) -> Result<Deployment, Failure> {
    match (&options.deployment, &options.devnet) {
        (Some(_), Some(_)) => {
            let message = "--deployment (BUTTONWOOD_DEPLOYMENT) and --devnet (BUTTONWOOD_DEVNET) \
                           are both set; unset the one that this command should not use";
            Err(Failure::from_code(ErrorCode::InvalidArgument, message))
        }
        (Some(root), None) => Ok(Deployment::open(root)?),
        (None, _) => open_devnet(&Devnet::new(options.get_devnet_directory())?)
            .map_err(|failure| failure.with_note("or name a directory with --deployment")),
    }
}

/// The network id in an export proves nothing, because anyone can create a network.
pub fn find_trusted_network(options: &GlobalOptions) -> Result<NetworkId, Failure> {
    if let Some(network) = options.network {
        return Ok(network);
    }
    let deployment = open_deployment(options, Devnet::open).map_err(|failure| {
        let message = "pass --network with the id that the network's operator has published: \
                       anyone can create a network, and exports of it that pass";
        match options.deployment {
            Some(_) => failure,
            None => Failure::from_code(ErrorCode::InvalidArgument, message),
        }
    })?;
    Ok(deployment.get_network_id())
}

/// Returns the servers' URLs, and the network that they must be in.
pub fn find_servers(options: &GlobalOptions) -> Result<(Vec<String>, Option<NetworkId>), Failure> {
    Ok(if options.url.is_empty() {
        let deployment = open_deployment(options, Devnet::open_running)
            .map_err(|failure| failure.with_note("or name a gateway with --url"))?;
        (deployment.list_gateway_urls(), options.network.or(Some(deployment.get_network_id())))
    } else if options.deployment.is_some() {
        (options.url.clone(), Some(find_trusted_network(options)?))
    } else {
        (options.url.clone(), options.network)
    })
}

pub async fn connect(options: &GlobalOptions) -> Result<Client, Failure> {
    let (urls, expected_network) = find_servers(options)?;
    let retry = RetryPolicy::from_deadline(options.get_timeout());
    let trust_roots = add_known_registry(read_trust_roots(options)?, options)?;
    let api_key = read_api_key(options)?;
    Ok(Client::connect(&urls, ClientSettings { expected_network, retry, trust_roots, api_key })
        .await?)
}

/// No option takes the key itself, because other users can read a process's arguments.
fn read_api_key(options: &GlobalOptions) -> Result<Option<ApiKey>, Failure> {
    let text = match &options.api_key_file {
        Some(path) => Some(read_text_file(path)?),
        None => std::env::var("BUTTONWOOD_API_KEY").ok().filter(|text| !text.is_empty()),
    };
    Ok(text.map(|text| text.parse()).transpose()?)
}

/// Adds the registry of the deployment that names the command's servers or network, if one does.
pub fn add_known_registry(
    trust_roots: TrustRoots,
    options: &GlobalOptions,
) -> Result<TrustRoots, Failure> {
    if !options.url.is_empty() && options.deployment.is_none() {
        return Ok(trust_roots);
    }
    let deployment = open_deployment(options, Devnet::open)?;
    Ok(trust_roots.with_registry(deployment.get_genesis().clone(), &deployment.read_registry()?))
}

fn read_trust_roots(options: &GlobalOptions) -> Result<TrustRoots, Failure> {
    let Some(path) = &options.ca_file else { return Ok(TrustRoots::default()) };
    TrustRoots::from_pem(&read_text_file(path)?).map_err(|error| {
        Failure::from_code(error.code, format!("--ca-file {}: {}", path.display(), error.message))
    })
}

/// Returns a registry that the aggregator has confirmed since `client` connected. The first server
/// may be partitioned, and lack chains and tokens.
pub async fn confirm_registry(client: &Client) -> Result<Arc<Registry>, Failure> {
    // Only an answer with the aggregator's checkpoint gives the time.
    client.compute_valid_until_ms(Duration::ZERO).await?;
    Ok(client.get_registry())
}
