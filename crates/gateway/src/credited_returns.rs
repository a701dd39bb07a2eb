//! Finds returns in their sender's history, for a destination that cannot say what it has returned.

use std::collections::BTreeMap;
use std::time::Duration;

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::listing::{EntryKind, ListHistory, MAX_PAGE_ITEMS, Order};
use buttonwood_protocol::{ChainId, Exit, Height, PaymentTerms, Position};
use tokio::time::timeout;

use crate::gateway::{CallResult, Gateway};

const MAX_HISTORY_PAGES: usize = 16;
/// Leaves a listing's other calls most of `CHAIN_TIMEOUT`.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(1_500);

impl Gateway {
    /// Returns the indexes of those `exits` whose return is among their sender's latest credits. They have one source
    /// and sender, and none is below `min_height`. The outcome of any other exit stays unknown.
    pub async fn find_credited_returns(
        &self,
        client: ClientId,
        mut exits: Vec<(usize, &Exit)>,
        min_height: Height,
    ) -> Vec<usize> {
        exits.retain(|(_, exit)| exit.payment.terms.is_returnable());
        let Some(&(_, &Exit { source, payment, .. })) = exits.first() else { return Vec::new() };
        let mut pending = BTreeMap::<(ChainId, Position), _>::from_iter(
            exits.iter().map(|(index, exit)| ((exit.destination, exit.position), *index)),
        );
        let mut found = Vec::new();
        let search = async {
            let mut after = None;
            for _ in 0..MAX_HISTORY_PAGES {
                let call = ListHistory {
                    wallet: payment.sender,
                    kinds: vec![EntryKind::Received],
                    order: Order::NewestFirst,
                    after,
                    max_count: MAX_PAGE_ITEMS as u32,
                    reference: None,
                };
                let page = self.call_chain(client, source, MAX_PAGE_ITEMS, call).await?.entries;
                found.extend(page.items.iter().filter_map(|entry| {
                    let PaymentTerms::Return { original_position, .. } = entry.terms else {
                        return None;
                    };
                    pending.remove(&(entry.source, original_position.0))
                }));
                let is_past_exits = page.items.last().is_some_and(|it| it.height <= min_height);
                after = page.next;
                if pending.is_empty() || is_past_exits || after.is_none() {
                    break;
                }
            }
            CallResult::Ok(())
        };
        // Boxed, because this rare path would otherwise enlarge every status's future.
        _ = timeout(SEARCH_TIMEOUT, Box::pin(search)).await;
        found
    }
}
