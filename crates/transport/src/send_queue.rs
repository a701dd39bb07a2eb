//! A connection's unsent bytes and its close status, shared between its users and its task.

use std::sync::Arc;
use std::task::Waker;

use buttonwood_protocol::NodeId;
use buttonwood_runtime::FormatVersion;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::endpoint::PeerHealth;
use crate::{TransferProgress, TransportError};

pub(crate) struct SendQueue {
    pub peer: NodeId,
    pub progress: TransferProgress,
    /// A frame of any size is accepted while fewer bytes than this are unsent.
    limit_bytes: usize,
    state: Mutex<State>,
    /// Notified when the queue stops being full, and when it closes.
    changed: Notify,
}

#[derive(Default)]
struct State {
    frames: Vec<u8>,
    /// The length of `frames` plus the unwritten part of the batch that the task has taken.
    unsent_bytes: usize,
    task: Option<Waker>,
    is_finished: bool,
    /// What the handshake has negotiated. It decides the form of each message in both directions.
    format_version: FormatVersion,
    error: Option<TransportError>,
    /// Of an established connection that this node has dialed, until it closes.
    health: Option<Arc<PeerHealth>>,
}

impl State {
    fn append_frame(&mut self, frame: Vec<u8>) {
        #[cfg(feature = "next-version")]
        let frame = crate::next_version::append_trailer(frame, self.format_version);
        self.unsent_bytes += frame.len();
        if self.frames.is_empty() {
            self.frames = frame;
        } else {
            self.frames.extend_from_slice(&frame);
        }
    }

    fn wake_task(&mut self) {
        if let Some(task) = self.task.take() {
            task.wake();
        }
    }

    fn check_writable(&self, peer: NodeId) -> Result<(), TransportError> {
        match &self.error {
            Some(error) => Err(error.clone()),
            None if self.is_finished => Err(TransportError::closed_locally(peer)),
            None => Ok(()),
        }
    }
}

impl SendQueue {
    pub fn new(peer: NodeId, limit_bytes: usize) -> Self {
        let (progress, state, changed) = Default::default();
        Self { peer, progress, limit_bytes, state, changed }
    }

    /// Moves `frame` into the queue. On an error, `frame` is unchanged.
    pub fn try_push(&self, frame: &mut Vec<u8>) -> Result<(), TransportError> {
        let mut state = self.state.lock();
        self.append_unless_full(&mut state, frame).inspect(|()| state.wake_task())
    }

    /// [`Self::try_push`] for the connection's own task, which writes before it waits.
    pub fn try_push_without_wakeup(&self, frame: &mut Vec<u8>) -> Result<(), TransportError> {
        self.append_unless_full(&mut self.state.lock(), frame)
    }

    fn append_unless_full(
        &self,
        state: &mut State,
        frame: &mut Vec<u8>,
    ) -> Result<(), TransportError> {
        state.check_writable(self.peer)?;
        if state.unsent_bytes >= self.limit_bytes {
            let limit_bytes = self.limit_bytes;
            return Err(TransportError::QueueFull { node: self.peer, limit_bytes });
        }
        state.append_frame(std::mem::take(frame));
        Ok(())
    }

    /// Waits for capacity. If the future is dropped, nothing was queued.
    pub async fn push(&self, mut frame: Vec<u8>) -> Result<(), TransportError> {
        loop {
            let changed = self.changed.notified();
            match self.try_push(&mut frame) {
                Err(TransportError::QueueFull { .. }) => changed.await,
                result => return result,
            }
        }
    }

    /// Queues a small frame even if the queue is full. The caller bounds their number.
    pub fn push_control_frame(&self, frame: Vec<u8>) {
        let mut state = self.state.lock();
        if state.check_writable(self.peer).is_ok() {
            state.append_frame(frame);
            state.wake_task();
        }
    }

    pub fn is_full(&self) -> bool {
        self.state.lock().unsent_bytes >= self.limit_bytes
    }

    /// Wakes `task` at the next push or close, and returns whether [`Self::finish`] was called.
    pub fn register_task(&self, task: &Waker) -> Result<bool, TransportError> {
        let mut state = self.state.lock();
        state.task = Some(task.clone());
        state.error.clone().map_or(Ok(state.is_finished), Err)
    }

    /// Wakes no task until the next [`Self::register_task`].
    pub fn unregister_task(&self) -> Result<(), TransportError> {
        let mut state = self.state.lock();
        state.task = None;
        state.error.clone().map_or(Ok(()), Err)
    }

    /// Takes the queued frames, followed by `control_frame` unless the queue has finished.
    pub fn take_batch(&self, control_frame: Option<Vec<u8>>) -> Vec<u8> {
        let mut state = self.state.lock();
        if let Some(frame) = control_frame.filter(|_| state.check_writable(self.peer).is_ok()) {
            state.append_frame(frame);
        }
        std::mem::take(&mut state.frames)
    }

    /// Frees the capacity of taken bytes, and returns whether the queue stopped being full.
    pub fn record_written(&self, byte_count: usize) -> bool {
        let mut state = self.state.lock();
        let was_full = state.unsent_bytes >= self.limit_bytes;
        state.unsent_bytes -= byte_count;
        let has_new_capacity = was_full && state.unsent_bytes < self.limit_bytes;
        drop(state);
        if has_new_capacity {
            self.changed.notify_waiters();
        }
        has_new_capacity
    }

    /// Closes the connection once the queued frames are sent.
    pub fn finish(&self) {
        let mut state = self.state.lock();
        state.is_finished = true;
        state.wake_task();
    }

    /// Closes the connection at once. The first error is kept.
    pub fn close(&self, error: TransportError) {
        let mut state = self.state.lock();
        if let (Some(health), TransportError::Unresponsive { .. }) = (state.health.take(), &error) {
            health.record_stall(self.peer, Instant::now());
        }
        state.error.get_or_insert(error);
        state.frames = Vec::new();
        state.wake_task();
        drop(state);
        self.changed.notify_waiters();
    }

    /// It precedes the first frame.
    pub fn set_format_version(&self, format_version: FormatVersion) {
        self.state.lock().format_version = format_version;
    }

    pub fn get_format_version(&self) -> FormatVersion {
        self.state.lock().format_version
    }

    pub fn report_stalls_to(&self, health: Arc<PeerHealth>) {
        self.state.lock().health = Some(health);
    }

    pub fn get_error(&self) -> Option<TransportError> {
        self.state.lock().error.clone()
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().error.is_some()
    }

    pub async fn wait_until_closed(&self) -> TransportError {
        loop {
            let changed = self.changed.notified();
            match self.get_error() {
                Some(error) => return error,
                None => changed.await,
            }
        }
    }
}
