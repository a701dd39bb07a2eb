//! [`LoopbackPorts`]: TCP ports that no other local cluster takes, even while a node is down.
//!
//! Ports come in blocks. Binding a UDP socket to a block's first port reserves the block: the kernel
//! arbitrates between processes and users, and releases it when its owner dies. The reservation covers
//! every loopback address, so a network that has used up the blocks uses its own again at 127.0.1.1, 127.0.2.1 and so on.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::{Range, RangeInclusive};

use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;
use tokio::net::TcpSocket;

use crate::addresses::{has_public_api, parse_port};
use crate::error::IoContext;
use crate::{Deployment, DeploymentError, NodeAddresses};

const BLOCK_SIZE: u16 = 64;

/// Covers the default ranges of Linux and macOS.
const DEFAULT_EPHEMERAL_PORTS: RangeInclusive<u16> = 32_768..=u16::MAX;

/// Returns the ports that the kernel gives to outgoing connections, reserved or not.
fn read_ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = text.trim().split_once('\t')?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PortRange {
    /// For a network that stops and starts again, so that no temporary one takes its ports.
    Persistent,
    Temporary,
}

impl PortRange {
    fn get_blocks(self) -> Range<u16> {
        match self {
            Self::Persistent => 10_240 / BLOCK_SIZE..17_408 / BLOCK_SIZE,
            Self::Temporary => 17_408 / BLOCK_SIZE..49_152 / BLOCK_SIZE,
        }
    }

    /// Returns the blocks that overlap `ephemeral_ports` and the others, each with the first choice last.
    fn order_blocks(self, ephemeral_ports: &RangeInclusive<u16>, seed: u64) -> [Vec<u16>; 2] {
        let ephemeral_blocks =
            ephemeral_ports.start() / BLOCK_SIZE..=ephemeral_ports.end() / BLOCK_SIZE;
        let (ephemeral, safe): (Vec<_>, Vec<_>) =
            self.get_blocks().rev().partition(|block| ephemeral_blocks.contains(block));
        [ephemeral, safe].map(|mut blocks| {
            // A random start makes it unlikely that a new network takes the ports of a stopped one.
            let offset = seed.checked_rem(blocks.len() as u64).unwrap_or(0);
            blocks.rotate_left(offset as usize);
            blocks
        })
    }
}

/// Keep it alive for as long as the ports are in use.
#[derive(Debug)]
pub struct LoopbackPorts {
    /// Where ports are allocated now.
    ip_address: Ipv4Addr,
    untried_blocks: Vec<u16>,
    /// The last resort: an outgoing connection can take such a port before its node listens.
    untried_ephemeral_blocks: Vec<u16>,
    reserved_blocks: BTreeMap<u16, UdpSocket>,
    /// The reserved blocks that are unused at `ip_address`.
    reusable_blocks: Vec<u16>,
    unused_ports: Range<u16>,
}

impl LoopbackPorts {
    pub fn new(range: PortRange) -> Self {
        let ephemeral_ports = read_ephemeral_ports().unwrap_or(DEFAULT_EPHEMERAL_PORTS);
        let [untried_ephemeral_blocks, untried_blocks] =
            range.order_blocks(&ephemeral_ports, Host::real().get_random_u64());
        Self {
            ip_address: Ipv4Addr::LOCALHOST,
            untried_blocks,
            untried_ephemeral_blocks,
            reserved_blocks: BTreeMap::new(),
            reusable_blocks: Vec::new(),
            unused_ports: 0..0,
        }
    }

    /// Reserves the ports of an existing network, unless this value already holds them.
    pub fn reserve_deployment(&mut self, deployment: &Deployment) -> Result<(), DeploymentError> {
        for node in deployment.list_nodes() {
            let record = deployment.get_record(node)?.record;
            let addresses = record.public_address.iter().chain([&record.address]);
            for port in addresses.filter_map(|address| parse_port(address).ok()) {
                let block = port / BLOCK_SIZE;
                if !self.reserved_blocks.contains_key(&block) {
                    self.reserve_block(block).with_action(format_args!(
                        "reserve port {port} of {}, which another local network may be using",
                        record.node
                    ))?;
                }
            }
        }
        Ok(())
    }

    fn reserve_block(&mut self, block: u16) -> io::Result<()> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, block * BLOCK_SIZE))?;
        self.reserved_blocks.insert(block, socket);
        Ok(())
    }

    /// Returns a loopback address and port that is free now. Its host is 127.0.0.1 while blocks remain.
    pub fn allocate_address(&mut self) -> Result<String, DeploymentError> {
        loop {
            let ip_address = self.ip_address;
            if let Some(port) = self.unused_ports.find(|port| probe_port(ip_address, *port).is_ok())
            {
                return Ok(format!("{ip_address}:{port}"));
            }
            let block = self.take_block().ok_or(io::ErrorKind::AddrInUse);
            let block = block.with_action("find enough free ports on the loopback interface")?;
            self.unused_ports = block * BLOCK_SIZE..(block + 1) * BLOCK_SIZE;
        }
    }

    /// Returns a reserved block that is unused at `ip_address`, which it may advance.
    fn take_block(&mut self) -> Option<u16> {
        loop {
            if let Some(block) = self.reusable_blocks.pop() {
                return Some(block);
            }
            if self.untried_blocks.is_empty() && self.advance_ip_address() {
                continue;
            }
            let block =
                self.untried_blocks.pop().or_else(|| self.untried_ephemeral_blocks.pop())?;
            if self.reserve_block(block).is_ok() {
                return Some(block);
            }
        }
    }

    /// Fails without a reserved block, or on a system that has only 127.0.0.1, such as macOS.
    fn advance_ip_address(&mut self) -> bool {
        let index = self.ip_address.octets()[2].checked_add(1);
        let next = index.map(|index| Ipv4Addr::new(127, 0, index, 1));
        let Some(next) = next.filter(|next| probe_port(*next, 0).is_ok()) else { return false };
        if self.reserved_blocks.is_empty() {
            return false;
        }
        self.ip_address = next;
        self.reusable_blocks = self.reserved_blocks.keys().copied().collect();
        true
    }

    /// Suits the `assign_addresses` parameter of [`crate::generate_network`].
    pub fn allocate_node_addresses(
        &mut self,
        node: NodeId,
    ) -> Result<NodeAddresses, DeploymentError> {
        loop {
            // First, so that it shares its block with an address in a node record.
            let monitoring_address = Some(self.allocate_address()?);
            let first_ip_address = self.ip_address;
            let address = self.allocate_address()?;
            let public_address =
                has_public_api(node).then(|| self.allocate_address()).transpose()?;
            // Prometheus finds the monitoring port on the host of `address`.
            if self.ip_address == first_ip_address {
                let addresses = NodeAddresses::new(address, public_address);
                return Ok(NodeAddresses { monitoring_address, ..addresses });
            }
        }
    }
}

/// Binds without listening: a process that is being spawned briefly inherits the socket, and a
/// listening one would keep the port from its node.
fn probe_port(ip_address: Ipv4Addr, port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((ip_address, port).into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::addresses::remove_port;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_network_that_has_used_up_the_blocks_reuses_its_own_at_other_addresses() {
        let mut ports = LoopbackPorts::new(PortRange::Temporary);
        ports.allocate_address().unwrap();
        ports.untried_blocks.clear();
        let mut allocated = BTreeSet::new();
        for _ in 0..100 {
            let node = ports.allocate_node_addresses(NodeId::Gateway(0)).unwrap();
            let others = node.public_address.iter().chain(&node.monitoring_address);
            for address in others.chain([&node.address]) {
                assert_eq!(remove_port(address), remove_port(&node.address));
                let block = parse_port(address).unwrap() / BLOCK_SIZE;
                assert!(ports.reserved_blocks.contains_key(&block), "{address}");
                assert!(allocated.insert(address.clone()), "{address}");
            }
        }
        assert_eq!(ports.reserved_blocks.len(), 1);
    }

    #[test]
    fn blocks_outside_the_ephemeral_range_are_tried_first() {
        for (range, ephemeral_ports, safe_ports) in [
            (PortRange::Temporary, 32_768..=60_999, 17_408..32_768),
            (PortRange::Temporary, 16_384..=32_767, 32_768..49_152),
            (PortRange::Persistent, 16_384..=32_767, 10_240..16_384),
            (PortRange::Persistent, 1_024..=65_535, 0..0),
        ] {
            let [last_blocks, mut first_blocks] = range.order_blocks(&ephemeral_ports, 1_000);
            assert_eq!(last_blocks.len() + first_blocks.len(), range.get_blocks().len());
            let expected = Vec::from_iter(safe_ports.step_by(BLOCK_SIZE.into()));
            first_blocks.sort();
            assert_eq!(
                Vec::from_iter(first_blocks.iter().map(|block| block * BLOCK_SIZE)),
                expected
            );
        }
    }
}
