//! [`BundleQueue`]: the order in which a destination takes the bundles that wait for it.
//!
//! Equal shares alone starve a destination's largest source among thousands of small ones, and the order of
//! arrival alone lets one source delay the others by its whole window. So each order gets half of the cost.

use std::collections::{BTreeSet, VecDeque};

use buttonwood_protocol::ChainId;
use foldhash::HashMap;

use crate::MAX_CREDIT_WINDOW;

/// Two credit windows.
const MAX_SOURCE_COST: u64 = 2 * MAX_CREDIT_WINDOW;
const BY_SHARE: usize = 0;
const BY_ARRIVAL: usize = 1;

/// Each source's items stay in order.
pub struct BundleQueue<T> {
    /// Only those with an item.
    sources: HashMap<ChainId, SourceQueue<T>>,
    /// For each order, the sources by the key of their first item.
    orders: [BTreeSet<(u64, ChainId)>; 2],
    /// The virtual time of fair queueing: the key of the last item that was taken for its source's share.
    share_time: u64,
    arrival_count: u64,
    /// By how much the cost that was taken by share exceeds that taken by arrival.
    share_surplus: i64,
    total_cost: u64,
}

struct SourceQueue<T> {
    /// Each with its cost and the number of its arrival.
    items: VecDeque<(u64, u64, T)>,
    cost: u64,
    /// The virtual time from which its first item's cost counts.
    share_start: u64,
}

impl<T> SourceQueue<T> {
    fn get_keys(&self) -> Option<[u64; 2]> {
        self.items.front().map(|(cost, number, _)| [self.share_start + cost, *number])
    }
}

impl<T> Default for BundleQueue<T> {
    fn default() -> Self {
        let (sources, orders, share_time, arrival_count, share_surplus, total_cost) =
            Default::default();
        Self { sources, orders, share_time, arrival_count, share_surplus, total_cost }
    }
}

impl<T> BundleQueue<T> {
    /// Returns `item` if `source` has too much queued. `cost` is positive.
    pub fn push(&mut self, source: ChainId, cost: u64, item: T) -> Result<(), T> {
        if self.sources.get(&source).map_or(0, |queue| queue.cost) + cost > MAX_SOURCE_COST {
            return Err(item);
        }
        let share_start = self.share_time;
        let queue = self.sources.entry(source).or_insert_with(|| SourceQueue {
            items: VecDeque::with_capacity(1),
            cost: 0,
            share_start,
        });
        self.arrival_count += 1;
        queue.items.push_back((cost, self.arrival_count, item));
        queue.cost += cost;
        self.total_cost += cost;
        if queue.items.len() == 1 {
            self.insert_keys(source);
        }
        Ok(())
    }

    pub fn pop(&mut self) -> Option<(ChainId, T)> {
        let order = if self.share_surplus <= 0 { BY_SHARE } else { BY_ARRIVAL };
        let &(key, source) = self.orders[order].first()?;
        let queue = self.sources.get_mut(&source).expect("the orders list the sources");
        for (order, key) in self.orders.iter_mut().zip(queue.get_keys()?) {
            order.remove(&(key, source));
        }
        let (cost, _, item) = queue.items.pop_front()?;
        queue.cost -= cost;
        self.total_cost -= cost;
        if order == BY_SHARE {
            self.share_time = self.share_time.max(key);
            queue.share_start = self.share_time;
        }
        self.share_surplus += if order == BY_SHARE { cost as i64 } else { -(cost as i64) };
        self.insert_keys(source);
        Some((source, item))
    }

    /// Removes a source that has no item left.
    fn insert_keys(&mut self, source: ChainId) {
        let Some(keys) = self.sources[&source].get_keys() else {
            self.sources.remove(&source);
            return;
        };
        for (order, key) in self.orders.iter_mut().zip(keys) {
            order.insert((key, source));
        }
    }

    pub fn get_total_cost(&self) -> u64 {
        self.total_cost
    }

    pub fn is_empty(&self) -> bool {
        self.sources.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE_SOURCE: ChainId = ChainId(0);

    /// In each step, 1,000 sources add a cost of 9 and a large one 1,000. The destination takes 8,000.
    #[test]
    fn large_source_among_small_ones_of_an_overloaded_destination_waits_no_longer_than_in_arrival_order()
     {
        let (mut queue, mut last_steps) = (BundleQueue::default(), [0; 1_001]);
        let mut available_cost = 0;
        for step in 1..=200 {
            for source in (0..=1_000).map(ChainId) {
                let cost = if source == LARGE_SOURCE { 1_000 } else { 9 };
                queue.push(source, cost, (step, cost)).unwrap();
            }
            available_cost += 8_000;
            while available_cost > 0 {
                let (source, (step, cost)) = queue.pop().unwrap();
                let last_step = &mut last_steps[source.0 as usize];
                assert_eq!(std::mem::replace(last_step, step) + 1, step);
                available_cost -= cost as i64;
            }
        }
        // In arrival order each has reached step 160. With equal shares the large one has reached step 1.
        assert!(last_steps.iter().all(|step| (158..=162).contains(step)), "{:?}", &last_steps[..3]);
    }

    #[test]
    fn full_window_of_one_source_delays_another_by_at_most_two_bundles() {
        for taken_count in 0..10 {
            let mut queue = BundleQueue::default();
            while queue.push(LARGE_SOURCE, 1_000, ()).is_ok() {}
            assert_eq!(queue.get_total_cost(), MAX_SOURCE_COST / 1_000 * 1_000);
            (0..taken_count).for_each(|_| _ = queue.pop());
            (1..=50).for_each(|source| queue.push(ChainId(source), 9, ()).unwrap());
            let sources = Vec::from_iter(std::iter::from_fn(|| queue.pop()).map(|it| it.0));
            let last_index = sources.iter().rposition(|source| *source != LARGE_SOURCE).unwrap();
            assert!(last_index < 50 + 2, "last_index={last_index}");
            assert!(queue.is_empty() && queue.get_total_cost() == 0);
        }
    }
}
