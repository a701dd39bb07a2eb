//! The same epochs on AggLayer's published crates: a prover, and the local-state checks of its
//! pessimistic proof. The crate that joins those checks is not published, so this file does.

use std::collections::BTreeMap;

use agglayer_primitives::keccak::keccak256_combine;
use agglayer_primitives::{Address, Digest, FromBool, FromU256, Hashable, U256};
use agglayer_tries::proof::{SmtMerkleProof, SmtNonInclusionProof, ToBits};
use agglayer_tries::smt::Smt;
use agglayer_tries::utils::empty_hash_array_at_height;
use buttonwood_protocol::{ChainId, ExecutedEpoch, Exit};
use serde::{Deserialize, Serialize};
use unified_bridge::*;

/// The exit, nullifier and balance roots.
pub type Roots = [Digest; 3];

#[derive(Clone, Copy)]
struct NullifierKey(GlobalIndex);

impl ToBits<64> for NullifierKey {
    fn to_bits(&self) -> [bool; 64] {
        let key = u64::from(self.0.leaf_index()) << 32 | u64::from(self.0.network_id().to_u32());
        std::array::from_fn(|bit| key >> bit & 1 == 1)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Witness {
    network: NetworkId,
    l1_info_root: Digest,
    previous_roots: Roots,
    exit_tree: LocalExitTree,
    claims: Vec<(ImportedBridgeExit, SmtNonInclusionProof<64>)>,
    withdrawals: Vec<BridgeExit>,
    balance: U256,
    balance_proof: SmtMerkleProof<192>,
}

impl Witness {
    /// Returns the new roots, or `None` if a check fails.
    pub fn verify(&self) -> Option<Roots> {
        let [exit_root, mut nullifier_root, balance_root] = self.previous_roots;
        let mut exit_tree = self.exit_tree.clone();
        (exit_tree.get_root() == exit_root).then_some(())?;
        let mut balance = self.balance;
        for (claim, nullifier_proof) in &self.claims {
            (claim.bridge_exit.dest_network == self.network).then_some(())?;
            claim.verify_path(self.l1_info_root).ok()?;
            let (key, spent) = (NullifierKey(claim.global_index), Digest::from_bool(true));
            nullifier_root = nullifier_proof.verify_and_update(key, spent, nullifier_root)?;
            balance = balance.checked_add(claim.bridge_exit.amount)?;
        }
        for withdrawal in &self.withdrawals {
            exit_tree.add_leaf(withdrawal.hash()).ok()?;
            balance = balance.checked_sub(withdrawal.amount)?;
        }
        let [old, new] = [self.balance, balance].map(Digest::from_u256);
        let balance_root = self.balance_proof.verify_and_update(L1_ETH, old, new, balance_root)?;
        Some([exit_tree.get_root(), nullifier_root, balance_root])
    }
}

/// A depth-32 tree, by level. Only claimed leaves are present: a proof's size and cost do not
/// depend on the others.
struct SparseTree(Vec<BTreeMap<u32, Digest>>);

impl SparseTree {
    fn new(leaves: impl Iterator<Item = (u32, Digest)>) -> Self {
        let mut tree = Self(vec![leaves.collect()]);
        for level in 0..32 {
            let parents = tree.0[level].keys().map(|index| {
                let children = [index & !1, index | 1].map(|child| tree.get_node(level, child));
                (index / 2, keccak256_combine(children))
            });
            tree.0.push(parents.collect());
        }
        tree
    }

    fn get_node(&self, level: usize, index: u32) -> Digest {
        *self.0[level].get(&index).unwrap_or(&empty_hash_array_at_height::<32>()[level])
    }

    fn get_root(&self) -> Digest {
        self.0[32][&0]
    }

    fn prove_leaf(&self, index: u32) -> MerkleProof {
        let siblings = std::array::from_fn(|level| self.get_node(level, (index >> level) ^ 1));
        MerkleProof::new(self.get_root(), siblings)
    }
}

/// Network 0 is Ethereum, and every chain here is a rollup.
fn convert_chain(chain: ChainId) -> NetworkId {
    NetworkId::new(chain.0 + 1)
}

fn convert_exit(exit: &Exit) -> BridgeExit {
    BridgeExit {
        leaf_type: LeafType::Transfer,
        token_info: L1_ETH,
        dest_network: convert_chain(exit.destination),
        dest_address: Address::from(exit.payment.recipient.0),
        amount: U256::from(exit.payment.amount.0),
        metadata: None,
    }
}

/// Returns the root of the L1 info tree, and `credits` with their paths to it.
fn prove_claims(credits: &[Exit]) -> (Digest, Vec<ImportedBridgeExit>) {
    let get_index =
        |exit: &Exit| GlobalIndex::new(convert_chain(exit.source), exit.position.0 as u32);
    let get_rollup = |exit: &Exit| get_index(exit).rollup_index().expect("a rollup").to_u32();
    let exit_trees = BTreeMap::from_iter(
        credits.chunk_by(|left, right| left.source == right.source).map(|exits| {
            let leaves =
                exits.iter().map(|exit| (exit.position.0 as u32, convert_exit(exit).hash()));
            (get_rollup(&exits[0]), SparseTree::new(leaves))
        }),
    );
    let rollups = SparseTree::new(exit_trees.iter().map(|(index, tree)| (*index, tree.get_root())));
    let (mer, rer) = (Digest::ZERO, rollups.get_root());
    let global_exit_root = keccak256_combine([mer, rer]);
    let inner = L1InfoTreeLeafInner { global_exit_root, block_hash: Digest::ZERO, timestamp: 0 };
    let l1_leaf = L1InfoTreeLeaf { l1_info_tree_index: 0, rer, mer, inner };
    let l1_tree = SparseTree::new([(0, l1_leaf.hash())].into_iter());
    let claims = credits.iter().map(|exit| {
        let proof = ClaimFromRollup {
            proof_leaf_ler: exit_trees[&get_rollup(exit)].prove_leaf(exit.position.0 as u32),
            proof_ler_rer: rollups.prove_leaf(get_rollup(exit)),
            proof_ger_l1root: l1_tree.prove_leaf(0),
            l1_leaf: l1_leaf.clone(),
        };
        ImportedBridgeExit::new(convert_exit(exit), Claim::Rollup(Box::new(proof)), get_index(exit))
    });
    (l1_tree.get_root(), claims.collect())
}

pub struct Prover {
    exit_tree: LocalExitTree,
    nullifiers: Smt<64>,
    balances: Smt<192>,
    balance: U256,
}

impl Prover {
    pub fn new() -> Self {
        let (balance, mut balances) = (U256::from(1u128 << 100), Smt::new());
        balances.insert(L1_ETH, Digest::from_u256(balance)).expect("the tree is empty");
        Self { exit_tree: LocalExitTree::new(), nullifiers: Smt::new(), balances, balance }
    }

    pub fn get_roots(&self) -> Roots {
        [self.exit_tree.get_root(), self.nullifiers.root, self.balances.root]
    }

    /// Applies the claims and withdrawals of `epoch`, and returns their witness.
    pub fn apply_epoch(&mut self, epoch: &ExecutedEpoch) -> Witness {
        let (l1_info_root, claims) = prove_claims(&epoch.credits);
        let mut witness = Witness {
            network: convert_chain(epoch.header.chain),
            l1_info_root,
            previous_roots: self.get_roots(),
            exit_tree: self.exit_tree.clone(),
            claims: Vec::new(),
            withdrawals: epoch.exits.iter().map(convert_exit).collect(),
            balance: self.balance,
            balance_proof: self.balances.get_inclusion_proof(L1_ETH).expect("the token is held"),
        };
        for claim in claims {
            let key = NullifierKey(claim.global_index);
            let proof = self.nullifiers.get_non_inclusion_proof(key).expect("it is unclaimed");
            self.nullifiers.insert(key, Digest::from_bool(true)).expect("it is unclaimed");
            self.balance += claim.bridge_exit.amount;
            witness.claims.push((claim, proof));
        }
        for withdrawal in &witness.withdrawals {
            self.exit_tree.add_leaf(withdrawal.hash()).expect("the exit tree is not full");
            self.balance -= withdrawal.amount;
        }
        self.balances.update(L1_ETH, Digest::from_u256(self.balance)).expect("the token is held");
        witness
    }
}
