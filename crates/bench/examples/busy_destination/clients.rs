//! The chain's clients: its withdrawals, its manual claims, and the subscriber that checks its credits.

use std::sync::Arc;

use anyhow::{Context, ensure};
use buttonwood_client::Client;
use buttonwood_protocol::{
    Amount, ClaimBundle, ClaimMode, Height, Position, SignedOperation, TransferKind,
};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::CHAIN;
use crate::preparation::Tick;
use crate::routers::Routers;
use crate::workload::CHAIN_COUNT;

pub async fn claim_exits(client: Client, mut bundles: Vec<ClaimBundle>) -> anyhow::Result<()> {
    while !bundles.is_empty() {
        let (results, mut retried) = (client.claim_batch(&bundles).await, Vec::new());
        for (bundle, result) in bundles.into_iter().zip(results) {
            match result.and_then(|mut receipts| receipts.remove(0)) {
                Err(error) if error.is_retriable() => retried.push(bundle),
                result => drop(result?),
            }
        }
        bundles = retried;
    }
    Ok(())
}

pub async fn submit_withdrawals(
    client: Client,
    mut batches: mpsc::UnboundedReceiver<Vec<SignedOperation>>,
) -> anyhow::Result<()> {
    let mut submitter = client.open_submitter();
    loop {
        tokio::select! {
            Some(batch) = batches.recv() => for signed in batch {
                submitter.send_operation((), signed).await;
            },
            answer = submitter.receive_answer(), if submitter.count_pending() > 0 => {
                match submitter.verify_shared_answer(answer).await {
                    ((), signed, Err(error)) if error.is_retriable() => submitter.send_operation((), signed).await,
                    ((), _, result) => drop(result?),
                }
            }
            else => return Ok(()),
        }
    }
}

struct ExpectedCredit {
    position: Position,
    amount: Amount,
    /// `None` once it is credited.
    tick_index: Option<u32>,
}

/// By source, in order of position.
pub struct CreditCheck(Vec<Vec<ExpectedCredit>>);

impl CreditCheck {
    pub fn new(ticks: &[Tick]) -> Self {
        let mut sources = Vec::from_iter((0..CHAIN_COUNT).map(|_| Vec::new()));
        for (index, tick) in (0..).zip(ticks) {
            for exit in tick.bundles.iter().flat_map(ClaimBundle::iterate_exits) {
                let (position, amount) = (exit.position, exit.payment.amount);
                let credit = ExpectedCredit { position, amount, tick_index: Some(index) };
                sources[exit.source.0 as usize].push(credit);
            }
        }
        sources.iter_mut().for_each(|credits| credits.sort_by_key(|it| it.position));
        Self(sources)
    }

    /// Prints the rate and the latency, and returns the number of credits, once each has arrived exactly once.
    pub async fn follow_credits(
        mut self,
        client: Client,
        routers: Arc<Routers>,
        get_due_time: impl Fn(usize) -> Instant,
    ) -> anyhow::Result<usize> {
        let expected_count = self.0.iter().map(Vec::len).sum();
        let mut stream = client.subscribe_transfers(CHAIN, TransferKind::Credits, Height(1));
        let (mut latencies, mut counts_by_second) = ([Vec::new(), Vec::new()], Vec::new());
        while latencies[0].len() + latencies[1].len() < expected_count {
            let (credits, now) = (stream.receive_epoch().await?.transfers, Instant::now());
            for credit in &credits {
                let expected = &mut self.0[credit.source.0 as usize];
                let index = expected.binary_search_by_key(&credit.position, |it| it.position).ok();
                let expected = index.map(|index| &mut expected[index]);
                let expected = expected.with_context(|| format!("{credit:?} was never sent"))?;
                ensure!(expected.amount == credit.payment.amount, "{credit:?} has another amount");
                let tick_index = expected.tick_index.take();
                let tick_index = tick_index.with_context(|| format!("{credit:?} is a repeat"))?;
                latencies[credit.payment.claim_mode as usize]
                    .push(now - get_due_time(tick_index as usize));
            }
            let automatic =
                credits.iter().filter(|it| it.payment.claim_mode == ClaimMode::Automatic);
            routers.record_credits(automatic.map(|credit| credit.source));
            let second = (now - get_due_time(0)).as_secs() as usize;
            counts_by_second.resize(second + 1, (0, 0));
            let (credit_count, epoch_count) = &mut counts_by_second[second];
            (*credit_count, *epoch_count) = (*credit_count + credits.len(), *epoch_count + 1);
        }
        let rate = expected_count as f64 / get_due_time(0).elapsed().as_secs_f64();
        let [automatic, manual] = latencies.map(|mut latencies| {
            latencies.sort_unstable();
            let get_percentile = |percent| latencies.get(latencies.len() * percent / 100).copied();
            [50, 99].map(|percent: usize| get_percentile(percent).unwrap_or_default().as_millis())
        });
        let counts = counts_by_second
            .iter()
            .map(|(credits, epochs)| format!("{}/{epochs}", credits / 1_000));
        println!(
            "thousands of credits/epochs in each second: {}",
            Vec::from_iter(counts).join(" ")
        );
        println!(
            "{expected_count} credits at {rate:.0}/s: p50 and p99 {automatic:?} ms, of manual claims {manual:?} ms"
        );
        Ok(expected_count)
    }
}
