//! The keys and values of a saved audit.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{
    Address, Amount, ChainId, Hash, Height, RecordKey, RegistryVersion, TokenId, TransferId,
    WalletRecord, decode, encode,
};
use buttonwood_storage::{Key, MAX_VALUE_BYTES, Store};

use crate::flows::Flows;
use crate::{AuditError, AuditSummary, Flow, Holdings};

const BALANCES: u8 = b'b';
const CREDITS: u8 = b'c';
const EPOCHS: u8 = b'e';
const LATEST_HEADER_VERSION: u8 = b'l';
const HEADER_REGISTRY_VERSION: u8 = b'r';
const REFUNDS: u8 = b'v';
const SUMMARY: u8 = b's';
const TRANSFER_IDS: u8 = b't';
const WALLET_RECORDS: u8 = b'w';
const HEADER_HASH_PAGE_SIZE: usize = 64;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EpochHashes {
    pub header_hash: Hash,
    /// Of the encoded certificate and record.
    pub content_hash: Hash,
}

/// What one epoch credited under one epoch of a source.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct CreditGroup {
    pub source: ChainId,
    pub source_height: Height,
    pub source_header_hash: Hash,
    pub height: Height,
    pub flows: BTreeMap<TokenId, Flow>,
}

fn build_key(table: u8, parts: &[&[u8]]) -> Key {
    let mut key = Key::from_slice(&[table]);
    parts.iter().for_each(|part| key.extend_from_slice(part));
    key
}

fn build_balance_key(wallet: Address, token: TokenId) -> Key {
    build_key(BALANCES, &[&wallet.0, &token.issuer.0.to_be_bytes(), &token.index.to_be_bytes()])
}

fn decode_value<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, AuditError> {
    decode(bytes).map_err(|cause| AuditError::CorruptState(cause.to_string()))
}

pub(crate) fn get_balance(
    store: &Store,
    wallet: Address,
    token: TokenId,
) -> Result<Amount, AuditError> {
    let value = store.try_get(&build_balance_key(wallet, token))?;
    value.map_or(Ok(Amount::ZERO), |bytes| decode_value(&bytes))
}

pub(crate) fn put_balance(store: &mut Store, wallet: Address, token: TokenId, amount: Amount) {
    match amount {
        Amount::ZERO => store.delete(&build_balance_key(wallet, token)),
        _ => store.put(&build_balance_key(wallet, token), &amount.0.to_le_bytes()),
    }
}

pub(crate) fn get_record(
    store: &Store,
    wallet: Address,
    key: RecordKey,
) -> Result<Option<WalletRecord>, AuditError> {
    let value = store.try_get(&build_key(WALLET_RECORDS, &[&wallet.0, &key.0]))?;
    value.map(|bytes| decode_value(&bytes)).transpose()
}

pub(crate) fn put_record(
    store: &mut Store,
    wallet: Address,
    key: RecordKey,
    record: &WalletRecord,
) {
    store.put(&build_key(WALLET_RECORDS, &[&wallet.0, &key.0]), &encode(record));
}

pub(crate) fn has_transfer_id(
    store: &Store,
    sender: Address,
    transfer_id: TransferId,
) -> Result<bool, AuditError> {
    Ok(store.try_get(&build_key(TRANSFER_IDS, &[&sender.0, &transfer_id.0]))?.is_some())
}

pub(crate) fn put_transfer_id(store: &mut Store, sender: Address, transfer_id: TransferId) {
    store.put(&build_key(TRANSFER_IDS, &[&sender.0, &transfer_id.0]), &[]);
}

/// `height` is from 1 to the audited height.
pub(crate) fn get_epoch_hashes(store: &Store, height: Height) -> Result<EpochHashes, AuditError> {
    let value = store.try_get(&build_key(EPOCHS, &[&height.0.to_be_bytes()]))?;
    decode_value(
        &value.ok_or_else(|| AuditError::CorruptState(format!("epoch {height} is missing")))?,
    )
}

/// Reads one chain's flushed header hashes a page at a time, for heights that mostly ascend.
#[derive(Default)]
pub(crate) struct HeaderHashReader {
    page: BTreeMap<Key, Hash>,
}

impl HeaderHashReader {
    /// Returns `None` for height 0 and above the audited height.
    pub fn get_hash(&mut self, store: &Store, height: Height) -> Result<Option<Hash>, AuditError> {
        let key = build_key(EPOCHS, &[&height.0.to_be_bytes()]);
        if !self.page.contains_key(&key) {
            let entries = store.iterate_flushed(&key, &[EPOCHS + 1]).take(HEADER_HASH_PAGE_SIZE);
            let hashes = entries.map(|entry| {
                let (key, value) = entry?;
                Ok((Key::from_slice(&key), decode_value::<EpochHashes>(&value)?.header_hash))
            });
            self.page = hashes.collect::<Result<_, AuditError>>()?;
        }
        Ok(self.page.get(&key).copied())
    }
}

pub(crate) fn put_epoch_hashes(store: &mut Store, height: Height, hashes: &EpochHashes) {
    store.put(&build_key(EPOCHS, &[&height.0.to_be_bytes()]), &encode(hashes));
}

/// `index` counts the groups of one epoch.
pub(crate) fn put_credit_group(store: &mut Store, index: u32, group: &CreditGroup) {
    let key = build_key(CREDITS, &[&group.height.0.to_be_bytes(), &index.to_be_bytes()]);
    store.put(&key, &encode(group));
}

/// Sees only flushed groups.
pub(crate) fn iterate_credit_groups(
    store: &Store,
) -> impl Iterator<Item = Result<CreditGroup, AuditError>> {
    store.iterate_flushed(&[CREDITS], &[CREDITS + 1]).map(|entry| decode_value(&entry?.1))
}

/// One row for each chain and token, because an epoch can have more of them than fit a value.
pub(crate) fn put_refunds(store: &mut Store, height: Height, refunds: &Flows) {
    for (index, row) in (0u32..).zip(refunds) {
        let key = build_key(REFUNDS, &[&height.0.to_be_bytes(), &index.to_be_bytes()]);
        store.put(&key, &encode(&row));
    }
}

/// Sums those of every flushed epoch.
pub(crate) fn sum_refunds(store: &Store) -> Result<Flows, AuditError> {
    let mut sums = Flows::new();
    for entry in store.iterate_flushed(&[REFUNDS], &[REFUNDS + 1]) {
        let (key, flow): (_, Flow) = decode_value(&entry?.1)?;
        *sums.entry(key).or_default() += flow;
    }
    Ok(sums)
}

/// The summary is split into values of the largest size, and a shorter value is the last.
pub(crate) fn put_summary(store: &mut Store, summary: &AuditSummary, holdings: &Holdings) {
    let mut bytes = encode(&(summary, holdings));
    if !holdings.outflow_levels.is_empty() {
        bytes.extend(encode(&holdings.outflow_levels));
    }
    for (index, chunk) in (0u32..).zip(bytes.chunks(MAX_VALUE_BYTES).chain([&[][..]])) {
        store.put(&build_key(SUMMARY, &[&index.to_be_bytes()]), chunk);
    }
}

pub(crate) fn get_summary(store: &Store) -> Result<Option<(AuditSummary, Holdings)>, AuditError> {
    let mut bytes = Vec::new();
    for index in 0u32.. {
        let chunk = store.try_get(&build_key(SUMMARY, &[&index.to_be_bytes()]))?;
        bytes.extend_from_slice(chunk.as_deref().unwrap_or_default());
        if chunk.is_none_or(|chunk| chunk.len() < MAX_VALUE_BYTES) {
            break;
        }
    }
    if bytes.is_empty() {
        return Ok(None);
    }
    let mut remaining = &bytes[..];
    let (summary, mut holdings) = <(AuditSummary, Holdings)>::deserialize(&mut remaining)
        .map_err(|cause| AuditError::CorruptState(cause.to_string()))?;
    if !remaining.is_empty() {
        holdings.outflow_levels = decode_value(remaining)?;
    }
    Ok(Some((summary, holdings)))
}

pub(crate) fn put_header_registry_version(store: &mut Store, version: RegistryVersion) {
    store.put(&[HEADER_REGISTRY_VERSION], &encode(&version));
}

/// A state of release 0.2.0 or earlier lacks it, and may have used any version.
pub(crate) fn get_header_registry_version(store: &Store) -> Result<RegistryVersion, AuditError> {
    let value = store.try_get(&[HEADER_REGISTRY_VERSION])?;
    value.map_or(Ok(RegistryVersion(0)), |bytes| decode_value(&bytes))
}

/// A checkpoint with registry `version` had the header at `height` as the chain's latest.
pub(crate) fn put_latest_header_version(
    store: &mut Store,
    height: Height,
    version: RegistryVersion,
) {
    store.put(&[LATEST_HEADER_VERSION], &encode(&(height, version)));
}

pub(crate) fn get_latest_header_version(
    store: &Store,
) -> Result<Option<(Height, RegistryVersion)>, AuditError> {
    store.try_get(&[LATEST_HEADER_VERSION])?.map(|bytes| decode_value(&bytes)).transpose()
}
