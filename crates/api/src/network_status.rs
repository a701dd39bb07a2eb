//! Converts the network's status and a replica's status from and to their messages.

use std::collections::BTreeMap;

use buttonwood_messages::ApiError;
use buttonwood_messages::aggregator::{ChainStatus, NetworkStatus, TransferCounts};
use buttonwood_messages::chain::ReplicaStatus;
use buttonwood_messages::health::{
    ArchiveHealth, CutAge, DeliverySurvey, NetworkProblem, NetworkProblemKind, UndeliveredExit,
};
use buttonwood_protocol::{ChainId, Height, Position, Quota};

use crate::field::{
    decode_field, decode_optional_field, encode_field, parse_text, refuse_field, require_field,
};
use crate::{ChainProblem, NetworkHealth, ReplicaReports, proto};

fn describe_chain_status(health: &NetworkHealth, chain: &ChainStatus) -> proto::ChainStatus {
    let describe_problem = |ChainProblem { kind, cause }| proto::ChainProblem {
        kind: kind.get_name().to_owned(),
        cause,
    };
    let reports = health.replicas.get(&chain.header.chain).into_iter().flatten();
    let reports = reports.cloned().map(|report| match report {
        Ok(status) => proto::ReplicaReport {
            status: proto::ReplicaStatus::from(status).into(),
            error: String::new(),
        },
        Err(error) => proto::ReplicaReport { status: None.into(), error },
    });
    proto::ChainStatus {
        header: proto::Header::from(&chain.header).into(),
        certified_at_ms: Some(chain.certified_at_ms),
        active: Some(chain.is_active),
        over_quota: Some(chain.is_over_quota),
        available_exits: Some(chain.available_exits),
        refusal: chain.refusal.clone(),
        equivocated: Some(chain.equivocation.is_some()),
        encoded_header: encode_field(&chain.header),
        encoded_equivocation: chain.equivocation.as_ref().map(encode_field).unwrap_or_default(),
        lag_ms: Some(health.get_lag_ms(chain)),
        problems: health.list_problems(chain).into_iter().map(describe_problem).collect(),
        replicas: reports.collect(),
        quota_exits_per_second: Some(chain.quota.exits_per_second),
        quota_burst_seconds: Some(chain.quota.burst_seconds),
        last_over_quota_at_ms: chain.last_over_quota_at_ms,
        total_exits: Some(chain.total.exits),
        total_claims: Some(chain.total.claims),
        recent_exits: Some(chain.recent.exits),
        recent_claims: Some(chain.recent.claims),
    }
}

fn parse_chain_status(
    chain: proto::ChainStatus,
) -> Result<(ChainStatus, ReplicaReports), ApiError> {
    let status = ChainStatus {
        header: decode_field("encoded_header", &chain.encoded_header)?,
        certified_at_ms: require_field("certified_at_ms", chain.certified_at_ms)?,
        is_active: require_field("active", chain.active)?,
        is_over_quota: require_field("over_quota", chain.over_quota)?,
        last_over_quota_at_ms: chain.last_over_quota_at_ms,
        quota: Quota {
            exits_per_second: require_field(
                "quota_exits_per_second",
                chain.quota_exits_per_second,
            )?,
            burst_seconds: require_field("quota_burst_seconds", chain.quota_burst_seconds)?,
        },
        available_exits: require_field("available_exits", chain.available_exits)?,
        total: TransferCounts {
            exits: require_field("total_exits", chain.total_exits)?,
            claims: require_field("total_claims", chain.total_claims)?,
        },
        recent: TransferCounts {
            exits: require_field("recent_exits", chain.recent_exits)?,
            claims: require_field("recent_claims", chain.recent_claims)?,
        },
        equivocation: decode_optional_field("encoded_equivocation", &chain.encoded_equivocation)?,
        refusal: chain.refusal,
    };
    let reports = chain.replicas.into_iter().map(|report| match report.status.into_option() {
        Some(status) => status.try_into().map(Ok),
        None => Ok(Err(report.error)),
    });
    Ok((status, reports.collect::<Result<_, _>>()?))
}

fn describe_undelivered_exit(exit: &UndeliveredExit) -> proto::UndeliveredExit {
    proto::UndeliveredExit {
        source: Some(exit.source.0),
        destination: Some(exit.destination.0),
        position: Some(exit.position.0),
        age_ms: Some(exit.age_ms),
    }
}

fn parse_undelivered_exit(exit: proto::UndeliveredExit) -> Result<UndeliveredExit, ApiError> {
    Ok(UndeliveredExit {
        source: ChainId(require_field("source", exit.source)?),
        destination: ChainId(require_field("destination", exit.destination)?),
        position: Position(require_field("position", exit.position)?),
        age_ms: require_field("age_ms", exit.age_ms)?,
    })
}

fn describe_archive(archive: &ArchiveHealth) -> proto::ArchiveHealth {
    proto::ArchiveHealth {
        cut_sequence: archive.cut.map(|cut| cut.sequence),
        cut_time_ms: archive.cut.map(|cut| cut.time_ms),
        cut_age_ms: archive.cut.map(|cut| cut.age_ms),
        missing_chains: archive.missing_chains.iter().map(|chain| chain.0).collect(),
        complete_cut_age_ms: archive.complete_cut_age_ms,
        problem: archive.problem.clone(),
    }
}

fn parse_archive(archive: proto::ArchiveHealth) -> ArchiveHealth {
    let cut = archive.cut_sequence.zip(archive.cut_time_ms).zip(archive.cut_age_ms);
    ArchiveHealth {
        cut: cut.map(|((sequence, time_ms), age_ms)| CutAge { sequence, time_ms, age_ms }),
        missing_chains: archive.missing_chains.into_iter().map(ChainId).collect(),
        complete_cut_age_ms: archive.complete_cut_age_ms,
        problem: archive.problem,
    }
}

/// Returns `None` for a problem that [`NetworkHealth`] derives from the survey.
fn parse_aggregator_problem(problem: proto::NetworkProblem) -> Option<NetworkProblem> {
    match problem.kind.parse().unwrap_or(NetworkProblemKind::Other) {
        NetworkProblemKind::ExitsUndelivered | NetworkProblemKind::ChainsUnreachable => None,
        kind => Some(NetworkProblem { kind, cause: problem.cause }),
    }
}

impl From<&NetworkHealth> for proto::GetNetworkStatusResponse {
    fn from(health: &NetworkHealth) -> Self {
        let NetworkHealth { status, survey, .. } = health;
        let problems = health.list_network_problems().into_iter().map(|problem| {
            proto::NetworkProblem { kind: problem.kind.to_string(), cause: problem.cause }
        });
        let list_ids = |chains: &[ChainId]| chains.iter().map(|chain| chain.0).collect();
        let [exits_per_second, claims_per_second] = status.sum_recent_counts().compute_rates();
        Self {
            checkpoint: proto::Checkpoint::from(&status.checkpoint.checkpoint).into(),
            chains: status
                .chains
                .iter()
                .map(|chain| describe_chain_status(health, chain))
                .collect(),
            encoded_checkpoint: encode_field(&status.checkpoint),
            exits_per_second: Some(exits_per_second),
            claims_per_second: Some(claims_per_second),
            problems: problems.collect(),
            undelivered_exits: survey
                .undelivered_exits
                .iter()
                .map(describe_undelivered_exit)
                .collect(),
            unreachable_chains: list_ids(&survey.unreachable_chains),
            chains_without_relayer: list_ids(&survey.chains_without_relayer),
            chains_with_failing_store: list_ids(&survey.chains_with_failing_store),
            archive: health.archive.as_ref().map(describe_archive).into(),
        }
    }
}

impl TryFrom<proto::GetNetworkStatusResponse> for NetworkHealth {
    type Error = ApiError;

    fn try_from(response: proto::GetNetworkStatusResponse) -> Result<Self, ApiError> {
        let (mut chains, mut replicas) = (Vec::new(), BTreeMap::new());
        for chain in response.chains {
            let (status, reports) = parse_chain_status(chain)?;
            if !reports.is_empty() {
                replicas.insert(status.header.chain, reports);
            }
            chains.push(status);
        }
        let checkpoint = decode_field("encoded_checkpoint", &response.encoded_checkpoint)?;
        let problems = response.problems.into_iter().filter_map(parse_aggregator_problem).collect();
        let exits = response.undelivered_exits.into_iter().map(parse_undelivered_exit);
        let list_chains = |ids: Vec<u32>| ids.into_iter().map(ChainId).collect();
        let survey = DeliverySurvey {
            undelivered_exits: exits.collect::<Result<_, _>>()?,
            unreachable_chains: list_chains(response.unreachable_chains),
            chains_without_relayer: list_chains(response.chains_without_relayer),
            chains_with_failing_store: list_chains(response.chains_with_failing_store),
        };
        let archive = response.archive.into_option().map(parse_archive);
        Ok(Self {
            status: NetworkStatus { checkpoint, chains, problems },
            replicas,
            survey,
            archive,
        })
    }
}

impl From<ReplicaStatus> for proto::ReplicaStatus {
    fn from(status: ReplicaStatus) -> Self {
        Self {
            node: status.node.to_string(),
            sequencer: Some(status.is_sequencer),
            role: status.role,
            participating: Some(status.is_participating),
            refused: Some(status.is_refused),
            problem: status.problem,
            disk_problem: status.disk_problem,
            committed_height: Some(status.committed_height.0),
            header_hash: hex::encode(status.header_hash),
            certified_height: Some(status.certified_height.0),
        }
    }
}

impl TryFrom<proto::ReplicaStatus> for ReplicaStatus {
    type Error = ApiError;

    fn try_from(status: proto::ReplicaStatus) -> Result<Self, ApiError> {
        Ok(Self {
            node: parse_text("node", &status.node)?,
            is_sequencer: require_field("sequencer", status.sequencer)?,
            role: status.role,
            is_participating: require_field("participating", status.participating)?,
            is_refused: require_field("refused", status.refused)?,
            problem: status.problem,
            disk_problem: status.disk_problem,
            committed_height: Height(require_field("committed_height", status.committed_height)?),
            header_hash: hex::FromHex::from_hex(&status.header_hash)
                .map_err(|error| refuse_field("header_hash", error))?,
            certified_height: Height(require_field("certified_height", status.certified_height)?),
        })
    }
}

impl From<ReplicaStatus> for proto::GetReplicaStatusResponse {
    fn from(status: ReplicaStatus) -> Self {
        Self { status: proto::ReplicaStatus::from(status).into() }
    }
}

impl TryFrom<proto::GetReplicaStatusResponse> for ReplicaStatus {
    type Error = ApiError;

    fn try_from(response: proto::GetReplicaStatusResponse) -> Result<Self, ApiError> {
        require_field("status", response.status.into_option())?.try_into()
    }
}
