//! The rate of what reads a whole history: a subscription, an export and an audit.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::time::Instant;

use anyhow::ensure;
use buttonwood_audit::{audit_export, export_chain};
use buttonwood_protocol::{Height, TransferKind};

use crate::fixture::{Fixture, SOURCE};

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
    let (path, started_at) = (fixture.directory.join("export"), Instant::now());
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
    Ok(std::fs::remove_file(path)?)
}
