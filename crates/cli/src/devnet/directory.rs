//! [`Devnet`]: a devnet's directory, with its network, wallets and supervisor lock.

use std::fs;
use std::path::{Path, PathBuf};

use buttonwood_client::Wallet;
use buttonwood_deployment::{
    ChainSpec, Deployment, LoopbackPorts, NetworkSpec, ObjectStoreSpec, generate_network,
};
use buttonwood_protocol::{Allocation, Amount, ChainId, NodeId, TokenId, TokenListing};
use rustix::process::Pid;
use serde_json::{Value, json};

use super::GenesisOptions;
use crate::failure::{Failure, FailureClass, IoContext};
use crate::key_file::{KeyFile, create_wallet_file};
use crate::supervisor_lock::SupervisorLock;

const DEFAULT_CHAIN_COUNT: u32 = 3;
/// The first is every chain's token authority.
const WALLET_NAMES: [&str; 2] = ["alice", "bob"];
const TOKEN_DECIMALS: u8 = 6;
const BASE_UNITS_PER_TOKEN: u128 = 10u128.pow(TOKEN_DECIMALS as u32);
/// What each wallet holds on chain N of the token `N:0`.
const WALLET_BALANCE: Amount = Amount(1_000_000 * BASE_UNITS_PER_TOKEN);
const SUPPLY_CAP: Amount = Amount(1_000_000_000 * BASE_UNITS_PER_TOKEN);

pub struct Devnet {
    root: PathBuf,
    /// For a devnet that does not exist yet.
    pub(super) object_store_file: Option<PathBuf>,
}

impl Devnet {
    pub fn new(root: &Path) -> Result<Self, Failure> {
        let absolute = std::path::absolute(root);
        Ok(Self {
            root: absolute.with_action(format_args!("resolve {}", root.display()))?,
            object_store_file: None,
        })
    }

    pub fn with_object_store(self, object_store_file: Option<PathBuf>) -> Result<Self, Failure> {
        if object_store_file.is_some()
            && Deployment::exists(&self.root)
            && self.open()?.get_record(NodeId::Archiver).is_err()
        {
            let message = format!(
                "the devnet in {} has no archiver, and --object-store applies only to a new one",
                self.root.display()
            );
            return Err(Failure::new(FailureClass::Usage, "DEVNET_MISMATCH", message));
        }
        Ok(Self { object_store_file, ..self })
    }

    pub fn get_root(&self) -> &Path {
        &self.root
    }

    pub fn create_root(&self) -> Result<(), Failure> {
        fs::create_dir_all(&self.root).with_action(format_args!("create {}", self.root.display()))
    }

    pub fn open(&self) -> Result<Deployment, Failure> {
        if !Deployment::exists(&self.root) {
            let root = self.root.display();
            let message = format!("{root} holds no devnet; create one with `buttonwood devnet up`");
            return Err(Failure::new(FailureClass::Local, "DEVNET_NOT_FOUND", message));
        }
        let deployment = Deployment::open(&self.root)?;
        // Its nodes would run a second time, with the credentials of the real ones.
        if !deployment.list_hosts().is_empty() {
            let message =
                format!("{} holds a deployment's hosts, not a devnet", self.root.display());
            return Err(Failure::new(FailureClass::Usage, "DEVNET_MISMATCH", message));
        }
        Ok(deployment)
    }

    pub fn open_running(&self) -> Result<Deployment, Failure> {
        let deployment = self.open()?;
        self.find_supervisor()?.ok_or_else(|| self.build_stopped_failure())?;
        Ok(deployment)
    }

    pub fn build_stopped_failure(&self) -> Failure {
        let root = self.root.display();
        let message =
            format!("the devnet in {root} is stopped; start it with `buttonwood devnet up`");
        Failure::new(FailureClass::Local, "DEVNET_STOPPED", message)
    }

    pub fn check_genesis(&self, requested: GenesisOptions) -> Result<(), Failure> {
        let GenesisOptions { chains, protocol_version } = requested;
        if (chains, protocol_version) == (None, None) || !Deployment::exists(&self.root) {
            return Ok(());
        }
        let deployment = self.open()?;
        let (count, version) =
            (deployment.get_chain_count(), deployment.get_genesis().protocol_version);
        let difference = match (chains, protocol_version) {
            (Some(requested), _) if requested != count => {
                format!("has {count} chains, not the {requested} of --chains")
            }
            (_, Some(requested)) if requested != version => format!(
                "started with protocol version {version}, not the {requested} of --protocol-version"
            ),
            _ => return Ok(()),
        };
        let message = format!(
            "the devnet in {} {difference}; to replace it, \
             stop it and remove that directory, or choose another with --devnet",
            self.root.display()
        );
        Err(Failure::new(FailureClass::Usage, "DEVNET_MISMATCH", message))
    }

    pub fn get_lock(&self) -> SupervisorLock<'_> {
        SupervisorLock { directory: &self.root, busy_code: "DEVNET_BUSY" }
    }

    pub fn find_supervisor(&self) -> Result<Option<Pid>, Failure> {
        self.get_lock().find_holder()
    }

    fn get_key_path(&self, wallet_name: &str) -> PathBuf {
        self.root.join("wallets").join(format!("{wallet_name}.key"))
    }

    /// The caller holds the lock.
    pub fn open_or_generate(
        &self,
        genesis: GenesisOptions,
        ports: &mut LoopbackPorts,
    ) -> Result<Deployment, Failure> {
        if Deployment::exists(&self.root) {
            self.check_genesis(genesis)?;
            return self.open();
        }
        Deployment::remove_incomplete(&self.root)?;
        let mut addresses = Vec::new();
        for path in WALLET_NAMES.map(|name| self.get_key_path(name)) {
            if !path.exists() {
                let directory = path.parent().expect("a key file is in a directory");
                fs::create_dir_all(directory)
                    .with_action(format_args!("create {}", directory.display()))?;
                create_wallet_file(&path, &Wallet::generate(), None)?;
            }
            addresses.push(KeyFile::read(&path)?.get_address());
        }
        let tokens = (0..genesis.chains.unwrap_or(DEFAULT_CHAIN_COUNT))
            .map(|chain| TokenId { issuer: ChainId(chain), index: 0 });
        let chains = tokens.clone().map(|token| {
            let fund = |&wallet| Allocation { wallet, token, amount: WALLET_BALANCE };
            ChainSpec::new(addresses[0], addresses.iter().map(fund).collect())
        });
        let mut spec = NetworkSpec::new(chains.collect());
        let read_store = |path| ObjectStoreSpec::read(path, spec.chains.len());
        spec.object_store = self.object_store_file.as_deref().map(read_store).transpose()?;
        spec.protocol_version = genesis.protocol_version.unwrap_or(spec.protocol_version);
        spec.token_listings = Vec::from_iter(tokens.clone().map(|token| TokenListing {
            token,
            symbol: format!("DEV{}", token.issuer),
            decimals: TOKEN_DECIMALS,
        }));
        spec.supply_caps = tokens.map(|token| (token, SUPPLY_CAP)).collect();
        Ok(generate_network(&self.root, spec, |node| ports.allocate_node_addresses(node))?)
    }

    pub fn describe(&self, supervisor: Option<Pid>) -> Result<Value, Failure> {
        let deployment = self.open()?;
        // A user may have moved a key file, which is no reason to fail.
        let wallets = WALLET_NAMES.iter().filter_map(|name| {
            let path = self.get_key_path(name);
            let address = KeyFile::read(&path).ok()?.get_address().to_string();
            Some(
                json!({ "name": name, "address": address, "key_file": path.display().to_string() }),
            )
        });
        Ok(json!({
            "state": if supervisor.is_some() { "running" } else { "stopped" },
            "directory": self.root.display().to_string(),
            "supervisor_pid": supervisor.map(|pid| pid.as_raw_nonzero().get()),
            "network": deployment.get_network_id().to_string(),
            "chain_count": deployment.get_chain_count(),
            "gateways": deployment.list_gateway_urls(),
            "explorer": deployment.list_gateway_urls().first().map(|url| format!("{url}/explorer/")),
            "wallets": Vec::from_iter(wallets),
            "genesis_funds": format!("each wallet: {} of token N:0 (DEVN) on each chain N", WALLET_BALANCE.0 / BASE_UNITS_PER_TOKEN),
        }))
    }
}
