//! The rows of `faults.csv`: each action with its validated arguments.

use std::fmt::{self, Display};
use std::str::FromStr;

use buttonwood_protocol::ChainId;
use strum::{EnumString, IntoStaticStr, VariantNames};

use super::NEVER_MS;
use super::files::parse_chain;
use super::table::Field;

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
}

#[derive(Clone, Copy, Debug, PartialEq, IntoStaticStr, VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum FaultAction {
    KillSequencer { claims_in_flight: Option<u32> },
    PauseSequencer { claims_in_flight: Option<u32> },
    KillChain,
    PauseChain,
    KillAggregatorLeader,
    KillChecker,
    KillRelayer,
    KillGateway,
    WipeReplicaDisk { role: ReplicaRole },
    RestoreOldDisk { role: ReplicaRole },
    PowerLoss,
    PartitionChain { mode: PartitionMode },
    DuplicateWithdrawals { percent: f64, maximum_delay_ms: u32 },
    DuplicateClaims { percent: f64, maximum_delay_ms: u32 },
    ReplayAcknowledgedClaims { claim_count: u32 },
    StartSpam { exits_per_minute: u64 },
    FloodClaims { source_chain: ChainId, claim_type: ClaimType, claims_per_second: u32 },
    StartLying { mode: LyingMode },
    PrefillExitTree { exit_count: u64 },
    PrefillClaimHistory { claim_count: u32 },
}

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
    ClaimType { InvalidProof, ValidSpamExit }
    LyingMode { Overdraw, DoubleClaim, ClaimUncertifiedRoot, Equivocate, WithholdExitData }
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

    fn take_claims_in_flight(&mut self) -> Result<Option<u32>, String> {
        self.take_optional("claims_in_flight").map(|field| field.parse()).transpose()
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
                Self::KillSequencer { claims_in_flight: arguments.take_claims_in_flight()? }
            }
            "pause_sequencer" => {
                Self::PauseSequencer { claims_in_flight: arguments.take_claims_in_flight()? }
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
            "partition_chain" => Self::PartitionChain { mode: arguments.take_choice("mode")? },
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
            "start_spam" => {
                Self::StartSpam { exits_per_minute: arguments.take("exits_per_minute")?.parse()? }
            }
            "flood_claims" => Self::FloodClaims {
                source_chain: parse_chain(arguments.take("source_chain")?, chain_count)?,
                claim_type: arguments.take_choice("claim_type")?,
                claims_per_second: arguments.take("claims_per_second")?.parse()?,
            },
            "start_lying" => Self::StartLying { mode: arguments.take_choice("mode")? },
            "prefill_exit_tree" => {
                Self::PrefillExitTree { exit_count: arguments.take("exit_count")?.parse()? }
            }
            "prefill_claim_history" => {
                Self::PrefillClaimHistory { claim_count: arguments.take("claim_count")?.parse()? }
            }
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
    pub fn format_arguments(&self) -> String {
        match self {
            Self::KillSequencer { claims_in_flight: Some(count) }
            | Self::PauseSequencer { claims_in_flight: Some(count) } => {
                format!("claims_in_flight={count}")
            }
            Self::WipeReplicaDisk { role } | Self::RestoreOldDisk { role } => {
                format!("role={role}")
            }
            Self::PartitionChain { mode } => format!("mode={mode}"),
            Self::StartLying { mode } => format!("mode={mode}"),
            Self::DuplicateWithdrawals { percent, maximum_delay_ms }
            | Self::DuplicateClaims { percent, maximum_delay_ms } => {
                format!("percent={percent};maximum_delay_ms={maximum_delay_ms}")
            }
            Self::ReplayAcknowledgedClaims { claim_count }
            | Self::PrefillClaimHistory { claim_count } => format!("claim_count={claim_count}"),
            Self::StartSpam { exits_per_minute } => format!("exits_per_minute={exits_per_minute}"),
            Self::FloodClaims { source_chain, claim_type, claims_per_second } => format!(
                "source_chain={source_chain};claim_type={claim_type};\
                 claims_per_second={claims_per_second}"
            ),
            Self::PrefillExitTree { exit_count } => format!("exit_count={exit_count}"),
            Self::KillSequencer { claims_in_flight: None }
            | Self::PauseSequencer { claims_in_flight: None }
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

    /// Returns whether the action happens before the clock starts, whatever its `time_ms` is.
    pub fn is_prefill(&self) -> bool {
        matches!(self, Self::PrefillExitTree { .. } | Self::PrefillClaimHistory { .. })
    }
}

impl Fault {
    pub(super) fn parse(fields: [Field; 5], chain_count: u32) -> Result<Self, String> {
        let [time_ms, action, target_field, duration_ms, argument] = fields;
        let action = FaultAction::parse(action, argument, chain_count)?;
        let target = match target_field.text {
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
