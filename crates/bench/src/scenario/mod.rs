//! The named scenarios of `generate`. A new scenario is one more entry of [`SCENARIOS`].

mod faults;
mod growth;
mod hosts;
mod isolation;
mod latency;
mod performance;
mod random_faults;
mod throughput;
mod timeline;
mod workload;

use anyhow::{Context, ensure};

use crate::trace::Trace;
pub use workload::{RateStep, Workload};

pub struct Scenario {
    pub name: &'static str,
    pub description: &'static str,
    /// The workload at scale 1.
    pub workload: Workload,
    /// Adds faults or further rows to the trace that was generated from the scaled workload and
    /// the seed.
    pub extend_trace: Option<fn(&mut Trace, &Workload, u64)>,
}

const PEAK: Workload = Workload {
    chain_count: 300,
    min_chain_count: 2,
    wallet_count: 2_000_000,
    token_count: 100,
    transfers_per_second: 15_000.0,
    duration_s: 60,
    period_count: 1,
    busiest_chain_share: 0.3,
    busiest_destination_share: None,
    has_dormant_chains: false,
    shifts_busiest_chain: false,
    has_surging_source: false,
    is_reversed: false,
    burst_duration_ms: 1_000,
    burst_multiplier: 2.0,
    peak_multiplier: 1.0,
    manual_claim_share: 0.04,
    unclaimed_share: 0.01,
    max_claim_delay_ms: 5_000,
};

/// Its bursts have four times the average rate.
const BURSTY_PEAK: Workload = Workload { burst_duration_ms: 500, burst_multiplier: 4.75, ..PEAK };

const SCENARIOS: &[Scenario] = &[
    Scenario {
        name: "peak",
        description: "300 chains, 2 million wallets and 15,000 skewed transfers/s for 60 s",
        workload: PEAK,
        extend_trace: None,
    },
    performance::LONG_PEAK,
    performance::SPAM,
    performance::AIMED_SPAM,
    performance::SPAM_COST,
    performance::SPAM_RESTART,
    performance::FLOODS,
    performance::LEADER_DEATHS,
    performance::HOT_WALLETS,
    performance::HIGHEST_RATE,
    performance::AUTOMATIC_RATE,
    performance::OVERLOAD,
    performance::DEEP_EXIT_TREE,
    performance::CLAIM_HISTORY,
    latency::SHIFTING_PEAK,
    latency::BUSIEST_CHAIN_CHANGE,
    latency::SUDDEN_FLOODS,
    latency::BUSY_NEIGHBOURS,
    latency::IDLE,
    throughput::ONE_SOURCE,
    throughput::SURGING_SOURCE,
    throughput::AGING_SOURCE,
    throughput::ONE_DESTINATION,
    throughput::AGING_DESTINATION,
    throughput::BURSTY_RATE,
    throughput::BURSTY_OVERLOAD,
    throughput::MILLION,
    throughput::SHIFTING_NETWORK,
    throughput::TWO_MILLION,
    hosts::LARGE_NETWORK,
    hosts::ZIPF_RATE,
    hosts::ZIPF_NETWORK,
    growth::GROWTH,
    growth::GROWTH_ZONE_LOSS,
    hosts::HOSTS_BASELINE,
    hosts::SLOW_HOST,
    hosts::SLOW_HOST_QUOTA,
    hosts::SLOW_HOST_DISK,
    hosts::SLOW_AGGREGATOR_HOST,
    hosts::SLOW_GATEWAY_HOST,
    hosts::SLOW_RELAYER_HOST,
    hosts::ZONE_KILL,
    hosts::ZONE_PARTITION,
    faults::SEQUENCER_FAILOVER,
    faults::DISK_LOSS,
    faults::PROCESS_FAILURES,
    faults::PARTITIONS,
    faults::FINAL_ERRORS,
    faults::RETURNS,
    isolation::ABUSE,
    isolation::ABUSE_BASELINE,
    isolation::INVALID_SIGNATURES,
    isolation::SICK_SEQUENCERS,
    isolation::SICK_AGGREGATOR,
    random_faults::RANDOM_FAULTS,
    random_faults::SPAM_AND_RANDOM_FAULTS,
];

#[derive(Clone, Debug, Default, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct GenerateOptions {
    /// The scenario's name.
    #[arg(long, value_parser = list_scenario_names())]
    pub scenario: String,
    /// Multiplies the chain count, the wallet count and the rate.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// The same seed gives the same trace.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Replaces the scenario's duration.
    #[arg(long)]
    pub duration_s: Option<u32>,
    /// Replaces the scaled average rate, in transfers a second.
    #[arg(long)]
    pub rate: Option<f64>,
    /// Steady rates in turn, such as 5000x10,20000x30, in place of the duration, the rate and the bursts.
    #[arg(long, value_delimiter = ',', value_name = "RATExSECONDS", conflicts_with_all = ["duration_s", "rate"])]
    #[serde(default)]
    pub steps: Vec<RateStep>,
    /// Replaces the scaled number of chains.
    #[arg(long)]
    pub chain_count: Option<u32>,
    /// Replaces the scaled number of funded wallets.
    #[arg(long)]
    pub wallet_count: Option<u32>,
    /// Replaces the number of tokens.
    #[arg(long)]
    pub token_count: Option<u32>,
}

fn list_scenario_names() -> clap::builder::PossibleValuesParser {
    let values = SCENARIOS.iter().map(|scenario| {
        clap::builder::PossibleValue::new(scenario.name).help(scenario.description)
    });
    clap::builder::PossibleValuesParser::new(values)
}

pub fn generate_trace(options: &GenerateOptions) -> anyhow::Result<Trace> {
    let GenerateOptions { scenario: name, scale, seed, duration_s, rate, .. } = options;
    let scenario = SCENARIOS.iter().find(|scenario| scenario.name == name);
    let scenario = scenario.with_context(|| format!("scenario {name:?} does not exist"))?;
    ensure!(scale.is_finite() && *scale > 0.0, "scale {scale} is invalid: expected more than 0");
    let mut workload = scenario.workload.apply_scale(*scale);
    workload.duration_s = duration_s.unwrap_or(workload.duration_s);
    workload.transfers_per_second = rate.unwrap_or(workload.transfers_per_second);
    workload.chain_count = options.chain_count.unwrap_or(workload.chain_count);
    workload.wallet_count = options.wallet_count.unwrap_or(workload.wallet_count);
    workload.token_count = options.token_count.unwrap_or(workload.token_count);
    workload = workload.apply_steps(&options.steps);
    let mut trace = workload.generate_trace(*seed, &options.steps)?;
    if let Some(extend_trace) = scenario.extend_trace {
        extend_trace(&mut trace, &workload, *seed);
    }
    Ok(trace)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::trace::NEVER_MS;

    fn build_options(seed: u64) -> GenerateOptions {
        let scenario = "peak".into();
        GenerateOptions { scenario, scale: 0.1, seed, duration_s: Some(20), ..Default::default() }
    }

    #[test]
    fn peak_has_its_rate_skew_bursts_and_claim_modes() {
        let trace = generate_trace(&build_options(1)).unwrap();
        let compute_share = |is_counted: &dyn Fn(&crate::trace::Transfer) -> bool| {
            trace.transfers.iter().filter(|row| is_counted(row)).count() as f64 / 30_000.0
        };
        assert_eq!((trace.chain_count, trace.accounts.len()), (30, 200_030));
        assert!((0.97..1.03).contains(&compute_share(&|_| true)));
        assert!((0.28..0.32).contains(&compute_share(&|row| row.source.0 == 0)));
        assert!((0.04..0.06).contains(&compute_share(&|row| row.claim_delay_ms.is_some())));
        assert!(compute_share(&|row| row.claim_delay_ms == Some(NEVER_MS)) > 0.005);
        assert!((0..20).any(|second| compute_share(&|row| row.time_ms / 1000 == second) > 0.08));
        assert!(trace.transfers.is_sorted_by_key(|row| row.time_ms));
        assert!(trace.transfers.iter().all(|row| row.source != row.destination));
    }

    #[test]
    fn genesis_funds_every_wallet_and_covers_all_of_its_withdrawals() {
        let trace = generate_trace(&build_options(2)).unwrap();
        let mut balances = BTreeMap::new();
        let mut is_funded = vec![false; trace.accounts.len()];
        for allocation in &trace.allocations {
            is_funded[allocation.account as usize] = allocation.amount > 0;
            let key = (allocation.account, allocation.token);
            assert_eq!(balances.insert(key, allocation.amount), None);
        }
        assert!(!is_funded.contains(&false));
        for row in &trace.transfers {
            let balance = balances.get_mut(&(row.sender, row.token)).unwrap();
            *balance = balance.checked_sub(row.amount).unwrap();
        }
    }

    #[test]
    fn counts_replace_the_scaled_ones() {
        let (chain_count, wallet_count, token_count) = (Some(7), Some(500), Some(3));
        let options =
            GenerateOptions { chain_count, wallet_count, token_count, ..build_options(1) };
        let trace = generate_trace(&options).unwrap();
        // Each chain also has a reserved wallet, with the filler token.
        assert_eq!(
            (trace.chain_count, trace.accounts.len(), trace.list_tokens().len()),
            (7, 507, 4)
        );
    }

    #[test]
    fn steps_set_each_rate_and_a_surge_comes_from_chain_0() {
        let steps = ["1000x4", "5000x2", "0x1"].map(|step| step.parse().unwrap()).to_vec();
        let scenario = "surging-source".into();
        let options = GenerateOptions { scenario, steps, duration_s: None, ..build_options(1) };
        let rows = generate_trace(&options).unwrap().transfers;
        // In hundreds: all rows of a period of 2 s, and those that chain 0 does not send.
        let count_rows = |period: u32| {
            let rows = rows.iter().filter(|row| row.time_ms / 2_000 == period);
            [rows.clone().count() / 100, rows.filter(|row| row.source.0 != 0).count() / 100]
        };
        let counts = [0, 1, 2, 3].map(count_rows);
        let expected_counts = [20, 15, 20, 15, 100, 15, 0, 0];
        let mut pairs = counts.as_flattened().iter().zip(expected_counts);
        assert!(pairs.all(|(count, expected)| count.abs_diff(expected) <= 3), "{counts:?}");
    }

    #[test]
    fn the_seed_determines_the_trace() {
        let [first, same, other] =
            [3, 3, 4].map(|seed| generate_trace(&build_options(seed)).unwrap());
        assert!(first == same && first != other);
    }

    #[test]
    fn every_scenario_scales_down_and_has_its_faults_in_order() {
        for Scenario { name, .. } in SCENARIOS {
            let options =
                GenerateOptions { scenario: (*name).into(), scale: 1e-4, ..build_options(1) };
            assert!(
                generate_trace(&options).unwrap().faults.is_sorted_by_key(|fault| fault.time_ms)
            );
        }
    }

    #[test]
    fn invalid_parameters_are_named() {
        for (options, expected) in [
            (GenerateOptions { scale: 0.0, ..build_options(0) }, "scale 0"),
            (GenerateOptions { scale: 1e6, ..build_options(0) }, "chain_count 300000000"),
            (GenerateOptions { rate: Some(-1.0), ..build_options(0) }, "rate -1"),
            (GenerateOptions { duration_s: Some(0), ..build_options(0) }, "duration_s 0"),
            (GenerateOptions { chain_count: Some(1), ..build_options(0) }, "chain_count 1"),
            (GenerateOptions { token_count: Some(0), ..build_options(0) }, "token_count 0"),
            (GenerateOptions { wallet_count: Some(!0), ..build_options(0) }, "wallet_count 42"),
        ] {
            let message = generate_trace(&options).err().unwrap().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
