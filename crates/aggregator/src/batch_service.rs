//! Serves a checker's batch: each header is charged to its chain, and answered without the others.

use buttonwood_messages::aggregator::{AggregatorError, AggregatorReply, AttestedHeader};
use buttonwood_messages::header_batch::{
    BatchAnswer, CheckedHeader, SubmissionResult, SubmitBatch,
};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::service::Aggregator;
use crate::submission::Origin;

impl Aggregator {
    /// Returns the last answers. A redirect ends the batch, so that the checker repeats it at the leader.
    pub async fn submit_batch(
        &self,
        SubmitBatch { headers, sink }: SubmitBatch,
    ) -> Result<Vec<BatchAnswer>, AggregatorError> {
        let submit = |(header_index, header)| {
            self.submit_checked_header(header).map(move |result| match result {
                Err(redirect @ AggregatorError::NotLeader { .. }) => Err(redirect),
                result => Ok(BatchAnswer { header_index, result }),
            })
        };
        let mut remaining_count = headers.len();
        let submissions = FuturesUnordered::from_iter((0..).zip(headers).map(submit));
        let mut chunks = submissions.ready_chunks(remaining_count.max(1));
        while let Some(chunk) = chunks.next().await {
            let answers = chunk.into_iter().collect::<Result<Vec<_>, _>>()?;
            remaining_count -= answers.len();
            if remaining_count == 0 {
                return Ok(answers);
            }
            sink.send_response(Ok(AggregatorReply::SubmitBatch(answers)));
        }
        Ok(Vec::new())
    }

    async fn submit_checked_header(&self, header: CheckedHeader) -> SubmissionResult {
        let CheckedHeader { signed, attestation, checked_version, checkpoints } = header;
        let chain = signed.header.chain;
        self.confirm_logged_checkpoints(chain, checkpoints).await.map_err(|error| match error {
            AggregatorError::NotLeader { .. }
            | AggregatorError::Overloaded
            | AggregatorError::Unavailable(_) => error,
            _ => AggregatorError::UnconfirmedClaims,
        })?;
        let headers = vec![AttestedHeader { signed, attestations: vec![attestation] }];
        let origin = Origin::Checker { checked_version };
        self.build_timed_reply(self.submit_headers(Ok(chain), headers, origin).await?)
    }
}
