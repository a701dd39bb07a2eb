//! Why one attempt failed, with what the choice of the next server needs.

use std::fmt::Display;

use buttonwood_api::{proto, read_connect_error};
use buttonwood_messages::{ApiError, ErrorCode};
use connectrpc::ConnectError;

/// Parts of the RPC layer's error texts, each with its usual cause.
const CONNECTION_HINTS: [(&str, &str); 4] = [
    ("CaUsedAsEndEntity", "the server's certificate needs basicConstraints=CA:FALSE"),
    ("UnknownIssuer", "the certificate's authority is not trusted; pass it as the CA file"),
    ("InvalidContentType", "the port does not serve TLS; use http://"),
    ("h2 send failed", "check that this is a public API port, and whether it needs https://"),
];

#[derive(Clone, Debug)]
pub(crate) struct Failure {
    pub error: ApiError,
    pub sequencer_address: Option<String>,
    /// Whether the server itself is unreachable, and not just one chain through it.
    pub is_server_down: bool,
}

impl Failure {
    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        Self::from_error(ApiError::new(code, message))
    }

    pub fn from_error(error: ApiError) -> Self {
        Self { error, sequencer_address: None, is_server_down: false }
    }

    pub fn from_lost_connection(cause: impl Display) -> Self {
        let failure =
            Self::new(ErrorCode::Unavailable, format!("no answer from the server: {cause}"));
        Self { is_server_down: true, ..failure }
    }

    /// The RPC layer passes on only the text of a TLS error.
    pub fn find_certificate_error(&self) -> Option<&str> {
        let message = &self.error.message;
        message
            .find("invalid peer certificate")
            .filter(|_| self.is_server_down)
            .map(|index| &message[index..])
    }

    /// Adds the `url` of a server that did not answer, and the likely cause of a failed handshake.
    pub fn explain_connection(mut self, url: &str) -> Self {
        if self.is_server_down {
            let message = &mut self.error.message;
            let hint = CONNECTION_HINTS.iter().find(|(symptom, _)| message.contains(symptom));
            let hint = hint.map_or(String::new(), |(_, hint)| format!("; {hint}"));
            *message = format!("{url}: {message}{hint}");
        }
        self
    }

    pub fn from_invalid_response(cause: impl Display) -> Self {
        Self::new(ErrorCode::InvalidResponse, format!("the response is invalid: {cause}"))
    }
}

/// For an error that does not show that a payment is never made. The client does not retry it.
pub(crate) fn mark_undecided(error: ApiError) -> ApiError {
    ApiError { is_undecided: !error.code.is_retriable(), ..error }
}

/// A malformed field of a response says nothing about the request, so it is never a final error.
pub(crate) fn accept_field<T>(parsed: Result<T, ApiError>) -> Result<T, Failure> {
    parsed.map_err(|error| Failure::from_invalid_response(error.message))
}

/// Fails unless `is_match`, which compares a response's `subject` with the request.
pub(crate) fn check_match(is_match: bool, subject: &str) -> Result<(), Failure> {
    if is_match {
        return Ok(());
    }
    Err(Failure::from_invalid_response(format_args!("{subject} does not match the request")))
}

impl From<proto::Error> for Failure {
    fn from(mut error: proto::Error) -> Self {
        let address = std::mem::take(&mut error.sequencer_address);
        let failure = Self::from_error(error.into());
        // With another code, a gateway of release 0.2.0 passes on the address of any chain that it has called.
        let is_redirect = failure.error.code == ErrorCode::NotSequencer && !address.is_empty();
        Self { sequencer_address: is_redirect.then_some(address), ..failure }
    }
}

impl From<ConnectError> for Failure {
    fn from(error: ConnectError) -> Self {
        read_connect_error(&error).map_or_else(|| Self::from_lost_connection(error), Self::from)
    }
}
