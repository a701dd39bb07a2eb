//! The TOML file that describes a [`Topology`]. `docs/deployment.md` describes each key.

use std::collections::BTreeMap;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::{Path, PathBuf};

use buttonwood_protocol::limits::MAX_CHAINS;
use buttonwood_protocol::{
    Address, Amount, ChainId, ProtocolVersion, Quota, TokenId, TokenList, TokenListing,
};
use serde::Deserialize;
use serde_with::{As, DisplayFromStr, MapPreventDuplicates, Same};
use toml::{Table, Value};

use super::allocations_file::read_allocations;
use crate::addresses::parse_port;
use crate::files::{generate_key, read_toml_file};
use crate::object_store_spec::ObjectStoreTable;
use crate::{
    ChainSpec, ConfigError, ConfigErrorCode, HostSpec, NetworkSpec, RoleSettings, Topology,
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TopologyFile {
    chain_count: usize,
    hosts: Vec<HostSpec>,
    #[serde(default, with = "As::<Option<DisplayFromStr>>")]
    token_authority: Option<Address>,
    allocations_file: Option<PathBuf>,
    #[serde(default, with = "As::<MapPreventDuplicates<DisplayFromStr, Same>>")]
    tokens: BTreeMap<TokenId, TokenTable>,
    #[serde(default)]
    quota: QuotaTable,
    #[serde(default, with = "As::<MapPreventDuplicates<DisplayFromStr, Same>>")]
    chains: BTreeMap<ChainId, ChainTable>,
    checker_count: Option<NonZeroU16>,
    relayer_count: Option<NonZeroU16>,
    gateway_count: Option<NonZeroU16>,
    attestation_threshold: Option<u8>,
    protocol_version: Option<u8>,
    #[serde(default)]
    settings: RoleSettings,
    object_store: Option<ObjectStoreTable>,
    controller_address: Option<String>,
    #[serde(default)]
    hosted_members: Vec<PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ChainTable {
    weight: Option<NonZeroU32>,
    #[serde(default, with = "As::<Option<DisplayFromStr>>")]
    token_authority: Option<Address>,
    #[serde(default)]
    quota: QuotaTable,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TokenTable {
    symbol: String,
    decimals: u8,
    #[serde(default, with = "As::<Option<DisplayFromStr>>")]
    supply_cap_base_units: Option<Amount>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct QuotaTable {
    exits_per_second: Option<NonZeroU32>,
    burst_seconds: Option<NonZeroU32>,
}

fn replace_if_set<T>(value: &mut T, replacement: Option<impl Into<T>>) {
    if let Some(replacement) = replacement {
        *value = replacement.into();
    }
}

impl QuotaTable {
    fn apply_to(&self, quota: &mut Quota) {
        replace_if_set(&mut quota.exits_per_second, self.exits_per_second);
        replace_if_set(&mut quota.burst_seconds, self.burst_seconds);
    }
}

/// Returns the file's `settings` table, with the one setting that follows from another.
fn read_named_settings(path: &Path, parsed: &RoleSettings) -> Result<Table, ConfigError> {
    let Some(Value::Table(mut settings)) = read_toml_file::<Table>(path)?.remove("settings") else {
        return Ok(Table::new());
    };
    if let Some(interval_ms) = parsed.build_aggregator_settings().submission_interval_ms
        && let Value::Table(aggregator) =
            settings.entry("aggregator").or_insert(Table::new().into())
    {
        aggregator.insert("submission_interval_ms".to_owned(), Value::Integer(interval_ms as i64));
    }
    Ok(settings)
}

impl Topology {
    /// Parses and validates the file at `path`, and the allocations that it names.
    pub fn read(path: &Path) -> Result<Self, ConfigError> {
        Self::read_file(path, true)
    }

    /// For a network that exists already.
    pub fn read_without_allocations(path: &Path) -> Result<Self, ConfigError> {
        Self::read_file(path, false)
    }

    fn read_file(path: &Path, reads_allocations: bool) -> Result<Self, ConfigError> {
        let refuse = |key: &str, cause: String| {
            ConfigError::new(ConfigErrorCode::InvalidValue, path, cause).with_key(key)
        };
        let file: TopologyFile = read_toml_file(path)?;
        let chain_count = file.chain_count;
        if !(1..=MAX_CHAINS).contains(&chain_count) {
            let cause = format!("it is {chain_count}; expected 1 to {MAX_CHAINS}");
            return Err(refuse("chain_count", cause));
        }
        file.settings
            .validate()
            .map_err(|(key, cause)| refuse(&format!("settings.{key}"), cause))?;

        let key = generate_key();
        let token_authority = file.token_authority.unwrap_or(key.get_public_key().into());
        let mut default_chain = ChainSpec::new(token_authority, Vec::new());
        file.quota.apply_to(&mut default_chain.quota);
        let mut chains = vec![default_chain; chain_count];
        for (id, table) in file.chains {
            let chain = chains.get_mut(id.0 as usize).ok_or_else(|| {
                refuse(&format!("chains.{id}"), format!("chain_count is only {chain_count}"))
            })?;
            replace_if_set(&mut chain.weight, table.weight);
            replace_if_set(&mut chain.token_authority, table.token_authority);
            table.quota.apply_to(&mut chain.quota);
        }

        let mut topology = Self::new(file.hosts, NetworkSpec::new(chains));
        topology.token_authority_key = file.token_authority.is_none().then_some(key);
        let spec = &mut topology.spec;
        spec.settings = file.settings;
        spec.object_store =
            file.object_store.map(|table| table.read_credentials(path, chain_count)).transpose()?;
        let mut tokens = TokenList::default();
        for (&token, table) in &file.tokens {
            let (symbol, decimals) = (table.symbol.clone(), table.decimals);
            let listing = TokenListing { token, symbol, decimals };
            let added = tokens.add_listing(&listing);
            added.map_err(|error| refuse(&format!("tokens.\"{token}\""), error.to_string()))?;
            spec.token_listings.push(listing);
            spec.supply_caps.extend(table.supply_cap_base_units.map(|cap| (token, cap)));
        }
        replace_if_set(&mut spec.checker_count, file.checker_count);
        replace_if_set(&mut spec.relayer_count, file.relayer_count);
        replace_if_set(&mut spec.gateway_count, file.gateway_count);
        replace_if_set(&mut spec.attestation_threshold, file.attestation_threshold);
        topology.protocol_version =
            (file.protocol_version.map(ProtocolVersion::try_from).transpose())
                .map_err(|error| refuse("protocol_version", error.to_string()))?;
        replace_if_set(&mut topology.spec.protocol_version, topology.protocol_version);
        topology.locate_nodes().map_err(|cause| refuse("hosts", cause))?;
        let directory = path.parent().unwrap_or(Path::new(""));
        if let Some(address) = &file.controller_address {
            parse_port(address).map_err(|cause| refuse("controller_address", cause))?;
        }
        topology.controller_address = file.controller_address;
        topology.hosted_members =
            file.hosted_members.iter().map(|member| directory.join(member)).collect();
        topology.named_settings = read_named_settings(path, &topology.spec.settings)?;
        if let Some(allocations_file) = file.allocations_file.filter(|_| reads_allocations) {
            topology.allocation_spool = read_allocations(
                &directory.join(allocations_file),
                &tokens,
                &mut topology.spec.chains,
            )?;
        }
        // A listing cannot be changed, so no token gets a default one.
        let allocations = topology.spec.chains.iter().flat_map(|chain| &chain.allocations);
        let all_allocations =
            topology.allocation_spool.iterate_totals().chain(allocations.copied());
        if let Some(allocation) =
            all_allocations.into_iter().find(|entry| !file.tokens.contains_key(&entry.token))
        {
            let cause = "allocations_file has this token, so it needs a symbol and decimals";
            let error = ConfigError::new(ConfigErrorCode::MissingKey, path, cause);
            return Err(error.with_key(&format!("tokens.\"{}\"", allocation.token)));
        }
        Ok(topology)
    }
}
