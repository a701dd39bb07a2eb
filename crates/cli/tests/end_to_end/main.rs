//! Tests of the `buttonwood` binary, on clusters of real processes.

mod api;
mod api_key_scope;
mod api_keys;
mod auditor;
mod chain_operator;
mod chain_rules;
mod commands;
#[cfg(target_os = "linux")]
mod core_dumps;
mod curl;
mod daily_audits;
mod damaged_data;
mod differential;
#[cfg(target_os = "linux")]
mod formats;
mod guards;
mod harness;
#[cfg(target_os = "linux")]
mod health;
#[cfg(target_os = "linux")]
mod hosts;
mod hub_calls;
mod input_cases;
mod kills;
mod listings;
mod monitoring;
mod nodes;
#[cfg(target_os = "linux")]
mod operator;
mod outage;
mod packed_stream;
mod payout_outcomes;
mod payouts;
#[cfg(target_os = "linux")]
mod processes;
mod public_port;
mod read_floods;
mod references;
#[cfg(target_os = "linux")]
mod replaced_hosts;
#[cfg(target_os = "linux")]
mod retirement;
mod returns;
mod self_signed_tls;
#[cfg(target_os = "linux")]
mod shared_resources;
mod statements;
mod stopped_chains;
mod three_chains;
#[cfg(target_os = "linux")]
mod tutorial;
mod wallet_errors;
#[cfg(target_os = "linux")]
mod wallet_keys;
mod wallets;
