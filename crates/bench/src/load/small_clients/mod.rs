//! [`SmallClients`]: many clients, each with its own connection and address, that make one call for
//! each transfer or read.
//!
//! The SDK batches its calls onto a stream and has one address, so these use the API's stub. They
//! verify each answer as the SDK does.

mod calls;
mod connection;
mod reads;
mod transfers;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::limits::MAX_REFERENCE_BYTES;
use buttonwood_protocol::{CheckpointCache, REPLICA_COUNT};
use futures::{StreamExt, stream};
use tokio::time::timeout;

use super::RecordingClient;
use crate::history::ReadType;
use connection::{Connector, SmallClient};
pub(super) use reads::send_reads;
pub(super) use transfers::send_rows;

const DEFAULT_CLIENT_COUNT: u32 = 1_000;
/// Each has an address of 127.1.0.0/14.
const MAX_CLIENT_COUNT: u32 = 250_000;
/// Of the usual 20,000 open files, the clients and one for each local replica may take this many.
const MAX_HELD_FILES: u32 = 16_000;
const CLIENTS_PER_PROCESS: std::ops::RangeInclusive<u32> = 1_000..=10_000;
const MAX_READS_PER_TRANSFER: f64 = 1e6;
const MAX_CONCURRENT_CONNECTS: usize = 256;
/// A client that has not connected by then does so with its first call.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    clap::ValueEnum,
    serde::Serialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ClientMode {
    /// A few large streams.
    #[default]
    Stream,
    /// One gRPC call for each transfer.
    Unary,
    /// One JSON call for each transfer.
    Json,
}

#[derive(Clone, Debug, Default, clap::Args, serde::Serialize, BorshSerialize, BorshDeserialize)]
pub struct ClientOptions {
    /// How the rows are sent.
    #[arg(long, value_enum, default_value_t)]
    pub client_mode: ClientMode,
    /// The clients, each with its own connection [default: 1000, or 8 to 32 streams]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_CLIENT_COUNT)))]
    pub client_count: Option<u32>,
    /// Unary and JSON clients poll and retry as the SDKs of release 0.3.0 do.
    #[arg(long)]
    pub polling: bool,
    /// Reads of balances, statuses and histories for each row. A tenth are of transfers older than 30 s.
    #[arg(long, default_value_t = 0.0)]
    pub reads_per_transfer: f64,
    /// Makes only these reads [default: all]
    #[arg(long, value_enum, value_delimiter = ',', requires = "reads_per_transfer")]
    pub read_types: Vec<ReadType>,
    /// Makes no reads before this second of the trace.
    #[arg(long, default_value_t = 0, requires = "reads_per_transfer")]
    pub reads_from_s: u16,
    /// Reads the wallets of the rows' senders, and not those of their recipients.
    #[arg(long, requires = "reads_per_transfer")]
    pub read_senders: bool,
    /// Half of the unary or JSON clients send the rows of chain 0, and the others all other rows.
    #[arg(long)]
    pub separate_clients: bool,
    /// Gives every transfer a distinct reference of this many bytes.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=MAX_REFERENCE_BYTES as i64))]
    pub reference_bytes: Option<u8>,
}

impl ClientOptions {
    pub fn validate(&self) -> anyhow::Result<()> {
        let read_count = self.reads_per_transfer;
        anyhow::ensure!(
            (0.0..=MAX_READS_PER_TRANSFER).contains(&read_count),
            "--reads-per-transfer {read_count} is invalid: expected 0 to {MAX_READS_PER_TRANSFER}"
        );
        anyhow::ensure!(
            !self.polling || self.client_mode != ClientMode::Stream,
            "--polling needs --client-mode unary or json"
        );
        Ok(())
    }

    /// Beside streams, they only read.
    fn count_small_clients(&self) -> u32 {
        match self.client_mode {
            ClientMode::Stream if self.reads_per_transfer == 0.0 => 0,
            ClientMode::Stream => DEFAULT_CLIENT_COUNT,
            _ => self.client_count.unwrap_or(DEFAULT_CLIENT_COUNT),
        }
    }

    /// Returns how many processes the clients' connections need.
    pub fn count_processes(&self, chain_count: u32) -> u32 {
        let count = self.count_small_clients().max(self.client_count.unwrap_or(1));
        let free_count = MAX_HELD_FILES.saturating_sub(chain_count * u32::from(REPLICA_COUNT));
        count.div_ceil(free_count.clamp(*CLIENTS_PER_PROCESS.start(), *CLIENTS_PER_PROCESS.end()))
    }
}

pub(super) struct SmallClients {
    options: ClientOptions,
    connector: Connector,
    /// This shard's.
    clients: Vec<SmallClient>,
    checkpoints: CheckpointCache,
}

impl SmallClients {
    /// Opens the connections, so that the load does not start with thousands of handshakes.
    pub async fn connect(client: &RecordingClient, options: ClientOptions) -> anyhow::Result<Self> {
        let indexes = client.get_table().get_shard().select_indexes(options.count_small_clients());
        let urls = if indexes.is_empty() { Vec::new() } else { client.list_gateway_urls() };
        let network = client.get_table().get_network_id();
        let connector = Connector::new(&urls, network, options.client_mode).await?;
        // With `separate_clients`, even and odd clients send other rows, so both use every gateway.
        let create_client = |index: u32| {
            SmallClient::new(&connector, index, index as usize / 2 % client.get_gateway_count())
        };
        let clients = Vec::from_iter(indexes.into_iter().map(create_client));
        let connects = stream::iter(&clients)
            .for_each_concurrent(MAX_CONCURRENT_CONNECTS, SmallClient::open_connection);
        if timeout(CONNECT_TIMEOUT, connects).await.is_err() {
            eprintln!("warning: not all clients connected within {CONNECT_TIMEOUT:?}");
        }
        Ok(Self { options, connector, clients, checkpoints: CheckpointCache::default() })
    }

    pub fn get_options(&self) -> &ClientOptions {
        &self.options
    }
}
