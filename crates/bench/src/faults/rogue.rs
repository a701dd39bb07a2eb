//! The actions in which a chain or a relayer breaks the protocol: `start_spam`, `start_lying` and
//! `start_lying_relayer`.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use buttonwood_client::GetClaimProof;
use buttonwood_deployment::{NodeCommand, layout};
use buttonwood_protocol::{ChainId, GroupId, NodeId, Position, encode};
use buttonwood_rogue::{
    AnswerMode, Distortion, Liar, Lie, LyingRelayer, RogueChain, RogueError, SpamPlan,
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::FaultContext;
use super::filler::{find_reserved_account, list_filler_transfers};
use super::injection::Injection;
use super::nodes::Condition;
use crate::history::{Event, FaultImpact, Route};
use crate::trace::{Fault, FaultTarget, LyingMode, Trace, Transfer};

/// A lie is repeated at this interval for the fault's duration.
const LIE_INTERVAL: Duration = Duration::from_secs(1);
/// The least time for which an action lasts.
const MIN_DURATION: Duration = Duration::from_secs(1);
const SPAM_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The spam may end this much and a tenth of its duration late. Spam that lasts until the end of the
/// trace also gets the duration of outages.
const SPAM_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// Covers a destination's backlog of spam that was within quota, and an epoch at a fixed cadence.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(60);
/// The time that restarted relayers get to connect to every source.
const RELAYER_RESTART_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
struct Takeover {
    chain: OnceCell<RogueChain>,
    /// Held for the duration of a spam action, so that a chain's actions run one after another.
    spam_lock: tokio::sync::Mutex<()>,
}

/// The chains that rogue processes have taken over. They keep them until the run ends.
#[derive(Clone, Default)]
pub struct RogueChains(Arc<Mutex<BTreeMap<ChainId, Arc<Takeover>>>>);

impl RogueChains {
    fn get_takeover(&self, chain: ChainId) -> Arc<Takeover> {
        self.0.lock().entry(chain).or_default().clone()
    }

    pub(super) fn find_chain(&self, chain: ChainId) -> Option<RogueChain> {
        self.get_takeover(chain).chain.get().cloned()
    }
}

fn build_rogue_command() -> anyhow::Result<NodeCommand> {
    let command = NodeCommand::new(std::env::current_exe()?);
    Ok(NodeCommand { arguments: vec!["rogue-node".into()], ..command })
}

pub(super) fn get_target_chain(fault: &Fault) -> anyhow::Result<ChainId> {
    match fault.target {
        FaultTarget::Chain(chain) => Ok(chain),
        target => bail!("target is {target}; expected one chain"),
    }
}

/// A fault without an end, or with a `duration_ms` of 0, lasts until the trace ends.
pub(super) fn compute_duration(trace: &Trace, fault: &Fault) -> Duration {
    let end_ms = fault.get_end_time_ms().filter(|_| fault.duration_ms > 0);
    let end_ms = end_ms.unwrap_or_else(|| trace.get_end_time_ms());
    Duration::from_millis(end_ms.saturating_sub(fault.time_ms.into())).max(MIN_DURATION)
}

pub(super) fn record_violation(context: &FaultContext, description: String) {
    context.load.get_recorder().record_event(&Event::IsolationViolation { description });
}

/// Makes the stopped replica `node` start as a rogue process from now on.
async fn prepare_rogue_process(
    FaultContext { cluster, harness, .. }: &FaultContext,
    chain: ChainId,
    node: NodeId,
) -> anyhow::Result<()> {
    let _guard = harness.disk_lock.lock().await;
    // A power loss unmounts the cluster's disk while this process is only paused, so it may write
    // neither its log nor the records that it learns there.
    let state_directory = harness.disk.get_parent().join(format!("rogue-chain-{chain}"));
    fs::create_dir_all(&state_directory)?;
    let log_path = cluster.get_deployment().get_log_path(node);
    let moved_path = state_directory.with_extension("log");
    fs::copy(&log_path, &moved_path)?;
    fs::remove_file(&log_path)?;
    symlink(&moved_path, &log_path)?;
    // A node also keeps its genesis open.
    let (deployment, genesis_path) =
        (cluster.get_deployment(), state_directory.with_extension("bin"));
    fs::copy(deployment.get_root().join(layout::GENESIS_FILE), &genesis_path)?;
    deployment.edit_config(node, |config| config.genesis_file = genesis_path)?;
    let mut command = build_rogue_command()?;
    command.arguments.extend(["--state-directory".into(), state_directory.into()]);
    cluster.set_node_command(node, Some(command));
    harness.nodes.add_rogue_process(node);
    Ok(())
}

async fn take_over_chain(context: &FaultContext, chain: ChainId) -> anyhow::Result<RogueChain> {
    let FaultContext { cluster, harness, .. } = context;
    let take_over = || async {
        let (node, other_replicas) = RogueChain::select_follower(cluster, chain).await?;
        // The rogue process starts only when no other fault keeps the node down or edits its disk.
        harness.nodes.add_condition(cluster, &[node], Condition::Killed)?;
        let result = prepare_rogue_process(context, chain, node).await;
        harness.nodes.remove_condition(cluster, &[node], Condition::Killed)?;
        result?;
        let rogue = RogueChain::wait_for_takeover(cluster, node).await?;
        // The condition is never removed, so the end of no other fault restarts them.
        harness.nodes.add_condition(cluster, &other_replicas, Condition::Killed)?;
        anyhow::Ok(rogue)
    };
    let takeover = context.rogue_chains.get_takeover(chain);
    Ok(takeover.chain.get_or_try_init(take_over).await?.clone())
}

/// Returns the total duration of the faults during `spam` that keep its chain from certifying.
fn compute_outage_duration(trace: &Trace, spam: &Fault, chain: ChainId) -> Duration {
    let start = Duration::from_millis(spam.time_ms.into());
    let end = start + compute_duration(trace, spam);
    let outages = trace.faults.iter().filter(|fault| match super::get_impact(fault) {
        FaultImpact::None | FaultImpact::Delay(_) => false,
        FaultImpact::Chain(target) => target == chain && !fault.action.is_dishonest(),
        FaultImpact::Network | FaultImpact::Failover => true,
    });
    let overlaps = outages.map(|fault| {
        let fault_end = fault.get_end_time_ms().map_or(end, Duration::from_millis).min(end);
        fault_end.saturating_sub(Duration::from_millis(fault.time_ms.into()).max(start))
    });
    overlaps.sum()
}

/// Fails unless all exits are certified in time. Then claims the first, middle and last by hand.
pub(super) async fn start_spam(
    injection: &Injection<'_>,
    exits_per_minute: u64,
    destination: Option<ChainId>,
) -> anyhow::Result<()> {
    let Injection { context, fault, .. } = *injection;
    let (chain, table) = (get_target_chain(fault)?, context.load.get_client().get_table());
    let trace = table.get_trace();
    let find_wallet =
        |chain| Some(table.get_wallets().get_address(find_reserved_account(trace, chain)?));
    let sender = find_wallet(chain)
        .with_context(|| format!("reserved_wallet_by_chain has no wallet of chain {chain}"))?;
    let is_destination =
        |other: &ChainId| *other != chain && destination.is_none_or(|only| only == *other);
    let destinations = (0..trace.chain_count).map(ChainId).filter(is_destination);
    let duration = compute_duration(trace, fault);
    let exit_count = u64::try_from(duration.as_millis() * u128::from(exits_per_minute) / 60_000)?;
    let plan = SpamPlan {
        sender,
        token: trace.get_token_id(trace.filler_token),
        recipients: destinations
            .map(|other| (other, find_wallet(other).unwrap_or(sender)))
            .collect(),
        exit_count,
        exits_per_minute,
    };

    let (rogue, takeover) =
        (take_over_chain(context, chain).await?, context.rogue_chains.get_takeover(chain));
    let spam_guard = takeover.spam_lock.lock().await;
    let mut status = rogue.start_spam(plan).await?;
    injection.mark_injected();
    let (earlier_count, started_at) = (status.certified_exit_count, Instant::now());
    let mut time_limit = duration + duration / 10 + SPAM_GRACE_PERIOD;
    if fault.duration_ms == 0 {
        time_limit += compute_outage_duration(trace, fault, chain);
    }
    while status.certified_exit_count - earlier_count < exit_count
        && started_at.elapsed() < time_limit
    {
        sleep(SPAM_POLL_INTERVAL).await;
        // Another fault may have paused the process.
        status = rogue.get_spam_status().await.unwrap_or(status);
    }
    let (certified_count, elapsed) =
        (status.certified_exit_count - earlier_count, started_at.elapsed());
    rogue.stop_spam().await?;
    drop(spam_guard);
    let summary = format!(
        "chain {chain} got {certified_count} of {exit_count} spam exits certified in {elapsed:.1?} \
         ({:.0} a second)",
        certified_count as f64 / elapsed.as_secs_f64()
    );
    injection.add_note(summary.clone());
    let claims =
        status.sample_positions.iter().map(|position| claim_spam_exit(context, chain, *position));
    for note in futures::future::try_join_all(claims).await? {
        injection.add_note(note);
    }
    ensure!(certified_count >= exit_count, summary);
    Ok(())
}

/// The history records the claim, and its check reports a final error. Returns its size and time.
async fn claim_spam_exit(
    context: &FaultContext,
    source: ChainId,
    position: Position,
) -> anyhow::Result<String> {
    let client = context.load.get_client();
    let claim = async {
        let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
        let proof = client.get_unrecorded_client(source).get_claim_proof(source, request).await?;
        let (byte_count, sent_at) = (encode(&proof.bundle).len(), Instant::now());
        let receipt = client.claim(Route::Gateways, &proof.bundle, true).await?.remove(0);
        let elapsed = sent_at.elapsed();
        receipt
            .map(|_| format!("exit {position}: {byte_count} proof bytes, claimed in {elapsed:.0?}"))
    };
    let result = timeout(CLAIM_TIMEOUT, claim)
        .await
        .map_err(anyhow::Error::from)
        .and_then(|result| Ok(result?));
    result.with_context(|| {
        format!("cannot claim the spam exit at position {position} of chain {source}")
    })
}

pub(super) async fn start_lying(
    context: &FaultContext,
    fault: &Fault,
    mode: LyingMode,
) -> anyhow::Result<()> {
    let (chain, trace) = (get_target_chain(fault)?, context.load.get_trace());
    let duration = compute_duration(trace, fault);
    let end = Instant::now() + duration;
    if let Ok(answer_mode) = mode.to_string().parse() {
        let rogue = take_over_chain(context, chain).await?;
        rogue.set_answer_mode(answer_mode).await?;
        if fault.duration_ms > 0 && fault.get_end_time_ms().is_some() {
            sleep_until(end).await;
            rogue.set_answer_mode(AnswerMode::Honest).await?;
        }
        return Ok(());
    }
    let lie: Lie = mode.to_string().parse().expect("every other mode is a lie of that name");
    if lie == Lie::DoubleClaim {
        send_filler_transfer(context, chain, fault.time_ms);
    }
    let replica = NodeId::Replica { group: GroupId::Chain(chain), index: 0 };
    let node = context.cluster.get_deployment().load_node(replica)?.close_genesis_file();
    let mut liar = Liar::connect(node).await?;
    loop {
        match liar.send_lie(lie, duration).await {
            Err(RogueError::Violation(description)) => {
                break record_violation(context, description);
            }
            result => result?,
        }
        if Instant::now() + LIE_INTERVAL >= end {
            break;
        }
        sleep(LIE_INTERVAL).await;
    }
    Ok(())
}

/// Gives `destination` an exit to claim, if it and another honest chain have reserved wallets with funds.
fn send_filler_transfer(context: &FaultContext, destination: ChainId, time_ms: u32) {
    let table = context.load.get_client().get_table();
    let Ok(transfers) = list_filler_transfers(table.get_trace(), destination) else { return };
    let transfer = Transfer { time_ms, claim_delay_ms: None, ..transfers[0] };
    let (index, load) = (table.add_transfer(transfer), context.load.clone());
    context
        .load
        .spawn_task(async move { drop(load.get_client().withdraw(Route::Gateways, index).await) });
}

async fn replace_relayer(context: &FaultContext) -> anyhow::Result<LyingRelayer> {
    Ok(LyingRelayer::start(&context.cluster, 0, build_rogue_command()?).await?)
}

/// Replacing the relayer closes its connections. For a fault at time 0 that
/// precedes the clock, so that the rows' latency measures only the distortion.
pub(super) async fn prepare_lying_relayer(injection: &Injection<'_>) -> anyhow::Result<()> {
    let relayer = replace_relayer(injection.context).await?;
    *injection.state.lying_relayer.lock() = Some(relayer);
    sleep(RELAYER_RESTART_DURATION).await;
    Ok(())
}

pub(super) async fn start_lying_relayer(
    Injection { context, fault, state, .. }: &Injection<'_>,
    mode: Distortion,
) -> anyhow::Result<()> {
    let duration = compute_duration(context.load.get_trace(), fault);
    let prepared_relayer = state.lying_relayer.lock().take();
    let relayer = match prepared_relayer {
        Some(relayer) => relayer,
        None => replace_relayer(context).await?,
    };
    tokio::join!(relayer.set_distortion(&context.cluster, mode), sleep(duration)).0?;
    let distorted_count = relayer.stop(&context.cluster).await?;
    ensure!(distorted_count > 0, "no exit reached the lying relayer in {duration:?}");
    Ok(())
}
