//! The JSON form of EIP-712 typed data.

use buttonwood_protocol::{TypedData, TypedStruct, TypedValue};
use serde_json::{Value, json};

/// A number that can exceed 2^53 is a string.
fn describe_value(value: &TypedValue) -> Value {
    match value {
        TypedValue::Bool(value) => json!(value),
        TypedValue::Uint32(value) => json!(value),
        TypedValue::Uint64(value) => json!(value.to_string()),
        TypedValue::Uint128(value) => json!(value.to_string()),
        TypedValue::Text(text) => json!(text),
        TypedValue::Bytes(bytes) | TypedValue::FixedBytes(bytes) => {
            json!(format!("0x{}", hex::encode(bytes)))
        }
        TypedValue::List(_, items) => items.iter().map(describe_value).collect(),
        TypedValue::Struct(value) => describe_struct(value),
    }
}

fn describe_struct(value: &TypedStruct) -> Value {
    value.fields.iter().map(|(name, value)| (*name, describe_value(value))).collect()
}

/// Returns the parameter of `eth_signTypedData_v4`.
pub fn describe_typed_data(TypedData { domain, message }: &TypedData) -> Value {
    let types =
        [domain].into_iter().chain(message.list_types()).map(|TypedStruct { name, fields }| {
            let fields =
                fields.iter().map(|(name, it)| json!({ "name": name, "type": it.get_type_name() }));
            (*name, Value::from_iter(fields))
        });
    json!({
        "types": Value::from_iter(types),
        "primaryType": message.name,
        "domain": describe_struct(domain),
        "message": describe_struct(message),
    })
}
