//! The simulated network's state: TCP-like connections with seeded delays and blocked links.
//!
//! A blocked link holds its segments and delivers them when it heals, as retransmission would.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind, Read};
use std::ops::RangeInclusive;
use std::task::{Poll, Waker};

use rand::RngExt;

use super::{MachineId, Random};

/// A writer waits while this many of its bytes are in flight or unread.
const WINDOW_BYTES: usize = 256 << 10;
/// A connection with a limited rate delivers this much at a time.
const PACKET_BYTES: usize = 4 << 10;

/// A connection's sockets are `2n` (the client) and `2n + 1` (the server).
pub(super) type SocketId = u64;

fn get_peer(socket: SocketId) -> SocketId {
    socket ^ 1
}

enum Segment {
    Connect { address: String },
    Accept,
    Data(Vec<u8>),
    Finish,
    Reset,
}

#[derive(Default)]
struct SocketState {
    machine: MachineId,
    /// Segments that this socket sent, in order, with their earliest delivery times.
    in_flight: VecDeque<(u64, Segment)>,
    /// None of them is delivered before this time.
    held_until_ms: u64,
    unacknowledged_bytes: usize,
    received: VecDeque<u8>,
    is_established: bool,
    has_sent_finish: bool,
    has_received_finish: bool,
    is_reset: bool,
    is_closed: bool,
    read_waker: Option<Waker>,
    write_waker: Option<Waker>,
}

fn wake(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

impl SocketState {
    fn reset(&mut self) {
        self.is_reset = true;
        wake(&mut self.read_waker);
        wake(&mut self.write_waker);
    }
}

#[derive(Default)]
struct ListenerState {
    backlog: VecDeque<SocketId>,
    wakers: Vec<Waker>,
}

pub(super) struct Network {
    pub now_ms: u64,
    pub random: Random,
    pub delay_ms: RangeInclusive<u64>,
    pub blocked_links: BTreeSet<(MachineId, MachineId)>,
    pub powered_off_machines: BTreeSet<MachineId>,
    /// The bytes per millisecond that each connection to a machine delivers, if that is limited.
    pub receive_rates: BTreeMap<MachineId, u64>,
    /// All that those connections have delivered.
    pub limited_bytes: u64,
    /// A larger write of such a machine never arrives, and blocks its connection.
    pub max_write_bytes: BTreeMap<MachineId, usize>,
    /// They keep their connections, and can open others.
    refusing_machines: BTreeSet<MachineId>,
    pub trace_hash: u64,
    /// The machine that last listened on each address.
    address_owners: BTreeMap<String, MachineId>,
    listeners: BTreeMap<String, ListenerState>,
    sockets: BTreeMap<SocketId, SocketState>,
    /// The sockets that may have segments in flight.
    sending_sockets: BTreeSet<SocketId>,
    next_socket: SocketId,
}

impl super::Simulation {
    /// Loses each write of `machine` that exceeds `max_bytes`, as an MTU black hole does.
    pub fn drop_large_writes(&mut self, machine: MachineId, max_bytes: usize) {
        self.network.lock().max_write_bytes.insert(machine, max_bytes);
    }

    /// Resets each new connection to `machine`, as a firewall rule does.
    pub fn refuse_new_connections(&mut self, machine: MachineId) {
        self.network.lock().refusing_machines.insert(machine);
    }
}

impl Network {
    pub fn new(random: Random, delay_ms: RangeInclusive<u64>) -> Self {
        Self {
            now_ms: 0,
            random,
            delay_ms,
            blocked_links: BTreeSet::new(),
            powered_off_machines: BTreeSet::new(),
            receive_rates: BTreeMap::new(),
            limited_bytes: 0,
            max_write_bytes: BTreeMap::new(),
            refusing_machines: BTreeSet::new(),
            trace_hash: 0,
            address_owners: BTreeMap::new(),
            listeners: BTreeMap::new(),
            sockets: BTreeMap::new(),
            sending_sockets: BTreeSet::new(),
            next_socket: 0,
        }
    }

    /// Folds an event and its time into the trace hash.
    pub fn record_event(&mut self, subject: u64, size: u64) {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        for word in [self.now_ms, subject, size] {
            self.trace_hash = (self.trace_hash.rotate_left(23) ^ word).wrapping_mul(MULTIPLIER);
        }
    }

    /// Binds `address`, and returns it with port 0 replaced by a free port.
    pub fn bind_listener(&mut self, machine: MachineId, address: &str) -> io::Result<String> {
        let address = match address.strip_suffix(":0") {
            None => address.to_owned(),
            Some(host) => (49_152..=u16::MAX)
                .map(|port| format!("{host}:{port}"))
                .find(|candidate| !self.address_owners.contains_key(candidate))
                .ok_or(ErrorKind::AddrInUse)?,
        };
        if self.listeners.contains_key(&address) {
            return Err(ErrorKind::AddrInUse.into());
        }
        self.address_owners.insert(address.clone(), machine);
        self.listeners.insert(address.clone(), ListenerState::default());
        Ok(address)
    }

    pub fn close_listener(&mut self, address: &str) {
        for socket in self.listeners.remove(address).unwrap_or_default().backlog {
            self.close_socket(socket);
        }
    }

    pub fn poll_accept(&mut self, address: &str, waker: &Waker) -> Poll<SocketId> {
        let listener = self.listeners.get_mut(address).expect("the listener is open");
        let socket = listener.backlog.pop_front();
        if socket.is_none() && !listener.wakers.iter().any(|known| known.will_wake(waker)) {
            listener.wakers.push(waker.clone());
        }
        socket.map_or(Poll::Pending, Poll::Ready)
    }

    pub fn begin_connect(&mut self, machine: MachineId, address: &str) -> SocketId {
        let client = self.next_socket;
        self.next_socket += 2;
        let server_machine = self.address_owners.get(address).copied().unwrap_or(machine);
        self.sockets.insert(client, SocketState { machine, ..SocketState::default() });
        let server = SocketState { machine: server_machine, ..SocketState::default() };
        self.sockets.insert(get_peer(client), server);
        self.send_segment(client, Segment::Connect { address: address.to_owned() });
        client
    }

    pub fn poll_connect(&mut self, socket: SocketId, waker: &Waker) -> Poll<io::Result<()>> {
        let state = self.get_socket(socket);
        if state.is_established {
            Poll::Ready(Ok(()))
        } else if state.is_reset {
            Poll::Ready(Err(ErrorKind::ConnectionRefused.into()))
        } else {
            state.read_waker = Some(waker.clone());
            Poll::Pending
        }
    }

    pub fn poll_read(
        &mut self,
        socket: SocketId,
        waker: &Waker,
        buffer: &mut tokio::io::ReadBuf,
    ) -> Poll<io::Result<()>> {
        let state = self.get_socket(socket);
        if state.received.is_empty() {
            return if state.has_received_finish {
                Poll::Ready(Ok(()))
            } else if state.is_reset {
                Poll::Ready(Err(ErrorKind::ConnectionReset.into()))
            } else {
                state.read_waker = Some(waker.clone());
                Poll::Pending
            };
        }
        let length = state.received.len().min(buffer.remaining());
        state.received.read_exact(buffer.initialize_unfilled_to(length))?;
        buffer.advance(length);
        let peer = self.get_socket(get_peer(socket));
        peer.unacknowledged_bytes -= length;
        wake(&mut peer.write_waker);
        Poll::Ready(Ok(()))
    }

    pub fn poll_write(
        &mut self,
        socket: SocketId,
        waker: &Waker,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let state = self.get_socket(socket);
        if state.is_reset || state.has_sent_finish {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        if state.unacknowledged_bytes == WINDOW_BYTES {
            state.write_waker = Some(waker.clone());
            return Poll::Pending;
        }
        let length = bytes.len().min(WINDOW_BYTES - state.unacknowledged_bytes);
        state.unacknowledged_bytes += length;
        self.send_segment(socket, Segment::Data(bytes[..length].to_vec()));
        Poll::Ready(Ok(length))
    }

    pub fn finish_writing(&mut self, socket: SocketId) {
        if !std::mem::replace(&mut self.get_socket(socket).has_sent_finish, true) {
            self.send_segment(socket, Segment::Finish);
        }
    }

    pub fn close_socket(&mut self, socket: SocketId) {
        self.finish_writing(socket);
        if !self.get_socket(socket).received.is_empty() {
            self.send_segment(socket, Segment::Reset);
        }
        self.mark_closed(socket);
    }

    /// Closes the sockets and listeners of a process that ended. Without power, it sends nothing:
    /// a peer learns of it only when the restarted machine resets the connection.
    pub fn close_machine(&mut self, machine: MachineId, has_power: bool) {
        self.listeners.retain(|address, _| self.address_owners[address] != machine);
        for socket in self.list_sockets(machine) {
            let Some(state) = self.sockets.get_mut(&socket) else { continue };
            let is_unaccepted_server = socket % 2 == 1 && !state.is_established;
            if !has_power {
                state.in_flight.clear();
            }
            match (state.is_closed || is_unaccepted_server, has_power) {
                (true, _) => {}
                (false, true) => self.close_socket(socket),
                (false, false) => self.mark_closed(socket),
            }
        }
    }

    /// Fails both ends of every established connection of `machine`, and drops data in flight.
    pub fn reset_connections(&mut self, machine: MachineId) {
        for socket in self.list_sockets(machine) {
            if self.get_socket(socket).is_established {
                for end in [socket, get_peer(socket)] {
                    self.get_socket(end).in_flight.clear();
                    self.get_socket(end).reset();
                }
            }
        }
    }

    pub fn delay_connections(&mut self, source: MachineId, destination: MachineId, delay_ms: u64) {
        for socket in self.list_sockets(source) {
            if self.get_socket(get_peer(socket)).machine == destination {
                self.get_socket(socket).held_until_ms = self.now_ms + delay_ms;
            }
        }
    }

    pub fn deliver_due_segments(&mut self) {
        for sender in std::mem::take(&mut self.sending_sockets) {
            while let Some(segment) = self.take_due_segment(sender) {
                self.deliver_segment(get_peer(sender), segment);
            }
            if self.sockets.get(&sender).is_some_and(|state| !state.in_flight.is_empty()) {
                self.sending_sockets.insert(sender);
            }
        }
    }

    fn take_due_segment(&mut self, sender: SocketId) -> Option<Segment> {
        let destination = self.sockets.get(&get_peer(sender))?.machine;
        let state = self.sockets.get_mut(&sender)?;
        if let (_, Segment::Data(bytes)) = state.in_flight.front()?
            && self.max_write_bytes.get(&state.machine).is_some_and(|max| bytes.len() > *max)
        {
            return None;
        }
        let is_deliverable = state.in_flight.front()?.0.max(state.held_until_ms) <= self.now_ms
            && !self.blocked_links.contains(&(state.machine, destination))
            && !self.powered_off_machines.contains(&destination);
        let (time_ms, mut segment) = state.in_flight.pop_front_if(|_| is_deliverable)?;
        if let (Segment::Data(bytes), Some(rate)) =
            (&mut segment, self.receive_rates.get(&destination))
        {
            if bytes.len() > PACKET_BYTES {
                state.in_flight.push_front((time_ms, Segment::Data(bytes.split_off(PACKET_BYTES))));
            }
            state.held_until_ms = self.now_ms + bytes.len() as u64 / rate;
            self.limited_bytes += bytes.len() as u64;
        }
        Some(segment)
    }

    fn deliver_segment(&mut self, receiver: SocketId, segment: Segment) {
        // The trace omits the contents, because TLS randomizes them.
        let size = if let Segment::Data(bytes) = &segment { bytes.len() } else { 0 };
        self.record_event(receiver, size as u64);
        let state = self.sockets.get_mut(&receiver).expect("a segment's receiver exists");
        match segment {
            Segment::Connect { address } => match self.listeners.get_mut(&address) {
                Some(listener)
                    if !self.refusing_machines.contains(&self.address_owners[&address]) =>
                {
                    (state.machine, state.is_established) = (self.address_owners[&address], true);
                    listener.backlog.push_back(receiver);
                    listener.wakers.drain(..).for_each(Waker::wake);
                    self.send_segment(receiver, Segment::Accept);
                }
                _ => {
                    self.send_segment(receiver, Segment::Reset);
                    self.mark_closed(receiver);
                }
            },
            Segment::Reset => state.reset(),
            Segment::Accept | Segment::Data(_) if state.is_closed => {
                self.send_segment(receiver, Segment::Reset);
            }
            Segment::Accept => {
                state.is_established = true;
                wake(&mut state.read_waker);
            }
            Segment::Data(bytes) => {
                state.received.extend(&bytes);
                wake(&mut state.read_waker);
            }
            Segment::Finish => {
                state.has_received_finish = true;
                wake(&mut state.read_waker);
            }
        }
    }

    fn send_segment(&mut self, sender: SocketId, segment: Segment) {
        let delivery_ms = self.now_ms + self.random.random_range(self.delay_ms.clone());
        self.get_socket(sender).in_flight.push_back((delivery_ms, segment));
        self.sending_sockets.insert(sender);
    }

    fn mark_closed(&mut self, socket: SocketId) {
        self.get_socket(socket).is_closed = true;
        if self.get_socket(get_peer(socket)).is_closed {
            self.sockets.remove(&socket);
            self.sockets.remove(&get_peer(socket));
        }
    }

    fn list_sockets(&self, machine: MachineId) -> Vec<SocketId> {
        let sockets = self.sockets.iter().filter(|(_, state)| state.machine == machine);
        sockets.map(|(socket, _)| *socket).collect()
    }

    fn get_socket(&mut self, socket: SocketId) -> &mut SocketState {
        self.sockets.get_mut(&socket).expect("a socket exists until both ends are closed")
    }
}
