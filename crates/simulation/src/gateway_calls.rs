//! Sends a chain's calls through the public API of a gateway, and converts the responses back, so
//! that the same checks judge both routes.

use std::fmt::Display;
use std::time::Duration;

use buffa::Message;
use buttonwood_api::field::{
    decode_field, decode_optional_field, encode_field, parse_amount, parse_text, require_field,
};
use buttonwood_api::listing::{
    describe_entry_kind, describe_order, format_page_token, parse_history_token,
};
use buttonwood_api::{
    ClaimWait, NetworkHealth, OutputStatus, TransferQuery, TransferStatus, convert_connect_error,
    proto,
};
use buttonwood_messages::aggregator::NetworkStatus;
use buttonwood_messages::chain::{
    Balances, ChainReply, ChainRequest, ClaimProof, ExitStatus, GetBalances, GetExitStatus,
    GetOperation, OperationStatus,
};
use buttonwood_messages::listing::{CursorPage, HistoryPage, ListHistory};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, ClaimBundle, ClaimReceipt, Height, OperationReceipt, SignedOperation,
};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{CONTENT_TYPE, HOST};
use hyper_util::rt::TokioIo;

use crate::Client;
use crate::cluster::GATEWAYS;

/// Above the time within which a gateway answers every call.
const CALL_TIMEOUT_MS: u64 = 20_000;
/// Some calls time out within this, so that their retries race them.
pub(crate) const MAX_SHORT_TIMEOUT_MS: u64 = 1_000;

/// What a response about one chain also says about others.
type ImpliedCalls = Vec<(ChainId, ChainRequest, ChainReply)>;

fn report_unavailable(cause: impl Display) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, cause)
}

/// Returns the receipt. Each output's status is a read of its destination, unless that did not answer.
fn record_outputs(status: TransferStatus, implied_calls: &mut ImpliedCalls) -> OperationReceipt {
    let TransferStatus::Certified { receipt, outputs } = status else {
        panic!("expected a certified status, got {status:?}");
    };
    for (&exit, output) in receipt.get_exits().iter().zip(outputs) {
        let status = match output {
            OutputStatus::ExitCertified(ClaimWait::UnansweredDestination) => continue,
            OutputStatus::ExitCertified(_) => ExitStatus::Unclaimed { hold: None },
            OutputStatus::ClaimCommitted { height } => ExitStatus::Committed { height },
            OutputStatus::Settled(receipt) => ExitStatus::Claimed(receipt),
            OutputStatus::Returned(receipt) => ExitStatus::Returned(receipt),
        };
        let (request, reply) = (GetExitStatus { exit }.into(), ChainReply::GetExitStatus(status));
        implied_calls.push((exit.destination, request, reply));
    }
    receipt
}

impl Client {
    /// # Panics
    /// If this module has no public call for `request`.
    pub(crate) async fn call_gateway(
        &self,
        chain: ChainId,
        request: &ChainRequest,
        timeout_ms: Option<u32>,
        implied_calls: &mut ImpliedCalls,
    ) -> Result<ChainReply, ApiError> {
        Ok(match request {
            ChainRequest::SubmitOperations(call) => {
                let results = self.post_operations(&call.operations, timeout_ms, implied_calls);
                ChainReply::SubmitOperations(results.await?)
            }
            ChainRequest::SubmitClaim(call) => {
                ChainReply::SubmitClaim(self.post_claim(&call.bundle).await?)
            }
            ChainRequest::GetOperation(call) => {
                let status = self.fetch_status(chain, call, timeout_ms, implied_calls);
                ChainReply::GetOperation(status.await?)
            }
            ChainRequest::GetBalances(call) => {
                ChainReply::GetBalances(self.fetch_balances(chain, call).await?)
            }
            ChainRequest::ListHistory(call) => {
                ChainReply::ListHistory(self.fetch_history(chain, call).await?)
            }
            ChainRequest::GetClaim(call) => {
                let request = proto::IsClaimedRequest {
                    destination: Some(chain.0),
                    source: Some(call.source.0),
                    position: Some(call.position.0),
                };
                let response: proto::IsClaimedResponse =
                    self.post_request("IsClaimed", request).await?;
                ChainReply::GetClaim(decode_optional_field("receipt", &response.receipt.encoded)?)
            }
            ChainRequest::GetCertificate(call) => {
                let height = call.height.map(|height| height.0);
                let request = proto::GetCertificateRequest { chain: Some(chain.0), height };
                let response: proto::GetCertificateResponse =
                    self.post_request("GetCertificate", request).await?;
                ChainReply::GetCertificate(decode_field("encoded", &response.encoded)?)
            }
            ChainRequest::GetClaimProof(call) => {
                let request = proto::GetClaimProofRequest {
                    source: Some(chain.0),
                    position: Some(call.position.0),
                    max_exit_count: Some(call.max_exit_count),
                    exit_root_height: call.exit_root_height.map(|height| height.0),
                };
                let response: proto::GetClaimProofResponse =
                    self.post_request("GetClaimProof", request).await?;
                ChainReply::GetClaimProof(ClaimProof {
                    bundle: decode_field("proof", &response.proof)?,
                    exit_tree_proof: decode_optional_field(
                        "exit_tree_proof",
                        &response.exit_tree_proof,
                    )?,
                })
            }
            _ => panic!("no public call is mapped to {request:?}"),
        })
    }

    pub(crate) async fn fetch_public_network_status(&self) -> Result<NetworkStatus, ApiError> {
        let request = proto::GetNetworkStatusRequest::default();
        let response: proto::GetNetworkStatusResponse =
            self.post_request("GetNetworkStatus", request).await?;
        Ok(NetworkHealth::try_from(response)?.status)
    }

    async fn post_operations(
        &self,
        operations: &[SignedOperation],
        timeout_ms: Option<u32>,
        implied_calls: &mut ImpliedCalls,
    ) -> Result<Vec<Result<OperationReceipt, ApiError>>, ApiError> {
        if let [signed] = operations {
            let wait_for_settlement = timeout_ms.is_some();
            let request = proto::Operation { wait_for_settlement, timeout_ms, ..signed.into() };
            let response = self
                .post_timed_request::<proto::SubmitResponse>("Submit", request, timeout_ms)
                .await;
            return Ok(vec![response.and_then(|response| match wait_for_settlement {
                true => Ok(record_outputs(response.try_into()?, implied_calls)),
                false => decode_field("receipt", &response.receipt.encoded),
            })]);
        }
        let operations = operations.iter().map(Into::into).collect();
        let request = proto::SubmitBatchRequest {
            operations,
            encoded_only: true,
            timeout_ms,
            ..Default::default()
        };
        let response: proto::SubmitBatchResponse =
            self.post_timed_request("SubmitBatch", request, timeout_ms).await?;
        let results = response.results.into_iter().map(|result| match result.error.into_option() {
            Some(error) => Err(error.into()),
            None => decode_field("receipt", &result.receipt.encoded),
        });
        Ok(results.collect())
    }

    async fn post_claim(
        &self,
        bundle: &ClaimBundle,
    ) -> Result<Vec<Result<ClaimReceipt, ApiError>>, ApiError> {
        let request = proto::ClaimRequest {
            proof: encode_field(bundle),
            encoded_only: true,
            ..Default::default()
        };
        let response: proto::ClaimResponse = self.post_request("Claim", request).await?;
        let results = response.results.into_iter().map(|result| match result.error.into_option() {
            Some(error) if !error.return_receipt.is_empty() => {
                Err(ApiError::from_return(decode_field("return_receipt", &error.return_receipt)?))
            }
            Some(error) => Err(error.into()),
            None => decode_field("receipt", &result.receipt.encoded),
        });
        Ok(results.collect())
    }

    async fn fetch_status(
        &self,
        source: ChainId,
        &GetOperation { sender, transfer_id }: &GetOperation,
        timeout_ms: Option<u32>,
        implied_calls: &mut ImpliedCalls,
    ) -> Result<OperationStatus, ApiError> {
        let query = TransferQuery { source, sender, transfer_id, valid_until_ms: None };
        let request = proto::GetTransferStatusRequest::from(query);
        let response: proto::GetTransferStatusResponse = if timeout_ms.is_some() {
            let transfers = vec![request];
            let request =
                proto::WaitForSettlementRequest { transfers, timeout_ms, encoded_only: true };
            let mut response: proto::WaitForSettlementResponse =
                self.post_timed_request("WaitForSettlement", request, timeout_ms).await?;
            let proto::SettlementResult { status, error } = response.results.remove(0);
            status.into_option().ok_or_else(|| error.into_option().expect("it has no status"))?
        } else {
            self.post_request("GetTransferStatus", request).await?
        };
        Ok(match response.try_into()? {
            TransferStatus::Committed { height } => OperationStatus::Committed { height },
            TransferStatus::Unknown | TransferStatus::Expired => {
                OperationStatus::Unknown { certified_timestamp_ms: 0 }
            }
            status => OperationStatus::Certified(record_outputs(status, implied_calls)),
        })
    }

    async fn fetch_balances(
        &self,
        chain: ChainId,
        call: &GetBalances,
    ) -> Result<Balances, ApiError> {
        let request = proto::GetBalancesRequest {
            chain: Some(chain.0),
            wallets: call.wallets.iter().map(ToString::to_string).collect(),
            token: call.token.map(|token| token.to_string()),
            ..Default::default()
        };
        let response: proto::GetBalancesResponse =
            self.post_request("GetBalances", request).await?;
        let parse_balance = |balance: &proto::TokenBalance| {
            Ok((parse_text("token", &balance.token)?, parse_amount("amount", &balance.amount)?))
        };
        let wallets = response
            .wallets
            .iter()
            .map(|wallet| wallet.balances.iter().map(parse_balance).collect());
        let wallets = wallets.collect::<Result<_, ApiError>>()?;
        Ok(Balances { height: Height(require_field("height", response.height)?), wallets })
    }

    async fn fetch_history(
        &self,
        chain: ChainId,
        call: &ListHistory,
    ) -> Result<HistoryPage, ApiError> {
        let request = proto::ListHistoryRequest {
            chain: Some(chain.0),
            wallet: call.wallet.to_string(),
            kinds: call.kinds.iter().copied().map(describe_entry_kind).collect(),
            order: describe_order(call.order),
            page_size: Some(call.max_count),
            page_token: format_page_token(call.after),
            reference: buttonwood_api::field::describe_reference(call.reference.as_ref()),
        };
        let response: proto::ListHistoryResponse =
            self.post_request("ListHistory", request).await?;
        let items = response.entries.iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
        let entries = CursorPage { items, next: parse_history_token(&response.next_page_token)?.0 };
        Ok(HistoryPage { entries, height: Height(require_field("height", response.height)?) })
    }

    /// Makes one Connect call to a random gateway.
    async fn post_request<R: Message>(
        &self,
        method: &str,
        request: impl Message,
    ) -> Result<R, ApiError> {
        self.post_timed_request(method, request, None).await
    }

    /// A request that has its own timeout is not given up early.
    async fn post_timed_request<R: Message>(
        &self,
        method: &str,
        request: impl Message,
        request_timeout_ms: Option<u32>,
    ) -> Result<R, ApiError> {
        let may_give_up =
            request_timeout_ms.is_none() && !self.history.lock().has_ended_short_timeouts;
        let timeout_ms = match may_give_up && self.draw_below(8) == 0 {
            true => self.draw_below(MAX_SHORT_TIMEOUT_MS),
            false => CALL_TIMEOUT_MS,
        };
        let exchange = self.exchange_bodies(method, request.encode_to_vec().into());
        let response = tokio::time::timeout(Duration::from_millis(timeout_ms), exchange).await;
        match response.map_err(report_unavailable)?? {
            (true, body) => Ok(R::decode_from_slice(&body).expect("the response is well formed")),
            (false, body) => {
                let error = serde_json::from_slice(&body).expect("the error is well formed");
                Err(convert_connect_error(&error).into())
            }
        }
    }

    /// Returns whether the status is a success, and the body. It uses HTTP/1.1, because under HTTP/2
    /// the real time in the `Date` header would change the size of a segment.
    async fn exchange_bodies(&self, method: &str, body: Bytes) -> Result<(bool, Bytes), ApiError> {
        let gateway = GATEWAYS[self.draw_below(GATEWAYS.len() as u64) as usize];
        let record = self.endpoint.get_directory().get_record(gateway);
        let address = record.and_then(|signed| signed.record.public_address);
        let address = address.expect("a gateway has a public address");
        let socket =
            self.endpoint.get_host().connect(&address).await.map_err(report_unavailable)?;
        let handshake = hyper::client::conn::http1::handshake(TokioIo::new(socket)).await;
        let (mut sender, connection) = handshake.map_err(report_unavailable)?;
        tokio::spawn(connection);
        let mut request = hyper::Request::post(format!("/buttonwood.v1.Buttonwood/{method}"))
            .header(HOST, address)
            .header(CONTENT_TYPE, "application/proto");
        if let Some(address) = self.forwarded_address {
            request = request.header("x-forwarded-for", address);
        }
        let request = request.body(Full::new(body));
        let response = sender.send_request(request.expect("the request is well formed")).await;
        let (head, body) = response.map_err(report_unavailable)?.into_parts();
        Ok((head.status.is_success(), body.collect().await.map_err(report_unavailable)?.to_bytes()))
    }
}
