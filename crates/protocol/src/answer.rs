//! A chain's signature on an answer that no header commits to: a final error, balances, or unused ids.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{Domain, hash_value};
use crate::keys::Statement;
use crate::units::define_bytes;
use crate::{
    Address, Amount, ChainId, Hash, Height, LookupQuery, LookupResult, NetworkId, Registry,
    SecretKey, Signature, TokenId,
};

define_bytes!(
    /// A client's random value, so that no earlier answer passes for the one to its request.
    AnswerNonce(16),
    "answer nonce"
);

/// Each has the request that it answers.
#[derive(Clone, Copy, BorshSerialize)]
pub enum Answer<'a> {
    /// The encoded `SignedOperation` never executes.
    Refusal {
        operation: &'a [u8],
        code: &'a str,
        message: &'a str,
    },
    Balances {
        wallets: &'a [Address],
        token: Option<TokenId>,
        height: Height,
        /// By wallet, the nonzero ones in token order.
        balances: &'a [Vec<(TokenId, Amount)>],
    },
    /// Like `Refusal`. If that follows from the chain's state, it also covers every signing of the transfer
    /// id up to `refuse_until_ms`.
    ExtendedRefusal {
        operation: &'a [u8],
        refuse_until_ms: u64,
        code: &'a str,
        message: &'a str,
    },
    Lookup {
        query: &'a LookupQuery,
        result: &'a LookupResult,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnswerSignature {
    /// Of the chain's latest certified header at the time, which names its history.
    pub header_hash: Hash,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the current key of chain {0} has not signed the answer")]
pub struct UnsignedAnswer(pub ChainId);

impl<'a> Answer<'a> {
    /// `refuse_until_ms` is the request's, which is 0 if that omits it.
    pub fn new_refusal(
        operation: &'a [u8],
        refuse_until_ms: u64,
        code: &'a str,
        message: &'a str,
    ) -> Self {
        match refuse_until_ms {
            0 => Self::Refusal { operation, code, message },
            _ => Self::ExtendedRefusal { operation, refuse_until_ms, code, message },
        }
    }

    fn build_statement(
        &self,
        (network, chain): (NetworkId, ChainId),
        nonce: AnswerNonce,
        header_hash: &Hash,
    ) -> Statement {
        let hash = hash_value(Domain::Answer, &(chain, nonce, header_hash, self));
        Statement::new(Domain::Answer, network, &hash)
    }

    pub fn sign(
        &self,
        signer: (NetworkId, ChainId),
        nonce: AnswerNonce,
        header_hash: Hash,
        chain_key: &SecretKey,
    ) -> AnswerSignature {
        let signature = chain_key.sign(self.build_statement(signer, nonce, &header_hash));
        AnswerSignature { header_hash, signature }
    }

    pub fn verify(
        &self,
        chain: ChainId,
        nonce: AnswerNonce,
        AnswerSignature { header_hash, signature }: &AnswerSignature,
        registry: &Registry,
    ) -> Result<(), UnsignedAnswer> {
        let key = registry.get_chain(chain).ok_or(UnsignedAnswer(chain))?.key;
        let statement = self.build_statement((registry.get_network(), chain), nonce, header_hash);
        statement.to_check(key, *signature).is_valid().then_some(()).ok_or(UnsignedAnswer(chain))
    }
}
