//! Compares every transfer that the load had been acknowledged with the recovered network.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use buttonwood_client::Client;
use buttonwood_client::messages::aggregator::NetworkStatus;
use buttonwood_protocol::{ChainId, ClaimMode, Exit, Height, Position, TransferKind};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use crate::history::{Call, Event, HeaderId, ObservedExit, Reply, read_history};
use crate::load::build_transfer_id;

const MAX_CONCURRENT_CHAINS: usize = 32;
const CREDIT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug, Default, Serialize)]
pub struct Comparison {
    pub acknowledged_withdrawal_count: u64,
    pub acknowledged_credit_count: u64,
    /// Those from after the cut that the recovered network lacks.
    pub lost_withdrawal_count: u64,
    /// From the first acknowledgement that the cut lacks to the last one of the load.
    pub lost_ms: u64,
    /// Each automatic one is credited exactly once.
    pub recovered_exit_count: u64,
}

/// With the height of the epoch that has the exit or its credit.
type IncludedExit = (Height, Exit);

/// One chain's exits or credits, in the order of their epochs.
#[derive(Default)]
struct Transfers {
    /// By height, from 1.
    headers: Vec<HeaderId>,
    exits: Vec<IncludedExit>,
}

impl Transfers {
    async fn read_new_epochs(
        &mut self,
        client: &Client,
        chain: ChainId,
        kind: TransferKind,
    ) -> anyhow::Result<()> {
        let last_height = client.get_certificate(chain, None).await?.header.height;
        let first_height = Height(self.headers.len() as u64 + 1);
        let mut stream =
            client.subscribe_transfers(chain, kind, first_height).with_new_reader(true);
        while (self.headers.len() as u64) < last_height.0 {
            let epoch = stream.receive_epoch().await?;
            let header = &epoch.certificate.header;
            ensure!(header.height.0 == self.headers.len() as u64 + 1, "the stream skips an epoch");
            self.headers.push(header.into());
            self.exits.extend(epoch.transfers.into_iter().map(|exit| (header.height, exit)));
        }
        Ok(())
    }
}

async fn read_chains(
    client: &Client,
    chains: &mut [Transfers],
    kind: TransferKind,
) -> anyhow::Result<()> {
    let reads = stream::iter((0..).map(ChainId).zip(chains)).map(|(chain, transfers)| async move {
        let read = transfers.read_new_epochs(client, chain, kind).await;
        read.with_context(|| format!("cannot read chain {chain}"))
    });
    reads.buffer_unordered(MAX_CONCURRENT_CHAINS).try_collect().await
}

/// Fails if a position has two of `chains`' transfers.
fn index_transfers(
    chains: &[Transfers],
) -> anyhow::Result<BTreeMap<(ChainId, Position), &IncludedExit>> {
    let mut index = BTreeMap::new();
    for entry @ (_, exit) in chains.iter().flat_map(|chain| &chain.exits) {
        let previous = index.insert((exit.source, exit.position), entry);
        ensure!(
            previous.is_none(),
            "exit {} of chain {} appears twice",
            exit.position,
            exit.source
        );
    }
    Ok(index)
}

/// Returns each chain's exits and credits, once every automatic exit is credited.
async fn read_settled_chains(
    client: &Client,
    chain_count: usize,
) -> anyhow::Result<[Vec<Transfers>; 2]> {
    let [mut exits, mut credits] =
        [(); 2].map(|()| Vec::from_iter((0..chain_count).map(|_| Transfers::default())));
    read_chains(client, &mut exits, TransferKind::Exits).await?;
    let (exit_index, deadline) = (index_transfers(&exits)?, Instant::now() + CREDIT_TIMEOUT);
    loop {
        let is_last_attempt = Instant::now() >= deadline;
        read_chains(client, &mut credits, TransferKind::Credits).await?;
        let credit_index = index_transfers(&credits)?;
        for (key, (_, credit)) in &credit_index {
            let exit = exit_index.get(key).map(|(_, exit)| exit);
            ensure!(exit == Some(credit), "the credit of {key:?} has no such exit");
        }
        let waiting = exit_index.iter().find(|(key, (_, exit))| {
            exit.payment.claim_mode == ClaimMode::Automatic && !credit_index.contains_key(key)
        });
        match waiting {
            None => return Ok([exits, credits]),
            Some((key, _)) if is_last_attempt => bail!("exit {key:?} is not credited"),
            Some(_) => sleep(Duration::from_secs(1)).await,
        }
    }
}

/// Fails unless each acknowledgement up to `cut` holds, with its header, position and transfer id.
pub async fn compare_acknowledgements(
    client: &Client,
    cut: &NetworkStatus,
    history_path: &Path,
) -> anyhow::Result<Comparison> {
    let [exits, credits] = read_settled_chains(client, cut.chains.len()).await?;
    let index_by_id = |chains| {
        let entries = index_transfers(chains)?.into_values();
        let count = entries.len();
        let index =
            BTreeMap::from_iter(entries.map(|it| ((it.1.source, it.1.payment.transfer_id), it)));
        ensure!(index.len() == count, "a transfer id has been executed twice");
        Ok(BTreeMap::from_iter(index.into_iter().map(|((_, id), entry)| (id, entry))))
    };
    let (exit_index, credit_index) = (index_by_id(&exits)?, index_by_id(&credits)?);
    let mut comparison = Comparison {
        recovered_exit_count: exits.iter().map(|chain| chain.exits.len() as u64).sum(),
        ..Comparison::default()
    };
    let (mut first_lost_us, mut last_us) = (u64::MAX, 0);
    // Returns whether the transfer exists.
    let mut check = |index: &BTreeMap<_, &IncludedExit>,
                     header: HeaderId,
                     exit: &ObservedExit,
                     time_us: u64| {
        let ObservedExit::Matched { transfer, position, .. } = exit else {
            bail!("the load was acknowledged an exit that it had not sent");
        };
        let (found, chain) = (index.get(&build_transfer_id(*transfer)), header.chain.0 as usize);
        last_us = last_us.max(time_us);
        if header.height > cut.chains[chain].header.height {
            first_lost_us = first_lost_us.min(time_us);
        } else {
            ensure!(
                exits[chain].headers.get(header.height.0 as usize - 1) == Some(&header)
                    && found.is_some_and(
                        |(height, exit)| (*height, exit.position) == (header.height, *position)
                    ),
                "transfer {transfer} was acknowledged in {header:?}, before the cut, and is gone"
            );
        }
        Ok(found.is_some())
    };
    read_history(history_path, |event| {
        match event {
            Event::Call(Call { result: Ok(Reply::Withdrawn(receipt)), received_us, .. }) => {
                let is_kept = check(&exit_index, receipt.header, &receipt.exit, received_us)?;
                comparison.acknowledged_withdrawal_count += 1;
                comparison.lost_withdrawal_count += u64::from(!is_kept);
            }
            Event::Epoch { received_us, epoch, credits } => {
                for credit in credits {
                    check(&credit_index, epoch.header, &credit, received_us)?;
                    comparison.acknowledged_credit_count += 1;
                }
            }
            _ => {}
        }
        Ok(())
    })?;
    ensure!(comparison.acknowledged_credit_count > 0, "the load's history has no credit");
    Ok(Comparison { lost_ms: last_us.saturating_sub(first_lost_us) / 1_000, ..comparison })
}
