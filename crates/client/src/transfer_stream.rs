//! A verified stream of one chain's certified exits or credits that resumes by itself.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::decode_field;
use buttonwood_api::proto;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{
    ChainId, EpochHeader, EpochTransfers, Hash, Height, RegistryVersion, TransferKind,
};
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use crate::Client;
use crate::failure::{Failure, accept_field, check_match};
use crate::retry::{Retry, RetryPolicy};
use crate::server::Server;

/// The latest certificate of a paused chain may never arrive.
const CURSOR_CHECK_TIMEOUT: Duration = Duration::from_secs(5);

/// Yields every certified epoch once and in order, empty ones included.
pub struct TransferStream {
    client: Client,
    cursor: Cursor,
    subscription: Option<Subscription>,
    /// Receives the next response. A cancelled caller thus restarts no timeout or backoff, and keeps
    /// none of the locks that all calls share, the connection's and the verifier's.
    task: Option<AbortOnDropHandle<Result<(Subscription, Response), ApiError>>>,
    /// The verified epochs of the latest response that are yet to be returned.
    epochs: VecDeque<EpochTransfers>,
}

/// Where the verified epochs end.
#[derive(Clone, Copy)]
struct Cursor {
    chain: ChainId,
    kind: TransferKind,
    next_height: Height,
    previous_hash: Option<Hash>,
    /// Whether the reader holds nothing of the epochs below its first height.
    is_new_reader: bool,
}

impl Cursor {
    fn report_discarded_epoch(self) -> Failure {
        let message = format!(
            "chain {} no longer has the epoch that was read before height {}; a recovery may have \
             discarded it, so reverse the transfers after the cut, and resume from there",
            self.chain, self.next_height
        );
        Failure::new(ErrorCode::NotFound, message)
    }
}

type Response = (Vec<EpochTransfers>, Cursor);

struct Subscription {
    server: Arc<Server>,
    responses: BoxStream<'static, Result<Response, Failure>>,
}

impl Client {
    /// Streams the epochs of `chain` from `from_height`, which is at least 1. It connects on first
    /// use.
    pub fn subscribe_transfers(
        &self,
        chain: ChainId,
        kind: TransferKind,
        from_height: Height,
    ) -> TransferStream {
        let cursor = Cursor {
            chain,
            kind,
            next_height: from_height,
            previous_hash: None,
            is_new_reader: false,
        };
        TransferStream {
            client: self.clone(),
            cursor,
            subscription: None,
            task: None,
            epochs: VecDeque::new(),
        }
    }

    /// After a recovery, a subscription gets only heartbeats until the chain passes `cursor` again.
    /// A failed read decides nothing: the next heartbeat repeats it.
    async fn check_cursor(&self, cursor: Cursor) -> Result<(), Failure> {
        let Some(hash) = cursor.previous_hash else { return Ok(()) };
        let is_discarded = self.fetch_latest_header(cursor.chain).await.is_some_and(|latest| {
            match latest.height.next().cmp(&cursor.next_height) {
                // Each recovery retires a key. Without one, a lower certificate is merely outdated.
                Ordering::Less => self.get_registry().get_aggregator_key().1 > RegistryVersion(0),
                Ordering::Equal => latest.compute_hash() != hash,
                Ordering::Greater => false,
            }
        });
        if is_discarded { Err(cursor.report_discarded_epoch()) } else { Ok(()) }
    }

    /// Without the hash of the epoch before `cursor`, only a certificate under the aggregator's first key
    /// shows that no recovery has replaced that epoch, because each recovery installs a key.
    async fn check_unhashed_cursor(
        &self,
        cursor: Cursor,
        is_heartbeat: bool,
    ) -> Result<(), ApiError> {
        let Cursor { chain, next_height, previous_hash: None, is_new_reader: false, .. } = cursor
        else {
            return Ok(());
        };
        if next_height <= Height(1)
            || self.get_registry().get_aggregator_key().1 == RegistryVersion(0)
        {
            return Ok(());
        }
        let height = Height(next_height.0 - 1);
        let latest_height = match is_heartbeat {
            true => self.fetch_latest_header(chain).await.map(|header| header.height),
            false => Some(next_height),
        };
        // A failed read decides nothing: the next response repeats this check.
        let Some(latest_height) = latest_height else { return Ok(()) };
        let is_original = latest_height >= height && {
            let certificate = self.get_certificate(chain, Some(height)).await?;
            let sequence = certificate.inclusion.checkpoint.checkpoint.sequence;
            self.get_registry().get_checkpoint_key(sequence).1 == RegistryVersion(0)
        };
        let message = format!(
            "the aggregator's key has changed, so a recovery may have replaced the epochs of chain \
             {chain} below height {next_height}; pass the hash of the last header that was read, or \
             declare a new reader"
        );
        is_original.then_some(()).ok_or_else(|| ApiError::new(ErrorCode::NotFound, message))
    }

    async fn fetch_latest_header(&self, chain: ChainId) -> Option<EpochHeader> {
        let client = self.with_retry_policy(RetryPolicy::from_deadline(CURSOR_CHECK_TIMEOUT));
        if let Ok(certificate) = client.get_certificate(chain, None).await {
            return Some(certificate.header.clone());
        }
        client.fetch_certified_header(chain).await.ok()?
    }

    async fn verify_epochs(
        &self,
        server: &Server,
        mut cursor: Cursor,
        response: proto::SubscribeResponse,
    ) -> Result<Response, Failure> {
        let mut epochs = Vec::with_capacity(response.epochs.len());
        for message in response.epochs {
            let epoch: EpochTransfers = accept_field(decode_field("epochs", &message.encoded))?;
            let header = &epoch.certificate.header;
            let is_next = (header.chain, header.height) == (cursor.chain, cursor.next_height);
            check_match(is_next, "the epoch's chain or height")?;
            self.verifier
                .verify(server, |keys, cache| epoch.verify(cursor.kind, keys, cache))
                .await?;
            if cursor.previous_hash.is_some_and(|hash| hash != header.previous_hash) {
                return Err(cursor.report_discarded_epoch());
            }
            cursor.next_height = header.height.next();
            cursor.previous_hash = Some(header.compute_hash());
            epochs.push(epoch);
        }
        Ok((epochs, cursor))
    }
}

impl Subscription {
    fn new(client: Client, server: Arc<Server>, cursor: Cursor) -> Self {
        let state = (client, server.clone(), cursor, None);
        let receive_response = |state: (Client, Arc<Server>, Cursor, _)| async move {
            let (client, server, cursor, stream) = state;
            let request = proto::SubscribeRequest {
                chain: Some(cursor.chain.0),
                from_height: Some(cursor.next_height.0),
                encoded_only: true,
            };
            let mut stream = match (stream, cursor.kind) {
                (Some(stream), _) => stream,
                (None, TransferKind::Exits) => server.stub.subscribe_exits(request).await?,
                (None, TransferKind::Credits) => server.stub.subscribe_credits(request).await?,
            };
            let Some(response) = stream.message().await? else { return Ok(None) };
            let (epochs, cursor) =
                client.verify_epochs(&server, cursor, response.to_owned_message()).await?;
            Ok(Some(((epochs, cursor), (client, server, cursor, Some(stream)))))
        };
        let responses = futures::stream::try_unfold(state, receive_response);
        Self { server, responses: responses.boxed() }
    }
}

impl TransferStream {
    /// Waits for the next epoch. Cancel-safe. An error is final, or means that no server answered
    /// within the retry deadline; calling again resumes without gap or repeat.
    pub async fn receive_epoch(&mut self) -> Result<EpochTransfers, ApiError> {
        loop {
            if let Some(epoch) = self.epochs.pop_front() {
                return Ok(epoch);
            }
            self.receive_response().await?;
        }
    }

    /// Returns the height of the epoch that [`Self::receive_epoch`] returns next.
    pub fn get_next_height(&self) -> Height {
        self.epochs.front().map_or(self.cursor.next_height, |epoch| epoch.certificate.header.height)
    }

    /// Returns the hash of the header before [`Self::get_next_height`], if it is known.
    pub fn get_previous_hash(&self) -> Option<Hash> {
        let next_header = self.epochs.front().map(|epoch| &epoch.certificate.header);
        next_header.map(|header| header.previous_hash).or(self.cursor.previous_hash)
    }

    /// Makes a new stream continue one whose [`Self::get_previous_hash`] was `previous_hash`.
    pub fn with_previous_hash(mut self, previous_hash: Option<Hash>) -> Self {
        self.cursor.previous_hash = previous_hash;
        self
    }

    /// Declares that the reader holds nothing of the epochs below the first height. After a change of the
    /// aggregator's key, a stream from a later height than 1 needs this or [`Self::with_previous_hash`].
    pub fn with_new_reader(mut self, is_new_reader: bool) -> Self {
        self.cursor.is_new_reader = is_new_reader;
        self
    }

    async fn receive_response(&mut self) -> Result<(), ApiError> {
        let is_resumed = self.task.is_some();
        let task = self.task.get_or_insert_with(|| {
            let response =
                receive_with_retries(self.client.clone(), self.cursor, self.subscription.take());
            AbortOnDropHandle::new(tokio::spawn(response))
        });
        let result = task.await;
        self.task = None;
        let (subscription, (epochs, cursor)) = match result.map_err(JoinError::try_into_panic) {
            Ok(received) => received?,
            Err(Ok(payload)) => std::panic::resume_unwind(payload),
            // The runtime of an earlier call has shut down.
            Err(Err(_)) if is_resumed => return Ok(()),
            Err(Err(_)) => {
                return Err(Failure::from_lost_connection("the runtime has shut down").error);
            }
        };
        (self.subscription, self.epochs, self.cursor) = (Some(subscription), epochs.into(), cursor);
        Ok(())
    }
}

async fn receive_with_retries(
    client: Client,
    cursor: Cursor,
    mut open_subscription: Option<Subscription>,
) -> Result<(Subscription, Response), ApiError> {
    let mut retry = Retry::new(&client.caller, Some(cursor.chain));
    loop {
        let mut subscription = open_subscription
            .take()
            .unwrap_or_else(|| Subscription::new(client.clone(), retry.select_server(), cursor));
        let attempt = async {
            let response = subscription.responses.next().await;
            response.ok_or_else(|| Failure::from_lost_connection("the subscription ended"))?
        };
        if let Some(response) = retry.run_attempt(&subscription.server, attempt).await? {
            client.check_unhashed_cursor(cursor, response.0.is_empty()).await?;
            if response.0.is_empty() {
                client.check_cursor(cursor).await.map_err(|failure| failure.error)?;
            }
            return Ok((subscription, response));
        }
    }
}
