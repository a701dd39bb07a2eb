//! Duplex channels of typed messages, one connection each.
//!
//! Dropping every clone of the [`Sender`] ends that direction: the peer receives the queued
//! messages and then an error. Dropping the [`Receiver`] discards further messages. Dropping both
//! closes the connection once the queued messages are sent.

use std::marker::PhantomData;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use buttonwood_protocol::{NodeId, NodeRecord, decode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_util::sync::PollSemaphore;

use crate::connection::{Connection, ConnectionSettings, FrameHandler, compute_message_cost};
use crate::frame::{Frame, FrameKind, encode_control_frame, encode_frame};
use crate::send_queue::SendQueue;
use crate::{Endpoint, InlineChannel, Message, Service, TransferProgress, TransportError};

/// Reading stops while this many bytes of messages wait for [`Receiver::receive`].
pub(crate) const RECEIVE_QUEUE_BYTES: usize = 512 << 10;

pub(crate) struct ChannelSettings {
    /// A zero `ping_interval` turns the keepalive off.
    pub connection: ConnectionSettings,
    pub max_sent_message_bytes: usize,
}

impl ChannelSettings {
    fn for_client<S: Service>() -> Self {
        let connection = ConnectionSettings {
            max_received_message_bytes: S::MAX_RESPONSE_BYTES,
            ping_interval: S::KEEPALIVE_INTERVAL.unwrap_or_default(),
            ping_timeout: S::PING_TIMEOUT,
        };
        Self { connection, max_sent_message_bytes: S::MAX_REQUEST_BYTES }
    }

    fn for_server<S: Service>() -> Self {
        let connection = ConnectionSettings {
            max_received_message_bytes: S::MAX_REQUEST_BYTES,
            // On an idle channel the client's pings come first, so only the client pings.
            ping_interval: 2 * S::KEEPALIVE_INTERVAL.unwrap_or_default(),
            ping_timeout: S::PING_TIMEOUT,
        };
        Self { connection, max_sent_message_bytes: S::MAX_RESPONSE_BYTES }
    }

    pub fn has_keepalive(&self) -> bool {
        !self.connection.ping_interval.is_zero()
    }
}

impl Endpoint {
    pub async fn open<S: Service>(
        &self,
        node: NodeId,
    ) -> Result<(Sender<S::Request>, Receiver<S::Response>), TransportError> {
        Ok(start_channel(
            self.connect_channel::<S>(node).await?,
            ChannelSettings::for_client::<S>(),
        ))
    }

    /// [`Self::open`] for a caller that does the connection's IO in its own task.
    pub async fn open_inline<S: Service>(
        &self,
        node: NodeId,
    ) -> Result<InlineChannel<S::Request, S::Response>, TransportError> {
        let connection = self.connect_channel::<S>(node).await?;
        Ok(InlineChannel::new(connection, ChannelSettings::for_client::<S>()))
    }

    async fn connect_channel<S: Service>(
        &self,
        node: NodeId,
    ) -> Result<Connection, TransportError> {
        self.connect(S::ID, Arc::new(SendQueue::new(node, S::SEND_QUEUE_BYTES))).await
    }

    /// Accepts channels of `S` until the result is dropped.
    pub fn accept<S: Service>(&self) -> Incoming<S> {
        let connections = self.register_service::<S>(S::SEND_QUEUE_BYTES);
        Incoming { connections, service: PhantomData }
    }
}

pub struct Incoming<S> {
    connections: mpsc::Receiver<Connection>,
    service: PhantomData<fn() -> S>,
}

impl<S: Service> Incoming<S> {
    /// Waits for the next channel. Cancelling the call loses none.
    pub async fn next(&mut self) -> (NodeRecord, Sender<S::Response>, Receiver<S::Request>) {
        let connection = self.take_connection().await;
        let peer = connection.peer.clone();
        let (sender, receiver) = start_channel(connection, ChannelSettings::for_server::<S>());
        (peer, sender, receiver)
    }

    /// [`Self::next`] for a caller that does the connection's IO in its own task.
    pub async fn next_inline(&mut self) -> (NodeRecord, InlineChannel<S::Response, S::Request>) {
        let connection = self.take_connection().await;
        let peer = connection.peer.clone();
        (peer, InlineChannel::new(connection, ChannelSettings::for_server::<S>()))
    }

    async fn take_connection(&mut self) -> Connection {
        match self.connections.recv().await {
            Some(connection) => connection,
            None => std::future::pending().await,
        }
    }
}

fn start_channel<Sent, Received: Message>(
    connection: Connection,
    settings: ChannelSettings,
) -> (Sender<Sent>, Receiver<Received>) {
    let channel = Arc::new(ChannelGuard { queue: connection.queue.clone() });
    let (message_sender, messages) = mpsc::unbounded_channel();
    let handler = ChannelHandler {
        messages: Some(message_sender),
        budget: PollSemaphore::new(Arc::new(Semaphore::new(RECEIVE_QUEUE_BYTES))),
        has_keepalive: settings.has_keepalive(),
    };
    let max_message_bytes = settings.max_sent_message_bytes;
    tokio::spawn(connection.run(handler, settings.connection));
    let guard = Arc::new(SenderGuard { channel: channel.clone() });
    (Sender { guard, max_message_bytes, message: PhantomData }, Receiver { channel, messages })
}

/// Dropped with the last half of a channel.
struct ChannelGuard {
    queue: Arc<SendQueue>,
}

impl Drop for ChannelGuard {
    fn drop(&mut self) {
        self.queue.finish();
    }
}

/// Dropped with the last clone of a sender.
struct SenderGuard {
    channel: Arc<ChannelGuard>,
}

impl Drop for SenderGuard {
    fn drop(&mut self) {
        self.channel.queue.push_control_frame(encode_control_frame(FrameKind::End, 0, &()));
    }
}

pub struct Sender<T> {
    guard: Arc<SenderGuard>,
    max_message_bytes: usize,
    message: PhantomData<fn(&T)>,
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { guard: self.guard.clone(), ..*self }
    }
}

impl<T: Message> Sender<T> {
    /// Queues `message`, or fails if the queue is full or the channel is closed.
    pub fn try_send(&self, message: &T) -> Result<(), TransportError> {
        self.get_queue().try_push(&mut self.encode_message(message)?)
    }

    /// Waits for capacity and queues `message`. If the future is dropped, nothing was queued.
    pub async fn send(&self, message: &T) -> Result<(), TransportError> {
        self.get_queue().push(self.encode_message(message)?).await
    }

    pub fn get_progress(&self) -> &TransferProgress {
        &self.get_queue().progress
    }

    /// Closes the channel at once, and discards the queued messages.
    pub fn abort_channel(&self) {
        self.get_queue().close(TransportError::closed_locally(self.get_queue().peer));
    }

    pub fn is_closed(&self) -> bool {
        self.get_queue().is_closed()
    }

    pub async fn wait_until_closed(&self) -> TransportError {
        self.get_queue().wait_until_closed().await
    }

    fn encode_message(&self, message: &T) -> Result<Vec<u8>, TransportError> {
        encode_frame(FrameKind::Message, 0, message, self.max_message_bytes)
    }

    fn get_queue(&self) -> &SendQueue {
        &self.guard.channel.queue
    }
}

pub struct Receiver<T> {
    channel: Arc<ChannelGuard>,
    /// Bounded by the permits.
    messages: mpsc::UnboundedReceiver<(T, OwnedSemaphorePermit)>,
}

impl<T> Receiver<T> {
    /// Waits for the next message. Cancelling the call loses none. Every error is final.
    pub async fn receive(&mut self) -> Result<T, TransportError> {
        let message = self.messages.recv().await;
        let queue = &self.channel.queue;
        match (message, queue.get_error()) {
            (_, Some(error @ TransportError::Replaced { .. })) | (None, Some(error)) => Err(error),
            (Some((message, _permit)), _) => Ok(message),
            (None, None) => Err(TransportError::closed_by_peer(queue.peer)),
        }
    }
}

struct ChannelHandler<T> {
    /// `None` once the peer has ended its direction.
    messages: Option<mpsc::UnboundedSender<(T, OwnedSemaphorePermit)>>,
    budget: PollSemaphore,
    has_keepalive: bool,
}

impl<T: Message> FrameHandler for ChannelHandler<T> {
    fn poll_frame(&mut self, context: &mut Context, frame: &Frame) -> Poll<Result<(), String>> {
        match (frame.kind, &self.messages) {
            (FrameKind::Message, Some(messages)) => {
                let cost = compute_message_cost(frame, RECEIVE_QUEUE_BYTES);
                let permit = ready!(self.budget.poll_acquire_many(context, cost));
                let permit = permit.expect("the semaphore is never closed");
                let message = decode(frame.payload).map_err(|error| error.to_string())?;
                // It fails only if the receiver was dropped.
                let _ = messages.send((message, permit));
            }
            (FrameKind::End, Some(_)) => self.messages = None,
            (kind, _) => return Poll::Ready(Err(format!("unexpected kind {kind:?} on a channel"))),
        }
        Poll::Ready(Ok(()))
    }

    fn is_monitoring(&self) -> bool {
        self.has_keepalive
    }
}
