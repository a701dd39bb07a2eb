//! The exit tree: positions and ranges for an epoch's exits, and the log of all epochs' subtrees.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::compute_root_from_proof;
use buttonwood_merkle::map::{MerkleMap, NodeSource};

use crate::encoding::{Domain, hash_log_leaf};
use crate::map_key::{KeyKind, build_map_key, convert_position};
use crate::{
    Amount, Certificate, EpochError, EpochHeader, Exit, ExitSummary, Hash, Position, Withdrawal,
};

/// Returns an epoch's leaf hash under `exit_root`. The epoch at height `h` is leaf `h - 1`.
pub fn hash_epoch_exits(first_position: Position, exit_count: u32, epoch_exit_root: &Hash) -> Hash {
    hash_log_leaf(Domain::EpochExits, &(first_position, exit_count, epoch_exit_root))
}

/// Extends a claim proof from its epoch's root to the `exit_root` of a later certified header.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExitTreeProof {
    pub certificate: Certificate,
    pub proof: Vec<Hash>,
}

impl ExitTreeProof {
    /// Returns whether the certificate's `exit_root` includes `epoch`. The caller verifies the
    /// certificate.
    pub fn includes_epoch(&self, epoch: &ExitSummary) -> bool {
        let header = &self.certificate.header;
        let leaf = hash_epoch_exits(epoch.first_position, epoch.exit_count, &epoch.epoch_exit_root);
        header.chain == epoch.chain
            && epoch.height.0.checked_sub(1).is_some_and(|index| {
                compute_root_from_proof(header.height.0, &[(index, leaf)], &self.proof)
                    == Ok(header.exit_root)
            })
    }
}

/// Gives `withdrawals` the positions after `previous`, and advances each destination's cursor.
pub fn assign_positions(
    previous: &EpochHeader,
    withdrawals: &[Withdrawal],
    cursors: &mut MerkleMap,
    nodes: &impl NodeSource,
) -> Result<Vec<Exit>, EpochError> {
    let source = previous.chain;
    let added_count = u64::from(previous.exit_count) + withdrawals.len() as u64;
    previous.first_position.0.checked_add(added_count).ok_or(EpochError::Exhausted("position"))?;
    if !withdrawals.is_sorted_by_key(Withdrawal::get_sort_key) {
        return Err(EpochError::WithdrawalOrder);
    }
    let mut exits = Vec::with_capacity(withdrawals.len());
    let mut position = previous.get_next_position();
    for group in withdrawals.chunk_by(|left, right| left.destination == right.destination) {
        let destination = group[0].destination;
        if destination == source {
            return Err(EpochError::WithdrawalToSelf);
        }
        let key = build_map_key(KeyKind::ExitCursor, destination, 0);
        let mut range_start = convert_position(cursors.get(key, nodes)?.unwrap_or(0))?;
        for &Withdrawal { payment, .. } in group {
            if payment.amount == Amount::ZERO {
                return Err(EpochError::ZeroWithdrawal);
            }
            exits.push(Exit { source, position, range_start, destination, payment });
            position = position.next();
            range_start = position;
        }
        cursors.put(key, position.0.into(), nodes)?;
    }
    Ok(exits)
}
