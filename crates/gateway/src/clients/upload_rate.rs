//! Bounds the rate at which the server reads one client's large request bodies.
//!
//! A body is copied and decoded before any limit on items can refuse it.

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_runtime::Throttle;
use tokio::sync::Mutex;

use super::Client;

/// This much of each body is not charged.
const FREE_BODY_BYTES: u64 = 64 << 10;
/// Also the burst.
const BYTES_PER_SECOND: u64 = 32 << 20;

pub(super) fn create_upload_throttle() -> Mutex<Throttle> {
    Mutex::new(Throttle::new(BYTES_PER_SECOND, BYTES_PER_SECOND))
}

/// The charge for one request's body.
pub(crate) struct UploadCharge {
    client: Client,
    paid_bytes: u64,
}

impl UploadCharge {
    pub fn new(client: Client) -> Self {
        Self { client, paid_bytes: FREE_BODY_BYTES }
    }

    /// Waits until the first `byte_count` bytes of the body may be read. An unread body fills its
    /// connection's window, so a proxy's client is refused instead while another of its bodies waits.
    pub async fn pay_for_bytes(&mut self, byte_count: u64) -> Result<(), ApiError> {
        if byte_count <= self.paid_bytes {
            return Ok(());
        }
        let throttle = &self.client.request_bytes.upload_throttle;
        let mut throttle = match self.client.is_proxied {
            false => throttle.lock().await,
            true => throttle.try_lock().map_err(|_| {
                let message = format!("this client uploads over {BYTES_PER_SECOND} bytes a second");
                ApiError::new(ErrorCode::Overloaded, message)
            })?,
        };
        throttle.charge_cost(byte_count - self.paid_bytes).await;
        self.paid_bytes = byte_count;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use buttonwood_messages::chain::ClientId;
    use futures::future::join_all;
    use tokio::time::Instant;

    use super::*;
    use crate::clients::ByteAccount;

    #[tokio::test(start_paused = true)]
    async fn large_bodies_wait_or_are_refused_and_delay_no_small_body_or_other_client() {
        let [direct, proxied, other] = [false, true, false].map(|is_proxied| {
            let account = ByteAccount::new(&Arc::default());
            let [request_bytes, response_bytes, subscription_bytes] =
                [(); 3].map(|()| account.clone());
            Client {
                credential: Default::default(),
                id: ClientId(0),
                request_bytes,
                response_bytes,
                subscription_bytes,
                is_proxied,
            }
        });
        let (started_at, large) = (Instant::now(), FREE_BODY_BYTES + BYTES_PER_SECOND);
        let bodies = [
            (&direct, large, Some(0)),
            (&direct, large, Some(1)),
            (&direct, large, Some(2)),
            (&direct, FREE_BODY_BYTES, Some(0)),
            (&proxied, large, Some(0)),
            (&proxied, large, Some(1)),
            (&proxied, large, None),
            (&other, large, Some(0)),
        ];
        let waits_s = join_all(bodies.map(async |(client, byte_count, _)| {
            let result = UploadCharge::new(client.clone()).pay_for_bytes(byte_count).await;
            result.ok().map(|()| started_at.elapsed().as_secs())
        }));
        assert_eq!(waits_s.await, bodies.map(|(.., expected_s)| expected_s));
    }
}
