//! The status of a transfer: its stage, what it waits for, and the messages that carry both.

use std::cmp::Ordering;
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{ExitStatus, PolicyHold};
use buttonwood_protocol::{
    Address, ChainId, ClaimMode, ClaimReceipt, Exit, Height, OperationReceipt, ProtocolVersion,
    ReturnReceipt, SignedOperation, TokenId, TransferId,
};

use crate::field::{
    decode_field, encode_field, parse_address, parse_chain, parse_height, parse_text, refuse_field,
};
use crate::proto::Stage::*;
use crate::proto::WaitingFor::{self, *};
use crate::returns::describe_reason;
use crate::{Detail, proto};

/// Identifies one transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferQuery {
    pub source: ChainId,
    pub sender: Address,
    pub transfer_id: TransferId,
    /// The latest that the transfer was signed with. Without it, the status is never `Expired`.
    pub valid_until_ms: Option<u64>,
}

/// Ordered by progress. `Expired` follows only `Unknown`, and is final.
///
/// The benchmark's history stores a variant's index, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    Unknown,
    Expired,
    Committed,
    ExitCertified,
    ClaimCommitted,
    Settled,
    /// Final. It precedes `Settled`, so a transfer is settled only if every output is.
    Returned,
}

impl Stage {
    fn get_progress_rank(self) -> u8 {
        match self {
            Self::Unknown => 0,
            Self::Expired => 1,
            Self::Committed => 2,
            Self::ExitCertified => 3,
            Self::ClaimCommitted => 4,
            Self::Returned => 5,
            Self::Settled => 6,
        }
    }
}

impl Ord for Stage {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_progress_rank().cmp(&other.get_progress_rank())
    }
}

impl PartialOrd for Stage {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransferStatus {
    Unknown,
    Expired,
    /// Waits for the certification of the source's epoch at `height`.
    Committed {
        height: Height,
    },
    /// Has one status for each of `receipt.get_exits()`, so none for a local operation.
    Certified {
        receipt: OperationReceipt,
        outputs: Vec<OutputStatus>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "a credit is the common case")]
pub enum OutputStatus {
    ExitCertified(ClaimWait),
    /// Waits for the certification of the destination's epoch at `height`.
    ClaimCommitted {
        height: Height,
    },
    Settled(ClaimReceipt),
    Returned(Arc<ReturnReceipt>),
}

/// What a certified, unclaimed exit waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClaimWait {
    AutomaticDelivery,
    ManualClaim,
    /// A manual claim, because the exit's epoch exceeded the source's quota.
    OverQuota,
    DestinationPolicy(PolicyHold),
    /// The destination has no replicas to ask, and may have claimed the exit already.
    ExternalDestination,
    /// The operator has closed the destination, which may have claimed the exit before that.
    ClosedDestination,
    /// The destination did not answer, and may have claimed the exit already.
    UnansweredDestination,
    /// Nothing: the exit is returned or refunded. Only a listing has this.
    Returned,
}

impl Stage {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Expired => "expired",
            Self::Committed => "committed",
            Self::ExitCertified => "exit_certified",
            Self::ClaimCommitted => "claim_committed",
            Self::Returned => "returned",
            Self::Settled => "settled",
        }
    }

    /// Returns whether each output is credited or returned.
    pub fn is_resolved(self) -> bool {
        self >= Self::Returned
    }
}

impl fmt::Display for ClaimWait {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::AutomaticDelivery => write!(formatter, "automatic delivery"),
            Self::ExternalDestination => write!(
                formatter,
                "the destination, which runs other software and reports no credits here"
            ),
            Self::ClosedDestination => write!(
                formatter,
                "the destination, which is closed and may have credited it before"
            ),
            Self::UnansweredDestination => {
                write!(formatter, "the destination, which did not answer and may have credited it")
            }
            Self::Returned => write!(formatter, "nothing (returned to the sender)"),
            Self::ManualClaim => write!(formatter, "a manual claim"),
            Self::OverQuota => write!(formatter, "a manual claim (the source epoch is over quota)"),
            Self::DestinationPolicy(hold) => write!(formatter, "the destination's policy ({hold})"),
        }
    }
}

impl From<&SignedOperation> for TransferQuery {
    fn from(signed: &SignedOperation) -> Self {
        Self {
            source: signed.operation.chain,
            sender: signed.compute_sender(),
            transfer_id: signed.operation.transfer_id,
            valid_until_ms: Some(signed.operation.valid_until_ms),
        }
    }
}

impl TransferStatus {
    pub fn get_receipt(&self) -> Option<&OperationReceipt> {
        match self {
            Self::Certified { receipt, .. } => Some(receipt),
            _ => None,
        }
    }

    /// Returns the receipt of the first output that is returned.
    pub fn find_return(&self) -> Option<&Arc<ReturnReceipt>> {
        let Self::Certified { outputs, .. } = self else { return None };
        outputs.iter().find_map(OutputStatus::get_return)
    }

    /// Returns the stage of the least advanced output. A certified local operation is settled.
    pub fn get_stage(&self) -> Stage {
        match self {
            Self::Unknown => Stage::Unknown,
            Self::Expired => Stage::Expired,
            Self::Committed { .. } => Stage::Committed,
            Self::Certified { outputs, .. } => {
                outputs.iter().map(OutputStatus::get_stage).min().unwrap_or(Stage::Settled)
            }
        }
    }
}

impl ClaimWait {
    /// Combines the destination's `hold` with what the source certified about an unclaimed `exit`.
    pub fn new(exit: &Exit, is_over_quota: bool, hold: Option<PolicyHold>) -> Self {
        match hold {
            Some(PolicyHold::Returned) => Self::Returned,
            // These two refuse a manual claim too.
            Some(hold @ (PolicyHold::BlockedSource(_) | PolicyHold::UnacceptedToken(_))) => {
                Self::DestinationPolicy(hold)
            }
            _ if exit.payment.claim_mode == ClaimMode::Manual => Self::ManualClaim,
            _ if is_over_quota => Self::OverQuota,
            Some(hold) => Self::DestinationPolicy(hold),
            None => Self::AutomaticDelivery,
        }
    }

    /// Returns whether the destination may have credited or returned the exit.
    pub fn is_outcome_unknown(&self) -> bool {
        use ClaimWait::*;
        matches!(self, ExternalDestination | ClosedDestination | UnansweredDestination)
    }

    pub fn get_waiting_for(&self) -> WaitingFor {
        match self {
            Self::AutomaticDelivery => WAITING_FOR_AUTOMATIC_DELIVERY,
            Self::ExternalDestination => WAITING_FOR_EXTERNAL_DESTINATION,
            Self::ClosedDestination => WAITING_FOR_CLOSED_DESTINATION,
            Self::UnansweredDestination => WAITING_FOR_UNANSWERED_DESTINATION,
            Self::Returned => WAITING_FOR_NOTHING_RETURNED,
            Self::ManualClaim => WAITING_FOR_MANUAL_CLAIM,
            Self::OverQuota => WAITING_FOR_MANUAL_CLAIM_OVER_QUOTA,
            Self::DestinationPolicy(hold) => match hold {
                PolicyHold::BlockedSource(_) => WAITING_FOR_POLICY_BLOCKED_SOURCE,
                PolicyHold::UnacceptedToken(_) => WAITING_FOR_POLICY_UNACCEPTED_TOKEN,
                PolicyHold::BelowMinimum(_) => WAITING_FOR_POLICY_BELOW_MINIMUM,
                PolicyHold::Returned => WAITING_FOR_NOTHING_RETURNED,
            },
        }
    }

    /// Parses what an exit of `token` from `source` waits for.
    pub(crate) fn parse(
        waiting_for: Option<WaitingFor>,
        source: ChainId,
        token: TokenId,
    ) -> Result<Self, ApiError> {
        Ok(Self::DestinationPolicy(match waiting_for {
            Some(WAITING_FOR_AUTOMATIC_DELIVERY) => return Ok(Self::AutomaticDelivery),
            Some(WAITING_FOR_EXTERNAL_DESTINATION) => return Ok(Self::ExternalDestination),
            Some(WAITING_FOR_CLOSED_DESTINATION) => return Ok(Self::ClosedDestination),
            Some(WAITING_FOR_UNANSWERED_DESTINATION) => return Ok(Self::UnansweredDestination),
            Some(WAITING_FOR_NOTHING_RETURNED) => return Ok(Self::Returned),
            Some(WAITING_FOR_MANUAL_CLAIM) => return Ok(Self::ManualClaim),
            Some(WAITING_FOR_MANUAL_CLAIM_OVER_QUOTA) => return Ok(Self::OverQuota),
            Some(WAITING_FOR_POLICY_BLOCKED_SOURCE) => PolicyHold::BlockedSource(source),
            Some(WAITING_FOR_POLICY_UNACCEPTED_TOKEN) => PolicyHold::UnacceptedToken(token),
            Some(WAITING_FOR_POLICY_BELOW_MINIMUM) => PolicyHold::BelowMinimum(token),
            _ => {
                return Err(refuse_field(
                    "waiting_for",
                    "the value does not fit an unclaimed exit",
                ));
            }
        }))
    }
}

impl OutputStatus {
    /// Combines the destination's answer with what the source's receipt says about `exit`.
    pub fn new(exit: &Exit, is_over_quota: bool, status: ExitStatus) -> Self {
        let hold = match status {
            ExitStatus::Claimed(receipt) => return Self::Settled(receipt),
            ExitStatus::Committed { height } => return Self::ClaimCommitted { height },
            ExitStatus::Returned(receipt) => return Self::Returned(receipt),
            // Only a receipt shows a return.
            ExitStatus::Unclaimed { hold } => hold.filter(|it| *it != PolicyHold::Returned),
        };
        Self::ExitCertified(ClaimWait::new(exit, is_over_quota, hold))
    }

    pub fn get_stage(&self) -> Stage {
        match self {
            Self::ExitCertified(_) => Stage::ExitCertified,
            Self::ClaimCommitted { .. } => Stage::ClaimCommitted,
            Self::Settled(_) => Stage::Settled,
            Self::Returned(_) => Stage::Returned,
        }
    }

    /// Takes the result of claiming the exit, or of waiting for its credit.
    pub fn from_claim(result: Result<ClaimReceipt, ApiError>) -> Result<Self, ApiError> {
        match result {
            Err(ApiError { return_receipt: Some(receipt), .. }) => Ok(Self::Returned(receipt)),
            result => result.map(Self::Settled),
        }
    }

    pub fn get_return(&self) -> Option<&Arc<ReturnReceipt>> {
        match self {
            Self::Returned(receipt) => Some(receipt),
            _ => None,
        }
    }

    /// Returns whether no relayer will deliver an exit that was sent for automatic delivery. A claim
    /// then either settles it or says why it is refused.
    pub fn needs_own_claim(&self) -> bool {
        matches!(self, Self::ExitCertified(ClaimWait::OverQuota | ClaimWait::DestinationPolicy(_)))
    }

    /// Returns whether the destination runs other software, so that no credit can be waited for.
    pub fn is_external(&self) -> bool {
        matches!(self, Self::ExitCertified(ClaimWait::ExternalDestination))
    }

    fn get_waiting_for(&self) -> WaitingFor {
        match self {
            Self::ExitCertified(wait) => wait.get_waiting_for(),
            Self::ClaimCommitted { .. } => WAITING_FOR_DESTINATION_CERTIFICATION,
            Self::Settled(_) | Self::Returned(_) => WAITING_FOR_UNSPECIFIED,
        }
    }
}

impl From<Stage> for proto::Stage {
    fn from(stage: Stage) -> Self {
        match stage {
            Stage::Unknown => STAGE_UNKNOWN,
            Stage::Expired => STAGE_EXPIRED,
            Stage::Committed => STAGE_COMMITTED,
            Stage::ExitCertified => STAGE_EXIT_CERTIFIED,
            Stage::ClaimCommitted => STAGE_CLAIM_COMMITTED,
            Stage::Returned => STAGE_RETURNED,
            Stage::Settled => STAGE_SETTLED,
        }
    }
}

impl From<TransferQuery> for proto::GetTransferStatusRequest {
    fn from(query: TransferQuery) -> Self {
        Self {
            source: Some(query.source.0),
            sender: query.sender.to_string(),
            transfer_id: query.transfer_id.to_string(),
            valid_until_ms: query.valid_until_ms,
            allow_partial: false,
            protocol_version: Some(ProtocolVersion::LATEST.to_number().into()),
        }
    }
}

impl TryFrom<proto::GetTransferStatusRequest> for TransferQuery {
    type Error = ApiError;

    fn try_from(request: proto::GetTransferStatusRequest) -> Result<Self, ApiError> {
        Ok(Self {
            source: parse_chain("source", request.source)?,
            sender: parse_address("sender", &request.sender)?,
            transfer_id: parse_text("transfer_id", &request.transfer_id)?,
            valid_until_ms: request.valid_until_ms,
        })
    }
}

fn describe_output(output: &OutputStatus, detail: Detail) -> proto::OutputStatus {
    let (height, receipt) = match output {
        OutputStatus::ExitCertified(_) => (None, None),
        OutputStatus::ClaimCommitted { height } => (Some(*height), None),
        OutputStatus::Settled(receipt) => (Some(receipt.certificate.header.height), Some(receipt)),
        OutputStatus::Returned(receipt) => (Some(receipt.certificate.header.height), None),
    };
    proto::OutputStatus {
        has_credited_return: false,
        stage: proto::Stage::from(output.get_stage()).into(),
        waiting_for: output.get_waiting_for().into(),
        destination_height: height.map(|height| height.0),
        receipt: receipt.map(|receipt| proto::ClaimReceipt::new(receipt, detail)).into(),
        return_receipt: output.get_return().map(encode_field).unwrap_or_default(),
        return_reason: output.get_return().map(|it| describe_reason(it.reason)).unwrap_or_default(),
        returned_at_ms: output
            .get_return()
            .map(|it| it.certificate.inclusion.get_checkpoint().time_ms),
    }
}

fn parse_output(exit: &Exit, output: &proto::OutputStatus) -> Result<OutputStatus, ApiError> {
    match output.stage.as_known() {
        Some(STAGE_SETTLED) => {
            decode_field("receipt", &output.receipt.encoded).map(OutputStatus::Settled)
        }
        Some(STAGE_RETURNED) => {
            decode_field("return_receipt", &output.return_receipt).map(OutputStatus::Returned)
        }
        Some(STAGE_CLAIM_COMMITTED) => {
            let height = parse_height("destination_height", output.destination_height)?;
            Ok(OutputStatus::ClaimCommitted { height })
        }
        _ if output.waiting_for == WAITING_FOR_NOTHING_RETURNED => {
            Err(refuse_field("return_receipt", "a returned output needs it"))
        }
        _ => ClaimWait::parse(output.waiting_for.as_known(), exit.source, exit.payment.token)
            .map(OutputStatus::ExitCertified),
    }
}

impl From<&TransferStatus> for proto::GetTransferStatusResponse {
    fn from(status: &TransferStatus) -> Self {
        Self::new(status, Detail::Readable)
    }
}

impl proto::GetTransferStatusResponse {
    pub fn new(status: &TransferStatus, detail: Detail) -> Self {
        let stage = proto::Stage::from(status.get_stage()).into();
        let mut response = Self { stage, ..Self::default() };
        match status {
            TransferStatus::Unknown => response.waiting_for = WAITING_FOR_SUBMISSION.into(),
            TransferStatus::Expired => {}
            TransferStatus::Committed { height } => {
                response.waiting_for = WAITING_FOR_SOURCE_CERTIFICATION.into();
                response.source_height = Some(height.0);
            }
            TransferStatus::Certified { receipt, outputs } => {
                let unanswered = OutputStatus::ExitCertified(ClaimWait::UnansweredDestination);
                let get_progress =
                    |output: &&OutputStatus| (output.get_stage(), **output != unanswered);
                if let Some(output) = outputs.iter().min_by_key(get_progress) {
                    response.waiting_for = output.get_waiting_for().into();
                }
                response.source_height = Some(receipt.certificate.header.height.0);
                response.receipt = proto::OperationReceipt::new(receipt, detail).into();
                response.outputs =
                    outputs.iter().map(|output| describe_output(output, detail)).collect();
            }
        }
        response
    }
}

impl TryFrom<proto::GetTransferStatusResponse> for TransferStatus {
    type Error = ApiError;

    fn try_from(response: proto::GetTransferStatusResponse) -> Result<Self, ApiError> {
        Ok(match response.stage.as_known() {
            Some(STAGE_UNKNOWN) => Self::Unknown,
            Some(STAGE_EXPIRED) => Self::Expired,
            Some(STAGE_COMMITTED) => {
                Self::Committed { height: parse_height("source_height", response.source_height)? }
            }
            _ => {
                let receipt: OperationReceipt = decode_field("receipt", &response.receipt.encoded)?;
                let exits = receipt.get_exits();
                if exits.len() != response.outputs.len() {
                    let cause = format!("expected one for each of the {} exits", exits.len());
                    return Err(refuse_field("outputs", cause));
                }
                let outputs = exits.iter().zip(&response.outputs);
                let outputs = outputs.map(|(exit, output)| parse_output(exit, output));
                let outputs = outputs.collect::<Result<_, _>>()?;
                Self::Certified { receipt, outputs }
            }
        })
    }
}

impl From<proto::GetTransferStatusResponse> for proto::SubmitResponse {
    fn from(status: proto::GetTransferStatusResponse) -> Self {
        let proto::GetTransferStatusResponse { stage, waiting_for, receipt, outputs, .. } = status;
        Self { receipt, stage, waiting_for, outputs }
    }
}

impl TryFrom<proto::SubmitResponse> for TransferStatus {
    type Error = ApiError;

    /// For a `Submit` that has waited, whose status is always `Certified`.
    fn try_from(response: proto::SubmitResponse) -> Result<Self, ApiError> {
        let proto::SubmitResponse { receipt, outputs, .. } = response;
        proto::GetTransferStatusResponse { receipt, outputs, ..Default::default() }.try_into()
    }
}
