//! [`InlineChannel`]: a channel without a task of its own. Its owner's task does the connection's IO.
//!
//! A [`Sender`](crate::Sender) or [`Receiver`](crate::Receiver) costs a poll of the connection's task for
//! each message. On the wire both kinds of channel are the same.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::marker::PhantomData;
use std::task::{Context, Poll};

use buttonwood_protocol::decode;

use crate::channel::{ChannelSettings, RECEIVE_QUEUE_BYTES};
use crate::connection::{Connection, Driver, FrameHandler, compute_message_cost};
use crate::frame::{Frame, FrameKind, encode_frame};
use crate::{Message, TransferProgress, TransportError};

/// It reads, writes and answers pings only while [`Self::receive`], [`Self::send`] or
/// [`Self::wait_until_closed`] is being polled. So its owner must wait in one of them whenever it waits.
/// Dropping it closes the connection at once, and discards the unsent messages.
pub struct InlineChannel<Sent, Received> {
    driver: Driver<Inbox<Received>>,
    max_message_bytes: usize,
    message: PhantomData<fn(&Sent)>,
}

struct Inbox<T> {
    /// With their costs, whose sum is `cost_bytes`.
    messages: VecDeque<(T, usize)>,
    cost_bytes: usize,
    /// Whether the peer has ended its direction.
    has_ended: bool,
    has_keepalive: bool,
}

impl<Sent: Message, Received: Message> InlineChannel<Sent, Received> {
    pub(crate) fn new(connection: Connection, settings: ChannelSettings) -> Self {
        let inbox = Inbox {
            messages: VecDeque::new(),
            cost_bytes: 0,
            has_ended: false,
            has_keepalive: settings.has_keepalive(),
        };
        Self {
            driver: Driver::new(connection, inbox, settings.connection),
            max_message_bytes: settings.max_sent_message_bytes,
            message: PhantomData,
        }
    }

    /// Waits for capacity and queues `message`, which is written once the owner next waits on this
    /// channel. If the future is dropped, nothing was queued.
    pub async fn send(&mut self, message: &Sent) -> Result<(), TransportError> {
        let mut frame = encode_frame(FrameKind::Message, 0, message, self.max_message_bytes)?;
        poll_fn(|context| {
            if self.driver.get_queue().is_full() {
                self.driver.poll_io(context)?;
            }
            match self.driver.get_queue().try_push_without_wakeup(&mut frame) {
                Err(TransportError::QueueFull { .. }) => Poll::Pending,
                result => Poll::Ready(result),
            }
        })
        .await
    }

    /// Waits for the next message. Cancelling the call loses none. Every error is final.
    ///
    /// It writes only when no received message is left, so that their answers share one write.
    pub async fn receive(&mut self) -> Result<Received, TransportError> {
        poll_fn(|context| {
            if self.driver.handler.messages.is_empty() {
                // The queue keeps the error.
                _ = self.driver.poll_io(context);
            }
            let (error, peer) = (self.driver.get_queue().get_error(), self.driver.get_queue().peer);
            let inbox = &mut self.driver.handler;
            Poll::Ready(match (inbox.messages.pop_front(), error) {
                (_, Some(error @ TransportError::Replaced { .. })) | (None, Some(error)) => {
                    Err(error)
                }
                (Some((message, cost_bytes)), _) => {
                    inbox.cost_bytes -= cost_bytes;
                    Ok(message)
                }
                (None, None) if inbox.has_ended => Err(TransportError::closed_by_peer(peer)),
                (None, None) => return Poll::Pending,
            })
        })
        .await
    }

    /// Does the connection's IO for an owner that takes no message at present.
    pub async fn wait_until_closed(&mut self) -> TransportError {
        poll_fn(|context| self.driver.poll_io(context).err().map_or(Poll::Pending, Poll::Ready))
            .await
    }

    pub fn get_progress(&self) -> &TransferProgress {
        &self.driver.get_queue().progress
    }
}

impl<T: Message> FrameHandler for Inbox<T> {
    fn poll_frame(&mut self, _: &mut Context, frame: &Frame) -> Poll<Result<(), String>> {
        match frame.kind {
            FrameKind::Message if !self.has_ended => {
                let cost_bytes = compute_message_cost(frame, RECEIVE_QUEUE_BYTES) as usize;
                // It needs no wake-up: only the owner makes room, and it then polls again.
                if self.cost_bytes + cost_bytes > RECEIVE_QUEUE_BYTES {
                    return Poll::Pending;
                }
                let message = decode(frame.payload).map_err(|error| error.to_string())?;
                self.messages.push_back((message, cost_bytes));
                self.cost_bytes += cost_bytes;
            }
            FrameKind::End if !self.has_ended => self.has_ended = true,
            kind => return Poll::Ready(Err(format!("unexpected kind {kind:?} on a channel"))),
        }
        Poll::Ready(Ok(()))
    }

    fn is_monitoring(&self) -> bool {
        self.has_keepalive
    }
}
