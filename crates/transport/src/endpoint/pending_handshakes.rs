//! Shares a listener's unfinished handshakes between the addresses that they come from.
//!
//! A new connection always gets a slot. If none is free, it takes the oldest slot of the address that
//! holds the most. So idle connections displace only each other.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};

use buttonwood_runtime::KeyedRateLimiter;
use tokio::time::Instant;

/// Every replica of 1,000 chains may connect to one aggregator replica at the same moment.
const MAX_HANDSHAKES: usize = 4_096;
/// With a burst of `MAX_HANDSHAKES`. This is about a fifth of a core.
const HANDSHAKES_PER_SECOND_PER_ADDRESS: u64 = 1_000;
const MAX_TRACKED_ADDRESSES: usize = 1 << 16;

#[derive(Clone, Copy, Debug)]
pub(super) struct HandshakeId {
    address: IpAddr,
    sequence: u64,
}

/// Dropping a `T` ends its handshake.
pub(super) struct PendingHandshakes<T> {
    /// By sequence number, and only for addresses with a handshake.
    addresses: BTreeMap<IpAddr, BTreeMap<u64, T>>,
    addresses_by_rank: BTreeSet<(Rank, IpAddr)>,
    /// A limiter outlives its address's handshakes, or each wave of them would get a new burst.
    limiters: KeyedRateLimiter<IpAddr>,
    handshake_count: usize,
    next_sequence: u64,
}

/// An address's count of handshakes, and the sequence number of its oldest.
type Rank = (usize, Reverse<u64>);

fn get_rank<T>(handshakes: &BTreeMap<u64, T>) -> Rank {
    (handshakes.len(), Reverse(handshakes.keys().next().copied().unwrap_or(0)))
}

/// One IPv6 host usually has a whole 64-bit prefix.
fn remove_interface_id(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

impl<T> PendingHandshakes<T> {
    pub fn new() -> Self {
        let (addresses, addresses_by_rank) = Default::default();
        let (rate, burst) = (HANDSHAKES_PER_SECOND_PER_ADDRESS, MAX_HANDSHAKES as u64);
        let limiters = KeyedRateLimiter::new(rate, burst, MAX_TRACKED_ADDRESSES);
        Self { addresses, addresses_by_rank, limiters, handshake_count: 0, next_sequence: 0 }
    }

    /// Returns `None` if `address` exceeds its rate.
    pub fn insert(&mut self, address: IpAddr, handshake: T, now: Instant) -> Option<HandshakeId> {
        let (address, sequence) = (remove_interface_id(address), self.next_sequence);
        self.limiters.try_take(address, 1, now).then_some(())?;
        let handshakes = self.addresses.entry(address).or_default();
        self.addresses_by_rank.remove(&(get_rank(handshakes), address));
        handshakes.insert(sequence, handshake);
        self.addresses_by_rank.insert((get_rank(handshakes), address));
        self.next_sequence += 1;
        self.handshake_count += 1;
        if self.handshake_count > MAX_HANDSHAKES {
            let last = self.addresses_by_rank.last();
            let &((_, Reverse(sequence)), address) = last.expect("one was just inserted");
            self.remove(HandshakeId { address, sequence });
        }
        Some(HandshakeId { address, sequence })
    }

    pub fn remove(&mut self, HandshakeId { address, sequence }: HandshakeId) {
        let Some(handshakes) = self.addresses.get_mut(&address) else { return };
        let rank = get_rank(handshakes);
        if handshakes.remove(&sequence).is_none() {
            return;
        }
        self.handshake_count -= 1;
        self.addresses_by_rank.remove(&(rank, address));
        match handshakes.len() {
            0 => _ = self.addresses.remove(&address),
            _ => _ = self.addresses_by_rank.insert((get_rank(handshakes), address)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn flooding_addresses_displace_only_their_own_handshakes() {
        let now = Instant::now();
        let mut pending = PendingHandshakes::new();
        let (peer, flood) = (Rc::new(()), Rc::new(()));
        for _ in 0..100 {
            pending.insert([192, 0, 2, 1].into(), peer.clone(), now).unwrap();
        }
        let mut count_admitted = |now| {
            let addresses = (0..20_000).map(|index| [0x2001, 0xdb8, 0, 0, 0, 0, 0, index].into());
            addresses.filter_map(|address| pending.insert(address, flood.clone(), now)).count()
        };
        assert_eq!(count_admitted(now), MAX_HANDSHAKES);
        assert_eq!(count_admitted(now + Duration::from_secs(1)), 1_000);
        assert_eq!(
            [&peer, &flood].map(|held| Rc::strong_count(held) - 1),
            [100, MAX_HANDSHAKES - 100]
        );
    }

    #[test]
    fn address_that_ends_its_handshakes_between_waves_stays_within_its_rate() {
        let start = Instant::now();
        let (mut pending, mut admitted_count) = (PendingHandshakes::new(), 0);
        for wave in 0..=100 {
            let now = start + Duration::from_millis(100 * wave);
            let flood = (0..1_000).filter_map(|_| pending.insert([192, 0, 2, 1].into(), (), now));
            let ids = Vec::from_iter(flood);
            admitted_count += ids.len();
            ids.into_iter().for_each(|id| pending.remove(id));
            assert!(pending.insert([192, 0, 2, 2].into(), (), now).is_some(), "wave {wave}");
        }
        assert_eq!(admitted_count, MAX_HANDSHAKES + 10 * 1_000);
    }

    #[test]
    fn oldest_handshake_is_displaced_among_equal_addresses() {
        let now = Instant::now();
        let mut pending = PendingHandshakes::new();
        let handshakes = Vec::from_iter((0..=MAX_HANDSHAKES).map(Rc::new));
        for (handshake, bits) in handshakes.iter().zip(0_u32..) {
            pending.insert(bits.to_be_bytes().into(), handshake.clone(), now).unwrap();
        }
        let displaced = handshakes.iter().filter(|handshake| Rc::strong_count(handshake) == 1);
        assert_eq!(Vec::from_iter(displaced), [&Rc::new(0)]);
    }
}
