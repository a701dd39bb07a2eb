//! Tells the executable how busy its node is, so that it can trade memory for speed.

use std::sync::OnceLock;

static HANDLER: OnceLock<fn(usize)> = OnceLock::new();

/// Makes [`report_epoch_size`] call `handler`. Only the first handler counts.
pub fn set_epoch_size_handler(handler: fn(usize)) {
    HANDLER.get_or_init(|| handler);
}

/// `item_count` is the number of operations and credits in an epoch that this node processes.
pub fn report_epoch_size(item_count: usize) {
    if let Some(handler) = HANDLER.get() {
        handler(item_count);
    }
}
