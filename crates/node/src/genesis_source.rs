//! [`GenesisSource`]: a node's genesis, which grows with the number of chains.

use std::sync::{Arc, Weak};

use buttonwood_protocol::Genesis;
use parking_lot::Mutex;

type GenesisReader = dyn Fn() -> Result<Genesis, String> + Send + Sync;

#[derive(Clone)]
pub enum GenesisSource {
    InMemory(Arc<Genesis>),
    /// A chain replica needs it only for a client that connects to it, and after a recovery.
    /// Concurrent readers share the copy.
    OnDisk(Arc<GenesisReader>, Arc<Mutex<Weak<Genesis>>>),
}

impl GenesisSource {
    /// `read_genesis` blocks, and verifies what it has read.
    pub fn from_reader(
        read_genesis: impl Fn() -> Result<Genesis, String> + Send + Sync + 'static,
    ) -> Self {
        Self::OnDisk(Arc::new(read_genesis), Arc::default())
    }

    /// It may block.
    pub(crate) fn read_genesis(&self) -> Result<Arc<Genesis>, String> {
        match self {
            Self::InMemory(genesis) => Ok(genesis.clone()),
            Self::OnDisk(read_genesis, shared) => {
                let mut shared = shared.lock();
                let genesis = shared.upgrade().map_or_else(|| read_genesis().map(Arc::new), Ok)?;
                *shared = Arc::downgrade(&genesis);
                Ok(genesis)
            }
        }
    }
}
