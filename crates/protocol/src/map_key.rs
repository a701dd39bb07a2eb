//! The keys of the three Merkle maps. The kinds are disjoint, so the maps share no node and can
//! share one node store.

use crate::ChainId;

#[derive(Clone, Copy)]
pub(crate) enum KeyKind {
    Gap = 1,
    ExitCursor = 2,
    Balance = 3,
    IssuedAmount = 4,
    SupplyCap = 5,
}

pub(crate) fn build_map_key(kind: KeyKind, chain: ChainId, suffix: u64) -> u128 {
    (kind as u128) << 96 | u128::from(chain.0) << 64 | u128::from(suffix)
}
