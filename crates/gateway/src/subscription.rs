//! Streams a chain's certified exits or credits. Subscribers at the same height share one long poll.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use buttonwood_api::field::{parse_chain, parse_height};
use buttonwood_api::{Detail, proto};
use buttonwood_messages::chain::{ContinueTransfers, ReadTransfers};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, Height, TransferKind};
use connectrpc::CodecFormat;
use futures::Stream;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::admission::Permit;
use crate::clients::{Client, Reservation};
use crate::gateway::{CallResult, Gateway};
use crate::transfer_page::{EncodedPage, PageEncoder, SharedPage};

/// The items that a subscription counts as. They cover its polls, so no load refuses one of those.
const SUBSCRIPTION_ITEMS: usize = 64;
/// A smaller page reaches its client in about a round trip.
const MIN_PREFETCH_TRANSFERS: usize = 4_096;
/// What reading ahead counts as in its client's account: the largest poll's result, in memory.
const PREFETCH_BYTES: usize = 20 << 20;
/// The server reads ahead only for a subscriber that has taken its last message within this time.
const MAX_PREFETCH_SEND_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PollKey {
    chain: ChainId,
    kind: TransferKind,
    from_height: Height,
    /// Whether its subscribers have received a page. Only then may they get one that was built
    /// before they asked, and so may predate a key rotation.
    is_continuation: bool,
}

/// At least one page.
type PollResult = CallResult<Vec<Arc<SharedPage>>>;
type Poll = watch::Receiver<Option<PollResult>>;
/// The polls in flight. Each holds a permit.
pub(crate) type Polls = BTreeMap<PollKey, Poll>;

async fn wait_for_pages(mut poll: Poll) -> PollResult {
    let result = poll.wait_for(Option::is_some).await.ok().and_then(|value| value.clone());
    result.ok_or_else(|| ApiError::new(ErrorCode::Unavailable, "the server is stopping"))?
}

/// What follows the page that a subscriber is receiving.
struct Prefetch {
    pages: VecDeque<Arc<SharedPage>>,
    /// Of the epochs after `pages`.
    poll: Option<Poll>,
    _reservation: Reservation,
}

struct Subscription {
    gateway: Arc<Gateway>,
    permit: Arc<Permit>,
    encoder: PageEncoder,
    /// Of the next page.
    key: PollKey,
    prefetch: Option<Prefetch>,
    sent_at: Option<Instant>,
}

impl Gateway {
    pub fn subscribe(
        self: Arc<Self>,
        client: Client,
        kind: TransferKind,
        request: proto::SubscribeRequest,
        format: CodecFormat,
    ) -> CallResult<impl Stream<Item = CallResult<EncodedPage>> + use<>> {
        let chain = parse_chain("chain", request.chain)?;
        let from_height = parse_height("from_height", request.from_height)?;
        let detail = Detail::from_encoded_only(request.encoded_only);
        let subscription = Subscription {
            permit: Arc::new(self.admission.try_acquire(client.id, chain, SUBSCRIPTION_ITEMS)?),
            gateway: self,
            encoder: PageEncoder { account: client.subscription_bytes, detail, format },
            key: PollKey { chain, kind, from_height, is_continuation: false },
            prefetch: None,
            sent_at: None,
        };
        Ok(futures::stream::try_unfold(subscription, |mut subscription| async move {
            Ok(Some((subscription.read_message().await?, subscription)))
        }))
    }
}

impl PollKey {
    fn skip_page(self, page: &SharedPage) -> Self {
        let from_height = Height(self.from_height.0.saturating_add(page.epochs.len() as u64));
        Self {
            from_height,
            is_continuation: self.is_continuation || from_height > self.from_height,
            ..self
        }
    }
}

impl Subscription {
    async fn read_message(&mut self) -> CallResult<EncodedPage> {
        let is_fast = self.sent_at.is_some_and(|time| time.elapsed() <= MAX_PREFETCH_SEND_TIME);
        // A slow subscriber polls as a new one does, for a short page.
        self.key.is_continuation &= is_fast;
        let prefetch = self.prefetch.take().map(|prefetch| (prefetch.pages, prefetch.poll));
        let (mut pages, poll) = prefetch.unwrap_or_default();
        if pages.is_empty() {
            pages = VecDeque::from(match poll {
                Some(poll) => wait_for_pages(poll).await?,
                None => self.poll_transfers().await?,
            });
        }
        let page = pages.pop_front().expect("a poll has at least one page");
        self.key = self.key.skip_page(&page);
        // Without a prefetch, the remaining pages are dropped, and polled again later.
        let is_large = page.count_transfers() >= MIN_PREFETCH_TRANSFERS || !pages.is_empty();
        self.prefetch =
            (is_fast && is_large).then_some(pages).and_then(|pages| self.start_prefetch(pages));
        let message = self.encoder.encode_page(page, self.key.from_height).await;
        self.sent_at = Some(Instant::now());
        let refusals = self.gateway.admission.get_refusals();
        Ok(message.inspect_err(|_| refusals.add_count("buffered_bytes", 1))?)
    }

    /// Keeps `pages`, or without any starts the next poll, so that the chain sends while the client receives.
    fn start_prefetch(&self, pages: VecDeque<Arc<SharedPage>>) -> Option<Prefetch> {
        let _reservation = Reservation::reserve_spare_bytes(&self.encoder.account, PREFETCH_BYTES)?;
        Some(Prefetch { poll: pages.is_empty().then(|| self.join_poll()), pages, _reservation })
    }

    async fn poll_transfers(&self) -> PollResult {
        // New subscribers take no epoch from a poll that began before them. They share the next one.
        let earlier_poll =
            (!self.key.is_continuation).then(|| self.gateway.polls.lock().get(&self.key).cloned());
        if let Some(poll) = earlier_poll.flatten() {
            let pages = wait_for_pages(poll).await?;
            if pages[0].epochs.is_empty() {
                return Ok(pages);
            }
        }
        wait_for_pages(self.join_poll()).await
    }

    fn join_poll(&self) -> Poll {
        let (mut polls, key) = (self.gateway.polls.lock(), self.key);
        if let Some(receiver) = polls.get(&key) {
            return receiver.clone();
        }
        let (sender, receiver) = watch::channel(None);
        polls.insert(key, receiver.clone());
        // A task of its own, so that the poll does not depend on its first subscriber.
        let (gateway, permit) = (self.gateway.clone(), self.permit.clone());
        tokio::spawn(async move {
            let call = ReadTransfers { kind: key.kind, from_height: key.from_height };
            let result = match key.is_continuation {
                true => gateway.call_admitted(&permit, None, ContinueTransfers(call)).await,
                false => gateway.call_admitted(&permit, None, call).await,
            };
            gateway.polls.lock().remove(&key);
            sender.send_replace(Some(result.map(SharedPage::split_epochs)));
        });
        receiver
    }
}
