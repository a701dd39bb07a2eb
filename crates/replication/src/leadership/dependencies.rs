//! Finds out whether a leader lacks a dependency that a peer has.
//!
//! A healthy leader sends no probe. One with a symptom probes only the dependencies that could cause it,
//! in its host's turn. See `journal/replication/probes-on-a-symptom.md`.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_runtime::{BoxFuture, HostTurn};
use tokio::time::{Instant, sleep, timeout};

use super::faults::{LeaderFault, find_fitter_peer, is_peer_fitter};
use super::symptoms::ProbeSchedule;
use crate::Role;
use crate::context::ReplicaContext;
use crate::messages::ControlRequest;

/// The time within which [`LeaderCheck::reaches_dependency`] returns.
pub const MAX_LEADER_CHECK_TIME: Duration = Duration::from_secs(1);
/// The sequencers of one host start one probe in this time, stretched by congestion.
const PROBE_TURN: Duration = Duration::from_millis(10);
const MAX_TURN_WAIT: Duration = Duration::from_secs(1);
/// From this congestion factor on, probes time out at random, and a handover mostly adds load.
const MIN_OVERLOAD_FACTOR: f64 = 4.0;
/// Such a host hands over one group in this time.
const OVERLOADED_HANDOVER_TURN: Duration = Duration::from_millis(500);

/// What a leader needs besides its quorum and its key, the least important first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum LeaderDependency {
    /// Two sequencers that reach most of the relayers have one in common.
    MostRelayers,
    Gateways,
    Relayers,
    Checkers,
    Aggregator,
    Chains,
}

impl LeaderDependency {
    pub const ALL: [Self; 6] = [
        Self::MostRelayers,
        Self::Gateways,
        Self::Relayers,
        Self::Checkers,
        Self::Aggregator,
        Self::Chains,
    ];

    pub(super) fn is_relayer(self) -> bool {
        matches!(self, Self::MostRelayers | Self::Relayers)
    }
}

/// A role's test of whether this replica can do a leader's job.
pub trait LeaderCheck: Send + Sync {
    /// Lists the dependencies whose failure would explain a symptom. It is called on the leader about
    /// every second, so it sends nothing.
    fn list_suspects(&self) -> BoxFuture<'_, Vec<LeaderDependency>>;
    /// Probes `dependency` within [`MAX_LEADER_CHECK_TIME`], on a leader or a follower. A role reaches
    /// whatever it does not depend on.
    fn reaches_dependency(&self, dependency: LeaderDependency) -> BoxFuture<'_, bool>;
}

fn get_check(context: &ReplicaContext) -> Option<Arc<dyn LeaderCheck>> {
    context.leader_check.get().and_then(Weak::upgrade)
}

/// Returns those of `dependencies` that this replica lacks. The most important is first, so that the
/// lesser list is the lesser fault.
pub(super) async fn list_missing_dependencies(
    context: &ReplicaContext,
    dependencies: &[LeaderDependency],
) -> Vec<LeaderDependency> {
    let Some(check) = &get_check(context) else { return Vec::new() };
    let selected = LeaderDependency::ALL.into_iter().rev().filter(|it| dependencies.contains(it));
    let probes =
        selected.map(|it| async move { (!check.reaches_dependency(it).await).then_some(it) });
    futures::future::join_all(probes).await.into_iter().flatten().collect()
}

/// Returns whether this replica lacks less than a leader that lacks `missing`. In an outage that all
/// replicas share, it probes nothing else.
pub(super) async fn lacks_less(context: &ReplicaContext, missing: &[LeaderDependency]) -> bool {
    let mut own_missing = list_missing_dependencies(context, missing).await;
    if own_missing.as_slice() >= missing {
        return false;
    }
    let others =
        Vec::from_iter(LeaderDependency::ALL.into_iter().filter(|it| !missing.contains(it)));
    own_missing.extend(list_missing_dependencies(context, &others).await);
    own_missing.sort_unstable_by(|left, right| right.cmp(left));
    own_missing.as_slice() < missing
}

/// Called when this replica redirects a caller. A follower tells its leader of callers that keep coming back.
pub(crate) fn report_redirect(context: &Arc<ReplicaContext>) {
    let Role::Follower { leader: Some(leader) } = *context.role.borrow() else { return };
    let factor = context.peers.endpoint.get_host().get_page().get_congestion_factor();
    if context.redirects.lock().record_redirect(leader, factor, Instant::now()) {
        let peers = context.peers.clone();
        tokio::spawn(
            async move { peers.call_peer(leader, &ControlRequest::ReportRedirects).await },
        );
    }
}

/// Reserves the host's `turn`, and waits for it. The aggregator never waits for the chains' turns.
pub(super) async fn take_turn(
    context: &ReplicaContext,
    turn: HostTurn,
    duration: Duration,
) -> bool {
    let endpoint = &context.peers.endpoint;
    if endpoint.get_node_id().get_chain().is_none() {
        return true;
    }
    let wait = endpoint.get_host().get_page().reserve_turn(turn, duration, MAX_TURN_WAIT);
    if let Some(wait) = wait.filter(|wait| !wait.is_zero()) {
        sleep(wait).await;
    }
    wait.is_some()
}

/// Returns a successor if a symptom has a cause here that it does not have there.
pub(super) async fn check_dependencies(
    context: &ReplicaContext,
    schedule: &mut ProbeSchedule,
) -> Option<(u8, LeaderFault)> {
    let (check, host) = (get_check(context)?, context.peers.endpoint.get_host());
    let mut suspects =
        timeout(MAX_LEADER_CHECK_TIME, check.list_suspects()).await.unwrap_or_default();
    if context.has_unserved_callers.swap(false, Ordering::Relaxed) {
        suspects.push(LeaderDependency::Gateways);
    }
    if !schedule.is_due(&suspects, Instant::now())
        || !take_turn(context, HostTurn::Probe, host.stretch_interval(PROBE_TURN)).await
    {
        return None;
    }
    let missing = Box::pin(list_missing_dependencies(context, &suspects)).await;
    let most_important = *missing.first()?;
    let factor = host.get_page().get_congestion_factor();
    schedule.record_failure(&suspects, &missing, factor, Instant::now());
    let is_overloaded = factor >= MIN_OVERLOAD_FACTOR;
    // A starved pool answers in short bursts, so one peer must pass in each of several rounds. The
    // aggregator's leader probes without a symptom, and so needs one more.
    let minor_round_count =
        if context.peers.endpoint.get_node_id().get_chain().is_some() { 1 } else { 2 };
    let round_count = match most_important {
        // No transfer settles meanwhile, so overload adds no round.
        LeaderDependency::Relayers => 1 + minor_round_count,
        LeaderDependency::MostRelayers | LeaderDependency::Gateways => {
            1 + minor_round_count + u32::from(is_overloaded)
        }
        _ => 1 + u32::from(is_overloaded),
    };
    let fault = LeaderFault::MissingDependencies(missing.clone());
    let successor = find_fitter_peer(context, &fault).await?;
    for round in 0..round_count {
        if round > 0 && !is_peer_fitter(context, successor, &fault).await {
            return None;
        }
        if Box::pin(list_missing_dependencies(context, &missing)).await < missing {
            return None;
        }
    }
    let may_move = !is_overloaded
        || take_turn(context, HostTurn::ShedLeadership, OVERLOADED_HANDOVER_TURN).await;
    may_move.then_some((successor, fault))
}
