//! [`DerivedExits`]: where an epoch has the exits of its returns, which its record does not store.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ClaimReturn, ExecutedEpoch, Withdrawal, sort_returns};
use buttonwood_storage::StorageError;

use super::StoredItems;

/// Each return, by the ascending index of its exit.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct DerivedExits(Vec<DerivedExit>);

#[derive(BorshSerialize, BorshDeserialize)]
struct DerivedExit {
    exit_index: u32,
    /// Of the withdrawals that precede it.
    withdrawal_count: u32,
    claim: ClaimReturn,
}

impl DerivedExits {
    pub fn new(epoch: &ExecutedEpoch) -> Self {
        let exits = (0..).zip(&epoch.exits).filter(|(_, exit)| exit.payment.terms.is_return());
        let returns = (0..).zip(sort_returns(&epoch.credits, &epoch.returns));
        Self(Vec::from_iter(returns.zip(exits).map(|((rank, claim), (exit_index, _))| {
            DerivedExit { exit_index, withdrawal_count: exit_index - rank, claim }
        })))
    }

    pub fn find_exit_index(&self, withdrawal_index: u32) -> u32 {
        withdrawal_index
            + self.0.partition_point(|it| it.withdrawal_count <= withdrawal_index) as u32
    }

    /// Returns the exits at `indexes`, before they have positions. It tries every read even after a
    /// failure, so that one download from the object store serves all.
    pub(super) fn read_exits(
        &self,
        items: &dyn StoredItems,
        indexes: Range<u32>,
    ) -> Result<Vec<Withdrawal>, StorageError> {
        let [first, end] = [indexes.start, indexes.end]
            .map(|index| self.0.partition_point(|it| it.exit_index < index));
        let stored = items.read_withdrawals(indexes.start - first as u32..indexes.end - end as u32);
        let derived = &self.0[first..end];
        if derived.is_empty() {
            return stored;
        }
        let runs =
            derived.chunk_by(|left, right| left.claim.claim_index + 1 == right.claim.claim_index);
        let reads = Vec::from_iter(runs.map(|run| {
            let start = run[0].claim.claim_index;
            items.read_credits(start..start + run.len() as u32)
        }));
        let claims = reads.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        let (mut stored, mut exits) = (stored?.into_iter(), Vec::with_capacity(indexes.len()));
        for (DerivedExit { exit_index, claim, .. }, exit) in derived.iter().zip(claims) {
            exits.extend(stored.by_ref().take((exit_index - indexes.start) as usize - exits.len()));
            exits.push(exit.derive_return(claim.reason));
        }
        exits.extend(stored);
        Ok(exits)
    }
}
