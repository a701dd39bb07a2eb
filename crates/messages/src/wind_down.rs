//! The calls with which a draining chain is swept, and the exits to a retired one are refunded.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Address, ChainId, Position, RefundProof, TokenId};

/// A bundle of 1,000 exits with references, and the retired chain's nodes for a few gaps.
pub const MAX_REFUND_PROOF_BYTES: usize = 512 << 10;
/// The most gaps in the reply to one [`ListGaps`].
pub const MAX_LISTED_GAPS: usize = 256;

/// Answered once each exit of the proof that is no return is refunded in a certified epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmitRefund {
    pub proof: Box<RefundProof>,
}

/// Asks for the last exits to `destination` from position `start` on: up to 1,000, of one epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FindLastExits {
    pub destination: ChainId,
    pub start: Position,
    /// One past an exit to `destination`, which is then the last. `None` stands for the latest.
    pub end: Option<Position>,
}

/// Asks for the next gaps of `source` that end after `from`, at one certified height.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListGaps {
    pub source: ChainId,
    pub from: Position,
}

/// Asks for the next nonzero balances of all wallets, by wallet and then token, at one certified height.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ListChainBalances {
    pub after: Option<(Address, TokenId)>,
}
