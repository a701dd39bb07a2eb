//! A replica's view of its group: how to reach each peer, and which incarnations are fenced.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{GroupId, NodeId, NodeRecord, PublicKey, SignedNodeRecord};
use buttonwood_runtime::FormatVersion;
use buttonwood_storage::StorageError;
use buttonwood_transport::{Endpoint, RpcClient, TransportError};
use parking_lot::Mutex;

use crate::ReplicationSettings;
use crate::history::{HistoryFence, HistoryState};
use crate::lazy_follower::LazyFollower;
use crate::leadership::{FITNESS_CALL_TIMEOUT, HostReport, LeaderNote, PeerHosts};
use crate::log::Log;
use crate::messages::{ControlRequest, ControlService, PeerRequest, Refusal, Reply, Response};
use crate::pre_vote_block::PreVoteBlock;
use crate::purge::LogPins;
use crate::slow_heartbeats::SlowHeartbeats;
use crate::temporary_fence::TemporaryFence;
use crate::types::{LogId, PerReplica};
use crate::watermark::Watermark;

/// A voter replies after a sync, which may be queued behind another. The transport notices a dead
/// voter sooner.
const VOTE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error("the peer has incarnation {0}, which has been replaced")]
    Replaced(u64),
    #[error(
        "two processes have incarnation {incarnation} of {node}, from two copies of the deployment"
    )]
    ConflictingRecords { node: NodeId, incarnation: u64 },
    #[error("the peer's response does not match the request")]
    UnexpectedResponse,
    #[error("the follower is too far behind to catch up from the log")]
    TooFarBehind,
    #[error("an election is waiting for a disk")]
    PreVoteBlocked,
    #[error("the peer did not respond in time")]
    Timeout(#[from] tokio::time::error::Elapsed),
}

pub(crate) struct Peers {
    pub endpoint: Endpoint,
    pub log: Log,
    pub history: HistoryFence,
    pub log_pins: LogPins,
    /// openraft purges nothing that it is sending, so the stream of a follower that lacks this entry is ended.
    pub overdue_purge_index: Mutex<Option<u64>>,
    pub lazy_follower: LazyFollower,
    pub hosts: PeerHosts,
    pub pre_vote_block: PreVoteBlock,
    pub temporary_fence: TemporaryFence,
    pub own_index: u8,
    pub own_record: SignedNodeRecord,
    pub watermark: Option<Arc<Watermark>>,
    group: GroupId,
    /// `None` at `own_index`.
    control_clients: PerReplica<Option<RpcClient<ControlService>>>,
    call_timeout: Duration,
    pub election_timeout: Duration,
    pub slow_heartbeats: SlowHeartbeats,
    /// When an append to each follower last timed out.
    pub append_timeout_times: Mutex<PerReplica<Option<tokio::time::Instant>>>,
}

/// Returns the index of a peer that a replica service has admitted.
pub(crate) fn get_peer_index(peer: &NodeRecord) -> u8 {
    match peer.node {
        NodeId::Replica { index, .. } => index,
        node => unreachable!("the replica services do not admit {node}"),
    }
}

impl Peers {
    pub fn new(
        endpoint: Endpoint,
        log: Log,
        history: HistoryState,
        group: GroupId,
        own_index: u8,
        settings: &ReplicationSettings,
    ) -> Self {
        let election_timeout = settings.get_election_timeout();
        let control_clients = std::array::from_fn(|index| {
            let node = NodeId::Replica { group, index: index as u8 };
            (node != endpoint.get_node_id()).then(|| RpcClient::new(&endpoint, node))
        });
        let own_record = endpoint.get_record();
        let log_pins = LogPins::default();
        Self {
            watermark: Watermark::open(endpoint.get_host(), &own_record.record, history.get_id()),
            history: HistoryFence::new(log.clone(), history),
            endpoint,
            log,
            log_pins,
            overdue_purge_index: Mutex::default(),
            lazy_follower: LazyFollower::new(Duration::from_millis(
                settings.lazy_follower_interval_ms.into(),
            )),
            hosts: PeerHosts::default(),
            pre_vote_block: PreVoteBlock::new(election_timeout),
            temporary_fence: TemporaryFence::default(),
            own_index,
            own_record,
            group,
            control_clients,
            election_timeout,
            slow_heartbeats: SlowHeartbeats::default(),
            append_timeout_times: Mutex::default(),
            call_timeout: election_timeout.saturating_mul(2),
        }
    }

    pub fn get_node_id(&self, index: u8) -> NodeId {
        NodeId::Replica { group: self.group, index }
    }

    /// Counts the running sync, so that a follower whose disk has stalled does not look fast.
    pub fn build_host_report(&self) -> HostReport {
        self.build_report_with_sync(self.log.get_sync_age())
    }

    /// Ignores the running sync. An idle follower has not met a stall that all disks share, so only
    /// `LeaderFault::StalledSync`, which makes it sync, can tell whether it is faster.
    pub fn build_leader_report(&self) -> HostReport {
        self.build_report_with_sync(Duration::ZERO)
    }

    fn build_report_with_sync(&self, sync_age: Duration) -> HostReport {
        let page = self.endpoint.get_host().get_page();
        HostReport::new(page.get_load(), page.get_congestion_factor(), sync_age)
    }

    /// Builds an append or a heartbeat.
    pub fn build_leader_request<T>(&self, body: T) -> PeerRequest<T> {
        let (host, slow_follower) = (self.build_leader_report(), *self.hosts.slow_follower.lock());
        let leader_note = Some(LeaderNote { host, slow_follower });
        PeerRequest { leader_note, ..self.history.build_request(body) }
    }

    /// See [`Watermark::record_commit`].
    pub fn record_commit(&self, committed_id: Option<LogId>) {
        if let Some(watermark) = &self.watermark {
            watermark.record_commit(committed_id);
        }
    }

    /// Returns the highest known incarnation of replica `index`.
    pub fn get_incarnation(&self, index: u8) -> u64 {
        self.log.read_hard_state(|state| state.get_incarnation(index))
    }

    /// Fences the incarnations before `signed`, a record of a replica of this group, and makes
    /// its address known. That is durable after the log's next sync. Another node's record,
    /// which a peer's message may hold, is ignored.
    pub fn register_record(&self, signed: SignedNodeRecord) {
        let index = match signed.record.node {
            NodeId::Replica { group, index } if group == self.group => usize::from(index),
            _ => return,
        };
        self.endpoint.get_directory().insert_record(signed.clone());
        self.log.update_hard_state(|state| {
            let Some(known) = state.records.get_mut(index) else { return };
            let incarnation = signed.record.incarnation;
            if known.as_ref().is_none_or(|known| known.record.incarnation < incarnation) {
                *known = Some(signed);
            }
        });
    }

    /// Returns the known incarnation of replica `index` if its record fences that process.
    fn find_fence(&self, index: u8, incarnation: u64, credential: PublicKey) -> Option<u64> {
        self.log.read_hard_state(|state| {
            let known = &state.records[usize::from(index)].as_ref()?.record;
            known.fences_process(incarnation, credential).then_some(known.incarnation)
        })
    }

    /// Fails if another credential is known for that `incarnation` of replica `index`. If both
    /// processes counted as that replica, two quorums would not have to intersect.
    pub fn check_credential(
        &self,
        index: u8,
        incarnation: u64,
        credential: PublicKey,
    ) -> Result<(), PeerError> {
        if self.find_fence(index, incarnation, credential) == Some(incarnation) {
            return Err(PeerError::ConflictingRecords {
                node: self.get_node_id(index),
                incarnation,
            });
        }
        Ok(())
    }

    /// Refuses a `peer` that has been replaced, or whose incarnation belongs to another credential.
    pub fn check_incarnation(&self, peer: &NodeRecord) -> Result<(), Refusal> {
        self.temporary_fence.check_peer(get_peer_index(peer), peer.incarnation)?;
        let fence = self.find_fence(get_peer_index(peer), peer.incarnation, peer.credential);
        fence.map_or(Ok(()), |incarnation| Err(Refusal::Replaced(incarnation)))
    }

    /// Refuses a peer's entries or state of a `version` that this executable lacks.
    pub fn check_format_version(&self, version: FormatVersion) -> Result<(), Refusal> {
        self.endpoint.get_host().check_format_version(version).map_err(Refusal::from_error)
    }

    /// Runs `handle` for a request from `peer`, unless `peer` has been replaced.
    pub async fn serve_request(
        &self,
        peer: &NodeRecord,
        handle: impl Future<Output = Result<Response, Refusal>>,
    ) -> Reply {
        let handle_if_current = async {
            self.check_incarnation(peer)?;
            let response = handle.await?;
            // The replacement's probe may have been answered meanwhile, without this request's
            // effect. Then the replaced peer must not count a vote or an acknowledgement.
            self.check_incarnation(peer)?;
            Ok(response)
        };
        let NodeRecord { incarnation, credential, .. } = self.own_record.record;
        let body = handle_if_current.await;
        Reply { incarnation, credential, host: self.build_host_report(), body }
    }

    /// Returns the response in a `reply` from replica `index`, unless its sender has been replaced.
    pub fn accept_reply(&self, index: u8, reply: Reply) -> Result<Response, PeerError> {
        if reply.incarnation < self.get_incarnation(index) {
            return Err(PeerError::Replaced(reply.incarnation));
        }
        self.temporary_fence.check_peer(index, reply.incarnation)?;
        self.check_credential(index, reply.incarnation, reply.credential)?;
        self.hosts.record_report(index, reply.host);
        Ok(reply.body?)
    }

    pub fn get_control_client(&self, index: u8) -> &RpcClient<ControlService> {
        self.control_clients[usize::from(index)].as_ref().expect("a replica does not call itself")
    }

    pub async fn call_peer(
        &self,
        index: u8,
        request: &ControlRequest,
    ) -> Result<Response, PeerError> {
        let timeout = match request {
            ControlRequest::Vote(_) => self.call_timeout.max(VOTE_TIMEOUT),
            ControlRequest::CompareFitness(_) | ControlRequest::OfferLeadership(_) => {
                FITNESS_CALL_TIMEOUT
            }
            _ => self.call_timeout,
        };
        let request = match request {
            ControlRequest::Heartbeat(_) => self.build_leader_request(request.clone()),
            _ => self.history.build_request(request.clone()),
        };
        self.accept_reply(index, self.get_control_client(index).call(&request, timeout).await?)
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::ChainId;
    use buttonwood_runtime::Host;
    use buttonwood_runtime::simulation::SimulatedDisk;
    use buttonwood_transport::testing::TestNetwork;

    use super::*;

    #[tokio::test]
    async fn only_a_record_of_the_own_group_fences_a_replica() {
        let (mut network, group) = (TestNetwork::default(), GroupId::Aggregator);
        let own_node = NodeId::Replica { group, index: 0 };
        network.add_node(own_node, 1, "own.invalid:1");
        let host = Host::real().with_file_system(Arc::new(SimulatedDisk::default()));
        let (log, _writer) =
            Log::open(host.clone(), "/".into(), None, crate::log::RecoveryScope::WholeLog)
                .await
                .unwrap();
        let endpoint = network.build_endpoint(host, own_node);
        let peers = Peers::new(
            endpoint,
            log,
            HistoryState::default(),
            group,
            0,
            &ReplicationSettings::default(),
        );
        for (node, expected_incarnation) in [
            (NodeId::Gateway(1), 0),
            (NodeId::Replica { group: GroupId::Chain(ChainId(0)), index: 1 }, 0),
            (NodeId::Replica { group, index: 1 }, 5),
        ] {
            peers.register_record(network.add_node(node, 5, "peer.invalid:1"));
            assert_eq!(peers.get_incarnation(1), expected_incarnation, "{node}");
        }
    }
}
