//! [`SavedAudit`]: the audit of one chain with its state on disk, in bounded memory.

use std::io::Read;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use buttonwood_client::NetworkStatus;
use buttonwood_protocol::{
    CertifiedEpoch, ChainId, GroupId, Height, NetworkId, NodeId, Registry, RegistryEntry,
    RegistryVersion,
};
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity, StorageError, Store, StoreSettings};
use rayon::prelude::*;

use crate::auditor::{build_registry, hash_epoch};
use crate::epoch_check::EpochChecker;
use crate::known_rotations::find_rotation_after;
use crate::summary::find_registry_fork;
use crate::{
    AuditError, AuditSummary, Auditor, ChainOrigin, EpochFault, ExportError, ExportHeader,
    ExportReader, Holdings, KnownRotations, tables,
};

const DIRECTORY_PREFIX: &str = "chain-";
/// No replica has this index, so an audit state and a replica refuse each other's directory.
const AUDITOR_INDEX: u8 = u8::MAX;
/// The state is saved at this interval, or earlier at one of the two limits.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
const MAX_UNSAVED_CHANGES: usize = 500_000;
const MAX_UNSAVED_RECORD_BYTES: usize = 64 << 20;

/// Each save is atomic, and is of the state after a verified epoch.
pub struct SavedAudit {
    auditor: Auditor,
    state_directory: PathBuf,
    known_rotations: KnownRotations,
    /// The latest version under which the last header's certificate was verified. That header
    /// commits to all earlier ones.
    header_registry_version: RegistryVersion,
    flush: Option<JoinHandle<Result<(), StorageError>>>,
    last_save_time: Instant,
    has_unsaved_changes: bool,
}

/// Returns the chains that have a directory in `state_directory`, in id order.
pub fn list_saved_chains(state_directory: &Path) -> io::Result<Vec<ChainId>> {
    let mut chains = Vec::new();
    for entry in fs::read_dir(state_directory)? {
        let name = entry?.file_name();
        let id = name.to_str().and_then(|name| name.strip_prefix(DIRECTORY_PREFIX)?.parse().ok());
        chains.extend(id.map(ChainId));
    }
    chains.sort_unstable();
    chains.dedup();
    Ok(chains)
}

impl SavedAudit {
    /// Locks and opens the state of `chain` in `state_directory`. If none is saved, it starts one from
    /// `origin`, or returns `None` without that. `cache_bytes` bounds the cache of disk blocks.
    pub fn open(
        state_directory: &Path,
        (network, chain): (NetworkId, ChainId),
        origin: Option<&ChainOrigin>,
        cache_bytes: u64,
    ) -> Result<Option<Self>, AuditError> {
        origin.map_or(Ok(()), |origin| origin.check_network(network))?;
        let node = NodeId::Replica { group: GroupId::Chain(chain), index: AUDITOR_INDEX };
        let path = state_directory.join(format!("{DIRECTORY_PREFIX}{chain}"));
        let directory =
            DataDirectory::open(&Host::real(), path, DirectoryIdentity { network, node })?;
        let settings = StoreSettings { block_cache_bytes: cache_bytes, ..Default::default() };
        let store = Store::open_with_settings(&directory, settings)?;
        let saved = tables::get_summary(&store)?;
        let has_unsaved_changes = saved.is_none();
        let mut auditor = match (saved, origin) {
            (Some((summary, holdings)), _) => Auditor::restore(summary, holdings)?,
            (None, Some(origin)) => Auditor::new(origin)?,
            (None, None) => return Ok(None),
        };
        let found = (auditor.checker.registry.get_network(), auditor.ledger.chain);
        if found != (network, chain) {
            let cause = format!("chain-{chain} holds chain {} of network {}", found.1, found.0);
            return Err(AuditError::CorruptState(cause));
        }
        let header_registry_version = tables::get_header_registry_version(&store)?;
        auditor.ledger.state.store = Some(store);
        let entries = auditor.summary.registry_entries.clone();
        let mut audit = Self {
            state_directory: state_directory.to_owned(),
            known_rotations: KnownRotations::load(state_directory, &auditor.summary.genesis)?,
            auditor,
            header_registry_version,
            flush: None,
            last_save_time: Instant::now(),
            has_unsaved_changes,
        };
        audit.record_rotations(&entries).map(|()| Some(audit))
    }

    /// Makes the audit refuse what the rotations of exports that it has yet to read rule out.
    pub fn add_rotations(&mut self, rotations: &KnownRotations) -> Result<(), AuditError> {
        self.record_rotations(rotations.get_entries())
    }

    /// [`Self::add_rotations`] for a registry's `entries`, from version 1 on.
    pub fn record_rotations(&mut self, entries: &[RegistryEntry]) -> Result<(), AuditError> {
        let genesis = &self.auditor.summary.genesis;
        match self.known_rotations.add_entries(genesis, entries)? {
            true => self.known_rotations.save(&self.state_directory, genesis),
            false => Ok(()),
        }
    }

    /// Returns a rotation, known or in `registry`, that retires the key under which the last epoch
    /// was verified. That key's holder may have forged the epochs, until an export with the rotation
    /// repeats or extends the last one.
    pub fn find_unverified_rotation(&self, registry: &Registry) -> Option<RegistryVersion> {
        let lists =
            [self.known_rotations.get_entries(), registry.get_entries_after(RegistryVersion(0))];
        let rotation = lists
            .into_iter()
            .find_map(|entries| find_rotation_after(entries, self.header_registry_version));
        rotation.filter(|_| self.get_summary().header.height > Height(0))
    }

    /// If the verified `status` has the last audited header, records that. Its checkpoint then
    /// proves that header without any replica of the chain. The caller then calls [`Self::save`].
    pub fn confirm_header(&mut self, status: &NetworkStatus) {
        let (header, version) =
            (&self.auditor.summary.header, status.checkpoint.checkpoint.registry_version);
        if status.chains.iter().any(|chain| chain.header == *header) {
            let store =
                self.auditor.ledger.state.store.as_mut().expect("a saved audit has a store");
            tables::put_latest_header_version(store, header.height, version);
            self.header_registry_version = version.max(self.header_registry_version);
            self.has_unsaved_changes = true;
        }
    }

    /// Returns whether [`Self::confirm_header`] has confirmed the last header since `registry` closed
    /// the chain.
    pub fn has_final_header(&self, registry: &Registry) -> Result<bool, AuditError> {
        let header = &self.get_summary().header;
        let Some((height, version)) = tables::get_latest_header_version(self.get_store())? else {
            return Ok(false);
        };
        Ok(height == header.height && registry.is_chain_closed_since(header.chain, version))
    }

    /// Verifies the export's epochs above the audited height, and that the others are the audited
    /// ones. After each batch `observe_height` gets the last height, and may stop the audit there.
    /// The caller then calls [`Self::save`], also after an error.
    pub fn verify_export(
        &mut self,
        mut reader: ExportReader<impl Read + Send>,
        header: ExportHeader,
        mut observe_height: impl FnMut(Height) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, ExportError> {
        let mut checker = EpochChecker::new(self.adopt_registry(&header)?);
        let version = checker.registry.get_version();
        checker.retiring_registry =
            self.known_rotations.build_retiring_registry(&header.origin.genesis, version)?;
        let checker = &checker;
        let (mut height, audited_height) = (header.base_height, self.get_summary().header.height);
        drop(header);
        // The replay is sequential, so the next batch is read and checked beside it.
        let (sender, batches) = mpsc::sync_channel(0);
        let mut audited_count = audited_height.0 - height.0;
        let mut read_batch = move || -> Result<_, ExportError> {
            let Some(mut audited) = reader.read_epochs()? else { return Ok(None) };
            let new = audited.split_off(audited_count.min(audited.len() as u64) as usize);
            audited_count -= audited.len() as u64;
            Ok(Some((audited, checker.check_epochs(&new), new)))
        };
        thread::scope(|scope| {
            scope.spawn(move || {
                while let Some(batch) = read_batch().transpose() {
                    let is_last = batch.is_err();
                    if sender.send(batch).is_err() || is_last {
                        break;
                    }
                }
            });
            for batch in batches {
                let (audited, checks, new) = batch?;
                let failure = audited.par_iter().enumerate().find_map_first(|(index, epoch)| {
                    self.compare_epoch(Height(height.0 + 1 + index as u64), epoch, checker).err()
                });
                failure.map_or(Ok(()), Err)?;
                if let Some(epoch) = audited.last()
                    && height.0 + audited.len() as u64 == audited_height.0
                    && version > self.header_registry_version
                {
                    let checked = checker.check_epoch(epoch);
                    checked.map_err(|fault| self.auditor.locate_fault(audited_height, fault))?;
                    (self.header_registry_version, self.has_unsaved_changes) = (version, true);
                }
                if !new.is_empty() {
                    (self.header_registry_version, self.has_unsaved_changes) = (version, true);
                }
                self.auditor.replay_epochs(&new, checks)?;
                height.0 += (audited.len() + new.len()) as u64;
                if self.is_save_due() {
                    self.start_save()?;
                }
                if observe_height(height).is_break() {
                    return Ok(ControlFlow::Break(()));
                }
            }
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Checks that an export continues this audit, and returns the registry of its epochs.
    fn adopt_registry(&mut self, header: &ExportHeader) -> Result<Registry, AuditError> {
        let (origin, auditor) = (&header.origin, &mut self.auditor);
        origin.check_network(auditor.checker.registry.get_network())?;
        let (expected, found) = (auditor.ledger.chain, origin.chain_genesis.chain);
        if found != expected {
            return Err(AuditError::WrongChain { expected, found });
        }
        header.check_start(auditor.summary.header.height)?;
        let (registry, _) = origin.verify()?;
        let (known, entries) = (&mut auditor.summary.registry_entries, &origin.registry_entries);
        if let Some(version) = find_registry_fork(known, entries) {
            return Err(AuditError::RegistryFork(version));
        }
        // Under an earlier registry, the holder of a retired key could forge the new epochs.
        if let Some(version) = find_rotation_after(known, registry.get_version())
            && header.last_height > auditor.summary.header.height
        {
            return Err(AuditError::RetiredKey(version));
        }
        self.has_unsaved_changes |= entries.len() > known.len();
        known.extend(entries.iter().skip(known.len()).cloned());
        self.record_rotations(entries).map(|()| registry)
    }

    /// A key rotation adds retirement proofs to an epoch, so other bytes are verified again.
    fn compare_epoch(
        &self,
        height: Height,
        epoch: &CertifiedEpoch,
        checker: &EpochChecker,
    ) -> Result<(), AuditError> {
        let (audited, header) =
            (tables::get_epoch_hashes(self.get_store(), height)?, &epoch.certificate.header);
        if hash_epoch(epoch) == audited.content_hash {
            return Ok(());
        }
        let fault = match checker.check_epoch(epoch) {
            Err(fault) => fault,
            Ok(_) if header.compute_hash() == audited.header_hash => return Ok(()),
            Ok(_) if (header.chain, header.height) == (self.auditor.ledger.chain, height) => {
                EpochFault::Fork
            }
            Ok(_) => EpochFault::NotLinked { chain: header.chain, height: header.height },
        };
        Err(self.auditor.locate_fault(height, fault))
    }

    fn is_save_due(&self) -> bool {
        self.last_save_time.elapsed() >= SAVE_INTERVAL
            || self.auditor.ledger.state.count_changes() >= MAX_UNSAVED_CHANGES
            || self.get_store().get_unflushed_bytes() >= MAX_UNSAVED_RECORD_BYTES
    }

    /// Does nothing after a failed epoch, which may be partly replayed.
    fn start_save(&mut self) -> Result<(), AuditError> {
        self.wait_for_flush()?;
        if self.auditor.failure.is_some() || !std::mem::take(&mut self.has_unsaved_changes) {
            return Ok(());
        }
        let wallets = &mut self.auditor.ledger.state;
        wallets.write_changes();
        let store = wallets.store.as_mut().expect("a saved audit has a store");
        tables::put_summary(store, &self.auditor.summary, &wallets.holdings);
        tables::put_header_registry_version(store, self.header_registry_version);
        let job = store.freeze();
        self.flush = Some(thread::spawn(move || job.try_run().map(drop)));
        self.last_save_time = Instant::now();
        Ok(())
    }

    fn wait_for_flush(&mut self) -> Result<(), AuditError> {
        let Some(flush) = self.flush.take() else { return Ok(()) };
        let result = flush.join().expect("a flush does not panic").map_err(AuditError::from);
        result.inspect_err(|error| self.auditor.failure = Some(error.clone()))
    }

    /// Makes the verified epochs durable, and frees the cached balances. After a failed epoch the
    /// state stays at the previous save.
    pub fn save(&mut self) -> Result<(), AuditError> {
        self.start_save()?;
        let wallets = &mut self.auditor.ledger.state;
        (wallets.balances, wallets.new_transfer_ids) = Default::default();
        self.wait_for_flush()
    }

    /// Saves, and returns the error of a failed epoch, if there was one.
    pub(crate) fn save_verified(&mut self) -> Result<(), AuditError> {
        self.save()?;
        self.auditor.failure.clone().map_or(Ok(()), Err)
    }

    pub fn get_summary(&self) -> &AuditSummary {
        &self.auditor.summary
    }

    pub fn get_holdings(&self) -> &Holdings {
        self.auditor.get_holdings()
    }

    /// Returns the latest version that any export had.
    pub fn build_registry(&self) -> Result<Registry, AuditError> {
        build_registry(&self.get_summary().genesis, &self.get_summary().registry_entries)
    }

    pub(crate) fn get_store(&self) -> &Store {
        self.auditor.ledger.state.store.as_ref().expect("a saved audit has a store")
    }
}

impl Drop for SavedAudit {
    /// The directory stays locked, and is written to, until the flush ends.
    fn drop(&mut self) {
        self.wait_for_flush().ok();
    }
}
