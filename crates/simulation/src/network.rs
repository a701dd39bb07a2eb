//! What a simulated network starts from: its genesis, wallets and tokens.

use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Address, Allocation, Amount, ChainGenesis, ChainId, Genesis, GenesisChain, NetworkId,
    SecretKey, TokenId, assign_issued_amounts,
};

use crate::Configuration;

/// The wallets below this index never run out. Wallet 0 is every chain's token authority.
const RICH_WALLET_COUNT: usize = 3;
/// The other wallets start with about one payment's amount, so that their balances decide.
pub(crate) const WALLET_COUNT: usize = 5;
pub(crate) const MAX_PAYMENT_AMOUNT: u64 = 100;
const RICH_BALANCE: u128 = 1 << 40;

/// Returns the one token that `issuer` issues. Every chain starts with some of each token.
pub fn get_token(issuer: ChainId) -> TokenId {
    TokenId { issuer, index: 0 }
}

pub(crate) struct Network {
    pub configuration: Configuration,
    pub id: NetworkId,
    pub genesis: Genesis,
    pub chain_geneses: Vec<ChainGenesis>,
    pub wallet_keys: Vec<SecretKey>,
    pub wallets: Vec<Address>,
}

impl Network {
    pub fn new(configuration: Configuration) -> Self {
        let wallet_keys =
            Vec::from_iter((0..WALLET_COUNT as u32).map(|index| derive_key("wallet", index)));
        let wallets =
            Vec::from_iter(wallet_keys.iter().map(|key| Address::from(key.get_public_key())));
        let chains = (0..configuration.chains.len() as u32).map(ChainId);
        let tokens = Vec::from_iter(chains.clone().map(get_token));
        let allocations =
            Vec::from_iter(wallets.iter().enumerate().flat_map(|(index, &wallet)| {
                let is_rich = index < RICH_WALLET_COUNT;
                let amount = Amount(if is_rich { RICH_BALANCE } else { MAX_PAYMENT_AMOUNT.into() });
                tokens.iter().map(move |&token| Allocation { wallet, token, amount })
            }));
        let mut chain_geneses = Vec::from_iter(chains.map(|chain| ChainGenesis {
            chain,
            token_authority: wallets[0],
            first_position: configuration.first_position,
            tokens: Vec::new(),
            allocations: allocations.clone(),
        }));
        let supply_caps = tokens.iter().map(|&token| (token, Amount(u128::MAX))).collect();
        assign_issued_amounts(&mut chain_geneses, &supply_caps).expect("the supply fits");
        let build_chain = |genesis: &ChainGenesis| GenesisChain {
            key: derive_key("chain", genesis.chain.0).get_public_key(),
            quota: configuration.quota,
            first_header: genesis.build_state().expect("it is valid").get_header().clone(),
        };
        let genesis = Genesis {
            time_ms: configuration.simulation.start_unix_time_ms,
            operator_key: derive_key("operator", 0).get_public_key(),
            aggregator_key: derive_key("aggregator", 0).get_public_key(),
            attestation_threshold: configuration.attestation_threshold,
            checker_keys: (0..configuration.checker_count)
                .map(|index| derive_key("checker", index.into()).get_public_key())
                .collect(),
            chains: chain_geneses.iter().map(build_chain).collect(),
            listed_tokens: tokens
                .into_iter()
                .map(buttonwood_protocol::TokenListing::new_indivisible)
                .collect(),
        };
        let id = genesis.compute_network_id();
        Self { configuration, id, genesis, chain_geneses, wallet_keys, wallets }
    }

    pub fn list_chains(&self) -> impl Iterator<Item = ChainId> + use<> {
        (0..self.chain_geneses.len() as u32).map(ChainId)
    }
}
