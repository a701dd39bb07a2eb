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

pub(crate) fn report_denial(scope: &KeyScope) -> ApiError {
    let message = format!("the API key is only for the data of chain {scope}");
    ApiError::new(ErrorCode::AccessDenied, message)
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

    GetPaymentsRequest: source;
    GetReceiptRequest: source;
    GetTransferStatusRequest: source;
    ProveOperationsRequest: source;

    // A transfer is the data of both of its chains.
    FindLastExitsRequest: source | destination;
    GetIncomingExitsRequest: source | destination;
    IsClaimedRequest: source | destination;
    ListGapsRequest: source | destination;
    ProveCreditsRequest: source | destination;
}

// Each holds a signature or a proof, and its answer is only about what that covers.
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
    GetNetworkStatusRequest,
    // The handlers of these two apply the key's scope.
    FindWalletRequest,
    GetClaimProofRequest,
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
