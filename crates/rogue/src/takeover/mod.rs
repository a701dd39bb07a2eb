//! A process that takes a chain over from its replicas, and runs it alone and in memory.
//!
//! It replays the certified epochs and races the honest sequencer for the next height. Once it has
//! won, the replicas can certify nothing more, so no certified epoch is missing from its history.

mod control;
mod delivery_ports;
mod history;
mod pipeline;
mod sealer;
mod service;
mod spam;

use std::convert::Infallible;
use std::sync::Arc;

use buttonwood_chain::{EpochCache, answer_batch};
use buttonwood_delivery::{CertifiedExits, ExitLog};
use buttonwood_deployment::LoadedNode;
use buttonwood_messages::chain::{ChainRequest, ChainService, ClientRequest};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{
    Certificate, CheckpointCache, ClaimBundle, EpochInput, EpochRecord, encode,
};
use buttonwood_transport::serve_rpc;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{broadcast, mpsc, watch};
use tokio::time::Instant;

pub use self::control::{AnswerMode, RogueChain, SpamPlan, SpamStatus};
use self::control::{Command, ControlService, MAX_DRAWN_PROOFS};
use self::history::History;
use self::sealer::{Job, Sealer};
use crate::hub::{Hub, is_height_taken};
use crate::replay::{connect_to_gateways, fetch_epochs};
use crate::{RogueError, run_blocking};

const MAX_QUEUED_JOBS: usize = 1 << 16;
/// One thread builds only about 6,000 proofs a second, which is less than a flood sends.
const PROOFS_PER_TASK: usize = 32;
/// A publisher that falls further behind reads the history instead.
const MAX_UNPUBLISHED_EPOCHS: usize = 16;
/// No honest sequencer produces it, so the first epoch conflicts with the replicas' next one.
const TAKEOVER_LEDGER_HASH: [u8; 32] = [0xbb; 32];

struct Chain {
    hub: Hub,
    sealer: Arc<tokio::sync::Mutex<Sealer>>,
    history: Arc<Mutex<History>>,
    jobs: mpsc::Sender<Job>,
    latest_certificate: watch::Sender<Arc<Certificate>>,
    deliverable_epochs: broadcast::Sender<CertifiedExits>,
    /// Holds the spam epochs of a whole burst allowance, which every destination catches up on.
    rebuilt_epochs: Mutex<EpochCache<ExitLog>>,
    answer_mode: watch::Sender<AnswerMode>,
    checkpoint_cache: CheckpointCache,
}

/// Serves nothing until it has taken over, so clients and relayers stay with the honest sequencer.
pub(crate) async fn run_rogue_chain(
    context: NodeContext,
    node: &LoadedNode,
) -> Result<Infallible, RogueError> {
    let (hub, history) = (Hub::new(context.clone(), node), Arc::<Mutex<History>>::default());
    let (jobs, job_receiver) = mpsc::channel(MAX_QUEUED_JOBS);
    let mut sealer =
        Sealer::new(&node.build_chain_genesis_reader()()?, job_receiver, history.clone());
    let certificate = certify_first_epoch(&hub, node, &mut sealer, &history).await?;
    let chain = Arc::new(Chain {
        hub,
        sealer: Arc::new(sealer.into()),
        history,
        jobs,
        latest_certificate: watch::Sender::new(certificate),
        deliverable_epochs: broadcast::Sender::new(MAX_UNPUBLISHED_EPOCHS),
        rebuilt_epochs: Mutex::new(EpochCache::new(usize::MAX, |log| log.get_exits().len())),
        answer_mode: watch::Sender::new(AnswerMode::Honest),
        checkpoint_cache: CheckpointCache::default(),
    });
    chain.start_serving(node).await?;
    tokio::select! {
        result = chain.run_pipeline() => result,
        never = chain.run_delivery() => Ok(never),
    }
}

async fn certify_first_epoch(
    hub: &Hub,
    node: &LoadedNode,
    sealer: &mut Sealer,
    history: &Mutex<History>,
) -> Result<Arc<Certificate>, RogueError> {
    let client = connect_to_gateways(node).await?;
    let refuse =
        |cause: String| RogueError::Violation(format!("the hub refused a valid epoch: {cause}"));
    loop {
        let height = hub.get_chain_view(hub.chain).await.header.height;
        while sealer.state.get_header().height < height {
            for epoch in fetch_epochs(&client, sealer.state.get_header(), height).await? {
                sealer.replay_epoch(&epoch.record);
                history.lock().add_certificate(Arc::new(epoch.certificate));
            }
        }
        let input =
            EpochInput { ledger_hash: TAKEOVER_LEDGER_HASH, ..sealer.state.build_empty_input() };
        let (executed, witness) = sealer.state.try_input(input);
        let header = executed.expect("an empty epoch is valid").header;
        let attestations = hub.attest_witness(encode(&witness).into(), 0).await;
        let attestations = attestations.map_err(|error| refuse(error.to_string()))?;
        match hub.submit_headers(vec![hub.sign_header(header.clone(), attestations)]).await {
            Ok(mut reply) => {
                let certificate =
                    Arc::new(Certificate { header, inclusion: reply.inclusions.remove(0) });
                sealer.replay_epoch(&EpochRecord { witness, operations: Vec::new() });
                history.lock().add_certificate(certificate.clone());
                return Ok(certificate);
            }
            Err(error) if is_height_taken(&error) => {}
            Err(error) => return Err(refuse(error.to_string())),
        }
    }
}

impl Chain {
    fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    async fn start_serving(self: &Arc<Self>, node: &LoadedNode) -> Result<(), RogueError> {
        let (context, chain) = (&self.hub.context, self.clone());
        let call = Arc::new(move |call: ClientRequest| {
            let chain = chain.clone();
            async move { chain.answer_request(call.request).await }.boxed()
        });
        let local_call = call.clone();
        let address = node.config.public_listen_address.as_ref().expect("a replica has one");
        buttonwood_gateway::start_for_replica(
            context.clone(),
            address,
            self.hub.chain,
            Arc::new(move |request, _| local_call(request)),
            Default::default(),
        )
        .await
        .map_err(|error| {
            RogueError::NotPerformed(format!("cannot listen on {address}: {error}"))
        })?;
        tokio::spawn(serve_rpc::<ChainService>(
            &context.endpoint,
            move |_, request: ClientRequest| {
                let call = call.clone();
                async move {
                    match request.request {
                        ChainRequest::CallBatch(batch) => {
                            answer_batch(batch, |request, _| call(request)).await
                        }
                        _ => call(request).await,
                    }
                }
            },
        ));
        let chain = self.clone();
        tokio::spawn(serve_rpc::<ControlService>(&context.endpoint, move |_, command| {
            chain.clone().execute_command(command)
        }));
        Ok(())
    }

    async fn execute_command(
        self: Arc<Self>,
        command: Command,
    ) -> Result<(SpamStatus, Vec<ClaimBundle>), String> {
        let mut proofs = Vec::new();
        match command {
            Command::GetStatus => {}
            Command::StartSpam(plan) => {
                self.sealer.lock().await.start_spam(plan, Instant::now())?
            }
            Command::StopSpam => self.sealer.lock().await.stop_spam(),
            Command::SetAnswerMode(mode) => drop(self.answer_mode.send_replace(mode)),
            Command::DrawProofs { destination, count } => {
                let draws = 0..count.min(MAX_DRAWN_PROOFS);
                let exits = Vec::from_iter(
                    draws.filter_map(|_| self.lock_history().draw_spam_exit(destination)),
                );
                let prove = |(entry, position): (history::CertifiedEntry, _)| {
                    entry.build_claim_bundle(position, 1)
                };
                let chunks = exits.chunks(PROOFS_PER_TASK).map(<[_]>::to_vec);
                let tasks = chunks.map(|chunk| {
                    run_blocking(move || Vec::from_iter(chunk.into_iter().map(prove)))
                });
                proofs = join_all(tasks).await.into_iter().flatten().collect();
            }
        }
        Ok((self.lock_history().get_spam_status(), proofs))
    }
}
