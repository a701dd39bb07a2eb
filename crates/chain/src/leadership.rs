//! Starts a sequencer whenever this replica leads, and stops it when the term ends.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_replication::Role;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::chain::Chain;
use crate::sequencer::{Interruption, Sequencer};

const RESTART_INTERVAL: Duration = Duration::from_millis(100);
/// A halted chain only reads the aggregator's view, so that it resumes once an operator has put the
/// lost data back.
const HALT_RECHECK_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub enum Phase {
    NotLeading,
    /// Leading, and waiting for the aggregator's view of the chain.
    Recovering,
    Sequencing(Arc<Sequencer>),
    Halted {
        cause: String,
        /// From [`Sequencer::open_stored_history`].
        history: Option<Arc<Sequencer>>,
    },
}

pub async fn follow_leadership(chain: Arc<Chain>, phase: watch::Sender<Phase>) {
    let mut role = chain.replica.watch_role();
    while role.wait_for(|role| matches!(role, Role::Leader { .. })).await.is_ok() {
        phase.send_replace(Phase::Recovering);
        tokio::select! {
            biased;
            _ = role.changed() => {}
            never = lead_chain(&chain, &phase) => match never {},
        }
        phase.send_replace(Phase::NotLeading);
        chain.progress.lock().problem = None;
    }
}

async fn lead_chain(chain: &Arc<Chain>, phase: &watch::Sender<Phase>) -> Infallible {
    loop {
        let interruption = match Sequencer::recover(chain.clone()).await {
            Ok(sequencer) => {
                tracing::info!(chain = %chain.id, height = %sequencer.inherited_height, "sequencing");
                phase.send_replace(Phase::Sequencing(sequencer.clone()));
                let (mut migration, migrating) = (JoinSet::new(), sequencer.clone());
                migration.spawn(async move {
                    migrating.epochs.migrate_history(migrating.inherited_height).await
                });
                sequencer.run().await
            }
            Err(interruption) => interruption,
        };
        let (next_phase, pause) = match interruption {
            Interruption::Halted(_) => {
                chain.report_problem("halted", &interruption);
                let history = Box::pin(Sequencer::open_stored_history(chain.clone())).await;
                (Phase::Halted { cause: interruption.to_string(), history }, HALT_RECHECK_INTERVAL)
            }
            Interruption::Deposed | Interruption::Conflict(_) => {
                tracing::info!(chain = %chain.id, %interruption, "the sequencer stopped");
                (Phase::Recovering, RESTART_INTERVAL)
            }
        };
        phase.send_replace(next_phase);
        tokio::time::sleep(pause).await;
    }
}
