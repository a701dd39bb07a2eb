//! Fetches a chain's history through the SDK, into an [`Auditor`] or an export.

use std::io::{self, Write};
use std::sync::Arc;

use buttonwood_client::{ApiError, Client, ErrorCode};
use buttonwood_protocol::{CertifiedEpoch, ChainId, Height, Registry, RegistryVersion};
use tokio::task::spawn_blocking;

use crate::epoch_check::EpochChecker;
use crate::{AuditError, Auditor, ChainOrigin, EpochStatistics, ExportHeader, ExportWriter};

#[derive(Debug, thiserror::Error)]
pub enum DownloadError {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error(transparent)]
    Audit(#[from] AuditError),
    #[error("cannot write the export: {0}")]
    Io(#[from] io::Error),
}

/// Returns the height of the latest certified epoch of `chain`, also if it is paused or closed.
pub async fn fetch_certified_height(client: &Client, chain: ChainId) -> Result<Height, ApiError> {
    // The chain itself would wait for the certificate of an epoch that the aggregator refuses.
    if client.get_registry().get_chain(chain).is_some_and(|record| !record.is_active) {
        let mut chains = client.get_network_status().await?.chains.into_iter();
        if let Some(status) = chains.find(|status| status.header.chain == chain) {
            return Ok(status.header.height);
        }
    }
    Ok(client.get_certificate(chain, None).await?.header.height)
}

/// A range of a chain's epochs.
pub(crate) struct Download<'a> {
    client: &'a Client,
    chain: ChainId,
    /// The version of the origin, under which the epochs are verified.
    registry: Registry,
    pub fetched_height: Height,
    last_height: Height,
}

impl<'a> Download<'a> {
    /// The range starts after `base_height`. `last_height` must be certified, and defaults to the
    /// latest height that is.
    pub async fn start(
        client: &'a Client,
        chain: ChainId,
        base_height: Height,
        last_height: Option<Height>,
    ) -> Result<(Self, ExportHeader), ApiError> {
        Self::start_range(client, chain, base_height, last_height, true).await
    }

    async fn start_range(
        client: &'a Client,
        chain: ChainId,
        base_height: Height,
        last_height: Option<Height>,
        fetches_registry: bool,
    ) -> Result<(Self, ExportHeader), ApiError> {
        let last_height = match last_height {
            Some(height) => height,
            None => fetch_certified_height(client, chain).await?,
        };
        if last_height > Height(0) {
            client.get_certificate(chain, Some(last_height)).await?;
        }
        if base_height > last_height {
            let message = format!(
                "the range of chain {chain} starts at epoch {}, but ends at epoch {last_height}",
                base_height.next()
            );
            return Err(ApiError::new(ErrorCode::InvalidArgument, message));
        }
        let chain_genesis = client.get_chain_genesis(chain).await?;
        if fetches_registry {
            client.get_network_info().await?;
        }
        // A server's registry may be stale. The client's has verified the last certificate.
        let registry = Arc::unwrap_or_clone(client.get_registry());
        let origin = ChainOrigin {
            genesis: Arc::unwrap_or_clone(client.get_genesis()),
            registry_entries: registry.get_entries_after(RegistryVersion(0)).to_vec(),
            chain_genesis,
        };
        let download = Self { client, chain, registry, fetched_height: base_height, last_height };
        Ok((download, ExportHeader { base_height, last_height, origin }))
    }

    /// Writes the remaining epochs, and passes the last height of each page to `observe_height`.
    pub async fn write_epochs(
        &mut self,
        mut writer: ExportWriter<impl Write>,
        mut observe_height: impl FnMut(Height),
    ) -> Result<(), DownloadError> {
        while self.fetched_height < self.last_height {
            self.fetch_epochs().await?.iter().try_for_each(|epoch| writer.write_epoch(epoch))?;
            observe_height(self.fetched_height);
        }
        Ok(writer.finish().map(drop)?)
    }

    /// Returns no epochs after the last.
    pub async fn fetch_epochs(&mut self) -> Result<Vec<CertifiedEpoch>, ApiError> {
        let max_count = self.last_height.0 - self.fetched_height.0;
        let max_count = u32::try_from(max_count).unwrap_or(u32::MAX);
        if max_count == 0 {
            return Ok(Vec::new());
        }
        let from_height = self.fetched_height.next();
        let mut epochs = self.client.read_epochs(self.chain, from_height, max_count).await?;
        epochs.iter_mut().for_each(|epoch| remove_later_proofs(epoch, &self.registry));
        self.fetched_height.0 += epochs.len() as u64;
        Ok(epochs)
    }
}

/// Removes the retirement proofs of an aggregator key that is still current in `registry`. They
/// appear if the key is rotated during a download.
fn remove_later_proofs(epoch: &mut CertifiedEpoch, registry: &Registry) {
    let (inclusion, witness) = (&mut epoch.certificate.inclusion, &mut epoch.record.witness);
    if !registry.is_checkpoint_key_retired(inclusion.get_checkpoint().sequence) {
        inclusion.retirement_proof.clear();
    }
    // The server's registry has retired the keys of the lowest sequences, and each of those has a proof.
    let sequences =
        Vec::from_iter(witness.input.iterate_checkpoints().map(|it| it.checkpoint.sequence));
    let mut sorted = sequences.clone();
    sorted.sort_unstable();
    let first_unproven = sorted.get(witness.retirement_proofs.len());
    let mut proven = sequences.iter().filter(|it| first_unproven.is_none_or(|first| *it < first));
    witness
        .retirement_proofs
        .retain(|_| proven.next().is_some_and(|it| registry.is_checkpoint_key_retired(*it)));
}

/// Audits `chain` up to its latest certified epoch. `observe_epoch` sees each verified epoch in order.
pub async fn audit_chain(
    client: &Client,
    chain: ChainId,
    observe_epoch: impl FnMut(&CertifiedEpoch, EpochStatistics),
) -> Result<Auditor, DownloadError> {
    audit_download(Download::start(client, chain, Height(0), None).await?, observe_epoch).await
}

/// [`audit_chain`] for one of many chains, after one [`Client::get_network_info`] for all of them. That
/// response grows with the number of chains.
pub async fn audit_with_known_registry(
    client: &Client,
    chain: ChainId,
    observe_epoch: impl FnMut(&CertifiedEpoch, EpochStatistics),
) -> Result<Auditor, DownloadError> {
    let download = Download::start_range(client, chain, Height(0), None, false).await?;
    audit_download(download, observe_epoch).await
}

async fn audit_download(
    (mut download, header): (Download<'_>, ExportHeader),
    mut observe_epoch: impl FnMut(&CertifiedEpoch, EpochStatistics),
) -> Result<Auditor, DownloadError> {
    const NO_PANIC: &str = "the auditor does not panic";
    let registry = download.registry.clone();
    let auditor = spawn_blocking(move || Auditor::from_registry(&header.origin, registry));
    let mut auditor = auditor.await.expect(NO_PANIC)?;
    let checker = Arc::new(EpochChecker::new(auditor.checker.registry.clone()));
    // Three consecutive pages are replayed, checked and fetched at the same time.
    let (mut checked, mut checks) = (Vec::new(), Vec::new());
    let mut fetched = download.fetch_epochs().await;
    while !checked.is_empty() || fetched.as_ref().is_ok_and(|epochs| !epochs.is_empty()) {
        let replay = spawn_blocking(move || {
            auditor.replay_epochs(&checked, checks).map(|statistics| (auditor, checked, statistics))
        });
        let epochs = fetched.as_mut().map(std::mem::take).unwrap_or_default();
        let checker = checker.clone();
        let check = spawn_blocking(move || (checker.check_epochs(&epochs), epochs));
        if fetched.is_ok() {
            fetched = download.fetch_epochs().await;
        }
        let (verified, statistics);
        (auditor, verified, statistics) = replay.await.expect(NO_PANIC)?;
        verified
            .iter()
            .zip(statistics)
            .for_each(|(epoch, statistics)| observe_epoch(epoch, statistics));
        (checks, checked) = check.await.expect(NO_PANIC);
    }
    // A fault in an earlier page takes precedence over a failed download.
    fetched?;
    Ok(auditor)
}

/// Writes the export of `chain` up to its latest certified epoch, and returns that epoch's height.
pub async fn export_chain(
    client: &Client,
    chain: ChainId,
    output: impl Write,
) -> Result<Height, DownloadError> {
    let (mut download, header) = Download::start(client, chain, Height(0), None).await?;
    download.write_epochs(ExportWriter::new(output, &header)?, |_| {}).await?;
    Ok(header.last_height)
}
