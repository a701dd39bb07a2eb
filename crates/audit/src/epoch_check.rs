//! The checks of one epoch that need no other epoch, so that epochs can be checked in parallel.

use buttonwood_protocol::{
    CertifiedEpoch, CheckpointCache, EpochRecord, Exit, LedgerBatch, NetworkId, Registry,
    SignedOperation, verify_signatures, verify_witness_cached,
};
use rayon::prelude::*;

use crate::EpochFault;

/// Large enough to reach the speed of batch verification, small enough to share out a big epoch.
const SIGNATURE_BATCH_SIZE: usize = 512;

/// Returns the exits that the epoch credits.
pub(crate) fn check_epoch(
    epoch: &CertifiedEpoch,
    registry: &Registry,
    cache: &CheckpointCache,
) -> Result<Vec<Exit>, EpochFault> {
    let EpochRecord { witness, operations } = &epoch.record;
    let executed = verify_witness_cached(registry, witness, cache)?;
    let header = &epoch.certificate.header;
    if executed.header != *header {
        return Err(EpochFault::HeaderMismatch);
    }
    epoch.certificate.verify(registry, cache)?;

    let chain_count = registry.get_chain_count_at(header.registry_version);
    for (index, signed) in operations.iter().enumerate() {
        let validated = signed.operation.validate(header.chain, chain_count);
        validated.map_err(|cause| EpochFault::InvalidOperation { index, cause })?;
    }
    let batch = LedgerBatch::new(operations);
    for (field, is_equal) in [
        ("withdrawals", batch.withdrawals == witness.input.withdrawals),
        ("token_operations", batch.token_operations == witness.input.token_operations),
        ("ledger_hash", batch.compute_ledger_hash() == header.ledger_hash),
    ] {
        if !is_equal {
            return Err(EpochFault::OperationsMismatch(field));
        }
    }
    match find_invalid_signature(operations, registry.get_network()) {
        Some(index) => Err(EpochFault::InvalidSignature { index }),
        None => Ok(executed.credits),
    }
}

fn find_invalid_signature(operations: &[SignedOperation], network: NetworkId) -> Option<usize> {
    operations.par_chunks(SIGNATURE_BATCH_SIZE).enumerate().find_map_first(|(number, batch)| {
        let checks = Vec::from_iter(batch.iter().map(|signed| signed.build_check(network)));
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the operating system provides random bytes");
        let offset = verify_signatures(&checks, seed).iter().position(|is_valid| !is_valid)?;
        Some(number * SIGNATURE_BATCH_SIZE + offset)
    })
}
