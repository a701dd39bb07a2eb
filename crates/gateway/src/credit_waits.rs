//! Waits at a destination for the credits of exits, and streams them to a client.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::{check_length, decode_field, encode_field};
use buttonwood_api::limits::MAX_REQUEST_WAITS;
use buttonwood_api::proto;
use buttonwood_messages::chain::ClientId;
use buttonwood_messages::credit_waits::{MAX_CREDIT_WAIT, WaitForCredits, WaitMode, WaitOutcome};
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

fn report_timeout(chain: ChainId) -> ApiError {
    let message = format!("chain {chain} did not answer a wait for credits in time");
    ApiError::new(ErrorCode::Unavailable, message)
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
    /// Waits until some of `pending` have an outcome, and removes those. It returns none at `deadline`,
    /// which proves nothing. After a failover, the exits are registered at the next sequencer.
    pub async fn take_outcomes(
        &self,
        permit: &Permit,
        pending: &mut PendingExits,
        mode: WaitMode,
        deadline: Instant,
    ) -> CallResult<Vec<(usize, ExitOutcome)>> {
        if let Ok(refunds) = self.take_refunds(permit, pending).await
            && !refunds.is_empty()
        {
            return Ok(refunds);
        }
        loop {
            let start_time = Instant::now();
            let min_end_time = start_time + MIN_REGISTRATION_TIME;
            let reply = self.call_destination(permit, pending, mode, deadline.max(min_end_time));
            let reply = reply.await;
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
                return Ok(reply);
            }
            sleep_until(min_end_time).await;
        }
    }

    /// Makes one call that is admitted until `end_time`, and removes the exits with an outcome from `pending`.
    async fn call_destination(
        &self,
        &Permit { client, chain, .. }: &Permit,
        pending: &mut PendingExits,
        mode: WaitMode,
        end_time: Instant,
    ) -> CallResult<Vec<(usize, ExitOutcome)>> {
        let call = WaitForCredits { exits: pending.iter().map(|(_, exit)| *exit).collect(), mode };
        let call = self.forward_call_until(client, chain, None, end_time, call);
        let reply = timeout_at(end_time + REPLY_TIMEOUT, call).await;
        let reply = reply.map_err(|_| report_timeout(chain))??;
        let mut remaining = Vec::from_iter(pending.iter().copied().map(Some));
        let outcomes = reply.into_iter().map(|(call_index, outcome)| {
            let (index, exit) = remaining.get_mut(usize::from(call_index))?.take()?;
            let outcome = match outcome {
                WaitOutcome::Credited(it) if it.exit == exit => ExitOutcome::Credited(it),
                WaitOutcome::Returned(it) if it.is_for(&exit) => ExitOutcome::Returned(it),
                WaitOutcome::Credited(_) | WaitOutcome::Returned(_) => ExitOutcome::Replaced,
                WaitOutcome::Held if mode == WaitMode::UntilClaimedOrHeld => ExitOutcome::Held,
                WaitOutcome::Held => return None,
            };
            Some((index, outcome))
        });
        let outcomes = outcomes.collect::<Option<_>>().ok_or_else(|| refuse_reply(chain))?;
        *pending = remaining.into_iter().flatten().collect();
        Ok(outcomes)
    }

    /// Removes those of `pending` whose source proves their refund, if their destination is retired. Fails
    /// if there is none, and a source has not answered.
    async fn take_refunds(
        &self,
        &Permit { client, chain, .. }: &Permit,
        pending: &mut PendingExits,
    ) -> CallResult<Vec<(usize, ExitOutcome)>> {
        if !self.backend.get_registry().is_chain_retired(chain) {
            return Ok(Vec::new());
        }
        let answers =
            join_all(pending.iter().map(|(_, exit)| self.find_refund(client, exit))).await;
        let (mut answers, mut refunds, mut failure) = (answers.into_iter(), Vec::new(), None);
        pending.retain(|(index, _)| {
            match answers.next().expect("each exit has an answer") {
                Ok(Some(receipt)) => refunds.push((*index, ExitOutcome::Returned(receipt))),
                Ok(None) => return true,
                Err(error) => {
                    failure = Some(error);
                    return true;
                }
            }
            false
        });
        failure.filter(|_| refunds.is_empty()).map_or(Ok(refunds), Err)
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
            stream::unfold(wait, move |mut wait| async move {
                Some((wait.receive_results(deadlines).await?, wait))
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
        deadlines: Deadlines,
    ) -> Option<proto::WaitForCreditsResponse> {
        if self.pending.is_empty() {
            return None;
        }
        let result = self.take_results(deadlines).await;
        let (outcomes, error) = result.unwrap_or_else(|error| (Vec::new(), Some(error)));
        let mut response = build_response(outcomes);
        if let Some(error) = error.filter(|_| !self.pending.is_empty()) {
            let indexes = self.pending.drain(..).map(|(index, _)| index as u32);
            response.failures.push(build_failure(indexes.collect(), error));
        }
        Some(response)
    }

    /// Returns the next outcomes. After the timeout, it also returns the error of the exits that stay pending.
    async fn take_results(
        &mut self,
        deadlines: Deadlines,
    ) -> CallResult<(Vec<(usize, ExitOutcome)>, Option<proto::Error>)> {
        let Self { gateway, destination, permit, pending } = self;
        let permit = permit.as_ref().map_err(ApiError::clone)?;
        let mut outcomes = Vec::new();
        if Instant::now() < deadlines.timeout {
            let mode = WaitMode::UntilClaimed;
            outcomes = gateway.take_outcomes(permit, pending, mode, deadlines.timeout).await?;
        }
        if !outcomes.is_empty() {
            return Ok((outcomes, None));
        }
        let read_deadline = deadlines.compute_read_deadline();
        let read = async {
            let refunds = gateway.take_refunds(permit, pending).await?;
            if !refunds.is_empty() {
                return Ok((refunds, None));
            }
            let mode = WaitMode::LinearizableRead;
            let outcomes = gateway.call_destination(permit, pending, mode, read_deadline).await?;
            let message = format!("chain {destination} has no certified credit yet");
            Ok((outcomes, Some(ApiError::new(ErrorCode::NotCertified, message).into())))
        };
        // Boxed, because this rare path would otherwise enlarge every wait's future.
        Box::pin(timeout_at(read_deadline, read)).await.map_err(|_| report_timeout(*destination))?
    }
}
