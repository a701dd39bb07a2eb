//! The RPC service: its message limits, and the gateway's call for each generated method.

use std::sync::Arc;

use buttonwood_api::field::check_length;
use buttonwood_api::limits::MAX_REQUEST_BYTES;
use buttonwood_api::proto::ButtonwoodServer;
use buttonwood_api::{convert_connect_error, proto, to_connect_error};
use buttonwood_protocol::TransferKind;
use connectrpc::{
    CodecFormat, ConnectError, ConnectRpcService, InboundStream, Limits, Payload, Protocol,
    RequestContext, Response, ServiceRequest, ServiceResult, ServiceStream,
};
use futures::{Stream, StreamExt, TryStreamExt};

use crate::access::{AccessRule, Grant};
use crate::clients::{Client, QueueTime, Reservation};
use crate::deadlines::{Deadlines, TimedRequest};
use crate::decoded_size;
use crate::gateway::{CallResult, Gateway};
use crate::transfer_page::EncodedPage;

/// Each `{}` in a list decodes to up to 1 KB, and only protobuf's decoder bounds that itself. A
/// valid request of `MAX_REQUEST_BYTES` has fewer objects and arrays.
const MAX_JSON_CONTAINERS: usize = 1 << 16;

pub(crate) type RpcService = ConnectRpcService<ButtonwoodServer<ApiService>>;

pub(crate) struct ApiService(Arc<Gateway>);

pub(crate) fn build_rpc_service(gateway: Arc<Gateway>) -> RpcService {
    let limits = Limits::default()
        .with_max_request_body_size(MAX_REQUEST_BYTES)
        .with_max_message_size(MAX_REQUEST_BYTES);
    // The interceptors see the errors of decoding a request, in every protocol.
    let add_code = |error: ConnectError| to_connect_error(convert_connect_error(&error));
    let streaming_gateway = gateway.clone();
    ConnectRpcService::new(ButtonwoodServer::new(ApiService(gateway.clone())))
        .with_limits(limits)
        .with_interceptor(connectrpc::unary_interceptor(move |request, next| {
            let incarnation_check = gateway.backend.check_own_incarnation();
            Box::pin(async move {
                incarnation_check.map_err(|error| to_connect_error(error.into()))?;
                check_json_containers(&request.payload)?;
                next.run(request).await.map_err(add_code)
            })
        }))
        .with_interceptor(connectrpc::streaming_interceptor(move |request, inbound, next| {
            let inbound = inbound.map(|payload| {
                payload.and_then(|payload| check_json_containers(&payload).map(|()| payload))
            });
            let incarnation_check = streaming_gateway.backend.check_own_incarnation();
            Box::pin(async move {
                incarnation_check.map_err(|error| to_connect_error(error.into()))?;
                next.run(request, inbound.boxed()).await.map_err(add_code)
            })
        }))
}

/// Counts the opening brackets outside strings, because a reference may hold any.
fn count_json_containers(json: &[u8]) -> usize {
    let (mut count, mut is_in_string, mut bytes) = (0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' if is_in_string => _ = bytes.next(),
            b'{' | b'[' if !is_in_string => count += 1,
            _ => {}
        }
    }
    count
}

fn check_json_containers(payload: &Payload) -> Result<(), ConnectError> {
    if payload.format() != CodecFormat::Json {
        return Ok(());
    }
    let count = count_json_containers(payload.bytes());
    check_length("JSON objects and arrays", count, MAX_JSON_CONTAINERS)
        .map_err(|error| to_connect_error(error.into()))
}

impl ApiService {
    /// Returns the client of a request that its API key allows, and what the key grants.
    fn authorize_call<'a>(
        &self,
        context: &'a RequestContext,
        request: &impl AccessRule,
    ) -> Result<(&'a Client, Grant), ConnectError> {
        let client: &Client =
            context.extensions().get().expect("every request is tagged with its client");
        let grant = self.0.access.authorize_request(client.credential, request);
        Ok((client, grant.map_err(|error| to_connect_error(error.into()))?))
    }

    fn build_stream_response<T: Send + 'static>(
        &self,
        grant: Grant,
        responses: impl Stream<Item = CallResult<T>> + Send + 'static,
    ) -> ServiceResult<ServiceStream<T>> {
        let responses = self.0.access.clone().guard_stream(grant, responses);
        Ok(Response::stream(responses.map_err(to_connect_error)))
    }
}

fn compute_deadlines(timeout_ms: Option<u32>, context: &RequestContext) -> Deadlines {
    let QueueTime(queue_time) = context.extensions().get().copied().unwrap_or_default();
    Deadlines::new(timeout_ms, context.time_remaining()).add_queue_time(queue_time)
}

fn reserve_bytes(client: &Client, byte_count: usize) -> Result<Reservation, ConnectError> {
    let mut reservation = Reservation::new(&client.request_bytes);
    reservation.try_add_bytes(byte_count).map_err(|error| to_connect_error(error.into()))?;
    Ok(reservation)
}

/// A request with long lists names the function of [`decoded_size`] that measures them. A handler
/// that is followed by `(deadlines)` also gets those, and one with `[scope]` that of the API key.
macro_rules! forward_unary_calls {
    ($($method:ident($request:ident) -> $response:ident = $handler:ident $(($deadlines:ident))? $([$scope:ident])? $(, $measure:ident)?;)*) => {$(
        async fn $method(
            &self,
            context: RequestContext,
            request: ServiceRequest<'_, proto::$request>,
        ) -> ServiceResult<proto::$response> {
            let request = request.to_owned_message();
            let (client, grant) = self.authorize_call(&context, &request)?;
            $(let $scope = &grant.scope;)?
            $(let _reservation = reserve_bytes(client, decoded_size::$measure(&request))?;)?
            $(let $deadlines = compute_deadlines(request.get_timeout_ms(), &context);)?
            let response = self.0.$handler(client.id, request $(, $deadlines)? $(, $scope)?).await;
            self.0.access.check_grant(&grant).map_err(|error| to_connect_error(error.into()))?;
            response.map(Response::new).map_err(to_connect_error)
        }
    )*};
}

macro_rules! forward_subscriptions {
    ($($method:ident = $kind:ident;)*) => {$(
        async fn $method(
            &self,
            context: RequestContext,
            request: ServiceRequest<'_, proto::SubscribeRequest>,
        ) -> ServiceResult<ServiceStream<EncodedPage>> {
            let request = request.to_owned_message();
            let (client, grant) = self.authorize_call(&context, &request)?;
            let protocol = Protocol::detect(context.headers());
            let format = protocol.map_or(CodecFormat::Proto, |protocol| protocol.codec_format);
            let responses = self.0.clone().subscribe(client.clone(), TransferKind::$kind, request, format);
            self.build_stream_response(grant, responses.map_err(to_connect_error)?)
        }
    )*};
}

macro_rules! forward_streams {
    ($($method:ident($request:ident) -> $response:ident;)*) => {$(
        async fn $method(
            &self,
            context: RequestContext,
            requests: InboundStream<proto::$request>,
        ) -> ServiceResult<ServiceStream<proto::$response>> {
            let (client, grant) = self.authorize_call(&context, &proto::$request::default())?;
            let (access, credential) = (self.0.access.clone(), client.credential);
            let requests = requests.map(move |request| {
                let request = request.map_err(|error| convert_connect_error(&error))?.to_owned_message();
                let scope = access.authorize_request(credential, &request)?.scope;
                Ok((request, scope))
            });
            self.build_stream_response(grant, self.0.clone().$method(client.id, requests))
        }
    )*};
}

#[allow(refining_impl_trait, reason = "the handlers return concrete messages")]
impl proto::Buttonwood for ApiService {
    forward_unary_calls! {
        withdraw(WithdrawRequest) -> SubmitResponse = submit_readable(deadlines)[scope], measure_withdrawal;
        transfer(TransferRequest) -> SubmitResponse = submit_readable(deadlines)[scope];
        create_token(CreateTokenRequest) -> SubmitResponse = submit_readable(deadlines)[scope];
        mint_token(MintTokenRequest) -> SubmitResponse = submit_readable(deadlines)[scope];
        submit(Operation) -> SubmitResponse = submit(deadlines)[scope], measure_operation;
        submit_batch(SubmitBatchRequest) -> SubmitBatchResponse
            = submit_batch(deadlines)[scope], measure_operations;
        confirm_operation(ConfirmOperationRequest) -> ConfirmOperationResponse = confirm_operation[scope];
        get_claim_proof(GetClaimProofRequest) -> GetClaimProofResponse = get_claim_proof[scope];
        claim(ClaimRequest) -> ClaimResponse = claim[scope];
        claim_batch(ClaimBatchRequest) -> ClaimBatchResponse = claim_batch[scope], measure_claims;
        is_claimed(IsClaimedRequest) -> IsClaimedResponse = poll_claim(deadlines);
        get_transfer_status(GetTransferStatusRequest) -> GetTransferStatusResponse
            = get_transfer_status;
        wait_for_settlement(WaitForSettlementRequest) -> WaitForSettlementResponse
            = wait_for_settlement(deadlines), measure_transfers;
        get_receipt(GetReceiptRequest) -> GetReceiptResponse = get_receipt;
        prove_operations(ProveOperationsRequest) -> BatchReceiptsResponse
            = prove_operations, measure_transfer_ids;
        prove_credits(ProveCreditsRequest) -> BatchReceiptsResponse
            = prove_credits, measure_positions;
        get_balances(GetBalancesRequest) -> GetBalancesResponse = get_balances, measure_wallets;
        list_balances(ListBalancesRequest) -> ListBalancesResponse = list_balances;
        get_records(GetRecordsRequest) -> GetRecordsResponse = get_records;
        get_wallet_states(GetWalletStatesRequest) -> GetWalletStatesResponse = get_wallet_states;
        refund(RefundRequest) -> RefundResponse = refund[scope];
        find_last_exits(FindLastExitsRequest) -> FindLastExitsResponse = find_last_exits;
        list_gaps(ListGapsRequest) -> ListGapsResponse = list_gaps;
        list_chain_balances(ListChainBalancesRequest) -> ListChainBalancesResponse
            = list_chain_balances;
        get_certificate(GetCertificateRequest) -> GetCertificateResponse = get_certificate;
        get_witness(GetWitnessRequest) -> GetWitnessResponse = get_witness;
        read_epochs(ReadEpochsRequest) -> ReadEpochsResponse = read_epochs;
        get_chain_genesis(GetChainGenesisRequest) -> GetChainGenesisResponse = get_chain_genesis;
        list_history(ListHistoryRequest) -> ListHistoryResponse = list_history;
        get_statement(GetStatementRequest) -> GetStatementResponse = get_statement;
        list_statement_entries(ListStatementEntriesRequest) -> ListStatementEntriesResponse
            = list_statement_entries;
        list_unclaimed_transfers(ListUnclaimedTransfersRequest) -> ListUnclaimedTransfersResponse
            = list_unclaimed_transfers;
        find_transfers(FindTransfersRequest) -> FindTransfersResponse = find_transfers[scope];
        get_payments(GetPaymentsRequest) -> GetPaymentsResponse = get_payments;
        find_wallet(FindWalletRequest) -> FindWalletResponse = find_wallet[scope];
        list_certificates(ListCertificatesRequest) -> ListCertificatesResponse = list_certificates;
        get_balance_tree(GetBalanceTreeRequest) -> GetBalanceTreeResponse = get_balance_tree;
        get_claim_policy(GetClaimPolicyRequest) -> ClaimPolicyResponse = get_claim_policy;
        set_claim_policy(SetClaimPolicyRequest) -> ClaimPolicyResponse = set_claim_policy[scope];
        get_chain_rules(GetChainRulesRequest) -> GetChainRulesResponse = get_chain_rules;
        get_incoming_exits(GetIncomingExitsRequest) -> GetIncomingExitsResponse
            = get_incoming_exits;
        get_chain_view(HubRequest) -> HubResponse = get_chain_view;
        check_witness(HubRequest) -> HubResponse = check_witness;
        submit_headers(HubRequest) -> HubResponse = submit_headers;
        get_retirement_proof(HubRequest) -> HubResponse = get_retirement_proof;
        get_tls_certificate(GetTlsCertificateRequest) -> GetTlsCertificateResponse
            = get_tls_certificate;
        get_network_info(GetNetworkInfoRequest) -> GetNetworkInfoResponse = get_network_info;
        get_network_status(GetNetworkStatusRequest) -> GetNetworkStatusResponse
            = get_network_status[scope];
        get_replica_status(GetReplicaStatusRequest) -> GetReplicaStatusResponse
            = get_replica_status;
    }

    forward_subscriptions! {
        subscribe_exits = Exits;
        subscribe_credits = Credits;
    }

    forward_streams! {
        submit_stream(SubmitBatchRequest) -> SubmitBatchResponse;
        submit_packed(PackedRequest) -> PackedResponse;
    }

    async fn wait_for_credits(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, proto::WaitForCreditsRequest>,
    ) -> ServiceResult<ServiceStream<proto::WaitForCreditsResponse>> {
        let request = request.to_owned_message();
        let (client, grant) = self.authorize_call(&context, &request)?;
        let deadlines = compute_deadlines(request.timeout_ms, &context);
        let responses = self.0.clone().wait_for_credits(client.id, request, deadlines);
        self.build_stream_response(grant, responses.map_err(to_connect_error)?.map(Ok))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn brackets_in_strings_are_no_containers() {
        assert_eq!(count_json_containers(br#"{"a":["{[\"{","\\",{}],"b":"["}"#), 3);
    }
}
