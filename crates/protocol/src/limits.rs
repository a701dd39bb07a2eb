//! Protocol constants that bound every encoding and the work of checking it.

/// The most chains that a registry lists.
pub const MAX_CHAINS: usize = 1 << 16;
/// The most checker keys that a registry has ever listed.
pub const MAX_CHECKERS: usize = 1 << 16;
pub const MAX_SYMBOL_LENGTH: usize = 20;
/// `10^38` is the largest power of ten in an amount.
pub const MAX_TOKEN_DECIMALS: u8 = 38;
/// The largest encoded witness.
pub const MAX_WITNESS_BYTES: usize = 48 << 20;
pub const MAX_EPOCH_EXITS: usize = 1 << 18;
pub const MAX_EPOCH_CLAIMS: usize = 1 << 16;
/// The most checkpoints, and so signatures, that one epoch's claims refer to.
pub const MAX_EPOCH_CHECKPOINTS: usize = 1 << 10;
/// Each refund also counts as two checkpoints, and its exits as claims.
pub const MAX_EPOCH_REFUNDS: usize = 64;
pub const MAX_EPOCH_TOKEN_OPERATIONS: usize = 1 << 10;
/// The bound on a header's `height - stored_height`.
pub const MAX_UNSTORED_EPOCHS: u64 = 64;
/// The most outputs of one batch withdrawal.
pub const MAX_WITHDRAWAL_OUTPUTS: usize = 1_000;
/// The most keys in a threshold key.
pub const MAX_WALLET_HOLDERS: usize = 16;
/// Of the text of a reference.
pub const MAX_REFERENCE_BYTES: usize = 64;
/// The shortest time from an output's debit to its deadline. It covers the lag of two chains' timestamps.
pub const MIN_LIFETIME_SECONDS: u32 = 120;
pub const MAX_RECORD_VALUE_BYTES: usize = 128;
/// The most records that one operation sets.
pub const MAX_RECORD_CHANGES: usize = 4;
/// The most tokens of one chain that have an outflow limit.
pub const MAX_OUTFLOW_LIMITS: usize = 256;
/// A header is *timely* if the checkpoint that certifies it is at most this much later than its timestamp.
pub const MAX_TIMELY_LAG_MS: u64 = 60_000;
/// The most exits of one claim bundle.
pub const MAX_BUNDLE_EXITS: usize = 1_000;

/// An upper bound on the pruned-map bytes that one run of claims, one token or one destination adds
/// to a witness: three paths of 81 branches (16 bits of chain id, 64 further key bits and the kind),
/// each with a pruned sibling.
pub const MAX_MAP_UPDATE_BYTES: usize = 3 * 81 * (17 + 33);
