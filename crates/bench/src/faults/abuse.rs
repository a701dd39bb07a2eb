//! `start_abuse`: one client of the benchmark's own cluster takes all that it can of one resource.
//!
//! The client has a loopback address of its own, by which the nodes tell it from the load, and a
//! thread of its own, so that it delays no task of the load generator. That thread must not use the
//! load's clients: it would run the task of any connection that it opens for them.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use buttonwood_client::{ApiError, Client, RetryPolicy, TransferQuery};
use buttonwood_messages::chain::MAX_BATCH_WALLETS;
use buttonwood_protocol::{Address, Position};
use buttonwood_rogue::{Forgery, forge_claim};
use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncWriteExt, copy, copy_bidirectional, sink};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::Injection;
use super::filler::list_filler_transfers;
use super::partition::resolve_node;
use super::rogue::{compute_duration, get_target_chain, record_violation};
use crate::history::Route;
use crate::trace::AbuseMode;

/// Each has one idle connection to each replica. With port 0, the kernel's search for a free ephemeral
/// port takes a whole core, under locks that the nodes on this machine share.
const IDLE_CONNECTION_PORTS: Range<u16> = 2_000..5_000;
const UNREAD_STREAM_COUNT: usize = 300;
const READER_COUNT: usize = 32;
const CLAIMS_IN_FLIGHT: usize = 240;
/// Makes a claim nearly as large as the API allows.
const CLAIM_HASH_COUNT: usize = 32_000;
const OPERATIONS_IN_FLIGHT: usize = 20_000;
const PAYOUT_ROW_COUNT: usize = 200;
/// After a refusal or a closed connection. Without it the client itself would use a whole core.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

async fn connect_from(source: (Ipv4Addr, u16), server: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    socket.set_nodelay(true)?;
    socket.set_reuseaddr(true)?;
    socket.bind(source.into())?;
    socket.connect(server).await
}

/// Returns an address whose connections reach `server` from `source`. The SDK cannot bind one.
async fn start_forwarder(source: Ipv4Addr, server: SocketAddr) -> std::io::Result<SocketAddr> {
    let listener = TcpListener::bind((source, 0)).await?;
    let address = listener.local_addr()?;
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                client.set_nodelay(true)?;
                copy_bidirectional(&mut client, &mut connect_from((source, 0), server).await?).await
            });
        }
    });
    Ok(address)
}

struct AbusiveClient<'a> {
    injection: &'a Injection<'a>,
    address: Ipv4Addr,
    gateway_address: SocketAddr,
    forwarder_address: SocketAddr,
    load_runtime: Handle,
}

impl AbusiveClient<'_> {
    fn open_connection(&self) -> Result<Client, ApiError> {
        let client = self.injection.load.get_client().open_connection(0);
        client
            .with_retry_policy(RetryPolicy::none())
            .with_urls(&[self.forwarder_address.to_string()])
    }

    fn spawn_load_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let _guard = self.load_runtime.enter();
        self.injection.load.spawn_task(task);
    }

    /// A request that `is_valid` must get no final error, and any other no success.
    fn record_answer<T>(&self, result: &Result<T, ApiError>, is_valid: bool) {
        let Injection { context, fault, .. } = self.injection;
        let error = result.as_ref().err();
        self.injection.add_count(if error.is_some() { "error_count" } else { "success_count" }, 1);
        if result.is_ok() != is_valid && !error.is_some_and(ApiError::is_retriable) {
            record_violation(context, format!("a request of fault {fault} got error {error:?}"));
        }
    }

    async fn repeat_call<T>(&self, is_valid: bool, call: impl AsyncFn() -> Result<T, ApiError>) {
        loop {
            self.injection.add_count("request_count", 1);
            let result = call().await;
            self.record_answer(&result, is_valid);
            if result.is_err() {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    async fn hold_idle_connections(&self) -> anyhow::Result<()> {
        let hold_connection = async |(port, server)| {
            sleep(RETRY_INTERVAL.mul_f64(rand::random())).await;
            loop {
                if let Ok(mut stream) = connect_from((self.address, port), server).await {
                    self.injection.add_count("request_count", 1);
                    let _ = copy(&mut stream, &mut sink()).await;
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        buttonwood_deployment::raise_open_file_limit();
        let mut connections = Vec::new();
        for replica in self.injection.list_replicas() {
            let server: SocketAddr =
                resolve_node(self.injection.cluster.get_deployment(), replica).1.parse()?;
            connections.extend(IDLE_CONNECTION_PORTS.map(|port| (port, server)));
        }
        join_all(connections.into_iter().map(hold_connection)).await;
        Ok(())
    }

    async fn hold_unread_streams(&self) -> anyhow::Result<()> {
        let chain = get_target_chain(self.injection.fault)?;
        let message = format!(r#"{{"chain":{chain},"fromHeight":1}}"#);
        let body = [&[0], &(message.len() as u32).to_be_bytes()[..], message.as_bytes()].concat();
        let head = format!(
            "POST /buttonwood.v1.Buttonwood/SubscribeExits HTTP/1.1\r\nHost: {}\r\n\
             Content-Type: application/connect+json\r\nContent-Length: {}\r\n\r\n",
            self.gateway_address,
            body.len()
        );
        let request = [head.as_bytes(), &body].concat();
        let open_stream = async |_| {
            let mut stream = connect_from((self.address, 0), self.gateway_address).await?;
            stream.write_all(&request).await?;
            self.injection.add_count("request_count", 1);
            anyhow::Ok(stream)
        };
        let _streams = try_join_all((0..UNREAD_STREAM_COUNT).map(open_stream)).await?;
        std::future::pending().await
    }

    async fn send_large_reads(&self) -> anyhow::Result<()> {
        let chain = get_target_chain(self.injection.fault)?;
        let run_reader = async |_| {
            let client = self.open_connection()?;
            let read_balances = async || {
                let wallets =
                    Vec::from_iter((0..MAX_BATCH_WALLETS).map(|_| Address(rand::random())));
                client.get_balances(chain, &wallets, None).await
            };
            self.repeat_call(true, read_balances).await;
            anyhow::Ok(())
        };
        try_join_all((0..READER_COUNT).map(run_reader)).await.map(drop)
    }

    async fn send_large_claims(&self) -> anyhow::Result<()> {
        let (chain, trace) = (get_target_chain(self.injection.fault)?, self.injection.get_trace());
        let row = trace.transfers.iter().find(|row| row.source != chain);
        let source = row.with_context(|| format!("every row is from chain {chain}"))?.source;
        let client = self.open_connection()?;
        let retrying_client = client.with_retry_policy(RetryPolicy::default());
        let certificate = retrying_client.get_certificate(source, None).await?;
        let token = trace.get_token_id(trace.filler_token);
        let mut bundle = forge_claim(Forgery::Checkpoint, &certificate, chain, Position(0), token);
        bundle.inclusion.checkpoint.checkpoint.registry_version.0 += 1_000;
        bundle.exit_proof = vec![bundle.source.state_hash; CLAIM_HASH_COUNT];
        let send_claim = async || client.claim(&bundle).await?.remove(0);
        join_all((0..CLAIMS_IN_FLIGHT).map(|_| self.repeat_call(false, &send_claim))).await;
        Ok(())
    }

    async fn repeat_finished_operations(&self) -> anyhow::Result<()> {
        let chain = get_target_chain(self.injection.fault)?;
        let table = self.injection.load.get_client().get_table();
        let rows = (0..).zip(&table.get_trace().transfers);
        let indexes =
            Vec::from_iter(rows.filter_map(|(index, row)| (row.source == chain).then_some(index)));
        let mut submitter = self.open_connection()?.open_submitter();
        loop {
            let finished =
                Vec::from_iter(indexes.iter().filter(|index| table.is_credited(**index)));
            let count = finished.len().max(OPERATIONS_IN_FLIGHT);
            let mut unsent = finished.into_iter().cycle().take(count);
            loop {
                for index in unsent.by_ref().take(OPERATIONS_IN_FLIGHT - submitter.count_pending())
                {
                    submitter.send_operation((), table.build_signed_operation(*index)).await;
                    self.injection.add_count("request_count", 1);
                }
                if submitter.count_pending() == 0 {
                    break;
                }
                let answer = submitter.receive_answer().await;
                self.record_answer(&submitter.verify_answer(answer).await.2, true);
            }
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Pays rows to the target, which may be down. Then it asks the source which rows are paid, as a
    /// resumed payout does, while a call for each row's status waits for the target.
    async fn resume_payout(&self) -> anyhow::Result<()> {
        let Injection { context, fault, load, .. } = self.injection;
        let transfer = list_filler_transfers(load.get_trace(), get_target_chain(fault)?)?[0];
        let (source, table) = (transfer.source, load.get_client().get_table());
        let pay_row = async |_| {
            let index = table.add_transfer(transfer);
            // A task of the load, so that the history has its outcome even if the abuse ends first.
            let (load, (sender, receiver)) = (Arc::clone(load), oneshot::channel());
            let withdraw = async move {
                drop(sender.send(load.get_client().withdraw(Route::Gateways, index).await));
            };
            self.spawn_load_task(withdraw);
            receiver.await??;
            anyhow::Ok(table.build_signed_operation(index).operation.transfer_id)
        };
        self.injection.add_count("request_count", PAYOUT_ROW_COUNT as u64);
        let transfer_ids = try_join_all((0..PAYOUT_ROW_COUNT).map(pay_row)).await?;
        let (client, sender) =
            (&self.open_connection()?, table.get_wallets().get_address(transfer.sender));
        let read_status = async |&transfer_id: &_| {
            let query = TransferQuery { source, sender, transfer_id, valid_until_ms: None };
            self.repeat_call(true, async || client.get_transfer_status(query).await).await;
        };
        let read_paid_rows = async || {
            let items = client.prove_operations(source, sender, &transfer_ids).await?;
            if items.contains(&None) {
                record_violation(context, format!("fault {fault} found a paid row unpaid"));
            }
            self.injection.add_count("resumed_count", 1);
            sleep(RETRY_INTERVAL).await;
            Ok(())
        };
        let status_reads = join_all(transfer_ids.iter().map(read_status));
        tokio::join!(status_reads, self.repeat_call(true, read_paid_rows));
        Ok(())
    }
}

impl Injection<'_> {
    async fn run_abusive_client(
        &self,
        mode: AbuseMode,
        load_runtime: Handle,
    ) -> anyhow::Result<()> {
        // The gateway that the load uses for the target's rows.
        let urls = self.cluster.get_deployment().list_gateway_urls();
        let url =
            &urls[get_target_chain(self.fault).map_or(0, |chain| chain.0 as usize) % urls.len()];
        let gateway_address = url.trim_start_matches("http://").parse()?;
        let address = Ipv4Addr::new(127, 0, 1, 1 + mode as u8);
        let forwarder_address = start_forwarder(address, gateway_address).await;
        let forwarder_address =
            forwarder_address.with_context(|| format!("cannot bind {address}"))?;
        let client = AbusiveClient {
            injection: self,
            address,
            gateway_address,
            forwarder_address,
            load_runtime,
        };
        match mode {
            AbuseMode::IdleConnections => client.hold_idle_connections().await,
            AbuseMode::UnreadStreams => client.hold_unread_streams().await,
            AbuseMode::LargeReads => client.send_large_reads().await,
            AbuseMode::LargeClaims => client.send_large_claims().await,
            AbuseMode::FinishedOperations => client.repeat_finished_operations().await,
            AbuseMode::ResumedPayout => client.resume_payout().await,
        }
    }

    pub(super) fn start_abuse(&self, mode: AbuseMode) -> anyhow::Result<()> {
        let duration = compute_duration(self.get_trace(), self.fault);
        let abuse = self.run_abusive_client(mode, Handle::current());
        let abuse = async { timeout(duration, abuse).await };
        block_in_place(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(abuse).unwrap_or(Ok(()))
        })?;
        let has_sent = self.state.record.lock().counts.contains_key("request_count");
        ensure!(has_sent, "the client sent nothing in {duration:?}");
        Ok(())
    }
}
