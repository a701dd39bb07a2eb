//! Listed tokens, with the symbol and decimals that the operator fixes for each.

use std::collections::BTreeSet;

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
    /// In the order of listing. Every process of a network holds them, and maps would take thrice the memory.
    listings: Vec<TokenListing>,
    /// Indexes of `listings`, by ascending token.
    token_order: Vec<u32>,
    /// Indexes of `listings`, by ascending symbol.
    symbol_order: Vec<u32>,
}

impl TokenList {
    pub fn get_tokens(&self) -> &BTreeSet<TokenId> {
        &self.tokens
    }

    fn search_token(&self, token: TokenId) -> Result<usize, usize> {
        self.token_order.binary_search_by_key(&token, |index| self.listings[*index as usize].token)
    }

    fn search_symbol(&self, symbol: &str) -> Result<usize, usize> {
        self.symbol_order
            .binary_search_by_key(&symbol, |index| &self.listings[*index as usize].symbol)
    }

    pub fn get_listing(&self, token: TokenId) -> Option<&TokenListing> {
        Some(&self.listings[self.token_order[self.search_token(token).ok()?] as usize])
    }

    pub fn find_listing(&self, symbol: &str) -> Option<&TokenListing> {
        Some(&self.listings[self.symbol_order[self.search_symbol(symbol).ok()?] as usize])
    }

    pub fn iterate_listings(&self) -> impl Iterator<Item = &TokenListing> {
        self.token_order.iter().map(|index| &self.listings[*index as usize])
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
        let Err(token_rank) = self.search_token(listing.token) else {
            return Err(RegistryError::RepeatedToken(listing.token));
        };
        let symbol_rank = match self.search_symbol(&listing.symbol) {
            Ok(rank) => {
                let TokenListing { symbol, token, .. } =
                    self.listings[self.symbol_order[rank] as usize].clone();
                return Err(RegistryError::RepeatedSymbol { symbol, token });
            }
            Err(rank) => rank,
        };
        let index = self.listings.len() as u32;
        self.tokens.insert(listing.token);
        self.token_order.insert(token_rank, index);
        self.symbol_order.insert(symbol_rank, index);
        self.listings.push(listing.clone());
        Ok(())
    }
}
