//! `prefill_claim_history`: gives a chain millions of real claims, in batch withdrawals and bundles.

use anyhow::{Context, bail};
use buttonwood_protocol::limits::{MAX_BUNDLE_EXITS, MAX_WITHDRAWAL_OUTPUTS};
use buttonwood_protocol::{
    ChainId, CheckpointCache, ClaimBundle, GroupId, OperationInclusion, OperationReceipt,
};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use tokio::task::block_in_place;

use super::Injection;
use super::filler::{MAX_CONCURRENT_CALLS, list_filler_transfers, run_calls};
use crate::history::Route;
use crate::trace::Transfer;

/// A history of up to this many claims has one exit in each call. A longer one has larger batches.
const TARGET_CALL_COUNT: u64 = 10_000;
const MAX_BATCH_EXITS: u64 = MAX_WITHDRAWAL_OUTPUTS as u64;
const _: () = assert!(MAX_WITHDRAWAL_OUTPUTS <= MAX_BUNDLE_EXITS);
/// Bounds the proofs in memory. The order of the bundles is random within one round.
const MAX_ROUND_EXITS: u64 = 500_000;
/// Below a sequencer's queue limit for one client.
const MAX_CLAIMS_IN_FLIGHT: u64 = 24_000;

/// Spreads the claims evenly over one source's exits, the last of which is claimed.
#[derive(Clone, Copy)]
struct ClaimPattern {
    claimed_percent: u64,
}

impl ClaimPattern {
    fn count_claims(self, exit_count: u64) -> u64 {
        exit_count * self.claimed_percent / 100
    }

    fn count_exits(self, claim_count: u64) -> u64 {
        (claim_count * 100).div_ceil(self.claimed_percent)
    }

    fn is_claimed(self, exit_index: u64) -> bool {
        self.count_claims(exit_index + 1) > self.count_claims(exit_index)
    }
}

/// Consecutive exits of one source.
#[derive(Clone, Copy)]
struct Batch {
    transfer: Transfer,
    exit_count: u64,
}

/// Returns batches of up to `batch_exits` exits, with the sources in turn.
fn plan_batches(
    transfers: &[Transfer],
    claim_count: u64,
    pattern: ClaimPattern,
    batch_exits: u64,
) -> Vec<Batch> {
    let source_count = transfers.len() as u64;
    let count_exits =
        |index| pattern.count_exits(claim_count.saturating_sub(index).div_ceil(source_count));
    let list_batches = |offset| {
        (0..).zip(transfers).map(move |(index, &transfer)| {
            let exit_count = count_exits(index).saturating_sub(offset).min(batch_exits);
            Batch { transfer, exit_count }
        })
    };
    let batches = (0..count_exits(0)).step_by(batch_exits as usize).flat_map(list_batches);
    batches.filter(|batch| batch.exit_count > 0).collect()
}

/// A batch's exits have one destination and consecutive positions, so its receipt proves a bundle.
fn convert_to_bundle(receipt: OperationReceipt) -> anyhow::Result<ClaimBundle> {
    let OperationInclusion::Exits { exits, proof } = receipt.inclusion else {
        bail!("the receipt has no exit");
    };
    Ok(ClaimBundle {
        destination: exits[0].destination,
        source: receipt.certificate.header.compute_summary(),
        inclusion: receipt.certificate.inclusion.clone(),
        exits: exits.iter().map(Into::into).collect(),
        exit_proof: proof,
    })
}

impl Injection<'_> {
    pub(super) async fn prefill_claim_history(
        &self,
        claim_count: u32,
        unclaimed_percent: u8,
    ) -> anyhow::Result<()> {
        let pattern = ClaimPattern { claimed_percent: 100 - u64::from(unclaimed_percent) };
        for group in self.list_groups() {
            let GroupId::Chain(destination) = group else {
                bail!("target is aggregator; expected a chain or all");
            };
            self.prefill_chain(destination, claim_count.into(), pattern).await?;
        }
        Ok(())
    }

    async fn prefill_chain(
        &self,
        destination: ChainId,
        claim_count: u64,
        pattern: ClaimPattern,
    ) -> anyhow::Result<()> {
        let batch_exits = claim_count.div_ceil(TARGET_CALL_COUNT).clamp(1, MAX_BATCH_EXITS);
        let transfers = list_filler_transfers(self.get_trace(), destination)?;
        let batches = plan_batches(&transfers, claim_count, pattern, batch_exits);
        let mut exit_counts = vec![0; self.get_trace().chain_count as usize];
        let registry = self.load.get_client().get_unrecorded_client(destination).get_registry();
        let checkpoint_cache = CheckpointCache::default();
        for round in batches.chunks((MAX_ROUND_EXITS / batch_exits) as usize) {
            let mut bundles = self.withdraw_batches(round.to_vec()).await?;
            bundles.sort_unstable_by_key(|bundle| bundle.exits[0].position);
            let indexed_bundles = Vec::from_iter(bundles.into_iter().map(|bundle| {
                let exit_count = &mut exit_counts[bundle.source.chain.0 as usize];
                let first_index = *exit_count;
                *exit_count += bundle.exits.len() as u64;
                (first_index, bundle)
            }));
            let select_claims = |(first_index, bundle): (u64, ClaimBundle)| {
                let first_position = bundle.exits[0].position.0;
                let claims = bundle.verify(&registry, &checkpoint_cache)?.retain_exits(|exit| {
                    pattern.is_claimed(first_index + exit.position.0 - first_position)
                });
                Ok(claims.map(|claims| claims.into_bundle()))
            };
            let selections = indexed_bundles.into_par_iter().map(select_claims);
            let selections: anyhow::Result<Vec<_>> = block_in_place(|| selections.collect());
            let mut bundles = Vec::from_iter(selections?.into_iter().flatten());
            bundles.shuffle(&mut rand::rng());
            let claimed_count = bundles.iter().map(|bundle| bundle.exits.len() as u64).sum();
            self.claim_bundles(bundles, (MAX_CLAIMS_IN_FLIGHT / batch_exits) as usize).await?;
            self.add_count("claim_count", claimed_count);
        }
        Ok(())
    }

    async fn withdraw_batches(&self, batches: Vec<Batch>) -> anyhow::Result<Vec<ClaimBundle>> {
        let calls = batches.into_iter().map(|Batch { transfer, exit_count }| {
            let load = self.load.clone();
            async move {
                convert_to_bundle(
                    load.get_client().withdraw_batch(transfer, exit_count as u32).await?,
                )
            }
        });
        run_calls(calls, MAX_CONCURRENT_CALLS).await.context("cannot create a filler exit")
    }

    async fn claim_bundles(
        &self,
        bundles: Vec<ClaimBundle>,
        max_concurrent_calls: usize,
    ) -> anyhow::Result<()> {
        let calls = bundles.into_iter().map(|bundle| {
            let load = self.load.clone();
            async move {
                let results = load.get_client().claim(Route::Gateways, &bundle, true).await?;
                Ok(results.into_iter().try_for_each(|result| result.map(drop))?)
            }
        });
        run_calls(calls, max_concurrent_calls).await.map(drop).context("cannot claim a filler exit")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_batches_hold_exactly_the_requested_claims() {
        let build_transfer = |source| Transfer {
            time_ms: 0,
            source: ChainId(source),
            sender: 0,
            destination: ChainId(7),
            recipient: 0,
            token: 0,
            amount: 1,
            claim_delay_ms: None,
        };
        let transfers = Vec::from_iter((0..7).map(build_transfer));
        for (claim_count, claimed_percent, batch_exits, expected_exit_count) in
            [(0, 50, 1, 0), (3, 50, 1, 6), (1_000, 100, 9, 1_000), (2_100, 75, 1_000, 2_800)]
        {
            let (pattern, mut exit_counts) = (ClaimPattern { claimed_percent }, [0; 7]);
            for batch in plan_batches(&transfers, claim_count, pattern, batch_exits) {
                assert!((1..=batch_exits).contains(&batch.exit_count));
                exit_counts[batch.transfer.source.0 as usize] += batch.exit_count;
            }
            let indexes = exit_counts.iter().flat_map(|count| 0..*count);
            assert_eq!(
                indexes.filter(|index| pattern.is_claimed(*index)).count() as u64,
                claim_count
            );
            assert_eq!(exit_counts.iter().sum::<u64>(), expected_exit_count);
        }
    }
}
