//! The protocol by which a supervisor fetches its host's bundle. It carries files, never a command.
//!
//! Its mutual TLS has a root key of its own, so none of these credentials opens a connection to a node.

use std::collections::BTreeMap;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, NetworkId, NodeId, SecretKey, SignedNodeRecord};
use buttonwood_runtime::Host;
use buttonwood_server::files::{ENROLLMENT, NODE_RECORDS, SECRET_MODE, replace_file};
use buttonwood_server::{DeploymentError, layout};
use buttonwood_transport::{Directory, Endpoint, Service};

use crate::CpuSample;

const ENROLLMENT_FILE: &str = "enrollment.bin";
pub const GENESIS_CHUNK_BYTES: usize = 1 << 20;

pub struct BundleService;

impl Service for BundleService {
    const ID: u8 = 64;
    const NAME: &str = "bundle";
    type Request = BundleRequest;
    type Response = Result<BundleReply, String>;
    const MAX_REQUEST_BYTES: usize = 1 << 20;
    const MAX_RESPONSE_BYTES: usize = 64 << 20;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        matches!((client, server), (NodeId::Supervisor(_), NodeId::Operator))
    }
}

/// Two copies of a deployment reach the same number with different random tags.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayoutVersion {
    pub number: u64,
    pub tag: u64,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct HostReport {
    pub version: LayoutVersion,
    /// Whether this process has installed `version`, and its restarted and removed nodes have exited.
    pub is_installed: bool,
    /// For each incoming replica whose copy has ended, the result of the last attempt.
    pub copies: BTreeMap<NodeId, Result<(), String>>,
    pub cpu_sample: CpuSample,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum BundleRequest {
    Poll(HostReport),
    ReadChainGenesis { chain: ChainId, offset: u64 },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum BundleReply {
    Unchanged,
    Bundle(LayoutVersion, BundleContents),
    /// A chunk below `GENESIS_CHUNK_BYTES` is the last.
    Chunk(Vec<u8>),
}

#[derive(Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BundleContents {
    /// Without the chains' genesis files, which are large and never change.
    pub network_files: Files,
    pub nodes: BTreeMap<NodeId, Files>,
    pub incoming_replicas: BTreeMap<NodeId, Files>,
    /// The nodes that have left the host.
    pub removed_nodes: BTreeMap<NodeId, OldData>,
}

fn get_file_name(path: &str) -> &str {
    path.rsplit_once('/').map_or(path, |(_, name)| name)
}

impl BundleContents {
    fn decode_records_file(
        &self,
        path: &str,
        network: NetworkId,
    ) -> Result<Vec<SignedNodeRecord>, DeploymentError> {
        let bytes = self.network_files.get(get_file_name(path)).map_or(&[][..], Vec::as_slice);
        Ok(NODE_RECORDS.decode(Path::new(path), bytes, Some(network))?.1)
    }

    /// Returns the records with which the host's nodes start.
    pub fn decode_records(
        &self,
        network: NetworkId,
    ) -> Result<Vec<SignedNodeRecord>, DeploymentError> {
        self.decode_records_file(layout::NODE_RECORDS_FILE, network)
    }

    pub(crate) fn decode_withheld_records(
        &self,
        network: NetworkId,
    ) -> Result<Vec<SignedNodeRecord>, DeploymentError> {
        match self.network_files.contains_key(get_file_name(layout::WITHHELD_RECORDS_FILE)) {
            true => self.decode_records_file(layout::WITHHELD_RECORDS_FILE, network),
            false => Ok(Vec::new()),
        }
    }

    /// Puts `earlier_records` in place of their nodes' records, which move to a file that no node reads.
    pub fn withhold_records(
        &mut self,
        earlier_records: Vec<SignedNodeRecord>,
        network: NetworkId,
    ) -> Result<(), DeploymentError> {
        let (mut records, mut withheld_records) = (self.decode_records(network)?, Vec::new());
        for signed in &mut records {
            let is_earlier = |earlier: &&SignedNodeRecord| {
                earlier.record.node == signed.record.node
                    && earlier.record.incarnation < signed.record.incarnation
            };
            if let Some(earlier) = earlier_records.iter().find(is_earlier) {
                withheld_records.push(std::mem::replace(signed, earlier.clone()));
            }
        }
        if !withheld_records.is_empty() {
            let files = [
                (layout::NODE_RECORDS_FILE, records),
                (layout::WITHHELD_RECORDS_FILE, withheld_records),
            ];
            self.network_files.extend(files.map(|(path, records)| {
                (get_file_name(path).to_owned(), NODE_RECORDS.encode(network, &records))
            }));
        }
        Ok(())
    }
}

/// By relative path.
pub type Files = BTreeMap<String, Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OldData {
    /// The node's replacement has not caught up.
    Keep,
    Delete,
}

impl BundleContents {
    pub fn list_chains(&self) -> impl Iterator<Item = ChainId> {
        self.nodes.keys().chain(self.incoming_replicas.keys()).filter_map(|node| node.get_chain())
    }
}

/// The file in a bundle that makes its supervisor follow a controller.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Enrollment {
    pub controller: SignedNodeRecord,
    pub supervisor: SignedNodeRecord,
    pub credential_seed: [u8; 32],
    /// The supervisor accepts no earlier one. The deployment's copy has the published one.
    pub version: LayoutVersion,
}

impl Enrollment {
    /// Returns `None` for a bundle without a controller.
    pub fn read(bundle: &Path) -> Result<Option<(NetworkId, Self)>, DeploymentError> {
        let path = bundle.join(ENROLLMENT_FILE);
        Ok(path.exists().then(|| ENROLLMENT.read(&path, None)).transpose()?)
    }

    pub fn write(&self, bundle: &Path, network: NetworkId) -> Result<(), DeploymentError> {
        replace_file(&bundle.join(ENROLLMENT_FILE), &ENROLLMENT.encode(network, self), SECRET_MODE)
    }

    /// Records the published `version` in the deployment's `bundle`, so that a host which gets a new
    /// copy of that bundle still refuses earlier layouts.
    pub fn write_version(bundle: &Path, version: LayoutVersion) -> Result<(), DeploymentError> {
        match Self::read(bundle)? {
            Some((network, found)) if found.version != version => {
                Self { version, ..found }.write(bundle, network)
            }
            _ => Ok(()),
        }
    }
}

/// The credential of `controller` is also the key that signs both records.
pub fn create_bundle_endpoint(
    network: NetworkId,
    controller: SignedNodeRecord,
    own_record: SignedNodeRecord,
    credential: SecretKey,
) -> Endpoint {
    let root_key = controller.record.credential;
    Endpoint::new(
        Host::real(),
        network,
        root_key,
        own_record,
        credential,
        Directory::new([controller]),
    )
}
