//! Why a rogue member failed, or what it caught the network accepting.

use buttonwood_deployment::{ConfigError, DeploymentError};
use buttonwood_messages::ApiError;
use buttonwood_transport::TransportError;

#[derive(Debug, thiserror::Error)]
pub enum RogueError {
    /// The network broke a promise. Every other variant means that the action was not performed.
    #[error("{0}")]
    Violation(String),
    #[error("{0}")]
    NotPerformed(String),
    #[error(transparent)]
    Deployment(#[from] DeploymentError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Api(#[from] ApiError),
    #[error(transparent)]
    Transport(#[from] TransportError),
}
