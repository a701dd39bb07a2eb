//! A simulated client: calls the chains as a gateway does, and records every answer.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_messages::aggregator::{
    AggregatorReply, AggregatorRequest, AggregatorService, GetNetworkStatus, UpdateRegistry,
};
use buttonwood_messages::chain::{
    CALL_TIMEOUT, ChainReply, ChainRequest, ChainService, ClientId, ClientRequest, SubmitClaim,
    SubmitOperations,
};
use buttonwood_messages::{ApiError, Call as ServiceCall, ErrorCode};
use buttonwood_node::AggregatorClient;
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Address, ChainId, ClaimBundle, ClaimReceipt, GroupId, Operation, OperationReceipt,
    RegistryChange, RegistryUpdate, RegistryVersion, SignedOperation, TransferId,
};
use buttonwood_runtime::simulation::get_running_process;
use buttonwood_transport::testing::list_replicas;
use buttonwood_transport::{Endpoint, GroupClient, RpcClient, Service};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::history::{Call, CheckpointRead, History, get_operation_key};
use crate::network::Network;

const MIN_RETRY_DELAY_MS: u64 = 50;
const MAX_RETRY_DELAY_MS: u64 = 1_600;
const CLIENT_ID_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// Whichever replica leads, following redirects.
    Leader,
    Replica(u8),
}

#[derive(Clone)]
pub struct Client {
    pub endpoint: Endpoint,
    aggregator: AggregatorClient,
    aggregator_replicas: Arc<[RpcClient<AggregatorService>]>,
    pub(crate) network: Arc<Network>,
    history: Arc<Mutex<History>>,
    chains: Arc<[ChainConnections]>,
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
        Self { endpoint, aggregator, aggregator_replicas, network, history, chains }
    }

    /// Returns a seeded number below `bound`.
    pub(crate) fn draw_below(&self, bound: u64) -> u64 {
        self.endpoint.get_host().get_random_u64() % bound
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
        let operation = Operation { chain, transfer_id, valid_until_ms, action };
        operation.sign(self.network.id, &self.network.wallet_keys[wallet_index])
    }

    /// Calls once. A call without an answer is `Unavailable`, and is not recorded.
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
        let preceding_count = self.history.lock().calls.len();
        if let ChainRequest::SubmitOperations(call) = &request.request {
            for signed in &call.operations {
                let mut history = self.history.lock();
                let signings = history.signings.entry(get_operation_key(signed)).or_default();
                if signings.iter().all(|(other, _)| other != signed) {
                    signings.push((signed.clone(), preceding_count));
                }
            }
        }
        let connections = &self.chains[chain.0 as usize];
        let result = match target {
            Target::Leader => connections.group.call(&request, CALL_TIMEOUT).await,
            Target::Replica(index) => {
                connections.replicas[usize::from(index)].call(&request, CALL_TIMEOUT).await
            }
        };
        let result = result.map_err(|error| ApiError::new(ErrorCode::Unavailable, error))?;
        self.history.lock().calls.push(Call {
            chain,
            preceding_count,
            answered_at_ms: get_running_process().map_or(0, |process| process.elapsed_ms),
            request: request.request,
            result: result.clone(),
        });
        result
    }

    /// Calls the leader until the answer is not a retriable error.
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
        let mut delay_ms = MIN_RETRY_DELAY_MS;
        loop {
            let result = self.call_chain(chain, Target::Leader, call.clone()).await;
            if !result.as_ref().map_or_else(ApiError::is_retriable, is_incomplete) {
                return result;
            }
            sleep(Duration::from_millis(delay_ms + self.draw_below(delay_ms))).await;
            delay_ms = (2 * delay_ms).min(MAX_RETRY_DELAY_MS);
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
            sleep(Duration::from_millis(MIN_RETRY_DELAY_MS)).await;
        }
    }

    /// Signs `change` as the operator, and retries until the aggregator has applied it.
    pub async fn update_registry(&self, version: RegistryVersion, change: RegistryChange) {
        let update =
            RegistryUpdate::sign(version, change, self.network.id, &derive_key("operator", 0));
        self.call_aggregator(UpdateRegistry { update }).await;
    }

    /// Records the latest checkpoint of the aggregator replica at `index`, if it answers as leader.
    pub(crate) async fn read_checkpoint(&self, index: usize) {
        let preceding_count = self.history.lock().calls.len();
        let result =
            self.aggregator_replicas[index].call(&GetNetworkStatus.into(), CALL_TIMEOUT).await;
        if let Ok(Ok(AggregatorReply::GetNetworkStatus(status))) = result {
            let checkpoint = status.checkpoint.checkpoint;
            self.history.lock().checkpoints.push(CheckpointRead { preceding_count, checkpoint });
        }
    }
}

fn connect_replicas<S: Service>(endpoint: &Endpoint, group: GroupId) -> Arc<[RpcClient<S>]> {
    list_replicas(group).into_iter().map(|node| RpcClient::new(endpoint, node)).collect()
}

fn has_retriable_error<T>(results: &[Result<T, ApiError>]) -> bool {
    results.iter().any(|result| result.as_ref().is_err_and(ApiError::is_retriable))
}
