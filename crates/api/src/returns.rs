//! Converts what returns add to the API: terms, reasons, receipts and wallet states.

use std::sync::Arc;

use buffa::EnumValue;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    OutputTerms, PaymentTerms, Position, ReturnReason, ReturnReceipt, Unaligned, WalletState,
};

use crate::field::{encode_field, refuse_field};
use crate::proto;

pub(crate) fn parse_output_terms(output: &proto::Output) -> Result<OutputTerms, ApiError> {
    if output.lifetime_seconds.is_some() && !output.returnable {
        return Err(refuse_field("lifetime_seconds", "it needs returnable to be true"));
    }
    match (output.sweep, output.returnable) {
        (true, true) => Err(refuse_field("sweep", "it needs returnable to be false")),
        (true, false) => Ok(OutputTerms::Sweep),
        (false, _) => Ok(OutputTerms::new(output.returnable, output.lifetime_seconds)),
    }
}

/// The enumeration has the protocol's numbers.
pub(crate) fn describe_reason(reason: ReturnReason) -> EnumValue<proto::ReturnReason> {
    EnumValue::from(reason as i32)
}

pub(crate) fn describe_terms(terms: PaymentTerms) -> Option<proto::PaymentTerms> {
    (terms != PaymentTerms::Final).then(|| proto::PaymentTerms {
        returnable: terms.is_returnable(),
        deadline_ms: terms.get_deadline_ms(),
        sweep: terms == PaymentTerms::Sweep,
        original_position: terms.get_origin().map(|(position, _)| position.0),
        return_reason: terms.get_origin().map(|(_, it)| describe_reason(it)).unwrap_or_default(),
    })
}

pub(crate) fn parse_terms(terms: Option<&proto::PaymentTerms>) -> Result<PaymentTerms, ApiError> {
    let Some(terms) = terms else { return Ok(PaymentTerms::Final) };
    let reason =
        ReturnReason::ALL.into_iter().find(|it| describe_reason(*it) == terms.return_reason);
    Ok(match (terms.returnable, terms.deadline_ms, terms.original_position.zip(reason)) {
        (false, None, None) if terms.sweep => PaymentTerms::Sweep,
        (true, None, None) => PaymentTerms::Returnable,
        (true, Some(time_ms), None) => PaymentTerms::Deadline { deadline_ms: Unaligned(time_ms) },
        (false, None, Some((position, reason))) => {
            PaymentTerms::Return { original_position: Unaligned(Position(position)), reason }
        }
        _ => {
            return Err(refuse_field(
                "terms",
                "expected those of a returnable exit, a return or a sweep",
            ));
        }
    })
}

pub fn describe_wallet_state(state: WalletState) -> EnumValue<proto::WalletState> {
    EnumValue::from(match state {
        WalletState::Unopened => proto::WalletState::WALLET_STATE_UNOPENED,
        WalletState::Open => proto::WalletState::WALLET_STATE_OPEN,
        WalletState::Blocked => proto::WalletState::WALLET_STATE_BLOCKED,
    })
}

pub fn parse_wallet_state(
    name: &str,
    value: EnumValue<proto::WalletState>,
) -> Result<WalletState, ApiError> {
    let state = WalletState::ALL.into_iter().find(|it| describe_wallet_state(*it) == value);
    let cause = "expected WALLET_STATE_UNOPENED, WALLET_STATE_OPEN or WALLET_STATE_BLOCKED";
    state.ok_or_else(|| refuse_field(name, cause))
}

impl proto::Error {
    /// The only way to send `TRANSFER_RETURNED`, so that a chain cannot give that code without a receipt.
    pub fn from_return(receipt: &Arc<ReturnReceipt>) -> Self {
        Self {
            code: ErrorCode::TransferReturned.get_name().into(),
            message: ApiError::from_return(receipt.clone()).message,
            retriable: Some(false),
            return_receipt: encode_field(receipt),
            ..Self::default()
        }
    }
}
