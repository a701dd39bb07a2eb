//! A *session*: the archiver's work from one load of the catalog until the store contradicts it, or the
//! aggregator continues in another history.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, GroupId};
use buttonwood_runtime::{Backoff, ObjectStore};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use crate::ArchiverSettings;
use crate::base_copier::{BaseSlots, copy_bases};
use crate::catalog::Catalog;
use crate::expiry::{list_stored_recent_objects, plan_expiry};
use crate::format::{
    BASE_DIRECTORY, BRANCH_DIRECTORY, Branch, PREFIX_BYTES, RECENT_DIRECTORY, format_log_name,
};
use crate::session_start::{
    AggregatorHistory, OpenArchive, fetch_history, inspect_archive, open_archive,
};
use crate::state::ArchiveState;
use crate::status::StatusBoard;
use crate::store::{ArchiveError, ArchiveStore, LoadedCatalog};
use crate::tailer::follow_log;
use crate::upload_limit::{MIN_GROUP_BYTES, TARGET_TRANSFER_TIME};

const OBJECT_INTERVAL: Duration = Duration::from_secs(1);
/// How often the groups that need a base or another replica are told so. It sends no message.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
const ATTEMPTS_PER_PROBE: u64 = 8;
const MIN_SESSION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SESSION_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_DELETIONS: usize = 8;

/// Wakes the two tasks of one group.
#[derive(Default)]
pub(crate) struct GroupSignals {
    /// The aggregator has certified an epoch that has not arrived.
    pub is_overdue: Notify,
    pub is_base_due: Notify,
    /// The run of the base that is being copied has ended.
    pub is_base_obsolete: Notify,
}

pub(crate) struct Session {
    pub context: NodeContext,
    pub settings: ArchiverSettings,
    pub history: AggregatorHistory,
    /// Ends the session.
    pub next_history: mpsc::Sender<AggregatorHistory>,
    /// `None` is the root.
    branch: Option<Branch>,
    pub store: ArchiveStore,
    pub board: Arc<StatusBoard>,
    pub state: Mutex<ArchiveState>,
    /// Notified when the pending entries have been taken.
    pub is_sealed: Notify,
    pub base_slots: BaseSlots,
    pub running_bases: Mutex<BTreeMap<GroupId, RunningBase>>,
}

/// A base that is being copied.
pub(crate) struct RunningBase {
    pub run_id: u64,
    pub first_object: u64,
}

/// A whole catalog that the store has confirmed.
#[derive(Default)]
struct StoredCatalog {
    catalog: Catalog,
    log_object: u64,
    /// No base that the catalog lacks needs an earlier log object.
    min_needed_object: u64,
}

pub(crate) async fn run_sessions(
    context: NodeContext,
    settings: ArchiverSettings,
    root: Arc<dyn ObjectStore>,
    board: Arc<StatusBoard>,
) {
    let mut backoff = Backoff::new(MIN_SESSION_INTERVAL, MAX_SESSION_INTERVAL);
    let mut next_history = None;
    loop {
        backoff.wait_for_attempt(MAX_SESSION_INTERVAL).await;
        let (context, root) = (context.clone(), root.clone());
        match run_session(context, settings, root, board.clone(), next_history.take()).await {
            Ok(history) => next_history = Some(history),
            Err(error) => board.set_write_error(Some(error.to_string())),
        }
    }
}

/// Returns the history in which the aggregator continues.
async fn run_session(
    context: NodeContext,
    settings: ArchiverSettings,
    root: Arc<dyn ObjectStore>,
    board: Arc<StatusBoard>,
    history: Option<AggregatorHistory>,
) -> Result<AggregatorHistory, ArchiveError> {
    let history = match history {
        Some(history) => history,
        None => tokio::select! {
            biased;
            history = fetch_history(&context) => history,
            Err(error) = inspect_archive(&context, root.clone(), &board) => return Err(error),
        },
    };
    let OpenArchive { branch, store, loaded } = open_archive(&context, root, &history).await?;
    let LoadedCatalog { catalog, next_object, has_gap, .. } = loaded;
    board.publish_cut(&catalog, next_object > 0 || branch.is_some());
    let damaged_groups = Vec::from_iter(catalog.tails.keys().copied().filter(|_| has_gap));
    let mut state = ArchiveState::new(catalog, next_object, settings);
    for group in damaged_groups {
        state.end_run(group, context.get_host().get_random_u64());
        board.damaged_runs.inc();
    }
    // So each log object names the history that has written it.
    let tail = state.catalog.tails.get(&GroupId::Aggregator);
    if tail.is_none_or(|tail| tail.position.history_id != history.position.history_id) {
        state.start_run(GroupId::Aggregator, context.get_host().get_random_u64(), history.position);
    }
    let (next_history, mut histories) = mpsc::channel(1);
    let session = Arc::new(Session {
        context,
        settings,
        history,
        next_history,
        branch,
        store,
        board,
        state: Mutex::new(state),
        is_sealed: Notify::new(),
        base_slots: BaseSlots::default(),
        running_bases: Mutex::default(),
    });
    let recent_name = session.adopt_recent_objects().await?;
    let (sender, receiver) = watch::channel(Default::default());
    tokio::select! {
        biased;
        Err(error) = session.write_log_objects(sender) => Err(error),
        Err(error) = session.expire_objects(receiver) => Err(error),
        Some(history) = histories.recv() => Ok(history),
        never = session.write_recent_objects(recent_name) => match never {},
        never = session.supervise_groups() => match never {},
    }
}

impl Session {
    /// Starts each group's tasks, and wakes those that have work.
    async fn supervise_groups(self: &Arc<Self>) -> Infallible {
        let (mut tasks, mut groups) = (JoinSet::new(), BTreeMap::new());
        loop {
            let chains = (0..self.context.registry.get().get_chain_count()).map(ChainId);
            let all_groups = [GroupId::Aggregator].into_iter().chain(chains.map(GroupId::Chain));
            for group in all_groups.skip(groups.len()) {
                let signals = Arc::<GroupSignals>::default();
                tasks.spawn(follow_log(self.clone(), group, signals.clone()));
                tasks.spawn(copy_bases(self.clone(), group, signals.clone()));
                groups.insert(group, signals);
            }
            self.wake_groups(&groups);
            sleep(CHECK_INTERVAL).await;
        }
    }

    fn wake_groups(&self, groups: &BTreeMap<GroupId, Arc<GroupSignals>>) {
        let state = self.state.lock();
        for group in state.list_overdue_groups(Instant::now()) {
            groups.get(&group).inspect(|it| it.is_overdue.notify_waiters());
        }
        for (_, signals) in groups.iter().filter(|(group, _)| state.is_base_due(**group)) {
            signals.is_base_due.notify_waiters();
        }
        for (group, base) in self.running_bases.lock().iter() {
            if state.catalog.tails[group].run_id != base.run_id {
                groups[group].is_base_obsolete.notify_waiters();
            }
        }
    }

    async fn write_log_objects(
        &self,
        stored: watch::Sender<Arc<StoredCatalog>>,
    ) -> Result<Infallible, ArchiveError> {
        let mut ticks = interval(OBJECT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            // First, because a base that ends meanwhile is then in the catalog or in this minimum.
            let min_needed_object =
                self.running_bases.lock().values().map(|base| base.first_object).min();
            let sealed = self.state.lock().seal_object(self.store.network, Instant::now());
            let Some(sealed) = sealed else { continue };
            self.is_sealed.notify_waiters();
            let (header, bytes) = self.context.get_host().run_blocking(|| sealed.encode()).await;
            let length = bytes.len() as u64;
            self.write_until_stored(&format_log_name(header.number), bytes.into()).await?;
            self.board.log_bytes.inc_by(length);
            self.board.publish_cut(&header.catalog, true);
            self.board.set_write_error(None);
            if header.has_whole_catalog {
                let min_needed_object = min_needed_object.unwrap_or(u64::MAX).min(header.number);
                stored.send_replace(Arc::new(StoredCatalog {
                    catalog: header.catalog,
                    log_object: header.number,
                    min_needed_object,
                }));
            }
        }
    }

    /// Fails if the store has other bytes under `name`, or keeps failing for that name alone.
    async fn write_until_stored(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        let mut attempt_count = 0u64;
        loop {
            attempt_count += 1;
            let random = self.context.get_host().get_random_u64();
            let is_store_healthy = attempt_count.is_multiple_of(ATTEMPTS_PER_PROBE)
                && self.store.probe_store(random).await.is_ok();
            let start = Instant::now();
            match self.store.write_object(name, bytes.clone()).await {
                Ok(()) => {
                    self.record_transfer(name, bytes.len(), start.elapsed()).await;
                    return Ok(());
                }
                result @ Err(ArchiveError::Damaged(_)) => return result,
                result @ Err(_) if is_store_healthy => return result,
                Err(error) => self.board.set_write_error(Some(error.to_string())),
            }
            self.state.lock().upload_limit.record_failure();
            sleep(backoff.take_delay()).await;
        }
    }

    /// Tells a slow link from a store with a high latency, which smaller objects would not help.
    async fn record_transfer(&self, name: &str, byte_count: usize, mut duration: Duration) {
        if duration >= TARGET_TRANSFER_TIME && byte_count >= MIN_GROUP_BYTES {
            let start = Instant::now();
            _ = timeout(duration / 2, self.store.read_range(name, 0..PREFIX_BYTES)).await;
            // The write and the read-back have each paid that latency.
            duration = duration.saturating_sub(2 * start.elapsed());
        }
        self.state.lock().upload_limit.record_transfer(byte_count, duration);
    }

    /// Fails only if another archiver is ahead, whose objects this one's catalog would expire.
    async fn expire_objects(
        &self,
        mut stored: watch::Receiver<Arc<StoredCatalog>>,
    ) -> Result<Infallible, ArchiveError> {
        loop {
            stored.changed().await.expect("the writer runs as long as the session");
            let catalog = stored.borrow_and_update().clone();
            match self.delete_expired_objects(&catalog).await {
                Err(error @ ArchiveError::Superseded(_)) => return Err(error),
                result => self.board.set_expiry_error(result.err().map(|it| it.to_string())),
            }
        }
    }

    async fn delete_expired_objects(&self, stored: &StoredCatalog) -> Result<(), ArchiveError> {
        if let Some(branch) = self.branch
            && !self
                .store
                .list_objects(BRANCH_DIRECTORY)
                .await?
                .contains_key(&branch.format_marker_name())
        {
            self.store.write_marker(branch).await?;
        }
        let parts = self.store.list_objects(BASE_DIRECTORY).await?;
        let numbers = self.store.list_log_numbers().await?;
        if let Some(&number) = numbers.last().filter(|it| **it >= self.state.lock().next_object) {
            return Err(ArchiveError::Superseded(format_log_name(number)));
        }
        let StoredCatalog { catalog, log_object, min_needed_object } = stored;
        let retention_objects = self.settings.retention_seconds.into();
        let plan = plan_expiry(catalog, *min_needed_object, retention_objects, &numbers, &parts);
        for (group, run_id) in plan.damaged_runs {
            let mut state = self.state.lock();
            if state.catalog.tails.get(&group).is_some_and(|tail| tail.run_id == run_id) {
                tracing::warn!(%group, "the store has lost an object; copying a new base");
                state.end_run(group, self.context.get_host().get_random_u64());
                self.board.damaged_runs.inc();
            }
        }
        let delete_object = async |name: String| {
            self.store.delete_object(&name).await.map(|()| _ = self.board.deleted_objects.inc())
        };
        let recent_names = self.store.list_objects(RECENT_DIRECTORY).await?.into_keys();
        let recent_names = list_stored_recent_objects(catalog, *log_object, recent_names);
        let names = stream::iter(plan.expired_names.into_iter().chain(recent_names).map(Ok));
        names.try_for_each_concurrent(MAX_CONCURRENT_DELETIONS, delete_object).await
    }
}
