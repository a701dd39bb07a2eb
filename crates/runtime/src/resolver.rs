//! Resolves host names, so that a slow name delays only the connections to it.
//!
//! The system's resolver blocks its thread and cannot be cancelled. So each name has its own thread,
//! outside the runtime's blocking pool, and concurrent callers share its result. All ports of a host share its
//! last addresses, because a gateway dials thousands of nodes on a few hosts.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::timeout;

/// A host name is looked up again at the first connection after this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// That connection uses the last addresses if the look-up fails, or takes longer than this.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);

type Lookup = Arc<SetOnce<io::Result<Vec<SocketAddr>>>>;

/// By `host:port`. Addresses come from node records, which bounds them.
static RUNNING_LOOKUPS: Mutex<BTreeMap<String, Lookup>> = Mutex::new(BTreeMap::new());

/// By host name, with the start of its last look-up. Node records bound the names.
static KNOWN_HOSTS: Mutex<BTreeMap<String, (Instant, Vec<SocketAddr>)>> =
    Mutex::new(BTreeMap::new());

/// Resolves `host:port`, and may block its thread.
pub type NameLookup = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// Asks the system's resolver.
pub fn look_up_name(address: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(address.to_socket_addrs()?.collect())
}

/// `address` is `host:port`.
pub(crate) async fn resolve_address(
    address: &str,
    look_up: NameLookup,
) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let Some((mut known, is_due)) = find_known_addresses(address, Instant::now()) else {
        return share_lookup(address, look_up).await;
    };
    if is_due
        && let Ok(Ok(addresses)) = timeout(REFRESH_TIMEOUT, share_lookup(address, look_up)).await
    {
        known = addresses;
    }
    Ok(known)
}

/// Also returns whether this caller has to look the name up again.
fn find_known_addresses(address: &str, now: Instant) -> Option<(Vec<SocketAddr>, bool)> {
    let (name, port) = address.rsplit_once(':')?;
    let (port, mut hosts) = (port.parse().ok()?, KNOWN_HOSTS.lock());
    let (looked_up_at, addresses) = hosts.get_mut(name)?;
    let is_due = now >= *looked_up_at + REFRESH_INTERVAL;
    if is_due {
        *looked_up_at = now;
    }
    let mut addresses = addresses.clone();
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Some((addresses, is_due))
}

async fn share_lookup(
    address: &str,
    look_up: impl FnOnce(&str) -> io::Result<Vec<SocketAddr>> + Send + 'static,
) -> io::Result<Vec<SocketAddr>> {
    let lookup = match RUNNING_LOOKUPS.lock().entry(address.to_owned()) {
        Entry::Occupied(entry) => entry.get().clone(),
        Entry::Vacant(entry) => {
            let address = entry.key().clone();
            thread::Builder::new().name("resolver".to_owned()).spawn(move || {
                let result = look_up(&address);
                if let (Ok(addresses), Some((name, _))) = (&result, address.rsplit_once(':')) {
                    KNOWN_HOSTS.lock().insert(name.to_owned(), (Instant::now(), addresses.clone()));
                }
                let lookup = RUNNING_LOOKUPS.lock().remove(&address);
                _ = lookup.expect("only this thread removes its entry").set(result);
            })?;
            entry.insert(Lookup::default()).clone()
        }
    };
    let result = lookup.wait().await.as_ref();
    result.cloned().map_err(|error| io::Error::new(error.kind(), error.to_string()))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::{OnceLock, mpsc};

    use super::*;
    use crate::Host;

    #[test]
    fn name_resolves_while_the_blocking_pool_is_full() {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(1)
            .enable_all()
            .build();
        runtime.unwrap().block_on(async {
            let listener = Host::real().listen("127.0.0.1:0").await.unwrap();
            let (_release, released) = mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || released.recv());
            let address = listener.get_local_address().replace("127.0.0.1", "localhost");
            timeout(Duration::from_secs(60), Host::real().connect(&address))
                .await
                .unwrap()
                .unwrap();
        });
    }

    #[tokio::test]
    async fn all_ports_of_a_host_share_its_addresses_which_outlast_a_failed_lookup() {
        let get_addresses = |port| vec![SocketAddr::from(([192, 0, 2, 1], port))];
        let look_up: NameLookup = |_| Ok(vec![SocketAddr::from(([192, 0, 2, 1], 1))]);
        let fail_lookup: NameLookup = |_| Err(io::ErrorKind::TimedOut.into());
        resolve_address("cached.test:1", fail_lookup).await.unwrap_err();
        assert_eq!(resolve_address("cached.test:1", look_up).await.unwrap(), get_addresses(1));
        assert_eq!(resolve_address("cached.test:2", fail_lookup).await.unwrap(), get_addresses(2));

        let later = Instant::now() + REFRESH_INTERVAL;
        let is_due = || find_known_addresses("cached.test:3", later).unwrap().1;
        assert_eq!([is_due(), is_due()], [true, false]);
        KNOWN_HOSTS.lock().get_mut("cached.test").unwrap().0 = Instant::now() - REFRESH_INTERVAL;
        assert_eq!(resolve_address("cached.test:3", fail_lookup).await.unwrap(), get_addresses(3));
    }

    #[tokio::test]
    async fn slow_name_takes_one_thread_and_delays_no_other_name() {
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        static ANSWER: OnceLock<Vec<SocketAddr>> = OnceLock::new();
        let look_up = |_: &str| {
            LOOKUP_COUNT.fetch_add(1, Ordering::Relaxed);
            Ok(ANSWER.wait().clone())
        };
        for _ in 0..100 {
            timeout(Duration::ZERO, share_lookup("slow.test:1", look_up)).await.unwrap_err();
        }
        let addresses = resolve_address("localhost:1", look_up_name).await.unwrap();
        let (result, _) = tokio::join!(biased; share_lookup("slow.test:1", look_up), async { ANSWER.set(addresses.clone()) });
        assert_eq!((result.unwrap(), LOOKUP_COUNT.load(Ordering::Relaxed)), (addresses, 1));
    }
}
