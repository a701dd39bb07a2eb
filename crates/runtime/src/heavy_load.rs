//! Tells the executable that its node has become busy, so that it can trade memory for speed.

use std::sync::OnceLock;

/// An epoch with this many operations and credits means about 80,000 a second, or a large backlog.
const MIN_HEAVY_ITEM_COUNT: usize = 4_096;

static HANDLER: OnceLock<fn()> = OnceLock::new();

/// Makes [`report_epoch_size`] call `handler` for each heavy epoch. Only the first handler counts.
pub fn set_heavy_load_handler(handler: fn()) {
    HANDLER.get_or_init(|| handler);
}

/// `item_count` is the number of operations and credits in an epoch that this node processes.
pub fn report_epoch_size(item_count: usize) {
    if let Some(handler) = HANDLER.get().filter(|_| item_count >= MIN_HEAVY_ITEM_COUNT) {
        handler();
    }
}
