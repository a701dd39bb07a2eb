//! The calls that a sweep and a retirement need, and the search for an exit's refund.

use std::sync::Arc;

use buttonwood_api::field::{
    check_length, decode_field, encode_field, parse_address, parse_chain, parse_text,
};
use buttonwood_api::proto;
use buttonwood_messages::chain::{ClientId, GetClaim};
use buttonwood_messages::listing::MAX_PAGE_ITEMS;
use buttonwood_messages::wind_down::{
    FindLastExits, ListChainBalances, ListGaps, MAX_LISTED_GAPS, MAX_REFUND_PROOF_BYTES,
    SubmitRefund,
};
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{ChainId, Exit, Position, RefundProof, ReturnReceipt};

use crate::access::{Scope, check_submission};
use futures::future::join_all;
use tokio::time::timeout;

use crate::chain_search::CHAIN_TIMEOUT;
use crate::claims::PROOF_BYTES_PER_ITEM;
use crate::gateway::{CallResult, Gateway, refuse_reply};

impl Gateway {
    pub async fn refund(
        &self,
        client: ClientId,
        request: proto::RefundRequest,
        scope: &Scope,
    ) -> CallResult<proto::RefundResponse> {
        check_length("proof", request.proof.len(), MAX_REFUND_PROOF_BYTES)?;
        let proof: Box<RefundProof> = decode_field("proof", &request.proof)?;
        check_length("proof.exits", proof.bundle.exits.len(), MAX_BUNDLE_EXITS)?;
        let item_count = proof.bundle.exits.len().max(request.proof.len() / PROOF_BYTES_PER_ITEM);
        let source = proof.bundle.source.chain;
        check_submission(scope, &[source])?;
        self.call_chain(client, source, item_count, SubmitRefund { proof }).await?;
        Ok(proto::RefundResponse {})
    }

    pub async fn find_last_exits(
        &self,
        client: ClientId,
        request: proto::FindLastExitsRequest,
    ) -> CallResult<proto::FindLastExitsResponse> {
        let source = parse_chain("source", request.source)?;
        let destination = parse_chain("destination", request.destination)?;
        let (start, end) = (Position(request.start_position), request.end_position.map(Position));
        let call = FindLastExits { destination, start, end };
        let bundle = self.call_chain(client, source, MAX_BUNDLE_EXITS, call).await?;
        Ok(proto::FindLastExitsResponse {
            proof: bundle.as_ref().map(encode_field).unwrap_or_default(),
        })
    }

    pub async fn list_gaps(
        &self,
        client: ClientId,
        request: proto::ListGapsRequest,
    ) -> CallResult<proto::ListGapsResponse> {
        let destination = parse_chain("destination", request.destination)?;
        let source = parse_chain("source", request.source)?;
        self.check_chain(source).await?;
        let call = ListGaps { source, from: Position(request.from_position) };
        let gaps = self.call_chain(client, destination, MAX_LISTED_GAPS, call).await?;
        let gaps = gaps.iter().map(|gap| proto::Gap {
            start_position: Some(gap.start.0),
            end_position: Some(gap.end.0),
        });
        Ok(proto::ListGapsResponse { gaps: gaps.collect() })
    }

    pub async fn list_chain_balances(
        &self,
        client: ClientId,
        request: proto::ListChainBalancesRequest,
    ) -> CallResult<proto::ListChainBalancesResponse> {
        let chain = parse_chain("chain", request.chain)?;
        let after = match (&*request.after_wallet, &*request.after_token) {
            ("", "") => None,
            (wallet, token) => {
                Some((parse_address("after_wallet", wallet)?, parse_text("after_token", token)?))
            }
        };
        let balances =
            self.call_chain(client, chain, MAX_PAGE_ITEMS, ListChainBalances { after }).await?;
        let balances = balances.iter().map(|(wallet, token, amount)| proto::ChainBalance {
            wallet: wallet.to_string(),
            token: token.to_string(),
            amount: amount.to_string(),
        });
        Ok(proto::ListChainBalancesResponse { balances: balances.collect() })
    }

    /// Returns whether `destination` is retired, and `source` says that it has refunded all of `positions`.
    /// That shows them unclaimed after the replicas of `destination` have been stopped.
    pub async fn are_refunded(
        &self,
        client: ClientId,
        (source, destination): (ChainId, ChainId),
        positions: &[Position],
    ) -> bool {
        let registry = self.backend.get_registry();
        if !registry.is_chain_retired(destination)
            || source == destination
            || registry.lacks_replicas(source)
        {
            return false;
        }
        let reads = positions.iter().map(|&position| {
            timeout(
                CHAIN_TIMEOUT,
                self.call_chain(client, source, 1, GetClaim { source, position }),
            )
        });
        // Boxed, because this rare path would otherwise enlarge every claim's future.
        let reads = Vec::from_iter(reads.map(Box::pin));
        join_all(reads).await.iter().all(|refund| matches!(refund, Ok(Ok(Some(_)))))
    }

    /// Asks the source of `exit` for its refund. It asks nothing unless the destination is closed, which this
    /// gateway learns before the retirement.
    pub async fn find_refund(
        &self,
        client: ClientId,
        exit: &Exit,
    ) -> CallResult<Option<Arc<ReturnReceipt>>> {
        let (source, registry) = (exit.source, self.backend.get_registry());
        if !registry.is_chain_closed(exit.destination) || registry.lacks_replicas(source) {
            return Ok(None);
        }
        let call = GetClaim { source, position: exit.position };
        // Boxed, because this rare path would otherwise enlarge every status's future.
        let credit = Box::pin(self.call_chain(client, source, 1, call)).await?;
        let receipt = credit.map(|credit| ReturnReceipt::from_refund(exit, credit));
        receipt.map(|it| it.map(Arc::new).ok_or_else(|| refuse_reply(source))).transpose()
    }
}
