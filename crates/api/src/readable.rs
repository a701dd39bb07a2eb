//! Builds the messages that hold a proof's canonical bytes beside a readable copy.

use buttonwood_protocol::{
    Certificate, Checkpoint, ClaimReceipt, EpochHeader, EpochTransfers, Exit, OperationReceipt,
};

use crate::field::{describe_reference, encode_field};
use crate::operation::describe_claim_mode;
use crate::proto;
use crate::returns::describe_terms;

/// Whether a response has readable fields. A client that verifies the bytes does not need them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    Readable,
    EncodedOnly,
}

impl Detail {
    pub fn from_encoded_only(encoded_only: bool) -> Self {
        if encoded_only { Self::EncodedOnly } else { Self::Readable }
    }
}

impl From<&Exit> for proto::Exit {
    fn from(exit: &Exit) -> Self {
        let payment = &exit.payment;
        Self {
            source: Some(exit.source.0),
            position: Some(exit.position.0),
            destination: Some(exit.destination.0),
            sender: payment.sender.to_string(),
            recipient: payment.recipient.to_string(),
            token: payment.token.to_string(),
            amount: payment.amount.to_string(),
            transfer_id: payment.transfer_id.to_string(),
            claim_mode: describe_claim_mode(payment.claim_mode),
            reference: describe_reference(payment.reference.as_ref()),
            terms: describe_terms(payment.terms).into(),
        }
    }
}

impl From<&EpochHeader> for proto::Header {
    fn from(header: &EpochHeader) -> Self {
        Self {
            chain: Some(header.chain.0),
            height: Some(header.height.0),
            hash: hex::encode(header.compute_hash()),
            previous_hash: hex::encode(header.previous_hash),
            timestamp_ms: Some(header.timestamp_ms),
            first_position: Some(header.first_position.0),
            exit_count: Some(header.exit_count),
            claim_count: Some(header.claim_count),
        }
    }
}

impl From<&Checkpoint> for proto::Checkpoint {
    fn from(checkpoint: &Checkpoint) -> Self {
        Self {
            sequence: Some(checkpoint.sequence),
            time_ms: Some(checkpoint.time_ms),
            registry_version: Some(checkpoint.registry_version.0),
            network_root: hex::encode(checkpoint.network_root),
        }
    }
}

impl From<&Certificate> for proto::Certificate {
    fn from(certificate: &Certificate) -> Self {
        Self {
            header: proto::Header::from(&certificate.header).into(),
            checkpoint: proto::Checkpoint::from(certificate.inclusion.get_checkpoint()).into(),
            over_quota: Some(certificate.inclusion.is_over_quota),
        }
    }
}

impl proto::OperationReceipt {
    pub fn new(receipt: &OperationReceipt, detail: Detail) -> Self {
        let mut message = Self { encoded: encode_field(receipt), ..Self::default() };
        if detail == Detail::Readable {
            message.certificate = proto::Certificate::from(&*receipt.certificate).into();
            message.exits = receipt.get_exits().iter().map(Into::into).collect();
        }
        message
    }
}

impl proto::ClaimReceipt {
    pub fn new(receipt: &ClaimReceipt, detail: Detail) -> Self {
        let mut message = Self { encoded: encode_field(receipt), ..Self::default() };
        if detail == Detail::Readable {
            message.certificate = proto::Certificate::from(&*receipt.certificate).into();
            message.exit = proto::Exit::from(&receipt.exit).into();
        }
        message
    }
}

impl proto::EpochTransfers {
    pub fn new(epoch: &EpochTransfers, detail: Detail) -> Self {
        let mut message = Self { encoded: encode_field(epoch), ..Self::default() };
        if detail == Detail::Readable {
            message.certificate = proto::Certificate::from(&*epoch.certificate).into();
            message.transfers = epoch.transfers.iter().map(Into::into).collect();
        }
        message
    }
}
