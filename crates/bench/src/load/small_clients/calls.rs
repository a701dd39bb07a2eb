//! [`Caller`]: one small client's calls. Each attempt is verified and recorded.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::{decode_field, encode_field, parse_amount, parse_text, require_field};
use buttonwood_api::{proto, read_connect_error};
use buttonwood_client::listings::{EntryKind, HistoryEntry};
use buttonwood_client::{
    ApiError, ClaimWait, ErrorCode, OutputStatus, RetryPolicy, TransferStatus,
};
use buttonwood_protocol::{
    ChainId, CheckpointCache, ClaimBundle, ClaimReceipt, Exit, Height, OperationReceipt, Payment,
    PaymentTerms, Position, Registry,
};
use buttonwood_runtime::Backoff;
use connectrpc::ConnectError;
use tokio::time::{Instant, sleep, timeout};

use super::connection::{SmallClient, Stub};
use super::{MAX_HELD_FILES, SmallClients};
use crate::history::{HistoryItem, ObservedExit, Reply, Request, Route};
use crate::load::RecordingClient;
use crate::load::pending_call::PendingCall;
use crate::trace::{AccountIndex, TransferIndex};

/// The SDKs of release 0.3.0 double their backoff between these, whatever the answer is.
const MIN_POLLING_BACKOFF: Duration = Duration::from_millis(10);
const MAX_POLLING_BACKOFF: Duration = Duration::from_millis(250);

fn convert_rpc_error(error: ConnectError) -> ApiError {
    let lost_connection = || ApiError::new(ErrorCode::Unavailable, &error);
    read_connect_error(&error).map_or_else(lost_connection, ApiError::from)
}

fn refuse_response(cause: impl Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidResponse, cause)
}

fn check_match(is_match: bool) -> Result<(), ApiError> {
    is_match.then_some(()).ok_or_else(|| refuse_response("the response does not match the request"))
}

pub(super) struct Caller<'a> {
    shared: &'a SmallClients,
    client: &'a SmallClient,
    recording: &'a RecordingClient,
}

impl<'a> Caller<'a> {
    /// The clients take turns by `number`.
    pub fn new(shared: &'a SmallClients, recording: &'a RecordingClient, number: usize) -> Self {
        Self { shared, client: &shared.clients[number % shared.clients.len()], recording }
    }

    /// Repeats `attempt` until it gives a value or a final error.
    pub async fn repeat_attempts<T, F: Future<Output = Result<Option<T>, ApiError>>>(
        &'a self,
        attempt: impl Fn() -> F,
    ) -> Result<T, ApiError> {
        let mut polling_backoff = Backoff::new(MIN_POLLING_BACKOFF, MAX_POLLING_BACKOFF);
        let (started_at, mut retry_count) = (Instant::now(), 0);
        loop {
            let error = match attempt().await {
                Ok(Some(value)) => return Ok(value),
                Err(error) if !error.is_retriable() => return Err(error),
                result => result.err(),
            };
            let delay = match error.filter(|_| !self.shared.options.polling) {
                // After its first refusal for a gateway's own load, the SDK tries the next at once.
                Some(error) if error.is_server_overloaded && retry_count == 0 => Duration::ZERO,
                Some(error) => RetryPolicy::default().compute_backoff(
                    &error,
                    retry_count,
                    started_at.elapsed(),
                ),
                None => polling_backoff.take_delay().mul_f64(rand::random_range(0.5..1.0)),
            };
            retry_count = retry_count.saturating_add(1);
            sleep(delay).await;
        }
    }

    async fn record_attempt<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        chain: ChainId,
        request: Request,
        send: impl FnOnce(Arc<Stub>) -> F,
        build_reply: impl FnOnce(&T) -> Reply,
    ) -> Result<T, ApiError> {
        let (stub, limit) = (self.client.get_stub(), RetryPolicy::default().attempt_timeout);
        let call =
            PendingCall::start(self.recording.get_recorder(), Route::Gateways, chain, request);
        let result = timeout(limit, send(stub.clone())).await;
        let result =
            result.unwrap_or_else(|error| Err(ApiError::new(ErrorCode::Unavailable, error)));
        call.record_result(&result, build_reply);
        let SmallClients { connector, options, clients, .. } = self.shared;
        let error = result.as_ref().err();
        let is_overloaded = error.is_some_and(|it| it.is_server_overloaded && !options.polling);
        if is_overloaded && 2 * clients.len() <= MAX_HELD_FILES as usize {
            self.client.switch_gateway(connector, &stub);
        } else if is_overloaded || error.is_some_and(|error| error.code == ErrorCode::Unavailable) {
            Box::pin(self.client.leave_gateway(connector, &stub)).await;
        }
        result
    }

    /// A failure counts only against the latest registry.
    async fn verify_proof<E: Display>(
        &self,
        check: impl Fn(&Registry, &CheckpointCache) -> Result<(), E>,
    ) -> Result<(), ApiError> {
        let (sdk, cache) =
            (self.recording.get_unrecorded_client(ChainId(0)), &self.shared.checkpoints);
        if check(&sdk.get_registry(), cache).is_ok() {
            return Ok(());
        }
        check(&*Box::pin(sdk.fetch_latest_registry()).await?, cache).map_err(refuse_response)
    }

    async fn verify_credit(&self, credit: &ClaimReceipt, exit: &Exit) -> Result<(), ApiError> {
        check_match(credit.exit == *exit && credit.certificate.header.chain == exit.destination)?;
        self.verify_proof(|registry, cache| credit.verify(registry, cache)).await
    }

    async fn decode_credit(&self, encoded: &[u8], exit: &Exit) -> Result<ClaimReceipt, ApiError> {
        let credit = decode_field("receipt", encoded).map_err(refuse_response)?;
        self.verify_credit(&credit, exit).await.map(|()| credit)
    }

    /// The history's check compares the exit with the row.
    async fn verify_status(
        &self,
        status: &TransferStatus,
        source: ChainId,
    ) -> Result<(), ApiError> {
        let TransferStatus::Certified { receipt, outputs } = status else { return Ok(()) };
        check_match(receipt.certificate.header.chain == source && receipt.get_exits().len() == 1)?;
        self.verify_proof(|registry, cache| receipt.verify(registry, cache)).await?;
        match outputs.first() {
            Some(OutputStatus::Settled(credit)) => {
                self.verify_credit(credit, &receipt.get_exits()[0]).await
            }
            _ => Ok(()),
        }
    }

    /// Without an answer from the destination, the stage says nothing, and only the receipt counts.
    fn build_wait_reply(&self, status: &TransferStatus) -> Reply {
        match status {
            TransferStatus::Certified { receipt, outputs }
                if outputs
                    .contains(&OutputStatus::ExitCertified(ClaimWait::UnansweredDestination)) =>
            {
                self.recording.build_withdrawal_reply(receipt)
            }
            _ => self.recording.build_status_reply(status),
        }
    }

    pub async fn submit(&self, index: TransferIndex) -> Result<OperationReceipt, ApiError> {
        let signed = &self.recording.get_table().build_signed_operation(index);
        let send = async |stub: Arc<Stub>| {
            let request = proto::Operation { encoded: encode_field(signed), ..Default::default() };
            let response = stub.submit(request).await.map_err(convert_rpc_error)?;
            let receipt: OperationReceipt =
                decode_field("receipt", response.view().receipt.encoded)
                    .map_err(refuse_response)?;
            check_match(receipt.is_for(signed))?;
            self.verify_proof(|registry, cache| receipt.verify(registry, cache)).await?;
            Ok(receipt)
        };
        let build_reply = |receipt: &_| self.recording.build_withdrawal_reply(receipt);
        self.record_attempt(signed.operation.chain, Request::Withdraw(index), send, build_reply)
            .await
    }

    /// The status has a receipt.
    pub async fn submit_and_wait(&self, index: TransferIndex) -> Result<TransferStatus, ApiError> {
        let signed = &self.recording.get_table().build_signed_operation(index);
        let source = signed.operation.chain;
        let send = async |stub: Arc<Stub>| {
            let request = proto::Operation {
                encoded: encode_field(signed),
                wait_for_settlement: true,
                encoded_only: true,
                ..Default::default()
            };
            let response = stub.submit(request).await.map_err(convert_rpc_error)?;
            let status: TransferStatus =
                response.into_owned().try_into().map_err(refuse_response)?;
            check_match(status.get_receipt().is_some_and(|receipt| receipt.is_for(signed)))?;
            self.verify_status(&status, source).await.map(|()| status)
        };
        let build_reply = |status: &_| self.build_wait_reply(status);
        self.record_attempt(source, Request::Withdraw(index), send, build_reply).await
    }

    pub async fn wait_for_settlement(
        &self,
        index: TransferIndex,
    ) -> Result<TransferStatus, ApiError> {
        let query = self.recording.build_query(index);
        let send = async |stub: Arc<Stub>| {
            let request = proto::WaitForSettlementRequest {
                transfers: vec![query.into()],
                encoded_only: true,
                ..Default::default()
            };
            let response = stub.wait_for_settlement(request).await.map_err(convert_rpc_error)?;
            let mut results = response.into_owned().results;
            check_match(results.len() == 1)?;
            let proto::SettlementResult { status, error } = results.remove(0);
            error.into_option().map_or(Ok(()), |error| Err(ApiError::from(error)))?;
            let status =
                status.into_option().unwrap_or_default().try_into().map_err(refuse_response)?;
            self.verify_status(&status, query.source).await.map(|()| status)
        };
        let build_reply = |status: &_| self.build_wait_reply(status);
        self.record_attempt(query.source, Request::GetStatus(index), send, build_reply).await
    }

    /// `bundle` proves only `exit`.
    pub async fn claim(&self, bundle: &ClaimBundle, exit: &Exit) -> Result<ClaimReceipt, ApiError> {
        let send = async |stub: Arc<Stub>| {
            let request = proto::ClaimRequest { proof: encode_field(bundle), ..Default::default() };
            let mut results =
                stub.claim(request).await.map_err(convert_rpc_error)?.into_owned().results;
            check_match(results.len() == 1)?;
            let result = results.remove(0);
            result.error.into_option().map_or(Ok(()), |error| Err(ApiError::from(error)))?;
            self.decode_credit(&result.receipt.encoded, exit).await
        };
        let exits = vec![self.recording.get_table().match_exit(exit)];
        let build_reply =
            |credit: &_| Reply::Claimed(vec![Ok(self.recording.build_credit_receipt(credit))]);
        let request = Request::Claim { exits, is_valid: true };
        self.record_attempt(exit.destination, request, send, build_reply).await
    }

    pub async fn get_claim(&self, exit: &Exit) -> Result<Option<ClaimReceipt>, ApiError> {
        let Exit { source, position, destination, .. } = *exit;
        let send = async |stub: Arc<Stub>| {
            let request = proto::IsClaimedRequest {
                destination: Some(destination.0),
                source: Some(source.0),
                position: Some(position.0),
            };
            let response = stub.is_claimed(request).await.map_err(convert_rpc_error)?;
            match require_field("claimed", response.view().claimed).map_err(refuse_response)? {
                true => self.decode_credit(response.view().receipt.encoded, exit).await.map(Some),
                false => Ok(None),
            }
        };
        let build_reply = |credit: &Option<_>| {
            Reply::Claim(credit.as_ref().map(|credit| self.recording.build_credit_receipt(credit)))
        };
        let request = Request::GetClaim { source, position };
        self.record_attempt(destination, request, send, build_reply).await
    }

    pub async fn get_status(&self, index: TransferIndex) -> Result<TransferStatus, ApiError> {
        let query = self.recording.build_query(index);
        let send = async |stub: Arc<Stub>| {
            let response =
                stub.get_transfer_status(query.into()).await.map_err(convert_rpc_error)?;
            let status = response.into_owned().try_into().map_err(refuse_response)?;
            self.verify_status(&status, query.source).await.map(|()| status)
        };
        let build_reply = |status: &_| self.recording.build_status_reply(status);
        self.record_attempt(query.source, Request::GetStatus(index), send, build_reply).await
    }

    /// Records the answer that `read` returns, for the history's check.
    async fn record_read<F: Future<Output = Result<Reply, ApiError>>>(
        &self,
        account: AccountIndex,
        request: Request,
        read: impl FnOnce(Arc<Stub>, u32, String) -> F,
    ) -> Result<(), ApiError> {
        let table = self.recording.get_table();
        let chain = table.get_trace().accounts[account as usize].chain;
        let wallet = table.get_wallets().get_address(account).to_string();
        let send = |stub| read(stub, chain.0, wallet);
        self.record_attempt(chain, request, send, Reply::clone).await.map(drop)
    }

    pub async fn read_balances(&self, account: AccountIndex) -> Result<(), ApiError> {
        let parse_balances = |response: proto::GetBalancesResponse| {
            check_match(response.wallets.len() == 1)?;
            let balances = response.wallets[0].balances.iter().map(|balance| {
                Ok((parse_text("token", &balance.token)?, parse_amount("amount", &balance.amount)?))
            });
            let balances = vec![balances.collect::<Result<_, ApiError>>()?];
            let height = Height(require_field("height", response.height)?);
            Ok::<_, ApiError>(Reply::Balances { height, balances })
        };
        let read = async |stub: Arc<Stub>, chain, wallet| {
            let request = proto::GetBalancesRequest {
                chain: Some(chain),
                wallets: vec![wallet],
                ..Default::default()
            };
            let response = stub.get_balances(request).await.map_err(convert_rpc_error)?;
            parse_balances(response.into_owned()).map_err(refuse_response)
        };
        let request = Request::GetBalances { accounts: vec![account], is_final: false };
        self.record_read(account, request, read).await
    }

    /// Reads the first page, which has the newest entries.
    pub async fn read_history(&self, account: AccountIndex) -> Result<(), ApiError> {
        let read = async |stub: Arc<Stub>, chain, wallet| {
            let request =
                proto::ListHistoryRequest { chain: Some(chain), wallet, ..Default::default() };
            let page = stub.list_history(request).await.map_err(convert_rpc_error)?.into_owned();
            let items = page.entries.iter().map(|entry| self.match_entry(entry.try_into()?));
            let items = items.collect::<Result<_, _>>().map_err(refuse_response)?;
            Ok(Reply::History { items, has_next_page: !page.next_page_token.is_empty() })
        };
        self.record_read(account, Request::ListHistory(account), read).await
    }

    /// No client of the benchmark mints or pays within a chain.
    fn match_entry(&self, entry: HistoryEntry) -> Result<HistoryItem, ApiError> {
        let HistoryEntry { source, destination, sender, recipient, token, amount, .. } = entry;
        let (position, claim_mode) = require_field("position", entry.exit)?;
        check_match(matches!(entry.kind, EntryKind::Sent | EntryKind::Received))?;
        let HistoryEntry { transfer_id, reference, .. } = entry;
        let payment = Payment {
            sender,
            recipient,
            token,
            amount,
            transfer_id,
            claim_mode,
            reference,
            terms: PaymentTerms::Final,
        };
        let exit = Exit { source, position, range_start: Position(0), destination, payment };
        let transfer = match self.recording.get_table().match_exit(&exit) {
            ObservedExit::Matched { transfer, .. } => Some(transfer),
            ObservedExit::Unmatched { .. } => None,
        };
        let is_sent = entry.kind == EntryKind::Sent;
        Ok(HistoryItem { height: entry.height, is_sent, source, position, transfer })
    }
}
