//! Serves [`AggregatorService`]: checks the caller's permission and rate, answers reads, and queues
//! writes for the proposer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::{
    AggregatorError, AggregatorReply, AggregatorRequest, AggregatorService, AttestedHeader,
    Certifications, ForwardHeaders, NetworkStatus,
};
use buttonwood_metrics::LabeledCounter;
use buttonwood_node::{Keyring, NodeContext, serve_forwarded_calls};
use buttonwood_protocol::{
    ChainId, GroupId, HubMethod, NodeId, NodeRecord, REPLICA_COUNT, RegistryUpdate,
    RegistryVersion, encode,
};
use buttonwood_replication::{NotLeader, Replica, ReplicatedState, Role};
use buttonwood_transport::{Endpoint, serve_rpc};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};

use crate::AggregatorSettings;
use crate::clock_service::ReplicaClocks;
use crate::limiters::{HeaderLimiter, ReadLimiter};
use crate::machine::Machine;
use crate::proposer::Request;
use crate::recent_hashes::RecentHashes;
use crate::recovery::RestoreGuard;
use crate::request_throttle::RequestThrottle;
use crate::signer::Signer;
use crate::state::{CheckpointReader, StateView, StoredRead};
use crate::submission::{Origin, Submission};
use crate::time_report::TimeReport;
use crate::update_fence::UpdateFence;
use crate::verifier::Verifier;

/// Stands for the ReadIndex round and the messages of any read.
const BASE_READ_UNITS: u64 = 4;

/// What the service and the proposer share.
pub struct Aggregator {
    pub context: NodeContext,
    pub replica: Replica<Machine>,
    pub guard: Arc<RestoreGuard>,
    pub clocks: Arc<ReplicaClocks>,
    pub settings: AggregatorSettings,
    pub signer: Signer,
    pub verifier: Arc<Verifier>,
    pub errors: LabeledCounter,
    pub time_report: watch::Sender<Option<TimeReport>>,
    pub recent_hashes: Arc<RecentHashes>,
    pub update_fence: UpdateFence,
    role: watch::Receiver<Role>,
    requests: mpsc::Sender<Vec<Request>>,
    /// The keys come from operator-signed node records and the registry.
    refusals: Mutex<BTreeMap<ChainId, AggregatorError>>,
    header_limiter: Mutex<HeaderLimiter>,
    read_limiter: Mutex<ReadLimiter>,
}

pub fn build_redirect(NotLeader { leader }: NotLeader) -> AggregatorError {
    AggregatorError::NotLeader { leader }
}

fn is_refused_during_halt(request: &AggregatorRequest) -> bool {
    use AggregatorRequest::*;
    matches!(
        request,
        SubmitHeaders(_)
            | SubmitBatch(_)
            | ForwardHeaders(_)
            | GetChain(_)
            | GetChainAndTime(_)
            | SetTime(_)
    )
}

fn is_only_for_operator(request: &AggregatorRequest) -> bool {
    use AggregatorRequest::*;
    matches!(
        request,
        UpdateRegistry(_)
            | FenceUpdates(_)
            | UpdateUnlessFenced(_)
            | SetTime(_)
            | DeclareLoss(_)
            | AcceptLoss(_)
    )
}

fn is_only_for_checkers(request: &AggregatorRequest) -> bool {
    use AggregatorRequest::*;
    matches!(request, SubmitBatch(_) | ConfirmCheckpoints(_) | PollCheckpoints(_))
}

/// Returns the read units of a `reply` that is built from memory.
fn count_reply_units(reply: &AggregatorReply) -> usize {
    match reply {
        AggregatorReply::GetRegistry(entries) => entries.len() / 4,
        AggregatorReply::GetRecoveryStatus(status) => status.certified_heights.len() / 64,
        _ => 0,
    }
}

impl Aggregator {
    pub fn new(
        context: &NodeContext,
        (replica, guard): (Replica<Machine>, Arc<RestoreGuard>),
        clocks: Arc<ReplicaClocks>,
        keys: Keyring,
        settings: AggregatorSettings,
        requests: mpsc::Sender<Vec<Request>>,
        recent_hashes: Arc<RecentHashes>,
    ) -> Self {
        let min_interval = Duration::from_millis(settings.checkpoint_interval_ms);
        Self {
            context: context.clone(),
            role: replica.watch_role(),
            replica,
            guard,
            clocks,
            header_limiter: Mutex::new(HeaderLimiter::new(&settings)),
            settings,
            signer: Signer::new(keys),
            verifier: Verifier::start(
                context.get_host(),
                context.registry.get(),
                min_interval,
                requests.clone(),
            ),
            requests,
            recent_hashes,
            errors: LabeledCounter::new("reason", &["overloaded"]),
            time_report: watch::Sender::default(),
            update_fence: UpdateFence::default(),
            refusals: Mutex::default(),
            read_limiter: Mutex::default(),
        }
    }

    pub fn start_serving(self: Arc<Self>, endpoint: &Endpoint) {
        let throttle = Arc::new(RequestThrottle::default());
        let handle_request = move |caller, mut request| {
            let (aggregator, throttle) = (self.clone(), throttle.clone());
            async move {
                throttle.charge_request(caller, &mut request).await;
                // A redirect must not pay for the large future of every other call.
                aggregator.check_role()?;
                Box::pin(aggregator.handle_request(caller, request)).await
            }
        };
        serve_forwarded_calls(endpoint, handle_request.clone());
        tokio::spawn(serve_rpc::<AggregatorService>(
            endpoint,
            move |peer: Arc<NodeRecord>, request| handle_request(peer.node, request),
        ));
    }

    /// Returns each chain's latest refusal since its latest certified header, in this term.
    pub fn lock_refusals(&self) -> MutexGuard<'_, BTreeMap<ChainId, AggregatorError>> {
        self.refusals.lock()
    }

    /// Fails before the first checkpoint or without the current key, so that the caller retries.
    pub fn build_view<'a>(
        &self,
        ReplicatedState { machine, store }: &'a ReplicatedState<Machine>,
    ) -> Result<StateView<'a>, NotLeader> {
        StateView::new(&machine.state, store, &self.signer).ok_or(NotLeader { leader: None })
    }

    async fn handle_request(
        self: Arc<Self>,
        caller: NodeId,
        request: AggregatorRequest,
    ) -> Result<AggregatorReply, AggregatorError> {
        let halt = self.guard.wait_until_checked().await?;
        if let Some(halt) = halt.filter(|_| is_refused_during_halt(&request)) {
            return Err(AggregatorError::Halted(halt));
        }
        if caller != NodeId::Operator && is_only_for_operator(&request) {
            let cause = format!("only the operator may make this call, not {caller}");
            return Err(AggregatorError::PermissionDenied(cause));
        }
        if !matches!(caller, NodeId::Checker(_)) && is_only_for_checkers(&request) {
            let cause = format!("only a checker may make this call, not {caller}");
            return Err(AggregatorError::PermissionDenied(cause));
        }
        match request {
            AggregatorRequest::SubmitHeaders(call) => {
                let chain = caller.get_chain().ok_or_else(|| {
                    AggregatorError::PermissionDenied(format!("{caller} is not a chain replica"))
                });
                let origin = Origin::Sequencer { checked_version: call.checked_version };
                let certifications = self.submit_headers(chain, call.headers, origin).await?;
                self.build_timed_reply(certifications).map(AggregatorReply::SubmitHeaders)
            }
            AggregatorRequest::SubmitBatch(batch) => {
                self.submit_batch(batch).await.map(AggregatorReply::SubmitBatch)
            }
            AggregatorRequest::ConfirmCheckpoints(call) => {
                self.confirm_checkpoints(call).await.map(AggregatorReply::ConfirmCheckpoints)
            }
            AggregatorRequest::PollCheckpoints(call) => Ok(AggregatorReply::PollCheckpoints(
                self.poll_checkpoints(call.after_sequence).await,
            )),
            request => Box::pin(self.handle_rare_request(caller, request, halt.is_some())).await,
        }
    }

    /// The future of these calls is several times as large as that of the calls for each epoch.
    async fn handle_rare_request(
        self: Arc<Self>,
        caller: NodeId,
        request: AggregatorRequest,
        is_halted: bool,
    ) -> Result<AggregatorReply, AggregatorError> {
        match request {
            AggregatorRequest::SubmitHeaders(_)
            | AggregatorRequest::SubmitBatch(_)
            | AggregatorRequest::ConfirmCheckpoints(_)
            | AggregatorRequest::PollCheckpoints(_) => {
                unreachable!("`handle_request` answers the calls for each epoch")
            }
            AggregatorRequest::ForwardHeaders(call) => {
                let chain = self.authenticate_forwarded(caller, &call);
                self.submit_headers(chain, call.headers, Origin::Gateway)
                    .await
                    .map(AggregatorReply::ForwardHeaders)
            }
            AggregatorRequest::GetRecoveryStatus(_) => {
                let read = |view: &StateView| Ok(view.state.build_recovery_status());
                self.read_state(caller, read, AggregatorReply::GetRecoveryStatus).await
            }
            AggregatorRequest::GetLosses(_) => {
                let read = |view: &StateView| Ok(view.state.list_losses());
                self.read_state(caller, read, AggregatorReply::GetLosses).await
            }
            AggregatorRequest::ReportCheckpoint(call) => {
                self.report_checkpoint(caller, call.checkpoint).await
            }
            AggregatorRequest::DeclareLoss(_) => self
                .guard
                .declare_loss()
                .await
                .map(AggregatorReply::DeclareLoss)
                .map_err(build_redirect),
            AggregatorRequest::AcceptLoss(call) => {
                let result = self.update_registry_during_halt(call.update, true).await;
                result.map(AggregatorReply::AcceptLoss)
            }
            AggregatorRequest::UpdateRegistry(call) => {
                let result = self.update_registry(call.update, is_halted).await;
                result.map(AggregatorReply::UpdateRegistry)
            }
            AggregatorRequest::FenceUpdates(_) => {
                self.fence_updates().await.map(AggregatorReply::FenceUpdates)
            }
            AggregatorRequest::UpdateUnlessFenced(call) => {
                let result = self.update_unless_fenced(call, is_halted).await;
                result.map(AggregatorReply::UpdateUnlessFenced)
            }
            AggregatorRequest::SetTime(call) => {
                self.set_time(call.time_ms).await.map(AggregatorReply::SetTime)
            }
            AggregatorRequest::GetChain(call) => {
                self.wait_for_recent_checkpoint().await?;
                let plan = |view: &StateView| view.plan_chain_view(call.chain);
                // A chain's public calls have a budget of their own, under an unused replica index.
                let payer = match caller {
                    NodeId::Gateway(_) => {
                        NodeId::Replica { group: GroupId::Chain(call.chain), index: REPLICA_COUNT }
                    }
                    _ => caller,
                };
                self.read_store(payer, plan).await.map(AggregatorReply::GetChain)
            }
            AggregatorRequest::GetChainAndTime(call) => {
                self.wait_for_recent_checkpoint().await?;
                let view = self.read_store(caller, |view| view.plan_chain_view(call.chain)).await?;
                self.build_timed_reply(view).map(AggregatorReply::GetChainAndTime)
            }
            AggregatorRequest::GetRegistry(call) => {
                let read = |view: &StateView| {
                    Ok(view.state.get_registry().get_entries_after(call.after).to_vec())
                };
                self.read_state(caller, read, AggregatorReply::GetRegistry).await
            }
            AggregatorRequest::GetRetirementProof(call) => {
                let read =
                    move |reader: &CheckpointReader| reader.read_retirement_proof(call.sequence);
                let proof = self.read_store(caller, |_| Ok((0, read))).await;
                proof.map(AggregatorReply::GetRetirementProof)
            }
            AggregatorRequest::GetRetirementRange(call) => {
                let read =
                    move |reader: &CheckpointReader| reader.read_retirement_range(call.sequence);
                let range = self.read_store(caller, |_| Ok((1, read))).await;
                range.map(AggregatorReply::GetRetirementRange)
            }
            AggregatorRequest::GetNetworkStatus(_) => {
                self.wait_for_checkpoint_or_problem().await?;
                let problems = self.list_problems().await;
                let plan = |view: &StateView| {
                    let (chain_count, read) =
                        view.plan_network_status(self.lock_refusals().clone());
                    Ok((chain_count / 2, read))
                };
                let status = self.read_store(caller, plan).await?;
                Ok(AggregatorReply::GetNetworkStatus(NetworkStatus { problems, ..status }))
            }
            AggregatorRequest::GetCheckpointStatus(_) => {
                self.wait_for_checkpoint_or_problem().await?;
                let problems = self.list_problems().await;
                let read = |view: &StateView| {
                    Ok(NetworkStatus { checkpoint: view.checkpoint, chains: Vec::new(), problems })
                };
                self.read_state(caller, read, AggregatorReply::GetCheckpointStatus).await
            }
        }
    }

    /// Returns the term in which this replica leads.
    pub fn check_role(&self) -> Result<u64, AggregatorError> {
        // The ping borrows the role again, which deadlocks if a writer waits for this borrow.
        let role = self.role.borrow().clone();
        match role {
            Role::Leader { term } => Ok(term),
            Role::Follower { leader } => {
                self.replica.request_leader_ping();
                Err(AggregatorError::NotLeader { leader })
            }
            _ => Err(AggregatorError::NotLeader { leader: None }),
        }
    }

    async fn wait_for_reply<T>(
        &self,
        reply: oneshot::Receiver<Result<T, AggregatorError>>,
    ) -> Result<T, AggregatorError> {
        reply.await.unwrap_or_else(|_| {
            self.check_role()?;
            Err(AggregatorError::NotLeader { leader: None })
        })
    }

    /// Returns the chain that has signed the call that a gateway forwards.
    fn authenticate_forwarded(
        &self,
        caller: NodeId,
        call: &ForwardHeaders,
    ) -> Result<ChainId, AggregatorError> {
        let (authorization, registry) = (&call.authorization, self.verifier.get_registry());
        let is_authorized = matches!(caller, NodeId::Gateway(_))
            && authorization.request_hash
                == HubMethod::SubmitHeaders.compute_request_hash(&encode(&call.headers))
            && authorization.find_signer(&registry).is_some();
        is_authorized.then_some(authorization.chain).ok_or_else(|| {
            let cause =
                format!("{caller} cannot submit these headers for chain {}", authorization.chain);
            AggregatorError::PermissionDenied(cause)
        })
    }

    pub async fn submit_headers(
        &self,
        chain: Result<ChainId, AggregatorError>,
        headers: Vec<AttestedHeader>,
        origin: Origin,
    ) -> Result<Certifications, AggregatorError> {
        let result = async { self.certify_headers(chain?, headers, origin).await }.await;
        result.inspect_err(|error| self.errors.add_count(error.get_reason(), 1))
    }

    async fn certify_headers(
        &self,
        chain: ChainId,
        headers: Vec<AttestedHeader>,
        origin: Origin,
    ) -> Result<Certifications, AggregatorError> {
        let mut submission = Submission::new(chain, headers)?.with_origin(origin, Instant::now());
        let (admitted_count, release_at) = self.header_limiter.lock().admit_headers(
            chain,
            submission.headers.len(),
            Instant::now(),
        )?;
        submission.headers.truncate(admitted_count);
        if Instant::now() < release_at {
            sleep_until(release_at).await;
        }
        let (reply, receiver) = oneshot::channel();
        self.verifier.push_submission(submission, reply);
        self.wait_for_reply(receiver).await
    }

    pub async fn update_registry(
        &self,
        update: RegistryUpdate,
        is_halted: bool,
    ) -> Result<RegistryVersion, AggregatorError> {
        if is_halted {
            return self.update_registry_during_halt(update, false).await;
        }
        let (reply, receiver) = oneshot::channel();
        self.call_proposer(Request::Update(update, reply), receiver).await
    }

    pub async fn call_proposer<T>(
        &self,
        request: Request,
        reply: oneshot::Receiver<Result<T, AggregatorError>>,
    ) -> Result<T, AggregatorError> {
        // A failed send drops `request`, which is answered as a loss of leadership.
        drop(self.requests.send(vec![request]).await);
        self.wait_for_reply(reply).await
    }

    /// Fails, and charges nothing, if the read budget of `payer` is exhausted.
    pub fn charge_read(&self, payer: NodeId, units: u64) -> Result<(), AggregatorError> {
        let (mut limiter, now) = (self.read_limiter.lock(), Instant::now());
        limiter.check_budget(payer, now).map(|()| limiter.charge_units(payer, units, now))
    }

    /// Runs `read` on a state that was current at some time during this call, and charges `caller`
    /// the units that it returns.
    async fn run_charged_read<T>(
        &self,
        caller: NodeId,
        read: impl FnOnce(StateView) -> Result<(usize, T), AggregatorError>,
    ) -> Result<T, AggregatorError> {
        self.charge_read(caller, BASE_READ_UNITS)?;
        self.replica.confirm_leadership().await.map_err(build_redirect)?;
        let replicated = self.replica.lock_state().await;
        // Checked again, because the caller's concurrent reads are charged only under the lock.
        self.read_limiter.lock().check_budget(caller, Instant::now())?;
        let (units, output) = read(self.build_view(&replicated).map_err(build_redirect)?)?;
        self.read_limiter.lock().charge_units(caller, units as u64, Instant::now());
        Ok(output)
    }

    /// `read` must use only memory.
    async fn read_state<T>(
        &self,
        caller: NodeId,
        read: impl FnOnce(&StateView) -> Result<T, AggregatorError>,
        build_reply: fn(T) -> AggregatorReply,
    ) -> Result<AggregatorReply, AggregatorError> {
        let read = |view: StateView| {
            let reply = build_reply(read(&view)?);
            Ok((count_reply_units(&reply), reply))
        };
        self.run_charged_read(caller, read).await
    }

    /// `plan` returns a read and its units. That read runs on a blocking thread, after the state's
    /// lock is released, so a slow disk delays no checkpoint.
    pub async fn read_store<T: Send + 'static, R: StoredRead<T>>(
        &self,
        caller: NodeId,
        plan: impl FnOnce(&StateView) -> Result<(usize, R), AggregatorError>,
    ) -> Result<T, AggregatorError> {
        let plan = |view: StateView| plan(&view).map(|(units, read)| (units, (read, view.reader)));
        let (read, reader) = self.run_charged_read(caller, plan).await?;
        reader.run_read(self.context.get_host(), read).await
    }
}
