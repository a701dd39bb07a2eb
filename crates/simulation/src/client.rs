//! A simulated client: calls the gateways, or the chains as a gateway does, and records every answer.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_deployment::{Deployment, Operator};
use buttonwood_messages::aggregator::{
    AggregatorReply, AggregatorRequest, AggregatorService, GetNetworkStatus, UpdateRegistry,
};
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainReply, ChainRequest, ChainService, ClientId, ClientRequest, SubmitClaim,
    SubmitOperations,
};
use buttonwood_messages::recovery::AcceptLoss;
use buttonwood_messages::{ApiError, Call as ServiceCall, ErrorCode};
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Address, ChainId, ClaimBundle, ClaimReceipt, GroupId, NetworkId, Operation,
    OperationReceipt, PublicKey, RegistryChange, RegistryUpdate, RegistryVersion, SignedNodeRecord,
    SignedOperation, TransferId,
};
use buttonwood_runtime::Backoff;
use buttonwood_transport::testing::list_replicas;
use buttonwood_transport::{Endpoint, GroupClient, RpcClient, Service};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::history::History;
use crate::network::Network;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(1_600);
const CLIENT_ID_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// Whichever replica leads, following redirects.
    Leader,
    Replica(u8),
    /// The public API of a random gateway.
    Gateway,
    /// The same, with a timeout. A single operation, or a read of one, also waits for its settlement.
    WaitingGateway {
        timeout_ms: u32,
    },
}

#[derive(Clone)]
pub struct Client {
    pub endpoint: Endpoint,
    aggregator: AggregatorClient,
    aggregator_replicas: Arc<[RpcClient<AggregatorService>]>,
    pub(crate) network: Arc<Network>,
    pub(crate) history: Arc<Mutex<History>>,
    chains: Arc<[ChainConnections]>,
    /// Where calls that are retried go.
    retry_target: Target,
    pub(crate) forwarded_address: Option<&'static str>,
}

struct ChainConnections {
    group: GroupClient<ChainService>,
    replicas: Arc<[RpcClient<ChainService>]>,
}

impl Client {
    pub(crate) fn new(
        endpoint: Endpoint,
        network: Arc<Network>,
        history: Arc<Mutex<History>>,
    ) -> Self {
        let chains = network.list_chains().map(GroupId::Chain).map(|group| ChainConnections {
            group: GroupClient::new(&endpoint, group),
            replicas: connect_replicas(&endpoint, group),
        });
        let (chains, aggregator) = (chains.collect(), AggregatorClient::new(&endpoint));
        let aggregator_replicas = connect_replicas(&endpoint, GroupId::Aggregator);
        Self {
            endpoint,
            aggregator,
            aggregator_replicas,
            network,
            history,
            chains,
            retry_target: Target::Leader,
            forwarded_address: None,
        }
    }

    /// Returns a client that sends the calls that it retries to `target`.
    pub fn with_retry_target(&self, target: Target) -> Self {
        Self { retry_target: target, ..self.clone() }
    }

    /// Returns a client whose calls count as one client's at a gateway. Otherwise each connection is a
    /// client. It requires `Configuration::has_trusted_proxy`.
    pub fn with_forwarded_address(&self, address: &'static str) -> Self {
        Self { forwarded_address: Some(address), ..self.clone() }
    }

    /// Gives the operator's client the records and the credential that its commands have written.
    pub(crate) fn reload_operator_files(&mut self) {
        let deployment = self.network.files.open_deployment();
        let directory = self.endpoint.get_directory();
        let is_known =
            |signed: SignedNodeRecord| directory.get_record(signed.record.node) == Some(signed);
        if !deployment.list_records().into_iter().all(is_known) {
            let endpoint = create_operator_endpoint(&deployment);
            *self = Self::new(endpoint, self.network.clone(), self.history.clone());
        }
    }

    /// Returns a seeded number below `bound`.
    pub(crate) fn draw_below(&self, bound: u64) -> u64 {
        self.endpoint.get_host().get_random_u64() % bound
    }

    pub fn get_network_id(&self) -> NetworkId {
        self.network.id
    }

    pub fn get_wallet(&self, index: usize) -> Address {
        self.network.wallets[index]
    }

    /// Signs `action` for the wallet at `wallet_index`, with a new transfer id.
    pub fn sign_action(
        &self,
        chain: ChainId,
        wallet_index: usize,
        valid_until_ms: u64,
        action: Action,
    ) -> SignedOperation {
        let seed = self.endpoint.get_host().get_random_seed();
        let transfer_id = TransferId(std::array::from_fn(|index| seed[index]));
        let operation = Operation { chain, transfer_id, valid_until_ms, action, guard: None };
        self.network.wallet_keys[wallet_index].sign_operation(self.network.id, operation)
    }

    /// Calls once. A call without an answer is `Unavailable`.
    pub async fn call_chain<C: ServiceCall<ChainRequest, ChainReply>>(
        &self,
        chain: ChainId,
        target: Target,
        call: C,
    ) -> Result<C::Output, ApiError> {
        let reply = self.send_request(chain, target, call.into()).await?;
        Ok(C::extract_output(reply).expect("the reply matches the request"))
    }

    pub(crate) async fn send_request(
        &self,
        chain: ChainId,
        target: Target,
        request: ChainRequest,
    ) -> Result<ChainReply, ApiError> {
        let request = ClientRequest { client: ClientId(self.draw_below(CLIENT_ID_COUNT)), request };
        let start = self.history.lock().start_call();
        let connections = &self.chains[chain.0 as usize];
        let mut implied_calls = Vec::new();
        let result = match target {
            Target::Leader => connections.group.call(&request, CALL_TIMEOUT).await,
            Target::Replica(index) => {
                connections.replicas[usize::from(index)].call(&request, CALL_TIMEOUT).await
            }
            Target::Gateway => {
                Ok(self.call_gateway(chain, &request.request, None, &mut implied_calls).await)
            }
            Target::WaitingGateway { timeout_ms } => {
                let (request, timeout_ms) = (&request.request, Some(timeout_ms));
                Ok(self.call_gateway(chain, request, timeout_ms, &mut implied_calls).await)
            }
        };
        let result =
            result.unwrap_or_else(|error| Err(ApiError::new(ErrorCode::Unavailable, error)));
        let mut history = self.history.lock();
        history.record_call(start, chain, request.request, result.clone());
        for (chain, request, reply) in implied_calls {
            history.record_call(start, chain, request, Ok(reply));
        }
        result
    }

    /// Calls until the answer is not a retriable error.
    pub async fn retry_call<C: ServiceCall<ChainRequest, ChainReply> + Clone>(
        &self,
        chain: ChainId,
        call: C,
    ) -> Result<C::Output, ApiError> {
        self.retry_batch(chain, call, |_| false).await
    }

    async fn retry_batch<C: ServiceCall<ChainRequest, ChainReply> + Clone>(
        &self,
        chain: ChainId,
        call: C,
        is_incomplete: fn(&C::Output) -> bool,
    ) -> Result<C::Output, ApiError> {
        let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        loop {
            let result = self.call_chain(chain, self.retry_target, call.clone()).await;
            if !result.as_ref().map_or_else(ApiError::is_retriable, is_incomplete) {
                return result;
            }
            let delay_ms = backoff.take_delay().as_millis() as u64;
            sleep(Duration::from_millis(delay_ms + self.draw_below(delay_ms))).await;
        }
    }

    /// Retries until each of `operations`, which are for one chain, has a final answer.
    pub async fn submit_operations(
        &self,
        operations: Vec<SignedOperation>,
    ) -> Vec<OperationReceipt> {
        let (chain, call) = (operations[0].operation.chain, SubmitOperations { operations });
        let results = self.retry_batch(chain, call, |results| has_retriable_error(results)).await;
        results.into_iter().flatten().flatten().collect()
    }

    /// Retries until each exit of `bundle` has a final answer.
    pub async fn submit_claim(&self, bundle: ClaimBundle) -> Vec<ClaimReceipt> {
        let (chain, call) = (bundle.destination, SubmitClaim { bundle });
        let results = self.retry_batch(chain, call, |results| has_retriable_error(results)).await;
        results.into_iter().flatten().flatten().collect()
    }

    /// Calls the aggregator until it succeeds.
    pub async fn call_aggregator<C: ServiceCall<AggregatorRequest, AggregatorReply> + Clone>(
        &self,
        call: C,
    ) -> C::Output {
        loop {
            if let Ok(output) = self.aggregator.call(call.clone()).await {
                return output;
            }
            sleep(MIN_RETRY_DELAY).await;
        }
    }

    /// Signs `change` as the operator, and retries until the aggregator has applied it.
    pub async fn update_registry(&self, version: RegistryVersion, change: RegistryChange) {
        let update = self.sign_update(version, change);
        self.call_aggregator(UpdateRegistry { update }).await;
    }

    /// Accepts a restored aggregator's loss, as the registry's first change, and installs `key`.
    pub async fn accept_loss(&self, key: PublicKey) {
        let change = RegistryChange::RotateAggregatorKey { key };
        let update = self.sign_update(RegistryVersion(1), change);
        self.call_aggregator(AcceptLoss { update }).await;
    }

    pub fn sign_update(&self, version: RegistryVersion, change: RegistryChange) -> RegistryUpdate {
        RegistryUpdate::sign(version, change, self.network.id, &derive_key("operator", 0))
    }

    /// Records the network's status, if `target` answers. A replica answers only as leader.
    pub(crate) async fn read_checkpoint(&self, target: Target) {
        let start = self.history.lock().start_call();
        let status = match target {
            Target::Leader => self.aggregator.call(GetNetworkStatus).await.ok(),
            Target::Replica(index) => {
                let replica = &self.aggregator_replicas[usize::from(index)];
                let reply = replica.call(&GetNetworkStatus.into(), CALL_TIMEOUT).await;
                reply.ok().and_then(Result::ok).and_then(GetNetworkStatus::extract_output)
            }
            Target::Gateway | Target::WaitingGateway { .. } => {
                self.fetch_public_network_status().await.ok()
            }
        };
        if let Some(status) = status {
            self.history.lock().record_network_status(start, &status);
        }
    }
}

pub(crate) fn create_operator_endpoint(deployment: &Deployment) -> Endpoint {
    Operator::new(deployment).expect("the operator's files are valid").get_endpoint().clone()
}

fn connect_replicas<S: Service>(endpoint: &Endpoint, group: GroupId) -> Arc<[RpcClient<S>]> {
    list_replicas(group).into_iter().map(|node| RpcClient::new(endpoint, node)).collect()
}

fn has_retriable_error<T>(results: &[Result<T, ApiError>]) -> bool {
    results.iter().any(|result| result.as_ref().is_err_and(ApiError::is_retriable))
}
