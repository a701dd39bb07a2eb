//! Messages convert to domain types and back, and every bad field is refused by name.

use buttonwood_api::{ClaimWait, OutputStatus, proto, read_connect_error, to_connect_error};
use buttonwood_messages::chain::{ExitStatus, PolicyHold};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::testing::{Scheme, TOKEN, TestWallet, derive_key};
use buttonwood_protocol::*;
use serde_json::{Value, json};

const RECIPIENT: Address = Address([7; 20]);
const OUTPUT: Output = Output {
    destination: ChainId(0),
    recipient: RECIPIENT,
    token: TOKEN,
    amount: Amount(u128::MAX),
    claim_mode: ClaimMode::Manual,
    reference: None,
    terms: OutputTerms::Final,
};

/// One operation of each kind, with every number that may be 0 at 0.
fn list_operations() -> [SignedOperation; 4] {
    let (recipient, amount) = (RECIPIENT, Amount(5));
    let create = TokenOperation::Create { index: 0, amount, cap: Amount(9) };
    let actions = [
        Action::Withdraw { outputs: vec![OUTPUT] },
        Action::Transfer { recipient, token: TOKEN, amount },
        Action::Issue { recipient, operation: create },
        Action::Issue { recipient, operation: TokenOperation::Mint { index: 0, amount } },
    ];
    actions.map(|action| {
        let transfer_id = TransferId([1; 16]);
        let operation =
            Operation { chain: ChainId(0), transfer_id, valid_until_ms: 0, action, guard: None };
        operation.sign(NetworkId([2; 32]), &derive_key("wallet", 0))
    })
}

fn to_json(signed: &SignedOperation) -> Value {
    serde_json::to_value(proto::Operation::from(signed)).unwrap()
}

fn parse_json(json: Value) -> Result<SignedOperation, ApiError> {
    SignedOperation::try_from(&serde_json::from_value::<proto::Operation>(json).unwrap())
}

/// Returns `(pointer to an object, key)` for every field below `pointer`.
fn list_fields(value: &Value, pointer: &str) -> Vec<(String, String)> {
    match value {
        Value::Array(items) => list_fields(&items[0], &format!("{pointer}/0")),
        Value::Object(fields) => Vec::from_iter(fields.iter().flat_map(|(key, value)| {
            let nested = list_fields(value, &format!("{pointer}/{key}"));
            nested.into_iter().chain([(pointer.to_string(), key.clone())])
        })),
        _ => Vec::new(),
    }
}

#[test]
fn every_operation_survives_json_and_its_encoded_form() {
    for signed in list_operations() {
        assert_eq!(parse_json(to_json(&signed)).as_ref(), Ok(&signed));
        let encoded = proto::Operation { encoded: encode(&signed).into(), ..Default::default() };
        assert_eq!(SignedOperation::try_from(&encoded), Ok(signed));
    }
}

#[test]
fn every_scheme_survives_json() {
    for scheme in Scheme::ALL {
        let ([SignedOperation { operation, .. }, ..], key) =
            (list_operations(), derive_key("wallet", 0));
        let signed = TestWallet::new(scheme, key).sign_operation(NetworkId([2; 32]), operation);
        let mut json = to_json(&signed);
        assert_eq!(parse_json(json.clone()), Ok(signed));
        json["withdraw"]["signature"]["value"] = json!("00");
        assert!(parse_json(json).unwrap_err().message.starts_with("signature.value: "));
    }
}

#[test]
fn every_missing_field_is_refused_by_name() {
    for complete in list_operations().iter().map(to_json) {
        for (parent, key) in list_fields(&complete, "") {
            let mut json = complete.clone();
            json.pointer_mut(&parent).unwrap().as_object_mut().unwrap().remove(&key);
            let result = parse_json(json).and_then(|signed| {
                // Only the protocol's own check refuses an empty list of outputs.
                signed.operation.validate(ChainId(0), 2).map_err(ApiError::from)
            });
            let error = result.unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidArgument, "{parent}/{key}");
            assert!(error.message.replace('_', "").contains(&key.to_lowercase()), "{key}: {error}");
        }
    }
}

#[test]
fn every_misspelt_field_is_refused() {
    for complete in list_operations().iter().map(to_json) {
        for (parent, key) in list_fields(&complete, "") {
            let mut json = complete.clone();
            let object = json.pointer_mut(&parent).unwrap().as_object_mut().unwrap();
            object.insert(format!("{key}x"), object[&key].clone());
            let error = serde_json::from_value::<proto::Operation>(json).unwrap_err();
            assert!(error.to_string().contains(&format!("unknown field `{key}x`")), "{error}");
        }
    }
}

#[test]
fn malformed_values_get_their_code_and_field_name() {
    use ErrorCode::*;
    let mistyped = RECIPIENT.to_string().replacen("bw1q", "bw1p", 1);
    let cases = [
        ("/outputs/0/recipient", json!(mistyped), InvalidAddress, "outputs[0].recipient"),
        ("/outputs/0/amount", json!("-1"), InvalidAmount, "outputs[0].amount"),
        ("/outputs/0/amount", json!("1.5"), InvalidAmount, "outputs[0].amount"),
        ("/outputs/0/amount", json!(format!("{}0", u128::MAX)), InvalidAmount, "outputs[0].amount"),
        ("/outputs/0/token", json!("3"), InvalidArgument, "outputs[0].token"),
        ("/outputs/0/claimMode", json!(7), InvalidArgument, "outputs[0].claim_mode"),
        ("/outputs", json!(vec![json!({}); 1_001]), RequestTooLarge, "outputs"),
        ("/transferId", json!("0101"), InvalidArgument, "transfer_id"),
        ("/signature/scheme", json!(5), InvalidArgument, "signature.scheme"),
        ("/signature/publicKey", json!("zz"), InvalidArgument, "signature.public_key"),
        ("/signature/value", json!("00"), InvalidArgument, "signature.value"),
    ];
    for (pointer, value, code, name) in cases {
        let mut json = to_json(&list_operations()[0]);
        *json["withdraw"].pointer_mut(pointer).unwrap() = value;
        let error = parse_json(json).unwrap_err();
        assert_eq!(error.code, code, "{error}");
        assert!(error.message.starts_with(&format!("{name}: ")), "{error}");
    }
}

#[test]
fn address_case_and_surrounding_spaces_are_ignored() {
    let [_, signed, ..] = list_operations();
    let mut json = to_json(&signed);
    json["transfer"]["recipient"] = format!(" {} ", RECIPIENT.to_string().to_uppercase()).into();
    assert_eq!(parse_json(json), Ok(signed));
}

#[test]
fn operation_with_two_forms_or_trailing_bytes_is_refused() {
    let [signed, ..] = list_operations();
    let both = proto::Operation { encoded: encode(&signed).into(), ..(&signed).into() };
    let padded = proto::Operation { encoded: encode(&(&signed, 0u8)).into(), ..Default::default() };
    for operation in [both, padded] {
        let error = SignedOperation::try_from(&operation).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
    }
}

#[test]
fn every_error_code_survives_a_call_and_is_readable_in_json() {
    for &code in ErrorCode::ALL {
        let error = ApiError { sequencer: Some(0), ..ApiError::new(code, "cause") };
        let sent = to_connect_error(error.clone().into());
        let received = ApiError::from(read_connect_error(&sent).unwrap());
        let code = match code {
            // Only its verified receipt proves a return, so a server does not send that code without one.
            ErrorCode::TransferReturned => ErrorCode::InvalidResponse,
            _ => {
                assert_eq!(received, error);
                code
            }
        };
        assert_eq!(received.code, code);
        let json: Value = serde_json::from_slice(&sent.to_json()).unwrap();
        assert_eq!(json["details"][0]["debug"]["code"], code.get_name());
        assert_eq!(json["details"][0]["debug"]["retriable"], code.is_retriable());
    }
}

#[test]
fn refusal_says_when_to_retry_and_whether_the_server_is_overloaded() {
    for (delay_ms, expected_ms, expected_header) in
        [(0, 1, "1"), (1_200, 1_200, "2"), (90_000, 5_000, "5")]
    {
        let error =
            ApiError::from_server_overload("cause", std::time::Duration::from_millis(delay_ms));
        let sent = to_connect_error(error.clone().into());
        assert_eq!(sent.response_headers()["retry-after"], expected_header);
        assert_eq!(read_connect_error(&sent).map(ApiError::from), Some(error));
        let json: Value = serde_json::from_slice(&sent.to_json()).unwrap();
        assert_eq!(json["details"][0]["debug"]["retryAfterMs"], expected_ms);
        assert_eq!(json["details"][0]["debug"]["serverOverloaded"], true);
    }
    for code in [ErrorCode::Overloaded, ErrorCode::QuotaExceeded] {
        let error = proto::Error::from(ApiError::new(code, "cause"));
        assert!(error.retry_after_ms > 0 && !error.server_overloaded, "{error:?}");
    }
}

#[test]
fn unknown_error_code_keeps_whether_it_is_retriable() {
    for is_retriable in [false, true] {
        let retriable = Some(is_retriable);
        let error = proto::Error { code: "LATER".into(), retriable, ..Default::default() };
        assert_eq!(ApiError::from(error).is_retriable(), is_retriable);
    }
}

#[test]
fn documentation_lists_every_error_code() {
    let documentation = include_str!("../../../docs/api.md");
    for code in ErrorCode::ALL {
        let retriable = if code.is_retriable() { "yes" } else { "no" };
        assert!(documentation.contains(&format!("| `{code}` | {retriable} |")), "{code}");
    }
}

#[test]
fn unclaimed_exit_waits_for_what_blocks_it() {
    use ClaimMode::*;
    let (blocked, small) = (PolicyHold::BlockedSource(ChainId(1)), PolicyHold::BelowMinimum(TOKEN));
    let cases = [
        (Automatic, false, None, ClaimWait::AutomaticDelivery),
        (Manual, false, None, ClaimWait::ManualClaim),
        (Automatic, true, None, ClaimWait::OverQuota),
        (Manual, true, Some(blocked.clone()), ClaimWait::DestinationPolicy(blocked)),
        (Manual, false, Some(small.clone()), ClaimWait::ManualClaim),
        (Automatic, false, Some(small.clone()), ClaimWait::DestinationPolicy(small)),
    ];
    for (claim_mode, is_over_quota, hold, expected) in cases {
        let Withdrawal { destination, payment } =
            Output { claim_mode, ..OUTPUT }.to_withdrawal(RECIPIENT, TransferId([0; 16]), 0);
        let (position, range_start) = (Position(0), Position(0));
        let exit = Exit { source: ChainId(1), position, range_start, destination, payment };
        let status = OutputStatus::new(&exit, is_over_quota, ExitStatus::Unclaimed { hold });
        assert_eq!(status, OutputStatus::ExitCertified(expected));
    }
}
