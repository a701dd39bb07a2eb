//! The calls whose answers the sequencer signs with its chain's key.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Answer, AnswerNonce, AnswerSignature, OperationReceipt};
use bytes::Bytes;

use crate::ApiError;
use crate::chain::{Balances, GetBalances};

/// How far past its own `valid_until_ms` a refused signing can block its transfer id. Anyone who has
/// seen the signing can ask for that.
pub const MAX_REFUSAL_EXTENSION_MS: u64 = 300_000;

/// Submits one operation, usually again.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ConfirmOperation {
    /// It need not decode.
    pub encoded: Bytes,
    /// A refusal also covers the later signings of the transfer id up to this time.
    pub refuse_until_ms: u64,
    pub nonce: AnswerNonce,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ConfirmedOutcome {
    Executed(OperationReceipt),
    /// The error is final.
    Refused(ApiError, AnswerSignature),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetSignedBalances {
    pub request: GetBalances,
    pub nonce: AnswerNonce,
}

impl ConfirmOperation {
    pub fn build_answer<'a>(&'a self, error: &'a ApiError) -> Answer<'a> {
        let (code, message) = (error.code.get_name(), &error.message);
        Answer::new_refusal(&self.encoded, self.refuse_until_ms, code, message)
    }
}

impl GetSignedBalances {
    pub fn build_answer<'a>(&'a self, balances: &'a Balances) -> Answer<'a> {
        let GetBalances { ref wallets, token } = self.request;
        Answer::Balances { wallets, token, height: balances.height, balances: &balances.wallets }
    }
}
