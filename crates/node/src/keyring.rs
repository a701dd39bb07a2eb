//! [`Keyring`]: a node's signing keys. The registry decides which of them it signs with.

use std::sync::Arc;
use std::time::Duration;

use buttonwood_protocol::{PublicKey, SecretKey};
use parking_lot::Mutex;
use tokio::time::Instant;

/// A node that lacks a key looks for it in its files at most this often.
const MIN_RELOAD_INTERVAL: Duration = Duration::from_secs(1);

type KeyReader = Box<dyn Fn() -> Result<Vec<SecretKey>, String> + Send + Sync>;

/// Clones share the keys.
#[derive(Clone)]
pub struct Keyring(Arc<Shared>);

struct Shared {
    read_keys: KeyReader,
    state: Mutex<State>,
}

struct State {
    keys: Vec<SecretKey>,
    reloaded_at: Option<Instant>,
}

impl From<Vec<SecretKey>> for Keyring {
    fn from(keys: Vec<SecretKey>) -> Self {
        let fixed_keys = keys.clone();
        Self::new(keys, move || Ok(fixed_keys.clone()))
    }
}

impl From<SecretKey> for Keyring {
    fn from(key: SecretKey) -> Self {
        vec![key].into()
    }
}

impl Keyring {
    /// `read_keys` returns the keys that the node would have if it started now.
    pub fn new(
        keys: Vec<SecretKey>,
        read_keys: impl Fn() -> Result<Vec<SecretKey>, String> + Send + Sync + 'static,
    ) -> Self {
        let state = Mutex::new(State { keys, reloaded_at: None });
        Self(Arc::new(Shared { read_keys: Box::new(read_keys), state }))
    }

    pub fn is_empty(&self) -> bool {
        self.0.state.lock().keys.is_empty()
    }

    pub fn get_key(&self, public_key: PublicKey) -> Option<SecretKey> {
        self.find_key(|key| (key == public_key).then_some(())).map(|(key, ())| key)
    }

    /// Returns the first key for whose public key `select` returns a value. If there is none, the
    /// key files are read again.
    pub fn find_key<T>(&self, select: impl Fn(PublicKey) -> Option<T>) -> Option<(SecretKey, T)> {
        let search = || {
            let state = self.0.state.lock();
            let select_key =
                |key: &SecretKey| select(key.get_public_key()).map(|value| (key.clone(), value));
            state.keys.iter().find_map(select_key)
        };
        search().or_else(|| {
            let reloaded_at = self.0.state.lock().reloaded_at;
            if reloaded_at.is_some_and(|time| time.elapsed() < MIN_RELOAD_INTERVAL) {
                return None;
            }
            let reloaded = self.reload_keys();
            reloaded
                .inspect_err(|error| tracing::warn!(error, "cannot read the signing keys"))
                .ok()?;
            search()
        })
    }

    /// Adds the keys that the files hold now, and returns their public keys. A key that has left
    /// the files stays usable until the node restarts.
    pub fn reload_keys(&self) -> Result<Vec<PublicKey>, String> {
        self.0.state.lock().reloaded_at = Some(Instant::now());
        let keys = (self.0.read_keys)()?;
        let public_keys = keys.iter().map(SecretKey::get_public_key).collect();
        let held_keys = &mut self.0.state.lock().keys;
        for key in keys {
            if held_keys.iter().all(|held| held.get_public_key() != key.get_public_key()) {
                held_keys.push(key);
            }
        }
        Ok(public_keys)
    }
}
