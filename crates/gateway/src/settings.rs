//! The settings of a public API server: a gateway, or the public port of a chain replica.

use std::net::IpAddr;
use std::path::PathBuf;

use buttonwood_messages::chain::MAX_BATCH_OUTPUTS;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

const MAX_LIMIT: usize = 1 << 28;

/// An item is one output, local operation or claimed exit in flight. A read counts by its size. A
/// client is an IPv4 address or an IPv6 prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewaySettings {
    /// PEM. With both files, the port serves only TLS.
    pub tls_certificate_file: Option<PathBuf>,
    pub tls_key_file: Option<PathBuf>,
    /// Whether a port without those files serves TLS with a certificate that clients verify from
    /// the network id. Generating a node sets it for a port that is not on a loopback address.
    pub self_signed_tls: Option<bool>,
    /// With it, only the listed API keys get answers, each about its own chains.
    pub api_keys_file: Option<PathBuf>,
    /// The origins whose pages may call the API, or `*` for all.
    pub allowed_origins: Vec<String>,
    /// The addresses and networks whose `X-Forwarded-For` header names the client.
    pub trusted_proxies: Vec<String>,
    pub ipv6_prefix_length: u8,
    /// Further connections wait in the listen queue.
    pub max_connections: usize,
    pub max_connections_per_client: usize,
    /// What each client gets whatever the others send.
    pub requests_per_second_per_client: usize,
    /// What all clients together may send above their own rates.
    pub shared_requests_per_second: usize,
    pub max_items: usize,
    pub max_items_per_client: usize,
    pub max_items_per_chain: usize,
}

impl Default for GatewaySettings {
    fn default() -> Self {
        Self {
            tls_certificate_file: None,
            tls_key_file: None,
            self_signed_tls: None,
            api_keys_file: None,
            allowed_origins: Vec::new(),
            trusted_proxies: Vec::new(),
            ipv6_prefix_length: 56,
            max_connections: 10_000,
            max_connections_per_client: 1_000,
            requests_per_second_per_client: 2_000,
            shared_requests_per_second: 50_000,
            max_items: 2_000_000,
            max_items_per_client: 500_000,
            max_items_per_chain: 250_000,
        }
    }
}

impl GatewaySettings {
    pub fn validate(&self) -> Result<(), String> {
        // The item limits must admit the largest batch.
        let limits = [
            ("ipv6_prefix_length", self.ipv6_prefix_length.into(), 32, 64),
            ("max_connections", self.max_connections, 1, MAX_LIMIT),
            ("max_connections_per_client", self.max_connections_per_client, 1, MAX_LIMIT),
            ("requests_per_second_per_client", self.requests_per_second_per_client, 1, MAX_LIMIT),
            ("shared_requests_per_second", self.shared_requests_per_second, 0, MAX_LIMIT),
            ("max_items", self.max_items, MAX_BATCH_OUTPUTS, MAX_LIMIT),
            ("max_items_per_client", self.max_items_per_client, MAX_BATCH_OUTPUTS, MAX_LIMIT),
            ("max_items_per_chain", self.max_items_per_chain, MAX_BATCH_OUTPUTS, MAX_LIMIT),
        ];
        for (name, value, minimum, maximum) in limits {
            if !(minimum..=maximum).contains(&value) {
                return Err(format!(
                    "{name} is {value}; it must be between {minimum} and {maximum}"
                ));
            }
        }
        if self.tls_certificate_file.is_some() != self.tls_key_file.is_some() {
            return Err("tls_certificate_file and tls_key_file must be set together".to_owned());
        }
        self.parse_trusted_proxies()?;
        crate::cors::build_cors_layer(&self.allowed_origins).map(drop)
    }

    pub fn serves_tls(&self) -> bool {
        self.tls_certificate_file.is_some() || self.self_signed_tls == Some(true)
    }

    pub(crate) fn parse_trusted_proxies(&self) -> Result<Vec<IpNet>, String> {
        let parse_network = |text: &String| {
            text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)).map_err(|_| {
                format!("trusted_proxies has {text:?}; expected an IP address or a network such as 10.0.0.0/8")
            })
        };
        self.trusted_proxies.iter().map(parse_network).collect()
    }
}
