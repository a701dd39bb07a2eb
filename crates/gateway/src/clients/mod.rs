//! Identifies a client by its address, and limits its connections and its request rate.

mod refusal_pacer;
mod request_gate;
mod reservation;
mod upload_rate;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use buttonwood_messages::ApiError;
use buttonwood_messages::chain::ClientId;
use buttonwood_runtime::RateLimiter;
use hyper::HeaderMap;
use ipnet::IpNet;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::refusal_pacer::RefusalPacer;
pub(crate) use self::request_gate::QueueTime;
use self::request_gate::RequestGate;
use self::reservation::BytePool;
pub(crate) use self::reservation::{ByteAccount, Reservation};
pub(crate) use self::upload_rate::UploadCharge;
use crate::GatewaySettings;
use crate::access::Credential;

const BURST_SECONDS: u64 = 10;
/// Long enough for the rates to admit many of the refused requests.
const RATE_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_TRACKED_ADDRESSES: usize = 1 << 16;
/// A full table is searched for idle entries at most this often.
const MIN_PRUNE_INTERVAL: Duration = Duration::from_secs(1);
/// The entry that new addresses share while the table is full: no client sends from 255.255.255.255.
const OVERFLOW_ID: ClientId = ClientId(u32::MAX as u64);
/// The ids of local connections are IPv6 multicast prefixes, from which no client sends either.
const FIRST_LOCAL_ID: u64 = 0xff00 << 48;
/// The low bits of a local id number a server's connections.
const CONNECTION_NUMBER_BITS: u32 = 39;

const ANSWERS_PER_RATE_UPDATE: u64 = 64;
/// A held refusal takes a few KiB.
const MAX_HELD_REFUSALS: usize = 1 << 17;
/// A quarter of a connection's streams, so that its calls to other chains pass.
const MAX_CONNECTION_HELD_REFUSALS: usize = 2_048;

/// What a request's items and bytes count toward.
#[derive(Clone)]
pub(crate) struct Client {
    pub id: ClientId,
    pub request_bytes: Arc<ByteAccount>,
    /// Shared by all connections of an address, local ones too.
    pub response_bytes: Arc<ByteAccount>,
    /// As `response_bytes`, for subscriptions.
    pub subscription_bytes: Arc<ByteAccount>,
    /// Whether other clients share its connection.
    pub is_proxied: bool,
    /// Of the request, not of the connection.
    pub credential: Credential,
}

pub(crate) struct Clients {
    settings: GatewaySettings,
    trusted_proxies: Vec<IpNet>,
    /// For requests, responses and subscriptions. Slow readers fill only their own pool.
    byte_pools: [Arc<BytePool>; 3],
    pub request_gate: RequestGate,
    refusal_pacer: Mutex<RefusalPacer>,
    /// Of the responses that were no refusals.
    answer_count: AtomicU64,
    held_refusals: Semaphore,
    table: Mutex<Table>,
}

struct Table {
    entries: BTreeMap<ClientId, Entry>,
    shared_requests: RateLimiter,
    connection_count: usize,
    accepted_count: u64,
    pruned_at: Instant,
}

struct Entry {
    connection_count: usize,
    requests: RateLimiter,
    /// One in each of `byte_pools`.
    accounts: [Arc<ByteAccount>; 3],
}

/// An admitted connection. It counts until it is dropped.
pub(crate) struct Peer {
    clients: Arc<Clients>,
    address: IpAddr,
    entry_id: ClientId,
    /// The programs of the server's own machine share one address, so for items and requests each of
    /// their connections is a client.
    local_client: Client,
    held_refusals: Semaphore,
}

fn build_limiter(rate: usize, now: Instant) -> RateLimiter {
    RateLimiter::new(rate as u64, rate as u64 * BURST_SECONDS, now)
}

/// Returns the id by which a sequencer knows a client of a gateway. Every server numbers its local
/// connections from 1, so their ids get the gateway's index. An address is one client everywhere.
pub(crate) fn qualify_client_id(id: ClientId, gateway_index: u16) -> ClientId {
    match id.0 >= FIRST_LOCAL_ID {
        true => ClientId(id.0 | (u64::from(gateway_index) + 1) << CONNECTION_NUMBER_BITS),
        false => id,
    }
}

/// Some proxies append the client's port.
fn parse_forwarded_address(hop: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(hop).ok()?.trim();
    let address = text.parse().or_else(|_| text.parse::<SocketAddr>().map(|socket| socket.ip()));
    Some(address.ok()?.to_canonical())
}

impl Clients {
    /// `settings` must be valid.
    pub fn new(settings: GatewaySettings) -> Arc<Self> {
        let now = Instant::now();
        let table = Table {
            entries: BTreeMap::new(),
            shared_requests: build_limiter(settings.shared_requests_per_second, now),
            connection_count: 0,
            accepted_count: 0,
            pruned_at: now,
        };
        let trusted_proxies = settings.parse_trusted_proxies().expect("the settings are valid");
        Arc::new(Self {
            settings,
            trusted_proxies,
            byte_pools: Default::default(),
            request_gate: RequestGate::new(),
            refusal_pacer: Mutex::new(RefusalPacer::new(now)),
            answer_count: AtomicU64::new(0),
            held_refusals: Semaphore::new(MAX_HELD_REFUSALS),
            table: Mutex::new(table),
        })
    }

    pub fn get_connection_count(&self) -> usize {
        self.table.lock().connection_count
    }

    /// An address may hold at most as many connections as are still free. A trusted proxy has no
    /// limit of its own.
    pub fn admit_connection(self: &Arc<Self>, address: IpAddr) -> Option<Peer> {
        let address = address.to_canonical();
        let mut table = self.table.lock();
        let free_count = self.settings.max_connections.saturating_sub(table.connection_count);
        let (entry_id, entry) = self.find_entry(&mut table, address, Instant::now());
        let limit = free_count.min(self.settings.max_connections_per_client);
        if entry.connection_count >= limit && !self.is_trusted_proxy(address) {
            return None;
        }
        entry.connection_count += 1;
        let [_, response_bytes, subscription_bytes] = entry.accounts.clone();
        table.connection_count += 1;
        table.accepted_count += 1;
        let id = ClientId(FIRST_LOCAL_ID + table.accepted_count % (1 << CONNECTION_NUMBER_BITS));
        let local_client = Client {
            credential: Credential::default(),
            id,
            request_bytes: ByteAccount::new(&self.byte_pools[0]),
            response_bytes,
            subscription_bytes,
            is_proxied: false,
        };
        let held_refusals = Semaphore::new(MAX_CONNECTION_HELD_REFUSALS);
        Some(Peer { clients: self.clone(), address, entry_id, local_client, held_refusals })
    }

    fn is_trusted_proxy(&self, address: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains(&address))
    }

    /// Each proxy appends its own peer to the header, so only hops that a trusted one wrote count.
    fn find_client_address(&self, peer: IpAddr, headers: &HeaderMap) -> IpAddr {
        let values = headers.get_all("x-forwarded-for").into_iter().rev();
        let mut hops = values.flat_map(|value| value.as_bytes().rsplit(|byte| *byte == b','));
        let mut address = peer;
        while self.is_trusted_proxy(address)
            && let Some(previous) = hops.next().and_then(parse_forwarded_address)
        {
            address = previous;
        }
        address
    }

    /// An IPv6 prefix of at least 32 bits in use is above every IPv4 address.
    fn compute_id(&self, address: IpAddr) -> ClientId {
        ClientId(match address {
            IpAddr::V4(address) => address.to_bits().into(),
            IpAddr::V6(address) => {
                let mask = u64::MAX << (64 - self.settings.ipv6_prefix_length);
                (address.to_bits() >> 64) as u64 & mask
            }
        })
    }

    fn find_entry<'a>(
        &self,
        table: &'a mut Table,
        address: IpAddr,
        now: Instant,
    ) -> (ClientId, &'a mut Entry) {
        let rate = self.settings.requests_per_second_per_client;
        let mut id = self.compute_id(address);
        if table.entries.len() >= MAX_TRACKED_ADDRESSES && !table.entries.contains_key(&id) {
            if now >= table.pruned_at + MIN_PRUNE_INTERVAL {
                table.pruned_at = now;
                table.entries.retain(|_, entry| {
                    entry.connection_count > 0
                        || entry.accounts.iter().any(|account| Arc::strong_count(account) > 1)
                        || entry.requests.get_available(now) < rate as u64 * BURST_SECONDS
                });
            }
            if table.entries.len() >= MAX_TRACKED_ADDRESSES {
                id = OVERFLOW_ID;
            }
        }
        let build_entry = || Entry {
            connection_count: 0,
            requests: build_limiter(rate, now),
            accounts: self.byte_pools.each_ref().map(ByteAccount::new),
        };
        (id, table.entries.entry(id).or_insert_with(build_entry))
    }
}

impl Peer {
    /// Refuses a request only while both its client's own rate and the shared rate are used up.
    pub fn admit_request(&self, headers: &HeaderMap) -> Result<Client, ApiError> {
        let (clients, now) = (&*self.clients, Instant::now());
        let address = clients.find_client_address(self.address, headers);
        let mut table = clients.table.lock();
        let (id, entry) = clients.find_entry(&mut table, address, now);
        let client = if address == Ipv4Addr::LOCALHOST || address == Ipv6Addr::LOCALHOST {
            self.local_client.clone()
        } else {
            let [request_bytes, response_bytes, subscription_bytes] = entry.accounts.clone();
            let is_proxied = address != self.address;
            Client {
                id,
                request_bytes,
                response_bytes,
                subscription_bytes,
                is_proxied,
                credential: Credential::default(),
            }
        };
        if entry.requests.try_take(1, now) || table.shared_requests.try_take(1, now) {
            return Ok(client);
        }
        drop(table);
        let rate = clients.settings.requests_per_second_per_client;
        let message = format!("client {address} exceeds requests_per_second_per_client, {rate}");
        Err(ApiError::from_server_overload(message, RATE_RETRY_DELAY))
    }

    pub fn count_answer(&self) {
        let answer_count = self.clients.answer_count.fetch_add(1, Ordering::Relaxed);
        if answer_count.is_multiple_of(ANSWERS_PER_RATE_UPDATE) {
            self.clients.refusal_pacer.lock().update_rate(answer_count, Instant::now());
        }
    }

    /// Waits until a refusal of `client` may leave. A proxy may need a connection for each held one.
    pub async fn hold_refusal(&self, client: &Client) {
        let clients = &*self.clients;
        let answer_count = clients.answer_count.load(Ordering::Relaxed);
        let delay =
            clients.refusal_pacer.lock().schedule_refusal(client.id, answer_count, Instant::now());
        let lacks_connections = || {
            client.is_proxied
                && 2 * clients.get_connection_count() > clients.settings.max_connections
        };
        if !delay.is_zero()
            && !lacks_connections()
            && let (Ok(_own), Ok(_shared)) =
                (self.held_refusals.try_acquire(), clients.held_refusals.try_acquire())
        {
            tokio::time::sleep(delay).await;
        }
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        let mut table = self.clients.table.lock();
        table.connection_count -= 1;
        let entry = table.entries.get_mut(&self.entry_id).expect("a connected entry stays");
        entry.connection_count -= 1;
    }
}

#[cfg(test)]
mod tests;
