//! Frees a chain whose uncertified epoch claims under a checkpoint that a retired key has forged.
//!
//! No other refusal qualifies. A pause or a missing attestation can end, and the same header is then
//! certified; a key's pinned checkpoints never change.

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    CertificateError, Height, Registry, RegistryVersion, SignedCheckpoint, Witness,
};

use super::attestation_collector::COLLECTOR_CLIENT;
use super::recovery::fetch_view;
use super::{Chain, Interruption};
use crate::state::tables::decode_value;
use crate::state::{Abandonment, Command, Epoch};

/// Returns `Ok` if no epoch above `certified_height` cites a forged checkpoint. Otherwise the
/// sequencer has to start again, because its epochs are replaced or it has missed a certificate.
pub async fn abandon_forged_epochs(
    chain: &Chain,
    certified_height: Height,
) -> Result<(), Interruption> {
    let registry = chain.context.registry.get();
    if registry.get_aggregator_key().1 == RegistryVersion(0) {
        return Ok(());
    }
    let mut epochs = chain.replica.lock_state().await.machine.get_unstored_epochs().clone();
    epochs.retain(|epoch| epoch.get_header().height > certified_height);
    for epoch in epochs {
        let forged_checkpoints = list_forged_checkpoints(chain, &epoch, &registry).await;
        let forged_checkpoints =
            forged_checkpoints.map_err(|error| Interruption::Conflict(error.message))?;
        if forged_checkpoints.is_empty() {
            continue;
        }
        let (height, header_hash) = (epoch.get_header().height, epoch.get_header().compute_hash());
        // This linearizable read follows the rotation. From then on the aggregator requires an
        // attestation by a checker that knows of the rotation, and no such checker gives one.
        let (view, _) = fetch_view(chain).await?;
        if view.header.height < height {
            tracing::warn!(chain = %chain.id, %height, "dropping claims under forged checkpoints");
            let command = Command::Abandon(Abandonment { header_hash, forged_checkpoints });
            chain.replica.propose(command.compress()).await?;
        }
        return Err(Interruption::Conflict(format!("epoch {height} cited a forged checkpoint")));
    }
    Ok(())
}

async fn list_forged_checkpoints(
    chain: &Chain,
    epoch: &Epoch,
    registry: &Registry,
) -> Result<Vec<SignedCheckpoint>, ApiError> {
    let mut witness = decode_value::<Witness>(&epoch.witness);
    chain.complete_witness(COLLECTOR_CLIENT, &mut witness, registry).await?;

    let mut proofs = witness.retirement_proofs.into_iter();
    let is_forged = |checkpoint: &SignedCheckpoint| {
        let is_retired = registry.is_checkpoint_key_retired(checkpoint.checkpoint.sequence);
        let proof = is_retired.then(|| proofs.next()).flatten().unwrap_or_default();
        matches!(
            checkpoint.verify(&proof, registry, &chain.checkpoint_cache),
            Err(CertificateError::InvalidSignature { .. }
                | CertificateError::InvalidRetirementProof { .. })
        )
    };
    Ok(witness.input.iterate_checkpoints().copied().filter(is_forged).collect())
}
