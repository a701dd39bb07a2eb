//! Drives the restart gate: probes the peers, starts Raft, and enables elections once caught up.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_runtime::Backoff;
use futures::FutureExt;
use futures::future::try_join;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::context::ReplicaContext;
use crate::failover::{campaign_if_former_leader, replace_outdated_candidates};
use crate::failure_detector::replace_silent_leaders;
use crate::gate_rounds::{GateRounds, Restarting};
use crate::heartbeats::request_due_heartbeats;
use crate::history::{LegacyLog, record_catch_up, save_history_file};
use crate::leadership::{hand_over_on_fault, run_leader_policy};
use crate::log_adapter::LogStorage;
use crate::messages::{ControlRequest, ProbeResponse, Response};
use crate::network::Network;
use crate::offload::offload_history;
use crate::peers::{PeerError, Peers};
use crate::purge::purge_after_flushes;
use crate::raft_types::{Raft, Runtime};
use crate::repair::{rebuild_damaged_state, rebuild_state_at_start, scan_storage, write_parity};
use crate::role::publish_roles;
use crate::saved_record::save_record;
use crate::slow_heartbeats::request_fresh_heartbeats;
use crate::types::Vote;

const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(25);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(400);

/// Passes the gate and then runs the tasks that accompany Raft.
pub(crate) async fn run_replica(context: Arc<ReplicaContext>) {
    let rounds = GateRounds::new(&context);
    // A peer sends its state only within one history, which the gate may have to change first.
    let rebuild = async {
        if rounds.is_rebuilding() {
            Box::pin(rebuild_state_at_start(&context)).await;
            rounds.finish_rebuild();
        }
        Ok(())
    };
    let Ok(((), term_floor)) = try_join(rebuild, pass_gate(&context, &rounds)).await else {
        return;
    };
    save_own_record(&context).await;
    save_history_file(&context).await;
    let stored_vote = context.peers.log.get_vote();
    let raft = start_raft(&context, term_floor).await;
    let raft = context.raft.get_or_init(|| raft);
    // Tasks of their own, so that each change of Raft's metrics does not poll them.
    let mut tasks = JoinSet::new();
    tasks.spawn(scan_storage(context.clone()));
    tasks.spawn(rebuild_damaged_state(context.clone()));
    // Other file systems keep the tables in one mutable file.
    if context.directory.get_host().get_file_system().is_native() {
        tasks.spawn(write_parity(context.clone()));
    }
    if context.peers.endpoint.get_host().get_object_store().is_some() {
        tasks.spawn(offload_history(context.clone()));
    }
    tasks.spawn(request_due_heartbeats(context.clone(), raft.clone()));
    tasks.spawn(request_fresh_heartbeats(context.clone(), raft.clone()));
    tasks.spawn(replace_silent_leaders(context.clone()));
    let (task_context, task_raft) = (context.clone(), raft.clone());
    tasks.spawn(async move {
        let (context, raft) = (&*task_context, &task_raft);
        tokio::join!(biased; hand_over_on_fault(context, raft), run_leader_policy(context, raft));
    });
    let (task_context, task_raft) = (context.clone(), raft.clone());
    tasks.spawn(async move { replace_outdated_candidates(&task_context, &task_raft).await });
    tokio::join!(
        biased;
        follow_history(&context, raft, &rounds).map(drop),
        campaign_if_former_leader(&context, raft, stored_vote.filter(|vote| vote.term >= term_floor)),
        publish_roles(&context, raft),
        purge_after_flushes(&context, raft),
    );
}

/// Asks replica `index` for its state, and learns the records that it knows.
pub(crate) async fn probe_peer(
    peers: &Peers,
    index: u8,
    nonce: u64,
) -> Result<Box<ProbeResponse>, PeerError> {
    let history = Box::new(peers.history.get_report().state);
    let (record, legacy_ids) = (peers.own_record.clone(), LegacyLog::list_compared_ids(peers));
    let request = ControlRequest::Probe { nonce, record, history, legacy_ids };
    let Response::Probe(response) = peers.call_peer(index, &request).await? else {
        return Err(PeerError::UnexpectedResponse);
    };
    for (index, signed) in (0..).zip(&response.hard_state.records) {
        let Some(signed) = signed else { continue };
        peers.check_credential(index, signed.record.incarnation, signed.record.credential)?;
        peers.register_record(signed.clone());
    }
    Ok(response)
}

/// Returns the gate's term floor once it is open.
async fn pass_gate(context: &ReplicaContext, rounds: &GateRounds<'_>) -> Result<u64, Restarting> {
    let mut backoff = Backoff::new(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
    let get_term_floor = || context.lock_gate().get_term_floor();
    loop {
        if get_term_floor().is_none() {
            let history_id = context.peers.history.get_id();
            rounds.probe_missing_peers().await?;
            // A running peer adopts a new history only until its log grows.
            if get_term_floor().is_none() && context.peers.history.get_id() != history_id {
                rounds.probe_missing_peers().await?;
            }
        }
        if let Some(term_floor) = get_term_floor() {
            return Ok(term_floor);
        }
        sleep(backoff.take_delay()).await;
    }
}

async fn save_own_record(context: &ReplicaContext) {
    let (directory, record) = (context.directory.clone(), context.peers.own_record.record.clone());
    let save = move || {
        save_record(&**directory.get_host().get_file_system(), directory.get_path(), &record)
    };
    let result = context.run_blocking(save).await;
    result.unwrap_or_else(|error| panic!("cannot save the replica's incarnation: {error}"));
}

async fn start_raft(context: &ReplicaContext, term_floor: u64) -> Raft {
    let Peers { endpoint, log, own_index, .. } = &*context.peers;
    // With a vote for itself in the floor's term, Raft follows that term's leader, rejects
    // earlier leaders with a term that deposes them, and campaigns only in later terms.
    let term = term_floor.max(log.get_last_id().map_or(0, |id| id.term));
    log.update_hard_state(|state| {
        if state.get_term() < term {
            state.vote = Some(Vote { term, voted_for: *own_index, is_committed: false });
        }
    });
    log.wait_until_synced().await.expect("the log's writer runs as long as this task");

    let host = endpoint.get_host();
    let config = Arc::new(context.settings.build_raft_config());
    let network = Network(context.peers.clone());
    let storage = LogStorage(context.peers.clone(), context.state.clone());
    let starting = Raft::new(*own_index, config, network, storage, context.applier.clone());
    let result = Runtime::scope(host.get_random_u64(), starting).await;
    result.unwrap_or_else(|error| panic!("cannot start Raft from the recovered log: {error}"))
}

/// Repeats the catch-up whenever the history changes, until the process has to restart.
async fn follow_history(
    context: &ReplicaContext,
    raft: &Raft,
    rounds: &GateRounds<'_>,
) -> Result<(), Restarting> {
    loop {
        enable_elections_after_catch_up(context, raft, rounds).await?;
        record_catch_up(context).await.expect("the log's writer runs as long as this task");
        context.peers.history.check_requested.notified().await;
        save_history_file(context).await;
        sleep(context.settings.get_election_timeout() / 4).await;
        context.lock_gate().start_round();
        rounds.probe_missing_peers().await?;
    }
}

async fn enable_elections_after_catch_up(
    context: &ReplicaContext,
    raft: &Raft,
    rounds: &GateRounds<'_>,
) -> Result<(), Restarting> {
    while !context.may_campaign() {
        let last_id = context.peers.log.get_last_id();
        sleep(context.settings.get_election_timeout() / 4).await;
        // No leader is filling the log. The entries of the floor may no longer exist anywhere.
        if context.peers.log.get_last_id() == last_id {
            context.lock_gate().start_round();
            rounds.probe_missing_peers().await?;
        }
    }
    // The next sync, which makes the log that has caught up durable, is the first to be recorded.
    context.peers.log.record_watermarks(context.peers.watermark.clone());
    raft.runtime_config().elect(true);
    Ok(())
}
