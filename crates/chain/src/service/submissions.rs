//! Operations and claims: queue them, wait for the certificate, and build the receipts.

use std::sync::Arc;

use buttonwood_messages::chain::{
    MAX_BATCH_OPERATIONS, MAX_BATCH_OUTPUTS, SubmitClaim, SubmitOperations,
};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{
    Certificate, ClaimReceipt, Height, OperationReceipt, Registry, SignedOperation,
};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{Call, check_count};
use crate::sequencer::{ClaimJob, ClaimOrigin, Job, OperationJob, lock};
use crate::state::{Epoch, tables};

type CertifiedEpoch = (Arc<Epoch>, Arc<Certificate>);

fn report_dropped_job(_: oneshot::error::RecvError) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, "the sequencer stopped before it decided the request")
}

impl Call<'_> {
    pub(super) async fn submit_operations(
        &self,
        SubmitOperations { operations }: SubmitOperations,
    ) -> Result<Vec<Result<OperationReceipt, ApiError>>, ApiError> {
        check_count("operations", operations.len(), MAX_BATCH_OPERATIONS)?;
        let output_count =
            operations.iter().map(|signed| signed.operation.get_outputs().len()).sum();
        check_count("outputs", output_count, MAX_BATCH_OUTPUTS)?;
        let registry = self.get_registry_for(&operations).await?;
        let (chain, chain_count) = (self.sequencer.chain.id, registry.get_chain_count());
        let identities = Vec::from_iter(operations.iter().map(|signed| {
            (signed.signer, signed.operation.transfer_id, signed.compute_content_hash())
        }));
        let validated = operations.into_iter().map(|signed| {
            signed.operation.validate(chain, chain_count)?;
            Ok(signed)
        });
        let (job, decisions) = OperationJob::new(validated.collect());
        self.sequencer.submit_job(self.client, Job::Operations(job))?;
        let decisions = decisions.await.map_err(report_dropped_job)?;
        self.charge_waste(identities.len(), decisions.executed_count);

        self.sequencer.wait_until_certified(decisions.required_height).await;
        let (mut results, mut last_loaded) = (Vec::with_capacity(identities.len()), None);
        for (decision, (signer, transfer_id, content_hash)) in
            decisions.results.into_iter().zip(identities)
        {
            results.push(match decision {
                Ok(location) => {
                    let (epoch, certificate) =
                        self.load_once(location.height, &mut last_loaded).await?;
                    if epoch.batch.content_hashes[location.index as usize] == content_hash {
                        Ok(epoch.build_operation_receipt(location.index, certificate.clone()))
                    } else {
                        let message = format!(
                            "wallet {} used transfer id {transfer_id} for other contents at height {}",
signer.compute_address(),
                            location.height
                        );
                        Err(ApiError::new(ErrorCode::TransferIdConflict, message))
                    }
                }
                Err(error) => Err(error),
            });
        }
        Ok(results)
    }

    /// Returns a registry that is recent enough to call a destination of `operations` unknown.
    async fn get_registry_for(
        &self,
        operations: &[SignedOperation],
    ) -> Result<Arc<Registry>, ApiError> {
        let cache = &self.sequencer.chain.context.registry;
        let registry = cache.get();
        let mut outputs = operations.iter().flat_map(|signed| signed.operation.get_outputs());
        let Some(output) = outputs.find(|output| registry.get_chain(output.destination).is_none())
        else {
            return Ok(registry);
        };
        cache.fetch_latest().await.ok_or_else(|| {
            let message =
                format!("cannot ask the aggregator whether chain {} exists", output.destination);
            ApiError::new(ErrorCode::Unavailable, message)
        })
    }

    pub(super) async fn submit_claim(
        &self,
        SubmitClaim { mut bundle }: SubmitClaim,
    ) -> Result<Vec<Result<ClaimReceipt, ApiError>>, ApiError> {
        check_count("exits", bundle.exits.len(), MAX_BUNDLE_EXITS)?;
        // If the version stays unknown, verification answers with a retriable error.
        let registry_version = bundle.inclusion.get_checkpoint().registry_version;
        self.sequencer.chain.context.registry.fetch_version(registry_version).await;
        self.sequencer.chain.complete_inclusion(self.client, &mut bundle.inclusion).await?;
        let exits = Vec::from_iter(bundle.iterate_exits());
        let (reply, decisions) = oneshot::channel();
        let job = ClaimJob { bundle, origin: ClaimOrigin::Client(reply) };
        self.sequencer.submit_job(self.client, Job::Claims(job))?;
        let decisions = decisions.await.map_err(report_dropped_job)?;
        let credited_count = decisions.as_ref().map_or(0, |decisions| decisions.credited_count);
        self.charge_waste(exits.len().max(1), credited_count);

        let decisions = decisions?.results;
        let locations = self.sequencer.read_state(self.client, exits.len(), move |state| {
            let find_credit = |(decision, exit): (Result<(), _>, buttonwood_protocol::Exit)| {
                decision
                    .map(|()| (exit, tables::find_claim(&state.store, exit.source, exit.position)))
            };
            Vec::from_iter(decisions.into_iter().zip(exits).map(find_credit))
        });
        let (mut results, mut last_loaded) = (Vec::new(), None);
        for location in locations.await? {
            results.push(match location {
                Ok((exit, location)) => {
                    let mut receipt = None;
                    if let Some(location) = location {
                        let (epoch, certificate) =
                            self.load_once(location.height, &mut last_loaded).await?;
                        receipt =
                            Some(epoch.build_claim_receipt(location.index, certificate.clone()));
                    }
                    // Certified ranges are disjoint unless the hub has certified two histories.
                    receipt.filter(|receipt| receipt.exit == exit).ok_or_else(|| {
                        let message = format!(
                            "another exit has spent the range of position {}",
                            exit.position
                        );
                        ApiError::new(ErrorCode::InvalidProof, message)
                    })
                }
                Err(error) => Err(error),
            });
        }
        Ok(results)
    }

    /// Loads the certified epoch at `height` into `last_loaded`, unless it is there already.
    async fn load_once<'a>(
        &self,
        height: Height,
        last_loaded: &'a mut Option<CertifiedEpoch>,
    ) -> Result<&'a CertifiedEpoch, ApiError> {
        let loaded = match last_loaded.take() {
            Some(loaded) if loaded.1.header.height == height => loaded,
            _ => self.sequencer.load_certified(self.client, height).await?,
        };
        Ok(last_loaded.insert(loaded))
    }

    fn charge_waste(&self, item_count: usize, useful_count: usize) {
        let mut limiter = lock(&self.sequencer.waste_limiter);
        limiter.charge_request(self.client, item_count, useful_count, Instant::now());
    }
}
