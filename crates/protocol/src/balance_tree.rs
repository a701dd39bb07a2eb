//! The balance tree: what a chain holds of each token, the supply of the tokens that it issues, and the
//! levels of its outflow limits.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::map::{MapError, MerkleMap, NodeSource};

use crate::map_key::{KeyKind, build_map_key};
use crate::{Amount, ChainId, Hash, OutflowLevel, TokenId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenSupply {
    pub issued: Amount,
    /// Immutable, and at least `issued`.
    pub cap: Amount,
}

/// Acts on the executing chain's own token with `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TokenOperation {
    Create { index: u32, amount: Amount, cap: Amount },
    Mint { index: u32, amount: Amount },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SupplyError {
    #[error("this chain already issues a token with index {0}")]
    TokenExists(u32),
    #[error("this chain issues no token with index {0}")]
    UnknownToken(u32),
    #[error("issuing {amount} on top of {issued} would pass the supply cap {cap}")]
    CapExceeded { amount: Amount, issued: Amount, cap: Amount },
}

impl TokenOperation {
    /// Returns the token's index and the amount that the operation issues.
    pub fn get_issuance(&self) -> (u32, Amount) {
        let (Self::Create { index, amount, .. } | Self::Mint { index, amount }) = *self;
        (index, amount)
    }

    /// Returns the token's supply after this operation, given its `supply` before.
    pub fn apply(&self, supply: Option<TokenSupply>) -> Result<TokenSupply, SupplyError> {
        let (index, amount) = self.get_issuance();
        let TokenSupply { issued, cap } = match (self, supply) {
            (Self::Create { cap, .. }, None) => TokenSupply { issued: Amount::ZERO, cap: *cap },
            (Self::Create { .. }, Some(_)) => return Err(SupplyError::TokenExists(index)),
            (Self::Mint { .. }, Some(supply)) => supply,
            (Self::Mint { .. }, None) => return Err(SupplyError::UnknownToken(index)),
        };
        match issued.checked_add(amount) {
            Some(issued) if issued <= cap => Ok(TokenSupply { issued, cap }),
            _ => Err(SupplyError::CapExceeded { amount, issued, cap }),
        }
    }
}

#[derive(Debug, Default)]
pub struct BalanceTree(pub(crate) MerkleMap);

fn build_token_key(kind: KeyKind, token: TokenId) -> u128 {
    build_map_key(kind, token.issuer, token.index.into())
}

impl BalanceTree {
    /// Returns a tree that can be read with the present node source.
    pub fn copy_unstored(&mut self) -> Self {
        Self(self.0.copy_ranges(&[0..=u128::MAX]))
    }

    pub fn compute_root(&mut self) -> Hash {
        self.0.compute_root()
    }

    pub fn get_balance(
        &mut self,
        token: TokenId,
        nodes: &impl NodeSource,
    ) -> Result<Amount, MapError> {
        Ok(Amount(self.0.get(build_token_key(KeyKind::Balance, token), nodes)?.unwrap_or(0)))
    }

    /// Returns the first token from `start` on that has a balance or a supply.
    pub fn find_token(
        &mut self,
        start: TokenId,
        nodes: &impl NodeSource,
    ) -> Result<Option<TokenId>, MapError> {
        let mut tokens = Vec::new();
        for kind in [KeyKind::Balance, KeyKind::IssuedAmount] {
            tokens.extend(self.find_token_of_kind(kind, build_token_key(kind, start), nodes)?);
        }
        Ok(tokens.into_iter().min())
    }

    /// Returns the token of the first key from `start_key` on, if that key is of `kind`.
    fn find_token_of_kind(
        &mut self,
        kind: KeyKind,
        start_key: u128,
        nodes: &impl NodeSource,
    ) -> Result<Option<TokenId>, MapError> {
        Ok(self.0.find_successor(start_key, nodes)?.and_then(|(key, _)| {
            let token = TokenId { issuer: ChainId((key >> 64) as u32), index: key as u32 };
            (build_token_key(kind, token) == key).then_some(token)
        }))
    }

    pub fn set_balance(
        &mut self,
        token: TokenId,
        amount: Amount,
        nodes: &impl NodeSource,
    ) -> Result<(), MapError> {
        let key = build_token_key(KeyKind::Balance, token);
        match amount {
            Amount::ZERO => self.0.delete(key, nodes),
            _ => self.0.put(key, amount.0, nodes),
        }
    }

    pub fn get_supply(
        &mut self,
        token: TokenId,
        nodes: &impl NodeSource,
    ) -> Result<Option<TokenSupply>, MapError> {
        let issued = self.0.get(build_token_key(KeyKind::IssuedAmount, token), nodes)?;
        let cap = self.0.get(build_token_key(KeyKind::SupplyCap, token), nodes)?;
        Ok(issued
            .zip(cap)
            .map(|(issued, cap)| TokenSupply { issued: Amount(issued), cap: Amount(cap) }))
    }

    pub fn set_supply(
        &mut self,
        token: TokenId,
        supply: TokenSupply,
        nodes: &impl NodeSource,
    ) -> Result<(), MapError> {
        self.0.put(build_token_key(KeyKind::IssuedAmount, token), supply.issued.0, nodes)?;
        self.0.put(build_token_key(KeyKind::SupplyCap, token), supply.cap.0, nodes)
    }

    pub fn get_outflow_level(
        &mut self,
        token: TokenId,
        nodes: &impl NodeSource,
    ) -> Result<Option<OutflowLevel>, MapError> {
        let amount = self.0.get(build_token_key(KeyKind::OutflowLevel, token), nodes)?;
        let time_ms = self.0.get(build_token_key(KeyKind::OutflowTime, token), nodes)?;
        let Some((amount, time_ms)) = amount.zip(time_ms) else { return Ok(None) };
        let error = MapError::Malformed("the time of an outflow level is above 2^64 - 1");
        let updated_at_ms = time_ms.try_into().map_err(|_| error)?;
        Ok(Some(OutflowLevel { amount: Amount(amount), updated_at_ms }))
    }

    pub fn set_outflow_level(
        &mut self,
        token: TokenId,
        level: OutflowLevel,
        nodes: &impl NodeSource,
    ) -> Result<(), MapError> {
        self.0.put(build_token_key(KeyKind::OutflowLevel, token), level.amount.0, nodes)?;
        self.0.put(build_token_key(KeyKind::OutflowTime, token), level.updated_at_ms.into(), nodes)
    }

    /// Also lists the levels of limits that have ended, which a later limit continues.
    pub fn list_outflow_levels(
        &mut self,
        nodes: &impl NodeSource,
    ) -> Result<BTreeMap<TokenId, OutflowLevel>, MapError> {
        let (kind, mut levels) = (KeyKind::OutflowLevel, BTreeMap::new());
        let mut start_key = build_map_key(kind, ChainId(0), 0);
        while let Some(token) = self.find_token_of_kind(kind, start_key, nodes)? {
            levels.extend(self.get_outflow_level(token, nodes)?.map(|level| (token, level)));
            start_key = build_token_key(kind, token) + 1;
        }
        Ok(levels)
    }
}
