//! [`HeightWaits`]: the calls that wait for a certificate, by height. A certificate wakes only the calls
//! that it answers, however many epochs are in flight.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use buttonwood_protocol::Height;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// A client may name any height, so an entry lasts only as long as its calls.
#[derive(Default)]
pub struct HeightWaits(Mutex<BTreeMap<Height, Weak<SetOnce<()>>>>);

impl HeightWaits {
    /// The result is set by the first later [`Self::report_height`] of at least `height`.
    pub fn register_height(&self, height: Height) -> Arc<SetOnce<()>> {
        super::caches::join_entry(&mut self.0.lock(), height)
    }

    pub fn report_height(&self, height: Height) {
        for (_, signal) in self.0.lock().extract_if(..=height, |_, _| true) {
            signal.upgrade().inspect(|signal| _ = signal.set(()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn height_reaches_only_the_waits_up_to_it() {
        let waits = HeightWaits::default();
        let signals = [1, 2, 2, 3].map(|height| waits.register_height(Height(height)));
        waits.report_height(Height(2));
        assert_eq!(signals.each_ref().map(|it| it.initialized()), [true, true, true, false]);
        assert_eq!(waits.0.lock().len(), 1);
    }
}
