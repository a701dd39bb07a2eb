//! Serves [`CheckerService`]: waits for a worker, and verifies the witness. It then submits the header,
//! or has its checkpoints confirmed and returns the attestation.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use buttonwood_messages::checker::{
    CheckError, CheckWitness, CheckerReply, CheckerRequest, CheckerService,
    ForwardedCheckerService, HeaderSubmission,
};
use buttonwood_messages::header_batch::{CheckedHeader, MAX_BATCHED_CHECKPOINTS};
use buttonwood_metrics::{Monitored, Scrape};
use buttonwood_node::{Keyring, NodeContext, serve_registry_proxy};
use buttonwood_protocol::{
    Attestation, ChainId, CheckerId, CheckpointCache, EpochHeader, Hash, HubAuthorization,
    HubMethod, NodeRecord, Registry, RegistryVersion, SecretKey, SignedCheckpoint, SignedHeader,
    Witness, WitnessError, verify_witness_cached,
};
use buttonwood_runtime::{BoxFuture, FairSemaphore, FairSemaphoreLimits};
use buttonwood_transport::serve_rpc;
use tokio::time::{Instant, timeout};

use crate::confirmation::ConfirmationCache;
use crate::metrics::CheckerMetrics;
use crate::{CheckerSettings, HeaderSubmitter};

const ESTIMATED_NS_PER_HASHED_BYTE: u64 = 1;
const ESTIMATED_NS_PER_WITNESS_BYTE: u64 = 25;
/// A witness up to this size has its own pool, so it never waits for a large one. Its estimated
/// cost is low enough to run without a hand-off to a thread.
const MAX_SMALL_WITNESS_BYTES: u64 = 16 << 10;
const QUANTUM_BYTES: u64 = 64 << 10;
const SMALL_WITNESS_LIMITS: FairSemaphoreLimits = FairSemaphoreLimits {
    permit_count: 32,
    permits_per_party: 1,
    party_cost: 2 << 20,
    total_cost: 64 << 20,
    quantum: QUANTUM_BYTES,
};
/// With more small witnesses ready, about a millisecond of work, further ones go to other threads.
const MAX_INLINE_BACKLOG: usize = 8;
/// Stands for the signature and the bookkeeping of any request, and bounds the number of jobs.
const MIN_JOB_BYTES: u64 = 2 << 10;
/// Without the aggregator's answer by then, the sequencer is told that its witness is checked. It would
/// otherwise take this checker for slow after 120 ms, and send the witness to others.
const CHECKED_NOTICE_DELAY: Duration = Duration::from_millis(50);

/// `attestation` may reach a chain only once the aggregator has confirmed `checkpoints`.
struct PendingAttestation {
    attestation: Attestation,
    header: EpochHeader,
    header_hash: Hash,
    checkpoints: Vec<SignedCheckpoint>,
}

struct Checker {
    context: NodeContext,
    keys: Keyring,
    checkpoint_cache: CheckpointCache,
    confirmations: ConfirmationCache,
    submitter: HeaderSubmitter,
    metrics: CheckerMetrics,
    /// The small witnesses that have a worker and wait for the main thread.
    ready_count: AtomicUsize,
    small_witness_pool: FairSemaphore,
    large_witness_pool: FairSemaphore,
}

/// Serves on the current runtime, and signs as the registry's checker whose key is in `keys`.
/// `settings` must have passed [`CheckerSettings::validate`].
pub fn start(
    context: NodeContext,
    keys: impl Into<Keyring>,
    settings: CheckerSettings,
) -> Arc<dyn Monitored> {
    let worker_count = settings.get_worker_count();
    let endpoint = context.endpoint.clone();
    serve_registry_proxy(&context);
    let checker = Arc::new(Checker {
        submitter: HeaderSubmitter::start(context.aggregator.clone()),
        context,
        keys: keys.into(),
        checkpoint_cache: CheckpointCache::default(),
        confirmations: ConfirmationCache::default(),
        metrics: CheckerMetrics::new(),
        ready_count: AtomicUsize::new(0),
        small_witness_pool: FairSemaphore::new(SMALL_WITNESS_LIMITS),
        large_witness_pool: FairSemaphore::new(FairSemaphoreLimits {
            permit_count: worker_count,
            permits_per_party: settings.max_workers_per_chain.min(worker_count - 1),
            party_cost: settings.max_chain_queue_bytes,
            total_cost: settings.max_queue_bytes,
            quantum: QUANTUM_BYTES,
        }),
    });
    let follower = checker.clone();
    tokio::spawn(async move { follower.confirmations.follow_checkpoints(&follower.context).await });
    let monitored = checker.clone();
    let forwarding = checker.clone();
    let handle_forwarded =
        move |_: Arc<NodeRecord>, request| forwarding.clone().handle_forwarded(request);
    tokio::spawn(serve_rpc::<ForwardedCheckerService>(&endpoint, handle_forwarded));
    let handle_request = move |peer: Arc<NodeRecord>, request| {
        let chain = peer.node.get_chain().expect("the service admits only chain replicas");
        checker.clone().handle_request(chain, request)
    };
    tokio::spawn(serve_rpc::<CheckerService>(&endpoint, handle_request));
    monitored
}

impl Monitored for Checker {
    fn collect_metrics<'a>(&'a self, scrape: &'a mut Scrape) -> BoxFuture<'a, ()> {
        Box::pin(async { self.metrics.collect_metrics(scrape) })
    }

    fn check_readiness(&self) -> BoxFuture<'_, Result<(), String>> {
        Box::pin(async {
            self.refresh_registry_if_inactive().await;
            let id = self.find_signer(&self.context.registry.get());
            id.map(drop).map_err(|error| error.to_string())
        })
    }
}

impl Checker {
    async fn handle_request(
        self: Arc<Self>,
        chain: ChainId,
        CheckerRequest { check, submission, sink }: CheckerRequest,
    ) -> Result<CheckerReply, CheckError> {
        let Some(submission) = submission else {
            return self.attest_witness(chain, check).await.map(CheckerReply::Attested);
        };
        let (witness_bytes, started_at) = (check.witness.len(), Instant::now());
        let result = self.check_witness(chain, check).await;
        self.metrics.record_check(&result, witness_bytes, started_at.elapsed());
        let mut reply = std::pin::pin!(self.submit_header(result?, submission));
        if let Ok(reply) = timeout(CHECKED_NOTICE_DELAY, &mut reply).await {
            return reply;
        }
        sink.send_response(Ok(CheckerReply::Checked));
        reply.await
    }

    async fn submit_header(
        &self,
        PendingAttestation { attestation, header, mut checkpoints, .. }: PendingAttestation,
        HeaderSubmission { signature, checked_version }: HeaderSubmission,
    ) -> Result<CheckerReply, CheckError> {
        let excess_count = checkpoints.len().saturating_sub(MAX_BATCHED_CHECKPOINTS);
        let excess = &checkpoints[..excess_count];
        self.confirmations.confirm_checkpoints(&self.context, header.chain, None, excess).await?;
        checkpoints.drain(..excess_count);
        let signed = SignedHeader { header, signature };
        let header = CheckedHeader { signed, attestation, checked_version, checkpoints };
        self.submitter.submit_header(header).await
    }

    async fn attest_witness(
        self: &Arc<Self>,
        chain: ChainId,
        request: CheckWitness,
    ) -> Result<Attestation, CheckError> {
        let (witness_bytes, started_at) = (request.witness.len(), Instant::now());
        let attest = async {
            let PendingAttestation { attestation, header_hash, checkpoints, .. } =
                self.check_witness(chain, request).await?;
            self.confirmations
                .confirm_checkpoints(&self.context, chain, Some(header_hash), &checkpoints)
                .await?;
            Ok(attestation)
        };
        // Boxed, because this rare path would otherwise enlarge every check's future.
        let result = Box::pin(attest).await;
        self.metrics.record_check(&result, witness_bytes, started_at.elapsed());
        result
    }

    /// A gateway cannot use the queue of a chain that has not signed this call.
    async fn handle_forwarded(
        self: Arc<Self>,
        (authorization, request): (HubAuthorization, CheckWitness),
    ) -> Result<Attestation, CheckError> {
        self.fetch_registry(request.minimum_registry_version).await?;
        let (registry, chain) = (self.context.registry.get(), authorization.chain);
        let refuse_call = |cause| {
            Err(CheckError::InvalidWitness { registry_version: registry.get_version(), cause })
        };
        if authorization.find_signer(&registry).is_none() {
            return refuse_call(format!("the call is not signed by the key of chain {chain}"));
        }
        let witness = request.witness.clone();
        let cost = Duration::from_nanos(witness.len() as u64 * ESTIMATED_NS_PER_HASHED_BYTE);
        let compute_hash = move || HubMethod::CheckWitness.compute_request_hash(&witness);
        let request_hash = self.context.get_host().run_computation(cost, compute_hash).await;
        if request_hash != authorization.request_hash {
            return refuse_call("request_hash is not that of a check of this witness".to_owned());
        }
        self.attest_witness(chain, request).await
    }

    /// A checker that was added after the genesis learns its id from the aggregator.
    async fn refresh_registry_if_inactive(&self) {
        if self.find_signer(&self.context.registry.get()).is_err() {
            self.context.registry.fetch_latest().await;
        }
    }

    /// The result lists only the checkpoints that need a confirmation. It frees the witness, which the
    /// queues' limits no longer count.
    async fn check_witness(
        self: &Arc<Self>,
        chain: ChainId,
        request: CheckWitness,
    ) -> Result<PendingAttestation, CheckError> {
        self.fetch_registry(request.minimum_registry_version).await?;
        self.refresh_registry_if_inactive().await;
        // A fetch holds no worker. One suffices, because it yields the aggregator's latest version.
        let pending = match self.schedule_check(chain, &request).await {
            Err(CheckError::UnknownRegistryVersion(version)) => {
                self.fetch_registry(version).await?;
                self.schedule_check(chain, &request).await
            }
            result => result,
        }?;
        let now = self.context.get_host().get_local_time();
        let checkpoints = self.confirmations.select_unconfirmed(pending.checkpoints, now);
        Ok(PendingAttestation { checkpoints, ..pending })
    }

    async fn fetch_registry(&self, version: RegistryVersion) -> Result<(), CheckError> {
        let registry = self.context.registry.fetch_version(version).await;
        registry.map(drop).ok_or(CheckError::UnknownRegistryVersion(version))
    }

    async fn schedule_check(
        self: &Arc<Self>,
        chain: ChainId,
        request: &CheckWitness,
    ) -> Result<PendingAttestation, CheckError> {
        let bytes = (request.witness.len() as u64).max(MIN_JOB_BYTES);
        let is_small = bytes <= MAX_SMALL_WITNESS_BYTES;
        let pool = if is_small { &self.small_witness_pool } else { &self.large_witness_pool };
        let permit = pool.acquire_permit(chain.0.into(), bytes).await;
        let permit = permit.ok_or(CheckError::Overloaded)?;
        let mut estimated_cost = Duration::from_nanos(bytes * ESTIMATED_NS_PER_WITNESS_BYTE);
        if is_small {
            self.ready_count.fetch_add(1, Ordering::Relaxed);
            // Inline work never suspends. Without this yield, a chain's whole flood would run in
            // the runtime's FIFO order instead of queueing behind this permit.
            tokio::task::yield_now().await;
            if self.ready_count.fetch_sub(1, Ordering::Relaxed) > MAX_INLINE_BACKLOG {
                estimated_cost = Duration::MAX;
            }
        }
        let (checker, witness) = (self.clone(), request.witness.clone());
        let check = move || {
            let _permit = permit;
            checker.verify_witness(chain, &witness)
        };
        self.context.get_host().run_computation(estimated_cost, check).await
    }

    fn verify_witness(
        &self,
        chain: ChainId,
        witness: &[u8],
    ) -> Result<PendingAttestation, CheckError> {
        let registry = self.context.registry.get();
        let (key, checker) = self.find_signer(&registry)?;
        let registry_version = registry.get_version();
        let convert_error = |error| match error {
            WitnessError::UnknownRegistryVersion(version) => {
                CheckError::UnknownRegistryVersion(version)
            }
            WitnessError::MissingRetirementProof { sequence } => {
                CheckError::MissingRetirementProof { sequence }
            }
            error => CheckError::InvalidWitness { registry_version, cause: error.to_string() },
        };
        let witness = Witness::from_bytes(witness).map_err(convert_error)?;
        let witness_chain = witness.previous.header.chain;
        if witness_chain != chain {
            let cause = format!("it is for chain {witness_chain}, but the caller is chain {chain}");
            return Err(CheckError::InvalidWitness { registry_version, cause });
        }
        let epoch = verify_witness_cached(&registry, &witness, &self.checkpoint_cache);
        let epoch = epoch.map_err(convert_error)?;
        let (header, return_count) = (epoch.header, epoch.returns.len() as u32);
        let (header_hash, network) = (header.compute_hash(), registry.get_network());
        Ok(PendingAttestation {
            attestation: Attestation::sign_with_returns(
                (&header_hash, return_count),
                checker,
                registry_version,
                network,
                &key,
            ),
            header,
            header_hash,
            checkpoints: witness.input.iterate_checkpoints().copied().collect(),
        })
    }

    fn find_signer(&self, registry: &Registry) -> Result<(SecretKey, CheckerId), CheckError> {
        let find_id =
            |key| Some(registry.iterate_active_checkers().find(|entry| entry.1 == key)?.0);
        self.keys.find_key(find_id).ok_or(CheckError::InactiveChecker)
    }
}
