//! One simulated process's view of the network, clock, randomness and blocking threads.

use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use rand::RngExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::network::{Network, SocketId};
use super::{MachineId, SharedNetwork, SimulatedDisk, SimulationSettings};
use crate::{Acceptor, BoxFuture, File, Host, HostPage, Listener, Platform, Socket};

pub(super) struct ProcessContext {
    pub machine: MachineId,
    pub name: Arc<str>,
    pub network: SharedNetwork,
    pub disk: SimulatedDisk,
    pub supervisor_memory: Option<Arc<dyn File>>,
    pub settings: Arc<Mutex<SimulationSettings>>,
    pub clock_offset_ms: Arc<AtomicI64>,
    pub host_page: Arc<Mutex<Arc<HostPage>>>,
    pub random: Mutex<super::Random>,
    pub is_stopped: AtomicBool,
    /// The first panic's location and message.
    pub panic_message: OnceLock<String>,
}

impl ProcessContext {
    pub fn create_host(self: &Arc<Self>) -> Host {
        Host::new(Arc::new(self.clone()), Arc::new(self.disk.clone()))
            .with_supervisor_memory(self.supervisor_memory.clone())
    }

    /// Calls `action` unless the process has stopped. Its tasks outlive a scheduled disk crash by
    /// the rest of one tick, and are then dropped in an unspecified order; neither may have an
    /// effect outside the process.
    fn use_network<T>(&self, action: impl FnOnce(&mut Network) -> T) -> Option<T> {
        let is_stopped = self.is_stopped.load(Ordering::Relaxed) || self.disk.has_crashed();
        (!is_stopped).then(|| action(&mut self.network.lock()))
    }

    fn poll_network<T>(&self, action: impl FnOnce(&mut Network) -> Poll<T>) -> Poll<T> {
        self.use_network(action).unwrap_or(Poll::Pending)
    }

    fn use_random<T>(&self, action: impl FnOnce(&mut super::Random) -> T) -> T {
        action(&mut self.random.lock())
    }

    async fn run_blocking(self: Arc<Self>, work: Box<dyn FnOnce() + Send>) {
        let start_delay_ms = self.settings.lock().blocking_delay_ms.clone();
        sleep_ms(self.use_random(|random| random.random_range(start_delay_ms))).await;
        let previous_sync_count = self.disk.get_sync_count();
        work();
        let sync_count = self.disk.get_sync_count() - previous_sync_count;
        self.use_network(|network| network.record_event(self.machine.0 as u64, sync_count));
        let sync_ms = self.settings.lock().sync_ms.clone();
        let sync_ms = self.use_random(|random| random.random_range(sync_ms));
        sleep_ms(sync_count * sync_ms).await;
    }
}

async fn sleep_ms(duration_ms: u64) {
    if duration_ms > 0 {
        tokio::time::sleep(Duration::from_millis(duration_ms)).await;
    }
}

impl Platform for Arc<ProcessContext> {
    fn get_unix_time_ms(&self) -> u64 {
        let true_time_ms = self.settings.lock().start_unix_time_ms + self.network.lock().now_ms;
        true_time_ms.saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed))
    }

    fn get_host_page(&self) -> Arc<HostPage> {
        self.host_page.lock().clone()
    }

    fn has_hash_collisions(&self) -> bool {
        self.settings.lock().has_hash_collisions
    }

    fn draw_uncompacted_epoch(&self) -> bool {
        let is_enabled = self.settings.lock().has_uncompacted_epochs;
        is_enabled && self.use_random(|random| random.random_ratio(1, 4))
    }

    fn get_return_budget(&self) -> Option<u16> {
        self.settings.lock().returns_per_second
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.use_random(|random| random.fill(bytes));
    }

    fn run_blocking(&self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        // A task of its own, because a real thread also finishes the work of a cancelled caller.
        let task = tokio::spawn(ProcessContext::run_blocking(self.clone(), work));
        Box::pin(async {
            if task.await.is_err() {
                // The panic or cancellation is stopping the whole process.
                std::future::pending().await
            }
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Socket>> {
        Box::pin(async move {
            let id = self.use_network(|network| network.begin_connect(self.machine, address));
            let id = id.ok_or(io::ErrorKind::NetworkDown)?;
            let socket = SimulatedSocket { process: self.clone(), id };
            poll_fn(|task| self.poll_network(|network| network.poll_connect(id, task.waker())))
                .await?;
            Ok(Box::new(socket) as Socket)
        })
    }

    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Listener>> {
        Box::pin(async move {
            let bind = |network: &mut Network| network.bind_listener(self.machine, address).into();
            let address: String = poll_fn(|_| self.poll_network::<io::Result<_>>(bind)).await?;
            let acceptor = SimulatedAcceptor { process: self.clone(), address: address.clone() };
            Ok(Listener::new(acceptor, address))
        })
    }
}

struct SimulatedAcceptor {
    process: Arc<ProcessContext>,
    address: String,
}

impl Acceptor for SimulatedAcceptor {
    /// The simulated network has no IP addresses, so every peer is local.
    fn accept(&self) -> BoxFuture<'_, io::Result<(Socket, IpAddr)>> {
        let Self { process, address } = self;
        Box::pin(poll_fn(|task| {
            let id = process.poll_network(|network| network.poll_accept(address, task.waker()));
            id.map(|id| {
                let socket: Socket = Box::new(SimulatedSocket { process: process.clone(), id });
                Ok((socket, Ipv4Addr::LOCALHOST.into()))
            })
        }))
    }
}

impl Drop for SimulatedAcceptor {
    fn drop(&mut self) {
        self.process.use_network(|network| network.close_listener(&self.address));
    }
}

struct SimulatedSocket {
    process: Arc<ProcessContext>,
    id: SocketId,
}

impl AsyncRead for SimulatedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        task: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.process.poll_network(|network| network.poll_read(self.id, task.waker(), buffer))
    }
}

impl AsyncWrite for SimulatedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        task: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.process.poll_network(|network| network.poll_write(self.id, task.waker(), bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.process.use_network(|network| network.finish_writing(self.id));
        Poll::Ready(Ok(()))
    }
}

impl Drop for SimulatedSocket {
    fn drop(&mut self) {
        self.process.use_network(|network| network.close_socket(self.id));
    }
}
