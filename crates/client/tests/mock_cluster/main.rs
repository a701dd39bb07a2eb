//! The SDK and plain HTTP against real gateways, whose backend is a network in memory.

mod calls;
mod coalescing;
mod connections;
mod failures;
mod lying_chains;
mod mock_chains;
mod mock_server;
mod overload;
mod packed_stream;
mod payouts;
mod prefetching;
mod record_payouts;
mod settlement;
mod signed_answers;
mod statements;
mod submitter;
mod wire;
