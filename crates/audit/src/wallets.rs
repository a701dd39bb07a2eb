//! The replayed wallet balances, and the balance tree that their sums imply.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_merkle::map::NoSource;
use buttonwood_protocol::{
    Address, Amount, BalanceTree, ChainId, Hash, LedgerState, TokenId, TokenSupply,
};
use foldhash::HashMap;

const TREE_IS_IN_MEMORY: &str = "the whole balance tree is in memory";

pub(crate) struct Wallets {
    chain: ChainId,
    /// Holds no zero.
    pub balances: HashMap<(Address, TokenId), Amount>,
    pub sums: BTreeMap<TokenId, Amount>,
    /// The tokens whose entry in `tree` is behind `sums`.
    changed_tokens: BTreeSet<TokenId>,
    tree: BalanceTree,
}

impl Wallets {
    pub fn new(chain: ChainId) -> Self {
        Self {
            chain,
            balances: HashMap::default(),
            sums: BTreeMap::new(),
            changed_tokens: BTreeSet::new(),
            tree: BalanceTree::default(),
        }
    }

    /// Returns the `balance_root` of a chain that holds exactly what its wallets hold.
    pub fn compute_balance_root(&mut self) -> Hash {
        for token in std::mem::take(&mut self.changed_tokens) {
            self.tree.set_balance(token, self.sums[&token], &NoSource).expect(TREE_IS_IN_MEMORY);
        }
        self.tree.compute_root()
    }
}

impl LedgerState for Wallets {
    fn get_balance(&mut self, wallet: Address, token: TokenId) -> Amount {
        self.balances.get(&(wallet, token)).copied().unwrap_or_default()
    }

    fn set_balance(&mut self, wallet: Address, token: TokenId, amount: Amount) {
        let previous = match amount {
            Amount::ZERO => self.balances.remove(&(wallet, token)),
            _ => self.balances.insert((wallet, token), amount),
        };
        let sum = self.sums.entry(token).or_default();
        *sum = sum
            .checked_sub(previous.unwrap_or_default())
            .and_then(|others| others.checked_add(amount))
            .expect("the verified witness bounds the sum of a token's balances and credits");
        self.changed_tokens.insert(token);
    }

    fn get_supply(&mut self, index: u32) -> Option<TokenSupply> {
        let token = TokenId { issuer: self.chain, index };
        self.tree.get_supply(token, &NoSource).expect(TREE_IS_IN_MEMORY)
    }

    fn set_supply(&mut self, index: u32, supply: TokenSupply) {
        let token = TokenId { issuer: self.chain, index };
        self.tree.set_supply(token, supply, &NoSource).expect(TREE_IS_IN_MEMORY);
    }
}
