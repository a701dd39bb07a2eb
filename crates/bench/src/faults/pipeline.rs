//! Kills or pauses a sequencer with claims in flight, optionally at one step of their pipeline.
//!
//! To reach a step, the flow that would complete it is held. Its chunks pass only after a check,
//! made after they were read, has shown that the claims are not there yet. So ordinary traffic
//! continues, and no timing can let the claims slip past.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::bail;
use buttonwood_deployment::list_replicas;
use buttonwood_messages::aggregator::GetChain;
use buttonwood_messages::chain::{
    ChainReply, ChainService, ClientId, ClientRequest, GetPendingClaim,
};
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::{ChainId, ClaimBundle, Exit, GroupId, Height, NodeId};
use buttonwood_replication::Role;
use buttonwood_transport::RpcClient;
use futures::future::join_all;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use super::Injection;
use super::nodes::Condition;
use super::partition::Peers;
use super::proxy::{Hold, Party};
use crate::history::Route;
use crate::trace::{Direction, PipelineStep, ReplicaRole};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Covers several epochs at a fixed cadence.
const STEP_TIMEOUT: Duration = Duration::from_secs(45);
/// Once one sampled claim is committed, the others get this long to follow.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ATTEMPTS: u32 = 3;
const SAMPLE_COUNT: usize = 32;
/// Without a step, the claims get this long to leave the client's buffers.
const TRANSIT_TIME: Duration = Duration::from_millis(20);
/// A claim takes more than this in a compressed log entry, whatever it shares with other claims.
const MIN_CLAIM_BYTES: usize = 8;
/// Below the size of an entry with one claim.
const MIN_ENTRY_THRESHOLD_BYTES: usize = 128;
/// Far above a heartbeat, and below what one read of a large entry returns.
const MAX_ENTRY_THRESHOLD_BYTES: usize = 8 << 10;

/// Claims that are retried until they are answered.
struct ClaimsInFlight {
    claim_count: usize,
    unanswered_count: Arc<AtomicU64>,
    /// Gets a permit when a claim's call begins.
    sent: Arc<Semaphore>,
    samples: Vec<Exit>,
}

impl ClaimsInFlight {
    fn get_unanswered_count(&self) -> u64 {
        self.unanswered_count.load(Ordering::Relaxed)
    }

    async fn wait_until_sent(&self) {
        drop(self.sent.acquire_many(self.claim_count as u32).await);
    }
}

/// Watches one sequencer's progress with the claims.
struct Observer<'a> {
    injection: &'a Injection<'a>,
    chain: ChainId,
    leader: NodeId,
    claims: &'a ClaimsInFlight,
    sequencer: RpcClient<ChainService>,
    aggregator: AggregatorClient,
}

impl Injection<'_> {
    /// Certifies the exits before the clock starts, so that no source has to be up at the fault.
    pub(super) async fn prepare_claims_in_flight(&self, claim_count: u32) -> anyhow::Result<()> {
        let chains = self.list_groups().into_iter().map(|group| match group {
            GroupId::Chain(chain) => Ok(chain),
            GroupId::Aggregator => bail!("claims_in_flight needs a chain or all as the target"),
        });
        for chain in chains {
            let chain = chain?;
            let bundles = self.create_filler_exits(chain, claim_count).await?;
            self.state.claims.lock().insert(chain, bundles);
        }
        Ok(())
    }

    fn send_claims(&self, bundles: Vec<ClaimBundle>) -> ClaimsInFlight {
        let sampled = bundles.iter().rev().step_by(bundles.len().div_ceil(SAMPLE_COUNT));
        let claims = ClaimsInFlight {
            claim_count: bundles.len(),
            unanswered_count: Arc::new(AtomicU64::new(bundles.len() as u64)),
            sent: Arc::new(Semaphore::new(0)),
            samples: sampled.flat_map(ClaimBundle::iterate_exits).collect(),
        };
        for bundle in bundles {
            let (load, sent, unanswered_count) =
                (self.load.clone(), claims.sent.clone(), claims.unanswered_count.clone());
            let is_answer_required = self.harness.nodes.is_honest_chain(bundle.destination);
            let claim = async move {
                sent.add_permits(1);
                // The check of the history judges the answer.
                let _ = load.get_client().claim(Route::Gateways, &bundle, true).await;
                unanswered_count.fetch_sub(1, Ordering::Relaxed);
            };
            match is_answer_required {
                true => drop(self.harness.pending_claims.spawn(claim)),
                false => self.load.spawn_task(claim),
            }
        }
        claims
    }

    pub(super) async fn stop_with_claims_in_flight(
        &self,
        group: GroupId,
        condition: Condition,
        step: Option<PipelineStep>,
    ) -> anyhow::Result<()> {
        let GroupId::Chain(chain) = group else { unreachable!("the preparation refuses it") };
        let bundles = self.state.claims.lock().remove(&chain).expect("they are prepared");
        let (leader, claims, hold) = match step {
            Some(step) => self.bring_claims_to_step(chain, bundles, step).await?,
            None => {
                let leader = self.select_replica(group, ReplicaRole::Sequencer).await;
                (leader, self.send_claims(bundles), None)
            }
        };
        claims.wait_until_sent().await;
        if step.is_none() {
            sleep(TRANSIT_TIME).await;
        }
        self.mark_injected();
        let wait = async {
            self.add_count("unanswered_claim_count", claims.get_unanswered_count());
            // What a paused sequencer had sent arrives when it resumes.
            if let Some(hold) = hold.as_ref().filter(|_| condition == Condition::Killed) {
                hold.discard_chunks();
            }
            self.wait_for_duration().await;
            drop(hold);
            Ok(())
        };
        self.run_with_condition(&[leader], condition, wait).await
    }

    /// If another replica takes over meanwhile, it tries again on that one, with new claims.
    async fn bring_claims_to_step(
        &self,
        chain: ChainId,
        mut bundles: Vec<ClaimBundle>,
        step: PipelineStep,
    ) -> anyhow::Result<(NodeId, ClaimsInFlight, Option<Hold>)> {
        let (peers, direction) = match step {
            PipelineStep::BeforeCommit => (Peers::SameGroup, Direction::Outbound),
            PipelineStep::AfterCommit => (Peers::Checkers, Direction::Outbound),
            // Holding a checker's headers would stop other chains too.
            PipelineStep::AfterAttestation | PipelineStep::AfterCertification => {
                (Peers::Hub, Direction::Inbound)
            }
        };
        let claim_count = bundles.len() as u32;
        for _ in 0..MAX_ATTEMPTS {
            if bundles.is_empty() {
                bundles = self.create_filler_exits(chain, claim_count).await?;
            }
            let deadline = Instant::now() + STEP_TIMEOUT;
            let leader = self.select_replica(GroupId::Chain(chain), ReplicaRole::Sequencer).await;
            let get_role = || async { self.cluster.get_operator().get_role(leader).await.ok() };
            let initial_role = get_role().await;
            let endpoint = self.cluster.get_operator().get_endpoint();
            let (sequencer, aggregator) =
                (RpcClient::new(endpoint, leader), AggregatorClient::new(endpoint));
            // A new sequencer answers only once it has certified the epochs that it inherited. The
            // hold would prevent that, and it passes nothing without an answer.
            let exit = bundles[0].iterate_exits().next().expect("a bundle has an exit");
            while fetch_pending_height(&sequencer, exit).await.is_none()
                && Instant::now() < deadline
                && matches!(get_role().await, Some(Role::Leader { .. }))
            {
                sleep(POLL_INTERVAL).await;
            }
            let hold = self.cut_node(leader, peers, direction);
            let claims = self.send_claims(std::mem::take(&mut bundles));
            let observer =
                Observer { injection: self, chain, leader, claims: &claims, sequencer, aggregator };
            if let Ok(Some((name, count @ 1..))) =
                timeout_at(deadline, observer.wait_for_step(step, &hold)).await
            {
                self.add_count(name, count);
                return Ok((leader, claims, Some(hold)));
            }
            // Only a change of leadership excuses the attempt: anything else is a stall.
            if matches!(initial_role, Some(Role::Leader { .. })) && get_role().await == initial_role
            {
                bail!("the claims did not stop at step {step}, although {leader} kept leading");
            }
            self.add_note(format!("the claims did not stop at the step on {leader}"));
        }
        bail!("the claims did not stop at step {step} in {MAX_ATTEMPTS} attempts")
    }
}

/// Returns `None` if `sequencer` does not answer.
async fn fetch_pending_height(
    sequencer: &RpcClient<ChainService>,
    Exit { source, position, .. }: Exit,
) -> Option<Option<Height>> {
    let call = GetPendingClaim { source, position };
    let request = ClientRequest { client: ClientId(0), request: call.into() };
    match sequencer.call(&request, STATUS_TIMEOUT).await.ok()?.ok()? {
        ChainReply::GetPendingClaim(height) => Some(height),
        _ => None,
    }
}

impl Observer<'_> {
    /// Returns `None` once every claim is answered: they have taken another way.
    async fn wait_for_next_poll(&self) -> Option<()> {
        sleep(POLL_INTERVAL).await;
        (self.claims.get_unanswered_count() > 0).then_some(())
    }

    /// Returns the name and the value of a count that shows that the step is reached.
    async fn wait_for_step(&self, step: PipelineStep, hold: &Hold) -> Option<(&'static str, u64)> {
        let proxies = self.injection.get_proxies();
        let mut passed_sequence = 0;
        let step_count = loop {
            let sequence = proxies.take_sequence();
            let count = match step {
                // A large chunk may also be the lazy follower's batch of committed entries.
                PipelineStep::BeforeCommit if self.is_entry_held(hold) => {
                    self.count_unreplicated_entries().await.map(|count| count as usize)
                }
                PipelineStep::BeforeCommit => Some(0),
                PipelineStep::AfterCommit | PipelineStep::AfterAttestation => {
                    self.count_committed_samples().await
                }
                PipelineStep::AfterCertification => self.count_certified_samples().await,
            };
            match count {
                Some(0) => {
                    hold.pass_chunks_before(sequence);
                    passed_sequence = sequence;
                }
                Some(count) => break count,
                None => {}
            }
            self.wait_for_next_poll().await?;
        };
        let sample_count = match step {
            PipelineStep::BeforeCommit => {
                return Some(("unreplicated_entry_count", step_count as u64));
            }
            PipelineStep::AfterCommit => self.wait_for_stragglers().await?,
            PipelineStep::AfterAttestation => {
                let committed_count = self.wait_for_stragglers().await?;
                while !self.has_sent_witness_since(passed_sequence)
                    || hold.list_held_sizes().is_empty()
                {
                    self.wait_for_next_poll().await?;
                }
                committed_count
            }
            PipelineStep::AfterCertification => loop {
                if let Some(count) = self.count_certified_samples().await {
                    break count;
                }
                self.wait_for_next_poll().await?;
            },
        };
        Some(("percent_at_step", (100 * sample_count / self.claims.samples.len()) as u64))
    }

    fn is_entry_held(&self, hold: &Hold) -> bool {
        let threshold_bytes = (self.claims.claim_count * MIN_CLAIM_BYTES)
            .clamp(MIN_ENTRY_THRESHOLD_BYTES, MAX_ENTRY_THRESHOLD_BYTES);
        hold.list_held_sizes().into_iter().any(|size_bytes| size_bytes >= threshold_bytes)
    }

    async fn count_unreplicated_entries(&self) -> Option<u64> {
        let context = self.injection.context;
        let fetch_last_index =
            |node| async move { context.fetch_status(node).await?.last_log_index };
        let followers =
            list_replicas(GroupId::Chain(self.chain)).filter(|node| *node != self.leader);
        let follower_index =
            join_all(followers.map(fetch_last_index)).await.into_iter().max()??;
        fetch_last_index(self.leader).await?.checked_sub(follower_index)
    }

    /// Returns the heights of the samples that the sequencer has committed and does not know to be
    /// certified, or `None` if it does not answer.
    async fn list_committed_heights(&self) -> Option<Vec<Height>> {
        let fetch_height = |&exit: &Exit| fetch_pending_height(&self.sequencer, exit);
        let heights: Option<Vec<_>> =
            join_all(self.claims.samples.iter().map(fetch_height)).await.into_iter().collect();
        Some(heights?.into_iter().flatten().collect())
    }

    async fn count_committed_samples(&self) -> Option<usize> {
        Some(self.list_committed_heights().await?.len())
    }

    /// Returns how many samples are committed. An unanswered poll says nothing about them.
    async fn wait_for_stragglers(&self) -> Option<usize> {
        let deadline = Instant::now() + STRAGGLER_TIMEOUT;
        loop {
            let count = self.count_committed_samples().await;
            let is_overdue = Instant::now() >= deadline;
            if count.is_some_and(|count| count == self.claims.samples.len() || is_overdue) {
                return count;
            }
            self.wait_for_next_poll().await?;
        }
    }

    /// Counts the samples that the aggregator has certified without the sequencer knowing.
    async fn count_certified_samples(&self) -> Option<usize> {
        let heights = self.list_committed_heights().await?;
        if heights.is_empty() {
            return Some(0);
        }
        let view = self.aggregator.call(GetChain { chain: self.chain }).await.ok()?;
        Some(heights.into_iter().filter(|height| *height <= view.header.height).count())
    }

    fn has_sent_witness_since(&self, sequence: u64) -> bool {
        let is_leader = |party: Party| party.node == self.leader;
        let is_witness = |flow| Peers::Checkers.matches_flow(is_leader, Direction::Outbound, flow);
        self.injection.get_proxies().find_last_message(is_witness) > Some(sequence)
    }
}
