//! Keeps a node's copy of the membership current and durable.
//!
//! The operator pushes each change to every node. A node that missed one gets it from an aggregator
//! replica, which it asks when it starts and then about once a minute. Neither path needs the
//! aggregator to have a leader, because it may be waiting for the replica that a record is about. A
//! node that reaches no aggregator replica asks other nodes where they are now.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    GroupId, KeyHolder, NodeId, NodeRecord, PublicKey, REPLICA_COUNT, Registry, RegistryEntry,
    RegistryVersion, SignedNodeRecord, list_replicas,
};
use buttonwood_runtime::{Backoff, KeyedRateLimiter};
use buttonwood_transport::{Endpoint, Refusal, RpcClient, Service, TransportError, serve_rpc};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::rotation_notice::RotationNotice;
use crate::{FIRST_INCARNATION, Keyring, MembershipDigest, MembershipUpdate, NodeContext};

/// The time between two pulls is random, from this to twice this.
const MIN_PULL_INTERVAL: Duration = Duration::from_secs(40);
/// After a failed pull the pause doubles from this up to the second.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(8);
const PULL_TIMEOUT: Duration = Duration::from_secs(5);
/// After this many failed pulls in a row, a node also asks its group and a few random nodes.
const MAX_FAILED_PULLS: u32 = 2;
const RANDOM_SOURCE_COUNT: usize = 4;
/// The pulls that a node answers for one other.
const PULLS_PER_SECOND: u64 = 1;
const PULL_BURST: u64 = 8;
const MAX_LIMITED_NODES: usize = 4_096;
/// Of one [`pull_membership`].
const MAX_PULL_ATTEMPTS: u32 = 4;
const SAVE_RETRY_INTERVAL: Duration = Duration::from_secs(10);
const SIGNATURE_CHECK_TIME: Duration = Duration::from_micros(40);
/// Holds the records of the most chains that a registry can have.
const MAX_UPDATE_BYTES: usize = 64 << 20;

struct PullService;

impl Service for PullService {
    const ID: u8 = 24;
    const NAME: &str = "membership pull";
    type Request = MembershipDigest;
    /// `None` above the rate limit, and to a chain's replica while a [`RotationNotice`] is pending.
    type Response = Option<MembershipUpdate>;
    const MAX_REQUEST_BYTES: usize = 1 << 10;
    const MAX_RESPONSE_BYTES: usize = MAX_UPDATE_BYTES;
    const MAX_CONNECTIONS_PER_PEER: usize = 1;
    const MAX_IN_FLIGHT_BYTES: usize = 4 << 10;

    /// Between any two nodes, except those of different chains.
    fn is_allowed(client: NodeId, server: NodeId) -> bool {
        client.get_chain().zip(server.get_chain()).is_none_or(|(left, right)| left == right)
    }
}

struct PushService;

impl Service for PushService {
    const ID: u8 = 25;
    const NAME: &str = "membership push";
    type Request = (MembershipUpdate, PushScope);
    type Response = NodeReport;
    const MAX_REQUEST_BYTES: usize = MAX_UPDATE_BYTES;
    const MAX_RESPONSE_BYTES: usize = 64 << 10;

    fn is_allowed(client: NodeId, _: NodeId) -> bool {
        client == NodeId::Operator
    }
}

/// What the records of a push are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PushScope {
    /// Some that the node may lack.
    Changes,
    /// All of the operator's. The node removes any other that a retired operator key has signed.
    AllRecords,
    /// Signed by the operator's next key. The node keeps them in memory until its registry names that key.
    NextSignatures,
    /// None. This version is about to rotate the aggregator's key. Only gateways get it.
    RotationNotice(RegistryVersion),
}

/// A node's answer to a push.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct NodeReport {
    pub digest: MembershipDigest,
    /// The public keys of the signing keys in its files, or why it cannot read them.
    pub signing_keys: Result<Vec<PublicKey>, String>,
}

/// The operator's connection to one node.
pub struct PushClient(RpcClient<PushService>);

impl PushClient {
    pub fn new(operator: &Endpoint, node: NodeId) -> Self {
        Self(RpcClient::new(operator, node))
    }

    /// Returns after the node has applied `update` and tried to save it.
    pub async fn push_update(
        &self,
        update: MembershipUpdate,
        scope: PushScope,
        timeout: Duration,
    ) -> Result<NodeReport, TransportError> {
        self.0.call(&(update, scope), timeout).await
    }
}

#[derive(Debug, thiserror::Error)]
pub enum PullError {
    #[error(transparent)]
    Unreachable(#[from] TransportError),
    /// The node runs, and may hold anything.
    #[error(
        "{0} has refused {MAX_PULL_ATTEMPTS} pulls of its registry and node records above its \
         limit of {PULLS_PER_SECOND} a second; stop concurrent commands, and repeat this one"
    )]
    RateLimited(NodeId),
}

/// Asks `node` for what the copy with `digest` lacks, and waits out its rate limit. The result is not verified.
pub async fn pull_membership(
    endpoint: &Endpoint,
    node: NodeId,
    digest: &MembershipDigest,
) -> Result<MembershipUpdate, PullError> {
    let client = RpcClient::<PullService>::new(endpoint, node);
    for attempt in 0..MAX_PULL_ATTEMPTS {
        if attempt > 0 {
            sleep(Duration::from_secs(1) / PULLS_PER_SECOND as u32).await;
        }
        if let Some(update) = client.call(digest, PULL_TIMEOUT).await? {
            return Ok(update);
        }
    }
    Err(PullError::RateLimited(node))
}

/// Returns the registry entries of [`pull_membership`].
pub async fn pull_registry_entries(
    endpoint: &Endpoint,
    node: NodeId,
    digest: &MembershipDigest,
) -> Result<Vec<RegistryEntry>, PullError> {
    Ok(pull_membership(endpoint, node, digest).await?.registry_entries)
}

/// Returns the replies of those of `nodes` that are reachable. Fails if one of them is rate-limited.
/// A reply says nothing about the records outside its node's [`RecordScope`](buttonwood_transport::RecordScope).
pub async fn pull_from_reachable_nodes(
    endpoint: &Endpoint,
    nodes: impl IntoIterator<Item = NodeId>,
    digest: &MembershipDigest,
) -> Result<BTreeMap<NodeId, MembershipUpdate>, PullError> {
    let pull = async |node| Ok((node, pull_membership(endpoint, node, digest).await?));
    let results = join_all(nodes.into_iter().map(pull)).await.into_iter();
    results.filter(|result| !matches!(result, Err(PullError::Unreachable(_)))).collect()
}

type Saver = Arc<dyn Fn(MembershipUpdate) -> Result<(), String> + Send + Sync>;

pub struct MembershipSync {
    context: NodeContext,
    save: Saver,
    /// What the node would know after a restart. Locked during a save.
    saved: tokio::sync::Mutex<MembershipDigest>,
    update_lock: Arc<tokio::sync::Mutex<()>>,
    /// Whether a recovery has replaced registry entries that this process has used.
    needs_restart: AtomicBool,
    /// Those of the last push with [`PushScope::NextSignatures`].
    next_records: tokio::sync::Mutex<Vec<SignedNodeRecord>>,
    rotation_notice: RotationNotice,
}

/// Serves and pulls on the current runtime. `save` runs on a blocking thread after each change, and
/// durably stores what the node's other files may lack.
pub fn start_membership_sync(
    context: &NodeContext,
    keyring: Keyring,
    save: impl Fn(MembershipUpdate) -> Result<(), String> + Send + Sync + 'static,
) -> Arc<MembershipSync> {
    let saved = tokio::sync::Mutex::new(compute_digest(context));
    let sync = Arc::new(MembershipSync {
        context: context.clone(),
        save: Arc::new(save),
        saved,
        update_lock: Arc::default(),
        needs_restart: AtomicBool::new(false),
        next_records: Default::default(),
        rotation_notice: RotationNotice::default(),
    });
    serve_pulls(context.clone(), sync.rotation_notice.clone());
    let server = sync.clone();
    tokio::spawn(serve_rpc::<PushService>(&context.endpoint, move |_, (update, scope)| {
        let (sync, keyring) = (server.clone(), keyring.clone());
        async move {
            match scope {
                PushScope::NextSignatures => *sync.next_records.lock().await = update.node_records,
                PushScope::RotationNotice(version) => {
                    sync.rotation_notice.record_announcement(version)
                }
                _ => sync.apply_update(update, Source::Operator(scope)).await,
            }
            sync.save_changes().await;
            NodeReport {
                digest: compute_digest(&sync.context),
                signing_keys: keyring.reload_keys(),
            }
        }
    }));
    let client = sync.clone();
    tokio::spawn(async move { tokio::join!(client.run_pulls(), client.run_saves()) });
    if let NodeId::Gateway(_) = context.endpoint.get_node_id() {
        let (notice, registry) = (sync.rotation_notice.clone(), context.registry.clone());
        tokio::spawn(async move { notice.follow_announcements(&registry).await });
    }
    sync
}

fn compute_digest(context: &NodeContext) -> MembershipDigest {
    MembershipDigest::compute(&context.registry.get(), context.endpoint.get_directory())
}

fn serve_pulls(context: NodeContext, notice: RotationNotice) {
    let limiter =
        Mutex::new(KeyedRateLimiter::new(PULLS_PER_SECOND, PULL_BURST, MAX_LIMITED_NODES));
    let endpoint = context.endpoint.clone();
    let handle_pull = move |peer: Arc<NodeRecord>, digest: MembershipDigest| {
        let may_mislead = peer.node.get_chain().is_some() && notice.is_pending(&context.registry);
        let is_admitted = !may_mislead && limiter.lock().try_take(peer.node, 1, Instant::now());
        let (registry, directory) = (context.registry.get(), context.endpoint.get_directory());
        std::future::ready(
            is_admitted.then(|| digest.build_update(peer.node, &registry, directory)),
        )
    };
    tokio::spawn(serve_rpc::<PullService>(&endpoint, handle_pull));
}

#[derive(Clone, Copy)]
enum Source {
    Operator(PushScope),
    /// It may hold a record that a retired operator key has signed since its rotation.
    Node,
}

impl MembershipSync {
    /// Fails once this node knows that a later incarnation has replaced it.
    pub fn check_own_incarnation(&self) -> Result<(), Refusal> {
        self.context.endpoint.check_own_incarnation()
    }

    fn find_successor(&self, known: &Registry, entries: &[RegistryEntry]) -> Option<Registry> {
        known.find_fork(entries)?;
        let genesis = self.context.genesis.read_genesis();
        // The node then refuses the entries as a fork, which it reports to the operator.
        let genesis =
            genesis.inspect_err(|error| tracing::error!(error, "cannot read the genesis"));
        known.find_successor(&*genesis.ok()?, entries)
    }

    /// Verifies many signatures on a blocking thread. Updates are applied one at a time, so none is
    /// verified under an operator key that an earlier one has retired.
    async fn apply_update(self: &Arc<Self>, update: MembershipUpdate, source: Source) {
        let guard = self.update_lock.clone().lock_owned().await;
        let count = update.node_records.len() + update.registry_entries.len();
        let (sync, cost) = (self.clone(), SIGNATURE_CHECK_TIME * count as u32);
        let apply = move || {
            sync.verify_and_store(update, source);
            drop(guard);
        };
        self.context.get_host().run_computation(cost, apply).await;
    }

    fn verify_and_store(&self, update: MembershipUpdate, source: Source) {
        let NodeContext { registry, endpoint, .. } = &self.context;
        let known = registry.get();
        if let Some(successor) = self.find_successor(&known, &update.registry_entries) {
            let mut dropped = known.get_entries_after(RegistryVersion(0)).to_vec();
            dropped.retain(|entry| !update.registry_entries.contains(entry));
            tracing::warn!(
                ?dropped,
                "restarting, because a recovery has replaced registry entries"
            );
            self.needs_restart.store(true, Ordering::Relaxed);
            registry.adopt_successor(successor);
        }
        if let Err(error) = registry.extend(&update.registry_entries) {
            tracing::warn!(%error, "received an invalid registry entry");
        }
        let (registry, directory) = (registry.get(), endpoint.get_directory());
        let (network, operator_keys) =
            (registry.get_network(), registry.list_keys(KeyHolder::Operator));
        let has_current_key =
            |signed: &SignedNodeRecord| signed.is_signed_by_current_key(&registry);
        if let Source::Operator(PushScope::AllRecords) = source {
            let records = update.node_records.iter().map(|signed| &signed.record);
            let issued = BTreeMap::from_iter(records.map(|record| (record.node, record)));
            let mut others = Vec::new();
            directory.visit_records(|signed| {
                if issued.get(&signed.record.node) != Some(&&signed.record) {
                    others.push(signed.clone());
                }
            });
            for signed in others.iter().filter(|signed| !has_current_key(signed)) {
                let NodeRecord { node, incarnation, .. } = signed.record;
                tracing::warn!(%node, incarnation, "removing a record of a retired operator key");
                directory.remove_record(signed);
            }
        }
        let is_valid = |signed: &SignedNodeRecord| match source {
            // A rotation by release 0.1.0 did not sign the records again.
            Source::Operator(PushScope::AllRecords) => {
                signed.verify_under_any_key(network, &operator_keys).is_ok()
            }
            Source::Operator(_) | Source::Node => has_current_key(signed),
        };
        let scope = directory.get_scope();
        for signed in update.node_records.into_iter().filter(|it| scope.contains(it.record.node)) {
            let NodeRecord { node, incarnation, .. } = signed.record;
            let known = directory.get_record(node);
            if known.as_ref().is_some_and(|known| *known != signed && known.record == signed.record)
            {
                // A rotation of the operator's key signs each record again.
                if has_current_key(&signed) {
                    directory.replace_signature(&signed);
                }
            } else if known.is_none_or(|known| known.record.incarnation < incarnation)
                && is_valid(&signed)
            {
                directory.insert_record(signed);
            }
        }
    }

    /// Applies `next_records` once the registry names the key that has signed them.
    async fn apply_next_records(self: &Arc<Self>) {
        let registry = self.context.registry.get();
        let is_current = |signed: &SignedNodeRecord| signed.is_signed_by_current_key(&registry);
        // Held until they are stored, so that no concurrent caller reports the earlier signatures.
        let mut records = self.next_records.lock().await;
        if records.first().is_some_and(is_current) {
            let node_records = std::mem::take(&mut *records);
            let update = MembershipUpdate { node_records, ..MembershipUpdate::default() };
            self.apply_update(update, Source::Node).await;
        }
    }

    async fn run_pulls(self: &Arc<Self>) {
        let (endpoint, host) = (&self.context.endpoint, self.context.get_host());
        let replicas = list_replicas(GroupId::Aggregator);
        let replicas =
            Vec::from_iter(replicas.filter(|replica| *replica != endpoint.get_node_id()));
        let first_index = host.get_random_u64() as usize % replicas.len();
        let mut backoff = Backoff::new(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        let mut failure_count = 0u32;
        for replica in replicas.iter().cycle().skip(first_index) {
            // Here, so that it needs no timer of its own.
            self.context.aggregator.close_idle_connections();
            if let Some(update) = self.pull_update(*replica).await {
                self.apply_update(update, Source::Node).await;
                failure_count = 0;
                backoff.reset_delay();
                let jitter_ms = host.get_random_u64() % MIN_PULL_INTERVAL.as_millis() as u64;
                sleep(MIN_PULL_INTERVAL + Duration::from_millis(jitter_ms)).await;
            } else {
                failure_count = failure_count.saturating_add(1);
                if failure_count >= MAX_FAILED_PULLS {
                    self.find_aggregator().await;
                }
                sleep(backoff.take_delay()).await;
            }
        }
    }

    /// Dropping the client closes its connection, so a quiet node holds none.
    async fn pull_update(&self, node: NodeId) -> Option<MembershipUpdate> {
        let client = RpcClient::<PullService>::new(&self.context.endpoint, node);
        client.call(&compute_digest(&self.context), PULL_TIMEOUT).await.ok()?
    }

    /// Takes only the aggregator's records from other nodes, and the registry that verifies them.
    async fn find_aggregator(self: &Arc<Self>) {
        let (endpoint, host) = (&self.context.endpoint, self.context.get_host());
        let own_node = endpoint.get_node_id();
        let mut others = endpoint.get_directory().list_nodes();
        others.retain(|node| PullService::is_allowed(own_node, *node));
        let draw_node =
            |_| others.get(host.get_random_u64().checked_rem(others.len() as u64)? as usize);
        let mut sources =
            BTreeSet::from_iter((0..RANDOM_SOURCE_COUNT).filter_map(draw_node).copied());
        sources.extend(own_node.get_group().into_iter().flat_map(list_replicas));
        sources.remove(&own_node);
        let updates = join_all(sources.into_iter().map(|node| self.pull_update(node))).await;
        // One source may withhold a rotation of the operator's key that another reports.
        for update in updates.iter().flatten() {
            _ = self.context.registry.extend(&update.registry_entries);
        }
        for mut update in updates.into_iter().flatten() {
            update
                .node_records
                .retain(|signed| signed.record.node.get_group() == Some(GroupId::Aggregator));
            update.node_records.truncate(REPLICA_COUNT.into());
            self.apply_update(update, Source::Node).await;
        }
    }

    /// Also saves what handshakes and registry fetches have taught the node.
    async fn run_saves(self: &Arc<Self>) {
        let mut records = self.context.endpoint.get_directory().watch_changes();
        let mut registry = self.context.registry.watch();
        loop {
            let is_saved = self.save_changes().await;
            let change = async {
                tokio::select! {
                    _ = records.changed() => {}
                    _ = registry.changed() => {}
                }
            };
            match is_saved {
                true => change.await,
                false => drop(timeout(SAVE_RETRY_INTERVAL, change).await),
            }
        }
    }

    /// A node carries on after a failure, because it can pull the membership again.
    async fn save_changes(self: &Arc<Self>) -> bool {
        self.apply_next_records().await;
        let mut saved = self.saved.lock().await;
        let digest = compute_digest(&self.context);
        if *saved == digest {
            return true;
        }
        let (registry, mut node_records) = (self.context.registry.get(), Vec::new());
        let has_new_signatures = registry.get_operator_key_index() > 0;
        self.context.endpoint.get_directory().visit_records(|signed| {
            if has_new_signatures || !self.is_in_first_file(signed) {
                node_records.push(signed.clone());
            }
        });
        let registry_entries = registry.get_entries_after(RegistryVersion(0)).to_vec();
        let (save, update) =
            (self.save.clone(), MembershipUpdate { registry_entries, node_records });
        match self.context.get_host().run_blocking(move || save(update)).await {
            Ok(()) => *saved = digest.clone(),
            Err(error) => tracing::warn!(error, "cannot save the registry and the node records"),
        }
        if self.needs_restart.load(Ordering::Relaxed) && *saved == compute_digest(&self.context) {
            self.context.get_host().request_restart();
        }
        *saved == digest
    }

    /// Returns whether every file of node records has `signed` or a later record of its node.
    fn is_in_first_file(&self, SignedNodeRecord { record, .. }: &SignedNodeRecord) -> bool {
        record.incarnation == FIRST_INCARNATION
            && record.node.get_chain().is_some_and(|chain| !self.context.is_admitted_chain(chain))
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{TestNetwork, derive_key};
    use buttonwood_protocol::{Amount, Position, RegistryChange};
    use buttonwood_runtime::Host;

    use super::*;

    /// Returns the operator's endpoint and digest, and a gateway that `serve` starts.
    async fn start_gateway(serve: impl FnOnce(NodeContext)) -> (Endpoint, MembershipDigest) {
        let network = TestNetwork::new(1, Amount(1), Position(0));
        let mut nodes = buttonwood_transport::testing::TestNetwork::new(
            network.registry.get_network(),
            derive_key("operator", 0),
        );
        let listener = Host::real().listen("127.0.0.1:0").await.unwrap();
        nodes.add_node(NodeId::Gateway(0), FIRST_INCARNATION, listener.get_local_address());
        nodes.add_node(NodeId::Operator, FIRST_INCARNATION, "");
        let operator = nodes.build_endpoint(Host::real(), NodeId::Operator);
        nodes.add_node(NodeId::Relayer(0), FIRST_INCARNATION, "");
        let gateway = nodes.build_endpoint(Host::real(), NodeId::Gateway(0));
        gateway.attach_listener(listener);
        serve(NodeContext::new(gateway, network.genesis.clone()).unwrap());
        let digest = MembershipDigest::compute(&network.registry, operator.get_directory());
        (operator, digest)
    }

    #[tokio::test]
    async fn a_pull_above_the_rate_limit_still_returns_the_unknown_record() {
        let (operator, digest) =
            start_gateway(|context| serve_pulls(context, RotationNotice::default())).await;
        for attempt in 0..PULL_BURST + 2 {
            let update = pull_membership(&operator, NodeId::Gateway(0), &digest).await.unwrap();
            let mut nodes = update.node_records.iter().map(|signed| signed.record.node);
            assert!(nodes.any(|node| node == NodeId::Relayer(0)), "attempt {attempt}");
        }
    }

    #[tokio::test]
    async fn a_node_that_stays_rate_limited_is_neither_empty_nor_unreachable() {
        let (operator, digest) = start_gateway(|context| {
            tokio::spawn(serve_rpc::<PullService>(&context.endpoint, |_, _| async { None }));
        })
        .await;
        let nodes = [NodeId::Gateway(0), NodeId::Gateway(1)];
        let result = pull_from_reachable_nodes(&operator, nodes, &digest).await;
        assert!(matches!(result, Err(PullError::RateLimited(NodeId::Gateway(0)))), "{result:?}");
    }

    #[tokio::test]
    async fn a_pulled_record_needs_the_current_operator_key() {
        let network = TestNetwork::new(1, Amount(1), Position(0));
        let (network_id, node) = (network.registry.get_network(), NodeId::Gateway(0));
        let [retired_key, current_key] = [0, 1].map(|index| derive_key("operator", index));
        let mut nodes = buttonwood_transport::testing::TestNetwork::new(network_id, retired_key);
        let replica = NodeId::Replica { group: GroupId::Aggregator, index: 0 };
        let genuine = nodes.add_node(replica, FIRST_INCARNATION, "");
        nodes.add_node(node, FIRST_INCARNATION, "");
        let endpoint = nodes.build_endpoint(Host::real(), node);
        let context = NodeContext::new(endpoint.clone(), network.genesis.clone()).unwrap();
        let sync = start_membership_sync(&context, Vec::new().into(), |_| Ok(()));

        let change = RegistryChange::RotateOperatorKey { key: current_key.get_public_key() };
        let rotation = RegistryEntry { update: network.sign_update(change), retirement: None };
        let forged = nodes.add_node(replica, FIRST_INCARNATION + 1, "");
        let reissued = forged.record.clone().sign(network_id, &current_key);
        for (pulled, expected) in [(forged, genuine), (reissued.clone(), reissued)] {
            let (registry_entries, node_records) = (vec![rotation.clone()], vec![pulled]);
            sync.apply_update(MembershipUpdate { registry_entries, node_records }, Source::Node)
                .await;
            assert_eq!(endpoint.get_directory().get_record(replica), Some(expected));
        }
    }
}
