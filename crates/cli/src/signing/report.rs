//! Describes a wallet's key and a prepared message. Both need no network.

use buttonwood_client::signing::{PreparedMessage, describe_typed_data};
use buttonwood_protocol::{WalletKey, WalletMessage, WalletRequest};
use serde_json::{Value, json};

use crate::output::format_time;

pub fn describe_wallet_key(key: &WalletKey) -> Value {
    let mut report =
        json!({ "address": key.compute_address().to_string(), "public_key": key.to_string() });
    if let WalletKey::Threshold(threshold_key) = key {
        report["threshold"] = json!(key.get_threshold());
        report["salt"] = json!(threshold_key.get_salt().to_string());
        report["holders"] = key.get_holders().iter().map(ToString::to_string).collect();
    }
    report
}

/// Gives typed data's fields the names and forms of every other report.
fn convert_fields(value: &Value) -> Value {
    let convert_field = |(name, value): (&String, &Value)| {
        let mut converted = String::new();
        for letter in name.chars() {
            converted.extend(
                letter.is_uppercase().then_some('_').into_iter().chain(letter.to_lowercase()),
            );
        }
        match (converted.as_str(), value.as_str()) {
            ("amount", _) => ("base_units".to_owned(), value.clone()),
            (_, Some("")) | ("guard", Some("0x")) => (converted, Value::Null),
            ("transfer_id", Some(text)) => (converted, json!(text.trim_start_matches("0x"))),
            _ => (converted, convert_fields(value)),
        }
    };
    match value {
        Value::Object(fields) => fields.iter().map(convert_field).collect(),
        Value::Array(items) => items.iter().map(convert_fields).collect(),
        scalar => scalar.clone(),
    }
}

/// Shows every field that a signature covers. The typed data has them all, except a policy's.
pub fn describe_prepared(prepared: &PreparedMessage) -> Value {
    let message @ WalletMessage { network, signer, request } = prepared.get_message();
    let typed_data = describe_typed_data(&message.build_typed_data());
    let mut report = json!({ "network": network.to_string(), "action": typed_data["primaryType"] });
    for (name, value) in convert_fields(&typed_data["message"]).as_object().into_iter().flatten() {
        report[name] = value.clone();
    }
    match request {
        WalletRequest::Operation(operation) => {
            report["valid_until"] = json!(format_time(operation.valid_until_ms))
        }
        WalletRequest::Policy { next, .. } => {
            let (policy, minimums) = (&next.policy, next.policy.minimum_amounts.iter());
            report["blocked_sources"] =
                policy.blocked_sources.iter().map(|source| source.0).collect();
            report["accepts_listed_tokens"] = json!(policy.accepted_tokens.is_none());
            let tokens = policy
                .accepted_tokens
                .as_ref()
                .map(|it| Value::from_iter(it.iter().map(ToString::to_string)));
            report["accepted_tokens"] = json!(tokens);
            report["minimum_amounts"] = minimums
                .map(|(token, amount)| json!({ "token": token.to_string(), "base_units": amount.to_string() }))
                .collect();
        }
    }
    let holders = (0..).zip(signer.get_holders()).map(|(index, key)| {
        let signature = prepared.get_signatures().get(&index).map(ToString::to_string);
        json!({ "public_key": key.to_string(), "signature": signature })
    });
    report["digest"] = json!(hex::encode(prepared.compute_digest()));
    report["holders"] = holders.collect();
    report["missing_signatures"] = json!(prepared.count_missing_signatures());
    report
}
