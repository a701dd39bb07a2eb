//! Gateways on loopback ports over shared mock chains, with faults that a test sets.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use buttonwood_client::messages::aggregator::ChainStatus;
use buttonwood_client::messages::chain::{
    ChainReply, ChainRequest, ClientRequest, SubmitOperations,
};
use buttonwood_client::messages::packed::{PackedResults, SubmitPacked};
use buttonwood_client::messages::signed_answers::ConfirmedOutcome;
use buttonwood_client::protocol::testing::{TOKEN, derive_key};
use buttonwood_client::protocol::*;
use buttonwood_client::*;
use buttonwood_gateway::{Backend, GatewaySettings};
use buttonwood_messages::credit_waits::WaitMode;
use buttonwood_runtime::Host;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use tokio::task::JoinHandle;

use crate::mock_chains::MockChains;

pub type Reply = Result<ChainReply, ApiError>;
type SignedRewrite = Box<dyn FnMut(Reply) -> Reply + Send>;
pub type PackedRewrite = fn(&mut Vec<PackedResults>);
type Rewrite = Box<dyn FnMut(ChainId, Reply) -> Reply + Send>;

#[derive(Default)]
pub struct ServerState {
    /// Changes a reply after its call has taken effect.
    pub rewrite: Option<Rewrite>,
    /// Changes the results of operations after `rewrite`, in the form in which a gateway gets them.
    pub packed_rewrite: Option<PackedRewrite>,
    /// Changes a signed answer, as a gateway could.
    pub signed_rewrite: Option<SignedRewrite>,
    /// Answer the next waits for credits at once.
    pub wait_replies: VecDeque<Reply>,
    /// Calls to these chains never return.
    pub stalled_chains: BTreeSet<ChainId>,
    /// Makes a stalled chain show that it reads its calls. `requests` then omits those probes.
    pub answers_probes: bool,
    /// Until the next fetch, the server knows this registry instead of the latest.
    pub stale_registry: Option<Arc<Registry>>,
    pub is_aggregator_down: bool,
    /// Otherwise a poll waits for its first epoch.
    pub sends_heartbeats: bool,
    pub registry_fetch_count: usize,
    pub registry_fetch_delay: Duration,
    pub public_addresses: BTreeMap<NodeId, String>,
    pub requests: Vec<ChainRequest>,
}

struct MockBackend {
    genesis: Genesis,
    chains: Arc<Mutex<MockChains>>,
    state: Mutex<ServerState>,
}

impl MockBackend {
    /// Makes the unsigned form of `call`, which tests see and rewrite, and signs its answer.
    async fn sign_answer(&self, chain: ChainId, call: ClientRequest) -> Reply {
        let (signer, key) =
            ((self.genesis.compute_network_id(), chain), derive_key("chain", chain.0));
        let request = match &call.request {
            ChainRequest::ConfirmOperation(call) => {
                let operation = buttonwood_client::protocol::decode(&call.encoded).unwrap();
                SubmitOperations { operations: vec![operation] }.into()
            }
            ChainRequest::GetSignedBalances(call) => call.request.clone().into(),
            request => panic!("{request:?} has no signed answer"),
        };
        let is_submission = matches!(request, ChainRequest::SubmitOperations(_));
        let unsigned_call = ClientRequest { client: call.client, request };
        let reply = match self.call_chain(chain, None, unsigned_call).await {
            // As for a gateway, the error of the call is that of its only operation.
            Err(error) if is_submission => ChainReply::SubmitOperations(vec![Err(error)]),
            reply => reply?,
        };
        Ok(match (call.request, reply) {
            (ChainRequest::ConfirmOperation(call), ChainReply::SubmitOperations(mut results)) => {
                ChainReply::ConfirmOperation(match results.remove(0) {
                    Ok(receipt) => ConfirmedOutcome::Executed(receipt),
                    Err(error) if error.is_retriable() => return Err(error),
                    Err(error) => {
                        let signature =
                            call.build_answer(&error).sign(signer, call.nonce, [0; 32], &key);
                        ConfirmedOutcome::Refused(error, signature)
                    }
                })
            }
            (ChainRequest::GetSignedBalances(call), ChainReply::GetBalances(balances)) => {
                let signature =
                    call.build_answer(&balances).sign(signer, call.nonce, [0; 32], &key);
                ChainReply::GetSignedBalances((balances, signature))
            }
            (_, reply) => reply,
        })
    }
}

impl Backend for MockBackend {
    fn call_chain(
        &self,
        chain: ChainId,
        _: Option<u8>,
        call: ClientRequest,
    ) -> BoxFuture<'_, Reply> {
        if let ChainRequest::SubmitPacked(SubmitPacked { parts }) = call.request {
            // Tests see and rewrite the decoded form.
            let operations =
                parts.iter().flat_map(|part| part.decode_operations().flatten()).collect();
            let call = ClientRequest {
                client: call.client,
                request: SubmitOperations { operations }.into(),
            };
            return Box::pin(self.call_chain(chain, None, call).map_ok(move |reply| {
                let ChainReply::SubmitOperations(results) = reply else { return reply };
                let mut results = results.into_iter();
                let mut parts = Vec::from_iter(parts.iter().map(|part| {
                    let get_result = |decoded: Result<_, _>| {
                        decoded.map_or_else(|error| Some(Err(error)), |_| results.next())
                    };
                    PackedResults::from_results(part.decode_operations().map_while(get_result))
                }));
                self.state.lock().unwrap().packed_rewrite.inspect(|rewrite| rewrite(&mut parts));
                ChainReply::SubmitPacked(parts)
            }));
        }
        if let ChainRequest::ConfirmOperation(_) | ChainRequest::GetSignedBalances(_) = call.request
        {
            return Box::pin(async move {
                let reply = self.sign_answer(chain, call).await;
                match &mut self.state.lock().unwrap().signed_rewrite {
                    Some(rewrite) => rewrite(reply),
                    None => reply,
                }
            });
        }
        if let ChainRequest::ContinueTransfers(poll) = call.request {
            let call = ClientRequest { client: call.client, request: poll.0.into() };
            return Box::pin(self.call_chain(chain, None, call).map_ok(|reply| match reply {
                ChainReply::ReadTransfers(epochs) => ChainReply::ContinueTransfers(epochs),
                reply => reply,
            }));
        }
        Box::pin(async move {
            if let ChainRequest::GetStartVersion(_) = call.request
                && self.state.lock().unwrap().answers_probes
            {
                return self.chains.lock().unwrap().answer_call(chain, call.request);
            }
            self.state.lock().unwrap().requests.push(call.request.clone());
            if self.state.lock().unwrap().stalled_chains.contains(&chain) {
                std::future::pending::<()>().await;
            }
            while let ChainRequest::WaitForCredits(wait) = &call.request {
                if let Some(reply) = self.state.lock().unwrap().wait_replies.pop_front() {
                    return reply;
                }
                if wait.mode == WaitMode::LinearizableRead
                    || !self.chains.lock().unwrap().list_credits(&wait.exits).is_empty()
                {
                    break;
                }
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
            while let ChainRequest::ReadTransfers(poll) = &call.request
                && poll.from_height > self.chains.lock().unwrap().get_height(chain)
            {
                tokio::time::sleep(Duration::from_millis(2)).await;
                if self.state.lock().unwrap().sends_heartbeats {
                    break;
                }
            }
            let reply = self.chains.lock().unwrap().answer_call(chain, call.request);
            match &mut self.state.lock().unwrap().rewrite {
                Some(rewrite) => rewrite(chain, reply),
                None => reply,
            }
        })
    }

    fn load_genesis(&self) -> BoxFuture<'_, Result<Arc<Genesis>, ApiError>> {
        Box::pin(async { Ok(Arc::new(self.genesis.clone())) })
    }

    fn get_registry(&self) -> Arc<Registry> {
        let stale = self.state.lock().unwrap().stale_registry.clone();
        stale.unwrap_or_else(|| Arc::new(self.chains.lock().unwrap().network.registry.clone()))
    }

    fn fetch_registry(&self) -> BoxFuture<'_, Option<Arc<Registry>>> {
        Box::pin(async {
            self.state.lock().unwrap().registry_fetch_count += 1;
            let delay = self.state.lock().unwrap().registry_fetch_delay;
            tokio::time::sleep(delay).await;
            let is_reachable = !self.state.lock().unwrap().is_aggregator_down;
            is_reachable.then(|| {
                self.state.lock().unwrap().stale_registry = None;
                self.get_registry()
            })
        })
    }

    fn fetch_network_status(&self) -> BoxFuture<'_, Result<NetworkStatus, ApiError>> {
        Box::pin(async {
            if self.state.lock().unwrap().is_aggregator_down {
                return Err(ApiError::new(ErrorCode::Unavailable, "the aggregator is down"));
            }
            let network = &self.chains.lock().unwrap().network;
            let checkpoint = *network.checkpoints.last().unwrap();
            let chains = network.states.iter().map(|state| ChainStatus {
                header: state.get_header().clone(),
                certified_at_ms: checkpoint.time_ms,
                is_active: true,
                is_over_quota: false,
                last_over_quota_at_ms: None,
                quota: Default::default(),
                available_exits: 0,
                total: Default::default(),
                recent: Default::default(),
                refusal: None,
                equivocation: None,
            });
            let checkpoint =
                checkpoint.sign(network.registry.get_network(), &network.aggregator_key);
            Ok(NetworkStatus { checkpoint, chains: chains.collect(), problems: Vec::new() })
        })
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        self.state.lock().unwrap().public_addresses.keys().copied().collect()
    }

    fn get_public_address(&self, node: NodeId) -> Option<String> {
        self.state.lock().unwrap().public_addresses.get(&node).cloned()
    }
}

/// Stops, and closes its connections, when it is dropped.
pub struct MockServer {
    pub address: String,
    backend: Arc<MockBackend>,
    task: JoinHandle<()>,
}

impl MockServer {
    /// Starts a server for a new network of three chains.
    pub async fn start() -> Self {
        Self::start_with_version(ProtocolVersion::V1).await
    }

    pub async fn start_with_version(version: ProtocolVersion) -> Self {
        let chains = Arc::new(Mutex::new(MockChains::new(3, version)));
        Self::start_with(chains, GatewaySettings::default()).await
    }

    /// Starts another server for the same network.
    pub async fn start_peer(&self, settings: GatewaySettings) -> Self {
        Self::start_with(self.backend.chains.clone(), settings).await
    }

    async fn start_with(chains: Arc<Mutex<MockChains>>, settings: GatewaySettings) -> Self {
        let genesis = chains.lock().unwrap().network.genesis.clone();
        let backend = Arc::new(MockBackend { genesis, chains, state: Mutex::default() });
        let listener = Host::real().listen("127.0.0.1:0").await.unwrap();
        let address = listener.get_local_address().to_string();
        let task = tokio::spawn(buttonwood_gateway::serve(listener, backend.clone(), settings));
        Self { address, backend, task }
    }

    pub async fn connect(&self) -> Client {
        Client::connect(&[&self.address], ClientSettings::default()).await.unwrap()
    }

    pub fn lock_chains(&self) -> MutexGuard<'_, MockChains> {
        self.backend.chains.lock().unwrap()
    }

    pub fn lock_state(&self) -> MutexGuard<'_, ServerState> {
        self.backend.state.lock().unwrap()
    }

    pub fn rewrite_replies(&self, rewrite: impl FnMut(ChainId, Reply) -> Reply + Send + 'static) {
        self.lock_state().rewrite = Some(Box::new(rewrite));
    }

    /// Fails the next calls with `codes`, and then answers as usual. A final code fails two calls,
    /// because a chain repeats it when the client asks for its signature.
    pub fn refuse_next_submissions(&self, codes: &[ErrorCode]) {
        let errors = codes.iter().map(|&code| ApiError::new(code, "injected"));
        let mut errors = VecDeque::from_iter(
            errors.flat_map(|error| vec![error.clone(); if error.is_retriable() { 1 } else { 2 }]),
        );
        self.rewrite_replies(move |_, reply| errors.pop_front().map_or(reply, Err));
    }

    pub fn rewrite_next_reply(&self, rewrite: impl FnOnce(Reply) -> Reply + Send + 'static) {
        let mut rewrite = Some(rewrite);
        self.rewrite_replies(move |_, reply| match rewrite.take() {
            Some(rewrite) => rewrite(reply),
            None => reply,
        });
    }

    pub async fn wait_for_requests(&self, count: usize) {
        while self.lock_state().requests.len() < count {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }
}

impl Drop for MockServer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub fn get_wallet() -> Wallet {
    Wallet::new(derive_key("wallet", 0))
}

pub fn build_output(destination: u32, amount: u128) -> Output {
    Output {
        destination: ChainId(destination),
        recipient: Address([2; 20]),
        token: TOKEN,
        amount: Amount(amount),
        claim_mode: ClaimMode::Manual,
        reference: None,
        terms: OutputTerms::Final,
    }
}

pub async fn sign_withdrawal(client: &Client, source: u32, outputs: &[Output]) -> SignedOperation {
    let action = Action::Withdraw { outputs: outputs.to_vec() };
    get_wallet().sign_action(client, ChainId(source), generate_transfer_id(), action).await.unwrap()
}

/// Returns a client whose failed attempts' codes are appended to the list.
pub fn observe_codes(client: &Client) -> (Client, Arc<Mutex<Vec<ErrorCode>>>) {
    let codes = Arc::new(Mutex::new(Vec::new()));
    let observed = codes.clone();
    (client.with_observer(move |attempt| observed.lock().unwrap().push(attempt.error.code)), codes)
}

pub fn refuse_call(code: ErrorCode) -> Reply {
    Err(ApiError::new(code, "injected"))
}

pub async fn withdraw_once(client: &Client, source: u32) -> Result<OperationReceipt, ApiError> {
    client
        .withdraw(&get_wallet(), ChainId(source), generate_transfer_id(), vec![build_output(2, 5)])
        .await
}
