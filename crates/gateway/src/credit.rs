//! The items that one client may have in flight to an overloaded chain.
//!
//! A sequencer has to decrypt and decode a call before it can refuse it, on the thread that limits its
//! throughput. So after one refusal the gateway refuses the excess itself, and probes for more room as
//! calls succeed. See `journal/batching-policy.md`.

use std::collections::BTreeMap;

use buttonwood_messages::chain::ClientId;
use buttonwood_protocol::ChainId;
use parking_lot::Mutex;

/// A client with fewer items in flight adds little to an overload.
const MIN_LIMIT: usize = 1_024;
/// The limit grows by one for this many items that the chain has answered.
const ITEMS_PER_INCREASE: usize = 4;

/// Holds only the pairs that have items in flight.
#[derive(Default)]
pub(crate) struct Credits(Mutex<BTreeMap<(ClientId, ChainId), Credit>>);

#[derive(Default)]
struct Credit {
    item_count: usize,
    /// `None` until the chain refuses a call.
    limit: Option<usize>,
}

pub(crate) enum CallOutcome {
    Answered,
    Overloaded,
    Failed,
}

impl Credits {
    pub fn try_take_items(
        &self,
        pair: (ClientId, ChainId),
        item_count: usize,
    ) -> Result<(), usize> {
        self.0.lock().entry(pair).or_default().try_take_items(item_count)
    }

    pub fn return_items(&self, pair: (ClientId, ChainId), item_count: usize, outcome: CallOutcome) {
        let mut credits = self.0.lock();
        let credit = credits.get_mut(&pair).expect("the items were taken");
        credit.return_items(item_count, outcome);
        if credit.item_count == 0 {
            credits.remove(&pair);
        }
    }
}

impl Credit {
    /// Returns the limit if it is reached. A call may cross it, so one of any size gets its turn.
    pub fn try_take_items(&mut self, item_count: usize) -> Result<(), usize> {
        if let Some(limit) = self.limit.filter(|limit| self.item_count >= *limit) {
            return Err(limit);
        }
        self.item_count += item_count;
        Ok(())
    }

    pub fn return_items(&mut self, item_count: usize, outcome: CallOutcome) {
        self.item_count -= item_count;
        match (outcome, &mut self.limit) {
            (CallOutcome::Overloaded, limit) => *limit = Some(self.item_count.max(MIN_LIMIT)),
            (CallOutcome::Answered, Some(limit)) => {
                *limit = limit.saturating_add(item_count.div_ceil(ITEMS_PER_INCREASE));
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_admitted_calls(credit: &mut Credit) -> usize {
        (0..100).take_while(|_| credit.try_take_items(1_000).is_ok()).count()
    }

    #[test]
    fn refusal_limits_the_items_to_those_in_flight_and_answers_raise_the_limit() {
        let mut credit = Credit::default();
        assert_eq!(count_admitted_calls(&mut credit), 100);
        credit.return_items(60_000, CallOutcome::Overloaded);
        assert_eq!(credit.try_take_items(1), Err(40_000));
        credit.return_items(8_000, CallOutcome::Failed);
        assert_eq!(count_admitted_calls(&mut credit), 8);
        credit.return_items(8_000, CallOutcome::Answered);
        assert_eq!(count_admitted_calls(&mut credit), 10);
    }

    #[test]
    fn client_with_few_items_is_never_refused() {
        let mut credit = Credit::default();
        credit.try_take_items(2).unwrap();
        credit.return_items(1, CallOutcome::Overloaded);
        assert!((1..MIN_LIMIT).all(|_| credit.try_take_items(1).is_ok()));
    }
}
