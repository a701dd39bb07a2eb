//! The private decoders of this crate, as entry points for fuzz targets.

use borsh::{BorshDeserialize, BorshSerialize};
use openraft::raft::{AppendEntriesRequest, AppendResult, VoteRequest};

use crate::admin::{AdminRequest, AdminResponse};
pub use crate::log::fuzzing::{LogImage, check_recovery};
use crate::messages::{AppendRequest, ControlRequest, Reply, Response, SnapshotRequest};
use crate::raft_types::Types;

/// Any request or response of a replica's services.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ReplicaMessage(Message);

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Control(ControlRequest),
    Append(AppendRequest),
    Snapshot(SnapshotRequest),
    Reply(Reply),
    AdminRequest(AdminRequest),
    AdminResponse(AdminResponse),
}

impl ReplicaMessage {
    /// Converts the message as its receiver does, and returns the description of the result.
    pub fn convert_for_raft(self) -> Option<String> {
        Some(match self.0 {
            Message::Append(request) | Message::Control(ControlRequest::Heartbeat(request)) => {
                format!("{:?}", AppendEntriesRequest::<Types>::from(request))
            }
            Message::Control(ControlRequest::PreVote(request) | ControlRequest::Vote(request)) => {
                format!("{:?}", VoteRequest::<Types>::from(request))
            }
            Message::Reply(Reply { body: Ok(Response::Append(response)), .. }) => {
                format!("{:?}", AppendResult::<Types>::from(response))
            }
            Message::AdminResponse(AdminResponse::Status(status)) => status.role.to_string(),
            _ => return None,
        })
    }
}
