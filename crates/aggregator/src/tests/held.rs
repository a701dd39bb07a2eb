//! Headers that overtake their parents.

use buttonwood_messages::aggregator::AttestedHeader;
use buttonwood_protocol::{Height, RegistryVersion};
use tokio::time::Instant;

use super::fixture::*;
use crate::held_submissions::HeldSubmissions;
use crate::submission::{MAX_HOLD_DURATION, Origin, VerifiedSubmission};

const CHECKER: Origin = Origin::Checker { checked_version: RegistryVersion(0) };

struct Fixture {
    leader: Leader,
    held: HeldSubmissions<()>,
    now: Instant,
}

fn list_heights(submissions: Vec<(VerifiedSubmission, ())>) -> Vec<u64> {
    submissions.iter().map(|(verified, ())| verified.submission.get_first_height().0).collect()
}

impl Fixture {
    fn new() -> Self {
        Self { leader: Leader::new(), held: HeldSubmissions::default(), now: Instant::now() }
    }

    /// Returns the heights that are due while every chain is at its first header.
    fn offer_header(&mut self, header: &AttestedHeader, origin: Origin) -> Vec<u64> {
        let mut verified = self.leader.verify_calls(vec![vec![header.clone()]]).remove(0);
        verified.submission = verified.submission.with_origin(origin, self.now);
        list_heights(self.held.select_due(vec![(verified, ())], |_| Some(Height(0)), self.now))
    }
}

fn attest_headers(chain: u32) -> Vec<AttestedHeader> {
    build_headers(chain, 4).iter().map(attest_header).collect()
}

#[test]
fn a_header_waits_for_the_parent_of_its_own_chain_or_for_its_deadline() {
    let (mut fixture, headers) = (Fixture::new(), attest_headers(0));
    for index in [3, 1] {
        assert_eq!(fixture.offer_header(&headers[index], CHECKER), []);
    }
    assert_eq!(fixture.offer_header(&attest_headers(1)[0], CHECKER), [1]);
    assert_eq!(fixture.offer_header(&headers[0], CHECKER), [1, 2]);
    assert_eq!(list_heights(fixture.held.take_expired(fixture.now + MAX_HOLD_DURATION / 2)), []);
    assert_eq!(list_heights(fixture.held.take_expired(fixture.now + MAX_HOLD_DURATION)), [4]);
}

#[test]
fn a_chain_holds_at_most_64_headers_and_none_that_is_invalid_or_forwarded() {
    let (mut fixture, headers) = (Fixture::new(), attest_headers(0));
    let unattested = AttestedHeader { attestations: Vec::new(), ..headers[1].clone() };
    assert_eq!(fixture.offer_header(&unattested, CHECKER), [2]);
    assert_eq!(fixture.offer_header(&headers[1], Origin::Gateway), [2]);
    let due = (0..70).flat_map(|_| fixture.offer_header(&headers[1], CHECKER));
    assert_eq!(due.count(), 6);
    assert_eq!(fixture.offer_header(&attest_headers(1)[1], CHECKER), []);
}
