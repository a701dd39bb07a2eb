//! Refunds the exits to a retired chain, and reads what a sweep and a retirement need.

use std::time::Duration;

use buttonwood_api::field::{
    decode_optional_field, encode_field, parse_address, parse_text, require_field,
};
use buttonwood_api::proto;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    Address, Amount, ChainId, ClaimBundle, Exit, FinalState, Gap, NullifierSet, Position,
    RefundError, RefundProof, TokenId,
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::Client;
use crate::failure::{accept_field, check_match};

/// Of one source. Each holds up to 1,000 of the items that a gateway admits for a client.
const MAX_CONCURRENT_REFUNDS: usize = 8;

/// Of one refund, while the aggregator's key is rotated.
const MAX_REFUND_ATTEMPTS: usize = 8;
const REFUND_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Of one source's exits that a retired chain has not claimed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RefundTotals {
    /// Those whose refund is proven.
    pub refunded_count: u64,
    /// Those of them that were not refunded when this run reached them.
    pub new_count: u64,
    /// The returns, which cannot be refunded.
    pub stranded_count: u64,
}

impl Client {
    /// Returns the proof that the latest header of `chain` is its last, without its nullifiers.
    pub async fn fetch_final_state(&self, chain: ChainId) -> Result<FinalState, ApiError> {
        let status = self.get_network_status().await?;
        let headers = Vec::from_iter(status.chains.into_iter().map(|status| status.header));
        let state = FinalState::new(status.checkpoint, &headers, chain).ok_or_else(|| {
            ApiError::new(ErrorCode::UnknownChain, format!("chain {chain} is not in the registry"))
        })?;
        match state.verify_header(&self.get_registry()) {
            Err(error @ RefundError::NotRetired { .. }) => {
                Err(ApiError::new(ErrorCode::NotCertified, error))
            }
            result => result.map(|()| state).map_err(ApiError::from),
        }
    }

    /// Has `source` refund every exit that the retired chain with `state` and `nullifiers` has not claimed.
    /// It can be repeated. `totals` grows as refunds are proven, also if it then fails.
    pub async fn refund_exits(
        &self,
        source: ChainId,
        (state, nullifiers): (&FinalState, &Mutex<NullifierSet>),
        totals: &Mutex<RefundTotals>,
    ) -> Result<(), ApiError> {
        let gaps = nullifiers.lock().list_gaps(source).map_err(RefundError::from)?;
        let bundles = self.stream_exits(source, state.header.chain, gaps);
        let latest_state = &Mutex::new(state.clone());
        let refund_bundle = |bundle: ClaimBundle| async move {
            let mut exits = Vec::from_iter(bundle.iterate_exits());
            exits.retain(|exit| !exit.payment.terms.is_return());
            let stranded_count = bundle.exits.len() - exits.len();
            let new_count = self.count_unrefunded(source, &exits).await?;
            if new_count > 0 {
                self.prove_and_submit_refund((latest_state, nullifiers), bundle).await?;
                if self.count_unrefunded(source, &exits).await? > 0 {
                    let message =
                        format!("chain {source} does not prove a refund that it has acknowledged");
                    return Err(ApiError::new(ErrorCode::InvalidResponse, message));
                }
            }
            let mut totals = totals.lock();
            totals.refunded_count += exits.len() as u64;
            totals.new_count += new_count as u64;
            totals.stranded_count += stranded_count as u64;
            Ok(())
        };
        bundles.try_for_each_concurrent(MAX_CONCURRENT_REFUNDS, refund_bundle).await
    }

    /// Yields proofs of the exits from `source` to `destination` in `gaps`, which are the destination's.
    pub fn stream_exits(
        &self,
        source: ChainId,
        destination: ChainId,
        gaps: Vec<Gap>,
    ) -> impl Stream<Item = Result<ClaimBundle, ApiError>> {
        stream::iter(gaps).flat_map(move |Gap { start, end }| {
            stream::try_unfold(end, move |end| async move {
                let bundle = self.find_last_exits(source, destination, Gap { start, end });
                Ok(bundle.await?.map(|bundle| {
                    let end = bundle.exits[0].range_start;
                    (bundle, end)
                }))
            })
        })
    }

    /// A source accepts only a checkpoint of the aggregator's current key, so this replaces `state` after a rotation.
    async fn prove_and_submit_refund(
        &self,
        (state, nullifiers): (&Mutex<FinalState>, &Mutex<NullifierSet>),
        bundle: ClaimBundle,
    ) -> Result<(), ApiError> {
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let proof = RefundProof::new(&state.lock(), &mut nullifiers.lock(), bundle.clone())?;
            let Err(error) = self.submit_refund(&proof).await else { return Ok(()) };
            let sequence = proof.destination.checkpoint.checkpoint.sequence;
            if error.code != ErrorCode::UncertifiedProof
                || attempt_count == MAX_REFUND_ATTEMPTS
                || !self.fetch_latest_registry().await?.is_checkpoint_key_retired(sequence)
            {
                return Err(error);
            }
            tokio::time::sleep(REFUND_RETRY_INTERVAL).await;
            let latest_state = self.fetch_final_state(bundle.destination).await?;
            *state.lock() = latest_state;
        }
    }

    async fn count_unrefunded(&self, source: ChainId, exits: &[Exit]) -> Result<usize, ApiError> {
        let positions = Vec::from_iter(exits.iter().map(|exit| exit.position));
        let credits = exits.iter().zip(self.prove_credits(source, source, &positions).await?);
        let unrefunded = credits.filter(|(exit, credit)| {
            credit.as_ref().is_none_or(|it| it.hash != exit.derive_refund().compute_leaf_hash())
        });
        Ok(unrefunded.count())
    }

    /// Sends `proof`, unverified, to the source of its exits. No proof covers the answer.
    pub async fn submit_refund(&self, proof: &RefundProof) -> Result<(), ApiError> {
        let encoded = &encode_field(proof);
        let call = self.caller.call(Some(proof.bundle.source.chain), |server| async move {
            server.stub.refund(proto::RefundRequest { proof: encoded.clone() }).await?;
            Ok(())
        });
        call.await
    }

    /// Returns a verified proof of the last exits from `source` to `destination` in `range`, which ends one past
    /// such an exit or is open. No proof covers `None`, or that an open range has no later exit.
    pub async fn find_last_exits(
        &self,
        source: ChainId,
        destination: ChainId,
        range: Gap,
    ) -> Result<Option<ClaimBundle>, ApiError> {
        if range.end <= range.start {
            return Ok(None);
        }
        let end = Some(range.end).filter(|end| *end != Gap::OPEN_END);
        let call = self.caller.call(Some(source), |server| async move {
            let request = proto::FindLastExitsRequest {
                source: Some(source.0),
                destination: Some(destination.0),
                start_position: range.start.0,
                end_position: end.map(|end| end.0),
            };
            let proof = server.stub.find_last_exits(request).await?.into_owned().proof;
            let bundle: Option<ClaimBundle> = accept_field(decode_optional_field("proof", &proof))?;
            let Some(bundle) = bundle else {
                return check_match(end.is_none(), "proof").map(|()| None);
            };
            self.verifier.verify(&server, |keys, cache| bundle.clone().verify(keys, cache)).await?;
            let exits = &bundle.exits;
            let is_match = (bundle.source.chain, bundle.destination) == (source, destination)
                && exits.first().is_some_and(|first| first.range_start >= range.start)
                && exits.is_sorted_by(|left, right| left.position.next() == right.range_start)
                && end.is_none_or(|end| exits[exits.len() - 1].position.next() == end);
            check_match(is_match, "proof").map(|()| Some(bundle))
        });
        call.await
    }

    /// Lists the positions of `source` that `destination` has neither credited nor returned. No proof covers them.
    pub async fn list_gaps(
        &self,
        destination: ChainId,
        source: ChainId,
    ) -> Result<Vec<Gap>, ApiError> {
        let (mut gaps, mut from) = (Vec::<Gap>::new(), Position(0));
        while from != Gap::OPEN_END {
            let call = self.caller.call(Some(destination), |server| async move {
                let request = proto::ListGapsRequest {
                    destination: Some(destination.0),
                    source: Some(source.0),
                    from_position: from.0,
                };
                let response = server.stub.list_gaps(request).await?.into_owned();
                let page: Vec<_> =
                    accept_field(Result::from_iter(response.gaps.iter().map(|gap| {
                        let start = Position(require_field("start_position", gap.start_position)?);
                        Ok(Gap {
                            start,
                            end: Position(require_field("end_position", gap.end_position)?),
                        })
                    })))?;
                let is_ascending = page.first().is_some_and(|first| first.end > from)
                    && page.is_sorted_by(|left, right| left.end < right.end);
                check_match(is_ascending, "the order of the gaps").map(|()| page)
            });
            gaps.extend(call.await?);
            from = gaps[gaps.len() - 1].end;
        }
        Ok(gaps)
    }

    /// Returns up to 1,000 nonzero balances of `chain` that follow `after`, by wallet and then token, and none
    /// after the last. No proof covers them.
    pub async fn list_chain_balances(
        &self,
        chain: ChainId,
        after: Option<(Address, TokenId)>,
    ) -> Result<Vec<(Address, TokenId, Amount)>, ApiError> {
        let call = self.caller.call(Some(chain), |server| async move {
            let request = proto::ListChainBalancesRequest {
                chain: Some(chain.0),
                after_wallet: after.map(|(wallet, _)| wallet.to_string()).unwrap_or_default(),
                after_token: after.map(|(_, token)| token.to_string()).unwrap_or_default(),
            };
            let response = server.stub.list_chain_balances(request).await?.into_owned();
            let page: Vec<_> =
                accept_field(Result::from_iter(response.balances.iter().map(|it| {
                    let wallet = parse_address("wallet", &it.wallet)?;
                    Ok((wallet, parse_text("token", &it.token)?, parse_text("amount", &it.amount)?))
                })))?;
            let keys = after.into_iter().chain(page.iter().map(|it| (it.0, it.1)));
            let is_ascending = keys.is_sorted_by(|left, right| left < right);
            check_match(is_ascending, "the order of the balances").map(|()| page)
        });
        call.await
    }
}
