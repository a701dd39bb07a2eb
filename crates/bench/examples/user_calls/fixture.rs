//! A three-chain cluster whose chain 0 has a history of transfers to the other two.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use buttonwood_client::{Client, ClientSettings, Wallet, generate_transfer_id};
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, LocalCluster, LoopbackPorts, NetworkSpec, ObjectStoreSpec,
    PortRange, generate_network,
};
use buttonwood_protocol::{
    Action, Address, Allocation, Amount, ChainId, ClaimMode, GroupId, Operation, OperationReceipt,
    Output, SignedOperation, TokenId, list_replicas,
};
use buttonwood_replication::{get_replica_status, measure_stored_bytes};
use futures::{StreamExt, TryStreamExt};
use rayon::prelude::*;
use tempfile::TempDir;

pub const SOURCE: ChainId = ChainId(0);
pub const TOKEN: TokenId = TokenId { issuer: SOURCE, index: 0 };
const SENDER_COUNT: usize = 1_000;
const RECIPIENT_COUNT: u32 = 50_000;
const MAX_IN_FLIGHT: usize = 20_000;
/// The most transfers that are kept, evenly spaced, as the arguments of calls.
const MAX_SAMPLES: usize = 200;
/// The share of transfers that stay unclaimed.
const MANUAL_PROBABILITY: f64 = 0.1;
const OFFLOAD_DELAY_MS: u32 = 2_000;
/// A chain keeps its last 128 epochs, and their blocks, on its replicas.
const AGING_EPOCH_COUNT: usize = 140;

pub struct Sample {
    pub signed: SignedOperation,
    pub receipt: OperationReceipt,
}

pub struct Fixture {
    pub cluster: LocalCluster,
    pub client: Client,
    /// In random order.
    pub samples: Vec<Sample>,
    pub transfer_count: usize,
    skipped_rows: Vec<String>,
    /// Last, so that it is removed after the nodes are gone.
    pub directory: TempDir,
}

fn build_output() -> Output {
    let mut recipient = Address([1; 20]);
    recipient.0[..4].copy_from_slice(&rand::random_range(0..RECIPIENT_COUNT).to_le_bytes());
    let is_manual = rand::random_bool(MANUAL_PROBABILITY);
    Output {
        destination: ChainId(1 + u32::from(recipient.0[0] % 2)),
        recipient,
        token: TOKEN,
        amount: Amount(1),
        claim_mode: if is_manual { ClaimMode::Manual } else { ClaimMode::Automatic },
    }
}

impl Fixture {
    pub async fn start(
        executable: PathBuf,
        transfer_count: usize,
        skipped_rows: Vec<String>,
        object_store: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        let senders = Vec::from_iter((0..SENDER_COUNT).map(|_| Wallet::generate()));
        let aging_wallet = Wallet::generate();
        let mut chains = vec![ChainSpec::new(senders[0].get_address(), Vec::new()); 3];
        let amount = Amount((transfer_count + AGING_EPOCH_COUNT) as u128);
        let allocate =
            |wallet: &Wallet| Allocation { wallet: wallet.get_address(), token: TOKEN, amount };
        chains[0].allocations.extend(senders.iter().chain([&aging_wallet]).map(allocate));
        chains[0].quota.exits_per_second = 1_000_000;
        let (directory, mut ports) =
            (tempfile::tempdir()?, LoopbackPorts::new(PortRange::Temporary));
        let mut spec = NetworkSpec::new(chains);
        spec.object_store =
            object_store.as_ref().map(|path| ObjectStoreSpec::read(path, 3)).transpose()?;
        spec.settings.chain.replication.offload_delay_ms = OFFLOAD_DELAY_MS;
        let deployment =
            generate_network(directory.path(), spec, |node| ports.allocate_node_addresses(node))?;
        let urls = deployment.list_gateway_urls();
        let cluster =
            LocalCluster::start(deployment, ports, ClusterOptions::new(executable)).await?;
        let client = Client::connect(&urls, ClientSettings::default()).await?;
        let mut fixture =
            Self { cluster, client, samples: Vec::new(), transfer_count, skipped_rows, directory };
        fixture.send_transfers(&senders).await?;
        if object_store.is_some() {
            fixture.offload_history(&aging_wallet).await?;
        }
        Ok(fixture)
    }

    /// Adds epochs without exits until the transfers' epochs are old, and flushes once they have moved.
    async fn offload_history(&self, wallet: &Wallet) -> anyhow::Result<()> {
        let (client, operator) = (&self.client, self.cluster.get_operator().get_endpoint());
        for _ in 0..AGING_EPOCH_COUNT {
            let action =
                Action::Transfer { recipient: Address([2; 20]), token: TOKEN, amount: Amount(1) };
            client
                .submit(wallet.sign_action(client, SOURCE, generate_transfer_id(), action).await?)
                .await?;
        }
        tokio::time::sleep(3 * Duration::from_millis(OFFLOAD_DELAY_MS.into())).await;
        for replica in list_replicas(GroupId::Chain(SOURCE)) {
            let local_bytes = measure_stored_bytes(operator, replica).await?;
            let cold_bytes = get_replica_status(operator, replica).await?.cold.totals.byte_count;
            println!(
                "{replica}: {} MB in the object store, {} MB local",
                cold_bytes / 1_000_000,
                local_bytes / 1_000_000
            );
        }
        Ok(())
    }

    async fn send_transfers(&mut self, senders: &[Wallet]) -> anyhow::Result<()> {
        let (client, started_at) = (&self.client, Instant::now());
        let valid_until_ms = client.compute_valid_until_ms(Duration::from_secs(86_400)).await?;
        let sign_transfer = |index: usize| {
            let action = Action::Withdraw { outputs: vec![build_output()] };
            let transfer_id = generate_transfer_id();
            let operation = Operation { chain: SOURCE, transfer_id, valid_until_ms, action };
            (
                index,
                senders[index % SENDER_COUNT].sign_operation(client.get_network_id(), operation),
            )
        };
        let count = self.transfer_count;
        let operations = (0..count).step_by(MAX_IN_FLIGHT).flat_map(|start| {
            let indexes = start..count.min(start + MAX_IN_FLIGHT);
            indexes.into_par_iter().map(sign_transfer).collect::<Vec<_>>()
        });
        let submissions = futures::stream::iter(operations).map(|(index, signed)| async move {
            let receipt = client.submit(signed.clone()).await?;
            let is_sample = index.is_multiple_of(count.div_ceil(MAX_SAMPLES));
            anyhow::Ok(is_sample.then_some(Sample { signed, receipt }))
        });
        let samples = submissions.buffer_unordered(MAX_IN_FLIGHT);
        self.samples = samples.try_filter_map(async |sample| Ok(sample)).try_collect().await?;
        for Sample { receipt, .. } in &self.samples {
            if receipt.get_exits()[0].payment.claim_mode == ClaimMode::Automatic {
                client.wait_for_settlement(receipt).await?;
            }
        }
        self.samples.sort_by_key(|sample| sample.signed.operation.transfer_id);
        let sizes = self.samples.iter().map(|sample| sample.receipt.certificate.header.exit_count);
        let mean_size = sizes.map(|size| size as usize).sum::<usize>() / self.samples.len();
        let name = format!("send, in epochs of about {mean_size} transfers");
        self.print_rate(&name, started_at.elapsed(), "");
        Ok(())
    }

    pub fn is_selected(&self, name: &str) -> bool {
        !self.skipped_rows.iter().any(|skipped| name.contains(skipped))
    }

    /// Prints the time in which the whole history was processed.
    pub fn print_rate(&self, name: &str, elapsed: Duration, note: &str) {
        let (seconds, count) = (elapsed.as_secs_f64(), self.transfer_count as f64);
        println!("{name:<48} {seconds:8.3} s   {:9.0} transfers/s {note}", count / seconds);
    }
}
