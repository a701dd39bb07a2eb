//! Fetches a chain's history through the SDK, into an [`Auditor`] or an export.

use std::io::{self, Write};
use std::sync::Arc;

use buttonwood_client::{ApiError, Client};
use buttonwood_protocol::{CertifiedEpoch, ChainId, Height, Registry};
use tokio::task::spawn_blocking;

use crate::{AuditError, Auditor, ChainOrigin, EpochFigures, ExportWriter};

#[derive(Debug, thiserror::Error)]
pub enum DownloadError {
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error(transparent)]
    Audit(#[from] AuditError),
    #[error("cannot write the export: {0}")]
    Io(#[from] io::Error),
}

/// A chain's epochs, up to the one that was the latest when the download began.
struct Download<'a> {
    client: &'a Client,
    chain: ChainId,
    /// The version of the origin, under which the epochs are verified.
    registry: Registry,
    fetched_height: Height,
    last_height: Height,
}

impl<'a> Download<'a> {
    async fn start(client: &'a Client, chain: ChainId) -> Result<(Self, ChainOrigin), ApiError> {
        let last_height = client.get_certificate(chain, None).await?.header.height;
        // Fetched after the certificate, so it covers every epoch.
        let network = client.get_network_info().await?;
        let origin = ChainOrigin {
            genesis: Arc::unwrap_or_clone(network.genesis),
            registry_entries: network.registry_entries,
            chain_genesis: client.get_chain_genesis(chain).await?,
        };
        let registry = origin.build_registry().expect("the client has verified the registry");
        Ok((Self { client, chain, registry, fetched_height: Height(0), last_height }, origin))
    }

    /// Returns no epochs after the last.
    async fn fetch_epochs(&mut self) -> Result<Vec<CertifiedEpoch>, ApiError> {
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
    // A witness's checkpoints ascend by sequence, so those of earlier keys come first.
    let sequences = witness.input.claims.iter().map(|claims| claims.checkpoint.checkpoint.sequence);
    let count = sequences.filter(|sequence| registry.is_checkpoint_key_retired(*sequence)).count();
    witness.retirement_proofs.truncate(count);
}

/// Audits `chain` up to its latest certified epoch. `observe_epoch` sees each verified epoch in order.
pub async fn audit_chain(
    client: &Client,
    chain: ChainId,
    mut observe_epoch: impl FnMut(&CertifiedEpoch, EpochFigures),
) -> Result<Auditor, DownloadError> {
    const NO_PANIC: &str = "the auditor does not panic";
    let (mut download, origin) = Download::start(client, chain).await?;
    let mut auditor = spawn_blocking(move || Auditor::new(&origin)).await.expect(NO_PANIC)?;
    let mut epochs = download.fetch_epochs().await?;
    while !epochs.is_empty() {
        let verification = spawn_blocking(move || {
            auditor.verify_epochs(&epochs).map(|figures| (auditor, epochs, figures))
        });
        let next_epochs = download.fetch_epochs().await;
        let (returned_auditor, verified, figures) = verification.await.expect(NO_PANIC)?;
        verified.iter().zip(figures).for_each(|(epoch, figures)| observe_epoch(epoch, figures));
        (auditor, epochs) = (returned_auditor, next_epochs?);
    }
    Ok(auditor)
}

/// Writes the export of `chain` up to its latest certified epoch, and returns that epoch's height.
pub async fn export_chain(
    client: &Client,
    chain: ChainId,
    output: impl Write,
) -> Result<Height, DownloadError> {
    let (mut download, origin) = Download::start(client, chain).await?;
    let mut writer = ExportWriter::new(output, &origin)?;
    while download.fetched_height < download.last_height {
        for epoch in download.fetch_epochs().await? {
            writer.write_epoch(&epoch)?;
        }
    }
    writer.finish()?;
    Ok(download.last_height)
}
