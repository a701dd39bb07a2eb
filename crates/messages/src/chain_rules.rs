//! The call that reads a chain's token authority and outflow limits.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::limits::MAX_OUTFLOW_LIMITS;
use buttonwood_protocol::{
    Address, Amount, Height, OutflowLimit, RegistryVersion, TokenId, read_list,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GetChainRules;

/// After the chain's latest committed epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainRulesStatus {
    pub height: Height,
    /// Of that epoch's header. The chain has yet to adopt any later change.
    pub registry_version: RegistryVersion,
    pub token_authority: Address,
    /// In token order.
    #[borsh(deserialize_with = "read_list::<MAX_OUTFLOW_LIMITS, _, _>")]
    pub outflow_limits: Vec<OutflowStatus>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutflowStatus {
    pub token: TokenId,
    pub limit: OutflowLimit,
    /// At the header's timestamp.
    pub available: Amount,
}
