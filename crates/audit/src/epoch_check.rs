//! The checks of one epoch that need no other epoch, so that epochs can be checked in parallel.

use std::collections::BTreeMap;

use buttonwood_protocol::{
    Address, CertifiedEpoch, CheckpointCache, EpochRecord, Exit, ExitSummary, LedgerBatch,
    NetworkId, Registry, SignedOperation, TokenId, measure_encoding, verify_signatures,
    verify_witness_cached,
};
use rayon::prelude::*;

use crate::flows::{Flows, sum_exits};
use crate::{EpochFault, EpochStatistics, Flow};

/// Large enough to reach the speed of batch verification, small enough to share out a big epoch.
const SIGNATURE_BATCH_SIZE: usize = 512;

pub(crate) struct CheckedEpoch {
    pub statistics: EpochStatistics,
    pub credits: Vec<Exit>,
    /// By operation.
    pub senders: Vec<Address>,
    pub exit_flows: Flows,
    /// The credits under each epoch of a source.
    pub credit_flows: Vec<(ExitSummary, BTreeMap<TokenId, Flow>)>,
}

pub(crate) type CheckResult = Result<CheckedEpoch, EpochFault>;

/// Checks epochs that were exported under one version of the registry.
pub(crate) struct EpochChecker {
    pub registry: Registry,
    cache: CheckpointCache,
}

impl EpochChecker {
    pub fn new(registry: Registry) -> Self {
        Self { registry, cache: CheckpointCache::default() }
    }

    pub fn check_epoch(&self, epoch: &CertifiedEpoch) -> CheckResult {
        check_epoch(epoch, &self.registry, &self.cache)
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
    if let Some(index) = find_invalid_signature(operations, registry.get_network()) {
        return Err(EpochFault::InvalidSignature { index });
    }

    let mut remaining = &executed.credits[..];
    let sources = witness.input.claims.iter().flat_map(|claims| &claims.sources);
    let credit_flows = Vec::from_iter(sources.map(|claims| {
        let credits = remaining.split_off(..claims.exits.len()).expect("each claim is a credit");
        (claims.source, sum_exits(credits, |exit| exit.payment.token))
    }));
    Ok(CheckedEpoch {
        statistics: measure_epoch(epoch),
        senders: operations.iter().map(SignedOperation::compute_sender).collect(),
        exit_flows: sum_exits(&executed.exits, |exit| (exit.destination, exit.payment.token)),
        credit_flows,
        credits: executed.credits,
    })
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
