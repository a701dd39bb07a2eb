//! The keys and values of the three Merkle maps. The kinds are disjoint, so the maps share no node
//! and can share one node store.

use buttonwood_merkle::map::MapError;

use crate::{ChainId, Position};

#[derive(Clone, Copy)]
pub(crate) enum KeyKind {
    Gap = 1,
    ExitCursor = 2,
    Balance = 3,
    IssuedAmount = 4,
    SupplyCap = 5,
    OutflowLevel = 7,
    OutflowTime = 8,
}

pub(crate) fn build_map_key(kind: KeyKind, chain: ChainId, suffix: u64) -> u128 {
    (kind as u128) << 96 | u128::from(chain.0) << 64 | u128::from(suffix)
}

/// Converts a value of the nullifier set or of the exit cursors.
pub(crate) fn convert_position(value: u128) -> Result<Position, MapError> {
    let error = MapError::Malformed("a gap start or an exit cursor is above 2^64 - 1");
    value.try_into().map(Position).map_err(|_| error)
}
