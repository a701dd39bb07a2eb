//! Reads the genesis, and checks it against the network's id.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use buttonwood_protocol::{Genesis, NetworkId};

use crate::ConfigError;
use crate::ConfigErrorCode::{Malformed, Unreadable};
use crate::files::GENESIS;

/// It stays readable while the bundle is renamed, removed or copied anew.
pub(crate) struct GenesisFile {
    file: File,
    path: PathBuf,
}

impl GenesisFile {
    pub fn open(path: &Path) -> Result<Self, ConfigError> {
        let file = File::open(path).map_err(|error| ConfigError::new(Unreadable, path, error))?;
        Ok(Self { file, path: path.to_owned() })
    }

    pub fn read_genesis(
        &self,
        expected_network: Option<NetworkId>,
    ) -> Result<Genesis, ConfigError> {
        let bytes = self.file.metadata().and_then(|metadata| {
            let mut bytes = vec![0; metadata.len() as usize];
            self.file.read_exact_at(&mut bytes, 0).map(|()| bytes)
        });
        let bytes = bytes.map_err(|error| ConfigError::new(Unreadable, &self.path, error))?;
        let (network, genesis) = GENESIS.decode::<Genesis>(&self.path, &bytes, expected_network)?;
        drop(bytes);
        if genesis.compute_network_id() != network {
            let cause = "its contents do not hash to its network id";
            return Err(ConfigError::new(Malformed, &self.path, cause));
        }
        Ok(genesis)
    }
}
