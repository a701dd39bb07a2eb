//! Encodes one message of a subscription, within its client's share of memory and CPU.

use std::sync::{Arc, OnceLock};

use buttonwood_api::{Detail, proto};
use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    EpochTransfers, Exit, Height, PaymentTerms, measure_encoding, measure_reference,
};
use buttonwood_runtime::Host;
use bytes::Bytes;
use connectrpc::{CodecFormat, ConnectError, Encodable};

use crate::clients::{ByteAccount, Reservation};

/// Formatting more addresses and hashes than this would delay the thread's other calls.
const MAX_INLINE_TEXT_ITEMS: usize = 256;

/// What a gRPC client accepts by default.
const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// An upper bound for one transfer in protobuf, encoded and readable, without its reference.
const TRANSFER_BYTES: usize = 320;
/// A certificate is sent encoded and readable, and the latter has its hashes in hexadecimal.
const CERTIFICATE_EXPANSION: usize = 5;

/// Bounds the readable and the encoded terms of an exit that has some.
const TERMS_BYTES: usize = 32;

fn estimate_bytes(Exit { payment, .. }: &Exit) -> usize {
    TRANSFER_BYTES
        + payment.reference.as_ref().map_or(0, |it| 2 * measure_reference(Some(it)) + 1)
        + if payment.terms == PaymentTerms::Final { 0 } else { TERMS_BYTES }
}

/// One message of a poll's result. Its subscribers share each encoding.
pub(crate) struct SharedPage {
    pub epochs: Vec<EpochTransfers>,
    /// By whether it is readable, and whether it is JSON.
    encodings: [[OnceLock<Bytes>; 2]; 2],
}

impl SharedPage {
    pub fn new(epochs: Vec<EpochTransfers>) -> Arc<Self> {
        Arc::new(Self { epochs, encodings: Default::default() })
    }

    /// Returns at least one page. Only a page of a single epoch can exceed [`MAX_MESSAGE_BYTES`].
    pub fn split_epochs(epochs: Vec<EpochTransfers>) -> Vec<Arc<Self>> {
        let (mut pages, mut page, mut page_bytes) = (Vec::new(), Vec::new(), 0);
        for epoch in epochs {
            let returned = epoch.returned_claims.iter().map(|(_, exit)| exit);
            let epoch_bytes =
                epoch.transfers.iter().chain(returned).map(estimate_bytes).sum::<usize>()
                    + CERTIFICATE_EXPANSION * measure_encoding(&*epoch.certificate);
            if page_bytes + epoch_bytes > MAX_MESSAGE_BYTES && !page.is_empty() {
                pages.push(Self::new(std::mem::take(&mut page)));
                page_bytes = 0;
            }
            page_bytes += epoch_bytes;
            page.push(epoch);
        }
        pages.push(Self::new(page));
        pages
    }

    pub fn count_transfers(&self) -> usize {
        self.epochs.iter().map(|epoch| epoch.transfers.len()).sum()
    }

    fn get_encoding(&self, detail: Detail, format: CodecFormat) -> &OnceLock<Bytes> {
        &self.encodings[usize::from(detail == Detail::Readable)]
            [usize::from(format == CodecFormat::Json)]
    }
}

/// A `SubscribeResponse` in the format of its call.
pub(crate) struct EncodedPage(Bytes);

impl Encodable<proto::SubscribeResponse> for EncodedPage {
    fn encode(&self, _: CodecFormat) -> Result<Bytes, ConnectError> {
        Ok(self.0.clone())
    }
}

#[derive(Clone)]
pub(crate) struct PageEncoder {
    pub account: Arc<ByteAccount>,
    pub detail: Detail,
    pub format: CodecFormat,
}

impl PageEncoder {
    pub async fn encode_page(
        &self,
        page: Arc<SharedPage>,
        next_height: Height,
    ) -> Result<EncodedPage, ApiError> {
        let item_count: usize = page
            .epochs
            .iter()
            .map(|epoch| 1 + epoch.transfers.len() + epoch.returned_claims.len())
            .sum();
        let mut reservation = Reservation::new(&self.account);
        reservation.try_add_bytes(item_count * size_of::<Exit>())?;
        let Self { account, detail, format } = self.clone();
        let shared_page = page.clone();
        let encode = move || {
            let bytes = page.get_encoding(detail, format).get().cloned().unwrap_or_else(|| {
                let epochs =
                    page.epochs.iter().map(|epoch| proto::EpochTransfers::new(epoch, detail));
                let response = proto::SubscribeResponse {
                    epochs: epochs.collect(),
                    next_height: Some(next_height.0),
                };
                Encodable::encode(&response, format).expect("a bounded page has an encoding")
            });
            // `get_or_init` would block this thread while another client encodes the page.
            let _ = page.get_encoding(detail, format).set(bytes.clone());
            EncodedPage(Reservation::track_bytes(&account, bytes))
        };
        if detail != Detail::Readable && format != CodecFormat::Json {
            return Ok(encode());
        }
        let _guard = self.account.encoder_lock.lock().await;
        self.account.check_limit()?;
        if item_count <= MAX_INLINE_TEXT_ITEMS
            || shared_page.get_encoding(detail, format).get().is_some()
        {
            // One epoch wakes all of a client's streams. They now queue for `encoder_lock`, instead of
            // each encoding its page ahead of other clients' tasks.
            tokio::task::yield_now().await;
            return Ok(encode());
        }
        Ok(Host::real().run_blocking(encode).await)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn subscribers_of_a_page_share_one_encoding_for_each_detail_and_format() {
        let (page, mut pointers) = (SharedPage::new(Vec::new()), BTreeSet::new());
        for detail in [Detail::Readable, Detail::EncodedOnly] {
            for format in [CodecFormat::Json, CodecFormat::Proto] {
                let encode_for_new_client = async || {
                    let encoder =
                        PageEncoder { account: ByteAccount::new(&Arc::default()), detail, format };
                    encoder.encode_page(page.clone(), Height(1)).await.unwrap().0
                };
                let (first, second) =
                    (encode_for_new_client().await, encode_for_new_client().await);
                assert_eq!(first.as_ptr(), second.as_ptr());
                pointers.insert(first.as_ptr());
            }
        }
        assert_eq!(pointers.len(), 4);
    }

    #[tokio::test]
    async fn text_pages_of_one_client_delay_another_task_by_at_most_one_page() {
        let cases = [
            (Detail::Readable, CodecFormat::Json),
            (Detail::Readable, CodecFormat::Proto),
            (Detail::EncodedOnly, CodecFormat::Json),
        ];
        for (detail, format) in cases {
            let encoder =
                PageEncoder { account: ByteAccount::new(&Arc::default()), detail, format };
            let (page_count, mut streams) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
            for _ in 0..300 {
                let (encoder, page_count) = (encoder.clone(), page_count.clone());
                streams.spawn(async move {
                    encoder.encode_page(SharedPage::new(Vec::new()), Height(1)).await.unwrap();
                    page_count.fetch_add(1, Ordering::Relaxed);
                });
            }
            let other_task = tokio::spawn(async move { page_count.load(Ordering::Relaxed) });
            let preceding_count = other_task.await.unwrap();
            assert!(
                preceding_count <= 1,
                "{preceding_count} {detail:?} {format:?} pages ran first"
            );
            streams.join_all().await;
        }
    }
}
