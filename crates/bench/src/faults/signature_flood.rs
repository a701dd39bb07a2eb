//! `flood_invalid_signatures`: a few extra clients send withdrawals whose signatures are well-formed
//! but invalid. The history gets only their wrong answers.

use std::time::Duration;

use anyhow::Context;
use buttonwood_client::{ErrorCode, RetryPolicy, generate_transfer_id};
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimMode, Operation, Output, OutputTerms, SignedOperation,
};
use futures::future::try_join_all;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, interval};

use super::Injection;
use super::rogue::{compute_duration, get_target_chain, record_violation};
use crate::trace::FaultTarget;

const CLIENT_COUNT: usize = 4;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// For each client. An operation that is due while this many are unanswered is not sent.
const MAX_OPERATIONS_IN_FLIGHT: usize = 5_000;

impl Injection<'_> {
    /// The target `all` stands for the sources of the trace's rows, each with its share.
    fn draw_withdrawal(&self) -> anyhow::Result<Operation> {
        let trace = self.get_trace();
        let chain = match self.fault.target {
            FaultTarget::All => {
                trace.transfers.choose(&mut rand::rng()).context("the trace has no rows")?.source
            }
            _ => get_target_chain(self.fault)?,
        };
        let output = Output {
            destination: ChainId((chain.0 + 1) % trace.chain_count),
            recipient: Address(rand::random()),
            token: trace.get_token_id(trace.filler_token),
            amount: Amount(1),
            claim_mode: ClaimMode::Automatic,
            reference: None,
            terms: OutputTerms::Final,
        };
        Ok(Operation {
            chain,
            transfer_id: generate_transfer_id(),
            valid_until_ms: self.load.get_client().get_table().get_valid_until_ms(0),
            action: Action::Withdraw { outputs: vec![output] },
            guard: None,
        })
    }

    async fn run_flooding_client(&self, index: usize, rate: f64) -> anyhow::Result<()> {
        let client = self.load.get_client().open_connection(index);
        let mut submitter = client.with_retry_policy(RetryPolicy::none()).open_submitter();
        let key = buttonwood_protocol::SecretKey::from_seed(rand::random());
        let SignedOperation { signer, signature, .. } =
            self.draw_withdrawal()?.sign(client.get_network_id(), &key);
        let (started_at, mut ticks, mut due_count) = (Instant::now(), interval(BATCH_INTERVAL), 0);
        let duration = compute_duration(self.get_trace(), self.fault);
        while started_at.elapsed() < duration {
            let answer = tokio::select! {
                answer = submitter.receive_answer() => Some(answer),
                _ = ticks.tick() => None,
            };
            let Some(answer) = answer else {
                let count = (started_at.elapsed().as_secs_f64() * rate) as usize - due_count;
                due_count += count;
                for _ in 0..count.min(MAX_OPERATIONS_IN_FLIGHT - submitter.count_pending()) {
                    let operation = self.draw_withdrawal()?;
                    let (signer, signature) = (signer.clone(), signature.clone());
                    submitter
                        .send_operation((), SignedOperation { signer, operation, signature })
                        .await;
                }
                continue;
            };
            let (_, signed, result) = submitter.verify_answer(answer).await;
            let chain = signed.operation.chain;
            match result.map(drop) {
                Err(error) if error.code == ErrorCode::InvalidSignature => {
                    self.add_count("refused_count", 1)
                }
                Err(error) if error.is_retriable() => self.add_count("retriable_count", 1),
                result => {
                    let description =
                        format!("chain {chain} answered an invalid signature with {result:?}");
                    record_violation(self.context, description);
                    break;
                }
            }
        }
        Ok(())
    }

    pub(super) async fn flood_invalid_signatures(
        &self,
        operations_per_second: u32,
    ) -> anyhow::Result<()> {
        let rate = f64::from(operations_per_second) / CLIENT_COUNT as f64;
        try_join_all((0..CLIENT_COUNT).map(|index| self.run_flooding_client(index, rate))).await?;
        Ok(())
    }
}
