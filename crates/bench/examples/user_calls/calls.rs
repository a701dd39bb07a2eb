//! The latency of single calls through a gateway, one at a time. Each is about a different transfer.

use std::time::Instant;

use anyhow::ensure;
use buttonwood_client::listings::{HistoryQuery, Order, PageRequest, UnclaimedQuery, WalletRole};
use buttonwood_client::{GetClaimProof, Stage};
use buttonwood_protocol::{Address, Exit};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{Fixture, SOURCE, Sample, TOKEN};

async fn time_call(
    fixture: &Fixture,
    name: &str,
    call: impl AsyncFn(&Sample, Exit) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if !fixture.is_selected(name) {
        return Ok(());
    }
    let mut times_ms = Vec::new();
    for sample in &fixture.samples {
        let started_at = Instant::now();
        call(sample, sample.receipt.get_exits()[0]).await?;
        times_ms.push(started_at.elapsed().as_secs_f64() * 1e3);
    }
    times_ms.sort_by(f64::total_cmp);
    let [median, slow] = [50, 99].map(|percent| times_ms[(times_ms.len() - 1) * percent / 100]);
    println!("{name:<48} {median:8.2} ms p50 {slow:8.2} ms p99");
    Ok(())
}

/// Calls `method` on a new connection, as `curl` does, and checks that the response has `expected`.
async fn post_json(
    fixture: &Fixture,
    method: &str,
    request: Value,
    expected: &str,
) -> anyhow::Result<()> {
    let url = fixture.cluster.get_deployment().list_gateway_urls().remove(0);
    let (address, body) = (url.trim_start_matches("http://"), request.to_string());
    let request = format!(
        "POST /buttonwood.v1.Buttonwood/{method} HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let (mut socket, mut response) = (TcpStream::connect(address).await?, String::new());
    socket.write_all(request.as_bytes()).await?;
    socket.read_to_string(&mut response).await?;
    ensure!(response.starts_with("HTTP/1.1 200") && response.contains(expected), "{response}");
    Ok(())
}

pub async fn time_calls(fixture: &Fixture) -> anyhow::Result<()> {
    time_json_calls(fixture).await?;
    time_proofs(fixture).await?;
    time_listings(fixture).await
}

async fn time_json_calls(fixture: &Fixture) -> anyhow::Result<()> {
    time_call(fixture, "balance, JSON", async |_, exit| {
        let request = json!({ "chain": 0, "wallets": [exit.payment.sender.to_string()] });
        post_json(fixture, "GetBalances", request, "wallets").await
    })
    .await?;
    time_call(fixture, "status, JSON", async |_, Exit { payment, .. }| {
        let (sender, id) = (payment.sender.to_string(), payment.transfer_id.to_string());
        let request = json!({ "source": 0, "sender": sender, "transferId": id });
        post_json(fixture, "GetTransferStatus", request, "receipt").await
    })
    .await?;
    time_call(fixture, "list a sender's history, JSON", async |_, exit| {
        let request = json!({ "chain": 0, "wallet": exit.payment.sender.to_string() });
        post_json(fixture, "ListHistory", request, "ENTRY_KIND_SENT").await
    })
    .await
}

/// The SDK verifies each proof.
async fn time_proofs(fixture: &Fixture) -> anyhow::Result<()> {
    let client = &fixture.client;
    time_call(fixture, "balance", async |_, exit| {
        Ok(client.get_balance(SOURCE, exit.payment.sender, TOKEN).await.map(drop)?)
    })
    .await?;
    time_call(fixture, "status", async |sample, _| {
        let status = client.get_transfer_status((&sample.signed).into()).await?;
        ensure!(status.get_stage() >= Stage::ExitCertified, "the status is {status:?}");
        Ok(())
    })
    .await?;
    time_call(fixture, "claim proof", async |_, Exit { position, .. }| {
        let request = GetClaimProof { position, max_exit_count: 1, exit_root_height: None };
        Ok(client.get_claim_proof(SOURCE, request).await.map(drop)?)
    })
    .await?;
    time_call(fixture, "repeated withdrawal", async |sample, _| {
        ensure!(client.submit(sample.signed.clone()).await? == sample.receipt, "a new receipt");
        Ok(())
    })
    .await?;
    time_call(fixture, "witness", async |sample, _| {
        Ok(client.get_witness(SOURCE, sample.receipt.certificate.header.height).await.map(drop)?)
    })
    .await
}

async fn time_listings(fixture: &Fixture) -> anyhow::Result<()> {
    let (client, page) = (&fixture.client, &PageRequest::default());
    let count_history = async |wallet, order| {
        let query =
            HistoryQuery { chain: SOURCE, wallet, kinds: Vec::new(), order, reference: None };
        client.list_history(&query, page).await.map(|page| page.items.len())
    };
    time_call(fixture, "list a sender's history", async |_, exit| {
        ensure!(count_history(exit.payment.sender, Order::OldestFirst).await? > 0, "no entry");
        Ok(())
    })
    .await?;
    time_call(fixture, "list an unused wallet's history", async |_, _| {
        ensure!(count_history(Address(rand::random()), Order::NewestFirst).await? == 0, "an entry");
        Ok(())
    })
    .await?;
    let list_unclaimed = async |chain, wallet, role| {
        let query = UnclaimedQuery { chain, wallet, role, other_chain: None };
        let unanswered = client.list_unclaimed_transfers(query, page).await?.unanswered_chains;
        ensure!(unanswered.is_empty(), "{unanswered:?}");
        Ok(())
    };
    time_call(fixture, "list a sender's unclaimed transfers", async |_, exit| {
        list_unclaimed(SOURCE, exit.payment.sender, WalletRole::Sender).await
    })
    .await?;
    time_call(fixture, "list a recipient's unclaimed transfers", async |_, exit| {
        list_unclaimed(exit.destination, exit.payment.recipient, WalletRole::Recipient).await
    })
    .await?;
    time_call(fixture, "list the senders of a transfer id", async |_, exit| {
        let matches = client.find_transfers(exit.payment.transfer_id, None, page).await?.items;
        ensure!(matches.len() == 1, "the matches are {matches:?}");
        Ok(())
    })
    .await?;
    time_call(fixture, "list certificates", async |_, _| {
        Ok(client.list_certificates(SOURCE, None, Order::NewestFirst, 100).await.map(drop)?)
    })
    .await
}
