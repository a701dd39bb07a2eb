//! Checks that the other checks had answers to judge: they ignore a read that fails.

use std::collections::BTreeMap;

use super::{Facts, Violations, add_violation};
use crate::history::{Request, Route};

/// A follower refuses a read, so two thirds of the direct reads fail. That all of these do has a
/// probability of 2 in a billion.
const MIN_ATTEMPT_COUNT: u64 = 50;
/// The prober makes at least five direct reads a second.
const MIN_LOAD_US: u64 = 10_000_000;

/// One load machine's reads of honest chains: the attempts and replies, by request and route.
#[derive(Default)]
pub(super) struct ReadCounts(BTreeMap<(&'static str, &'static str), (u64, u64)>);

impl ReadCounts {
    pub fn add_attempt(&mut self, request: &Request, route: Route, has_reply: bool) {
        let request_name = match request {
            Request::GetClaim { .. } => "a claim",
            Request::GetStatus(_) => "a status",
            Request::GetLatestCertificate => "the latest certificate",
            Request::GetBalances { .. } => "balances",
            Request::ListHistory(_) => "a history",
            Request::GetNetworkStatus => "the network's status",
            Request::Withdraw(_) | Request::Claim { .. } | Request::SubscribeCredits => return,
        };
        let route_name = match route {
            Route::Gateways => "through gateways",
            Route::Replica(_) => "from replicas",
        };
        let (attempt_count, reply_count) = self.0.entry((request_name, route_name)).or_default();
        *attempt_count += 1;
        *reply_count += u64::from(has_reply);
    }

    pub fn check_replies(self, violations: &mut Violations) {
        for ((request_name, route_name), (attempt_count, reply_count)) in self.0 {
            if attempt_count >= MIN_ATTEMPT_COUNT && reply_count == 0 {
                add_violation!(
                    violations,
                    Coverage,
                    "all {attempt_count} reads of {request_name} {route_name} failed on one load machine"
                );
            }
        }
    }
}

/// Also covers direct reads that were never sent.
pub(super) fn check_direct_replies(facts: &Facts, violations: &mut Violations) {
    let load_us = facts.load_ended_us.saturating_sub(facts.load_started_us);
    let has_honest_chain = facts.chains.iter().any(|chain| !chain.is_dishonest);
    if facts.direct_reply_count == 0 && load_us >= MIN_LOAD_US && has_honest_chain {
        add_violation!(violations, Coverage, "no replica answered a direct call");
    }
}
