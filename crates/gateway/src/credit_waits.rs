//! Waits at a destination for the credits of exits, and streams them to a client.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::{check_length, decode_field, encode_field};
use buttonwood_api::limits::MAX_REQUEST_WAITS;
use buttonwood_api::proto;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::credit_waits::{MAX_CREDIT_WAIT, WaitForCredits, WaitOutcome};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, ClaimReceipt, Exit, ReturnReceipt};
use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::admission::Permit;
use crate::deadlines::Deadlines;
use crate::gateway::{CallResult, Gateway, refuse_reply};

/// A registration gets at least this long to reach its chain, and is repeated at most this often.
pub(crate) const MIN_REGISTRATION_TIME: Duration = Duration::from_millis(250);
/// A chain that has not answered this long after a wait's end is unavailable.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Exits to one destination that have no outcome yet, each with its index in the request.
pub(crate) type PendingExits = Vec<(usize, Exit)>;

#[allow(clippy::large_enum_variant, reason = "a credit is the common case")]
pub(crate) enum ExitOutcome {
    Credited(ClaimReceipt),
    Returned(Arc<ReturnReceipt>),
    Held,
    /// The destination has claimed another exit at its position.
    Replaced,
}

pub(crate) fn group_by_destination(exits: &[Exit]) -> BTreeMap<ChainId, PendingExits> {
    let mut groups = BTreeMap::<_, PendingExits>::new();
    for (index, exit) in exits.iter().enumerate() {
        groups.entry(exit.destination).or_default().push((index, *exit));
    }
    groups
}

/// The sender is debited, so no error may pass for the result of its withdrawal.
fn build_failure(indexes: Vec<u32>, error: proto::Error) -> proto::CreditFailure {
    proto::CreditFailure { indexes, error: proto::Error { retriable: Some(true), ..error }.into() }
}

fn build_response(outcomes: Vec<(usize, ExitOutcome)>) -> proto::WaitForCreditsResponse {
    let (mut credits, mut returns, mut replaced_indexes) = (Vec::new(), Vec::new(), Vec::new());
    for (index, outcome) in outcomes {
        match outcome {
            ExitOutcome::Credited(receipt) => credits.push((index as u32, receipt)),
            ExitOutcome::Returned(receipt) => returns.push(proto::ReturnedExit {
                index: Some(index as u32),
                receipt: encode_field(&receipt),
            }),
            ExitOutcome::Replaced => replaced_indexes.push(index as u32),
            ExitOutcome::Held => unreachable!("this wait asks for no holds"),
        }
    }
    credits.sort_by_key(|(_, receipt)| receipt.certificate.header.height);
    let runs = credits.chunk_by(|left, right| left.1.certificate == right.1.certificate);
    let credit_groups = runs.map(|run| proto::CreditGroup {
        certificate: encode_field(&run[0].1.certificate),
        indexes: run.iter().map(|(index, _)| *index).collect(),
        inclusions: Vec::from_iter(
            run.iter().map(|(_, it)| encode_field(&(&it.exit, it.claim_index, &it.proof))),
        ),
    });
    let failure = (!replaced_indexes.is_empty()).then(|| {
        let message = "the exit's position holds another payment, so a recovery has voided this \
                       one; submit its transfer id again";
        build_failure(replaced_indexes, ApiError::new(ErrorCode::NotFound, message).into())
    });
    proto::WaitForCreditsResponse {
        credit_groups: credit_groups.collect(),
        failures: Vec::from_iter(failure),
        returns,
    }
}

impl Gateway {
    /// Waits until some of `pending` have an outcome, and removes those. It returns none at `deadline`.
    /// After a failover, the exits are registered at the next sequencer.
    pub async fn take_outcomes(
        &self,
        permit: &Permit,
        pending: &mut PendingExits,
        reports_holds: bool,
        deadline: Instant,
    ) -> CallResult<Vec<(usize, ExitOutcome)>> {
        let Permit { client, chain, .. } = *permit;
        if self.backend.get_registry().is_chain_retired(chain) {
            let refunds = Box::pin(self.take_refunds(client, pending)).await;
            if !refunds.is_empty() {
                return Ok(refunds);
            }
        }
        let reply = loop {
            let start_time = Instant::now();
            let min_end_time = start_time + MIN_REGISTRATION_TIME;
            let end_time = deadline.max(min_end_time);
            let exits = pending.iter().map(|(_, exit)| *exit).collect();
            let call = WaitForCredits { exits, reports_holds };
            let call = self.forward_call_until(client, chain, None, end_time, call);
            let reply = timeout_at(end_time + REPLY_TIMEOUT, call).await.map_err(|_| {
                let message = format!("chain {chain} did not answer a wait for credits in time");
                ApiError::new(ErrorCode::Unavailable, message)
            })?;
            // The next sequencer starts the chain's wait anew, so after a failover the call can time out.
            let has_timed_out = |error: &proto::Error| {
                error.code == ErrorCode::Unavailable.get_name()
                    && (start_time + MAX_CREDIT_WAIT..deadline).contains(&Instant::now())
            };
            if reply.as_ref().is_err_and(has_timed_out) {
                continue;
            }
            let reply = reply?;
            if !reply.is_empty() || Instant::now().max(min_end_time) >= deadline {
                break reply;
            }
            sleep_until(min_end_time).await;
        };
        let mut remaining = Vec::from_iter(pending.iter().copied().map(Some));
        let outcomes = reply.into_iter().map(|(call_index, outcome)| {
            let (index, exit) = remaining.get_mut(usize::from(call_index))?.take()?;
            let outcome = match outcome {
                WaitOutcome::Credited(it) if it.exit == exit => ExitOutcome::Credited(it),
                WaitOutcome::Returned(it) if it.is_for(&exit) => ExitOutcome::Returned(it),
                WaitOutcome::Credited(_) | WaitOutcome::Returned(_) => ExitOutcome::Replaced,
                WaitOutcome::Held => reports_holds.then_some(ExitOutcome::Held)?,
            };
            Some((index, outcome))
        });
        let outcomes = outcomes.collect::<Option<_>>().ok_or_else(|| refuse_reply(chain))?;
        *pending = remaining.into_iter().flatten().collect();
        Ok(outcomes)
    }

    /// Removes those of `pending` whose source proves their refund.
    async fn take_refunds(
        &self,
        client: ClientId,
        pending: &mut PendingExits,
    ) -> Vec<(usize, ExitOutcome)> {
        let answers =
            join_all(pending.iter().map(|(_, exit)| self.find_refund(client, exit))).await;
        let (mut answers, mut refunds) = (answers.into_iter(), Vec::new());
        pending.retain(|(index, _)| {
            let Some(Ok(Some(receipt))) = answers.next() else { return true };
            refunds.push((*index, ExitOutcome::Returned(receipt)));
            false
        });
        refunds
    }

    /// Gives each exit of `request` one result. An exit counts toward its destination's share until then.
    pub fn wait_for_credits(
        self: Arc<Self>,
        client: ClientId,
        request: proto::WaitForCreditsRequest,
        deadlines: Deadlines,
    ) -> CallResult<impl Stream<Item = proto::WaitForCreditsResponse> + use<>> {
        check_length("exits", request.exits.len(), MAX_REQUEST_WAITS)?;
        let exits = request.exits.iter().map(|exit| decode_field("exits", exit));
        let exits = exits.collect::<Result<Vec<Exit>, _>>()?;
        let streams = group_by_destination(&exits).into_iter().map(|(destination, pending)| {
            let permit = self.admission.try_acquire(client, destination, pending.len());
            let wait = CreditStream { gateway: self.clone(), destination, permit, pending };
            stream::unfold((wait, true), move |(mut wait, is_first)| async move {
                let response = wait.receive_results(deadlines.timeout, is_first).await?;
                Some((response, (wait, false)))
            })
            .boxed()
        });
        Ok(stream::select_all(streams))
    }
}

struct CreditStream {
    gateway: Arc<Gateway>,
    destination: ChainId,
    permit: Result<Permit, ApiError>,
    pending: PendingExits,
}

impl CreditStream {
    async fn receive_results(
        &mut self,
        deadline: Instant,
        is_first: bool,
    ) -> Option<proto::WaitForCreditsResponse> {
        let outcomes = match &self.permit {
            _ if self.pending.is_empty() => return None,
            Err(error) => Err(error.clone().into()),
            Ok(_) if !is_first && Instant::now() >= deadline => Ok(Vec::new()),
            Ok(permit) => {
                self.gateway.take_outcomes(permit, &mut self.pending, false, deadline).await
            }
        };
        let error = match outcomes {
            Ok(outcomes) if !outcomes.is_empty() => return Some(build_response(outcomes)),
            Ok(_) => {
                let message = format!("chain {} has no certified credit yet", self.destination);
                ApiError::new(ErrorCode::NotCertified, message).into()
            }
            Err(error) => error,
        };
        let indexes = self.pending.drain(..).map(|(index, _)| index as u32);
        let failures = vec![build_failure(indexes.collect(), error)];
        Some(proto::WaitForCreditsResponse { failures, ..Default::default() })
    }
}
