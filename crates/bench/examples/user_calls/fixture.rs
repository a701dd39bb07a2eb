//! A three-chain cluster whose chain 0 has a history of transfers to the other two.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_client::{Client, ClientSettings, Wallet, generate_transfer_id};
use buttonwood_deployment::{
    ChainSpec, ClusterOptions, Deployment, LocalCluster, LoopbackPorts, NetworkSpec,
    ObjectStoreSpec, PortRange, generate_network,
};
use buttonwood_protocol::{
    Action, Address, Allocation, Amount, ChainId, ClaimMode, GroupId, OperationReceipt,
    SignedOperation, TokenId, list_replicas,
};
use buttonwood_replication::{get_replica_status, measure_stored_bytes};
use rand::seq::SliceRandom;
use tempfile::TempDir;

use crate::Arguments;
use crate::load::Load;

pub const SOURCE: ChainId = ChainId(0);
pub const TOKEN: TokenId = TokenId { issuer: SOURCE, index: 0 };
/// The most transfers that a run keeps, and the most that it uses as the arguments of calls.
pub const MAX_SAMPLES: usize = 200;
const SENDER_COUNT: u32 = 1_000;
const SENDER_BALANCE: Amount = Amount(1 << 40);
const OFFLOAD_DELAY_MS: u32 = 2_000;
/// A chain keeps its last 128 epochs, and their blocks, on its replicas.
const AGING_EPOCH_COUNT: usize = 140;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    pub signed: SignedOperation,
    pub receipt: OperationReceipt,
}

/// What all runs in one directory have sent.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct SentTransfers {
    count: usize,
    samples: Vec<Sample>,
}

pub struct Fixture {
    pub cluster: LocalCluster,
    pub client: Client,
    /// In random order.
    pub samples: Vec<Sample>,
    pub transfer_count: usize,
    pub directory: PathBuf,
    arguments: Arguments,
    /// Last, so that it is removed after the nodes are gone.
    _temporary_directory: TempDir,
}

fn derive_wallet(index: u32) -> Wallet {
    let mut seed = [0; 32];
    seed[..4].copy_from_slice(&index.to_le_bytes());
    Wallet::from_seed(seed)
}

fn build_network_spec(object_store: Option<&Path>) -> anyhow::Result<NetworkSpec> {
    let mut chains = vec![ChainSpec::new(derive_wallet(0).get_address(), Vec::new()); 3];
    let wallets = (0..=SENDER_COUNT).map(|index| derive_wallet(index).get_address());
    let allocate = |wallet| Allocation { wallet, token: TOKEN, amount: SENDER_BALANCE };
    chains[0].allocations.extend(wallets.map(allocate));
    chains[0].quota.exits_per_second = 1_000_000;
    let mut spec = NetworkSpec::new(chains);
    spec.object_store = object_store.map(|path| ObjectStoreSpec::read(path, 3)).transpose()?;
    spec.settings.chain.replication.offload_delay_ms = OFFLOAD_DELAY_MS;
    Ok(spec)
}

impl Fixture {
    pub async fn start(arguments: Arguments) -> anyhow::Result<Self> {
        let temporary_directory = tempfile::tempdir()?;
        let directory = arguments.directory.as_deref().unwrap_or(temporary_directory.path());
        let (root, sent_path) = (directory.join("network"), directory.join("sent.bin"));
        let mut ports = LoopbackPorts::new(PortRange::Temporary);
        let (deployment, mut sent) = if root.exists() {
            (Deployment::open(&root)?, borsh::from_slice(&std::fs::read(&sent_path)?)?)
        } else {
            let spec = build_network_spec(arguments.object_store.as_deref())?;
            let deployment =
                generate_network(&root, spec, |node| ports.allocate_node_addresses(node))?;
            (deployment, SentTransfers::default())
        };
        let urls = deployment.list_gateway_urls();
        let options = ClusterOptions::new(arguments.executable.canonicalize()?);
        let mut fixture = Self {
            cluster: LocalCluster::start(deployment, ports, options).await?,
            client: Client::connect(&urls, ClientSettings::default()).await?,
            samples: Vec::new(),
            transfer_count: sent.count + arguments.transfer_count,
            directory: directory.to_owned(),
            arguments,
            _temporary_directory: temporary_directory,
        };
        if fixture.arguments.transfer_count > 0 {
            sent.samples.extend(fixture.send_transfers(&urls).await?);
        }
        sent.count = fixture.transfer_count;
        sent.samples.shuffle(&mut rand::rng());
        std::fs::write(sent_path, borsh::to_vec(&sent)?)?;
        fixture.samples.extend(sent.samples.into_iter().take(MAX_SAMPLES));
        if fixture.arguments.object_store.is_some() {
            fixture.offload_history().await?;
        }
        Ok(fixture)
    }

    /// Returns once the source has certified an operation without an exit.
    pub async fn add_epoch(&self) -> anyhow::Result<()> {
        let (client, wallet) = (&self.client, derive_wallet(SENDER_COUNT));
        let action =
            Action::Transfer { recipient: Address([2; 20]), token: TOKEN, amount: Amount(1) };
        let signed = wallet.sign_action(client, SOURCE, generate_transfer_id(), action).await?;
        Ok(client.submit(signed).await.map(drop)?)
    }

    /// Adds epochs without exits until the transfers' epochs are old, and flushes once they have moved.
    async fn offload_history(&self) -> anyhow::Result<()> {
        let operator = self.cluster.get_operator().get_endpoint();
        for _ in 0..AGING_EPOCH_COUNT {
            self.add_epoch().await?;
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

    async fn send_transfers(&self, urls: &[String]) -> anyhow::Result<Vec<Sample>> {
        let Arguments { transfer_count, max_in_flight, manual_percent, .. } = self.arguments;
        let load = Arc::new(Load {
            senders: (0..SENDER_COUNT).map(derive_wallet).collect(),
            transfer_count,
            max_in_flight,
            manual_percent,
            certified_count: 0.into(),
        });
        let started_at = Instant::now();
        let samples = tokio::select! {
            samples = load.send_transfers(&self.client, urls) => samples?,
            error = self.report_progress(&load) => return Err(error),
        };
        for Sample { receipt, .. } in &samples {
            if receipt.get_exits()[0].payment.claim_mode == ClaimMode::Automatic {
                self.client.wait_for_settlement(receipt).await?;
            }
        }
        let sizes = samples.iter().map(|sample| sample.receipt.certificate.header.exit_count);
        let mean_size = sizes.map(|size| size as usize).sum::<usize>() / samples.len();
        let name = format!("send, in epochs of about {mean_size} transfers");
        print_rate(&name, transfer_count, started_at.elapsed(), "");
        Ok(samples)
    }

    /// Returns only once a node has exited.
    async fn report_progress(&self, load: &Load) -> anyhow::Error {
        let get_count = || load.certified_count.load(Ordering::Relaxed);
        loop {
            let (earlier_count, started_at) = (get_count(), Instant::now());
            tokio::time::sleep(PROGRESS_INTERVAL).await;
            if let Err(error) = self.cluster.check_nodes() {
                return error.into();
            }
            let count = get_count();
            let name = format!("  {} certified", self.transfer_count - load.transfer_count + count);
            print_rate(&name, count - earlier_count, started_at.elapsed(), "");
        }
    }

    pub fn is_selected(&self, name: &str) -> bool {
        let Arguments { only, skip, .. } = &self.arguments;
        let is_match = |patterns: &[String]| patterns.iter().any(|pattern| name.contains(pattern));
        (only.is_empty() || is_match(only)) && !is_match(skip)
    }

    /// Prints the time in which the whole history was processed.
    pub fn print_rate(&self, name: &str, elapsed: Duration, note: &str) {
        print_rate(name, self.transfer_count, elapsed, note);
    }
}

fn print_rate(name: &str, transfer_count: usize, elapsed: Duration, note: &str) {
    let (seconds, count) = (elapsed.as_secs_f64(), transfer_count as f64);
    println!("{name:<48} {seconds:8.3} s   {:9.0} transfers/s {note}", count / seconds);
}
