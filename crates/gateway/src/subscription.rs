//! Streams a chain's certified exits or credits. Subscribers at the same height share one long poll.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_api::field::{parse_chain, parse_height};
use buttonwood_api::{Detail, proto};
use buttonwood_messages::chain::{ClientId, ContinueTransfers, ReadTransfers};
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{ChainId, Height, TransferKind};
use connectrpc::CodecFormat;
use futures::Stream;
use tokio::sync::watch;

use crate::clients::{Client, Reservation};
use crate::gateway::{CallResult, Gateway};
use crate::transfer_page::{EncodedPage, PageEncoder, SharedPage};

/// The items that a subscription, and each poll that it starts, counts as.
const SUBSCRIPTION_ITEMS: usize = 64;
/// A smaller page reaches its client in about a round trip.
const MIN_PREFETCH_TRANSFERS: usize = 4_096;
/// What a prefetched page counts as in its client's account: the largest, in memory.
const PREFETCH_BYTES: usize = 20 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PollKey {
    chain: ChainId,
    kind: TransferKind,
    from_height: Height,
    /// Whether its subscribers have received a page. Only then may they get one that was built
    /// before they asked, and so may predate a key rotation.
    is_continuation: bool,
}

type PollResult = CallResult<Arc<SharedPage>>;
type Poll = watch::Receiver<Option<PollResult>>;
/// The polls in flight. Each holds a permit.
pub(crate) type Polls = BTreeMap<PollKey, Poll>;

async fn wait_for_page(mut poll: Poll) -> PollResult {
    let result = poll.wait_for(Option::is_some).await.ok().and_then(|value| value.clone());
    result.ok_or_else(|| ApiError::new(ErrorCode::Unavailable, "the server is stopping"))?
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
        let (client, encoder) =
            (client.id, PageEncoder { account: client.response_bytes, detail, format });
        let permit = self.admission.try_acquire(client, chain, SUBSCRIPTION_ITEMS)?;
        let state = (self, permit, encoder, from_height, None);
        Ok(futures::stream::try_unfold(
            state,
            move |(gateway, permit, encoder, height, prefetch)| async move {
                let is_continuation = height > from_height;
                let key = PollKey { chain, kind, from_height: height, is_continuation };
                let page = match prefetch {
                    Some((poll, _reservation)) => wait_for_page(poll).await?,
                    None => gateway.poll_transfers(client, key).await?,
                };
                let height = Height(height.0.saturating_add(page.epochs.len() as u64));
                let next_key = PollKey { from_height: height, is_continuation: true, ..key };
                let prefetch = gateway.prefetch_page(client, &encoder, &page, next_key);
                let page = encoder.encode_page(page, height).await;
                let refusals = gateway.admission.get_refusals();
                let page = page.inspect_err(|_| refusals.add_count("buffered_bytes", 1))?;
                Ok(Some((page, (gateway, permit, encoder, height, prefetch))))
            },
        ))
    }

    /// Starts the poll after a large `page`, so that the chain sends while the client receives.
    fn prefetch_page(
        self: &Arc<Self>,
        client: ClientId,
        encoder: &PageEncoder,
        page: &SharedPage,
        next_key: PollKey,
    ) -> Option<(Poll, Reservation)> {
        let transfer_count: usize = page.epochs.iter().map(|epoch| epoch.transfers.len()).sum();
        if transfer_count < MIN_PREFETCH_TRANSFERS {
            return None;
        }
        let reservation = Reservation::reserve_spare_bytes(&encoder.account, PREFETCH_BYTES)?;
        Some((self.join_poll(client, next_key).ok()?, reservation))
    }

    async fn poll_transfers(self: &Arc<Self>, client: ClientId, key: PollKey) -> PollResult {
        // New subscribers take no epoch from a poll that began before them. They share the next one.
        let earlier_poll = (!key.is_continuation).then(|| self.polls.lock().get(&key).cloned());
        if let Some(poll) = earlier_poll.flatten() {
            let page = wait_for_page(poll).await?;
            if page.epochs.is_empty() {
                return Ok(page);
            }
        }
        wait_for_page(self.join_poll(client, key)?).await
    }

    fn join_poll(self: &Arc<Self>, client: ClientId, key: PollKey) -> Result<Poll, ApiError> {
        let mut polls = self.polls.lock();
        if let Some(receiver) = polls.get(&key) {
            return Ok(receiver.clone());
        }
        let PollKey { chain, kind, from_height, is_continuation } = key;
        let permit = self.admission.try_acquire(client, chain, SUBSCRIPTION_ITEMS)?;
        let (sender, receiver) = watch::channel(None);
        polls.insert(key, receiver.clone());
        // A task of its own, so that the poll does not depend on its first subscriber.
        let gateway = self.clone();
        tokio::spawn(async move {
            let call = ReadTransfers { kind, from_height };
            let result = match is_continuation {
                true => gateway.call_admitted(&permit, None, ContinueTransfers(call)).await,
                false => gateway.call_admitted(&permit, None, call).await,
            };
            gateway.polls.lock().remove(&key);
            sender.send_replace(Some(result.map(SharedPage::new)));
        });
        Ok(receiver)
    }
}
