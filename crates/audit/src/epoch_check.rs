//! The checks of one epoch that need no other epoch, so that epochs can be checked in parallel.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use buttonwood_protocol::{
    Address, CertifiedEpoch, CheckpointCache, EpochRecord, Exit, ExitSummary, LedgerBatch,
    NetworkId, OutflowLevel, Refund, Registry, SignedOperation, TokenId, measure_encoding,
    verify_signatures, verify_witness_cached,
};
use rayon::prelude::*;

use crate::flows::{Flows, sum_exits};
use crate::{EpochFault, EpochStatistics, Flow};

/// Large enough to reach the speed of batch verification, small enough to share out a big epoch.
const SIGNATURE_BATCH_SIZE: usize = 512;
/// Hours of checkpoints. A full generation fills a hash table of 68 MB.
const CHECKPOINT_GENERATION_SIZE: usize = 7 << 16;

pub(crate) struct CheckedEpoch {
    pub statistics: EpochStatistics,
    /// Without the returned claims.
    pub credits: Vec<Exit>,
    /// By operation.
    pub senders: Vec<Address>,
    pub outflow_levels: Vec<(TokenId, OutflowLevel)>,
    pub exit_flows: Flows,
    /// Its own exits that the epoch refunds.
    pub refund_flows: Flows,
    /// The claims under each epoch of a source. A returned one counts, as its derived exit does.
    pub credit_flows: Vec<(ExitSummary, BTreeMap<TokenId, Flow>)>,
}

pub(crate) type CheckResult = Result<CheckedEpoch, EpochFault>;

/// Checks epochs that were exported under one version of the registry.
pub(crate) struct EpochChecker {
    pub registry: Registry,
    /// The later version that retires the current aggregator key of `registry`, if one is known.
    pub retiring_registry: Option<Registry>,
    cache: Arc<CheckpointCache>,
}

/// Returns the cache that the running audits of `network` share: all its chains refer to the same
/// checkpoints, and a quiet chain has more of their signatures than of wallets'.
fn get_shared_cache(network: NetworkId) -> Arc<CheckpointCache> {
    static CACHES: Mutex<Vec<(NetworkId, Weak<CheckpointCache>)>> = Mutex::new(Vec::new());
    let mut caches = CACHES.lock().expect("no holder of the lock panics");
    caches.retain(|(_, cache)| cache.strong_count() > 0);
    let found = caches.iter().filter(|(id, _)| *id == network).find_map(|(_, it)| it.upgrade());
    found.unwrap_or_else(|| {
        let cache = Arc::new(CheckpointCache::new(CHECKPOINT_GENERATION_SIZE));
        caches.push((network, Arc::downgrade(&cache)));
        cache
    })
}

impl EpochChecker {
    pub fn new(registry: Registry) -> Self {
        Self { cache: get_shared_cache(registry.get_network()), registry, retiring_registry: None }
    }

    pub fn check_epoch(&self, epoch: &CertifiedEpoch) -> CheckResult {
        let checked = check_epoch(epoch, &self.registry, &self.cache)?;
        let sequence = epoch.certificate.inclusion.get_checkpoint().sequence;
        match &self.retiring_registry {
            Some(registry) if !registry.is_checkpoint_key_retired(sequence) => {
                Err(EpochFault::RetiredKey { sequence, version: registry.get_version() })
            }
            _ => Ok(checked),
        }
    }

    pub fn check_epochs(&self, epochs: &[CertifiedEpoch]) -> Vec<CheckResult> {
        epochs.par_iter().with_max_len(1).map(|epoch| self.check_epoch(epoch)).collect()
    }
}

fn check_epoch(
    epoch: &CertifiedEpoch,
    registry: &Registry,
    cache: &CheckpointCache,
) -> CheckResult {
    let EpochRecord { witness, operations } = &epoch.record;
    let executed = verify_witness_cached(registry, witness, cache)?;
    let header = &epoch.certificate.header;
    if executed.header != *header {
        return Err(EpochFault::HeaderMismatch);
    }
    epoch.certificate.verify(registry, cache)?;

    let chain_count = registry.get_chain_count_at(header.registry_version);
    for (index, signed) in operations.iter().enumerate() {
        let validated = signed
            .operation
            .validate(header.chain, chain_count)
            .and_then(|()| registry.check_upgrades(signed, header.registry_version));
        validated.map_err(|cause| EpochFault::InvalidOperation { index, cause })?;
    }
    let batch = LedgerBatch::new(operations, header.timestamp_ms);
    for (field, is_equal) in [
        ("withdrawals", batch.withdrawals == witness.input.withdrawals),
        ("token_operations", batch.token_operations == witness.input.token_operations),
        ("ledger_hash", batch.compute_ledger_hash() == header.ledger_hash),
    ] {
        if !is_equal {
            return Err(EpochFault::OperationsMismatch(field));
        }
    }
    if let Some(index) = find_invalid_signature(operations, registry.get_network()) {
        return Err(EpochFault::InvalidSignature { index });
    }

    let mut remaining = &executed.credits[..];
    let sources = witness.input.claims.iter().flat_map(|claims| &claims.sources);
    let credit_flows = Vec::from_iter(sources.map(|claims| {
        let credits = remaining.split_off(..claims.exits.len()).expect("each claim is a credit");
        (claims.source, sum_exits(credits, |exit| exit.payment.token))
    }));
    let refunded =
        Vec::from_iter(witness.input.extension.refunds.iter().flat_map(Refund::iterate_exits));
    Ok(CheckedEpoch {
        refund_flows: sum_exits(&refunded, |exit| (exit.destination, exit.payment.token)),
        statistics: measure_epoch(epoch),
        senders: operations.iter().map(SignedOperation::compute_sender).collect(),
        exit_flows: sum_exits(&executed.exits, |exit| (exit.destination, exit.payment.token)),
        credit_flows,
        credits: executed.iterate_credits().map(|(_, exit)| *exit).collect(),
        outflow_levels: executed.outflow_levels,
    })
}

fn find_invalid_signature(operations: &[SignedOperation], network: NetworkId) -> Option<usize> {
    operations.par_chunks(SIGNATURE_BATCH_SIZE).enumerate().find_map_first(|(number, batch)| {
        let checks =
            Vec::from_iter(batch.iter().filter_map(|signed| signed.build_ed25519_check(network)));
        let mut seed = [0; 32];
        getrandom::fill(&mut seed).expect("the operating system provides random bytes");
        let mut batch_results = verify_signatures(&checks, seed).into_iter();
        let offset = batch.iter().position(|signed| match signed.get_ed25519_parts() {
            Some(_) => batch_results.next() != Some(true),
            None => signed.verify_signature(network).is_err(),
        })?;
        Some(number * SIGNATURE_BATCH_SIZE + offset)
    })
}

fn measure_epoch(CertifiedEpoch { certificate, record }: &CertifiedEpoch) -> EpochStatistics {
    let witness_bytes = measure_encoding(&record.witness);
    EpochStatistics {
        height: certificate.header.height,
        certified_at_ms: certificate.inclusion.get_checkpoint().time_ms,
        is_over_quota: certificate.inclusion.is_over_quota,
        operation_count: record.operations.len() as u64,
        claim_count: certificate.header.claim_count,
        exit_count: certificate.header.exit_count,
        witness_bytes: witness_bytes as u64,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_audits_of_one_network_share_a_checkpoint_cache() {
        let [first, same, other] = [1, 1, 2].map(|byte| get_shared_cache(NetworkId([byte; 32])));
        assert!(Arc::ptr_eq(&first, &same));
        assert!(!Arc::ptr_eq(&first, &other));
    }
}
