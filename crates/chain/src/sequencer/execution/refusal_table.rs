//! [`RefusalTable`]: a sequencer's copy of the chain's refusal records, with their budgets.
//!
//! It includes the records of the draft and of every unapplied epoch. If one of those fails to
//! commit, the sequencer ends, and its successor loads the table again.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use foldhash::HashMap;

use crate::state::tables::OperationKey;
use crate::state::{
    Refusal, RefusalChanges, RevivedRefusals, SigningFence, compute_refusal_bucket,
};

/// A record counts toward a pool by its lifetime. So a flood holds back only signings of a similar
/// lifetime, and those within a limit below for no longer than that.
const MAX_SHORT_LIFETIME_MS: u64 = 3_600_000;
const MAX_MEDIUM_LIFETIME_MS: u64 = 7 * 24 * 3_600_000;
/// A record takes about 150 bytes of the sequencer's memory.
const MAX_SHORT_LIVED_RECORDS: usize = 500_000;
const MAX_MEDIUM_LIVED_RECORDS: usize = 100_000;
const MAX_LONG_LIVED_RECORDS: usize = 100_000;
/// Each pool has this many more for funded senders, which keys without funds cannot take.
const RESERVED_RECORDS: usize = 50_000;
/// A client may hold one record of a pool for this many that are free. So one client can take a
/// fifth of a pool, and each further one less.
const FREE_RECORDS_PER_HELD_RECORD: usize = 4;
const MAX_EPOCH_EXPIRIES: usize = 4_096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Pool {
    Short,
    Medium,
    Long,
}

struct Record {
    valid_until_ms: u64,
    code: ErrorCode,
    pool: Pool,
    /// `None` for a record of an earlier sequencer.
    client: Option<ClientId>,
}

#[derive(Default)]
pub struct RefusalTable {
    records: HashMap<OperationKey, Record>,
    /// Each record's `valid_until_ms` and key.
    expiry_order: BTreeSet<(u64, OperationKey)>,
    /// The number of records, by pool, and by pool and client. The latter holds no zero.
    pool_counts: [usize; 3],
    client_counts: BTreeMap<(Pool, Option<ClientId>), usize>,
    /// Since the last [`Self::take_changes`].
    recorded: Vec<Refusal>,
    /// By bucket, the latest of the records that expired only in a lost history.
    revived_records: HashMap<u32, Refusal>,
    pub fence: SigningFence,
}

impl Pool {
    fn from_times(valid_until_ms: u64, time_ms: u64) -> Self {
        match valid_until_ms.saturating_sub(time_ms) {
            lifetime_ms if lifetime_ms <= MAX_SHORT_LIFETIME_MS => Self::Short,
            lifetime_ms if lifetime_ms <= MAX_MEDIUM_LIFETIME_MS => Self::Medium,
            _ => Self::Long,
        }
    }
}

impl RefusalTable {
    /// Starts from the `stored` records at the checkpoint time `time_ms`.
    pub fn new(stored: Vec<Refusal>, time_ms: u64) -> Self {
        let mut table = Self::default();
        for refusal in stored {
            table.insert_record(refusal, Pool::from_times(refusal.valid_until_ms, time_ms), None);
        }
        table
    }

    pub fn with_revived_records(
        mut self,
        RevivedRefusals { records, fence }: RevivedRefusals,
    ) -> Self {
        self.fence = fence;
        let add_bucket = |record: Refusal| (compute_refusal_bucket(&record.key), record);
        self.revived_records = records.into_iter().map(add_bucket).collect();
        self
    }

    /// Fails with the recorded code if a record covers the signing of `key` with `valid_until_ms`.
    pub fn check_signing(&self, key: &OperationKey, valid_until_ms: u64) -> Result<(), ApiError> {
        match self.records.get(key) {
            Some(record) if valid_until_ms <= record.valid_until_ms => {
                Err(ApiError::from_recorded_refusal(record.code, record.valid_until_ms))
            }
            _ => Ok(()),
        }
    }

    /// Likewise for the revived records. The error is retriable if another key's record stands for the bucket.
    pub fn check_revived_records(
        &self,
        key: &OperationKey,
        valid_until_ms: u64,
    ) -> Result<(), ApiError> {
        if self.revived_records.is_empty() {
            return Ok(());
        }
        let record = self.revived_records.get(&compute_refusal_bucket(key));
        match record.filter(|record| valid_until_ms <= record.valid_until_ms) {
            None => Ok(()),
            Some(record) if record.key == *key => {
                Err(ApiError::from_recorded_refusal(record.code, record.valid_until_ms))
            }
            Some(record) => {
                let message = format!(
                    "after a recovery, the chain cannot tell whether it has refused this transfer \
                     id up to valid_until_ms={}; sign it with a later time",
                    record.valid_until_ms
                );
                Err(ApiError::new(ErrorCode::Unavailable, message))
            }
        }
    }

    /// Records the final `error` of a verified signing that has passed [`Self::check_signing`], and
    /// returns it. If `client` has no budget left, it returns a retriable error instead.
    pub fn record_refusal(
        &mut self,
        client: ClientId,
        is_sender_funded: bool,
        (key, valid_until_ms): (OperationKey, u64),
        error: ApiError,
        time_ms: u64,
    ) -> ApiError {
        let pool = Pool::from_times(valid_until_ms, time_ms);
        let (capacity, advice) = match pool {
            Pool::Short => (MAX_SHORT_LIVED_RECORDS, ""),
            Pool::Medium => (MAX_MEDIUM_LIVED_RECORDS, " that are valid for over an hour"),
            Pool::Long => (MAX_LONG_LIVED_RECORDS, " that are valid for over a week"),
        };
        let held_count = self.client_counts.get(&(pool, Some(client))).copied().unwrap_or(0);
        let used_count = self.pool_counts[pool as usize];
        let mut free_count = capacity.saturating_sub(used_count);
        if is_sender_funded {
            let used_reserve = used_count.saturating_sub(capacity);
            free_count = free_count.max(RESERVED_RECORDS.saturating_sub(used_reserve));
        }
        if held_count * FREE_RECORDS_PER_HELD_RECORD >= free_count {
            let message = format!(
                "the chain cannot record more refusals of this client's operations{advice}, so \
                 this one can still execute if it is sent again; it would get {error}"
            );
            return ApiError::new(ErrorCode::Overloaded, message);
        }
        let refusal = Refusal { key, valid_until_ms, code: error.code };
        self.remove_record(key);
        self.insert_record(refusal, pool, Some(client));
        self.recorded.push(refusal);
        error
    }

    /// Returns the changes for the epoch that is being sealed. `certified_timestamp_ms` is that of a
    /// certified header, so every later epoch refuses an earlier `valid_until_ms` as expired.
    pub fn take_changes(&mut self, certified_timestamp_ms: u64) -> RefusalChanges {
        let expired = self.expiry_order.iter().take_while(|entry| entry.0 < certified_timestamp_ms);
        let expired = Vec::from_iter(expired.take(MAX_EPOCH_EXPIRIES).map(|entry| entry.1));
        expired.iter().for_each(|key| self.remove_record(*key));
        if self.records.len() < self.records.capacity() / 8 {
            self.records.shrink_to_fit();
        }
        RefusalChanges { expired, recorded: std::mem::take(&mut self.recorded) }
    }

    fn insert_record(&mut self, refusal: Refusal, pool: Pool, client: Option<ClientId>) {
        let Refusal { key, valid_until_ms, code } = refusal;
        self.records.insert(key, Record { valid_until_ms, code, pool, client });
        self.expiry_order.insert((valid_until_ms, key));
        self.pool_counts[pool as usize] += 1;
        *self.client_counts.entry((pool, client)).or_default() += 1;
    }

    fn remove_record(&mut self, key: OperationKey) {
        let Some(Record { valid_until_ms, pool, client, .. }) = self.records.remove(&key) else {
            return;
        };
        self.expiry_order.remove(&(valid_until_ms, key));
        self.pool_counts[pool as usize] -= 1;
        let count = self.client_counts.get_mut(&(pool, client)).expect("each record is counted");
        *count -= 1;
        if *count == 0 {
            self.client_counts.remove(&(pool, client));
        }
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::{Address, TransferId};

    use super::*;

    fn build_key(client: u8, index: u128) -> OperationKey {
        (Address([client; 20]), TransferId(index.to_be_bytes()))
    }

    /// Records refusals at time 0 until one is retriable, and returns how many were final.
    fn exhaust_budget(table: &mut RefusalTable, client: u8, valid_until_ms: u64) -> usize {
        let is_recorded = |index: &u128| {
            let key = build_key(client, u128::from(valid_until_ms) << 64 | index);
            let error = ApiError::new(ErrorCode::InsufficientBalance, "");
            let error = table.record_refusal(
                ClientId(client.into()),
                false,
                (key, valid_until_ms),
                error,
                0,
            );
            assert_eq!(table.check_signing(&key, valid_until_ms).is_ok(), error.is_retriable());
            !error.is_retriable()
        };
        (0..).take_while(is_recorded).count()
    }

    #[test]
    fn client_over_its_budget_gets_retriable_errors_and_leaves_capacity_to_others() {
        let table = &mut RefusalTable::default();
        assert_eq!(exhaust_budget(table, 1, u64::MAX), 20_000);
        assert_eq!(exhaust_budget(table, 2, MAX_MEDIUM_LIFETIME_MS + 1), 16_000);
        assert_eq!(exhaust_budget(table, 1, MAX_SHORT_LIFETIME_MS), 100_000);
    }

    #[test]
    fn full_long_lived_pool_stays_full_after_a_failover_and_spares_the_other_pools() {
        let stored = (0..MAX_LONG_LIVED_RECORDS as u128).map(|index| Refusal {
            key: build_key(0, index),
            valid_until_ms: u64::MAX,
            code: ErrorCode::UnknownToken,
        });
        let table = &mut RefusalTable::new(stored.collect(), 0);
        assert_eq!(exhaust_budget(table, 1, u64::MAX), 0);
        assert_eq!(exhaust_budget(table, 1, MAX_MEDIUM_LIFETIME_MS), 20_000);
        assert_eq!(exhaust_budget(table, 1, 1_000), 100_000);
    }

    #[test]
    fn unfunded_senders_leave_records_to_funded_ones() {
        let table = &mut RefusalTable::default();
        let client = (0..).find(|client| exhaust_budget(table, *client, u64::MAX) == 0).unwrap();
        let (error, signing) =
            (ApiError::new(ErrorCode::InsufficientBalance, ""), (build_key(client, 0), u64::MAX));
        assert_eq!(
            table.record_refusal(ClientId(client.into()), true, signing, error.clone(), 0),
            error
        );
    }

    #[test]
    fn records_expire_in_bounded_steps_after_their_time_and_return_their_budget() {
        let (table, valid_until_ms) = (&mut RefusalTable::default(), 2 * MAX_SHORT_LIFETIME_MS);
        let count = exhaust_budget(table, 1, valid_until_ms);
        let changes = table.take_changes(valid_until_ms);
        assert_eq!((changes.recorded.len(), changes.expired.len()), (count, 0));
        let counts = [(); 6].map(|()| table.take_changes(valid_until_ms + 1).expired.len());
        assert_eq!(counts, [4_096, 4_096, 4_096, 4_096, 3_616, 0]);
        assert_eq!(exhaust_budget(table, 1, valid_until_ms + 2), count);
    }

    #[test]
    fn revived_record_refuses_its_key_finally_and_the_rest_of_its_bucket_retriably() {
        let (key, code) = (build_key(1, 0), ErrorCode::UnknownToken);
        let record = Refusal { key, valid_until_ms: 100, code };
        let table = RefusalTable::default()
            .with_revived_records(RevivedRefusals { records: vec![record], ..Default::default() });
        let [colliding_key, other_key] = [true, false].map(|is_colliding| {
            let (mut keys, bucket) =
                ((1..).map(|index| build_key(1, index)), compute_refusal_bucket(&key));
            keys.find(|key| (compute_refusal_bucket(key) == bucket) == is_colliding).unwrap()
        });
        let list_codes = |time_ms| {
            [key, colliding_key, other_key]
                .map(|key| table.check_revived_records(&key, time_ms).err().map(|error| error.code))
        };
        assert_eq!(list_codes(100), [Some(code), Some(ErrorCode::Unavailable), None]);
        assert_eq!(list_codes(101), [None; 3]);
    }

    #[test]
    fn later_refusal_of_an_id_outlives_the_expiry_of_the_earlier_one() {
        let (mut table, key) = (RefusalTable::default(), build_key(1, 1));
        for valid_until_ms in [100, 200] {
            assert_eq!(table.check_signing(&key, valid_until_ms), Ok(()));
            let error = ApiError::new(ErrorCode::InsufficientBalance, "");
            table.record_refusal(ClientId(1), false, (key, valid_until_ms), error, 0);
        }
        assert_eq!(table.take_changes(150).expired, []);
        assert!(table.check_signing(&key, 200).is_err());
        assert_eq!(table.take_changes(201).expired, [key]);
    }
}
