//! Assembles a network's backup at the newest cut that backups, the log archive and surviving disks
//! hold together. It changes nothing but its output and renewed credentials, so it can be interrupted and repeated.
//!
//! Each chain's copies are replayed to learn their headers. The aggregator's log is then replayed, and
//! ended at the last checkpoint whose headers they hold: a longer one would halt a chain for good.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use buttonwood_aggregator::{CutChoice, list_cut_choices, read_cut};
use buttonwood_archiver::ChunkSink;
use buttonwood_chain::{HeldHeaders, ReplayedChain};
use buttonwood_protocol::{ChainId, Checkpoint, EpochHeader, GroupId, Hash, NodeId, Registry};
use buttonwood_replication::BackupEditor;
use buttonwood_runtime::Host;
use buttonwood_storage::{ColdSegment, DataDirectory};
use futures::{StreamExt, TryStreamExt, stream};

use super::NetworkBackupReport;
use super::cut_check::{check_cut_registry, check_cut_sequence};
use super::cut_selection::{MAX_EXTRA_LOSS_MS, list_useful_choices, select_cut};
use super::manifest::{BackupManifest, get_genesis_path, get_group_path};
use super::partial_directory::PartialDirectory;
use super::sources::{CopySet, GroupCopy, RecordedCut, RecoverySources, get_concurrency};
use crate::Deployment;
use crate::backup::{BackupError, BackupWriter, ObjectDirectory, TrialObjects, run_isolated};
use crate::error::IoContext;
use crate::files::{CHAIN_GENESIS, PUBLIC_MODE, replace_file};

pub struct AssemblyOptions {
    pub sources: RecoverySources,
    pub uses_archive: bool,
    /// An object of the archive for which the store answers with errors then counts as lost.
    pub skips_unreadable_objects: bool,
    /// They are not read, so they neither hold the cut back nor stall the replay.
    pub omitted_chains: Vec<ChainId>,
    /// Stops once the cut is chosen.
    pub is_dry_run: bool,
}

/// What a recovery to one cut would lose, compared with the newest checkpoint of any source.
pub struct CutOption {
    pub checkpoint: Checkpoint,
    /// That of the aggregator's copy.
    pub source: String,
    pub lost_ms: u64,
    /// `None` if damage hides the newest checkpoint.
    pub lost_exit_count: Option<u64>,
    /// They stay halted, unless their disks or other copies hold the cut.
    pub lacking_chains: Vec<ChainId>,
    pub is_chosen: bool,
}

pub struct AssemblyReport {
    /// Newest first. Each lacks fewer chains than the one before.
    pub options: Vec<CutOption>,
    /// `None` for a dry run, and if no option is chosen.
    pub backup: Option<NetworkBackupReport>,
    /// How many groups each source has given.
    pub source_counts: BTreeMap<String, usize>,
    pub problems: Vec<String>,
    /// The newest known checkpoint, if the chosen cut is older and something could not be used.
    pub missed_cut: Option<RecordedCut>,
}

struct ChainCopy {
    copy: GroupCopy,
    cold_segments: Vec<ColdSegment>,
    headers: Arc<HeldHeaders>,
}

struct Assembly<'a> {
    deployment: &'a Deployment,
    options: &'a AssemblyOptions,
    registry: Registry,
    copies: CopySet,
    /// The most recent first.
    chain_copies: BTreeMap<ChainId, Vec<ChainCopy>>,
    own_chains: BTreeSet<ChainId>,
    choices: Vec<CutChoice>,
    /// By index in `choices`.
    choice_copies: Vec<GroupCopy>,
}

impl Deployment {
    /// The directory gets its name once it is complete.
    pub async fn assemble_backup(
        &self,
        directory: &Path,
        options: &AssemblyOptions,
    ) -> Result<AssemblyReport, BackupError> {
        let partial = PartialDirectory::create(directory)?;
        self.renew_store_credentials()?;
        let mut assembly = Assembly {
            deployment: self,
            options,
            registry: self.read_registry()?,
            copies: CopySet::create(self.get_network_id(), partial.get_path())?,
            chain_copies: BTreeMap::new(),
            own_chains: self.list_nodes().into_iter().filter_map(NodeId::get_chain).collect(),
            choices: Vec::new(),
            choice_copies: Vec::new(),
        };
        let chosen_index = assembly.choose_cut().await?;
        let mut report = AssemblyReport {
            options: assembly.describe_choices(chosen_index),
            backup: None,
            source_counts: BTreeMap::new(),
            problems: Vec::new(),
            missed_cut: None,
        };
        if let Some(index) = chosen_index.filter(|_| !options.is_dry_run) {
            let written =
                assembly.write_backup(index, partial.get_path(), &mut report.source_counts);
            report.backup = Some(written.await?.build_report(BTreeMap::new()));
        }
        report.missed_cut = chosen_index.and_then(|index| assembly.find_missed_cut(index));
        if options.uses_archive && !assembly.copies.has_archived_cut() {
            assembly.copies.problems.push("the log archive records no cut".to_owned());
        }
        // Each base that was read names the same damaged objects.
        report.problems = Vec::from_iter(BTreeSet::from_iter(assembly.copies.problems.drain(..)));
        drop(assembly);
        if report.backup.is_some() {
            partial.commit()?;
        }
        Ok(report)
    }
}

impl Assembly<'_> {
    async fn choose_cut(&mut self) -> Result<Option<usize>, BackupError> {
        if self.options.uses_archive {
            self.copies
                .open_archive(self.deployment, self.options.skips_unreadable_objects)
                .await?;
        }
        let omitted_chains = &self.options.omitted_chains;
        let is_needed =
            |group| !matches!(group, GroupId::Chain(it) if omitted_chains.contains(&it));
        let mut copies = self.copies.read_sources(&self.options.sources, is_needed).await?;
        let groups = self.copies.list_archived_groups().into_iter().filter(|it| is_needed(*it));
        copies.extend(self.copies.read_next_bases(groups.collect()).await?);
        let (mut aggregator_copies, chain_copies): (Vec<_>, _) =
            copies.into_iter().partition(|copy| copy.group == GroupId::Aggregator);
        self.replay_chains(chain_copies).await?;
        while !aggregator_copies.is_empty() {
            for copy in aggregator_copies {
                self.replay_aggregator(copy).await?;
            }
            // A member's disks are its own affair, so no member holds the cut back. Nor does a retired chain.
            let chosen_index = select_cut(&self.choices, |chain| {
                !self.own_chains.contains(&chain)
                    || self.registry.is_chain_retired(chain)
                    || !self.chain_copies.contains_key(&chain)
            });
            let has_archived_choice =
                self.choice_copies.iter().zip(&self.choices).any(|(copy, it)| {
                    copy.is_archived()
                        && chosen_index.is_some_and(|index| {
                            it.checkpoint.time_ms <= self.choices[index].checkpoint.time_ms
                        })
                });
            if has_archived_choice {
                return Ok(chosen_index);
            }
            // An earlier base may reach a cut that is newer than the chosen one.
            aggregator_copies = self.copies.read_next_bases(vec![GroupId::Aggregator]).await?;
            if aggregator_copies.is_empty() {
                return Ok(chosen_index);
            }
        }
        Ok(None)
    }

    async fn replay_chains(&mut self, copies: Vec<GroupCopy>) -> Result<(), BackupError> {
        let replay = async |copy: GroupCopy| {
            let GroupId::Chain(chain) = copy.group else { unreachable!("the copy is of a chain") };
            let genesis = match self.deployment.read_chain_genesis(chain, &self.registry) {
                // This copy of the deployment may lack a member's admission.
                Err(error) if !self.own_chains.contains(&chain) => {
                    return Ok((chain, copy, Err(error.to_string())));
                }
                result => result?,
            };
            let inspect = async move |directory: &DataDirectory| {
                Ok(Arc::new(ReplayedChain::open(directory, &genesis).await?.headers))
            };
            self.copies.inspect_copy(&copy, inspect).await.map(|result| (chain, copy, result))
        };
        let replays = stream::iter(copies).map(replay).buffer_unordered(get_concurrency());
        for (chain, copy, result) in replays.try_collect::<Vec<_>>().await? {
            match result {
                Ok((cold_segments, headers)) => {
                    let copies = self.chain_copies.entry(chain).or_default();
                    copies.push(ChainCopy { copy, cold_segments, headers });
                    copies.sort_by_key(|it| (Reverse(it.headers.recency), it.copy.source.clone()));
                }
                Err(cause) => self.copies.report_problem(&copy, &cause),
            }
        }
        Ok(())
    }

    async fn replay_aggregator(&mut self, copy: GroupCopy) -> Result<(), BackupError> {
        let chain_count = self.chain_copies.keys().last().map_or(0, |chain| chain.0 + 1);
        let held_headers = Vec::from_iter((0..chain_count).map(|chain| {
            let copies = self.chain_copies.get(&ChainId(chain)).into_iter().flatten();
            Vec::from_iter(copies.map(|copy| copy.headers.clone()))
        }));
        let genesis = self.deployment.get_genesis().clone();
        let inspect = async move |directory: &DataDirectory| {
            list_cut_choices(directory, &genesis, |chain, height, hash| {
                let mut copies = held_headers.get(chain.0 as usize).into_iter().flatten();
                copies.any(|headers| headers.has_header(height, hash) != Some(false))
            })
            .await
        };
        match self.copies.inspect_copy(&copy, inspect).await? {
            Ok((_, choices)) => {
                for choice in choices {
                    if let Err(error) = check_cut_sequence(&self.registry, &choice.checkpoint) {
                        self.copies.report_problem(&copy, &error.to_string());
                        break;
                    }
                    self.choices.push(choice);
                    self.choice_copies.push(copy.clone());
                }
            }
            Err(cause) => self.copies.report_problem(&copy, &cause),
        }
        Ok(())
    }

    /// Returns the newest checkpoint that a source yields or has recorded.
    fn find_newest_cut(&self) -> Option<RecordedCut> {
        let yielded = list_useful_choices(&self.choices).first().map(|index| {
            let Checkpoint { sequence, time_ms, .. } = self.choices[*index].checkpoint;
            RecordedCut { sequence, time_ms, source: self.choice_copies[*index].source.clone() }
        });
        self.copies.recorded_cut.clone().into_iter().chain(yielded).max_by_key(|cut| cut.time_ms)
    }

    fn find_missed_cut(&self, chosen_index: usize) -> Option<RecordedCut> {
        let max_time_ms = self.choices[chosen_index].checkpoint.time_ms + MAX_EXTRA_LOSS_MS;
        let is_newer = |cut: &RecordedCut| cut.time_ms > max_time_ms;
        let has_skipped_data = !self.copies.problems.is_empty()
            || self.choices.iter().all(|choice| choice.checkpoint.time_ms <= max_time_ms);
        self.find_newest_cut().filter(|cut| has_skipped_data && is_newer(cut))
    }

    fn describe_choices(&self, chosen_index: Option<usize>) -> Vec<CutOption> {
        let mut indexes = list_useful_choices(&self.choices);
        let Some(newest) = indexes.first().map(|index| &self.choices[*index]) else {
            return Vec::new();
        };
        let newest_time_ms = self.find_newest_cut().map_or(0, |cut| cut.time_ms);
        indexes.extend(chosen_index.filter(|index| !indexes.contains(index)));
        Vec::from_iter(indexes.into_iter().map(|index| {
            let CutChoice { checkpoint, position_sum, lacking_chains, .. } = &self.choices[index];
            CutOption {
                checkpoint: *checkpoint,
                source: self.choice_copies[index].source.clone(),
                lost_ms: newest_time_ms.saturating_sub(checkpoint.time_ms),
                lost_exit_count: (newest.checkpoint.time_ms == newest_time_ms)
                    .then(|| newest.position_sum.saturating_sub(*position_sum) as u64),
                lacking_chains: lacking_chains.clone(),
                is_chosen: Some(index) == chosen_index,
            }
        }))
    }

    async fn write_backup(
        &mut self,
        choice_index: usize,
        directory: &Path,
        source_counts: &mut BTreeMap<String, usize>,
    ) -> Result<BackupManifest, BackupError> {
        let (choice, source) =
            (self.choices[choice_index].clone(), &self.choice_copies[choice_index]);
        let editor = BackupEditor::with_max_index(choice.log_index);
        let aggregator_hash = self.write_file(source, editor, directory).await?;
        *source_counts.entry(source.source.clone()).or_default() += 1;
        let copy = GroupCopy { path: get_group_path(directory, source.group), ..source.clone() };
        let genesis = self.deployment.get_genesis().clone();
        let inspect = async move |directory: &DataDirectory| read_cut(directory, &genesis).await;
        let inspected = self.copies.inspect_copy(&copy, inspect).await?;
        let (cold_segments, cut) = inspected.map_err(BackupError::Invalid)?;
        if cut.checkpoint != choice.checkpoint {
            return Err(BackupError::Invalid(
                "the aggregator's copy does not end at the cut".to_owned(),
            ));
        }
        check_cut_registry(self.deployment, &cut.registry)?;
        self.add_objects(GroupId::Aggregator, &cold_segments, directory).await?;

        let mut manifest = BackupManifest {
            genesis: self.deployment.get_genesis().clone(),
            cut: cut.checkpoint,
            file_hashes: BTreeMap::from([(GroupId::Aggregator, aggregator_hash)]),
            failures: BTreeMap::new(),
            reused_bytes: 0,
        };
        let mut headers = Vec::from_iter(cut.chains.into_iter().map(|chain| chain.header));
        while !headers.is_empty() {
            let writes = stream::iter(headers.drain(..)).map(async |header| {
                self.write_chain(&header, directory).await.map(|result| (header, result))
            });
            let results =
                writes.buffer_unordered(get_concurrency()).try_collect::<Vec<_>>().await?;
            let mut retried_headers = BTreeMap::new();
            for (header, result) in results {
                let (chain, group) = (header.chain, GroupId::Chain(header.chain));
                match result {
                    Ok((source, hash)) => {
                        *source_counts.entry(source).or_default() += 1;
                        manifest.file_hashes.insert(group, hash);
                        manifest.failures.remove(&chain);
                    }
                    Err(cause) => {
                        if !choice.lacking_chains.contains(&chain) {
                            retried_headers.insert(group, header);
                        }
                        let is_retired = [&self.registry, &cut.registry]
                            .iter()
                            .any(|it| it.is_chain_retired(chain));
                        if self.own_chains.contains(&chain) && !is_retired {
                            manifest.failures.insert(chain, cause);
                        }
                    }
                }
            }
            // A base from long after the cut cannot be rewound without its objects.
            let copies =
                self.copies.read_next_bases(retried_headers.keys().copied().collect()).await?;
            headers.extend(copies.iter().filter_map(|copy| retried_headers.remove(&copy.group)));
            self.replay_chains(copies).await?;
        }
        manifest.write(directory)?;
        Ok(manifest)
    }

    /// Writes the most recent copy that yields `header`, and returns its source and its file's hash.
    async fn write_chain(
        &self,
        header: &EpochHeader,
        directory: &Path,
    ) -> Result<Result<(String, Hash), String>, BackupError> {
        let (chain, hash) = (header.chain, header.compute_hash());
        let mut cause = format!("no source holds its header at height {}", header.height);
        for ChainCopy { copy, cold_segments, headers } in
            self.chain_copies.get(&chain).into_iter().flatten()
        {
            let has_header = headers.has_header(header.height, &hash);
            if has_header == Some(false) {
                continue;
            }
            let genesis = Arc::new(self.deployment.read_chain_genesis(chain, &self.registry)?);
            if has_header.is_none() {
                let objects = self.open_trial_objects(chain)?;
                let check =
                    self.copies.check_header(copy, objects, genesis.clone(), header.clone());
                if let Err(error) = check.await? {
                    cause = format!("its copy from {}: {error}", copy.source);
                    continue;
                }
            }
            let bytes = CHAIN_GENESIS.encode(self.deployment.get_network_id(), &*genesis);
            replace_file(&get_genesis_path(directory, chain), &bytes, PUBLIC_MODE)?;
            self.add_objects(copy.group, cold_segments, directory).await?;
            let file_hash = self.write_file(copy, BackupEditor::default(), directory).await?;
            return Ok(Ok((copy.source.clone(), file_hash)));
        }
        Ok(Err(cause))
    }

    /// A recovery without the archive does not read the store, which may be lost.
    fn open_trial_objects(&self, chain: ChainId) -> Result<TrialObjects, BackupError> {
        let group = GroupId::Chain(chain);
        let has_store = self.options.uses_archive && self.own_chains.contains(&chain);
        let node =
            has_store.then(|| self.deployment.load_node(NodeId::Replica { group, index: 0 }));
        let host = node.transpose()?.map(|node| node.attach_object_store(Host::real()));
        let store = host.and_then(|host| host.get_object_store().cloned());
        Ok(TrialObjects::new(self.options.sources.list_object_directories(group)?, store))
    }

    async fn write_file(
        &self,
        copy: &GroupCopy,
        mut editor: BackupEditor,
        directory: &Path,
    ) -> Result<Hash, BackupError> {
        let (source, identity) = (copy.path.clone(), self.copies.get_identity(copy.group));
        let path = get_group_path(directory, copy.group);
        run_isolated(async move || {
            let mut writer = BackupWriter::create(&path, identity)?;
            writer.copy_backup(&source, identity, &mut editor)?;
            let end = editor.finish().map_err(BackupError::Invalid)?;
            writer.write_chunk(end).with_path("write", &path)?;
            writer.persist(&path)
        })
        .await
    }

    /// Takes the group's objects from the backups that have them. The others stay in the store.
    async fn add_objects(
        &self,
        group: GroupId,
        segments: &[ColdSegment],
        directory: &Path,
    ) -> Result<(), BackupError> {
        let sources = self.options.sources.list_object_directories(group)?;
        ObjectDirectory::new(&get_group_path(directory, group), group)
            .link_available_objects(segments, &sources)
            .await
    }
}
