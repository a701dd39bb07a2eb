//! The calls whose answers the sequencer signs with its chain's key.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Answer, AnswerNonce, AnswerSignature, OperationReceipt};
use bytes::Bytes;

use crate::ApiError;
use crate::chain::{Balances, GetBalances};

/// Submits one operation, usually again.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ConfirmOperation {
    /// It need not decode.
    pub encoded: Bytes,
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
        Answer::Refusal { operation: &self.encoded, code, message }
    }
}

impl GetSignedBalances {
    pub fn build_answer<'a>(&'a self, balances: &'a Balances) -> Answer<'a> {
        let GetBalances { ref wallets, token } = self.request;
        Answer::Balances { wallets, token, height: balances.height, balances: &balances.wallets }
    }
}
