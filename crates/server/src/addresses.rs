//! [`NodeAddresses`]: where a node listens and is reached, and the form `host:port`.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::NodeId;

pub fn has_public_api(node: NodeId) -> bool {
    matches!(node, NodeId::Gateway(_)) || node.get_chain().is_some()
}

/// Each address is `host:port`. The public ones are set exactly for gateways and chain replicas.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeAddresses {
    /// Where other nodes connect.
    pub address: String,
    pub listen_address: String,
    /// Where clients connect.
    pub public_address: Option<String>,
    pub public_listen_address: Option<String>,
    /// Where the node listens for Prometheus, which connects to that port on the host of `address`.
    /// It has no authentication, so it belongs on a private network.
    pub monitoring_address: Option<String>,
}

impl NodeAddresses {
    /// Returns the addresses of a node that listens where it is reached.
    pub fn new(address: String, public_address: Option<String>) -> Self {
        Self {
            listen_address: address.clone(),
            public_listen_address: public_address.clone(),
            monitoring_address: None,
            address,
            public_address,
        }
    }

    pub fn validate(&self, node: NodeId) -> Result<(), String> {
        let public_addresses = [&self.public_address, &self.public_listen_address];
        if public_addresses.iter().any(|address| address.is_some() != has_public_api(node)) {
            return Err(format!(
                "{node}: gateways and chain replicas, and no other nodes, need public addresses"
            ));
        }
        let addresses = public_addresses.into_iter().chain([&self.monitoring_address]).flatten();
        addresses.chain([&self.address, &self.listen_address]).try_for_each(|address| {
            parse_port(address).map(drop).map_err(|cause| format!("{node}: {cause}"))
        })
    }
}

/// Checks the form `host:port` without resolving the host.
pub fn parse_port(address: &str) -> Result<u16, String> {
    address
        .rsplit_once(':')
        .filter(|(host, _)| {
            !host.is_empty() && !host.contains(|c: char| c == '/' || c.is_whitespace())
        })
        .and_then(|(_, port)| port.parse().ok())
        .filter(|port| *port != 0)
        .ok_or_else(|| format!("{address:?} is not host:port with a port from 1 to 65535"))
}

/// Returns the host of `host:port`.
pub fn remove_port(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

pub fn replace_port(address: &str, port: u16) -> String {
    format!("{}:{port}", remove_port(address))
}

/// A node listens on every interface, unless `host` is a loopback address.
pub fn get_default_interface(host: &str) -> IpAddr {
    host.parse().ok().filter(IpAddr::is_loopback).unwrap_or(get_wildcard(host))
}

/// Returns the address of every interface, in the IP version of `host`.
fn get_wildcard(host: &str) -> IpAddr {
    match host.parse::<Ipv6Addr>() {
        Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) => Ipv4Addr::UNSPECIFIED.into(),
    }
}

pub fn join_port(host: &str, port: u16) -> String {
    if get_wildcard(host).is_ipv6() { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// Returns where a process listens that is reached at the valid `address`.
pub fn get_listen_address(address: &str) -> String {
    let interface = match address.parse::<SocketAddr>() {
        Ok(socket) => get_default_interface(&socket.ip().to_string()),
        Err(_) => get_default_interface(address),
    };
    SocketAddr::new(interface, parse_port(address).expect("the address is valid")).to_string()
}
