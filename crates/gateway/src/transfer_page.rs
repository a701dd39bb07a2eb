//! Encodes one message of a subscription, within its client's share of memory and CPU.

use std::sync::Arc;

use buttonwood_api::{Detail, proto};
use buttonwood_messages::ApiError;
use buttonwood_protocol::{EpochTransfers, Exit, Height};
use buttonwood_runtime::Host;
use bytes::Bytes;
use connectrpc::{CodecFormat, ConnectError, Encodable};

use crate::clients::{ByteAccount, Reservation};

/// Formatting more addresses and hashes than this would delay the thread's other calls.
const MAX_INLINE_READABLE_ITEMS: usize = 256;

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
        epochs: Arc<Vec<EpochTransfers>>,
        next_height: Height,
    ) -> Result<EncodedPage, ApiError> {
        let item_count: usize = epochs.iter().map(|epoch| 1 + epoch.transfers.len()).sum();
        let mut reservation = Reservation::new(&self.account);
        reservation.try_add_bytes(item_count * size_of::<Exit>())?;
        let Self { account, detail, format } = self.clone();
        let encode = move || {
            let epochs = epochs.iter().map(|epoch| proto::EpochTransfers::new(epoch, detail));
            let response = proto::SubscribeResponse {
                epochs: epochs.collect(),
                next_height: Some(next_height.0),
            };
            let bytes =
                Encodable::encode(&response, format).expect("a bounded page has an encoding");
            EncodedPage(Reservation::track_bytes(&account, bytes))
        };
        if detail != Detail::Readable || item_count <= MAX_INLINE_READABLE_ITEMS {
            return Ok(encode());
        }
        let _guard = self.account.encoder_lock.lock().await;
        self.account.check_limit()?;
        Ok(Host::real().run_blocking(encode).await)
    }
}
