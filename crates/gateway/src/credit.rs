//! The items that this gateway may have in flight to an overloaded chain.
//!
//! A sequencer has to decrypt and decode a call before it can refuse it, on the thread that limits its
//! throughput. So its refusal grants the gateway credit for the items that it has accepted, and the gateway
//! refuses the excess itself until the refusal's retry delay has passed. A limit that lasted longer would
//! hold back a chain that has become faster. See `journal/network/overload-bounds-in-time.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::{ChainReply, ClientId};
use buttonwood_protocol::ChainId;
use parking_lot::Mutex;
use tokio::time::Instant;

/// So that a gateway with few calls keeps a share beside one with many.
const MIN_LIMIT: usize = 64;
/// Bounds a retry delay that a chain reports.
const MAX_LIMIT_DURATION: Duration = Duration::from_secs(2);

/// Holds only the chains that have items in flight.
#[derive(Default)]
pub(crate) struct Credits(Mutex<BTreeMap<ChainId, Credit>>);

#[derive(Default)]
struct Credit {
    item_count: usize,
    /// Holds only nonzero counts.
    client_item_counts: BTreeMap<ClientId, usize>,
    /// `None` until the chain refuses.
    limit: Option<Limit>,
}

#[derive(Clone, Copy)]
struct Limit {
    item_count: usize,
    retry_delay: Duration,
    expires_at: Instant,
}

#[derive(Clone, Copy)]
pub(crate) enum CallOutcome {
    /// The chain's queue was full, and its refusal had this retry delay.
    Overloaded(Duration),
    Other,
}

impl CallOutcome {
    /// A refusal for one client's own limit says nothing about the chain's capacity.
    pub fn from_reply(reply: &Result<ChainReply, ApiError>) -> Self {
        // A call that is refused midway has that error for its remaining operations.
        let error = match reply {
            Ok(ChainReply::SubmitPacked(parts)) => {
                parts.last().and_then(|part| part.failures.last()).map(|range| &range.error)
            }
            reply => reply.as_ref().err(),
        };
        match error {
            Some(error) if error.is_chain_overloaded => Self::Overloaded(error.get_retry_delay()),
            _ => Self::Other,
        }
    }
}

impl Credits {
    /// A call may cross the limit, so one of any size gets its turn. At the limit, a client within an equal
    /// share of it is still admitted. `item_count` must be positive.
    pub fn try_take_items(
        &self,
        (client, chain): (ClientId, ChainId),
        item_count: usize,
    ) -> Result<(), ApiError> {
        let mut credits = self.0.lock();
        let credit = credits.entry(chain).or_default();
        credit.limit.take_if(|limit| limit.expires_at <= Instant::now());
        if let Some(Limit { item_count: limit, retry_delay, .. }) = credit.limit {
            let own_count = credit.client_item_counts.get(&client).copied().unwrap_or(0);
            let client_count = credit.client_item_counts.len() + usize::from(own_count == 0);
            if credit.item_count >= limit && own_count + item_count > limit / client_count {
                let message =
                    format!("chain {chain} is overloaded, and takes {limit} items at a time");
                return Err(ApiError::from_overload(message, retry_delay));
            }
        }
        credit.item_count += item_count;
        *credit.client_item_counts.entry(client).or_default() += item_count;
        Ok(())
    }

    pub fn return_items(
        &self,
        (client, chain): (ClientId, ChainId),
        item_count: usize,
        outcome: CallOutcome,
    ) {
        let mut credits = self.0.lock();
        let credit = credits.get_mut(&chain).expect("the items were taken");
        let own_count = credit.client_item_counts.get_mut(&client).expect("the items were taken");
        *own_count -= item_count;
        if *own_count == 0 {
            credit.client_item_counts.remove(&client);
        }
        credit.item_count -= item_count;
        if let CallOutcome::Overloaded(retry_delay) = outcome {
            let expires_at = Instant::now() + retry_delay.min(MAX_LIMIT_DURATION);
            let item_count = credit.item_count.max(MIN_LIMIT);
            credit.limit = Some(Limit { item_count, retry_delay, expires_at });
        }
        if credit.item_count == 0 {
            credits.remove(&chain);
        }
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_messages::ErrorCode;
    use buttonwood_messages::packed::PackedResults;

    use super::*;

    const PAIR: (ClientId, ChainId) = (ClientId(0), ChainId(0));
    const OVERLOADED: CallOutcome = CallOutcome::Overloaded(Duration::from_millis(700));

    fn count_admitted_calls(credits: &Credits, pair: (ClientId, ChainId)) -> usize {
        (0..100).take_while(|_| credits.try_take_items(pair, 1_000).is_ok()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_limits_the_items_to_those_in_flight_for_its_retry_delay() {
        let credits = Credits::default();
        assert_eq!(count_admitted_calls(&credits, PAIR), 100);
        credits.return_items(PAIR, 60_000, OVERLOADED);
        let error = credits.try_take_items(PAIR, 1).unwrap_err();
        assert_eq!((error.retry_after_ms, error.is_server_overloaded), (700, false));
        credits.return_items(PAIR, 8_000, CallOutcome::Other);
        tokio::time::advance(Duration::from_millis(699)).await;
        assert_eq!(count_admitted_calls(&credits, PAIR), 8);
        tokio::time::advance(Duration::from_millis(1)).await;
        assert_eq!(count_admitted_calls(&credits, PAIR), 100);
        credits.return_items(PAIR, 140_000, CallOutcome::Other);
        assert!(credits.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn flood_leaves_another_client_its_share_and_another_chain_everything() {
        let credits = Credits::default();
        count_admitted_calls(&credits, PAIR);
        credits.return_items(PAIR, 60_000, OVERLOADED);
        assert_eq!(count_admitted_calls(&credits, (ClientId(1), ChainId(0))), 20);
        assert_eq!(count_admitted_calls(&credits, (ClientId(0), ChainId(1))), 100);
    }

    #[tokio::test(start_paused = true)]
    async fn many_small_clients_share_one_limit() {
        let credits = Credits::default();
        let take_item =
            |client: &u64| credits.try_take_items((ClientId(*client), ChainId(0)), 1).is_ok();
        assert_eq!((0..1_001).filter(take_item).count(), 1_001);
        credits.return_items(PAIR, 1, OVERLOADED);
        assert_eq!((2_000..4_000).filter(take_item).count(), 0);
    }

    #[test]
    fn only_a_full_queue_of_the_chain_lowers_the_limit() {
        let own_limit = ApiError::new(ErrorCode::Overloaded, "cause");
        let full_queue = ApiError { is_chain_overloaded: true, ..own_limit.clone() };
        let replies = [
            Err(own_limit),
            Err(full_queue.clone()),
            Ok(ChainReply::SubmitPacked(vec![PackedResults::from_results([Err(full_queue)])])),
        ];
        let is_overloaded =
            |reply| matches!(CallOutcome::from_reply(&reply), CallOutcome::Overloaded(_));
        assert_eq!(replies.map(is_overloaded), [false, true, true]);
    }
}
