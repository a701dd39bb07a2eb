//! Sends transfers with random ids as fast as the source certifies them, and verifies every receipt.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use buttonwood_client::{Client, Wallet};
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimMode, Operation, Output, OutputTerms, SignedOperation,
    TransferId,
};
use futures::future::try_join_all;

use crate::fixture::{MAX_SAMPLES, SOURCE, Sample, TOKEN};

const RECIPIENT_COUNT: u32 = 50_000;
/// Each has its own connection.
const TASK_COUNT: usize = 8;

pub struct Load {
    pub senders: Vec<Wallet>,
    pub transfer_count: usize,
    pub max_in_flight: usize,
    /// The share of transfers that stay unclaimed.
    pub manual_percent: u32,
    pub certified_count: AtomicUsize,
}

impl Load {
    /// Returns up to `MAX_SAMPLES` of the transfers, evenly spaced.
    pub async fn send_transfers(
        self: &Arc<Self>,
        client: &Client,
        urls: &[String],
    ) -> anyhow::Result<Vec<Sample>> {
        let mut tasks = Vec::new();
        for task_index in 0..TASK_COUNT {
            let mut urls = urls.to_vec();
            let first_url_index = task_index % urls.len();
            urls.rotate_left(first_url_index);
            let task = tokio::spawn(self.clone().send_share(client.with_urls(&urls)?, task_index));
            tasks.push(async { task.await? });
        }
        Ok(try_join_all(tasks).await?.into_iter().flatten().collect())
    }

    async fn send_share(
        self: Arc<Self>,
        client: Client,
        task_index: usize,
    ) -> anyhow::Result<Vec<Sample>> {
        let valid_until_ms = client.compute_valid_until_ms(Duration::from_secs(86_400)).await?;
        let mut indexes = (task_index..self.transfer_count).step_by(TASK_COUNT);
        let (mut submitter, mut samples) = (client.open_submitter(), Vec::new());
        loop {
            if submitter.count_pending() < self.max_in_flight.div_ceil(TASK_COUNT)
                && let Some(index) = indexes.next()
            {
                let signed = self.sign_transfer(&client, index, valid_until_ms);
                submitter.send_operation(index, signed).await;
                continue;
            }
            if submitter.count_pending() == 0 {
                return Ok(samples);
            }
            let answer = submitter.receive_answer().await;
            match submitter.verify_answer(answer).await {
                (index, signed, Ok(receipt)) => {
                    self.certified_count.fetch_add(1, Ordering::Relaxed);
                    if index.is_multiple_of(self.transfer_count.div_ceil(MAX_SAMPLES)) {
                        samples.push(Sample { signed, receipt });
                    }
                }
                (index, signed, Err(error)) if error.is_retriable() => {
                    submitter.send_operation(index, signed).await;
                }
                (_, _, Err(error)) => return Err(error.into()),
            }
        }
    }

    fn sign_transfer(&self, client: &Client, index: usize, valid_until_ms: u64) -> SignedOperation {
        let mut recipient = Address([1; 20]);
        recipient.0[..4].copy_from_slice(&rand::random_range(0..RECIPIENT_COUNT).to_le_bytes());
        let is_manual = rand::random_ratio(self.manual_percent, 100);
        let output = Output {
            destination: ChainId(1 + u32::from(recipient.0[0] % 2)),
            recipient,
            token: TOKEN,
            amount: Amount(1),
            claim_mode: if is_manual { ClaimMode::Manual } else { ClaimMode::Automatic },
            reference: None,
            terms: OutputTerms::Final,
        };
        let (transfer_id, action) =
            (TransferId(rand::random()), Action::Withdraw { outputs: vec![output] });
        let operation =
            Operation { chain: SOURCE, transfer_id, valid_until_ms, action, guard: None };
        self.senders[index % self.senders.len()].sign_operation(client.get_network_id(), operation)
    }
}
