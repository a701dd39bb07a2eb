//! The shell of [`LeaderPolicy`]: it observes the group, and performs the polls, offers and handovers.

use std::time::Duration;

use buttonwood_runtime::HostTurn;
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::LeaderDependency;
use super::dependencies::{list_missing_dependencies, take_turn};
use super::faults::read_progress;
use super::handover::hand_over;
use super::policy::{Action, Event, LeaderPolicy, Observation, Offer};
use crate::admin::get_status;
use crate::context::ReplicaContext;
use crate::log::SYNC_STALL_TIME;
use crate::messages::{ControlRequest, Refusal, Response};
use crate::raft_types::Raft;
use crate::types::{PerReplica, list_peers};
use crate::{ReplicationSettings, Role};

/// A follower's report counts for this many ticks.
const REPORT_LIFETIME_TICKS: u32 = 2;

/// An idle follower needs a heartbeat between two polls to learn what is committed.
fn get_tick_interval(settings: &ReplicationSettings) -> Duration {
    settings.get_heartbeat_interval() * 4 / 3
}

pub(crate) fn create_policy(own_index: u8, settings: &ReplicationSettings) -> LeaderPolicy {
    LeaderPolicy::new(own_index, get_tick_interval(settings), Instant::now())
}

fn step_policy(context: &ReplicaContext, event: Event) -> Vec<Action> {
    context.leader_policy.lock().step(event, Instant::now())
}

/// Answers [`ControlRequest::GetAppliedIndex`].
pub(crate) fn report_applied_index(context: &ReplicaContext) -> Result<Response, Refusal> {
    if context.peers.log.estimate_sync_duration() >= SYNC_STALL_TIME {
        return Err(Refusal::from_error("its log's sync is slow"));
    }
    context.suspend_apply_batching();
    let status = get_status(context);
    match status.role {
        Role::Follower { .. } => Ok(Response::AppliedIndex(status.applied_index)),
        _ => Err(Refusal::Gated),
    }
}

/// Answers [`ControlRequest::OfferLeadership`].
pub(crate) async fn answer_offer(context: &ReplicaContext, offer: Offer) -> Response {
    let event = Event::OfferReceived(offer, context.peers.build_host_report());
    match step_policy(context, event)[..] {
        [Action::Accept { turn }] if take_turn(context, HostTurn::AcceptLeadership, turn).await => {
            step_policy(context, Event::OfferAccepted(offer.reason, turn));
            let missing = list_missing_dependencies(context, &LeaderDependency::ALL).await;
            Response::MissingDependencies(missing)
        }
        _ => Response::IsFitter(false),
    }
}

/// Runs forever.
pub(crate) async fn run_leader_policy(context: &ReplicaContext, raft: &Raft) {
    let mut role = context.role.subscribe();
    while role.wait_for(|role| matches!(role, Role::Leader { .. })).await.is_ok() {
        let (successor, offer) = tokio::select! {
            biased;
            _ = role.changed() => continue,
            accepted = Box::pin(wait_for_accepted_offer(context, raft)) => accepted,
        };
        let Offer { reason, host, .. } = offer;
        let successor_host = context.peers.hosts.find_report(successor, Duration::MAX);
        tracing::info!(successor, ?host, ?successor_host, "handing over to a {reason} replica");
        step_policy(context, Event::HandedOver(reason));
        hand_over(context, successor).await;
    }
}

async fn wait_for_accepted_offer(context: &ReplicaContext, raft: &Raft) -> (u8, Offer) {
    let (peers, mut preference) = (&context.peers, context.preferred_leader.subscribe());
    let draw_random = || peers.endpoint.get_host().get_random_u64() as u32;
    let mut event = Event::Elected {
        preferred: *preference.borrow_and_update(),
        is_slow: *peers.hosts.slow_follower.lock() == Some(peers.own_index),
        random: draw_random(),
    };
    loop {
        let mut polled = Vec::new();
        for action in step_policy(context, event) {
            match action {
                Action::Poll(index) => polled.push(index),
                Action::NameSlowFollower(index) => *peers.hosts.slow_follower.lock() = index,
                Action::FavorFollower(index) => peers.lazy_follower.favor_follower(index),
                Action::Offer { successor, offer, turn } => {
                    if make_offer(context, successor, offer, turn).await {
                        return (successor, offer);
                    }
                }
                Action::Accept { .. } => unreachable!("only an offer is accepted"),
            }
        }
        event = tokio::select! {
            biased;
            _ = preference.changed() => {
                let preferred = *preference.borrow_and_update();
                Event::PreferenceChanged { preferred, random: draw_random() }
            }
            observation = observe_next_tick(context, raft, &polled) => Event::Tick(observation),
        };
    }
}

/// Without followers in `polled`, it sends nothing.
async fn observe_next_tick(context: &ReplicaContext, raft: &Raft, polled: &[u8]) -> Observation {
    let (peers, interval) = (&context.peers, get_tick_interval(&context.settings));
    let earlier_index = read_progress(raft)[0].map(|id| id.index);
    context.wait_for_tick(interval).await;
    let request = &ControlRequest::GetAppliedIndex;
    let polls = polled.iter().map(|index| timeout(interval, peers.call_peer(*index, request)));
    let mut is_caught_up = PerReplica::default();
    for (index, response) in polled.iter().zip(join_all(polls).await) {
        is_caught_up[usize::from(*index)] =
            matches!(response, Ok(Ok(Response::AppliedIndex(index))) if index >= earlier_index);
    }
    let mut hosts = [Some(peers.build_leader_report()); _];
    for index in list_peers(peers.own_index) {
        hosts[usize::from(index)] =
            peers.hosts.find_report(index, interval * REPORT_LIFETIME_TICKS);
    }
    let ([_, committed_id], platform) =
        (read_progress(raft), peers.endpoint.get_host().get_platform());
    Observation {
        hosts,
        is_caught_up,
        committed_index: committed_id.map_or(0, |id| id.index),
        has_pending_entry: committed_id < peers.log.get_last_id(),
        cpu_time: (!polled.is_empty()).then(|| platform.get_process_cpu_time()),
    }
}

/// Returns whether `successor` has accepted, and lacks no more of a leader's dependencies than this replica.
async fn make_offer(context: &ReplicaContext, successor: u8, offer: Offer, turn: Duration) -> bool {
    if !take_turn(context, HostTurn::ShedLeadership, turn).await {
        return false;
    }
    let response =
        context.peers.call_peer(successor, &ControlRequest::OfferLeadership(offer)).await;
    let Ok(Response::MissingDependencies(missing)) = response else { return false };
    let is_fit = missing.is_empty()
        || missing <= list_missing_dependencies(context, &LeaderDependency::ALL).await;
    if !is_fit {
        step_policy(context, Event::SuccessorUnfit(successor));
    }
    is_fit
}
