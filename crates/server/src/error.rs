//! The errors of this crate.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use buttonwood_protocol::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfigErrorCode {
    /// A file is missing or cannot be read.
    Unreadable,
    /// A file is not in its format.
    Malformed,
    UnknownKey,
    MissingKey,
    /// A value has the wrong type or is out of range.
    InvalidValue,
    /// A secret key is not the one that the registry or the node's record names.
    KeyMismatch,
    /// A file or data directory belongs to another network, chain, node or format version.
    ForeignData,
    /// An address or data directory is in use or cannot be used.
    ResourceUnavailable,
}

impl ConfigErrorCode {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unreadable => "CONFIG_UNREADABLE",
            Self::Malformed => "CONFIG_MALFORMED",
            Self::UnknownKey => "CONFIG_UNKNOWN_KEY",
            Self::MissingKey => "CONFIG_MISSING_KEY",
            Self::InvalidValue => "CONFIG_INVALID_VALUE",
            Self::KeyMismatch => "CONFIG_KEY_MISMATCH",
            Self::ForeignData => "CONFIG_FOREIGN_DATA",
            Self::ResourceUnavailable => "CONFIG_RESOURCE_UNAVAILABLE",
        }
    }
}

/// A problem with a configuration, key or genesis file. Its text does not include the code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct ConfigError {
    pub code: ConfigErrorCode,
    pub file: PathBuf,
    /// The dotted TOML key, if the problem concerns one.
    pub key: Option<String>,
    pub cause: String,
}

impl ConfigError {
    pub fn new(code: ConfigErrorCode, file: &Path, cause: impl fmt::Display) -> Self {
        Self { code, file: file.to_owned(), key: None, cause: cause.to_string() }
    }

    pub fn with_key(self, key: &str) -> Self {
        Self { key: Some(key.to_owned()), ..self }
    }
}

impl fmt::Display for ConfigError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}: ", self.file.display())?;
        if let Some(key) = &self.key {
            write!(formatter, "key `{key}`: ")?;
        }
        formatter.write_str(&self.cause)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum DeploymentError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("the network specification is invalid: {0}")]
    InvalidSpec(String),
    /// The change is invalid, or would stall the network.
    #[error("{0}")]
    ChangeRefused(String),
    #[error("another command has locked {}", .0.display())]
    Locked(PathBuf),
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    #[error("{0} is not a node of this network")]
    UnknownNode(NodeId),
    #[error("there is no host {name:?}; the hosts are: {}", known_names.join(", "))]
    UnknownHost { name: String, known_names: Vec<String> },
    #[error("{0} is not running")]
    NotRunning(NodeId),
    #[error("{node} cannot start: {cause}")]
    Start { node: NodeId, cause: String },
    #[error("{node} exited ({status}); its log ends with:\n{log_tail}")]
    NodeExited { node: NodeId, status: ExitStatus, log_tail: String },
    #[error("timed out waiting for {condition}: {last_error}")]
    Timeout { condition: String, last_error: String },
}

pub trait IoContext<T> {
    /// Names the `action`, such as "write", and the `path` of a failed call.
    fn with_path(self, action: &str, path: &Path) -> Result<T, DeploymentError>;
    fn with_action(self, action: impl fmt::Display) -> Result<T, DeploymentError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn with_path(self, action: &str, path: &Path) -> Result<T, DeploymentError> {
        self.with_action(format_args!("{action} {}", path.display()))
    }

    fn with_action(self, action: impl fmt::Display) -> Result<T, DeploymentError> {
        self.map_err(|cause| DeploymentError::Io {
            action: action.to_string(),
            cause: cause.into(),
        })
    }
}

pub fn refuse_spec(cause: impl ToString) -> DeploymentError {
    DeploymentError::InvalidSpec(cause.to_string())
}

pub fn refuse_change(cause: impl ToString) -> DeploymentError {
    DeploymentError::ChangeRefused(cause.to_string())
}
