//! Carries an `ApiError` as a per-item `Error` message or as the error of a whole call.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use buffa::Message;
use buttonwood_messages::{ApiError, ErrorCode};
use connectrpc::{ConnectError, ErrorCode as RpcCode, ErrorDetail};

use crate::proto;

const DETAIL_TYPE: &str = "buttonwood.v1.Error";

impl From<ApiError> for proto::Error {
    fn from(error: ApiError) -> Self {
        let error = replace_unproven_return(error);
        Self {
            code: error.code.get_name().into(),
            retriable: Some(error.is_retriable()),
            retry_after_ms: error.get_retry_delay().as_millis() as u32,
            server_overloaded: error.is_server_overloaded,
            message: error.message,
            sequencer_index: error.sequencer.map(u32::from),
            sequencer_address: String::new(),
            return_receipt: Default::default(),
        }
    }
}

impl From<proto::Error> for ApiError {
    /// A code from a later version becomes a general one that is retried the same way.
    fn from(mut error: proto::Error) -> Self {
        // Programs print these, and a server or a chain may lie.
        for text in [&mut error.code, &mut error.message] {
            if text.contains(char::is_control) {
                *text = text.replace(char::is_control, " ");
            }
        }
        let retry_after_ms = error.retry_after_ms.try_into().unwrap_or(u16::MAX);
        let is_server_overloaded = error.server_overloaded;
        let Some(code) = find_code(&error.code) else {
            let is_final = error.retriable == Some(false);
            let code = if is_final { ErrorCode::InvalidArgument } else { ErrorCode::Unavailable };
            let general = Self::new(code, format_args!("{}: {}", error.code, error.message));
            return Self { retry_after_ms, is_server_overloaded, ..general };
        };
        let sequencer = error.sequencer_index.and_then(|index| index.try_into().ok());
        let is_undecided = error.retriable == Some(true) && !code.is_retriable();
        replace_unproven_return(Self {
            code,
            message: error.message,
            sequencer,
            is_undecided,
            retry_after_ms,
            is_chain_overloaded: false,
            is_server_overloaded,
            return_receipt: None,
        })
    }
}

/// A sender pays again after `TRANSFER_RETURNED`, so only code that has compared its receipt with the
/// exit passes it on.
fn replace_unproven_return(error: ApiError) -> ApiError {
    match error.code {
        ErrorCode::TransferReturned => {
            let message = "the response reports a return where none can be proven";
            ApiError::new(ErrorCode::InvalidResponse, message)
        }
        _ => error,
    }
}

fn find_code(name: &str) -> Option<ErrorCode> {
    ErrorCode::ALL.iter().copied().find(|code| code.get_name() == name)
}

fn to_rpc_code(code: ErrorCode) -> RpcCode {
    use ErrorCode::*;
    match code {
        Overloaded | QuotaExceeded | OutflowLimitReached => RpcCode::ResourceExhausted,
        _ if code.is_retriable() => RpcCode::Unavailable,
        UnknownChain | UnknownToken | NotFound => RpcCode::NotFound,
        TransferIdConflict | TokenExists => RpcCode::AlreadyExists,
        PermissionDenied | AccessDenied => RpcCode::PermissionDenied,
        Unauthenticated => RpcCode::Unauthenticated,
        InsufficientBalance | Expired | RefusedByPolicy | SupplyCapExceeded | UpgradeRequired
        | PreconditionFailed | OutflowLimitExceeded | TransferReturned | WalletBlocked
        | WalletNotOpen => RpcCode::FailedPrecondition,
        _ => RpcCode::InvalidArgument,
    }
}

/// Builds the error of a whole call. JSON shows `error` in plain text as `details[0].debug`.
pub fn to_connect_error(error: proto::Error) -> ConnectError {
    let code = find_code(&error.code).map_or(RpcCode::Unknown, to_rpc_code);
    let mut detail = ErrorDetail::from_message(DETAIL_TYPE, &error);
    detail.debug = serde_json::to_value(&error).ok();
    let call_error =
        ConnectError::new(code, format!("{}: {}", error.code, error.message)).with_detail(detail);
    match error.retry_after_ms {
        0 => call_error,
        // For generic HTTP clients, whose unit is the second.
        delay_ms => call_error.with_headers(FromIterator::from_iter([(
            "retry-after".parse().expect("it is a valid header name"),
            delay_ms.div_ceil(1_000).into(),
        )])),
    }
}

/// Returns the `Error` that a server attached, or `None` for an error of the RPC layer.
pub fn read_connect_error(error: &ConnectError) -> Option<proto::Error> {
    let detail = error.details.iter().find(|detail| detail.type_url.ends_with(DETAIL_TYPE))?;
    let bytes = STANDARD_NO_PAD.decode(detail.value.as_ref()?.trim_end_matches('=')).ok()?;
    proto::Error::decode_from_slice(&bytes).ok()
}

/// Gives a stable code to a server's error of the RPC layer, such as malformed JSON.
pub fn convert_connect_error(error: &ConnectError) -> proto::Error {
    read_connect_error(error).unwrap_or_else(|| {
        let code = match error.code {
            RpcCode::ResourceExhausted => ErrorCode::RequestTooLarge,
            RpcCode::InvalidArgument | RpcCode::Unimplemented | RpcCode::Unknown => {
                ErrorCode::InvalidArgument
            }
            _ => ErrorCode::Unavailable,
        };
        ApiError::new(code, error.message.as_deref().unwrap_or(error.code.as_str())).into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_servers_error_is_one_line_without_control_characters() {
        let (code, message) = ("NEW\u{1b}".to_owned(), "a\r\u{9b}\nb".to_owned());
        let error = ApiError::from(proto::Error { code, message, ..Default::default() });
        assert_eq!(error.message, "NEW : a   b");
    }
}
