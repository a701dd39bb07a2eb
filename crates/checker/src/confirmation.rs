//! Asks the aggregator whether its log holds the checkpoints that a witness claims under.
//!
//! A signature does not prove that: the aggregator may have lost the checkpoint, or its key may be
//! stolen. A credit under such a checkpoint would create money.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use buttonwood_messages::checker::CheckError;
use buttonwood_messages::recovery::{
    ConfirmCheckpoints, MAX_CONFIRMED_CHECKPOINTS, PollCheckpoints,
};
use buttonwood_node::NodeContext;
use buttonwood_protocol::{ChainId, Hash, SignedCheckpoint};
use buttonwood_runtime::LocalTime;
use parking_lot::Mutex;

/// The checker may outlive a rollback of the aggregator's disks, so a confirmation expires.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(1);
/// A poll for each checkpoint costs more than sending the few that it would have confirmed.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The rate of checkpoints and the chains' read budgets at the aggregator bound its size.
#[derive(Default)]
pub struct ConfirmationCache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    hashes: BTreeSet<Hash>,
    /// Each of `hashes` with the start of the call that confirmed it, oldest first.
    expiry_queue: VecDeque<(LocalTime, Hash)>,
}

impl Entries {
    fn remove_expired(&mut self, now: LocalTime) {
        while let Some((requested_at, hash)) = self.expiry_queue.front()
            && now.duration_since(*requested_at) > CONFIRMATION_LIFETIME
        {
            self.hashes.remove(hash);
            self.expiry_queue.pop_front();
        }
    }

    fn insert_hash(&mut self, hash: Hash, requested_at: LocalTime) {
        if self.hashes.insert(hash) {
            let queue = &mut self.expiry_queue;
            let index = queue.partition_point(|(time, _)| time.instant <= requested_at.instant);
            queue.insert(index, (requested_at, hash));
        }
    }
}

impl ConfirmationCache {
    /// Caches each new checkpoint, for ever. A prompt claim then needs only a small call, and does not
    /// wait for the detection of a failed leader.
    pub async fn follow_checkpoints(&self, context: &NodeContext) {
        let mut after_sequence = 0;
        loop {
            let requested_at = context.get_host().get_local_time();
            let Ok(hashes) = context.aggregator.call(PollCheckpoints { after_sequence }).await
            else {
                tokio::time::sleep(POLL_RETRY_INTERVAL).await;
                continue;
            };
            // A recovery uses sequences again.
            after_sequence = hashes.last().map_or(0, |(sequence, _)| *sequence);
            {
                let mut entries = self.0.lock();
                entries.remove_expired(context.get_host().get_local_time());
                hashes.into_iter().for_each(|(_, hash)| entries.insert_hash(hash, requested_at));
            }
            tokio::time::sleep_until(requested_at.instant + MIN_POLL_INTERVAL).await;
        }
    }

    /// Returns those of a witness's `checkpoints` that need a confirmation, oldest first.
    pub fn select_unconfirmed(
        &self,
        mut checkpoints: Vec<SignedCheckpoint>,
        now: LocalTime,
    ) -> Vec<SignedCheckpoint> {
        checkpoints.sort_by_key(|signed| signed.checkpoint.sequence);
        // Refunds repeat checkpoints.
        checkpoints.dedup();
        let latest = checkpoints.pop();
        let mut entries = self.0.lock();
        entries.remove_expired(now);
        checkpoints.retain(|signed| !entries.hashes.contains(&signed.checkpoint.compute_hash()));
        // Even if it is cached: a rollback during the calls that loses any checkpoint loses this one.
        checkpoints.extend(latest);
        checkpoints
    }

    /// Succeeds if the aggregator's log holds all `checkpoints`, which a witness of `chain` cites.
    /// Its leader then accepts the header with `header_hash`.
    pub async fn confirm_checkpoints(
        &self,
        context: &NodeContext,
        chain: ChainId,
        header_hash: Option<Hash>,
        checkpoints: &[SignedCheckpoint],
    ) -> Result<(), CheckError> {
        let requested_at = context.get_host().get_local_time();
        let mut batches = checkpoints.chunks(MAX_CONFIRMED_CHECKPOINTS).peekable();
        while let Some(batch) = batches.next() {
            let header_hash = header_hash.filter(|_| batches.peek().is_none());
            let call = ConfirmCheckpoints { chain, checkpoints: batch.to_vec(), header_hash };
            // Boxed, because this rare path would otherwise enlarge every check's future.
            let result = Box::pin(context.aggregator.call(call)).await;
            result.map_err(|error| CheckError::UnconfirmedCheckpoint(error.to_string()))?;
            for signed in batch {
                self.0.lock().insert_hash(signed.checkpoint.compute_hash(), requested_at);
            }
        }
        Ok(())
    }
}
