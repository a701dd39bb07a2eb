//! Reads of certified history, which never changes: claim proofs, epochs and the genesis.
//! A certificate's retirement proof depends on the registry, so its reads confirm that.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_merkle::log::{compute_subtree_hash, list_proof_subtrees};
use buttonwood_messages::chain::{
    ClaimProof, GenesisChunk, GetClaimProof, GetGenesisChunk, ReadEpochs, ReadTransfers,
};
use buttonwood_messages::{ApiError, ErrorCode, check_length};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{
    Certificate, CertifiedEpoch, EpochTransfers, ExitTreeProof, Hash, Height, Position,
    measure_encoding,
};
use futures::TryStreamExt;
use futures::stream::FuturesOrdered;

use super::Call;
use super::reads::check_nonzero_height;
use crate::state::{ChainSnapshot, EpochReader, report_read_failure, tables};

/// A page of epochs ends once it has this many, or this many bytes.
const MAX_PAGE_EPOCHS: usize = 256;
const MAX_PAGE_BYTES: usize = 2 << 20;
/// For a subscriber that is new or reads slowly: about what a gateway sends it in one message.
const MAX_FIRST_PAGE_BYTES: usize = 512 << 10;
/// A later page of transfers is longer if this many of its largest epoch would fill it. Otherwise a subscriber that
/// has fallen behind a busy chain would never catch up.
const LARGE_PAGE_EPOCHS: usize = 8;
const MAX_LARGE_PAGE_BYTES: usize = 8 << 20;
/// What a transfer and an epoch add to a page, at most.
const TRANSFER_BYTES: usize = 128;
const EPOCH_BYTES: usize = 1 << 10;
/// Reading an epoch's transfers may take its whole witness, so they count as at least this fraction of it.
const WITNESS_BYTES_DIVISOR: usize = 8;
/// A busy chain seals an epoch in the time that one read waits for its state and for a thread. So a subscriber
/// catches up only if this many reads share those waits.
const MAX_CONCURRENT_EPOCH_READS: usize = 16;
/// A page also ends at this many retirement proofs, because each may take a call to the aggregator.
pub(super) const MAX_PAGE_RETIREMENT_PROOFS: usize = 32;
/// Longer than a slot of the fixed cadence, and shorter than the call's timeout.
const LONG_POLL_TIMEOUT: Duration = Duration::from_secs(12);
const GENESIS_CHUNK_COST: Duration = Duration::from_millis(4);

impl Call<'_> {
    pub(super) async fn get_claim_proof(
        &self,
        request: GetClaimProof,
    ) -> Result<ClaimProof, ApiError> {
        let GetClaimProof { position, max_exit_count, exit_root_height } = request;
        check_length("exits", max_exit_count as usize, MAX_BUNDLE_EXITS)?;
        self.confirm_registry().await?;
        let height = match self.find_exit_height(position).await? {
            Some(height) => height,
            None => {
                self.read_committed_height().await?;
                self.find_exit_height(position).await?.ok_or_else(|| {
                    let message = format!("the chain has no exit at position {position} yet");
                    ApiError::new(ErrorCode::NotCertified, message)
                })?
            }
        };
        let max_count = max_exit_count.max(1) as usize;
        let build_bundle = move |epoch: &dyn EpochReader, certificate: Arc<Certificate>| {
            let first_position = certificate.header.first_position;
            if position < first_position {
                let message =
                    format!("position {position} is below the chain's first, {first_position}");
                return Err(ApiError::new(ErrorCode::NotFound, message));
            }
            epoch.build_claim_bundle(position, max_count, &certificate)
        };
        let item_count = 2 + max_count / 16;
        let bundle =
            self.epochs.read_certified(self.client, height, item_count, build_bundle).await?;
        let exit_tree_proof = match exit_root_height {
            Some(root_height) => Some(self.prove_epoch(height, root_height).await?),
            None => None,
        };
        Ok(ClaimProof { bundle, exit_tree_proof })
    }

    pub(super) async fn find_exit_height(
        &self,
        position: Position,
    ) -> Result<Option<Height>, ApiError> {
        let find_height =
            move |state: &Arc<ChainSnapshot>| tables::find_exit_height(&state.view, position);
        self.epochs.read_snapshot(self.client, 1, find_height).await
    }

    /// Proves the exits of the epoch at `height` under the `exit_root` at `root_height`.
    async fn prove_epoch(
        &self,
        height: Height,
        root_height: Height,
    ) -> Result<ExitTreeProof, ApiError> {
        let subtrees = list_proof_subtrees(root_height.0, &[height.0 - 1]).map_err(|_| {
            let message =
                format!("exit_root_height {root_height} is below the exit's height {height}");
            ApiError::new(ErrorCode::InvalidArgument, message)
        })?;
        self.check_height(root_height).await?;
        let certificate = self.epochs.load_certificate(self.client, root_height).await?;
        let mut proof = Vec::with_capacity(subtrees.len());
        for subtree in subtrees {
            // A subtree consists of one perfect subtree for each bit of its size.
            let (mut hashes, mut end) = (vec![Hash::default(); u64::BITS as usize], subtree.end);
            while end > subtree.start {
                let level = (end - subtree.start).trailing_zeros() as usize;
                hashes[level] = self.epochs.load_subtree(self.client, Height(end), level).await?;
                end -= 1 << level;
            }
            proof.push(compute_subtree_hash(subtree, &mut |level, _| hashes[level as usize]));
        }
        Ok(ExitTreeProof { certificate: Certificate::clone(&certificate), proof })
    }

    pub(super) async fn read_epochs(
        &self,
        request: ReadEpochs,
    ) -> Result<Vec<CertifiedEpoch>, ApiError> {
        self.confirm_registry().await?;
        self.check_height(request.from_height).await?;
        self.epochs.wait_until_certified(request.from_height).await;
        let (mut epochs, mut byte_count) = (Vec::new(), 0);
        let (mut proof_count, mut records) = (0, Vec::new().into_iter());
        let _guard = self.epochs.acquire_page_permit(self.client, request.from_height).await?;
        for height in
            self.list_page_heights(request.from_height).take(request.max_count.max(1) as usize)
        {
            if records.len() == 0 {
                records = self.epochs.read_records(self.client, height).await?.into_iter();
            }
            let CertifiedEpoch { certificate, mut record } = records.next().expect("one was read");
            let certificate =
                self.epochs.complete_certificate(self.client, certificate.into()).await?;
            byte_count += measure_encoding(&record);
            // A reader that accepts the certificate knows every key rotation up to its version.
            let chain = &self.sequencer.chain;
            let version = certificate.inclusion.get_checkpoint().registry_version;
            let registry =
                chain.context.registry.fetch_version(version).await.ok_or_else(|| {
                    let message =
                        format!("cannot fetch registry version {version} from the aggregator");
                    ApiError::new(ErrorCode::Unavailable, message)
                })?;
            chain.complete_witness(self.client, &mut record.witness, &registry).await?;
            proof_count += record.witness.retirement_proofs.len()
                + usize::from(!certificate.inclusion.retirement_proof.is_empty());
            epochs.push(CertifiedEpoch { certificate: Certificate::clone(&certificate), record });
            if byte_count >= MAX_PAGE_BYTES || proof_count >= MAX_PAGE_RETIREMENT_PROOFS {
                break;
            }
        }
        Ok(epochs)
    }

    pub(super) async fn read_transfers(
        &self,
        request: ReadTransfers,
        is_continuation: bool,
    ) -> Result<Vec<EpochTransfers>, ApiError> {
        check_nonzero_height(request.from_height)?;
        // A subscriber that keeps up waits for a new epoch, whose certificate is requested after this call.
        if request.from_height <= self.sequencer.certification.borrow().get_committed_height() {
            self.confirm_registry().await?;
        }
        let certified = self.epochs.wait_until_certified(request.from_height);
        let _ = tokio::time::timeout(LONG_POLL_TIMEOUT, certified).await;
        let _guard = self.epochs.acquire_old_page_permit(self.client, request.from_height).await?;
        let read_epoch = |height| self.epochs.list_transfers(self.client, height, request.kind);
        let mut heights = self.list_page_heights(request.from_height);
        let (mut epochs, mut byte_count, mut proof_count) = (Vec::new(), 0, 0);
        let mut is_large = false;
        let mut reads = FuturesOrdered::from_iter(heights.next().map(read_epoch));
        while let Some(epoch) = reads.try_next().await? {
            let witness_bytes = epoch.witness_bytes as usize;
            let epoch_bytes = (EPOCH_BYTES + TRANSFER_BYTES * epoch.transfers.len())
                .clamp(witness_bytes / WITNESS_BYTES_DIVISOR, witness_bytes)
                .max(1);
            proof_count += usize::from(!epoch.certificate.inclusion.retirement_proof.is_empty());
            byte_count += epoch_bytes;
            epochs.push(epoch);
            is_large |= epoch_bytes > MAX_PAGE_BYTES / LARGE_PAGE_EPOCHS;
            let max_bytes = match (is_continuation, is_large) {
                (false, _) => MAX_FIRST_PAGE_BYTES,
                (true, false) => MAX_PAGE_BYTES,
                (true, true) => MAX_LARGE_PAGE_BYTES,
            };
            if byte_count >= max_bytes || proof_count >= MAX_PAGE_RETIREMENT_PROOFS {
                break;
            }
            let read_count =
                (max_bytes - byte_count).div_ceil(epoch_bytes).min(MAX_CONCURRENT_EPOCH_READS);
            let new_count = read_count.saturating_sub(reads.len());
            reads.extend(heights.by_ref().take(new_count).map(read_epoch));
        }
        Ok(epochs)
    }

    /// Lists the certified heights from `from_height` that one page may hold.
    fn list_page_heights(&self, from_height: Height) -> impl Iterator<Item = Height> + use<> {
        (from_height.0..=self.epochs.get_certified_height().0).map(Height).take(MAX_PAGE_EPOCHS)
    }

    pub(super) async fn get_genesis_chunk(
        &self,
        GetGenesisChunk { index }: GetGenesisChunk,
    ) -> Result<GenesisChunk, ApiError> {
        let located = self.epochs.read_snapshot(self.client, 1, move |state| {
            let chunks = &state.genesis_chunks;
            Ok((chunks.len() as u32, chunks.get(index as usize).copied(), state.view.get_archive()))
        });
        let (chunk_count, location, archive) = located.await?;
        let location = location.ok_or_else(|| {
            let message = format!("chunk index {index} is not below the chunk count {chunk_count}");
            ApiError::new(ErrorCode::NotFound, message)
        })?;
        let reader = archive.clone();
        let read = move || reader.try_read_record(location).map_err(report_read_failure);
        let bytes =
            self.epochs.read_archive(self.client, GENESIS_CHUNK_COST, archive, read).await?;
        Ok(GenesisChunk { chunk_count, bytes: bytes.into() })
    }
}
