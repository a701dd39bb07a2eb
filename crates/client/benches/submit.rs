//! Measures the submit path of the SDK and the gateway, over loopback, with chains that cost nothing:
//! each returns a stored receipt after a fixed delay. `cargo bench -p buttonwood-client` runs it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use buttonwood_client::messages::chain::{ChainReply, ChainRequest, ClientRequest};
use buttonwood_client::messages::packed::PackedResults;
use buttonwood_client::protocol::testing::{TOKEN, TestNetwork, derive_key};
use buttonwood_client::protocol::*;
use buttonwood_client::{ApiError, Client, ClientSettings, ErrorCode, NetworkStatus};
use buttonwood_gateway::{Backend, GatewaySettings};
use buttonwood_runtime::Host;
use futures::future::BoxFuture;

/// The allocator of the load generator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CHAIN_COUNT: u32 = 300;
const EPOCH_EXITS: u8 = 64;
const CERTIFICATION_DELAY: Duration = Duration::from_millis(100);
const CLIENT_COUNT: usize = 4;
const OPERATIONS_PER_MILLISECOND: usize = 200;
const DURATION_MS: u32 = 5_000;

struct StoredReceipts {
    network: TestNetwork,
    registry: Arc<Registry>,
    /// By chain, and then by the first byte of the transfer id.
    receipts: Vec<Vec<OperationReceipt>>,
}

impl Backend for StoredReceipts {
    fn call_chain(
        &self,
        chain: ChainId,
        _: Option<u8>,
        call: ClientRequest,
    ) -> BoxFuture<'_, Result<ChainReply, ApiError>> {
        Box::pin(async move {
            let ChainRequest::SubmitPacked(call) = call.request else { unreachable!() };
            tokio::time::sleep(CERTIFICATION_DELAY).await;
            let receipts = &self.receipts[chain.0 as usize];
            let get_receipt = |signed: SignedOperation| {
                receipts[usize::from(signed.operation.transfer_id.0[0])].clone()
            };
            Ok(ChainReply::SubmitPacked(Vec::from_iter(call.parts.iter().map(|part| {
                PackedResults::from_results(part.decode_operations().map(|it| it.map(get_receipt)))
            }))))
        })
    }

    fn load_genesis(&self) -> BoxFuture<'_, Result<Arc<Genesis>, ApiError>> {
        Box::pin(async { Ok(Arc::new(self.network.genesis.clone())) })
    }

    fn get_registry(&self) -> Arc<Registry> {
        self.registry.clone()
    }

    fn fetch_registry(&self) -> BoxFuture<'_, Option<Arc<Registry>>> {
        Box::pin(async { None })
    }

    fn fetch_network_status(&self) -> BoxFuture<'_, Result<NetworkStatus, ApiError>> {
        Box::pin(async { Err(ApiError::new(ErrorCode::Unavailable, "there is no aggregator")) })
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        Vec::new()
    }

    fn get_public_address(&self, _: NodeId) -> Option<String> {
        None
    }
}

fn certify_operations() -> (StoredReceipts, Vec<SignedOperation>) {
    let mut network = TestNetwork::new(CHAIN_COUNT, Amount(1_000), Position(0));
    let (key, mut operations, mut epochs) = (derive_key("wallet", 0), Vec::new(), Vec::new());
    for chain in 0..CHAIN_COUNT {
        let output = Output {
            destination: ChainId((chain + 1) % CHAIN_COUNT),
            recipient: Address([2; 20]),
            token: TOKEN,
            amount: Amount(1),
            claim_mode: ClaimMode::Automatic,
            reference: None,
            terms: OutputTerms::Final,
        };
        let signed = Vec::from_iter((0..EPOCH_EXITS).map(|index| {
            let (chain, transfer_id) = (ChainId(chain), TransferId([index; 16]));
            let action = Action::Withdraw { outputs: vec![output] };
            let operation =
                Operation { chain, transfer_id, valid_until_ms: u64::MAX, action, guard: None };
            operation.sign(network.registry.get_network(), &key)
        }));
        let input =
            network.build_input(chain, Vec::new(), LedgerBatch::new(&signed, 0).withdrawals);
        epochs.push(network.execute_epoch(chain, input).unwrap().0);
        operations.extend(signed);
    }
    let inclusions = network.certify_headers(&Vec::from_iter(epochs.iter().map(|e| &e.header)));
    let receipts = epochs.iter().zip(inclusions).map(|(epoch, inclusion)| {
        let certificate = Arc::new(Certificate { header: epoch.header.clone(), inclusion });
        Vec::from_iter((0..).zip(&epoch.exits).map(|(index, exit)| {
            let (exits, proof) = (vec![*exit], epoch.exit_log.prove(&[index]).unwrap());
            let inclusion = OperationInclusion::Exits { exits, proof };
            OperationReceipt { certificate: certificate.clone(), inclusion }
        }))
    });
    let registry = Arc::new(network.registry.clone());
    (StoredReceipts { receipts: receipts.collect(), network, registry }, operations)
}

/// Returns each operation's latency from its scheduled time.
async fn drive_load(address: String, operations: Vec<SignedOperation>) -> Vec<Duration> {
    let client = Client::connect(&[&address], ClientSettings::default()).await.unwrap();
    let clients = Vec::from_iter((0..CLIENT_COUNT).map(|_| client.with_urls(&[&address]).unwrap()));
    let (started_at, mut tasks) = (Instant::now(), Vec::new());
    for tick in 0..DURATION_MS {
        let scheduled_at = started_at + Duration::from_millis(tick.into());
        tokio::time::sleep_until(scheduled_at.into()).await;
        for _ in 0..OPERATIONS_PER_MILLISECOND {
            let client = clients[tasks.len() % CLIENT_COUNT].clone();
            let signed = operations[rand::random_range(0..operations.len())].clone();
            tasks.push(tokio::spawn(async move {
                client.submit(signed).await.unwrap();
                scheduled_at.elapsed()
            }));
        }
    }
    let mut latencies = Vec::new();
    for task in tasks {
        latencies.push(task.await.unwrap());
    }
    latencies
}

/// Returns the CPU time of the threads called `name`, or zero without Linux's `/proc`.
fn read_cpu_time(name: &str) -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let times = threads.filter_map(|thread| {
        let read_file = |file| std::fs::read_to_string(thread.path().join(file)).ok();
        read_file("comm").filter(|comm| comm.trim() == name)?;
        read_file("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    });
    times.sum()
}

fn main() {
    let [gateway, sdk] = ["gateway", "sdk"].map(|name| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(4).thread_name(name).enable_all().build().unwrap()
    });
    let (backend, operations) = certify_operations();
    let listener = gateway.block_on(Host::real().listen("127.0.0.1:0")).unwrap();
    let address = listener.get_local_address().to_string();
    let settings = GatewaySettings::default();
    gateway.spawn(buttonwood_gateway::serve(listener, Arc::new(backend), settings));
    let mut latencies = sdk.block_on(sdk.spawn(drive_load(address, operations))).unwrap();
    latencies.sort_unstable();
    let count = latencies.len();
    let [p50, p99] = [50, 99].map(|rank| latencies[count * rank / 100] - CERTIFICATION_DELAY);
    let [gateway, sdk] = ["gateway", "sdk"].map(|name| read_cpu_time(name) / count as u32);
    println!("{count} operations; added latency: p50 {p50:.1?}, p99 {p99:.1?}");
    println!("CPU for each operation: gateway {gateway:.1?}, SDK {sdk:.1?}");
}
