//! What a simulated network starts from: its files, genesis, wallets and tokens.

use buttonwood_deployment::object_store::{S3Credential, S3Location};
use buttonwood_deployment::{ChainSpec, NetworkSpec, ObjectStoreSpec, SigningKeys};
use buttonwood_protocol::testing::{Scheme, TestWallet, derive_key};
use buttonwood_protocol::{
    Address, Allocation, Amount, ChainGenesis, ChainId, Genesis, KeyHolder, NetworkId, TokenId,
};

use crate::Configuration;
use crate::cluster::{CLIENTS, GATEWAYS};
use crate::deployment_files::DeploymentFiles;

/// The wallets below this index never run out. Wallet 0 is every chain's token authority.
const RICH_WALLET_COUNT: usize = 3;
/// The other wallets start with about one payment's amount, so that their balances decide.
pub(crate) const WALLET_COUNT: usize = 5;
/// With `has_wallet_keys`. The token authority can also sign before an upgrade.
const WALLET_SCHEMES: [Scheme; WALLET_COUNT] =
    [Scheme::Ed25519, Scheme::Threshold, Scheme::P256, Scheme::Ethereum, Scheme::Ed25519];
pub(crate) const MAX_PAYMENT_AMOUNT: u64 = 100;
const RICH_BALANCE: u128 = 1 << 40;

/// Returns the one token that `issuer` issues. Every chain starts with some of each token.
pub fn get_token(issuer: ChainId) -> TokenId {
    TokenId { issuer, index: 0 }
}

/// Only makes the archiver's configuration valid. Its machine has the simulated store, which it uses instead.
fn build_archiver_store() -> ObjectStoreSpec {
    let [region, bucket, prefix, access_key_id, secret_access_key] =
        ["simulated"; 5].map(String::from);
    let location = S3Location { endpoint: "https://store.invalid".into(), region, bucket, prefix };
    ObjectStoreSpec::for_archiver(
        location,
        S3Credential { access_key_id, secret_access_key, session_token: None },
    )
}

pub(crate) struct Network {
    pub configuration: Configuration,
    pub files: DeploymentFiles,
    pub id: NetworkId,
    pub genesis: Genesis,
    pub chain_geneses: Vec<ChainGenesis>,
    pub wallet_keys: Vec<TestWallet>,
    pub wallets: Vec<Address>,
}

impl Network {
    /// Takes the genesis time and the credentials from the simulated process that calls it.
    pub fn generate(configuration: Configuration) -> Self {
        let wallet_keys = Vec::from_iter((0..).zip(WALLET_SCHEMES).map(|(index, scheme)| {
            let scheme = if configuration.has_wallet_keys { scheme } else { Scheme::Ed25519 };
            TestWallet::new(scheme, derive_key("wallet", index))
        }));
        let wallets = Vec::from_iter(wallet_keys.iter().map(|wallet| wallet.key.compute_address()));
        let chains = (0..configuration.chains.len() as u32).map(ChainId);
        let tokens = Vec::from_iter(chains.clone().map(get_token));
        let allocations =
            Vec::from_iter(wallets.iter().enumerate().flat_map(|(index, &wallet)| {
                let is_rich = index < RICH_WALLET_COUNT;
                let amount = Amount(if is_rich { RICH_BALANCE } else { MAX_PAYMENT_AMOUNT.into() });
                tokens.iter().map(move |&token| Allocation { wallet, token, amount })
            }));
        let chain_spec = ChainSpec {
            first_position: configuration.first_position,
            quota: configuration.quota,
            ..ChainSpec::new(wallets[0], allocations)
        };
        let mut spec = NetworkSpec {
            supply_caps: tokens.iter().map(|&token| (token, Amount(u128::MAX))).collect(),
            checker_count: configuration.checker_count,
            relayer_count: configuration.relayer_count,
            gateway_count: (CLIENTS.len() + GATEWAYS.len()) as u16,
            attestation_threshold: configuration.attestation_threshold,
            protocol_version: configuration.protocol_version,
            signing_keys: Some(SigningKeys {
                operator: derive_key("operator", 0),
                aggregator: derive_key("aggregator", 0),
                checkers: (0..configuration.checker_count.into())
                    .map(|index| derive_key("checker", index))
                    .collect(),
                chains: chains.map(|chain| derive_key("chain", chain.0)).collect(),
            }),
            ..NetworkSpec::new(vec![chain_spec; tokens.len()])
        };
        spec.settings.aggregator = configuration.aggregator.clone();
        if configuration.has_trusted_proxy {
            spec.settings.gateway.trusted_proxies = vec!["127.0.0.1".into()];
        }
        if configuration.has_archiver {
            spec.object_store = Some(build_archiver_store());
            (
                spec.settings.archiver.base_interval_seconds,
                spec.settings.archiver.retention_seconds,
            ) = (configuration.base_interval_seconds, 8);
        }
        // The default depends on the real machine's core count.
        spec.settings.checker.worker_count = Some(2);
        let files = match configuration.has_controller {
            true => DeploymentFiles::generate_on_hosts(spec),
            false => DeploymentFiles::generate(spec),
        };
        // For the directed tests that rotate the key with one registry update.
        files.add_signing_key(KeyHolder::Aggregator, &derive_key("aggregator", 1));

        let (deployment, mut chain_geneses) = (files.open_deployment(), Vec::new());
        for node in deployment.list_nodes() {
            let Some(ChainId(index)) = node.get_chain() else { continue };
            let settings = configuration.chains[index as usize].clone();
            let edited = deployment.edit_config(node, |config| config.chain = Some(settings));
            edited.expect("the chain's settings are valid");
            if chain_geneses.len() == index as usize {
                let loaded = deployment.load_node(node).expect("the node's files are valid");
                chain_geneses.push(loaded.build_chain_genesis_reader()().expect("it can be read"));
            }
        }
        let (id, genesis) = (deployment.get_network_id(), deployment.get_genesis().clone());
        Self { configuration, files, id, genesis, chain_geneses, wallet_keys, wallets }
    }

    pub fn list_chains(&self) -> impl Iterator<Item = ChainId> + use<> {
        (0..self.chain_geneses.len() as u32).map(ChainId)
    }
}
