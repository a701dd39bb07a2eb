//! [`ReceiveBudget`]: bounds the memory of the requests that one chain's replicas have begun to send.
//!
//! It sets no deadline, which would cut off slow links, and makes no connection wait, because a half-open
//! one would then block its successor. Over the limit, it closes the connection that has been idle for longest.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_protocol::NodeId;
use parking_lot::Mutex;

use crate::TransportError;
use crate::send_queue::SendQueue;

/// So many requests of the maximum size fit, so that a deposed and a new sequencer do not close each other's.
const MAX_REQUEST_COUNT: usize = 2;
const MIN_LIMIT_BYTES: usize = 16 << 20;
/// A smaller buffer is not charged. The number of connections bounds those.
const MAX_FREE_BYTES: usize = 64 << 10;

struct Buffer {
    byte_count: usize,
    peer: NodeId,
    queue: Arc<SendQueue>,
}

#[derive(Default)]
struct Buffers {
    last_sequence: u64,
    /// By the sequence of their last progress.
    charged: BTreeMap<u64, Buffer>,
}

/// For one service and one chain.
pub(crate) struct ReceiveBudget {
    max_request_bytes: usize,
    buffers: Mutex<Buffers>,
}

/// One connection's part of a budget, until it is dropped.
pub(crate) struct BufferCharge {
    budget: Arc<ReceiveBudget>,
    /// Its key in `Buffers::charged`.
    sequence: Option<u64>,
}

impl ReceiveBudget {
    pub fn new(max_request_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_request_bytes, buffers: Mutex::default() })
    }

    pub fn open_charge(self: &Arc<Self>) -> BufferCharge {
        BufferCharge { budget: self.clone(), sequence: None }
    }
}

impl BufferCharge {
    /// Takes in the size of the buffer of the connection to `peer` that has `queue`, after an attempt to read.
    pub fn update_size(
        &mut self,
        (peer, queue): (NodeId, &Arc<SendQueue>),
        byte_count: usize,
        has_received_bytes: bool,
    ) {
        if byte_count <= MAX_FREE_BYTES {
            return self.release();
        }
        if self.sequence.is_some() && !has_received_bytes {
            return;
        }
        self.release();
        let ReceiveBudget { max_request_bytes, ref buffers } = *self.budget;
        let Buffers { last_sequence, charged } = &mut *buffers.lock();
        // The capacity beyond one request is not written, and so takes no memory.
        let byte_count = byte_count.min(max_request_bytes);
        *last_sequence += 1;
        self.sequence = Some(*last_sequence);
        charged.insert(*last_sequence, Buffer { byte_count, peer, queue: queue.clone() });
        let limit_bytes = MIN_LIMIT_BYTES.max(MAX_REQUEST_COUNT * max_request_bytes);
        while charged.values().map(|buffer| buffer.byte_count).sum::<usize>() > limit_bytes
            && let Some((_, Buffer { peer, queue, .. })) = charged.pop_first()
        {
            let cause = format!("its chain's incomplete requests exceed {limit_bytes} bytes");
            queue.close(TransportError::closed(peer, &cause));
        }
    }

    fn release(&mut self) {
        if let Some(sequence) = self.sequence.take() {
            self.budget.buffers.lock().charged.remove(&sequence);
        }
    }
}

impl Drop for BufferCharge {
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REQUEST_BYTES: usize = 48 << 20;

    #[test]
    fn third_large_buffer_closes_the_connection_that_has_been_idle_for_longest() {
        let (budget, peer) = (ReceiveBudget::new(REQUEST_BYTES), NodeId::Operator);
        let queues = [(); 4].map(|()| Arc::new(SendQueue::new(peer, 0)));
        let mut charges = [(); 4].map(|()| budget.open_charge());
        let mut update_size = |index: usize, byte_count, has_received_bytes| {
            charges[index].update_size((peer, &queues[index]), byte_count, has_received_bytes);
            queues.each_ref().map(|queue| queue.is_closed())
        };
        // A slow transfer continues beside a stalled one, whose connection is still polled.
        for (index, has_received_bytes) in [(0, true), (1, true), (0, true), (1, false)] {
            assert_eq!(update_size(index, 64 << 20, has_received_bytes), [false; 4]);
        }
        assert_eq!(update_size(2, MAX_FREE_BYTES, true), [false; 4]);
        assert_eq!(update_size(2, 1 << 20, true), [false, true, false, false]);
        update_size(0, 0, false);
        assert_eq!(update_size(3, REQUEST_BYTES, true), [false, true, false, false]);
    }
}
