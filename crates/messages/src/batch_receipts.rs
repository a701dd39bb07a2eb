//! The calls of a chain's service that prove many operations or credits at once.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, AnswerNonce, BatchReceipt, ChainId, LookupQuery, Position, TransferId,
};

/// The most ids or positions in one call.
pub const MAX_PROVEN_ITEMS: usize = 1_000;
/// The most receipts in one reply.
pub const MAX_PROVEN_EPOCHS: usize = 32;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProveOperations {
    pub sender: Address,
    pub transfer_ids: Vec<TransferId>,
}

/// Takes up to [`MAX_PROVEN_ITEMS`] ids. The chain signs its answer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LookUpOperations {
    pub query: LookupQuery,
    pub nonce: AnswerNonce,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProveCredits {
    pub source: ChainId,
    pub positions: Vec<Position>,
}

/// Names the items by their index in the request. One that it leaves out is in a further epoch.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ProvenItems {
    /// The items that are in no committed epoch, and the exits that are returned.
    pub absent_indexes: Vec<u32>,
    /// Each receipt follows the indexes of its items.
    pub receipts: Vec<(Vec<u32>, BatchReceipt)>,
}
