//! For each request, which keys of single chains may make it. An auditor's key may make every one.

use buttonwood_api::{KeyScope, proto};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, Exit, decode};

pub(crate) trait AccessRule {
    /// Whether it needs no key.
    const IS_PUBLIC: bool = false;
    /// Whether its refusal could be taken for the outcome of an operation.
    const IS_SUBMISSION: bool = false;

    fn is_allowed(&self, scope: &KeyScope) -> bool;
}

/// An error travels in headers, which proxies and gRPC clients limit to a few KiB.
const MAX_NAMED_CHAINS: usize = 16;

pub(crate) fn report_denial(scope: &KeyScope) -> ApiError {
    let message = match scope {
        KeyScope::Chains(chains) if chains.len() > MAX_NAMED_CHAINS => {
            format!("the API key is only for the data of {} other chains", chains.len())
        }
        _ => format!("the API key is only for the data of chain {scope}"),
    };
    ApiError::new(ErrorCode::AccessDenied, message)
}

/// A submission's outcome depends on its chains' data, so the key must have one of `chains`.
pub(crate) fn check_submission(scope: &KeyScope, chains: &[ChainId]) -> Result<(), ApiError> {
    match chains.iter().any(|chain| scope.contains(*chain)) {
        true => Ok(()),
        // An earlier attempt may have executed it.
        false => Err(ApiError { is_undecided: true, ..report_denial(scope) }),
    }
}

fn contains_chain(scope: &KeyScope, chain: Option<u32>) -> bool {
    chain.is_some_and(|chain| scope.contains(ChainId(chain)))
}

/// The key must have the chain in one of the named fields.
macro_rules! require_chain {
    ($($request:ident: $($field:ident)|+;)*) => {$(
        impl AccessRule for proto::$request {
            fn is_allowed(&self, scope: &KeyScope) -> bool {
                $(contains_chain(scope, self.$field))||+
            }
        }
    )*};
}

macro_rules! allow_any_key {
    (is_submission: $is_submission:literal; $($request:ident,)*) => {$(
        impl AccessRule for proto::$request {
            const IS_SUBMISSION: bool = $is_submission;

            fn is_allowed(&self, _: &KeyScope) -> bool {
                true
            }
        }
    )*};
}

require_chain! {
    GetBalancesRequest: chain;
    GetBalanceTreeRequest: chain;
    GetCertificateRequest: chain;
    GetChainGenesisRequest: chain;
    GetChainRulesRequest: chain;
    GetRecordsRequest: chain;
    GetReplicaStatusRequest: chain;
    GetStatementRequest: chain;
    GetWalletStatesRequest: chain;
    GetWitnessRequest: chain;
    ListBalancesRequest: chain;
    ListCertificatesRequest: chain;
    ListChainBalancesRequest: chain;
    ListHistoryRequest: chain;
    ListStatementEntriesRequest: chain;
    ListUnclaimedTransfersRequest: chain;
    ReadEpochsRequest: chain;
    SubscribeRequest: chain;

    FindLastExitsRequest: source;
    GetPaymentsRequest: source;
    GetReceiptRequest: source;
    GetTransferStatusRequest: source;
    ProveOperationsRequest: source;

    // A transfer is the data of both of its chains.
    GetIncomingExitsRequest: source | destination;
    IsClaimedRequest: source | destination;
    ListGapsRequest: source | destination;
    ProveCreditsRequest: source | destination;
}

// Their chains are in encoded fields, so the handlers call `check_submission` for each item. A hub
// request needs its chain's signature instead, before anything is read.
allow_any_key! {
    is_submission: true;
    ClaimBatchRequest,
    ClaimRequest,
    ConfirmOperationRequest,
    CreateTokenRequest,
    HubRequest,
    MintTokenRequest,
    Operation,
    PackedRequest,
    RefundRequest,
    SetClaimPolicyRequest,
    SubmitBatchRequest,
    TransferRequest,
    WithdrawRequest,
}

allow_any_key! {
    is_submission: false;
    // Every chain's clients need the registry, the latest headers, and what a destination accepts.
    GetClaimPolicyRequest,
    GetNetworkInfoRequest,
    // The handlers of these three apply the key's scope.
    FindWalletRequest,
    GetClaimProofRequest,
    GetNetworkStatusRequest,
}

/// A client verifies the server with it before it sends a key.
impl AccessRule for proto::GetTlsCertificateRequest {
    const IS_PUBLIC: bool = true;

    fn is_allowed(&self, _: &KeyScope) -> bool {
        true
    }
}

/// Without a source, its handler applies the key's scope.
impl AccessRule for proto::FindTransfersRequest {
    fn is_allowed(&self, scope: &KeyScope) -> bool {
        self.source.is_none() || contains_chain(scope, self.source)
    }
}

impl AccessRule for proto::WaitForSettlementRequest {
    fn is_allowed(&self, scope: &KeyScope) -> bool {
        self.transfers.iter().all(|transfer| transfer.is_allowed(scope))
    }
}

impl AccessRule for proto::WaitForCreditsRequest {
    const IS_SUBMISSION: bool = true;

    fn is_allowed(&self, scope: &KeyScope) -> bool {
        self.exits.iter().all(|encoded| {
            decode::<Exit>(encoded)
                .is_ok_and(|exit| scope.contains(exit.source) || scope.contains(exit.destination))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_denial_is_short_for_any_number_of_chains() {
        for count in [1, MAX_NAMED_CHAINS as u32, 10_000] {
            let scope = KeyScope::Chains((0..count).map(|it| ChainId(u32::MAX - it)).collect());
            assert!(report_denial(&scope).message.len() < 256);
        }
    }
}
