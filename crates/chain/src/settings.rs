//! A chain replica's settings. All replicas of a chain should have the same.

use std::collections::BTreeMap;
use std::str::FromStr;

use buttonwood_delivery::DeliveryFilter;
use buttonwood_protocol::{ChainId, ParseError};
use buttonwood_replication::ReplicationSettings;
use serde::{Deserialize, Serialize};

use crate::sequencer::{MAX_EPOCH_BYTES, MIN_EPOCH_BYTES};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EpochCadence {
    /// Seals an epoch as soon as there is work and `min_epoch_interval_ms` has passed.
    #[default]
    Adaptive,
    /// Seals one epoch every 10 s, and earlier only when it is full or has used up the quota.
    Fixed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ChainSettings {
    pub epoch_cadence: EpochCadence,
    pub min_epoch_interval_ms: u64,
    /// An epoch that reaches this size is sealed at once.
    pub max_epoch_bytes: usize,
    pub policy: ClaimPolicy,
    pub replication: ReplicationSettings,
}

/// Which exits the chain claims. Tokens are written `issuer:index` and amounts as decimal strings.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClaimPolicy {
    pub blocked_sources: Vec<u32>,
    /// `None` accepts the tokens that the registry lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub accepted_tokens: Option<Vec<String>>,
    /// Each token's smallest amount that is claimed automatically.
    pub minimum_amounts: BTreeMap<String, String>,
}

impl Default for ChainSettings {
    fn default() -> Self {
        Self {
            epoch_cadence: EpochCadence::default(),
            min_epoch_interval_ms: 100,
            max_epoch_bytes: 4 << 20,
            policy: ClaimPolicy::default(),
            replication: ReplicationSettings::default(),
        }
    }
}

impl ChainSettings {
    pub fn validate(&self) -> Result<(), String> {
        for (name, value, range) in [
            ("min_epoch_interval_ms", self.min_epoch_interval_ms, 10..=3_000),
            (
                "max_epoch_bytes",
                self.max_epoch_bytes as u64,
                MIN_EPOCH_BYTES as u64..=MAX_EPOCH_BYTES as u64,
            ),
        ] {
            if !range.contains(&value) {
                let (minimum, maximum) = range.into_inner();
                return Err(format!("{name} is {value}; it must be from {minimum} to {maximum}"));
            }
        }
        self.policy.build_filter()?;
        self.replication.validate().map_err(|error| error.to_string())
    }
}

impl ClaimPolicy {
    pub(crate) fn build_filter(&self) -> Result<DeliveryFilter, String> {
        fn parse_value<T: FromStr<Err = ParseError>>(key: &str, text: &str) -> Result<T, String> {
            text.parse().map_err(|error| format!("policy.{key}: {error}"))
        }
        let accepted_tokens = self.accepted_tokens.as_ref().map(|tokens| {
            tokens.iter().map(|token| parse_value("accepted_tokens", token)).collect()
        });
        let minimum_amounts = self.minimum_amounts.iter().map(|(token, amount)| {
            Ok((parse_value("minimum_amounts", token)?, parse_value("minimum_amounts", amount)?))
        });
        Ok(DeliveryFilter {
            blocked_sources: self.blocked_sources.iter().copied().map(ChainId).collect(),
            accepted_tokens: accepted_tokens.transpose()?,
            minimum_amounts: minimum_amounts.collect::<Result<_, String>>()?,
        })
    }
}
