//! Bounds the items and the calls in flight, so that no client or chain can take a whole limit.
//!
//! Each limit is shared by the dynamic threshold rule of packet switches: a user may hold at most as
//! much as is still free. One stalled chain thus fills half of a client's limit, and `n` of them
//! leave about `1 / (n + 1)` of it free.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_metrics::LabeledCounter;
use buttonwood_protocol::ChainId;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::GatewaySettings;
use crate::polling::RecentPolls;

/// The calls of one `CallKind` that one client has at one chain at a time. All clients' calls share a
/// connection and a thread there, so a client's further calls wait here.
const MAX_FORWARDED_CALLS: usize = 512;

/// A waiting call takes up to 24 KiB, however few items it has, so these take 3 GiB.
const MAX_CALLS: usize = 1 << 17;
/// About the time in which a busy chain answers.
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Each kind has its own window, so that a client's claims do not delay its reads.
#[derive(Clone, Copy)]
pub(crate) enum CallKind {
    Read,
    Claim,
}

#[derive(Clone)]
pub(crate) struct Admission(Arc<Shared>);

struct Shared {
    settings: GatewaySettings,
    usage: Mutex<Usage>,
    refusals: LabeledCounter,
    recent_polls: RecentPolls,
}

#[derive(Default)]
struct Usage {
    items: Tally,
    calls: Tally,
    admitted_count: u64,
    /// Indexed by `CallKind`. Holds only pairs that have items.
    windows: HashMap<(ClientId, ChainId), [Option<Arc<Semaphore>>; 2]>,
}

#[derive(Default)]
struct Tally {
    total: usize,
    by_client: Counts<ClientId>,
    by_chain: Counts<ChainId>,
    by_pair: Counts<(ClientId, ChainId)>,
}

impl Tally {
    /// Returns whether `count` more leave both the client and the chain within what is free of `limit`.
    fn has_room(&self, (client, chain): (ClientId, ChainId), count: usize, limit: usize) -> bool {
        let of_chain = self.by_chain.get(chain) + self.by_pair.get((client, chain));
        self.by_client.get(client).max(of_chain) + count <= limit - self.total
    }

    fn add(&mut self, pair @ (client, chain): (ClientId, ChainId), count: usize) {
        if count > 0 {
            self.total += count;
            self.by_client.add(client, count);
            self.by_chain.add(chain, count);
            self.by_pair.add(pair, count);
        }
    }

    fn subtract(&mut self, pair @ (client, chain): (ClientId, ChainId), count: usize) {
        if count > 0 {
            self.total -= count;
            self.by_client.subtract(client, count);
            self.by_chain.subtract(chain, count);
            self.by_pair.subtract(pair, count);
        }
    }
}

/// Holds only nonzero counts.
struct Counts<K>(HashMap<K, usize>);

impl<K> Default for Counts<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Eq + Hash> Counts<K> {
    fn get(&self, key: K) -> usize {
        self.0.get(&key).copied().unwrap_or(0)
    }

    fn add(&mut self, key: K, count: usize) {
        *self.0.entry(key).or_default() += count;
    }

    fn subtract(&mut self, key: K, count: usize) {
        let Entry::Occupied(mut held) = self.0.entry(key) else {
            unreachable!("a permit's items are counted")
        };
        *held.get_mut() -= count;
        if *held.get() == 0 {
            held.remove();
        }
    }
}

/// Counts its items until it is dropped.
pub(crate) struct Permit {
    admission: Admission,
    pub client: ClientId,
    pub chain: ChainId,
    pub item_count: usize,
    call_count: usize,
}

impl Admission {
    pub fn new(settings: GatewaySettings) -> Self {
        let refusals = LabeledCounter::new("limit", &["max_items"]);
        let (usage, recent_polls) = Default::default();
        Self(Arc::new(Shared { settings, usage, refusals, recent_polls }))
    }

    pub fn get_settings(&self) -> &GatewaySettings {
        &self.0.settings
    }

    /// Counts the refusals of all the server's limits, by the limit's name.
    pub fn get_refusals(&self) -> &LabeledCounter {
        &self.0.refusals
    }

    pub fn get_recent_polls(&self) -> &RecentPolls {
        &self.0.recent_polls
    }

    /// Returns the items in flight, and those ever admitted.
    pub fn get_item_counts(&self) -> (usize, u64) {
        let usage = self.0.usage.lock();
        (usage.items.total, usage.admitted_count)
    }

    /// Admits one call of `item_count` items.
    pub fn try_acquire(
        &self,
        client: ClientId,
        chain: ChainId,
        item_count: usize,
    ) -> Result<Permit, ApiError> {
        self.try_acquire_calls(client, chain, item_count, 1)
    }

    /// `call_count` is 0 for items that wait without a task of their own, such as those of a stream.
    pub fn try_acquire_calls(
        &self,
        client: ClientId,
        chain: ChainId,
        item_count: usize,
        call_count: usize,
    ) -> Result<Permit, ApiError> {
        let (item_count, pair) = (item_count.max(1), (client, chain));
        let settings = &self.0.settings;
        let mut usage = self.0.usage.lock();
        let Usage { items, calls, .. } = &*usage;
        let held = items.by_pair.get(pair);
        let limits = [
            (
                "max_items_per_client",
                held + item_count <= settings.max_items_per_client - items.by_client.get(client),
            ),
            (
                "max_items_per_chain",
                held + item_count <= settings.max_items_per_chain - items.by_chain.get(chain),
            ),
            ("max_items", items.has_room(pair, item_count, settings.max_items)),
            ("waiting_calls", call_count == 0 || calls.has_room(pair, call_count, MAX_CALLS)),
        ];
        if let Some((limit, _)) = limits.iter().find(|(_, has_room)| !has_room) {
            drop(usage);
            self.0.refusals.add_count(limit, 1);
            let message = format!(
                "{item_count} more items for chain {chain}, with {held} in flight, exceed this \
                 client's share of {limit}"
            );
            return Err(ApiError::from_overload(message, RETRY_DELAY));
        }
        usage.admitted_count += item_count as u64;
        usage.items.add(pair, item_count);
        usage.calls.add(pair, call_count);
        Ok(Permit { admission: self.clone(), client, chain, item_count, call_count })
    }
}

impl Permit {
    /// Takes over the items of `other`, which has the same client and chain.
    pub fn merge_permit(&mut self, mut other: Self) {
        assert_eq!((self.client, self.chain), (other.client, other.chain));
        self.item_count += std::mem::take(&mut other.item_count);
        self.call_count += std::mem::take(&mut other.call_count);
    }

    pub async fn wait_for_window(&self, kind: CallKind) -> OwnedSemaphorePermit {
        let create_window = || Arc::new(Semaphore::new(MAX_FORWARDED_CALLS));
        let (usage, pair) = (&self.admission.0.usage, (self.client, self.chain));
        let window = usage.lock().windows.entry(pair).or_default()[kind as usize]
            .get_or_insert_with(create_window)
            .clone();
        window.acquire_owned().await.expect("the semaphore is never closed")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.item_count == 0 {
            return;
        }
        let mut usage = self.admission.0.usage.lock();
        let pair = (self.client, self.chain);
        usage.items.subtract(pair, self.item_count);
        usage.calls.subtract(pair, self.call_count);
        if usage.items.by_pair.get(pair) == 0 {
            usage.windows.remove(&pair);
        }
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::ErrorCode;

    use super::*;

    fn build_admission() -> Admission {
        Admission::new(GatewaySettings {
            max_items: 4_000,
            max_items_per_client: 1_000,
            max_items_per_chain: 1_000,
            ..GatewaySettings::default()
        })
    }

    fn acquire_until_refused(admission: &Admission, client: u64, chain: u32) -> Vec<Permit> {
        let acquire = || admission.try_acquire(ClientId(client), ChainId(chain), 1).ok();
        std::iter::from_fn(acquire).collect()
    }

    #[test]
    fn stalled_chains_leave_a_client_capacity_for_other_chains() {
        let admission = build_admission();
        let held = [0, 1, 2, 3].map(|chain| acquire_until_refused(&admission, 0, chain));
        assert_eq!(held.each_ref().map(Vec::len), [500, 250, 125, 63]);
        assert!(admission.try_acquire(ClientId(0), ChainId(4), 10).is_ok());
    }

    #[test]
    fn flooding_clients_leave_a_chain_capacity_for_other_clients() {
        let admission = build_admission();
        let _held = [0, 1, 2].map(|client| acquire_until_refused(&admission, client, 0));
        let error = admission.try_acquire(ClientId(0), ChainId(0), 1).err().unwrap();
        assert_eq!(error.code, ErrorCode::Overloaded);
        assert!(admission.try_acquire(ClientId(3), ChainId(0), 10).is_ok());
    }

    #[test]
    fn dropped_permits_leave_no_entries() {
        let admission = build_admission();
        let [first, second] =
            [0, 1].map(|index| acquire_until_refused(&admission, index, index as u32));
        let merged = first.into_iter().reduce(|mut merged, permit| {
            merged.merge_permit(permit);
            merged
        });
        drop(second);
        assert_eq!(admission.get_item_counts().0, 500);
        drop(merged);
        let usage = admission.0.usage.lock();
        for Tally { total, by_client, by_chain, by_pair } in [&usage.items, &usage.calls] {
            assert_eq!(total + by_client.0.len() + by_chain.0.len() + by_pair.0.len(), 0);
        }
    }

    #[test]
    fn small_clients_of_stalled_chains_leave_calls_and_items_for_other_chains() {
        for (item_count, expected_counts) in [(1, [65_536, 32_768]), (1_000, [249, 249])] {
            let admission = Admission::new(GatewaySettings::default());
            let acquire =
                |client, chain| admission.try_acquire(ClientId(client), ChainId(chain), item_count);
            let fill_chain = |chain| {
                Vec::from_iter(
                    (u64::from(chain) << 32..).map_while(|client| acquire(client, chain).ok()),
                )
            };
            let held = Vec::from_iter((0..10).map(fill_chain));
            assert!(held[0].len().abs_diff(expected_counts[0]) <= 1, "{}", held[0].len());
            assert!(held[1].len().abs_diff(expected_counts[1]) <= 1, "{}", held[1].len());
            assert!(acquire(u64::MAX, 10).is_ok(), "item_count={item_count}");
        }
    }
}
