//! [`LoadedNode`]: a node's configuration, with the files that it names read and checked.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use buttonwood_gateway::{ApiStartError, GatewaySettings};
use buttonwood_node::{
    GenesisSource, Keyring, MembershipSync, NodeContext, start_announcements, start_membership_sync,
};
use buttonwood_protocol::{
    ChainGenesis, ChainId, Genesis, KeyHolder, NetworkId, Registry, RegistryVersion, SecretKey,
    SignedNodeRecord,
};
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity, StorageError};
use buttonwood_transport::{Directory, Endpoint, RecordScope};

use crate::ConfigErrorCode::{
    ForeignData, InvalidValue, KeyMismatch, Malformed, ResourceUnavailable,
};
use crate::files::{CHAIN_GENESIS, is_file_present};
use crate::genesis_file::GenesisFile;
use crate::layout::{FORMER_ADDRESSES_FILE, get_added_key_file};
use crate::membership_files::{
    DROPPED_ENTRIES_FILE, LEARNED_FILE, adopt_current_signatures, get_network_file_path,
    get_registry_path, read_learned, read_records_in, read_registry_in, write_learned,
};
use crate::object_store::{S3Store, open_object_store};
use crate::predecessors::{FormerAddresses, read_former_addresses, start_fencing};
use crate::{ConfigError, ConfigErrorCode, NodeConfig, read_key_file};

#[derive(Clone)]
pub struct LoadedNode {
    pub config: NodeConfig,
    pub genesis: Genesis,
    pub records: Vec<SignedNodeRecord>,
    pub credential: SecretKey,
    pub signing_keys: Vec<SecretKey>,
    object_store: Option<Arc<S3Store>>,
    genesis_file: Option<Arc<GenesisFile>>,
    unlisted_local_replica_count: u64,
    former_addresses: FormerAddresses,
    registry: Registry,
    has_dropped_entries: bool,
    own_record: SignedNodeRecord,
    file: ConfigFile,
    state_directory: PathBuf,
}

/// Resolves the paths in a configuration file, and attributes errors to its keys.
#[derive(Clone)]
pub struct ConfigFile(PathBuf);

impl ConfigFile {
    fn resolve_path(&self, path: &Path) -> PathBuf {
        self.0.parent().unwrap_or(Path::new("")).join(path)
    }

    fn build_error(
        &self,
        code: ConfigErrorCode,
        key: &str,
        cause: impl fmt::Display,
    ) -> ConfigError {
        ConfigError::new(code, &self.0, cause).with_key(key)
    }

    fn read_signing_keys(&self, config: &NodeConfig) -> Result<Vec<SecretKey>, ConfigError> {
        let paths = config.signing_key_files.iter();
        paths.map(|path| self.read_named_file("signing_key_files", path, read_key_file)).collect()
    }

    fn read_named_file<T>(
        &self,
        key: &str,
        path: &Path,
        read: impl FnOnce(&Path) -> Result<T, ConfigError>,
    ) -> Result<T, ConfigError> {
        read(&self.resolve_path(path)).map_err(|error| self.build_error(error.code, key, error))
    }
}

pub fn read_genesis(
    path: &Path,
    expected_network: Option<NetworkId>,
) -> Result<Genesis, ConfigError> {
    GenesisFile::open(path)?.read_genesis(expected_network)
}

/// The endpoint does not listen yet.
pub fn create_endpoint(
    host: Host,
    genesis: &Genesis,
    own_record: SignedNodeRecord,
    credential: SecretKey,
    records: &[SignedNodeRecord],
) -> Endpoint {
    let directory = Directory::new(records.iter().cloned());
    let network = genesis.compute_network_id();
    Endpoint::new(host, network, genesis.operator_key, own_record, credential, directory)
}

impl LoadedNode {
    /// For a tool: a chain replica gets the records of other chains too. Writes nothing.
    pub fn load(config_path: &Path) -> Result<Self, ConfigError> {
        Self::load_files(NodeConfig::read(config_path)?, config_path, None, RecordScope::Network)?
            .check_role_files()
    }

    /// Returns the registry of the node's files, with what it had learned.
    pub fn get_registry(&self) -> &Registry {
        &self.registry
    }

    pub fn get_preferred_leader_path(&self) -> PathBuf {
        self.file.resolve_path(Path::new(crate::layout::PREFERRED_LEADER_FILE))
    }

    /// A chain replica gets only the records in its scope.
    /// With a `state_directory`, the node writes there instead of beside its configuration file.
    pub fn load_with_state(
        config_path: &Path,
        state_directory: Option<PathBuf>,
    ) -> Result<Self, ConfigError> {
        let config = NodeConfig::read(config_path)?;
        let scope = RecordScope::from_node(config.node);
        Self::load_files(config, config_path, state_directory, scope)?.check_role_files()
    }

    fn check_role_files(self) -> Result<Self, ConfigError> {
        self.check_signing_keys()?;
        self.check_chain_genesis_file()?;
        Ok(self)
    }

    /// For the copy of a running replica's data: the only secret that it reads is the credential.
    pub fn load_for_copy(
        config_path: &Path,
        state_directory: PathBuf,
    ) -> Result<Self, ConfigError> {
        let config = NodeConfig::read(config_path)?;
        let config = NodeConfig { signing_key_files: Vec::new(), object_store: None, ..config };
        let scope = RecordScope::from_node(config.node);
        Self::load_files(config, config_path, Some(state_directory), scope)
    }

    fn load_files(
        config: NodeConfig,
        config_path: &Path,
        state_directory: Option<PathBuf>,
        scope: RecordScope,
    ) -> Result<Self, ConfigError> {
        let (file, node, network) =
            (ConfigFile(config_path.to_owned()), config.node, config.network);
        let (genesis, genesis_file) =
            file.read_named_file("genesis_file", &config.genesis_file, |path| {
                let genesis_file = GenesisFile::open(path)?;
                Ok((genesis_file.read_genesis(Some(network))?, Some(Arc::new(genesis_file))))
            })?;
        let (mut records, unlisted_local_replica_count) =
            file.read_named_file("node_records_file", &config.node_records_file, |path| {
                read_records_in(scope, path, network, node)
            })?;
        let mut registry =
            file.read_named_file("node_records_file", &config.node_records_file, |path| {
                read_registry_in(scope, &get_registry_path(path), &genesis)
            })?;
        let state_directory = state_directory.unwrap_or_else(|| file.resolve_path(Path::new("")));
        let learned = read_learned(&state_directory.join(LEARNED_FILE), network);
        let mut entry_pairs =
            registry.get_entries_after(RegistryVersion(0)).iter().zip(&learned.registry_entries);
        let has_dropped_entries = entry_pairs.any(|(first, second)| first != second)
            || is_file_present(&state_directory.join(DROPPED_ENTRIES_FILE))?;
        registry = registry.find_successor(&genesis, &learned.registry_entries).unwrap_or(registry);
        // The node pulls whatever it cannot restore.
        _ = registry.apply_later_entries(&learned.registry_entries);
        adopt_current_signatures(&mut records, &learned.node_records, &registry);
        // A later record of this node fences the process. Its own record is the first in the list.
        records
            .extend(learned.node_records.into_iter().filter(|it| scope.contains(it.record.node)));
        let former_addresses =
            file.read_named_file("node_records_file", &config.node_records_file, |path| {
                read_former_addresses(&get_network_file_path(path, FORMER_ADDRESSES_FILE), network)
            })?;
        let find_record = |key: &str, node| {
            records.iter().find(|signed| signed.record.node == node).ok_or_else(|| {
                file.build_error(
                    InvalidValue,
                    key,
                    format!("node_records_file does not list {node}"),
                )
            })
        };
        let own_record = find_record("node", node)?.clone();
        for peer in config.address_overrides.keys().filter(|peer| scope.contains(**peer)) {
            find_record(&format!("address_overrides.{peer}"), *peer)?;
        }
        let operator_keys = registry.list_keys(KeyHolder::Operator);
        let verified = own_record.verify_under_any_key(network, &operator_keys);
        verified.map_err(|error| file.build_error(Malformed, "node_records_file", error))?;

        let credential =
            file.read_named_file("credential_file", &config.credential_file, read_key_file)?;
        let (found, record) = (credential.get_public_key(), &own_record.record);
        if found != record.credential {
            let cause = format!(
                "its public key is {found}, but the record of {node}, incarnation {}, has {}",
                record.incarnation, record.credential
            );
            return Err(file.build_error(KeyMismatch, "credential_file", cause));
        }
        let signing_keys = file.read_signing_keys(&config)?;
        let object_store = config.object_store.as_ref().map(|store| {
            let key = "object_store.credential_file";
            let open = |path: &Path| open_object_store(store.get_location(), path);
            file.read_named_file(key, &store.credential_file, open).map(Arc::new)
        });
        Ok(Self {
            object_store: object_store.transpose()?,
            config,
            genesis,
            genesis_file,
            unlisted_local_replica_count,
            registry,
            records,
            credential,
            signing_keys,
            has_dropped_entries,
            own_record,
            former_addresses,
            file,
            state_directory,
        })
    }

    /// Returns `host` with the object store of the configuration, unless it has one, as a simulated host may.
    pub fn attach_object_store(&self, host: Host) -> Host {
        match self.object_store.clone().filter(|_| host.get_object_store().is_none()) {
            Some(store) => host.with_object_store(Some(store)),
            None => host,
        }
    }

    /// Resolves the path of something that the node writes.
    pub fn resolve_state_path(&self, path: &Path) -> PathBuf {
        self.state_directory.join(path)
    }

    /// A retired key suffices, because the node can replicate and can be given the current one.
    fn check_signing_keys(&self) -> Result<(), ConfigError> {
        let node = self.config.node;
        let listed_keys = node.get_key_holder().map(|holder| self.registry.list_keys(holder));
        let listed_keys = listed_keys.unwrap_or_default();
        // A checker starts before the registry lists it.
        let Some(expected) = listed_keys.last() else { return Ok(()) };
        if self.signing_keys.iter().any(|key| listed_keys.contains(&key.get_public_key())) {
            return Ok(());
        }
        // A key from `add-key` may be listed by a registry version that these files lack.
        let mut files = self.config.signing_key_files.iter().zip(&self.signing_keys);
        if files.any(|(path, key)| path.ends_with(get_added_key_file(key.get_public_key()))) {
            return Ok(());
        }
        let version = self.registry.get_version();
        let cause = format!(
            "no file holds the key of {node}, whose public key is {expected} at registry version \
             {version}, the latest that this node knows"
        );
        Err(self.file.build_error(KeyMismatch, "signing_key_files", cause))
    }

    /// Returns the node's signing keys, which it reads again when it is asked for one that it lacks.
    pub fn build_keyring(&self) -> Keyring {
        let file = self.file.clone();
        Keyring::new(self.signing_keys.clone(), move || {
            let keys = NodeConfig::read(&file.0).and_then(|config| file.read_signing_keys(&config));
            keys.map_err(|error| error.to_string())
        })
    }

    /// Keeps the registry and the node records of `context` current, and saves their changes.
    pub fn start_membership_sync(
        &self,
        context: &NodeContext,
        keyring: Keyring,
    ) -> Arc<MembershipSync> {
        let (host, network) = (context.get_host().clone(), self.config.network);
        let path = self.resolve_state_path(Path::new(LEARNED_FILE));
        let marker_path = self.resolve_state_path(Path::new(DROPPED_ENTRIES_FILE));
        let registry = context.registry.clone();
        start_membership_sync(context, keyring, move |learned| {
            // Before `learned.bin` loses the dropped entries.
            if registry.has_dropped_entries() {
                let written = host.get_file_system().write_file_atomically(&marker_path, &[]);
                written
                    .map_err(|error| format!("cannot write {}: {error}", marker_path.display()))?;
            }
            write_learned(&host, &path, network, &learned)
        })
    }

    /// Reads only the file's first bytes: its size must not slow a restart.
    fn check_chain_genesis_file(&self) -> Result<(), ConfigError> {
        let Some(path) = &self.config.chain_genesis_file else { return Ok(()) };
        self.file.read_named_file("chain_genesis_file", path, |path| {
            let chain: ChainId = CHAIN_GENESIS.read_first_field(path, self.config.network)?;
            if Some(chain) == self.config.node.get_chain() {
                return Ok(());
            }
            let cause = format!("it is of chain {chain}, but the node is {}", self.config.node);
            Err(ConfigError::new(ForeignData, path, cause))
        })
    }

    /// Returns a function that reads the genesis of this replica's chain.
    ///
    /// # Panics
    /// If the node is not a chain replica.
    pub fn build_chain_genesis_reader(
        &self,
    ) -> impl Fn() -> Result<ChainGenesis, ConfigError> + Send + Sync + 'static {
        let path = self.config.chain_genesis_file.clone().expect("the node is a chain replica");
        let (file, network) = (self.file.clone(), self.config.network);
        move || {
            file.read_named_file("chain_genesis_file", &path, |path| {
                Ok(CHAIN_GENESIS.read(path, Some(network))?.1)
            })
        }
    }

    /// Returns an endpoint with this node's credential, for calls to the running node itself.
    pub fn create_client(&self, host: Host) -> Endpoint {
        let (record, credential) = (self.own_record.clone(), self.credential.clone());
        create_endpoint(host, &self.genesis, record, credential, &self.records)
    }

    /// As [`Self::create_client`], on the node's own machine.
    pub fn create_local_client(&self, host: Host) -> Endpoint {
        let endpoint = self.create_client(host);
        let address = match self.config.listen_address.rsplit_once(':') {
            Some(("0.0.0.0", port)) => format!("127.0.0.1:{port}"),
            Some(("[::]", port)) => format!("[::1]:{port}"),
            _ => self.config.listen_address.clone(),
        };
        endpoint.get_directory().set_address_override(self.config.node, address);
        endpoint
    }

    /// Keeps the genesis in memory instead, so that this value does not prevent an unmount.
    pub fn close_genesis_file(self) -> Self {
        Self { genesis_file: None, ..self }
    }

    /// Starts listening on `listen_address`.
    pub async fn create_context(&self, host: Host) -> Result<NodeContext, ConfigError> {
        let (network, scope) = (self.config.network, RecordScope::from_node(self.config.node));
        let directory = Directory::with_scope(scope, self.records.iter().cloned());
        directory.set_unlisted_local_replica_count(self.unlisted_local_replica_count);
        for (peer, address) in &self.config.address_overrides {
            directory.set_address_override(*peer, address);
        }
        let (record, credential) = (self.own_record.clone(), self.credential.clone());
        let endpoint =
            Endpoint::new(host, network, self.genesis.operator_key, record, credential, directory);
        let genesis = match (scope, self.genesis_file.clone()) {
            (RecordScope::Network, _) | (_, None) => {
                GenesisSource::InMemory(Arc::new(self.genesis.clone()))
            }
            (RecordScope::Chain(_), Some(file)) => GenesisSource::from_reader(move || {
                file.read_genesis(Some(network)).map_err(|error| error.to_string())
            }),
        };
        // Before the endpoint listens, so that it never accepts a retired operator key.
        let context = NodeContext::from_registry(endpoint.clone(), genesis, self.registry.clone());
        if self.has_dropped_entries {
            context.registry.record_dropped_entries();
        }
        start_announcements(&endpoint);
        let listening = endpoint.listen(&self.config.listen_address).await;
        listening
            .map_err(|error| self.file.build_error(ResourceUnavailable, "listen_address", error))?;
        start_fencing(&context, &self.former_addresses);
        Ok(context)
    }

    pub fn build_listen_error(&self, key: &str, address: &str, error: io::Error) -> ConfigError {
        let cause = format!("cannot listen on {address}: {error}");
        self.file.build_error(ResourceUnavailable, key, cause)
    }

    /// Returns the settings of the public port, with their paths resolved.
    pub fn get_api_settings(&self) -> GatewaySettings {
        let mut settings = self.config.gateway.clone().unwrap_or_default();
        let paths = [
            &mut settings.tls_certificate_file,
            &mut settings.tls_key_file,
            &mut settings.api_keys_file,
        ];
        for path in paths.into_iter().flatten() {
            *path = self.file.resolve_path(path);
        }
        settings
    }

    pub fn describe_api_error(&self, error: ApiStartError) -> ConfigError {
        match error {
            ApiStartError::Settings(cause) => self.file.build_error(InvalidValue, "gateway", cause),
            ApiStartError::Listen { address, error } => {
                self.build_listen_error("public_listen_address", &address, error)
            }
        }
    }

    /// # Panics
    /// If the node is not a replica.
    pub fn open_data_directory(&self, host: &Host) -> Result<DataDirectory, ConfigError> {
        let path = self.config.data_directory.as_ref().expect("the node is a replica");
        let identity = DirectoryIdentity { network: self.config.network, node: self.config.node };
        DataDirectory::open(host, self.resolve_state_path(path), identity).map_err(|error| {
            let code = match error {
                StorageError::IdentityMismatch { .. } => ForeignData,
                StorageError::Corrupt { .. } => Malformed,
                _ => ResourceUnavailable,
            };
            self.file.build_error(code, "data_directory", error)
        })
    }
}
