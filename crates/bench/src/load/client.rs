//! [`RecordingClient`]: the SDK's calls, each of which leaves its attempts in the history.
//!
//! A call through the gateways retries until it has a final result, so its caller bounds it with a
//! timeout or cancels it. A call to a replica makes one attempt.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use buttonwood_client::{
    ApiError, Balances, Client, ClientSettings, OutputStatus, RetryPolicy, TransferQuery,
    TransferStatus, TransferStream,
};
use buttonwood_messages::aggregator::NetworkStatus;
use buttonwood_protocol::{
    Certificate, ChainId, ClaimBundle, ClaimReceipt, Exit, GroupId, Height, NetworkId, NodeId,
    OperationReceipt, Position, ReturnReceipt, TransferKind,
};
use foldhash::HashMap;
use parking_lot::Mutex;

use super::pending_call::PendingCall;
use super::{TransferTable, build_transfer_id};
use crate::history::{Call, Event, Failure, Receipt, Recorder, Reply, Request, Route};
use crate::trace::{AccountIndex, TransferIndex};

const RETRY_DEADLINE: Duration = Duration::from_secs(86_400);
/// Keeps the streams of one HTTP/2 connection below a server's usual limit.
const CREDIT_STREAMS_PER_CONNECTION: u32 = 64;
/// A large network has more replicas than a process has open files.
const MAX_REPLICA_CONNECTIONS: usize = 1_024;

pub struct RecordingClient {
    table: TransferTable,
    recorder: Arc<Recorder>,
    gateways: Gateways,
    /// Each prefers another gateway. A chain always uses the same one, so its operations batch.
    gateway_clients: Vec<Client>,
    stream_clients: Vec<Client>,
    /// Each replica's URL, and its client from the first call on.
    replicas: Mutex<HashMap<NodeId, (String, Option<Client>)>>,
    /// The replicas that have a client, oldest first.
    connected_replicas: Mutex<VecDeque<NodeId>>,
}

/// The URLs. The load is spread over the nearby gateways, and fails over to the distant ones.
struct Gateways {
    nearby: Vec<String>,
    distant: Vec<String>,
}

impl Gateways {
    fn open_connection(&self, client: &Client, index: usize) -> Client {
        let (last, first) = self.nearby.split_at(index % self.nearby.len());
        let urls = [first, last, &self.distant].concat();
        client.with_urls(&urls).expect("the client has connected with these URLs")
    }
}

impl RecordingClient {
    pub async fn connect(
        gateway_urls: &[String],
        replica_urls: Vec<(NodeId, String)>,
        network: NetworkId,
        table: TransferTable,
        recorder: Arc<Recorder>,
    ) -> anyhow::Result<Self> {
        let settings = ClientSettings { expected_network: Some(network), ..Default::default() };
        let client = Client::connect(gateway_urls, settings).await;
        let client =
            client.with_context(|| format!("cannot connect to gateways {gateway_urls:?}"))?;
        let client = client.with_retry_policy(RetryPolicy::from_deadline(RETRY_DEADLINE));
        let (nearby, distant) = client.partition_by_distance(gateway_urls).await?;
        anyhow::ensure!(!nearby.is_empty(), "none of gateways {distant:?} accepts a connection");
        let gateways = Gateways { nearby, distant };
        let open_connections = |count: usize| {
            (0..count).map(|index| gateways.open_connection(&client, index)).collect()
        };
        let stream_connection_count =
            table.get_trace().chain_count.div_ceil(CREDIT_STREAMS_PER_CONNECTION) as usize;
        Ok(Self {
            gateway_clients: open_connections(gateways.nearby.len()),
            stream_clients: open_connections(
                stream_connection_count.next_multiple_of(gateways.nearby.len()),
            ),
            gateways,
            replicas: Mutex::new(
                replica_urls.into_iter().map(|(node, url)| (node, (url, None))).collect(),
            ),
            connected_replicas: Mutex::default(),
            table,
            recorder,
        })
    }

    pub fn get_table(&self) -> &TransferTable {
        &self.table
    }

    pub fn get_recorder(&self) -> &Recorder {
        &self.recorder
    }

    /// Returns the SDK's client, for requests that no check needs, such as claim proofs.
    pub fn get_unrecorded_client(&self, chain: ChainId) -> &Client {
        &self.gateway_clients[chain.0 as usize % self.gateway_clients.len()]
    }

    fn get_replica_client(&self, chain: ChainId, index: u8) -> Result<Client, ApiError> {
        let node = NodeId::Replica { group: GroupId::Chain(chain), index };
        let mut replicas = self.replicas.lock();
        let Some((url, client)) = replicas.get_mut(&node) else {
            // The SDK refuses an empty list, which is the error for a replica that does not exist.
            return self.gateway_clients[0].with_urls(&[""; 0]);
        };
        if let Some(client) = client {
            return Ok(client.clone());
        }
        let new_client = self.gateway_clients[0].with_urls(&[url])?;
        let new_client = client.insert(new_client.with_retry_policy(RetryPolicy::none())).clone();
        let mut connected = self.connected_replicas.lock();
        connected.push_back(node);
        if connected.len() > MAX_REPLICA_CONNECTIONS {
            let oldest = connected.pop_front().and_then(|node| replicas.get_mut(&node));
            oldest.expect("no replica is removed").1 = None;
        }
        Ok(new_client)
    }

    /// Sends the later direct calls for the replica `node` to `url`.
    pub fn set_replica_url(&self, node: NodeId, url: String) {
        self.replicas.lock().insert(node, (url, None));
    }

    /// Returns a client that records each attempt that it is going to retry.
    pub(super) fn observe_retries(
        &self,
        client: &Client,
        chain: ChainId,
        request: Request,
    ) -> Client {
        let recorder = self.recorder.clone();
        client.with_observer(move |attempt| {
            if attempt.error.is_retriable() {
                recorder.record_event(&Event::Call(Call {
                    sent_us: recorder.convert_to_time_us(attempt.started_at),
                    received_us: recorder.get_time_us(),
                    route: Route::Gateways,
                    chain,
                    request: request.clone(),
                    result: Err(Failure::Error(attempt.error.code)),
                }));
            }
        })
    }

    fn select_client(&self, route: Route, chain: ChainId) -> Result<Client, ApiError> {
        match route {
            Route::Gateways => Ok(self.get_unrecorded_client(chain).clone()),
            Route::Replica(index) => self.get_replica_client(chain, index),
        }
    }

    async fn record_call<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        route: Route,
        chain: ChainId,
        request: Request,
        send: impl FnOnce(Client) -> F,
        build_reply: impl FnOnce(&T) -> Reply,
    ) -> Result<T, ApiError> {
        self.record_call_on(
            &self.select_client(route, chain)?,
            route,
            chain,
            request,
            send,
            build_reply,
        )
        .await
    }

    async fn record_call_on<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        client: &Client,
        route: Route,
        chain: ChainId,
        request: Request,
        send: impl FnOnce(Client) -> F,
        build_reply: impl FnOnce(&T) -> Reply,
    ) -> Result<T, ApiError> {
        let client = match route {
            Route::Gateways => self.observe_retries(client, chain, request.clone()),
            Route::Replica(_) => client.clone(),
        };
        let call = PendingCall::start(&*self.recorder, route, chain, request);
        let result = send(client).await;
        call.record_result(&result, build_reply);
        result
    }

    fn build_receipt(&self, certificate: &Certificate, exit: &Exit) -> Receipt {
        Receipt { header: (&certificate.header).into(), exit: self.table.match_exit(exit) }
    }

    pub(super) fn build_withdrawal_reply(&self, receipt: &OperationReceipt) -> Reply {
        let exit = receipt.get_exits().first().expect("the SDK matches a receipt with its request");
        Reply::Withdrawn(self.build_receipt(&receipt.certificate, exit))
    }

    pub(super) fn build_credit_receipt(&self, receipt: &ClaimReceipt) -> Receipt {
        self.build_receipt(&receipt.certificate, &receipt.exit)
    }

    fn record_return(&self, receipt: Option<&Arc<ReturnReceipt>>) {
        if let Some(receipt) = receipt {
            let receipt = self.build_receipt(&receipt.certificate, &receipt.exit);
            self.recorder.record_event(&Event::Returned { receipt, is_in_stream: false });
        }
    }

    /// Sends a transfer's withdrawal. Sending it again is a duplicate with the same transfer id.
    pub async fn withdraw(
        &self,
        route: Route,
        index: TransferIndex,
    ) -> Result<OperationReceipt, ApiError> {
        let transfer = self.table.get_transfer(index);
        let send = |client: Client| async move {
            client.submit(self.table.build_signed_operation(index)).await
        };
        let build_reply = |receipt: &_| self.build_withdrawal_reply(receipt);
        let result = self
            .record_call(route, transfer.source, Request::Withdraw(index), send, build_reply)
            .await;
        self.mark_answered(index, &result);
        result
    }

    pub(super) fn mark_answered<T>(&self, index: TransferIndex, result: &Result<T, ApiError>) {
        if !result.as_ref().is_err_and(ApiError::is_retriable) {
            let is_due = self.table.get_transfer(index).get_due_time_ms().is_some();
            self.table.mark_answered(index, result.is_ok() && is_due);
        }
    }

    /// Returns a client with a connection of its own, which prefers gateway `index` modulo their count.
    pub fn open_connection(&self, index: usize) -> Client {
        self.gateways.open_connection(&self.gateway_clients[0], index)
    }

    /// Returns the nearby ones first.
    pub(super) fn list_gateway_urls(&self) -> Vec<String> {
        [&self.gateways.nearby[..], &self.gateways.distant].concat()
    }

    /// Counts only the nearby ones.
    pub(super) fn get_gateway_count(&self) -> usize {
        self.gateways.nearby.len()
    }

    /// Sends a claim to `bundle.destination`. With `is_valid`, a final error is a violation.
    pub async fn claim(
        &self,
        route: Route,
        bundle: &ClaimBundle,
        is_valid: bool,
    ) -> Result<Vec<Result<ClaimReceipt, ApiError>>, ApiError> {
        let exits = bundle.iterate_exits().map(|exit| self.table.match_exit(&exit)).collect();
        let send = |client: Client| async move { client.claim(bundle).await };
        let build_reply = |results: &Vec<Result<ClaimReceipt, ApiError>>| {
            let results = results.iter().map(|result| match result {
                Ok(receipt) => Ok(self.build_credit_receipt(receipt)),
                Err(error) => {
                    self.record_return(error.return_receipt.as_ref());
                    Err(error.code)
                }
            });
            Reply::Claimed(results.collect())
        };
        self.record_call(
            route,
            bundle.destination,
            Request::Claim { exits, is_valid },
            send,
            build_reply,
        )
        .await
    }

    pub async fn get_claim(
        &self,
        route: Route,
        destination: ChainId,
        source: ChainId,
        position: Position,
    ) -> Result<Option<ClaimReceipt>, ApiError> {
        let send =
            |client: Client| async move { client.get_claim(destination, source, position).await };
        let build_reply = |receipt: &Option<ClaimReceipt>| {
            Reply::Claim(receipt.as_ref().map(|receipt| self.build_credit_receipt(receipt)))
        };
        self.record_call(
            route,
            destination,
            Request::GetClaim { source, position },
            send,
            build_reply,
        )
        .await
    }

    pub(super) fn build_query(&self, index: TransferIndex) -> TransferQuery {
        let transfer = self.table.get_transfer(index);
        TransferQuery {
            source: transfer.source,
            sender: self.table.get_wallets().get_address(transfer.sender),
            transfer_id: build_transfer_id(index),
            valid_until_ms: Some(self.table.get_valid_until_ms(index)),
        }
    }

    pub(super) fn build_status_reply(&self, status: &TransferStatus) -> Reply {
        let (mut exit, mut credit) = (None, None);
        if let TransferStatus::Certified { receipt, outputs } = status {
            exit = receipt
                .get_exits()
                .first()
                .map(|exit| self.build_receipt(&receipt.certificate, exit));
            self.record_return(outputs.first().and_then(OutputStatus::get_return));
            if let Some(OutputStatus::Settled(receipt)) = outputs.first() {
                credit = Some(self.build_credit_receipt(receipt));
            }
        }
        Reply::Status { stage: status.get_stage(), exit, credit }
    }

    pub async fn get_status(&self, index: TransferIndex) -> Result<TransferStatus, ApiError> {
        let (query, request) = (self.build_query(index), Request::GetStatus(index));
        let send = |client: Client| async move { client.get_transfer_status(query).await };
        let build_reply = |status: &_| self.build_status_reply(status);
        self.record_call(Route::Gateways, query.source, request, send, build_reply).await
    }

    pub async fn get_latest_certificate(
        &self,
        route: Route,
        chain: ChainId,
    ) -> Result<Arc<Certificate>, ApiError> {
        let send = |client: Client| async move { client.get_certificate(chain, None).await };
        let build_reply =
            |certificate: &Arc<Certificate>| Reply::Certificate((&certificate.header).into());
        self.record_call(route, chain, Request::GetLatestCertificate, send, build_reply).await
    }

    /// Records the header of `chain` in the network's status.
    pub(super) async fn read_network_status(&self, chain: ChainId) {
        let send = |client: Client| async move { client.get_network_status().await };
        let build_reply = |status: &NetworkStatus| {
            Reply::Certificate((&status.chains[chain.0 as usize].header).into())
        };
        let _ = self
            .record_call(Route::Gateways, chain, Request::GetNetworkStatus, send, build_reply)
            .await;
    }

    pub async fn get_balances(
        &self,
        route: Route,
        chain: ChainId,
        accounts: &[AccountIndex],
    ) -> Result<Balances, ApiError> {
        self.read_balances(&self.select_client(route, chain)?, route, chain, accounts, false).await
    }

    /// The answer goes into `balances.csv` and the check of each token's total.
    pub(super) async fn get_final_balances(
        &self,
        connection: &Client,
        chain: ChainId,
        accounts: &[AccountIndex],
    ) -> Result<Balances, ApiError> {
        self.read_balances(connection, Route::Gateways, chain, accounts, true).await
    }

    async fn read_balances(
        &self,
        client: &Client,
        route: Route,
        chain: ChainId,
        accounts: &[AccountIndex],
        is_final: bool,
    ) -> Result<Balances, ApiError> {
        let wallets = self.table.get_wallets();
        let addresses =
            Vec::from_iter(accounts.iter().map(|account| wallets.get_address(*account)));
        let send =
            |client: Client| async move { client.get_balances(chain, &addresses, None).await };
        let build_reply = |answer: &Balances| Reply::Balances {
            height: answer.height,
            balances: answer.wallets.clone(),
        };
        let request = Request::GetBalances { accounts: accounts.to_vec(), is_final };
        self.record_call_on(client, route, chain, request, send, build_reply).await
    }

    /// The stream's failed attempts are recorded. Its caller records the items.
    pub(super) fn subscribe_credits(&self, chain: ChainId) -> TransferStream {
        let client = &self.stream_clients[chain.0 as usize % self.stream_clients.len()];
        let client = self.observe_retries(client, chain, Request::SubscribeCredits);
        client.subscribe_transfers(chain, TransferKind::Credits, Height(1))
    }
}
