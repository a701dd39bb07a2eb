//! The bounds on requests and responses that servers and clients share.

/// The largest request body or stream message, in any format.
pub const MAX_REQUEST_BYTES: usize = 4 << 20;
/// The largest response message. It holds the largest witness.
pub const MAX_RESPONSE_BYTES: usize = 80 << 20;
/// The most operations in one `SubmitBatchRequest`.
pub const MAX_REQUEST_OPERATIONS: usize = buttonwood_messages::chain::MAX_CALL_OPERATIONS;
/// The most claims in one `ClaimBatchRequest`.
pub const MAX_REQUEST_CLAIMS: usize = 1_000;
/// The largest encoded claim proof. A valid one is smaller.
pub const MAX_CLAIM_PROOF_BYTES: usize = 1 << 20;
/// The largest payload of a `HubRequest`, and so the largest witness of a chain without replicas.
pub const MAX_HUB_PAYLOAD_BYTES: usize = MAX_REQUEST_BYTES - (1 << 10);
/// The most transfers in one `WaitForSettlementRequest`, and exits in one `WaitForCreditsRequest`.
pub const MAX_REQUEST_WAITS: usize = buttonwood_messages::credit_waits::MAX_WAITED_EXITS;
/// A larger `timeout_ms` counts as this.
pub const MAX_TIMEOUT_MS: u32 = 60_000;
