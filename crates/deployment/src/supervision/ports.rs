//! [`LoopbackPorts`]: TCP ports that no other local cluster takes, even while a node is down.
//!
//! Ports come in blocks. Binding a UDP socket to a block's first port reserves the block: the kernel
//! arbitrates between processes and users, and releases it when its owner dies.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;

use buttonwood_protocol::NodeId;
use buttonwood_runtime::Host;
use tokio::net::TcpSocket;

use crate::addresses::{has_public_api, parse_port};
use crate::error::IoContext;
use crate::{Deployment, DeploymentError, NodeAddresses};

const BLOCK_SIZE: u16 = 64;

/// Both ranges are below the ports that Linux gives to outgoing connections.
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
            Self::Temporary => 17_408 / BLOCK_SIZE..32_768 / BLOCK_SIZE,
        }
    }
}

/// Keep it alive for as long as the ports are in use.
#[derive(Debug)]
pub struct LoopbackPorts {
    untried_blocks: Vec<u16>,
    reserved_blocks: BTreeMap<u16, UdpSocket>,
    unused_ports: Range<u16>,
}

impl LoopbackPorts {
    pub fn new(range: PortRange) -> Self {
        // A random start makes it unlikely that a new network takes the ports of a stopped one.
        let mut untried_blocks = Vec::from_iter(range.get_blocks().rev());
        let offset = Host::real().get_random_u64() % untried_blocks.len() as u64;
        untried_blocks.rotate_left(offset as usize);
        Self { untried_blocks, reserved_blocks: BTreeMap::new(), unused_ports: 0..0 }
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

    /// Returns `127.0.0.1:port` for a port that is free now.
    pub fn allocate_address(&mut self) -> Result<String, DeploymentError> {
        loop {
            if let Some(port) = self.unused_ports.find(|port| probe_port(*port).is_ok()) {
                return Ok(format!("{}:{port}", Ipv4Addr::LOCALHOST));
            }
            let block = self.untried_blocks.pop().ok_or(io::ErrorKind::AddrInUse);
            let block = block.with_action("find enough free ports on 127.0.0.1")?;
            if self.reserve_block(block).is_ok() {
                self.unused_ports = block * BLOCK_SIZE..(block + 1) * BLOCK_SIZE;
            }
        }
    }

    /// Suits the `assign_addresses` parameter of [`crate::generate_network`].
    pub fn allocate_node_addresses(
        &mut self,
        node: NodeId,
    ) -> Result<NodeAddresses, DeploymentError> {
        // First, so that it shares its block with an address in a node record.
        let monitoring_address = Some(self.allocate_address()?);
        let address = self.allocate_address()?;
        let public_address = has_public_api(node).then(|| self.allocate_address()).transpose()?;
        Ok(NodeAddresses { monitoring_address, ..NodeAddresses::new(address, public_address) })
    }
}

/// Binds without listening: a process that is being spawned briefly inherits the socket, and a
/// listening one would keep the port from its node.
fn probe_port(port: u16) -> io::Result<()> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())
}
