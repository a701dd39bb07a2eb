//! The JSON form of protocol values. Amounts and positions are strings, since they may pass 2^53.

use buttonwood_client::listings::EntryKind;
use buttonwood_client::{OutputStatus, TransferQuery, TransferStatus};
use buttonwood_input::format_decimal;
use buttonwood_protocol::{
    Amount, Certificate, ClaimMode, ClaimReceipt, Exit, PaymentTerms, Reference, Registry, TokenId,
    TokenListing,
};
use serde_json::{Value, json};

use crate::output::format_precise_time;

pub fn get_kind_name(kind: EntryKind) -> &'static str {
    match kind {
        EntryKind::Sent => "sent",
        EntryKind::Received => "received",
        EntryKind::Local => "local",
        EntryKind::Mint => "mint",
    }
}

/// Returns when the epoch of `certificate` was booked.
pub fn format_booking_time(certificate: &Certificate) -> String {
    format_precise_time(certificate.inclusion.get_checkpoint().time_ms)
}

/// Adds `token` and its symbol to the object `view`.
pub fn add_token(mut view: Value, token: TokenId, registry: &Registry) -> Value {
    view["token"] = json!(token.to_string());
    view["symbol"] = json!(registry.get_token_listing(token).map(|listing| &listing.symbol));
    view
}

/// Adds a token and an amount of it to the object `view`. `amount` is in the token's decimals, and
/// like `symbol` it is null for a token that is not listed.
pub fn add_amount(view: Value, token: TokenId, amount: Amount, registry: &Registry) -> Value {
    let (mut view, listing) = (add_token(view, token, registry), registry.get_token_listing(token));
    view["amount"] = json!(listing.map(|listing| format_decimal(amount, listing.decimals)));
    view["base_units"] = json!(amount.to_string());
    view
}

/// The field must be named `reference`, so that the text form quotes it.
pub fn describe_reference(reference: Option<&Reference>) -> Value {
    json!(reference.map(Reference::as_str))
}

/// Adds to the object `view` the terms of a returnable payment, a return or a sweep.
pub fn add_terms(mut view: Value, terms: PaymentTerms) -> Value {
    if terms.is_returnable() {
        view["is_returnable"] = json!(true);
        view["deadline"] = json!(terms.get_deadline_ms().map(format_precise_time));
    }
    if terms == PaymentTerms::Sweep {
        view["is_sweep"] = json!(true);
    }
    if let Some((position, reason)) = terms.get_origin() {
        view["original_position"] = json!(position.to_string());
        view["return_reason"] = json!(reason.get_name());
    }
    view
}

pub fn describe_exit(exit: &Exit, registry: &Registry) -> Value {
    let payment = &exit.payment;
    let view = json!({
        "source": exit.source.0,
        "position": exit.position.to_string(),
        "destination": exit.destination.0,
        "sender": payment.sender.to_string(),
        "recipient": payment.recipient.to_string(),
        "transfer_id": payment.transfer_id.to_string(),
        "claim_mode": match payment.claim_mode {
            ClaimMode::Automatic => "automatic",
            ClaimMode::Manual => "manual",
        },
        "reference": describe_reference(payment.reference.as_ref()),
    });
    add_terms(add_amount(view, payment.token, payment.amount, registry), payment.terms)
}

pub fn describe_credit(receipt: &ClaimReceipt, registry: &Registry) -> Value {
    let mut view = describe_exit(&receipt.exit, registry);
    view["destination_height"] = json!(receipt.certificate.header.height.0);
    view
}

/// One output of a withdrawal whose sender, source and transfer id are printed above it.
fn describe_output(exit: &Exit, status: &OutputStatus, registry: &Registry) -> Value {
    let (height, waiting_for) = match status {
        OutputStatus::ExitCertified(wait) => (None, Some(wait.to_string())),
        OutputStatus::ClaimCommitted { height } => {
            (Some(*height), Some("the certificate of the destination's epoch".to_owned()))
        }
        OutputStatus::Settled(receipt) => (Some(receipt.certificate.header.height), None),
        OutputStatus::Returned(receipt) => (Some(receipt.certificate.header.height), None),
    };
    let settled_at = match status {
        OutputStatus::Settled(receipt) => Some(format_booking_time(&receipt.certificate)),
        _ => None,
    };
    let view = json!({
        "position": exit.position.to_string(),
        "destination": exit.destination.0,
        "recipient": exit.payment.recipient.to_string(),
        "reference": describe_reference(exit.payment.reference.as_ref()),
        "stage": status.get_stage().get_name(),
        "destination_height": height.map(|height| height.0),
        "settled_at": settled_at,
        "waiting_for": waiting_for,
    });
    let view = add_amount(view, exit.payment.token, exit.payment.amount, registry);
    let mut view = add_terms(view, exit.payment.terms);
    if let Some(receipt) = status.get_return() {
        view["returned_at"] = json!(format_booking_time(&receipt.certificate));
        view["return_reason"] = json!(receipt.reason.get_name());
    }
    view
}

pub fn describe_transfer(
    query: &TransferQuery,
    status: &TransferStatus,
    registry: &Registry,
) -> Value {
    let mut report = json!({
        "transfer_id": query.transfer_id.to_string(),
        "chain": query.source.0,
        "sender": query.sender.to_string(),
        "stage": status.get_stage().get_name(),
    });
    match status {
        TransferStatus::Unknown | TransferStatus::Expired => {}
        TransferStatus::Committed { height } => {
            report["height"] = json!(height.0);
            report["waiting_for"] = json!("the certificate of the source's epoch");
        }
        TransferStatus::Certified { receipt, outputs } => {
            report["height"] = json!(receipt.certificate.header.height.0);
            let certified_at = format_booking_time(&receipt.certificate);
            if outputs.is_empty() {
                report["settled_at"] = json!(certified_at);
            } else {
                report["exit_certified_at"] = json!(certified_at);
                let outputs = receipt.get_exits().iter().zip(outputs);
                report["outputs"] =
                    outputs.map(|(exit, status)| describe_output(exit, status, registry)).collect();
            }
        }
    }
    report
}

pub fn describe_listings(registry: &Registry) -> Value {
    let describe_listing = |TokenListing { token, symbol, decimals }: &TokenListing| json!({ "token": token.to_string(), "symbol": symbol, "decimals": decimals });
    registry.iterate_token_listings().map(describe_listing).collect()
}

pub fn describe_certificate(Certificate { header, inclusion }: &Certificate) -> Value {
    let checkpoint = inclusion.get_checkpoint();
    json!({
        "chain": header.chain.0,
        "height": header.height.0,
        "header_hash": hex::encode(header.compute_hash()),
        "previous_hash": hex::encode(header.previous_hash),
        "timestamp_ms": header.timestamp_ms,
        "registry_version": header.registry_version.0,
        "first_position": header.first_position.to_string(),
        "exit_count": header.exit_count,
        "claim_count": header.claim_count,
        "epoch_exit_root": hex::encode(header.epoch_exit_root),
        "exit_root": hex::encode(header.exit_root),
        "claim_root": hex::encode(header.claim_root),
        "balance_root": hex::encode(header.balance_root),
        "nullifier_root": hex::encode(header.nullifier_root),
        "exit_cursor_root": hex::encode(header.exit_cursor_root),
        "ledger_hash": hex::encode(header.ledger_hash),
        "stored_height": header.stored_height.0,
        "is_over_quota": inclusion.is_over_quota,
        "checkpoint_sequence": checkpoint.sequence,
        "checkpoint_time_ms": checkpoint.time_ms,
    })
}
