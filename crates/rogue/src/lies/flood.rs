//! Floods the checkers and the aggregator with huge and invalid submissions.

use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use buttonwood_messages::aggregator::SubmitHeaders;
use buttonwood_messages::checker::{CheckWitness, CheckerRequest, CheckerService};
use buttonwood_node::AggregatorCallError;
use buttonwood_protocol::limits::{MAX_EPOCH_EXITS, MAX_UNSTORED_EPOCHS, MAX_WITNESS_BYTES};
use buttonwood_protocol::{EpochHeader, Height, RegistryVersion, encode};
use buttonwood_transport::RpcClient;
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use super::{Liar, Lie, report_wrong_answer};
use crate::RogueError;
use crate::hub::{CALL_TIMEOUT, RETRY_INTERVAL};

/// The calls in flight to each checker and to the aggregator, beside the huge ones.
const SMALL_CALLS_IN_FLIGHT: usize = 8;

impl Liar {
    pub(super) async fn flood_hub(&mut self, duration: Duration) -> Result<(), RogueError> {
        self.catch_up().await?;
        let epoch = self.build_invalid_epoch(Lie::Overdraw).await?.expect("it needs no exit");
        // The overdraft is found only after every position has been assigned.
        let mut huge_witness = epoch.witness.clone();
        let withdrawals = &mut huge_witness.input.withdrawals;
        withdrawals.resize(MAX_EPOCH_EXITS, withdrawals[withdrawals.len() - 1]);
        let build_request = |witness: Vec<u8>| {
            CheckerRequest::from(CheckWitness {
                minimum_registry_version: RegistryVersion(0),
                witness: witness.into(),
            })
        };
        let huge_requests =
            [encode(&huge_witness), vec![0xff; MAX_WITNESS_BYTES]].map(build_request);
        let small_request = [build_request(encode(&epoch.witness))];
        let headers = (0..MAX_UNSTORED_EPOCHS).map(|offset| {
            let height = Height(epoch.header.height.0 + offset);
            let header = EpochHeader { height, ..epoch.header.clone() };
            let attestations = self.forge_attestations(&header);
            self.hub.sign_header(header, attestations)
        });
        let submission =
            SubmitHeaders { headers: headers.collect(), checked_version: RegistryVersion(0) };

        let refusal_counts = [AtomicU64::new(0), AtomicU64::new(0)];
        let mut floods = Vec::new();
        for checker in &self.hub.checkers {
            floods.push(flood_checker(checker, &huge_requests, &refusal_counts[0]).boxed());
            for _ in 0..SMALL_CALLS_IN_FLIGHT {
                floods.push(flood_checker(checker, &small_request, &refusal_counts[0]).boxed());
            }
        }
        for _ in 0..SMALL_CALLS_IN_FLIGHT {
            floods.push(self.flood_aggregator(&submission, &refusal_counts[1]).boxed());
        }
        if let Ok(Err(violation)) = timeout(duration, try_join_all(floods)).await {
            return Err(violation);
        }
        match refusal_counts.map(AtomicU64::into_inner) {
            counts if counts.contains(&0) => Err(RogueError::NotPerformed(format!(
                "the checkers and the aggregator refused {counts:?} submissions in {duration:?}; \
                 expected at least 1 each"
            ))),
            _ => Ok(()),
        }
    }

    async fn flood_aggregator(
        &self,
        submission: &SubmitHeaders,
        refusal_count: &AtomicU64,
    ) -> Result<Infallible, RogueError> {
        loop {
            match self.hub.context.aggregator.call(submission.clone()).await {
                Err(AggregatorCallError::Refused(_)) => {
                    refusal_count.fetch_add(1, Ordering::Relaxed);
                }
                Err(_) => sleep(RETRY_INTERVAL).await,
                Ok(reply) => {
                    return Err(report_wrong_answer(
                        Lie::Flood,
                        "the aggregator",
                        "a refusal",
                        reply,
                    ));
                }
            }
        }
    }
}

async fn flood_checker(
    checker: &RpcClient<CheckerService>,
    requests: &[CheckerRequest],
    refusal_count: &AtomicU64,
) -> Result<Infallible, RogueError> {
    loop {
        for request in requests {
            match checker.call(request, CALL_TIMEOUT).await {
                Ok(Err(_)) => drop(refusal_count.fetch_add(1, Ordering::Relaxed)),
                Err(_) => sleep(RETRY_INTERVAL).await,
                Ok(Ok(reply)) => {
                    return Err(report_wrong_answer(Lie::Flood, "a checker", "a refusal", reply));
                }
            }
        }
    }
}
