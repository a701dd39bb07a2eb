//! The operator's service on a replica: initializing its group, its status, and syncing its log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{GroupId, NodeId};
use buttonwood_runtime::{BoxFuture, FormatVersion};
use buttonwood_storage::ColdStatus;
use buttonwood_transport::{Endpoint, RpcClient, Service, TransportError, serve_rpc};
use openraft::async_runtime::WatchReceiver;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::context::ReplicaContext;
use crate::format_version::finalize_version;
use crate::raft_types::build_membership;
use crate::startup::probe_peer;
use crate::types::{HardState, has_data, list_peers};
use crate::{AdminError, Role, StoragePart};

const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers the leader's calls to its peers and to the aggregator, and one commit.
const FINALIZE_TIMEOUT: Duration = Duration::from_secs(8);
/// `initialize_group` retries for this long while a replica is unreachable or still starting.
const INITIALIZE_TIMEOUT: Duration = Duration::from_secs(60);
const INITIALIZE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A follower reports no leader after this many election timeouts without a message.
const MAX_SILENT_ELECTION_TIMEOUTS: u32 = 2;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicaStatus {
    pub role: Role,
    pub incarnation: u64,
    pub term: u64,
    pub last_log_index: Option<u64>,
    pub applied_index: Option<u64>,
    /// The last entry that the durable state contains.
    pub flushed_index: Option<u64>,
    /// The last entry that the log no longer holds.
    pub purged_index: Option<u64>,
    /// How long the log's running sync has taken so far.
    pub sync_age_ms: u64,
    /// Damage in the data directory that has yet to be repaired.
    pub damage: Option<String>,
    /// Since the process started.
    pub repair_counts: BTreeMap<StoragePart, u64>,
    pub scanned_bytes: u64,
    pub cold: Box<ColdStatus>,
    /// The group's active one, as of the applied entries.
    pub format_version: FormatVersion,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SyncedLog {
    /// The term and index of the last durable entry.
    pub synced_id: Option<(u64, u64)>,
    /// Whether an earlier request's fence was still in force.
    pub was_fenced: bool,
}

/// With `FOR_MEMBER`, the same calls from a replica of the same chain, in place of the operator.
struct AdminService<const FOR_MEMBER: bool>;

impl<const FOR_MEMBER: bool> Service for AdminService<FOR_MEMBER> {
    const ID: u8 = if FOR_MEMBER { 5 } else { 4 };
    const NAME: &str = "replica-admin";
    type Request = AdminRequest;
    type Response = AdminResponse;
    const MAX_REQUEST_BYTES: usize = 1 << 10;
    const MAX_RESPONSE_BYTES: usize = 64 << 10;

    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        match FOR_MEMBER {
            true => client.get_chain().is_some() && client.get_chain() == server.get_chain(),
            false => client == NodeId::Operator && matches!(server, NodeId::Replica { .. }),
        }
    }
}

async fn call_admin(
    caller: &Endpoint,
    node: NodeId,
    request: &AdminRequest,
    timeout: Duration,
) -> Result<AdminResponse, TransportError> {
    match AdminService::<true>::is_allowed(caller.get_node_id(), node) {
        true => RpcClient::<AdminService<true>>::new(caller, node).call(request, timeout).await,
        false => RpcClient::<AdminService<false>>::new(caller, node).call(request, timeout).await,
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum AdminRequest {
    /// A retry has the same `request_id`, and so succeeds again.
    Initialize {
        request_id: u64,
    },
    GetStatus,
    SyncLogBehindFence {
        fenced_index: u8,
        next_incarnation: u64,
    },
    GetBusyPercent,
    FinalizeFormatVersion(FormatVersion),
}

#[derive(BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "a value lives for one call")]
pub(crate) enum AdminResponse {
    Initialized,
    HasData { index: u8 },
    Refused(String),
    NotReady(String),
    Status(ReplicaStatus),
    LogSynced(SyncedLog),
    BusyPercent(Option<u8>),
    Finalized,
}

/// Returns how much of the host of replica `node` is not spare, or `None` if that host cannot measure it.
pub async fn fetch_busy_percent(caller: &Endpoint, node: NodeId) -> Result<Option<u8>, AdminError> {
    match call_admin(caller, node, &AdminRequest::GetBusyPercent, STATUS_TIMEOUT).await {
        Ok(AdminResponse::BusyPercent(percent)) => Ok(percent),
        Ok(_) => Err(report_unexpected_response(node)),
        Err(cause) => Err(AdminError::Unreachable { node, cause }),
    }
}

/// Bootstraps `group`, whose replicas must all be running and empty. Replica `first_leader`
/// campaigns at once; the call does not wait for that election.
pub async fn initialize_group(
    operator: &Endpoint,
    group: GroupId,
    first_leader: u8,
) -> Result<(), AdminError> {
    let node = NodeId::Replica { group, index: first_leader };
    let request = AdminRequest::Initialize { request_id: operator.get_host().get_random_u64() };
    let deadline = Instant::now() + INITIALIZE_TIMEOUT;
    loop {
        let error = match call_admin(operator, node, &request, INITIALIZE_TIMEOUT).await {
            Ok(AdminResponse::Initialized) => return Ok(()),
            Ok(AdminResponse::HasData { index }) => {
                return Err(AdminError::AlreadyInitialized(NodeId::Replica { group, index }));
            }
            Ok(AdminResponse::Refused(cause)) => return Err(AdminError::Refused { node, cause }),
            Ok(
                AdminResponse::Status(_)
                | AdminResponse::LogSynced(_)
                | AdminResponse::BusyPercent(_)
                | AdminResponse::Finalized,
            ) => {
                return Err(report_unexpected_response(node));
            }
            Ok(AdminResponse::NotReady(cause)) => AdminError::NotReady { node, cause },
            Err(cause) => AdminError::Unreachable { node, cause },
        };
        if Instant::now() >= deadline {
            return Err(error);
        }
        sleep(INITIALIZE_RETRY_INTERVAL).await;
    }
}

pub async fn get_replica_status(
    operator: &Endpoint,
    node: NodeId,
) -> Result<ReplicaStatus, AdminError> {
    match call_admin(operator, node, &AdminRequest::GetStatus, STATUS_TIMEOUT).await {
        Ok(AdminResponse::Status(status)) => Ok(status),
        Ok(_) => Err(report_unexpected_response(node)),
        Err(cause) => Err(AdminError::Unreachable { node, cause }),
    }
}

/// Makes `node` temporarily refuse the incarnations of its peer `fenced_index` below
/// `next_incarnation`, and then sync its log.
pub async fn sync_log_behind_fence(
    operator: &Endpoint,
    node: NodeId,
    fenced_index: u8,
    next_incarnation: u64,
) -> Result<SyncedLog, AdminError> {
    let request = AdminRequest::SyncLogBehindFence { fenced_index, next_incarnation };
    match call_admin(operator, node, &request, STATUS_TIMEOUT).await {
        Ok(AdminResponse::LogSynced(log)) => Ok(log),
        Ok(AdminResponse::NotReady(cause)) => Err(AdminError::NotReady { node, cause }),
        Ok(_) => Err(report_unexpected_response(node)),
        Err(cause) => Err(AdminError::Unreachable { node, cause }),
    }
}

/// Succeeds once replica `node` has applied the entry that makes `version` active. If it leads, it proposes that entry.
pub async fn finalize_format_version(
    caller: &Endpoint,
    node: NodeId,
    version: FormatVersion,
) -> Result<(), AdminError> {
    let request = AdminRequest::FinalizeFormatVersion(version);
    match call_admin(caller, node, &request, FINALIZE_TIMEOUT).await {
        Ok(AdminResponse::Finalized) => Ok(()),
        Ok(AdminResponse::Refused(cause)) => Err(AdminError::Refused { node, cause }),
        Ok(AdminResponse::NotReady(cause)) => Err(AdminError::NotReady { node, cause }),
        Ok(_) => Err(report_unexpected_response(node)),
        Err(cause) => Err(AdminError::Unreachable { node, cause }),
    }
}

fn report_unexpected_response(node: NodeId) -> AdminError {
    AdminError::Refused { node, cause: "the response does not match the request".to_owned() }
}

type InitializationCheck = Box<dyn Fn() -> BoxFuture<'static, Result<(), String>> + Send + Sync>;

struct AdminServer {
    context: Arc<ReplicaContext>,
    check_initialization: InitializationCheck,
    /// The request that initialized the group. Locked while one is handled.
    initialized_by: Mutex<Option<u64>>,
}

pub(crate) async fn serve_admin(
    context: &Arc<ReplicaContext>,
    check_initialization: InitializationCheck,
    is_run_by_member: bool,
) {
    let initialized_by = Mutex::new(None);
    let server =
        Arc::new(AdminServer { context: context.clone(), check_initialization, initialized_by });
    let handle_request = move |_caller, request| {
        let server = server.clone();
        async move {
            match request {
                AdminRequest::Initialize { request_id } => server.initialize(request_id).await,
                AdminRequest::GetStatus => AdminResponse::Status(get_status(&server.context)),
                AdminRequest::FinalizeFormatVersion(version) => {
                    match Box::pin(finalize_version(&server.context, version)).await {
                        Ok(()) => AdminResponse::Finalized,
                        Err(AdminError::NotReady { cause, .. }) => AdminResponse::NotReady(cause),
                        Err(error) => AdminResponse::Refused(error.to_string()),
                    }
                }
                AdminRequest::GetBusyPercent => {
                    let load = server.context.peers.endpoint.get_host().get_load();
                    let percent = || (100.0 * (1.0 - load.spare_cores / load.cores)) as u8;
                    AdminResponse::BusyPercent((load.cores > 0.0).then(percent))
                }
                AdminRequest::SyncLogBehindFence { fenced_index, next_incarnation } => {
                    server.sync_log_behind_fence(fenced_index, next_incarnation).await
                }
            }
        }
    };
    let endpoint = &context.peers.endpoint;
    if is_run_by_member {
        tokio::spawn(serve_rpc::<AdminService<true>>(endpoint, handle_request.clone()));
    }
    serve_rpc::<AdminService<false>>(endpoint, handle_request).await;
}

impl AdminServer {
    async fn sync_log_behind_fence(
        &self,
        fenced_index: u8,
        next_incarnation: u64,
    ) -> AdminResponse {
        // Until it has caught up, the log may lack entries that this replica has acknowledged.
        if !self.context.may_campaign() {
            return AdminResponse::NotReady(self.context.role.borrow().to_string());
        }
        let peers = &self.context.peers;
        let was_fenced = peers.temporary_fence.renew_fence(fenced_index, next_incarnation);
        let synced_id = peers.log.get_last_id().map(|id| (id.term, id.index));
        match peers.log.wait_until_synced().await {
            Ok(()) => AdminResponse::LogSynced(SyncedLog { synced_id, was_fenced }),
            Err(error) => AdminResponse::NotReady(error.to_string()),
        }
    }

    async fn initialize(&self, request_id: u64) -> AdminResponse {
        let mut initialized_by = self.initialized_by.lock().await;
        if *initialized_by == Some(request_id) {
            return AdminResponse::Initialized;
        }
        let peers = &self.context.peers;
        if has_data(&peers.log.get_hard_state(), peers.log.get_last_id()) {
            return AdminResponse::HasData { index: peers.own_index };
        }
        let mut unready_cause = None;
        for index in list_peers(peers.own_index) {
            match probe_peer(peers, index, request_id).await {
                Ok(response) if has_data(&response.hard_state, response.last_log_id) => {
                    return AdminResponse::HasData { index };
                }
                Ok(response) if response.has_passed_gate => {}
                Ok(_) => unready_cause = Some(format!("replica {index} is behind its gate")),
                Err(error) => unready_cause = Some(format!("replica {index}: {error}")),
            }
        }
        if let Some(cause) = unready_cause {
            return AdminResponse::NotReady(cause);
        }
        let (Ok(raft), true) = (self.context.get_raft(), self.context.may_campaign()) else {
            return AdminResponse::NotReady(self.context.role.borrow().to_string());
        };
        if let Err(cause) = (self.check_initialization)().await {
            return AdminResponse::Refused(cause);
        }
        if let Err(error) = raft.initialize(build_membership()).await {
            return AdminResponse::Refused(error.to_string());
        }
        *initialized_by = Some(request_id);
        AdminResponse::Initialized
    }
}

/// Raft keeps a follower's leader until an election starts. One that is cut off or replaced wins no
/// pre-vote, and so would name that leader for ever.
fn get_reported_role(context: &ReplicaContext) -> Role {
    let max_silence = context.settings.get_election_timeout() * MAX_SILENT_ELECTION_TIMEOUTS;
    let max_silence = context.peers.endpoint.get_host().stretch_interval(max_silence);
    let is_leader_silent = context.leader_contact.get_message_time().elapsed() > max_silence;
    let is_disk_unconfirmed = context.is_disk_unconfirmed.load(Ordering::Relaxed);
    match context.role.borrow().clone() {
        Role::Follower { .. } | Role::Leader { .. } if is_disk_unconfirmed => Role::CatchingUp,
        Role::Follower { .. } if is_leader_silent => Role::Follower { leader: None },
        role => role,
    }
}

pub(crate) fn get_status(context: &ReplicaContext) -> ReplicaStatus {
    let log = &context.peers.log;
    let flushed_index = context.flushed.borrow().id.map(|id| id.index);
    let applied_id =
        context.raft.get().and_then(|raft| raft.metrics().borrow_watched().last_applied);
    ReplicaStatus {
        role: get_reported_role(context),
        incarnation: context.peers.own_record.record.incarnation,
        term: log.read_hard_state(HardState::get_term),
        last_log_index: log.get_last_id().map(|id| id.index),
        applied_index: applied_id.map(|id| id.index).max(flushed_index),
        flushed_index,
        purged_index: log.get_purged_id().map(|id| id.index),
        sync_age_ms: log.get_sync_age().as_millis() as u64,
        damage: context.storage_health.describe_damage(),
        repair_counts: context.storage_health.get_repair_counts(),
        scanned_bytes: context.storage_health.get_scanned_bytes(),
        cold: Box::new(context.flushed.borrow().snapshot.get_cold_tier().get_status()),
        format_version: context.state.get_active_version().get(),
    }
}
