//! A bounded queue for each key, served fairly by cost with deficit round robin.

use std::collections::{BTreeMap, VecDeque};

#[derive(Clone, Copy, Debug)]
pub struct FairQueueLimits {
    /// The most that one key may have queued.
    pub per_key_cost: u64,
    /// Beyond this total, only a key that stays within an equal share of it is admitted. Those
    /// admissions stop at twice this total, which is the hard bound.
    pub total_cost: u64,
    /// The cost that each key may be served in one round.
    pub quantum: u64,
}

struct KeyQueue<T> {
    items: VecDeque<(u64, T)>,
    queued_cost: u64,
    deficit: u64,
}

pub struct FairQueue<K, T> {
    limits: FairQueueLimits,
    /// Holds only keys with at least one item.
    queues: BTreeMap<K, KeyQueue<T>>,
    /// The keys of `queues` in service order.
    round: VecDeque<K>,
    queued_cost: u64,
    item_count: usize,
}

impl<K: Ord + Clone, T> FairQueue<K, T> {
    pub fn new(limits: FairQueueLimits) -> Self {
        assert!(limits.quantum > 0, "FairQueueLimits::quantum must be positive");
        let (queues, round) = (BTreeMap::new(), VecDeque::new());
        Self { limits, queues, round, queued_cost: 0, item_count: 0 }
    }

    /// Applies to later calls of `push`.
    pub fn set_cost_limits(&mut self, per_key_cost: u64, total_cost: u64) {
        self.limits = FairQueueLimits { per_key_cost, total_cost, ..self.limits };
    }

    /// Queues `item`, or returns it if `key` is over its limit. An admitted item is never evicted.
    /// A `cost` of 0 counts as 1, so that the limits also bound the number of items.
    pub fn push(&mut self, key: K, cost: u64, item: T) -> Result<(), T> {
        let cost = cost.max(1);
        if !self.has_capacity(&key, cost) {
            return Err(item);
        }
        self.add_cost(key, cost).push_back((cost, item));
        Ok(())
    }

    /// Queues `item` at the cost of 1 before the other items of `key`, whatever the limits. The caller
    /// bounds such items.
    pub fn push_front(&mut self, key: K, item: T) {
        self.add_cost(key, 1).push_front((1, item));
    }

    /// Counts one more item of `key`, and returns the list that gets it.
    fn add_cost(&mut self, key: K, cost: u64) -> &mut VecDeque<(u64, T)> {
        let queue = self.queues.entry(key).or_insert_with_key(|key| {
            self.round.push_back(key.clone());
            KeyQueue { items: VecDeque::new(), queued_cost: 0, deficit: self.limits.quantum }
        });
        queue.queued_cost += cost;
        self.queued_cost += cost;
        self.item_count += 1;
        &mut queue.items
    }

    /// Returns whether `push` would admit an item of this `key` and `cost`.
    pub fn has_capacity(&self, key: &K, cost: u64) -> bool {
        let key_cost = self.get_key_cost(key).checked_add(cost);
        let (Some(key_cost), Some(total)) = (key_cost, self.queued_cost.checked_add(cost)) else {
            return false;
        };
        let key_count = self.queues.len() as u64 + u64::from(!self.queues.contains_key(key));
        let is_within_share = key_cost <= self.limits.total_cost / key_count;
        let total_limit = self.limits.total_cost.saturating_mul(1 + u64::from(is_within_share));
        key_cost <= self.limits.per_key_cost && total <= total_limit
    }

    pub fn pop(&mut self) -> Option<(K, T)> {
        let mut skipped_count = 0;
        loop {
            let key = self.round.front()?.clone();
            let queue = self.queues.get_mut(&key).expect("every key of the round has a queue");
            if let Some(deficit) = queue.deficit.checked_sub(queue.items[0].0) {
                let (cost, item) = queue.items.pop_front().expect("no queue is empty");
                queue.deficit = deficit;
                queue.queued_cost -= cost;
                self.queued_cost -= cost;
                self.item_count -= 1;
                if queue.items.is_empty() {
                    self.queues.remove(&key);
                    self.round.pop_front();
                }
                return Some((key, item));
            }
            queue.deficit = queue.deficit.saturating_add(self.limits.quantum);
            self.round.rotate_left(1);
            skipped_count += 1;
            if skipped_count == self.round.len() {
                self.skip_idle_rounds();
            }
        }
    }

    /// Grants at once the quanta of all rounds in which no key could be served, so that `pop`
    /// takes a time that is independent of the items' cost.
    fn skip_idle_rounds(&mut self) {
        let shortfalls =
            self.queues.values().map(|queue| queue.items[0].0.saturating_sub(queue.deficit));
        let round_count = shortfalls.min().unwrap_or(0).div_ceil(self.limits.quantum);
        let grant = round_count.saturating_mul(self.limits.quantum);
        for queue in self.queues.values_mut() {
            queue.deficit = queue.deficit.saturating_add(grant);
        }
    }

    pub fn get_key_cost(&self, key: &K) -> u64 {
        self.queues.get(key).map_or(0, |queue| queue.queued_cost)
    }

    pub fn get_key_count(&self) -> usize {
        self.queues.len()
    }

    pub fn get_total_cost(&self) -> u64 {
        self.queued_cost
    }

    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_queue<T>(per_key_cost: u64, total_cost: u64, quantum: u64) -> FairQueue<u32, T> {
        FairQueue::new(FairQueueLimits { per_key_cost, total_cost, quantum })
    }

    #[test]
    fn backlogged_keys_are_served_equal_cost_in_push_order() {
        let mut queue = build_queue(10_000, 30_000, 10);
        let item_costs = [1, 7, 100];
        for (key, cost) in (0..).zip(item_costs) {
            (0..10_000 / cost).for_each(|index| queue.push(key, cost, index).unwrap());
        }
        let mut served_costs = [0; 3];
        while served_costs[0] < 9_000 {
            let (key, index) = queue.pop().unwrap();
            let key = key as usize;
            assert_eq!(index, served_costs[key] / item_costs[key]);
            served_costs[key] += item_costs[key];
            let spread = served_costs.iter().max().unwrap() - served_costs.iter().min().unwrap();
            assert!(spread <= 110, "served_costs={served_costs:?}");
        }
    }

    #[test]
    fn full_queue_refuses_heavy_keys_and_admits_a_light_key() {
        let mut queue = build_queue(60, 100, 10);
        for key in [0, 1] {
            while queue.push(key, 10, ()).is_ok() {}
        }
        assert_eq!((queue.get_key_cost(&0), queue.get_key_cost(&1)), (60, 50));
        assert!(queue.push(2, 10, ()).is_ok());
        assert!(queue.push(1, 1, ()).is_err());
    }

    #[test]
    fn many_light_keys_stop_at_twice_the_total_cost() {
        let mut queue = build_queue(1000, 1000, 10);
        for key in 0..1000 {
            while queue.push(key, 0, ()).is_ok() {}
        }
        assert_eq!((queue.get_total_cost(), queue.len()), (2000, 2000));
    }

    #[test]
    fn huge_item_is_served_after_small_items_without_a_loop_per_quantum() {
        let mut queue = build_queue(u64::MAX, u64::MAX, 1);
        queue.push(0, 1 << 60, "huge").unwrap();
        queue.push(1, 5, "small").unwrap();
        let served = [queue.pop(), queue.pop(), queue.pop()];
        assert_eq!(served, [Some((1, "small")), Some((0, "huge")), None]);
        assert!(queue.is_empty());
    }
}
