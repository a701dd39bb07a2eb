//! The load generator: replays a trace through the SDK, and records all of it in the history.

mod batch;
mod client;
mod final_state;
mod lane;
mod pending_call;
mod prober;
mod replay;
mod shard;
mod transfers;
mod wallets;

pub use client::RecordingClient;
pub use final_state::read_final_state;
pub use replay::Load;
pub use shard::Shard;
pub use transfers::{TransferTable, build_transfer_id};
pub use wallets::{Wallets, derive_wallet_key};
