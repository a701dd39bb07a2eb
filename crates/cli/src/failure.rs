//! [`Failure`]: why a command failed, as a stable code, a cause and an exit code.

use std::error::Error;
use std::fmt::Display;
use std::io;

use buttonwood_audit::{AuditError, DownloadError, ExportError};
use buttonwood_client::{ApiError, ErrorCode};
use buttonwood_deployment::{ConfigError, DeploymentError};
use clap::error::ErrorKind;
use serde_json::{Value, json};

/// The value is the process's exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FailureClass {
    /// A local file or process failed.
    Local = 1,
    Usage = 2,
    /// The network refused the request for good.
    Refused = 3,
    /// The outcome is unknown, and the same request should be sent again.
    Retriable = 4,
    Configuration = 5,
    /// An audit or a check of the demo did not hold.
    Verification = 6,
    /// Nothing was paid, because a payout could have been paid twice.
    Duplicate = 7,
    /// A reconciliation or backup found nothing wrong, but does not cover everything.
    Incomplete = 8,
    /// The sender was debited, and a destination has returned at least one payment.
    Returned = 9,
    Interrupted = 130,
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub class: FailureClass,
    pub code: String,
    pub message: String,
    /// The results of the parts of the command that did succeed.
    pub partial_report: Option<Box<Value>>,
}

impl Failure {
    pub fn new(class: FailureClass, code: &str, message: impl Display) -> Self {
        Self { class, code: code.to_owned(), message: message.to_string(), partial_report: None }
    }

    pub fn from_code(code: ErrorCode, message: impl Display) -> Self {
        ApiError::new(code, message).into()
    }

    /// For the commands that administer a network. `From` is for those that start nodes.
    pub fn from_admin_error(error: DeploymentError) -> Self {
        match error {
            DeploymentError::Timeout { .. } => {
                Self::new(FailureClass::Retriable, "NOT_READY", error)
            }
            DeploymentError::InvalidSpec(_) | DeploymentError::UnknownHost { .. } => {
                Self::from_code(ErrorCode::InvalidArgument, error)
            }
            DeploymentError::ChangeRefused(_) => {
                Self::new(FailureClass::Refused, "CHANGE_REFUSED", error)
            }
            DeploymentError::Locked(_) => {
                Self::new(FailureClass::Retriable, "OPERATOR_BUSY", error)
            }
            _ => error.into(),
        }
    }

    /// Prints help or the version and exits, if that is what `error` stands for.
    pub fn from_usage_error(error: clap::Error) -> Self {
        if !error.use_stderr()
            || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
        {
            error.exit();
        }
        let mut message = error.to_string().trim_start_matches("error: ").trim_end().to_owned();
        let cause = error.source().and_then(|source| source.downcast_ref::<ApiError>());
        if let Some(cause) = cause {
            message = message.replace(&cause.to_string(), &cause.message);
        }
        Self::from_code(cause.map_or(ErrorCode::InvalidArgument, |cause| cause.code), message)
    }

    pub fn with_note(self, note: impl Display) -> Self {
        Self { message: format!("{}; {note}", self.message), ..self }
    }

    /// For a payment that has been made or still can be, whatever the error's code.
    pub fn into_retriable(self) -> Self {
        Self { class: FailureClass::Retriable, ..self }
    }

    pub fn with_partial_report(self, report: Value) -> Self {
        Self { partial_report: Some(Box::new(report)), ..self }
    }

    pub fn is_retriable(&self) -> bool {
        matches!(self.class, FailureClass::Retriable | FailureClass::Interrupted)
    }

    /// Rebuilds the failure of another `buttonwood` process.
    pub fn from_json(error: &Value, exit_code: Option<i32>) -> Self {
        use FailureClass::*;
        let classes = [
            Local,
            Usage,
            Refused,
            Retriable,
            Configuration,
            Verification,
            Duplicate,
            Incomplete,
            Interrupted,
        ];
        let class = classes.into_iter().find(|class| Some(*class as i32) == exit_code);
        let get_text = |field| error[field].as_str().unwrap_or_default();
        Self::new(class.unwrap_or(Local), get_text("code"), get_text("message"))
    }

    pub fn to_json(&self) -> Value {
        json!({ "code": self.code, "message": self.message, "retriable": self.is_retriable() })
    }
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        let class = match error.code {
            _ if error.is_retriable() => FailureClass::Retriable,
            ErrorCode::InvalidArgument | ErrorCode::InvalidAddress => FailureClass::Usage,
            ErrorCode::TransferReturned => FailureClass::Returned,
            _ => FailureClass::Refused,
        };
        Self::new(class, error.code.get_name(), error.message)
    }
}

impl From<ConfigError> for Failure {
    fn from(error: ConfigError) -> Self {
        Self::new(FailureClass::Configuration, error.code.get_name(), error)
    }
}

impl From<DeploymentError> for Failure {
    fn from(error: DeploymentError) -> Self {
        match error {
            DeploymentError::Config(error) => error.into(),
            DeploymentError::Io { .. } => Self::new(FailureClass::Local, "IO_ERROR", error),
            _ => Self::new(FailureClass::Local, "START_FAILED", error),
        }
    }
}

impl From<AuditError> for Failure {
    fn from(error: AuditError) -> Self {
        match error {
            AuditError::Gap { .. } => Self::new(FailureClass::Usage, "EXPORT_GAP", error),
            AuditError::UnusableState(_) | AuditError::CorruptState(_) => {
                Self::new(FailureClass::Local, "AUDIT_STATE_UNUSABLE", error)
            }
            _ => Self::new(FailureClass::Verification, "AUDIT_FAILED", error),
        }
    }
}

impl From<ExportError> for Failure {
    fn from(error: ExportError) -> Self {
        match error {
            ExportError::Audit(error) => error.into(),
            ExportError::Io(_) => Self::new(FailureClass::Local, "IO_ERROR", error),
            _ => Self::new(FailureClass::Verification, "AUDIT_FAILED", error),
        }
    }
}

impl From<DownloadError> for Failure {
    fn from(error: DownloadError) -> Self {
        match error {
            DownloadError::Api(error) => error.into(),
            DownloadError::Audit(error) => error.into(),
            DownloadError::Io(_) => Self::new(FailureClass::Local, "IO_ERROR", error),
        }
    }
}

pub trait IoContext<T> {
    /// Names the `action` that failed, such as "write FILE".
    fn with_action(self, action: impl Display) -> Result<T, Failure>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn with_action(self, action: impl Display) -> Result<T, Failure> {
        self.map_err(|cause| {
            DeploymentError::Io { action: action.to_string(), cause: cause.into() }.into()
        })
    }
}
