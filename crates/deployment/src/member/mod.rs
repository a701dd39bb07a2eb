//! [`Member`]: the directory in which a member makes its chain's keys and configures its replicas.
//!
//! ```text
//! Member::create ─▶ request.toml ─▶ RegistryAdmin::admit_chain ─▶ Admission ─▶ Member::install
//! ```

mod admission;
mod hosting;
mod installation;

use std::path::{Path, PathBuf};

pub use admission::{Admission, AdmissionRequest, RequestedReplica};
use buttonwood_protocol::{Address, Hash, PublicKey, SecretKey};
pub(crate) use hosting::{read_member_file, read_member_replica};
pub use installation::MonitoringOptions;

use crate::error::refuse_change;
use crate::files::{create_directory, generate_key};
use crate::{DeploymentError, create_key_file, read_key_file};

const REQUEST_FILE: &str = "request.toml";
/// Holds every secret that a request has named, as `PUBLIC_KEY.key`.
const KEYS_DIRECTORY: &str = "keys";

/// Where other nodes reach a replica, and where clients do.
pub type ReplicaAddresses = (String, Option<String>);

pub struct Member {
    root: PathBuf,
    request: AdmissionRequest,
}

impl Member {
    pub fn open(root: &Path) -> Result<Self, DeploymentError> {
        Ok(Self {
            request: AdmissionRequest::read(&root.join(REQUEST_FILE))?,
            root: root.to_owned(),
        })
    }

    /// Makes the keys and the request. If `root` has a request with the same values, it keeps it.
    pub fn create(
        root: &Path,
        token_authority: Option<Address>,
        ledger_hash: Option<Hash>,
        addresses: Vec<ReplicaAddresses>,
    ) -> Result<Self, DeploymentError> {
        let mut secrets = vec![generate_key()];
        let replicas = Vec::from_iter(addresses.into_iter().map(|(address, public_address)| {
            secrets.push(generate_key());
            let credential = secrets[secrets.len() - 1].get_public_key();
            RequestedReplica { address, public_address, credential }
        }));
        let key = secrets[0].get_public_key();
        let request = AdmissionRequest { key, token_authority, ledger_hash, replicas };
        let member = Self { root: root.to_owned(), request };
        if !member.get_request_path().exists() {
            member.save_request(&secrets)?;
            return Ok(member);
        }
        let existing = Self::open(root)?;
        let get_values = |Self { request, .. }: &Self| {
            let addresses = Vec::from_iter(request.replicas.iter().map(get_addresses));
            (request.token_authority, request.ledger_hash, addresses)
        };
        if get_values(&existing) != get_values(&member) {
            let path = member.get_request_path();
            return Err(refuse_change(format!("{} holds another request", path.display())));
        }
        Ok(existing)
    }

    /// Gives replica `index` new addresses and a new credential in the request.
    pub fn request_replacement(
        &mut self,
        index: u8,
        (address, public_address): ReplicaAddresses,
    ) -> Result<(), DeploymentError> {
        let replica = self.request.replicas.get_mut(usize::from(index));
        let replica =
            replica.ok_or_else(|| refuse_change(format!("there is no replica {index}")))?;
        let secret = generate_key();
        *replica =
            RequestedReplica { address, public_address, credential: secret.get_public_key() };
        self.save_request(&[secret])
    }

    pub fn get_request(&self) -> &AdmissionRequest {
        &self.request
    }

    pub fn get_request_path(&self) -> PathBuf {
        self.root.join(REQUEST_FILE)
    }

    /// Returns the secret of a key or credential that the request names.
    pub fn read_secret(&self, key: PublicKey) -> Result<SecretKey, DeploymentError> {
        Ok(read_key_file(&self.get_secret_path(key))?)
    }

    fn get_secret_path(&self, key: PublicKey) -> PathBuf {
        self.root.join(KEYS_DIRECTORY).join(format!("{key}.key"))
    }

    /// `new_secrets` are durable before the request names them.
    fn save_request(&self, new_secrets: &[SecretKey]) -> Result<(), DeploymentError> {
        self.request.validate().map_err(refuse_change)?;
        let directory = self.root.join(KEYS_DIRECTORY);
        create_directory(&directory)?;
        for secret in new_secrets {
            create_key_file(&self.get_secret_path(secret.get_public_key()), secret)?;
        }
        self.request.write(&self.get_request_path())
    }
}

fn get_addresses(replica: &RequestedReplica) -> ReplicaAddresses {
    (replica.address.clone(), replica.public_address.clone())
}
