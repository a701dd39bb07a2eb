//! The rate of what reads a whole history: a subscription, an export, an audit and a catch-up.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use buttonwood_audit::{audit_export, export_chain};
use buttonwood_client::RetryPolicy;
use buttonwood_protocol::{GroupId, Height, NodeId, REPLICA_COUNT, TransferKind};

use crate::fixture::{Fixture, SOURCE};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1_800);

pub async fn time_replay(fixture: &Fixture) -> anyhow::Result<()> {
    let name = "subscription from height 1";
    if fixture.is_selected(name) {
        let (started_at, mut count) = (Instant::now(), 0);
        let mut stream = fixture.client.subscribe_transfers(SOURCE, TransferKind::Exits, Height(1));
        while count < fixture.transfer_count {
            count += stream.receive_epoch().await?.transfers.len();
        }
        fixture.print_rate(name, started_at.elapsed(), "");
    }
    Ok(())
}

pub async fn time_export_and_audit(fixture: &Fixture) -> anyhow::Result<()> {
    if !fixture.is_selected("export") {
        return Ok(());
    }
    let (path, started_at) = (fixture.directory.path().join("export"), Instant::now());
    export_chain(&fixture.client, SOURCE, BufWriter::new(File::create(&path)?)).await?;
    let size = format!("({:.1} MB)", path.metadata()?.len() as f64 / 1e6);
    fixture.print_rate("export", started_at.elapsed(), &size);

    for (name, thread_count) in [("audit on all cores", 0), ("audit on one core", 1)] {
        if fixture.is_selected(name) {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
            let (file, started_at) = (BufReader::new(File::open(&path)?), Instant::now());
            let totals = pool.install(|| audit_export(file, None))?.get_totals();
            ensure!(totals.exit_count == fixture.transfer_count as u64, "audited {totals:?}");
            fixture.print_rate(name, started_at.elapsed(), "");
        }
    }
    Ok(())
}

pub async fn time_catch_up(fixture: &Fixture) -> anyhow::Result<()> {
    let name = "catch-up of a wiped replica";
    if !fixture.is_selected(name) {
        return Ok(());
    }
    let (cluster, group) = (&fixture.cluster, GroupId::Chain(SOURCE));
    let leader = cluster.find_leader(group, CATCH_UP_TIMEOUT).await?;
    let index = (0..REPLICA_COUNT).find(|&index| NodeId::Replica { group, index } != leader);
    let index = index.context("the group has no follower")?;
    let node = NodeId::Replica { group, index };
    let height = fixture.client.get_certificate(SOURCE, None).await?.header.height;
    cluster.kill_node(node)?;
    std::fs::remove_dir_all(cluster.get_deployment().get_data_directory(node))?;

    let started_at = Instant::now();
    cluster.start_node(node)?;
    let client = fixture.client.with_retry_policy(RetryPolicy::none());
    while !client
        .get_replica_status(SOURCE, Some(index))
        .await
        .is_ok_and(|status| status.committed_height >= height)
    {
        ensure!(started_at.elapsed() < CATCH_UP_TIMEOUT, "{node} has not reached height {height}");
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    fixture.print_rate(name, started_at.elapsed(), "");
    Ok(())
}
