//! [`NameRecord`]: all that an upgraded chain knows of a payout, beside its paid rows.
//!
//! Each row is guarded by the record's run id, which covers the payments and the part size. So a row
//! executes only while the record holds, even after a recovery, and all rows that can execute belong
//! to one division into parts. `journal/product/payouts-on-records.md` has the argument.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Action, Hash, OutputTerms, RecordChange, RecordGuard, RecordKey, RecordRunId, TokenId,
    TransferId, WalletRecord, decode, encode,
};
use sha2::{Digest, Sha256};

use super::{Payout, PayoutName};

/// A change of a derivation would pay every unfinished payout again.
pub(super) fn derive_id(domain: &str, value: impl BorshSerialize) -> [u8; 16] {
    let hash = Sha256::digest(encode(&("buttonwood-payout-2", domain, value)));
    hash[..16].try_into().expect("a hash has 32 bytes")
}

pub(super) fn derive_name_key(name: &PayoutName) -> RecordKey {
    RecordKey(derive_id("name-key", name.as_str()))
}

pub(super) fn refuse_unknown_record() -> ApiError {
    let message = "a later release, or another program, has written this payout's record";
    ApiError::new(ErrorCode::UpgradeRequired, message)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct NameRecord {
    pub digest: Hash,
    /// Of the payments without their references.
    pub base_digest: Hash,
    pub invoice_hash: Option<Hash>,
    /// Among the wallet's payouts on records with this `base_digest`, from 1. It is 0 until it is taken.
    pub position: u32,
    /// The most rows in one operation. It is set with the position, and then only shrinks.
    pub part_rows: u8,
    pub is_resized: bool,
    /// No row has been signed with a later `valid_until_ms`.
    pub expiry_ms: u64,
    pub terms: OutputTerms,
}

impl NameRecord {
    pub fn parse_record(record: &WalletRecord) -> Result<Self, ApiError> {
        let parsed = decode::<Self>(&record.value).ok().filter(|it| it.to_record() == *record);
        parsed.ok_or_else(refuse_unknown_record)
    }

    pub fn has_position(&self) -> bool {
        self.position > 0
    }

    pub fn derive_run_id(&self) -> RecordRunId {
        RecordRunId(derive_id("run-id", (self.digest, self.invoice_hash, self.part_rows)))
    }

    pub fn to_record(self) -> WalletRecord {
        WalletRecord { run_id: self.derive_run_id(), value: encode(&self) }
    }

    /// Returns the record with which its payout started.
    pub fn to_initial(self) -> Self {
        Self { position: 0, part_rows: 0, is_resized: false, expiry_ms: 0, ..self }
    }
}

impl Payout {
    pub(super) fn build_guard(&self, record: &NameRecord) -> Box<RecordGuard> {
        Box::new(RecordGuard {
            key: derive_name_key(&self.plan.name),
            run_id: record.derive_run_id(),
        })
    }

    pub(super) fn build_name_change(
        &self,
        expected: Option<NameRecord>,
        next: NameRecord,
    ) -> RecordChange {
        let (key, expected) =
            (derive_name_key(&self.plan.name), expected.map(NameRecord::to_record));
        RecordChange { key, expected, record: next.to_record() }
    }

    pub(super) async fn fetch_records<const N: usize>(
        &self,
        keys: [RecordKey; N],
    ) -> Result<[Option<WalletRecord>; N], ApiError> {
        let records = self.client.get_records(self.plan.source, self.wallet.get_address(), &keys);
        Ok(records.await?.try_into().expect("the client checks the number of records"))
    }

    pub(super) async fn fetch_name_record(&self) -> Result<Option<NameRecord>, ApiError> {
        let [record] = self.fetch_records([derive_name_key(&self.plan.name)]).await?;
        record.as_ref().map(NameRecord::parse_record).transpose()
    }

    /// Replaces `expected` by `next`, unless a concurrent run changes it first.
    pub(super) async fn replace_name_record(
        &self,
        expected: NameRecord,
        next: NameRecord,
        held_token: TokenId,
    ) -> Result<(), ApiError> {
        let changes = vec![self.build_name_change(Some(expected), next)];
        let transfer_id = TransferId(derive_id("change-id", &changes));
        self.submit_with_renewal(transfer_id, Action::SetRecords { held_token, changes }).await
    }

    /// Returns once the chain has recorded that rows under `run` may execute until `expiry_ms`.
    pub(super) async fn extend_expiry(
        &self,
        run: &NameRecord,
        expiry_ms: u64,
        held_token: TokenId,
    ) -> Result<(), ApiError> {
        let mut failure: Option<(NameRecord, ApiError)> = None;
        // Each repetition follows another run's change, which raises the expiry by a period.
        loop {
            let record = self.fetch_name_record().await?;
            let Some(record) = record.filter(|it| it.derive_run_id() == run.derive_run_id()) else {
                let message = "a recovery or a concurrent run has changed the payout's record";
                return Err(ApiError::new(ErrorCode::Unavailable, message));
            };
            if record.expiry_ms >= expiry_ms {
                return Ok(());
            }
            if let Some((_, error)) = failure.filter(|(earlier, _)| *earlier == record) {
                return Err(error);
            }
            let next = NameRecord { expiry_ms, ..record };
            match self.replace_name_record(record, next, held_token).await {
                Err(error) if !error.is_retriable() => failure = Some((record, error)),
                result => return result,
            }
        }
    }
}
