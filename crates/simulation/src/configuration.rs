//! The size and settings of one simulated network.

use std::time::Duration;

use buttonwood_aggregator::AggregatorSettings;
use buttonwood_chain::{ChainSettings, EpochCadence};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{Position, ProtocolVersion, Quota};
use buttonwood_replication::ReplicationSettings;
use buttonwood_runtime::simulation::SimulationSettings;
use rand::{RngExt, SeedableRng};

use crate::Random;

#[derive(Clone, Debug)]
pub struct Configuration {
    pub seed: u64,
    pub simulation: SimulationSettings,
    /// By chain id.
    pub chains: Vec<ChainSettings>,
    pub aggregator: AggregatorSettings,
    pub checker_count: u16,
    /// Runs on each checker's endpoint instead of the checker. Ignored with `has_controller`.
    pub mock_checker: Option<fn(NodeContext)>,
    pub attestation_threshold: u8,
    pub relayer_count: u16,
    pub quota: Quota,
    pub first_position: Position,
    /// Of the genesis. With version 1, the operator upgrades most chains during the faults.
    pub protocol_version: ProtocolVersion,
    /// Whether the workload sends withdrawals that fill whole epochs.
    pub has_bursts: bool,
    /// Whether it sends returnable outputs, and opens and blocks wallets.
    pub has_returns: bool,
    /// Whether three of the wallets have P-256, Ethereum and threshold keys.
    pub has_wallet_keys: bool,
    /// Whether the last chain is retired, with the faults of that instead of any other.
    pub has_retirement: bool,
    /// Whether the nodes share hosts whose supervisors follow a controller. Otherwise each has its own.
    pub has_controller: bool,
    /// Whether the network is recovered from a backup before the other faults. Not with `has_controller`.
    pub has_recovery: bool,
    pub has_object_store: bool,
    /// Whether the gateways trust the address of `Client::with_forwarded_address`.
    pub has_trusted_proxy: bool,
    /// Whether an archiver runs, and a disaster follows the other faults. Not with `has_recovery` or `has_controller`.
    pub has_archiver: bool,
    /// A short one exercises the expiry, but a new base soon hides a gap in the archived log.
    pub base_interval_seconds: u32,
    /// Whether a rolling upgrade, with rollbacks, overlaps the other faults. Not with `has_controller`.
    pub has_upgrade: bool,
    /// How long the workload runs before the first fault, so that the chains have old history.
    pub warm_up_duration: Duration,
    /// Prints faults and the nodes' log events up to this level.
    pub log_level: Option<tracing::Level>,
}

pub(crate) fn choose<T: Clone>(random: &mut Random, options: &[T]) -> T {
    options[random.random_range(0..options.len())].clone()
}

impl Configuration {
    /// Returns two chains with the default settings.
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            simulation: SimulationSettings {
                tick_ms: 4,
                is_supervised: true,
                ..SimulationSettings::default()
            },
            chains: vec![ChainSettings::default(); 2],
            aggregator: AggregatorSettings::default(),
            checker_count: 2,
            mock_checker: None,
            attestation_threshold: 1,
            relayer_count: 2,
            quota: Quota::default(),
            first_position: Position(0),
            protocol_version: ProtocolVersion::V2,
            has_bursts: false,
            has_returns: false,
            has_wallet_keys: false,
            has_retirement: false,
            has_controller: false,
            has_recovery: false,
            has_object_store: false,
            has_trusted_proxy: false,
            has_archiver: false,
            base_interval_seconds: 8,
            has_upgrade: false,
            warm_up_duration: Duration::ZERO,
            log_level: None,
        }
    }

    /// Adds an object store, to which history moves within a second.
    pub fn with_object_store(mut self) -> Self {
        let chains = self.chains.iter_mut().map(|chain| &mut chain.replication);
        for settings in chains.chain([&mut self.aggregator.replication]) {
            (settings.offload_delay_ms, settings.min_segment_bytes) = (500, 512);
        }
        Self { has_object_store: true, ..self }
    }

    /// Makes a run retire its last chain, to which two others send exits.
    pub fn with_retirement(mut self) -> Self {
        self.chains.resize(3, ChainSettings::default());
        let (protocol_version, quota) = (ProtocolVersion::V2, Quota::default());
        Self { has_retirement: true, protocol_version, quota, ..self }
    }

    /// Adds an object store and an archiver. A log that is purged at once could not be followed.
    pub fn with_archiver(mut self) -> Self {
        let chains = self.chains.iter_mut().map(|chain| &mut chain.replication);
        for settings in chains.chain([&mut self.aggregator.replication]) {
            settings.retained_log_bytes = settings.retained_log_bytes.max(256 << 10);
        }
        Self { has_archiver: true, ..self.with_object_store() }
    }

    /// Draws every setting from `seed`. A third of the seeds have an object store, and half of those
    /// have a history of more than two blocks.
    pub fn draw(seed: u64) -> Self {
        let configuration = Self::draw_without_object_store(seed);
        match seed % 6 {
            2 => configuration.with_object_store(),
            5 => Self {
                warm_up_duration: Duration::from_secs(35),
                ..configuration.with_object_store()
            },
            _ => configuration,
        }
    }

    fn draw_without_object_store(seed: u64) -> Self {
        let random = &mut Random::seed_from_u64(!seed);
        let has_bursts = random.random_ratio(1, 25);
        let small_quota = Quota { exits_per_second: 8, burst_seconds: 2 };
        let has_small_quota = !has_bursts && random.random_ratio(1, 4);
        let attestation_threshold = choose(random, &[1, 1, 1, 2]);
        Self {
            seed,
            simulation: SimulationSettings {
                tick_ms: choose(random, &[2, 4, 5, 5, 8]),
                network_delay_ms: 1..=choose(random, &[2, 5, 15, 40]),
                blocking_delay_ms: 0..=choose(random, &[0, 2, 10]),
                sync_ms: 0..=choose(random, &[1, 5, 30]),
                is_supervised: !seed.is_multiple_of(4),
                has_hash_collisions: seed % 5 == 1,
                has_uncompacted_epochs: seed % 7 < 2,
                ..SimulationSettings::default()
            },
            chains: (0..choose(random, &[2, 2, 3])).map(|_| draw_chain_settings(random)).collect(),
            aggregator: AggregatorSettings {
                checkpoint_interval_ms: choose(random, &[20, 20, 100]),
                headers_per_second: choose(random, &[250, 250, 250, 10]),
                header_burst: choose(random, &[256, 256, 256, 4]),
                replication: draw_replication_settings(random),
                ..AggregatorSettings::default()
            },
            checker_count: u16::from(attestation_threshold) + random.random_range(0..=1),
            mock_checker: None,
            attestation_threshold,
            relayer_count: random.random_range(1..=2),
            quota: if has_small_quota { small_quota } else { Quota::default() },
            first_position: Position(choose(random, &[0, 0, u64::from(u32::MAX) - 20])),
            protocol_version: if seed % 11 < 4 { ProtocolVersion::V1 } else { ProtocolVersion::V2 },
            has_bursts,
            has_returns: false,
            has_wallet_keys: false,
            has_retirement: false,
            has_controller: false,
            has_recovery: false,
            has_object_store: false,
            has_trusted_proxy: false,
            has_archiver: false,
            base_interval_seconds: if seed % 5 < 2 { 600 } else { 8 },
            has_upgrade: false,
            warm_up_duration: Duration::ZERO,
            log_level: None,
        }
    }
}

fn draw_chain_settings(random: &mut Random) -> ChainSettings {
    let is_fixed = random.random_ratio(1, 10);
    ChainSettings {
        epoch_cadence: if is_fixed { EpochCadence::Fixed } else { EpochCadence::Adaptive },
        min_epoch_interval_ms: choose(random, &[10, 100, 100, 400]),
        seal_delay_ms: ChainSettings::default().seal_delay_ms,
        max_epoch_bytes: 1 << 20,
        replication: draw_replication_settings(random),
    }
}

/// Small intervals make flushes, purges and snapshots happen within seconds.
fn draw_replication_settings(random: &mut Random) -> ReplicationSettings {
    ReplicationSettings {
        min_flush_interval_ms: 0,
        flush_interval_bytes: choose(random, &[2 << 10, 8 << 10, 32 << 10, 2 << 20]),
        retained_log_bytes: choose(random, &[0, 4 << 10, 64 << 20]),
        ..ReplicationSettings::default()
    }
}
