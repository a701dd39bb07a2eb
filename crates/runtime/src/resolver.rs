//! Resolves host names, so that a slow name delays only the connections to it.
//!
//! The system's resolver blocks its thread and cannot be cancelled. So each name has its own thread,
//! outside the runtime's blocking pool, and concurrent callers share its result.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

type Lookup = Arc<SetOnce<io::Result<Vec<SocketAddr>>>>;

/// By `host:port`. Addresses come from node records, which bounds them.
static RUNNING_LOOKUPS: Mutex<BTreeMap<String, Lookup>> = Mutex::new(BTreeMap::new());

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
    match address.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => share_lookup(address, look_up).await,
    }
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
    use std::time::Duration;

    use tokio::time::timeout;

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
