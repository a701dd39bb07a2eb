//! A transfer's id is a hash of its index, so that ids spread over a chain's index as real clients'
//! do. The hash is a Feistel permutation, so an exit finds its transfer without a table.

use buttonwood_protocol::TransferId;

use crate::trace::TransferIndex;

const ROUND_COUNT: u64 = 4;

/// SplitMix64's output function.
fn mix_half(half: u64, round: u64) -> u64 {
    let value = half.wrapping_add(round.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// The rounds in reverse order invert it.
fn permute_value(value: u128, rounds: impl Iterator<Item = u64>) -> u128 {
    let halves = ((value >> 64) as u64, value as u64);
    let (low, high) =
        rounds.fold(halves, |(left, right), round| (right, left ^ mix_half(right, round)));
    u128::from(high) << 64 | u128::from(low)
}

pub fn build_transfer_id(index: TransferIndex) -> TransferId {
    TransferId(permute_value(index.into(), 1..=ROUND_COUNT).to_be_bytes())
}

pub(super) fn invert_transfer_id(id: TransferId) -> Option<TransferIndex> {
    permute_value(u128::from_be_bytes(id.0), (1..=ROUND_COUNT).rev()).try_into().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_ids_invert_and_differ_in_each_bit_half_of_the_time() {
        let mut flip_counts = [0; 128];
        for index in 0..10_000 {
            let ids = [index, index + 1].map(build_transfer_id);
            assert_eq!(invert_transfer_id(ids[0]), Some(index));
            let difference = u128::from_be_bytes(ids[0].0) ^ u128::from_be_bytes(ids[1].0);
            (0..128).for_each(|bit| flip_counts[bit] += difference >> bit & 1);
        }
        assert!(flip_counts.iter().all(|count| (4_700..5_300).contains(count)), "{flip_counts:?}");
    }
}
