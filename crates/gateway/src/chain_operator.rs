//! The calls that read and set a chain's claim policy, and that find a destination's exits.

use buttonwood_api::field::{decode_field, encode_field, parse_chain};
use buttonwood_api::proto;
use buttonwood_messages::chain::{ClientId, GetClaimPolicy, GetIncomingExits, SetClaimPolicy};
use buttonwood_messages::chain_rules::GetChainRules;
use buttonwood_protocol::limits::MAX_BUNDLE_EXITS;
use buttonwood_protocol::{PolicyUpdate, Position, VersionedPolicy};

use crate::access::{Scope, check_submission};
use crate::gateway::{CallResult, Gateway};

/// The items that a call with a policy counts as.
const POLICY_ITEMS: usize = 1_000;

fn describe_policy(current: VersionedPolicy) -> proto::ClaimPolicyResponse {
    let policy = &current.policy;
    let minimums = policy.minimum_amounts.iter().map(|(token, amount)| proto::MinimumAmount {
        token: token.to_string(),
        amount: amount.to_string(),
    });
    proto::ClaimPolicyResponse {
        encoded: encode_field(&current),
        version: Some(current.version),
        blocked_sources: policy.blocked_sources.iter().map(|chain| chain.0).collect(),
        accepts_listed_tokens: Some(policy.accepted_tokens.is_none()),
        accepted_tokens: policy.accepted_tokens.iter().flatten().map(ToString::to_string).collect(),
        minimum_amounts: minimums.collect(),
    }
}

impl Gateway {
    pub async fn get_chain_rules(
        &self,
        client: ClientId,
        request: proto::GetChainRulesRequest,
    ) -> CallResult<proto::GetChainRulesResponse> {
        let chain = parse_chain("chain", request.chain)?;
        Ok((&self.call_chain(client, chain, 1, GetChainRules).await?).into())
    }

    pub async fn get_claim_policy(
        &self,
        client: ClientId,
        request: proto::GetClaimPolicyRequest,
    ) -> CallResult<proto::ClaimPolicyResponse> {
        let chain = parse_chain("chain", request.chain)?;
        self.call_chain(client, chain, POLICY_ITEMS, GetClaimPolicy).await.map(describe_policy)
    }

    pub async fn set_claim_policy(
        &self,
        client: ClientId,
        request: proto::SetClaimPolicyRequest,
        scope: &Scope,
    ) -> CallResult<proto::ClaimPolicyResponse> {
        let update: PolicyUpdate = decode_field("update", &request.update)?;
        let (chain, call) = (update.chain, SetClaimPolicy { update });
        check_submission(scope, &[chain])?;
        call.check_limits()?;
        self.call_chain(client, chain, POLICY_ITEMS, call).await.map(describe_policy)
    }

    pub async fn get_incoming_exits(
        &self,
        client: ClientId,
        request: proto::GetIncomingExitsRequest,
    ) -> CallResult<proto::GetIncomingExitsResponse> {
        let source = parse_chain("source", request.source)?;
        let destination = parse_chain("destination", request.destination)?;
        let call = GetIncomingExits { destination, from: Position(request.from_position) };
        let bundle = self.call_chain(client, source, MAX_BUNDLE_EXITS, call).await?;
        let proof = bundle.as_ref().map(encode_field).unwrap_or_default();
        Ok(proto::GetIncomingExitsResponse { proof })
    }
}
