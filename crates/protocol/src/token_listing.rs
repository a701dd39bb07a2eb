//! Listed tokens, with the symbol and decimals that the operator fixes for each.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{MAX_SYMBOL_LENGTH, MAX_TOKEN_DECIMALS};
use crate::{RegistryError, TokenId};

/// Immutable once it is in the registry, so a displayed amount never changes its value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenListing {
    pub token: TokenId,
    /// Unique in the network: `A-Z`, `0-9` and `-`, starting with a letter.
    pub symbol: String,
    /// One token is `10^decimals` base units.
    pub decimals: u8,
}

impl TokenListing {
    /// Returns a listing with 0 decimals and a symbol such as `T3-0`.
    pub fn new_indivisible(token: TokenId) -> Self {
        Self { token, symbol: format!("T{}-{}", token.issuer, token.index), decimals: 0 }
    }

    fn has_valid_symbol(&self) -> bool {
        let is_allowed = |byte| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'-');
        self.symbol.len() <= MAX_SYMBOL_LENGTH
            && self.symbol.starts_with(|first: char| first.is_ascii_uppercase())
            && self.symbol.bytes().all(is_allowed)
    }
}

#[derive(Clone, Debug, Default)]
pub struct TokenList {
    tokens: BTreeSet<TokenId>,
    listings: BTreeMap<TokenId, TokenListing>,
    tokens_by_symbol: BTreeMap<String, TokenId>,
}

impl TokenList {
    pub fn get_tokens(&self) -> &BTreeSet<TokenId> {
        &self.tokens
    }

    pub fn get_listing(&self, token: TokenId) -> Option<&TokenListing> {
        self.listings.get(&token)
    }

    pub fn find_listing(&self, symbol: &str) -> Option<&TokenListing> {
        self.get_listing(*self.tokens_by_symbol.get(symbol)?)
    }

    pub fn iterate_listings(&self) -> impl Iterator<Item = &TokenListing> {
        self.listings.values()
    }

    /// An error changes nothing.
    pub fn add_listing(&mut self, listing: &TokenListing) -> Result<(), RegistryError> {
        if !listing.has_valid_symbol() {
            let quoted = listing.symbol.chars().take(2 * MAX_SYMBOL_LENGTH).collect();
            return Err(RegistryError::InvalidSymbol(quoted));
        }
        if listing.decimals > MAX_TOKEN_DECIMALS {
            return Err(RegistryError::InvalidDecimals(listing.decimals));
        }
        if self.tokens.contains(&listing.token) {
            return Err(RegistryError::RepeatedToken(listing.token));
        }
        if let Some(&token) = self.tokens_by_symbol.get(&listing.symbol) {
            return Err(RegistryError::RepeatedSymbol { symbol: listing.symbol.clone(), token });
        }
        self.tokens.insert(listing.token);
        self.tokens_by_symbol.insert(listing.symbol.clone(), listing.token);
        self.listings.insert(listing.token, listing.clone());
        Ok(())
    }
}
