//! Many chains' headers in one message from a checker to the aggregator. Each has its own answer.
//!
//! The aggregator sends the answers that are ready together in one partial response, so none waits for
//! another chain's header.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Attestation, RegistryVersion, SignedCheckpoint, SignedHeader};
use buttonwood_transport::ResponseSink;

use crate::aggregator::{AggregatorError, AggregatorReply, Certifications, TimedReply};

/// The most checkpoints of one [`CheckedHeader`]. A checker has any others confirmed beforehand.
pub const MAX_BATCHED_CHECKPOINTS: usize = 64;

/// The aggregator's answer about one header.
pub type SubmissionResult = Result<TimedReply<Certifications>, AggregatorError>;

/// Set by a caller to receive partial responses, and by the transport for a server to send them.
#[derive(Clone)]
pub struct PartialSink<T>(pub Option<ResponseSink<T>>);

/// Only for a checker. An error in place of the last response stands for every header without an answer.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SubmitBatch {
    pub headers: Vec<CheckedHeader>,
    #[borsh(skip)]
    pub sink: PartialSink<Result<AggregatorReply, AggregatorError>>,
}

/// A header whose witness came from a replica of its chain.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CheckedHeader {
    pub signed: SignedHeader,
    pub attestation: Attestation,
    /// As in `SubmitHeaders`.
    pub checked_version: RegistryVersion,
    /// The latest checkpoint of the witness's claims, and those that the checker has not seen confirmed
    /// recently. The header is certified only if the aggregator's log holds them all.
    pub checkpoints: Vec<SignedCheckpoint>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchAnswer {
    pub header_index: u32,
    pub result: SubmissionResult,
}

impl<T> Default for PartialSink<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> PartialSink<T> {
    /// The response is lost if there is no sink, or the connection's queue is full.
    pub fn send_response(&self, response: T) {
        if let Some(sink) = &self.0 {
            sink(response);
        }
    }
}

impl<T> fmt::Debug for PartialSink<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("PartialSink").finish_non_exhaustive()
    }
}
