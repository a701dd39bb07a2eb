//! Converts a wallet's records, their changes and guards from and to their messages.

use buttonwood_messages::ApiError;
use buttonwood_protocol::limits::MAX_RECORD_VALUE_BYTES;
use buttonwood_protocol::{RecordChange, RecordGuard, WalletRecord};

use crate::field::{check_length, parse_text, require_field};
use crate::proto;

impl From<&WalletRecord> for proto::WalletRecord {
    fn from(record: &WalletRecord) -> Self {
        Self { run_id: record.run_id.to_string(), value: record.value.clone().into() }
    }
}

impl TryFrom<&proto::WalletRecord> for WalletRecord {
    type Error = ApiError;

    fn try_from(record: &proto::WalletRecord) -> Result<Self, ApiError> {
        check_length("value", record.value.len(), MAX_RECORD_VALUE_BYTES)?;
        Ok(Self { run_id: parse_text("run_id", &record.run_id)?, value: record.value.to_vec() })
    }
}

impl From<&RecordChange> for proto::RecordChange {
    fn from(change: &RecordChange) -> Self {
        Self {
            key: change.key.to_string(),
            expected: change.expected.as_ref().map(proto::WalletRecord::from).into(),
            record: proto::WalletRecord::from(&change.record).into(),
        }
    }
}

impl TryFrom<&proto::RecordChange> for RecordChange {
    type Error = ApiError;

    fn try_from(change: &proto::RecordChange) -> Result<Self, ApiError> {
        Ok(Self {
            key: parse_text("key", &change.key)?,
            expected: change.expected.as_option().map(TryInto::try_into).transpose()?,
            record: require_field("record", change.record.as_option())?.try_into()?,
        })
    }
}

pub(crate) fn describe_guard(guard: Option<&RecordGuard>) -> Option<proto::RecordGuard> {
    guard.map(|it| proto::RecordGuard { key: it.key.to_string(), run_id: it.run_id.to_string() })
}

pub(crate) fn parse_guard(guard: &proto::RecordGuard) -> Result<Box<RecordGuard>, ApiError> {
    Ok(Box::new(RecordGuard {
        key: parse_text("guard.key", &guard.key)?,
        run_id: parse_text("guard.run_id", &guard.run_id)?,
    }))
}
