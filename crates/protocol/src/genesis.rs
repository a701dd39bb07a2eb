//! The genesis of a network, which every node holds, and of one chain, which only that chain holds.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize, io};
use buttonwood_merkle::map::NoSource;

use crate::encoding::{Domain, hash_value};
use crate::{
    Address, Amount, BalanceTree, ChainId, ChainState, EpochHeader, NetworkId, Position,
    ProtocolVersion, PublicKey, Quota, TokenId, TokenListing, TokenSupply,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    /// Where checkpoint time starts, in milliseconds since 1970.
    pub time_ms: u64,
    pub operator_key: PublicKey,
    pub aggregator_key: PublicKey,
    /// Of the chains in `chains`, and of every chain with replicas that is admitted later.
    pub protocol_version: ProtocolVersion,
    pub attestation_threshold: u8,
    /// By checker id.
    pub checker_keys: Vec<PublicKey>,
    /// By chain id.
    pub chains: Vec<GenesisChain>,
    pub listed_tokens: Vec<TokenListing>,
}

/// Takes the position of `attestation_threshold`, and announces a protocol version above 1. No valid
/// threshold is 0, so a program that knows only version 1 refuses such a genesis.
const GENESIS_VERSION_TAG: u8 = 0;

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.time_ms, self.operator_key, self.aggregator_key).serialize(writer)?;
        if self.protocol_version > ProtocolVersion::V1 {
            (GENESIS_VERSION_TAG, self.protocol_version.to_number()).serialize(writer)?;
        }
        (self.attestation_threshold, &self.checker_keys, &self.chains, &self.listed_tokens)
            .serialize(writer)
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (time_ms, operator_key, aggregator_key, tag) = <_>::deserialize_reader(reader)?;
        let (protocol_version, attestation_threshold) = match tag {
            GENESIS_VERSION_TAG => {
                let (number, threshold) = <(u8, u8)>::deserialize_reader(reader)?;
                let version = ProtocolVersion::try_from(number).ok();
                let version = version.filter(|it| *it > ProtocolVersion::V1).ok_or_else(|| {
                    let message = format!("the genesis has the unknown protocol version {number}");
                    io::Error::new(io::ErrorKind::InvalidData, message)
                })?;
                (version, threshold)
            }
            threshold => (ProtocolVersion::V1, threshold),
        };
        let (checker_keys, chains, listed_tokens) = <_>::deserialize_reader(reader)?;
        Ok(Self {
            time_ms,
            operator_key,
            aggregator_key,
            protocol_version,
            attestation_threshold,
            checker_keys,
            chains,
            listed_tokens,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisChain {
    pub key: PublicKey,
    pub quota: Quota,
    pub first_header: EpochHeader,
}

impl Genesis {
    pub fn compute_network_id(&self) -> NetworkId {
        NetworkId(hash_value(Domain::Genesis, self))
    }
}

/// The `ledger_hash` of the chain's first header is the hash of this value.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainGenesis {
    pub chain: ChainId,
    /// The only wallet that may create and mint this chain's tokens.
    pub token_authority: Address,
    /// The position of the chain's first exit.
    pub first_position: Position,
    /// The tokens that this chain issues, in strictly ascending order of index.
    pub tokens: Vec<GenesisToken>,
    /// A wallet's balance is the sum of its allocations.
    pub allocations: Vec<Allocation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisToken {
    pub index: u32,
    pub supply: TokenSupply,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Allocation {
    pub wallet: Address,
    pub token: TokenId,
    pub amount: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("the allocations of token {0} add up to more than 2^128 - 1")]
    SupplyOverflow(TokenId),
    #[error("token {0} is allocated or capped, but its issuing chain is not in the genesis")]
    UnknownIssuer(TokenId),
    #[error("the allocations of token {token} add up to {issued}, above its supply cap {cap}")]
    CapExceeded { token: TokenId, issued: Amount, cap: Amount },
    #[error("token {0} is repeated or out of order; the tokens must ascend by index")]
    TokenOrder(TokenId),
}

fn sum_allocations<'a>(
    allocations: impl IntoIterator<Item = &'a Allocation>,
) -> Result<BTreeMap<TokenId, Amount>, GenesisError> {
    let mut sums = BTreeMap::<TokenId, Amount>::new();
    for Allocation { token, amount, .. } in allocations {
        let sum = sums.entry(*token).or_default();
        *sum = sum.checked_add(*amount).ok_or(GenesisError::SupplyOverflow(*token))?;
    }
    Ok(sums)
}

/// Fills in each chain's `tokens`: a token's issued amount is the sum of its allocations on all
/// `chains`, which are in id order, and so is its cap unless `supply_caps` gives one.
pub fn assign_issued_amounts(
    chains: &mut [ChainGenesis],
    supply_caps: &BTreeMap<TokenId, Amount>,
) -> Result<(), GenesisError> {
    let mut sums = sum_allocations(chains.iter().flat_map(|chain| &chain.allocations))?;
    for token in supply_caps.keys() {
        sums.entry(*token).or_default();
    }
    for chain in chains.iter_mut() {
        chain.tokens.clear();
    }
    for (token, issued) in sums {
        let cap = supply_caps.get(&token).copied().unwrap_or(issued);
        if issued > cap {
            return Err(GenesisError::CapExceeded { token, issued, cap });
        }
        let issuer = chains.get_mut(token.issuer.0 as usize);
        let issuer = issuer.ok_or(GenesisError::UnknownIssuer(token))?;
        issuer
            .tokens
            .push(GenesisToken { index: token.index, supply: TokenSupply { issued, cap } });
    }
    Ok(())
}

impl ChainGenesis {
    /// Returns the chain's state at height 0, whose header is its first header.
    pub fn build_state(&self) -> Result<ChainState, GenesisError> {
        let mut balances = BalanceTree::default();
        for (token, amount) in sum_allocations(&self.allocations)? {
            balances.set_balance(token, amount, &NoSource).expect("the new map is in memory");
        }
        let mut previous_index = None;
        for &GenesisToken { index, supply } in &self.tokens {
            let (token, TokenSupply { issued, cap }) =
                (TokenId { issuer: self.chain, index }, supply);
            if previous_index.replace(index) >= Some(index) {
                return Err(GenesisError::TokenOrder(token));
            }
            if issued > cap {
                return Err(GenesisError::CapExceeded { token, issued, cap });
            }
            balances.set_supply(token, supply, &NoSource).expect("the new map is in memory");
        }
        let header = EpochHeader {
            first_position: self.first_position,
            balance_root: balances.0.compute_root(),
            ..EpochHeader::new_empty(self.chain, hash_value(Domain::ChainGenesis, self))
        };
        let mut state = ChainState::open(header, Vec::new()).expect("height 0 has no frontier");
        state.balances = balances;
        Ok(state)
    }
}
