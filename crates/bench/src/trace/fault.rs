//! The rows of `faults.csv`: each action with its validated arguments.

use std::fmt::{self, Display};
use std::str::FromStr;

use buttonwood_protocol::ChainId;
use buttonwood_rogue::Distortion;
use strum::{EnumString, IntoStaticStr, VariantNames};

use super::NEVER_MS;
use super::files::{FAULT_COLUMNS, parse_chain};
use super::table::Field;
use crate::hosts::ZONE_COUNT;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    pub time_ms: u32,
    pub action: FaultAction,
    pub target: FaultTarget,
    pub duration_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultTarget {
    Chain(ChainId),
    All,
    Aggregator,
    /// These three are the targets of the actions that need `--hosts`.
    Host(u8),
    HostOf(HostedRole),
    Zone(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum FaultAction {
    KillSequencer { claims_in_flight: Option<u32>, step: Option<PipelineStep> },
    PauseSequencer { claims_in_flight: Option<u32>, step: Option<PipelineStep> },
    KillChain,
    PauseChain,
    KillAggregatorLeader,
    KillChecker,
    KillRelayer,
    KillGateway,
    WipeReplicaDisk { role: ReplicaRole },
    RestoreOldDisk { role: ReplicaRole },
    PowerLoss,
    PartitionChain { mode: PartitionMode, direction: Direction },
    DuplicateWithdrawals { percent: f64, maximum_delay_ms: u32 },
    DuplicateClaims { percent: f64, maximum_delay_ms: u32 },
    ReplayAcknowledgedClaims { claim_count: u32 },
    StartSpam { exits_per_minute: u64, destination: Option<ChainId> },
    FloodClaims { source_chain: ChainId, claim_type: ClaimType, claims_per_second: u32 },
    StartLying { mode: LyingMode },
    StartLyingRelayer { mode: Distortion },
    PrefillExitTree { exit_count: u64 },
    PrefillClaimHistory { claim_count: u32, unclaimed_percent: u8 },
    KillFollower,
    ReplaceReplica { role: ReplicaRole },
    DamageLog { role: ReplicaRole, damage: LogDamage },
    FillDisk { role: ReplicaRole },
    SkewClocks { offset_ms: i64 },
    MeasureWindow,
    SendExpiringTransfers { validity_ms: u32 },
    SendReturnableTransfers { transfer_count: u32 },
    CrashBesideDeadReplica { role: ReplicaRole },
    StallDisk { role: ReplicaRole },
    IsolateLeader { peers: LostPeers },
    StartAbuse { mode: AbuseMode },
    FloodInvalidSignatures { operations_per_second: u32 },
    SpinProcesses { process_count: u32 },
    SlowNameResolution,
    BlockLog,
    SlowHost { resource: HostResource, percent: u8 },
    KillZone,
    PartitionZone,
}

const DEFAULT_UNCLAIMED_PERCENT: u8 = 50;

macro_rules! define_choices {
    ($($name:ident { $($variant:ident),* })*) => {$(
        #[derive(Clone, Copy, Debug, PartialEq, Eq, EnumString, strum::Display, VariantNames)]
        #[strum(serialize_all = "snake_case")]
        pub enum $name { $($variant),* }
    )*};
}

define_choices! {
    ReplicaRole { Sequencer, Follower }
    PartitionMode { WholeChain, SequencerOnly, AggregatorReplies }
    Direction { Both, Inbound, Outbound }
    PipelineStep { BeforeCommit, AfterCommit, AfterAttestation, AfterCertification }
    LogDamage { TornTail, CorruptRecord }
    ClaimType { InvalidProof, ValidSpamExit }
    HostResource { Cpu, Quota, Disk }
    HostedRole { Aggregator, Sequencer, Checker, Relayer, Gateway }
    LostPeers { Aggregator, Checkers, Relayers, OutsideGroup }
    AbuseMode {
        IdleConnections, UnreadStreams, LargeReads, LargeClaims, FinishedOperations, ResumedPayout
    }
    LyingMode {
        Overdraw, OverdrawOwnToken, MintPastCap, DoubleClaim, ClaimUncertifiedRoot,
        ClaimForgedCheckpoint, ClaimForeignExit, RewriteExitTree, WrongRangeStart, FutureTimestamp,
        PastTimestamp, UnknownRegistryVersion, Equivocate, Flood, ReadSlowly, ReadNever,
        WithholdExitData, OversizedErrors
    }
}

fn build_choice_error<T: VariantNames>(field: Field) -> String {
    field.build_error(format!("expected one of {}", T::VARIANTS.join(", ")))
}

/// The `key=value` pairs that have not been consumed yet.
struct Arguments<'a>(Vec<Field<'a>>);

impl<'a> Arguments<'a> {
    fn parse(argument: Field<'a>) -> Result<Self, String> {
        let pairs = argument.text.split(';').filter(|pair| !pair.trim().is_empty());
        let fields = pairs.map(|pair| match pair.split_once('=') {
            Some((name, text)) => Ok(Field { name: name.trim(), text: text.trim() }),
            None => Err(argument.build_error("expected key=value pairs joined by ';'")),
        });
        fields.collect::<Result<_, _>>().map(Self)
    }

    fn take_optional(&mut self, name: &str) -> Option<Field<'a>> {
        let index = self.0.iter().position(|field| field.name == name)?;
        Some(self.0.remove(index))
    }

    fn take(&mut self, name: &str) -> Result<Field<'a>, String> {
        self.take_optional(name).ok_or_else(|| format!("argument {name:?} is missing"))
    }

    fn take_choice<T: FromStr + VariantNames>(&mut self, name: &str) -> Result<T, String> {
        let field = self.take(name)?;
        field.text.parse().map_err(|_| build_choice_error::<T>(field))
    }

    fn take_optional_choice<T: FromStr + VariantNames>(
        &mut self,
        name: &str,
    ) -> Result<Option<T>, String> {
        self.0.iter().any(|field| field.name == name).then(|| self.take_choice(name)).transpose()
    }

    fn take_claims_in_flight(&mut self) -> Result<(Option<u32>, Option<PipelineStep>), String> {
        let count =
            self.take_optional("claims_in_flight").map(|field| field.parse()).transpose()?;
        match self.take_optional_choice("step")? {
            Some(step) if count.unwrap_or(0) == 0 => {
                Err(format!("step {step} needs claims_in_flight of at least 1"))
            }
            step => Ok((count, step)),
        }
    }

    fn take_unclaimed_percent(&mut self) -> Result<u8, String> {
        let Some(field) = self.take_optional("unclaimed_percent") else {
            return Ok(DEFAULT_UNCLAIMED_PERCENT);
        };
        let percent = Some(field.parse()?).filter(|percent| *percent < 100);
        percent.ok_or_else(|| field.build_error("expected 0 to 99"))
    }

    fn take_kept_percent(&mut self) -> Result<u8, String> {
        let field = self.take("percent")?;
        let percent = Some(field.parse()?).filter(|percent| (1..=100).contains(percent));
        percent.ok_or_else(|| field.build_error("expected 1 to 100"))
    }

    fn take_percent(&mut self) -> Result<f64, String> {
        let field = self.take("percent")?;
        let percent = Some(field.parse()?).filter(|percent| (0.0..=100.0).contains(percent));
        percent.ok_or_else(|| field.build_error("expected 0 to 100"))
    }
}

impl FaultAction {
    fn parse(action: Field, argument: Field, chain_count: u32) -> Result<Self, String> {
        let mut arguments = Arguments::parse(argument)?;
        let parsed = match action.text {
            "kill_sequencer" => {
                let (claims_in_flight, step) = arguments.take_claims_in_flight()?;
                Self::KillSequencer { claims_in_flight, step }
            }
            "pause_sequencer" => {
                let (claims_in_flight, step) = arguments.take_claims_in_flight()?;
                Self::PauseSequencer { claims_in_flight, step }
            }
            "kill_chain" => Self::KillChain,
            "pause_chain" => Self::PauseChain,
            "kill_aggregator_leader" => Self::KillAggregatorLeader,
            "kill_checker" => Self::KillChecker,
            "kill_relayer" => Self::KillRelayer,
            "kill_gateway" => Self::KillGateway,
            "wipe_replica_disk" => Self::WipeReplicaDisk { role: arguments.take_choice("role")? },
            "restore_old_disk" => Self::RestoreOldDisk { role: arguments.take_choice("role")? },
            "power_loss" => Self::PowerLoss,
            "partition_chain" => Self::PartitionChain {
                mode: arguments.take_choice("mode")?,
                direction: arguments.take_optional_choice("direction")?.unwrap_or(Direction::Both),
            },
            "duplicate_withdrawals" => Self::DuplicateWithdrawals {
                percent: arguments.take_percent()?,
                maximum_delay_ms: arguments.take("maximum_delay_ms")?.parse()?,
            },
            "duplicate_claims" => Self::DuplicateClaims {
                percent: arguments.take_percent()?,
                maximum_delay_ms: arguments.take("maximum_delay_ms")?.parse()?,
            },
            "replay_acknowledged_claims" => Self::ReplayAcknowledgedClaims {
                claim_count: arguments.take("claim_count")?.parse()?,
            },
            "start_spam" => Self::StartSpam {
                exits_per_minute: arguments.take("exits_per_minute")?.parse()?,
                destination: (arguments.take_optional("destination"))
                    .map(|field| parse_chain(field, chain_count))
                    .transpose()?,
            },
            "flood_claims" => Self::FloodClaims {
                source_chain: parse_chain(arguments.take("source_chain")?, chain_count)?,
                claim_type: arguments.take_choice("claim_type")?,
                claims_per_second: arguments.take("claims_per_second")?.parse()?,
            },
            "start_lying" => Self::StartLying { mode: arguments.take_choice("mode")? },
            "start_lying_relayer" => {
                Self::StartLyingRelayer { mode: arguments.take_choice("mode")? }
            }
            "prefill_exit_tree" => {
                Self::PrefillExitTree { exit_count: arguments.take("exit_count")?.parse()? }
            }
            "prefill_claim_history" => Self::PrefillClaimHistory {
                claim_count: arguments.take("claim_count")?.parse()?,
                unclaimed_percent: arguments.take_unclaimed_percent()?,
            },
            "send_expiring_transfers" => {
                Self::SendExpiringTransfers { validity_ms: arguments.take("validity_ms")?.parse()? }
            }
            "send_returnable_transfers" => Self::SendReturnableTransfers {
                transfer_count: arguments.take("transfer_count")?.parse()?,
            },
            "crash_beside_dead_replica" => {
                Self::CrashBesideDeadReplica { role: arguments.take_choice("role")? }
            }
            "stall_disk" => Self::StallDisk { role: arguments.take_choice("role")? },
            "isolate_leader" => Self::IsolateLeader { peers: arguments.take_choice("peers")? },
            "start_abuse" => Self::StartAbuse { mode: arguments.take_choice("mode")? },
            "flood_invalid_signatures" => Self::FloodInvalidSignatures {
                operations_per_second: arguments.take("operations_per_second")?.parse()?,
            },
            "spin_processes" => {
                Self::SpinProcesses { process_count: arguments.take("process_count")?.parse()? }
            }
            "slow_name_resolution" => Self::SlowNameResolution,
            "slow_host" => Self::SlowHost {
                resource: arguments.take_choice("resource")?,
                percent: arguments.take_kept_percent()?,
            },
            "kill_zone" => Self::KillZone,
            "partition_zone" => Self::PartitionZone,
            "block_log" => Self::BlockLog,
            "measure_window" => Self::MeasureWindow,
            "kill_follower" => Self::KillFollower,
            "replace_replica" => Self::ReplaceReplica { role: arguments.take_choice("role")? },
            "damage_log" => Self::DamageLog {
                role: arguments.take_choice("role")?,
                damage: arguments.take_choice("damage")?,
            },
            "fill_disk" => Self::FillDisk { role: arguments.take_choice("role")? },
            "skew_clocks" => Self::SkewClocks { offset_ms: arguments.take("offset_ms")?.parse()? },
            _ => return Err(build_choice_error::<Self>(action)),
        };
        match arguments.0.first() {
            Some(field) => Err(format!(
                "argument {:?} is repeated or does not apply to action {}",
                field.name, action.text
            )),
            None => Ok(parsed),
        }
    }

    pub fn get_name(&self) -> &'static str {
        self.into()
    }

    /// Returns the `argument` column.
    fn format_arguments(&self) -> String {
        match self {
            Self::KillSequencer { claims_in_flight: Some(count), step }
            | Self::PauseSequencer { claims_in_flight: Some(count), step } => {
                let step = step.map(|step| format!(";step={step}"));
                format!("claims_in_flight={count}{}", step.unwrap_or_default())
            }
            Self::WipeReplicaDisk { role }
            | Self::RestoreOldDisk { role }
            | Self::ReplaceReplica { role }
            | Self::CrashBesideDeadReplica { role }
            | Self::StallDisk { role }
            | Self::FillDisk { role } => {
                format!("role={role}")
            }
            Self::DamageLog { role, damage } => format!("role={role};damage={damage}"),
            Self::SendExpiringTransfers { validity_ms } => format!("validity_ms={validity_ms}"),
            Self::SendReturnableTransfers { transfer_count } => {
                format!("transfer_count={transfer_count}")
            }
            Self::IsolateLeader { peers } => format!("peers={peers}"),
            Self::StartAbuse { mode } => format!("mode={mode}"),
            Self::FloodInvalidSignatures { operations_per_second } => {
                format!("operations_per_second={operations_per_second}")
            }
            Self::SpinProcesses { process_count } => format!("process_count={process_count}"),
            Self::SlowHost { resource, percent } => {
                format!("resource={resource};percent={percent}")
            }
            Self::SkewClocks { offset_ms } => format!("offset_ms={offset_ms}"),
            Self::PartitionChain { mode, direction: Direction::Both } => format!("mode={mode}"),
            Self::PartitionChain { mode, direction } => {
                format!("mode={mode};direction={direction}")
            }
            Self::StartLying { mode } => format!("mode={mode}"),
            Self::StartLyingRelayer { mode } => format!("mode={mode}"),
            Self::DuplicateWithdrawals { percent, maximum_delay_ms }
            | Self::DuplicateClaims { percent, maximum_delay_ms } => {
                format!("percent={percent};maximum_delay_ms={maximum_delay_ms}")
            }
            Self::ReplayAcknowledgedClaims { claim_count }
            | Self::PrefillClaimHistory {
                claim_count,
                unclaimed_percent: DEFAULT_UNCLAIMED_PERCENT,
            } => format!("claim_count={claim_count}"),
            Self::PrefillClaimHistory { claim_count, unclaimed_percent } => {
                format!("claim_count={claim_count};unclaimed_percent={unclaimed_percent}")
            }
            Self::StartSpam { exits_per_minute, destination } => {
                let destination = destination.map(|chain| format!(";destination={chain}"));
                format!("exits_per_minute={exits_per_minute}{}", destination.unwrap_or_default())
            }
            Self::FloodClaims { source_chain, claim_type, claims_per_second } => format!(
                "source_chain={source_chain};claim_type={claim_type};\
                 claims_per_second={claims_per_second}"
            ),
            Self::PrefillExitTree { exit_count } => format!("exit_count={exit_count}"),
            Self::KillSequencer { claims_in_flight: None, .. }
            | Self::PauseSequencer { claims_in_flight: None, .. }
            | Self::KillFollower
            | Self::MeasureWindow
            | Self::SlowNameResolution
            | Self::BlockLog
            | Self::KillZone
            | Self::PartitionZone
            | Self::KillChain
            | Self::PauseChain
            | Self::KillAggregatorLeader
            | Self::KillChecker
            | Self::KillRelayer
            | Self::KillGateway
            | Self::PowerLoss => String::new(),
        }
    }

    /// Returns whether the action makes its target chain dishonest.
    pub fn is_dishonest(&self) -> bool {
        matches!(self, Self::StartSpam { .. } | Self::StartLying { .. })
    }

    pub fn is_flood(&self) -> bool {
        matches!(self, Self::FloodClaims { .. } | Self::FloodInvalidSignatures { .. })
    }

    /// Returns whether the action happens before the clock starts, whatever its `time_ms` is.
    pub fn is_prefill(&self) -> bool {
        matches!(
            self,
            Self::PrefillExitTree { .. }
                | Self::PrefillClaimHistory { .. }
                | Self::SkewClocks { .. }
                | Self::BlockLog
        )
    }
}

impl Fault {
    /// Parses the columns of a row of `faults.csv`.
    pub fn from_fields(fields: [&str; 5], chain_count: u32) -> Result<Self, String> {
        let build_field = |index| Field { name: FAULT_COLUMNS[index], text: fields[index] };
        Self::parse(std::array::from_fn(build_field), chain_count)
    }

    pub(super) fn parse(fields: [Field; 5], chain_count: u32) -> Result<Self, String> {
        let [time_ms, action, target_field, duration_ms, argument] = fields;
        let action = FaultAction::parse(action, argument, chain_count)?;
        let target = match target_field.text {
            text if matches!(action, FaultAction::SlowHost { .. }) => {
                let role = text.parse().ok().map(FaultTarget::HostOf);
                role.or(text.parse().ok().map(FaultTarget::Host)).ok_or_else(|| {
                    build_choice_error::<HostedRole>(target_field) + ", or a host's index"
                })?
            }
            _ if matches!(action, FaultAction::KillZone | FaultAction::PartitionZone) => {
                let zone = Some(target_field.parse()?).filter(|zone| *zone < ZONE_COUNT);
                let cause = format!("expected a zone below {ZONE_COUNT}");
                FaultTarget::Zone(zone.ok_or_else(|| target_field.build_error(cause))?)
            }
            "all" => FaultTarget::All,
            "aggregator" => FaultTarget::Aggregator,
            _ => FaultTarget::Chain(
                parse_chain(target_field, chain_count)
                    .map_err(|cause| format!("{cause} (expected a chain, all or aggregator)"))?,
            ),
        };
        if action.is_dishonest() && !matches!(target, FaultTarget::Chain(_)) {
            let cause = format!("action {} needs one chain", action.get_name());
            return Err(target_field.build_error(cause));
        }
        let duration_ms = duration_ms.parse_optional()?.unwrap_or(0);
        Ok(Self { time_ms: time_ms.parse()?, action, target, duration_ms })
    }

    /// Returns when the fault is undone, or `None` if it lasts for the whole run.
    pub fn get_end_time_ms(&self) -> Option<u64> {
        (self.duration_ms < NEVER_MS).then(|| u64::from(self.time_ms) + u64::from(self.duration_ms))
    }
}

impl Display for FaultTarget {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Chain(chain) => chain.fmt(formatter),
            Self::All => formatter.write_str("all"),
            Self::Aggregator => formatter.write_str("aggregator"),
            Self::Host(index) | Self::Zone(index) => index.fmt(formatter),
            Self::HostOf(role) => role.fmt(formatter),
        }
    }
}

/// The fault's row in `faults.csv`.
impl Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { time_ms, action, target, duration_ms } = self;
        let (name, arguments) = (action.get_name(), action.format_arguments());
        write!(formatter, "{time_ms},{name},{target},{duration_ms},{arguments}")
    }
}
