//! Refuses a peer's request that breaks a precondition of openraft, which checks it only in a debug
//! build, or with a panic. A request that is consistent but false is outside the fault model.

use crate::messages::{AppendRequest, Refusal};
use crate::types::{Vote, get_next_index};

/// Checks that `vote` is that of replica `sender`, as a leader or else as a candidate.
pub(crate) fn check_vote(vote: Vote, sender: u8, is_leader: bool) -> Result<(), Refusal> {
    if vote.voted_for == sender && vote.is_committed == is_leader && vote.term < u64::MAX {
        return Ok(());
    }
    Err(Refusal::Failed(format!("{vote:?} is not valid in this request of replica {sender}")))
}

/// Checks that the entries are consecutive, in terms that ascend to at most the vote's.
pub(crate) fn check_append(request: &AppendRequest, sender: u8) -> Result<(), Refusal> {
    check_vote(request.vote, sender, true)?;
    let mut previous_id = None;
    for id in request.previous_id.into_iter().chain(request.entries.iter().map(|entry| entry.id)) {
        let is_first = previous_id.is_none() && request.previous_id.is_some();
        let is_next = id.index == get_next_index(previous_id) && Some(id) > previous_id;
        if !(is_first || is_next) || id.term > request.vote.term || id.index == u64::MAX {
            let term = request.vote.term;
            return Err(Refusal::Failed(format!(
                "{id:?} cannot follow {previous_id:?} in term {term}"
            )));
        }
        previous_id = Some(id);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::{Entry, LogId, Payload};

    const VOTE: Vote = Vote { term: 3, voted_for: 1, is_committed: true };

    /// Each id is a term and an index.
    fn is_accepted(vote: Vote, previous_id: Option<(u64, u64)>, ids: &[(u64, u64)]) -> bool {
        let build_id = |(term, index)| LogId { term, index };
        let entries = ids.iter().map(|id| Entry { id: build_id(*id), payload: Payload::Blank });
        let (previous_id, entries) = (previous_id.map(build_id), entries.collect());
        check_append(&AppendRequest { vote, previous_id, committed_id: None, entries }, 1).is_ok()
    }

    #[test]
    fn an_append_needs_the_senders_committed_vote() {
        assert!(is_accepted(VOTE, None, &[]));
        assert!(!is_accepted(Vote { voted_for: 0, ..VOTE }, None, &[]));
        assert!(!is_accepted(Vote { is_committed: false, ..VOTE }, None, &[]));
        assert!(!is_accepted(Vote { term: u64::MAX, ..VOTE }, None, &[]));
    }

    #[test]
    fn an_append_needs_consecutive_entries_in_ascending_terms() {
        assert!(is_accepted(VOTE, None, &[(0, 0), (1, 1)]));
        assert!(is_accepted(VOTE, Some((1, 7)), &[(1, 8), (3, 9)]));
        assert!(!is_accepted(VOTE, None, &[(1, 1)]));
        for ids in [&[(2, 9)][..], &[(2, 8), (2, 8)], &[(1, 8)], &[(4, 8)]] {
            assert!(!is_accepted(VOTE, Some((2, 7)), ids), "{ids:?}");
        }
        assert!(!is_accepted(VOTE, Some((2, u64::MAX)), &[(2, 0)]));
    }
}
