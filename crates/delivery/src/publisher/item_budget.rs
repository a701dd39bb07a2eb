//! [`ItemBudget`]: bounds the work that the items about one destination cause at a source.
//!
//! The destination, and a relayer that has carried a notice, decide how many ranges a pair has. So an item is
//! charged for the ranges that it visits. Each router has its own account, so no relayer uses up another's.

use std::time::Duration;

use buttonwood_protocol::NodeId;
use tokio::time::Instant;

/// The fixed cost of an item covers this many visits.
pub(super) const FREE_VISITS: usize = 64;
/// A router may cause about 65,000 visits a second, after a burst of [`MAX_DEBT`].
pub(super) const TIME_PER_VISIT: Duration = Duration::from_micros(15);
pub(super) const MAX_DEBT: Duration = Duration::from_secs(4);
/// Spaces the searches of a pair's ranges that follow items, whatever their router.
const TIME_PER_SEARCHED_RANGE: Duration = Duration::from_micros(4);

#[derive(Default)]
pub(super) struct ItemBudget {
    /// By router, when its visits are paid for.
    debt_ends: Vec<(NodeId, Instant)>,
    next_search_time: Option<Instant>,
}

impl ItemBudget {
    /// The caller discards an item otherwise. That is safe, because the router could have lost it too.
    pub fn admits_item(&self, router: NodeId, now: Instant) -> bool {
        self.debt_ends.iter().all(|(node, end)| *node != router || *end <= now + MAX_DEBT)
    }

    /// Returns how many of `visit_count` it has charged.
    pub fn charge_visits(&mut self, router: NodeId, visit_count: usize, now: Instant) -> usize {
        let count = visit_count.saturating_sub(FREE_VISITS);
        if count > 0 {
            let debt = TIME_PER_VISIT * count as u32;
            match self.debt_ends.iter_mut().find(|(node, _)| *node == router) {
                Some((_, end)) => *end = now.max(*end) + debt,
                None => self.debt_ends.push((router, now + debt)),
            }
        }
        count
    }

    /// Fails with the time until which a search of `range_count` ranges has to wait.
    pub fn start_search(&mut self, range_count: usize, now: Instant) -> Result<(), Instant> {
        if range_count > FREE_VISITS {
            self.next_search_time.filter(|time| *time > now).map_or(Ok(()), Err)?;
            self.next_search_time = Some(now + TIME_PER_SEARCHED_RANGE * range_count as u32);
        }
        Ok(())
    }
}
