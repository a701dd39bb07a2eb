//! Makes a consistent backup of a running network.
//!
//! Each group's stream copies a snapshot and then follows the log. Once every chain's snapshot is
//! copied, the aggregator's stream ends, which fixes the cut. Only then do the chains' streams end,
//! so each holds its header in the cut.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use buttonwood_aggregator::Cut;
use buttonwood_messages::aggregator::GetNetworkStatus;
use buttonwood_messages::health::NetworkProblem;
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::{ChainId, GroupId, Hash, NodeId, REPLICA_COUNT, Registry, list_replicas};
use buttonwood_replication::{ReplicaStatus, Role};
use buttonwood_storage::DirectoryIdentity;
use buttonwood_transport::Endpoint;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce};
use tokio::time::{Instant, sleep};

use super::manifest::{
    BackupFiles, BackupManifest, ObjectSource, get_genesis_path, get_group_path,
};
use super::partial_directory::PartialDirectory;
use super::{NetworkBackup, NetworkBackupReport};
use crate::backup::{BackupBase, BackupError, CopyProgress, copy_replica, read_backup_base};
use crate::error::{IoContext, refuse_spec};
use crate::files::{CHAIN_GENESIS, PUBLIC_MODE, replace_file};
use crate::retry::retry_until;
use crate::{Deployment, DeploymentError, Operator};

/// Each is sent at up to 64 MiB/s.
const MAX_CONCURRENT_SNAPSHOTS: usize = 8;
const MAX_CONCURRENT_STATUS_QUERIES: usize = 64;
/// Each attempt takes another replica, if there is one.
const MAX_ATTEMPTS: usize = 3;
/// Lets a replica repair the damage that has ended its stream.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const UNCONFIRMED_CAUSE: &str = "fewer than two of its replicas answered as a leader or follower, \
    so its copy holds the cut's certified epochs but may lack later committed operations";

struct BackupRun {
    deployment: Deployment,
    registry: Registry,
    operator: Operator,
    endpoint: Endpoint,
    files: BackupFiles,
    base_directory: Option<PathBuf>,
    /// By group, what its latest copy took from the base.
    reused_bytes: Mutex<BTreeMap<GroupId, u64>>,
    timeout: Duration,
    snapshot_slots: Semaphore,
    status_slots: Semaphore,
    /// The cut waits for these chains' snapshots.
    pending_chains: Mutex<BTreeSet<GroupId>>,
    /// No majority has shown where the latest copy of these groups must end.
    unconfirmed_groups: Mutex<BTreeSet<GroupId>>,
    is_cut_fixed: SetOnce<()>,
    cut: SetOnce<Cut>,
}

impl Deployment {
    /// Backs up the aggregator, the chains that the operator runs, and `member_chains`. The directory
    /// gets its name once it is verified. `timeout` bounds each wait for a group. History that the
    /// backup in `base_directory` has is linked from there, and not copied.
    pub async fn write_network_backup(
        &self,
        directory: &Path,
        base_directory: Option<&Path>,
        member_chains: &[ChainId],
        timeout: Duration,
    ) -> Result<NetworkBackupReport, BackupError> {
        let partial = PartialDirectory::create(directory)?;
        if let Some(base_directory) = base_directory {
            NetworkBackup::open(base_directory, Some(self.get_network_id()))?;
        }
        let mut chains =
            BTreeSet::from_iter(self.list_nodes().into_iter().filter_map(NodeId::get_chain));
        // It never changes again, and its replicas may be gone.
        let registry = self.read_registry()?;
        chains.retain(|chain| !registry.is_chain_retired(*chain));
        for &chain in member_chains {
            let replica = NodeId::Replica { group: GroupId::Chain(chain), index: 0 };
            self.get_record(replica).map_err(refuse_spec)?;
            chains.insert(chain);
        }
        let operator = Operator::new(self)?;
        let run = BackupRun {
            deployment: self.clone(),
            registry,
            endpoint: operator.get_endpoint().clone(),
            operator,
            files: BackupFiles::new(partial.get_path(), self.get_network_id(), partial.get_path()),
            base_directory: base_directory.map(Path::to_owned),
            reused_bytes: Mutex::default(),
            timeout,
            snapshot_slots: Semaphore::new(MAX_CONCURRENT_SNAPSHOTS),
            status_slots: Semaphore::new(MAX_CONCURRENT_STATUS_QUERIES),
            pending_chains: Mutex::new(chains.iter().copied().map(GroupId::Chain).collect()),
            unconfirmed_groups: Mutex::default(),
            is_cut_fixed: SetOnce::new(),
            cut: SetOnce::new(),
        };
        let manifest = run.copy_groups(chains).await?;
        manifest.write(partial.get_path())?;
        partial.commit()?;
        Ok(manifest.build_report(BTreeMap::new()))
    }
}

/// Repeats `attempt`, with its index, unless the failure is on this machine or no replica answers.
async fn try_replicas<T>(
    attempt: impl AsyncFn(usize) -> Result<T, BackupError>,
) -> Result<T, BackupError> {
    for index in 0..MAX_ATTEMPTS - 1 {
        if let result @ (Ok(_) | Err(BackupError::Local(_))) = attempt(index).await {
            return result;
        }
        sleep(RETRY_INTERVAL).await;
    }
    attempt(MAX_ATTEMPTS - 1).await
}

/// Returns a log index at or above each entry that the group had acknowledged before `replicas` were
/// queried. That takes a majority, because one replica cannot tell that it is behind.
fn find_commit_bound(replicas: &[(NodeId, ReplicaStatus)]) -> Option<u64> {
    let is_voter = |status: &&ReplicaStatus| {
        matches!(status.role, Role::Leader { .. } | Role::Follower { .. })
    };
    let voters = Vec::from_iter(replicas.iter().map(|(_, status)| status).filter(is_voter));
    if voters.len() <= usize::from(REPLICA_COUNT / 2) {
        return None;
    }
    let term = voters.iter().map(|status| status.term).max()?;
    match voters.iter().find(|status| status.role == Role::Leader { term }) {
        Some(leader) => leader.applied_index,
        None => voters.iter().filter_map(|status| status.last_log_index).max(),
    }
}

impl BackupRun {
    async fn copy_groups(&self, chains: BTreeSet<ChainId>) -> Result<BackupManifest, BackupError> {
        let copies = chains.iter().map(async |&chain| match self.copy_chain(chain).await {
            // A failure of the backup's own disk is not that of one chain.
            Err(error @ BackupError::Local(DeploymentError::Io { .. })) => Err(error),
            result => {
                self.pending_chains.lock().remove(&GroupId::Chain(chain));
                Ok((chain, result))
            }
        });
        let copies = FuturesUnordered::from_iter(copies).try_collect::<Vec<_>>();
        let (aggregator_hash, results) = tokio::try_join!(self.copy_aggregator(), copies)?;
        let mut manifest = BackupManifest {
            genesis: self.deployment.get_genesis().clone(),
            cut: self.cut.wait().await.checkpoint,
            file_hashes: BTreeMap::from([(GroupId::Aggregator, aggregator_hash)]),
            failures: BTreeMap::new(),
            reused_bytes: self.reused_bytes.lock().values().sum(),
        };
        for (chain, result) in results {
            // The file stays, because its replica may be the last one.
            if self.unconfirmed_groups.lock().contains(&GroupId::Chain(chain)) {
                manifest.failures.insert(chain, UNCONFIRMED_CAUSE.to_owned());
            }
            match result {
                Ok(hash) => _ = manifest.file_hashes.insert(GroupId::Chain(chain), hash),
                Err(error) => _ = manifest.failures.insert(chain, error.to_string()),
            }
        }
        Ok(manifest)
    }

    async fn copy_aggregator(&self) -> Result<Hash, BackupError> {
        let min_sequence = self.wait_for_next_sequence().await?;
        let may_end = || self.pending_chains.lock().is_empty();
        let source = try_replicas(async |attempt| {
            self.copy_group(GroupId::Aggregator, attempt, may_end).await
        })
        .await?;
        _ = self.is_cut_fixed.set(());
        let (hash, cut) = self
            .files
            .verify_aggregator(self.deployment.get_genesis().clone(), None, source)
            .await?;
        if cut.checkpoint.sequence < min_sequence {
            return Err(BackupError::Local(DeploymentError::Timeout {
                condition: format!("a copy of the aggregator with checkpoint {min_sequence}"),
                last_error: format!("the reachable replicas end at {}", cut.checkpoint.sequence),
            }));
        }
        _ = self.cut.set(cut);
        Ok(hash)
    }

    /// Returns the sequence of a checkpoint from after this call began, because a recovery discards what
    /// was committed after its cut's time. An aggregator that has stopped gives its last one. The reads
    /// are linearizable: a replica that is cut off from its peers would give an old cut.
    async fn wait_for_next_sequence(&self) -> Result<u64, DeploymentError> {
        let (aggregator, min_sequence) = (AggregatorClient::new(&self.endpoint), OnceLock::new());
        retry_until(Instant::now() + self.timeout, "the aggregator's leader", || async {
            let status =
                aggregator.call(GetNetworkStatus).await.map_err(|error| error.to_string())?;
            let sequence = status.checkpoint.checkpoint.sequence;
            // The next checkpoint may have been proposed, with its time, before the first read.
            let min_sequence = *min_sequence.get_or_init(|| sequence + 2);
            let is_stopped = status.problems.iter().any(NetworkProblem::stops_checkpoints);
            match is_stopped || sequence >= min_sequence {
                true => Ok(sequence),
                false => Err(format!("it has not made checkpoint {min_sequence}")),
            }
        })
        .await
    }

    /// An attempt that starts after the cut is as good: a restored chain discards what follows it.
    async fn copy_chain(&self, chain: ChainId) -> Result<Hash, BackupError> {
        try_replicas(async |attempt| {
            let source = self
                .copy_group(GroupId::Chain(chain), attempt, || self.is_cut_fixed.initialized())
                .await?;
            let cut = self.cut.wait().await.chains.get(chain.0 as usize).cloned();
            let cut =
                cut.ok_or_else(|| BackupError::Invalid(format!("the cut lacks chain {chain}")))?;
            self.copy_genesis(chain).await?;
            self.files.verify_chain(cut, None, source).await
        })
        .await
    }

    async fn copy_genesis(&self, chain: ChainId) -> Result<(), DeploymentError> {
        let _slot = self.snapshot_slots.acquire().await;
        let genesis = self.deployment.read_chain_genesis(chain, &self.registry)?;
        let (path, bytes) = (
            get_genesis_path(&self.files.directory, chain),
            CHAIN_GENESIS.encode(self.files.network, &genesis),
        );
        self.endpoint
            .get_host()
            .run_blocking(move || replace_file(&path, &bytes, PUBLIC_MODE))
            .await
    }

    /// Writes the group's file. It holds all that the group had applied when `may_end` became true.
    async fn copy_group(
        &self,
        group: GroupId,
        attempt: usize,
        may_end: impl Fn() -> bool,
    ) -> Result<ObjectSource<'_>, BackupError> {
        let mut replicas = self.query_replicas(group).await?;
        // Followers first, to spare the leader.
        replicas.sort_by_key(|(_, status)| match status.role {
            Role::Follower { leader: Some(_) } => 0,
            Role::Leader { .. } => 1,
            _ => 2,
        });
        let (replica, _) = replicas[attempt % replicas.len()];
        let mut snapshot_slot = Some(self.snapshot_slots.acquire().await);
        // A later attempt is a full copy, in case the base has failed the verification.
        let base =
            if attempt == 0 { self.read_base(replica, group).await } else { BackupBase::default() };
        let mut end: Option<(u64, Instant)> = None;
        let get_min_last_index = async |CopyProgress { is_idle, log_backlog_duration }| {
            // A log that grows faster than it is sent would keep the stream from ever becoming idle.
            if log_backlog_duration > self.timeout {
                return Err(format!(
                    "it has not sent the end of its log within {:?}",
                    self.timeout
                ));
            }
            if is_idle && snapshot_slot.take().is_some() {
                self.pending_chains.lock().remove(&group);
            }
            if is_idle && end.is_none() && may_end() {
                let index = self.find_end_index(group).await.map_err(|error| error.to_string())?;
                end = Some((index, Instant::now() + self.timeout));
            }
            match end {
                Some((index, deadline)) if is_idle && Instant::now() > deadline => {
                    Err(format!("it has not applied log entry {index} within {:?}", self.timeout))
                }
                _ => Ok(end.map_or(u64::MAX, |(index, _)| index)),
            }
        };
        let path = get_group_path(&self.files.directory, group);
        let copy =
            copy_replica(&self.endpoint, replica, &path, Some(base), get_min_last_index).await?;
        copy.file.persist(&path).with_path("create", &path)?;
        self.reused_bytes.lock().insert(group, copy.reused_bytes);
        let (endpoint, base_directory) = (&self.endpoint, self.base_directory.as_deref());
        Ok(ObjectSource::Replica { endpoint, replica, base_directory })
    }

    /// Returns the log index that a copy of `group` must reach, and updates `unconfirmed_groups`.
    async fn find_end_index(&self, group: GroupId) -> Result<u64, DeploymentError> {
        let mut applied_index = 0;
        for attempt in 0..MAX_ATTEMPTS {
            if attempt > 0 {
                sleep(RETRY_INTERVAL).await;
            }
            let replicas = self.query_replicas(group).await?;
            let indexes = replicas.iter().filter_map(|(_, status)| status.applied_index);
            applied_index = indexes.fold(applied_index, u64::max);
            // The aggregator's copy is checked against its leader's checkpoint instead.
            if group == GroupId::Aggregator {
                return Ok(applied_index);
            }
            if let Some(index) = find_commit_bound(&replicas) {
                self.unconfirmed_groups.lock().remove(&group);
                return Ok(index.max(applied_index));
            }
        }
        self.unconfirmed_groups.lock().insert(group);
        Ok(applied_index)
    }

    /// Returns an empty base if the earlier backup lacks the group, or one of its files is damaged.
    async fn read_base(&self, node: NodeId, group: GroupId) -> BackupBase {
        let Some(directory) = &self.base_directory else { return BackupBase::default() };
        let path = get_group_path(directory, group);
        let identity = DirectoryIdentity { network: self.files.network, node };
        let base = self.endpoint.get_host().run_blocking(move || read_backup_base(&path, identity));
        base.await.unwrap_or_default()
    }

    /// Returns the replicas of `group` that have applied entries, which are at least one.
    async fn query_replicas(
        &self,
        group: GroupId,
    ) -> Result<Vec<(NodeId, ReplicaStatus)>, DeploymentError> {
        let query = async |replica| match self.operator.get_replica_status(replica).await {
            Ok(status) if status.applied_index.is_some() => Ok((replica, status)),
            Ok(status) => Err(format!("{replica}: {}", status.role)),
            Err(cause) => Err(format!("{replica}: {cause}")),
        };
        retry_until(Instant::now() + self.timeout, format!("a replica of {group}"), || async {
            let _slot = self.status_slots.acquire().await;
            let results = join_all(list_replicas(group).map(&query)).await;
            match results.iter().any(Result::is_ok) {
                true => Ok(results.into_iter().flatten().collect()),
                false => results.into_iter().collect(),
            }
        })
        .await
    }
}
