//! [`HostSpec`]: one machine of a deployment, and the addresses of its nodes.

use std::collections::BTreeSet;
use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{GroupId, NodeId};
use serde::Deserialize;

use crate::NodeAddresses;
use crate::addresses::{get_default_interface, has_public_api, join_port};

const DEFAULT_CORE_COUNT: u16 = 8;
const DEFAULT_FIRST_PORT: u16 = 7_000;
const DEFAULT_FIRST_PUBLIC_PORT: u16 = 10_000;
const DEFAULT_FIRST_MONITORING_PORT: u16 = 13_000;
/// The ports above 1023 to which Fetch refuses to connect, in browsers and in Node.js.
const FETCH_BLOCKED_PORTS: [u16; 19] = [
    1719, 1720, 1723, 2049, 3659, 4045, 4190, 5060, 5061, 6000, 6566, 6665, 6666, 6667, 6668, 6669,
    6679, 6697, 10080,
];
const MAX_NAME_BYTES: usize = 253;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "lowercase")]
pub enum HostRole {
    Aggregator,
    Checker,
    Relayer,
    Gateway,
    Chain,
    /// Unless a host has this role, the archiver runs on one of the relayers' hosts.
    Archiver,
}

impl HostRole {
    pub const ALL: [Self; 6] = [
        Self::Aggregator,
        Self::Checker,
        Self::Relayer,
        Self::Gateway,
        Self::Chain,
        Self::Archiver,
    ];

    pub(crate) fn from_node(node: NodeId) -> Self {
        match node {
            NodeId::Replica { group: GroupId::Aggregator, .. } => Self::Aggregator,
            NodeId::Replica { group: GroupId::Chain(_), .. } => Self::Chain,
            NodeId::Checker(_) => Self::Checker,
            NodeId::Relayer(_) => Self::Relayer,
            NodeId::Gateway(_) => Self::Gateway,
            NodeId::Archiver => Self::Archiver,
            NodeId::Operator | NodeId::Supervisor(_) => unreachable!("{node} is in no bundle"),
        }
    }

    pub(crate) fn get_name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// `docs/deployment.md` describes each key.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct HostSpec {
    /// Names the directory of the host's bundle.
    pub name: String,
    /// The host name or IP address at which other hosts reach this one.
    pub address: String,
    pub zone: String,
    /// Sets the host's share of the load.
    #[serde(default = "get_default_core_count")]
    pub cores: u16,
    #[serde(default = "list_all_roles")]
    pub roles: Vec<HostRole>,
    /// Where clients reach this host's gateways, if not at `address`.
    pub public_address: Option<String>,
    /// Without it, mutual TLS listens on every interface, and the API and metrics on `address`.
    pub listen_address: Option<IpAddr>,
    #[serde(default = "get_default_first_port")]
    pub first_port: u16,
    #[serde(default = "get_default_first_public_port")]
    pub first_public_port: u16,
    #[serde(default = "get_default_first_monitoring_port")]
    pub first_monitoring_port: u16,
}

fn get_default_core_count() -> u16 {
    DEFAULT_CORE_COUNT
}

fn list_all_roles() -> Vec<HostRole> {
    HostRole::ALL.into_iter().filter(|role| *role != HostRole::Archiver).collect()
}

fn get_default_first_port() -> u16 {
    DEFAULT_FIRST_PORT
}

fn get_default_first_public_port() -> u16 {
    DEFAULT_FIRST_PUBLIC_PORT
}

fn get_default_first_monitoring_port() -> u16 {
    DEFAULT_FIRST_MONITORING_PORT
}

/// Accepts a DNS name, an IPv4 address or the name of a directory.
pub(crate) fn check_name(key: &str, name: &str) -> Result<(), String> {
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte));
    is_valid.then_some(()).ok_or_else(|| {
        format!(
            "{key} is {name:?}; expected up to {MAX_NAME_BYTES} letters, digits, dots, hyphens or \
             underscores that start with a letter or digit"
        )
    })
}

/// A resolver reads `10.0.0.010` as 10.0.0.8, and `10.0.2` as 10.0.0.2.
fn is_numeric_name(name: &str) -> bool {
    name.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.')
}

/// The addresses of a machine, without ports.
#[derive(Clone, Debug)]
pub struct HostAddresses {
    pub address: String,
    /// A gateway with this address listens for clients on every interface.
    pub public_address: Option<String>,
    /// Without it, mutual TLS listens on every interface, and the API and metrics on `address`.
    pub listen_address: Option<IpAddr>,
}

impl HostAddresses {
    pub(crate) fn validate(&self) -> Result<(), String> {
        let public_address = self.public_address.iter().map(|value| ("public_address", value));
        for (key, address) in public_address.chain([("address", &self.address)]) {
            let is_valid = match address.parse::<IpAddr>() {
                Ok(address) => !address.is_unspecified(),
                Err(_) => check_name(key, address).is_ok() && !is_numeric_name(address),
            };
            if !is_valid {
                return Err(format!(
                    "{key} is {address:?}; expected the host's name or IP address, without a port"
                ));
            }
        }
        Ok(())
    }

    pub(crate) fn add_ports(
        &self,
        node: NodeId,
        port: u16,
        public_port: Option<u16>,
        monitoring_port: Option<u16>,
    ) -> NodeAddresses {
        let listen_host = self.listen_address.unwrap_or(get_default_interface(&self.address));
        let listen_host = listen_host.to_string();
        // Metrics and the API have no authentication, so by default they stay off other interfaces.
        let private_host = if self.listen_address.is_some() { &listen_host } else { &self.address };
        let (public_host, public_listen_host) = match (&self.public_address, node) {
            (Some(host), NodeId::Gateway(_)) => (host, get_default_interface(host).to_string()),
            _ => (&self.address, private_host.clone()),
        };
        NodeAddresses {
            address: join_port(&self.address, port),
            listen_address: join_port(&listen_host, port),
            public_address: public_port.map(|port| join_port(public_host, port)),
            public_listen_address: public_port.map(|port| join_port(&public_listen_host, port)),
            monitoring_address: monitoring_port.map(|port| join_port(private_host, port)),
        }
    }
}

impl HostSpec {
    /// Returns a host with the defaults of a topology file.
    pub fn new(name: &str, address: &str, zone: &str) -> Self {
        Self {
            name: name.to_owned(),
            address: address.to_owned(),
            zone: zone.to_owned(),
            cores: DEFAULT_CORE_COUNT,
            roles: list_all_roles(),
            public_address: None,
            listen_address: None,
            first_port: DEFAULT_FIRST_PORT,
            first_public_port: DEFAULT_FIRST_PUBLIC_PORT,
            first_monitoring_port: DEFAULT_FIRST_MONITORING_PORT,
        }
    }

    fn get_addresses(&self) -> HostAddresses {
        HostAddresses {
            address: self.address.clone(),
            public_address: self.public_address.clone(),
            listen_address: self.listen_address,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        check_name("name", &self.name)?;
        check_name("zone", &self.zone)?;
        if self.cores == 0 {
            return Err("cores must be at least 1".to_owned());
        }
        self.get_addresses().validate()
    }

    /// Returns whether `node`, which is on the host `name`, can stay where it is as a node of this host.
    pub(crate) fn can_keep(&self, node: NodeId, name: Option<&str>) -> bool {
        name == Some(&self.name) && self.can_run(HostRole::from_node(node))
    }

    pub(crate) fn can_run(&self, role: HostRole) -> bool {
        self.roles.contains(&role)
            || role == HostRole::Archiver && self.roles.contains(&HostRole::Relayer)
    }

    /// Gives `node` the lowest port of each range that is not in `used_ports`.
    pub(crate) fn allocate_addresses(
        &self,
        node: NodeId,
        used_ports: &mut BTreeSet<u16>,
    ) -> Result<NodeAddresses, String> {
        let first_ports = [self.first_port, self.first_public_port, self.first_monitoring_port];
        let mut allocate_port = |first_port: u16, skipped_ports: &[u16]| {
            let mut ports = (first_port..=u16::MAX)
                .take_while(|port| *port == first_port || !first_ports.contains(port));
            ports.find(|port| !skipped_ports.contains(port) && used_ports.insert(*port)).ok_or_else(
                || format!("host {:?} has no free port in its range from {first_port}", self.name),
            )
        };
        let allocate_public_port = || allocate_port(self.first_public_port, &FETCH_BLOCKED_PORTS);
        let public_port = has_public_api(node).then(allocate_public_port).transpose()?;
        let port = allocate_port(self.first_port, &[])?;
        let monitoring_port = allocate_port(self.first_monitoring_port, &[])?;
        Ok(self.get_addresses().add_ports(node, port, public_port, Some(monitoring_port)))
    }

    /// Gives `nodes` consecutive ports, in their order. The public ones skip [`FETCH_BLOCKED_PORTS`].
    pub(crate) fn assign_addresses(&self, nodes: &[NodeId]) -> Result<Vec<NodeAddresses>, String> {
        let public_count = nodes.iter().filter(|node| has_public_api(**node)).count();
        let public_offsets = (0..).filter(|offset| {
            let port = u16::try_from(usize::from(self.first_public_port) + offset);
            !port.is_ok_and(|port| FETCH_BLOCKED_PORTS.contains(&port))
        });
        let public_offsets = Vec::from_iter(public_offsets.take(public_count));
        let public_count = public_offsets.last().map_or(0, |offset| offset + 1);
        let mut port_ranges = [
            (usize::from(self.first_port), nodes.len(), "first_port"),
            (usize::from(self.first_public_port), public_count, "first_public_port"),
            (usize::from(self.first_monitoring_port), nodes.len(), "first_monitoring_port"),
        ];
        port_ranges.sort();
        let mut next_free_port = 1;
        for (first_port, port_count, key) in port_ranges {
            if first_port < next_free_port || first_port + port_count > 1 << 16 {
                return Err(format!(
                    "the {port_count} ports from {key} = {first_port} overlap the host's other \
                     ports or lie outside 1 to 65535; set its first_port, first_public_port and \
                     first_monitoring_port further apart, or add hosts"
                ));
            }
            next_free_port = first_port + port_count;
        }
        let addresses = self.get_addresses();
        let mut public_ports =
            public_offsets.into_iter().map(|offset| self.first_public_port + offset as u16);
        Ok(Vec::from_iter(nodes.iter().zip(0..).map(|(node, index)| {
            let public_port = has_public_api(*node).then(|| public_ports.next()).flatten();
            addresses.add_ports(
                *node,
                self.first_port + index,
                public_port,
                Some(self.first_monitoring_port + index),
            )
        })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_public_port_is_one_that_fetch_blocks() {
        let host = HostSpec::new("a1", "10.0.0.1", "a");
        let nodes = Vec::from_iter((0..100).map(NodeId::Gateway));
        let mut used_ports = BTreeSet::new();
        let added =
            nodes.iter().map(|node| host.allocate_addresses(*node, &mut used_ports).unwrap());
        let expected = (10_000..=10_100).filter(|port| *port != 10_080);
        let expected = Vec::from_iter(expected.map(|port| format!("10.0.0.1:{port}")));
        for addresses in [added.collect(), host.assign_addresses(&nodes).unwrap()] {
            let found = addresses.into_iter().filter_map(|addresses| addresses.public_address);
            assert_eq!(Vec::from_iter(found), expected);
        }
        let host = HostSpec { first_monitoring_port: 10_100, ..host };
        assert!(host.assign_addresses(&nodes).is_err());
    }
}
