//! Node-to-node traffic: mutually authenticated TLS, typed frames, RPC and leader following.
//!
//! A [`Service`] names a pair of message types and who may exchange them. It is used either as a
//! duplex channel ([`Endpoint::open`], [`Endpoint::accept`]) or for calls ([`RpcClient`],
//! [`GroupClient`], [`serve_rpc`]). Each connection serves one service and is driven by one task.

mod channel;
mod connection;
mod connection_table;
mod directory;
mod endpoint;
mod error;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod group_client;
mod handshake;
mod inline_channel;
mod leader_search;
mod liveness;
#[cfg(feature = "next-version")]
mod next_version;
mod progress;
mod read_ahead;
mod receive_budget;
mod rpc_client;
mod rpc_server;
mod send_queue;
mod series;
mod service;
#[cfg(feature = "testing")]
pub mod testing;
mod tls;

pub use buttonwood_runtime::race_staggered;
pub use channel::{Incoming, Receiver, Sender};
pub use directory::{Directory, RecordScope};
pub use endpoint::Endpoint;
pub use error::{Refusal, TransportError};
pub use group_client::{GroupClient, SearchBudget};
pub use inline_channel::InlineChannel;
pub use progress::TransferProgress;
pub use rpc_client::RpcClient;
pub use rpc_server::{RpcHandler, serve_rpc};
pub use service::{LeaderService, Message, Redirect, ResponseSink, Service};
