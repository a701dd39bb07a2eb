//! Converts a chain's token authority and outflow limits from and to their message.

use buttonwood_messages::ApiError;
use buttonwood_messages::chain_rules::{ChainRulesStatus, OutflowStatus};
use buttonwood_protocol::{Height, OutflowLimit, RegistryVersion};

use crate::field::{parse_address, parse_amount, parse_text, require_field};
use crate::proto;

impl From<&ChainRulesStatus> for proto::GetChainRulesResponse {
    fn from(status: &ChainRulesStatus) -> Self {
        let describe_limit = |OutflowStatus { token, limit, available }: &_| proto::OutflowLimit {
            token: token.to_string(),
            capacity: limit.capacity.to_string(),
            refill_per_second: limit.refill_per_second.to_string(),
            available: available.to_string(),
        };
        Self {
            height: Some(status.height.0),
            registry_version: Some(status.registry_version.0),
            token_authority: status.token_authority.to_string(),
            outflow_limits: status.outflow_limits.iter().map(describe_limit).collect(),
        }
    }
}

fn parse_limit(status: &proto::OutflowLimit) -> Result<OutflowStatus, ApiError> {
    Ok(OutflowStatus {
        token: parse_text("token", &status.token)?,
        limit: OutflowLimit {
            capacity: parse_amount("capacity", &status.capacity)?,
            refill_per_second: parse_amount("refill_per_second", &status.refill_per_second)?,
        },
        available: parse_amount("available", &status.available)?,
    })
}

impl TryFrom<proto::GetChainRulesResponse> for ChainRulesStatus {
    type Error = ApiError;

    fn try_from(response: proto::GetChainRulesResponse) -> Result<Self, ApiError> {
        let version = require_field("registry_version", response.registry_version)?;
        Ok(Self {
            height: Height(require_field("height", response.height)?),
            registry_version: RegistryVersion(version),
            token_authority: parse_address("token_authority", &response.token_authority)?,
            outflow_limits: response
                .outflow_limits
                .iter()
                .map(parse_limit)
                .collect::<Result<_, _>>()?,
        })
    }
}
