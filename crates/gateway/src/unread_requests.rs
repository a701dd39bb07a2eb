//! Keeps submission streams whose responses nobody reads from using up their HTTP/2 connection's window.
//!
//! Such a stream reads no request, so what has arrived for it counts against the window that all calls share.

use std::sync::Arc;
use std::time::Duration;

use h2::FlowControl;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::http2::CONNECTION_WINDOW_BYTES;

/// The library announces freed capacity only in large steps, so half of the window must stay free.
const MAX_UNREAD_BYTES: usize = CONNECTION_WINDOW_BYTES as usize / 2;
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Of one connection's streams that wait for their client to read.
#[derive(Default)]
pub(crate) struct UnreadTotals {
    stream_count: usize,
    byte_count: usize,
}

pub(crate) struct UnreadRequests {
    pub flow_control: FlowControl,
    pub totals: Arc<Mutex<UnreadTotals>>,
}

/// One stream's part of the totals, until it is dropped.
struct BlockedStream<'a> {
    totals: &'a Mutex<UnreadTotals>,
    byte_count: usize,
}

impl Drop for BlockedStream<'_> {
    fn drop(&mut self) {
        let mut totals = self.totals.lock();
        totals.stream_count -= 1;
        totals.byte_count -= self.byte_count;
    }
}

impl UnreadRequests {
    /// To be polled while the stream is blocked. Returns once it must be reset: the blocked streams exceed the
    /// limit, and this one has at least their mean.
    pub async fn wait_for_excess(&self) {
        self.totals.lock().stream_count += 1;
        let mut stream = BlockedStream { totals: &self.totals, byte_count: 0 };
        loop {
            sleep(CHECK_INTERVAL).await;
            let byte_count = self.flow_control.used_capacity();
            let mut totals = self.totals.lock();
            totals.byte_count = totals.byte_count - stream.byte_count + byte_count;
            stream.byte_count = byte_count;
            if totals.byte_count > MAX_UNREAD_BYTES
                && byte_count >= totals.byte_count / totals.stream_count
            {
                return;
            }
        }
    }
}
