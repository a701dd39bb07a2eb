//! A whole network in memory, which yields real witnesses, certificates and claim proofs for tests
//! and benchmarks.

mod ledger_state;
mod wallets;

use std::collections::BTreeMap;

use buttonwood_merkle::log::{MerkleLog, compute_root};
use buttonwood_merkle::map::NoSource;

pub use self::ledger_state::MemoryLedgerState;
pub use self::wallets::{Scheme, TestWallet};
use crate::*;

/// Returns the key that `name` and `index` stand for in every test.
pub fn derive_key(name: &str, index: u32) -> SecretKey {
    SecretKey::from_seed(buttonwood_merkle::hash_parts(&[name.as_bytes(), &index.to_le_bytes()]))
}

/// The token that chain 0 issues, of which each chain starts with the same amount.
pub const TOKEN: TokenId = TokenId { issuer: ChainId(0), index: 0 };

pub fn build_withdrawal(destination: u32, amount: u128) -> Withdrawal {
    let payment = Payment {
        sender: Address([1; 20]),
        recipient: Address([2; 20]),
        token: TOKEN,
        amount: Amount(amount),
        transfer_id: TransferId([3; 16]),
        claim_mode: ClaimMode::Automatic,
        reference: None,
        terms: PaymentTerms::Final,
    };
    Withdrawal { destination: ChainId(destination), payment }
}

pub struct TestNetwork {
    pub genesis: Genesis,
    pub chain_geneses: Vec<ChainGenesis>,
    pub registry: Registry,
    pub states: Vec<ChainState>,
    pub aggregator_key: SecretKey,
    pub checkpoints: Vec<Checkpoint>,
}

impl TestNetwork {
    /// On each chain, the wallet `derive_key("wallet", 0)` is the token authority and holds `balance`
    /// of [`TOKEN`].
    pub fn new(chain_count: u32, balance: Amount, first_position: Position) -> Self {
        Self::from_version(chain_count, balance, first_position, ProtocolVersion::V1)
    }

    /// [`Self::new`] for a genesis with `protocol_version`.
    pub fn from_version(
        chain_count: u32,
        balance: Amount,
        first_position: Position,
        protocol_version: ProtocolVersion,
    ) -> Self {
        let wallet = Address::from(derive_key("wallet", 0).get_public_key());
        let mut chain_geneses = Vec::from_iter((0..chain_count).map(|chain| ChainGenesis {
            chain: ChainId(chain),
            token_authority: wallet,
            first_position,
            tokens: Vec::new(),
            allocations: vec![Allocation { wallet, token: TOKEN, amount: balance }],
        }));
        assign_issued_amounts(&mut chain_geneses, &BTreeMap::new()).expect("the supply fits");
        let states = Vec::from_iter(
            chain_geneses.iter().map(|genesis| genesis.build_state().expect("it is valid")),
        );
        let chains = (0..).zip(&states).map(|(chain, state)| GenesisChain {
            key: derive_key("chain", chain).get_public_key(),
            quota: Quota::default(),
            first_header: state.get_header().clone(),
        });
        let aggregator_key = derive_key("aggregator", 0);
        let genesis = Genesis {
            time_ms: 1_800_000_000_000,
            operator_key: derive_key("operator", 0).get_public_key(),
            aggregator_key: aggregator_key.get_public_key(),
            protocol_version,
            attestation_threshold: 1,
            checker_keys: vec![derive_key("checker", 0).get_public_key()],
            chains: chains.collect(),
            listed_tokens: vec![TokenListing::new_indivisible(TOKEN)],
        };
        let registry = Registry::from_genesis(&genesis).expect("the genesis is valid");
        Self { genesis, chain_geneses, registry, states, aggregator_key, checkpoints: Vec::new() }
    }

    /// Returns the input of the next epoch of `chain`.
    pub fn build_input(
        &self,
        chain: u32,
        claims: Vec<ClaimBundle>,
        withdrawals: Vec<Withdrawal>,
    ) -> EpochInput {
        let cache = CheckpointCache::default();
        let verified = claims
            .into_iter()
            .map(|bundle| bundle.verify(&self.registry, &cache).expect("it is valid"));
        EpochInput {
            timestamp_ms: self.genesis.time_ms,
            registry_version: self.registry.get_version(),
            stored_height: self.states[chain as usize].get_header().height,
            claims: merge_claims(verified.collect()),
            withdrawals,
            ..EpochInput::default()
        }
    }

    /// Advances `chain`. After an error its state is unusable.
    pub fn execute_epoch(
        &mut self,
        chain: u32,
        input: EpochInput,
    ) -> Result<(ExecutedEpoch, Witness), EpochError> {
        let (epoch, previous) = self.states[chain as usize].execute(&input, &NoSource)?;
        Ok((epoch, Witness::new(previous, input)))
    }

    /// Puts `headers` in the next checkpoint, without checking them.
    pub fn certify_headers(&mut self, headers: &[&EpochHeader]) -> Vec<CheckpointInclusion> {
        let leaves =
            headers.iter().map(|header| hash_checkpoint_leaf(&header.compute_hash(), false));
        let log = MerkleLog::new(leaves.collect());
        let latest = Vec::from_iter(
            self.states.iter().map(|state| hash_network_leaf(&state.get_header().compute_hash())),
        );
        let network = self.registry.get_network();
        let checkpoint = Checkpoint {
            sequence: self.checkpoints.len() as u64 + 1,
            time_ms: self.genesis.time_ms,
            previous_hash: self.checkpoints.last().map_or(network.0, Checkpoint::compute_hash),
            registry_version: self.registry.get_version(),
            header_count: headers.len() as u32,
            headers_root: log.get_root(),
            chain_count: latest.len() as u32,
            network_root: compute_root(&latest),
        };
        self.checkpoints.push(checkpoint);
        let checkpoint = checkpoint.sign(network, &self.aggregator_key);
        let build_inclusion = |leaf_index: u32| CheckpointInclusion {
            checkpoint,
            leaf_index,
            is_over_quota: false,
            proof: log.prove(&[leaf_index.into()]).expect("the leaf exists"),
            retirement_proof: Vec::new(),
        };
        (0..headers.len() as u32).map(build_inclusion).collect()
    }

    /// Certifies an epoch of `chain` with `withdrawals`, and returns one claim proof for each exit.
    pub fn certify_withdrawals(
        &mut self,
        chain: u32,
        withdrawals: Vec<Withdrawal>,
    ) -> Vec<ClaimBundle> {
        let input = self.build_input(chain, Vec::new(), withdrawals);
        let (epoch, _) = self.execute_epoch(chain, input).expect("the withdrawals are valid");
        let inclusion = self.certify_headers(&[&epoch.header]).remove(0);
        (0..epoch.exits.len() as u64)
            .map(|index| ClaimBundle::from_epoch(&epoch, &inclusion, &[index]))
            .collect()
    }

    /// Signs `change` as the operator of the genesis, for the next version.
    pub fn sign_update(&self, change: RegistryChange) -> RegistryUpdate {
        let version = RegistryVersion(self.registry.get_version().0 + 1);
        RegistryUpdate::sign(
            version,
            change,
            self.registry.get_network(),
            &derive_key("operator", 0),
        )
    }

    /// Appends the entry of `change`, which is no rotation of the aggregator's key.
    pub fn apply_change(&mut self, change: RegistryChange) -> Result<(), crate::RegistryError> {
        let update = self.sign_update(change);
        self.registry.apply_entry(RegistryEntry { update, retirement: None })
    }

    /// Appends the entry that upgrades `chains`.
    pub fn upgrade_chains(&mut self, chains: impl IntoIterator<Item = u32>) {
        let chains = chains.into_iter().map(ChainId).collect();
        let result = self.apply_change(RegistryChange::UpgradeChains { chains });
        result.expect("the chains are listed, and not upgraded");
    }

    /// Replaces the aggregator key of the genesis. Returns the log of the pinned checkpoints.
    pub fn rotate_aggregator_key(&mut self) -> MerkleLog {
        let leaves = self
            .checkpoints
            .iter()
            .map(|checkpoint| hash_retired_checkpoint_leaf(&checkpoint.compute_hash()));
        let log = MerkleLog::new(leaves.collect());
        self.aggregator_key = derive_key("aggregator", 1);
        let update = self.sign_update(RegistryChange::RotateAggregatorKey {
            key: self.aggregator_key.get_public_key(),
        });
        let network = self.registry.get_network();
        let retirement = KeyRetirement::sign(
            update.version,
            log.get_size(),
            log.get_root(),
            network,
            &self.aggregator_key,
        );
        self.registry
            .apply_entry(RegistryEntry { update, retirement: Some(retirement) })
            .expect("the rotation is valid");
        log
    }
}
