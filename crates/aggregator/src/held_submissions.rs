//! [`HeldSubmissions`]: a leader's verified headers that have overtaken their parents. It does no IO.
//!
//! A chain's epochs are checked in parallel, perhaps by several checkers, so they arrive in any order.

use std::collections::BTreeMap;

use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_protocol::{ChainId, Height};
use tokio::time::Instant;

use crate::submission::VerifiedSubmission;

/// For each chain. A further header is refused as out of order.
const MAX_HELD_HEADERS: usize = MAX_UNSTORED_EPOCHS as usize;

/// `T` is what answers a submission. Only chains of the registry have an entry.
pub struct HeldSubmissions<T>(BTreeMap<ChainId, Vec<(VerifiedSubmission, T)>>);

impl<T> Default for HeldSubmissions<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

fn may_wait(verified: &VerifiedSubmission, now: Instant) -> bool {
    verified.submission.hold_deadline.is_some_and(|deadline| now < deadline)
        && verified.verdicts.iter().all(|verdict| verdict.is_signed && verdict.is_attested)
}

impl<T> HeldSubmissions<T> {
    /// Returns what the next round decides: those of `arrivals` and of their chains' held submissions that
    /// leave no gap above `get_proposed_height`, or may not wait.
    pub fn select_due(
        &mut self,
        mut arrivals: Vec<(VerifiedSubmission, T)>,
        get_proposed_height: impl Fn(ChainId) -> Option<Height>,
        now: Instant,
    ) -> Vec<(VerifiedSubmission, T)> {
        for index in 0..arrivals.len() {
            let held = self.0.remove(&arrivals[index].0.submission.chain);
            arrivals.extend(held.into_iter().flatten());
        }
        arrivals.sort_by_key(|(verified, _)| verified.submission.get_first_height());
        let (mut due, mut last_heights) = (Vec::with_capacity(arrivals.len()), BTreeMap::new());
        for (verified, reply) in arrivals {
            let (chain, header_count) = (verified.submission.chain, verified.verdicts.len());
            let parent_height = verified.submission.get_first_height().0.saturating_sub(1);
            match last_heights.entry(chain).or_insert_with(|| get_proposed_height(chain)) {
                Some(Height(last)) if parent_height <= *last => {
                    *last = (parent_height + header_count as u64).max(*last);
                }
                Some(_)
                    if may_wait(&verified, now)
                        && self.count_headers(chain) + header_count <= MAX_HELD_HEADERS =>
                {
                    self.0.entry(chain).or_default().push((verified, reply));
                    continue;
                }
                _ => {}
            }
            due.push((verified, reply));
        }
        due
    }

    pub fn take_expired(&mut self, now: Instant) -> Vec<(VerifiedSubmission, T)> {
        let mut expired = Vec::new();
        self.0.retain(|_, held| {
            expired.extend(held.extract_if(.., |(verified, _)| !may_wait(verified, now)));
            !held.is_empty()
        });
        expired
    }

    fn count_headers(&self, chain: ChainId) -> usize {
        self.0.get(&chain).into_iter().flatten().map(|(verified, _)| verified.verdicts.len()).sum()
    }
}
