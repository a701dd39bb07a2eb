//! The load generator: replays a trace through the SDK, and records all of it in the history.

mod backlog;
mod batch;
mod client;
mod final_state;
mod lane;
mod latencies;
mod pending_call;
mod prober;
mod replay;
mod retries;
mod shard;
mod signing;
mod small_clients;
mod transfer_id;
mod transfers;
mod wallets;

pub use client::RecordingClient;
pub use final_state::read_final_state;
pub use replay::Load;
pub use shard::Shard;
pub use signing::{SEEDED_WALLET, get_seeded_key};
pub use small_clients::{ClientMode, ClientOptions};
pub use transfer_id::build_transfer_id;
pub use transfers::TransferTable;
pub use wallets::{Wallets, derive_token_authority};
