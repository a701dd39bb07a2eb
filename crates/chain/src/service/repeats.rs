//! Decides about the submitted operations whose fingerprints are in the id index: a repeat gets its
//! location, and a new operation goes to the sequencer again, in order with the call's later operations.
//! Only this call waits for the archive.

use buttonwood_messages::ApiError;
use tokio::time::Instant;

use super::Call;
use super::submissions::report_dropped_job;
use crate::sequencer::{Job, OperationDecisions, OperationJob};

/// A further round takes another match that was flushed during the previous one.
const MAX_ROUND_COUNT: usize = 3;

impl Call<'_> {
    /// Replaces the results of `decisions.deferred_operations`. One that stays undecided has a retriable error.
    pub(super) async fn resolve_repeats(
        &self,
        decisions: &mut OperationDecisions,
        received_at: Instant,
    ) {
        for _ in 0..MAX_ROUND_COUNT {
            if decisions.deferred_operations.is_empty() {
                return;
            }
            // The call's other operations keep their results.
            if let Err(error) = self.run_round(decisions, received_at).await {
                tracing::debug!(%error, "cannot decide about possibly repeated operations");
            }
        }
    }

    async fn run_round(
        &self,
        decisions: &mut OperationDecisions,
        received_at: Instant,
    ) -> Result<(), ApiError> {
        let repeats = std::mem::take(&mut decisions.deferred_operations);
        let keys = Vec::from_iter(repeats.iter().map(|(_, verified)| verified.get_key()));
        let search = self.epochs.find_operations(self.client, &keys).await;
        let (results, searched_height) = search.map(|it| (it.results, it.snapshot.height))?;
        let (mut new_indexes, mut new_operations) = (Vec::new(), Vec::new());
        for ((index, verified), result) in repeats.into_iter().zip(results) {
            match result {
                Ok(Some(location)) => {
                    decisions.required_height = decisions.required_height.max(location.height);
                    let content = (verified.signed.operation.transfer_id, verified.hashes);
                    decisions.results[index] = Ok((location, content));
                }
                Ok(None) => {
                    new_indexes.push(index);
                    new_operations.push(verified.signed);
                }
                Err(error) => {
                    decisions.mark_undecided(&verified, &error);
                    decisions.results[index] = Err(error);
                }
            }
        }
        if new_operations.is_empty() {
            return Ok(());
        }
        // The searched epochs cannot change under this sequencer, because a rewind ends it.
        let (mut job, reply) = OperationJob::new(self.client, new_operations, received_at);
        job.decisions.searched_height = searched_height;
        job.decisions.refuse_until_ms = decisions.refuse_until_ms;
        job.decisions.registry_error = decisions.registry_error.clone();
        job.decisions.undecided_operations = decisions.undecided_operations.clone();
        self.sequencer.submit_job(self.client, Job::Operations(job))?;
        let later = reply.await.map_err(report_dropped_job)??;
        decisions.required_height = decisions.required_height.max(later.required_height);
        decisions.executed_count += later.executed_count;
        decisions.executed_signature_cost += later.executed_signature_cost;
        decisions.undecided_operations = later.undecided_operations;
        for (index, result) in new_indexes.iter().zip(later.results) {
            decisions.results[*index] = result;
        }
        let repeats = later.deferred_operations.into_iter();
        decisions.deferred_operations.extend(repeats.map(|(index, it)| (new_indexes[index], it)));
        Ok(())
    }
}
