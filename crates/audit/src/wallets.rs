//! The replayed wallet balances and transfer ids, and the balance tree that the balances imply.

use std::collections::{BTreeMap, BTreeSet};

use buttonwood_merkle::map::NoSource;
use buttonwood_protocol::{
    Address, Amount, BalanceTree, ChainId, Hash, LedgerState, OutflowLevel, RecordKey, TokenId,
    TokenSupply, TransferId, WALLET_RULES_RECORD, WalletRecord,
};
use buttonwood_storage::Store;
use foldhash::{HashMap, HashSet};
use rayon::prelude::*;

use crate::{AuditError, Holdings, tables};

const TREE_IS_IN_MEMORY: &str = "the whole balance tree is in memory";
/// [`Wallets::write_changes`] empties a cache that has more balances than this.
const MAX_CACHED_BALANCES: usize = 1 << 20;

pub(crate) type BalanceKey = (Address, TokenId);

#[derive(Clone, Copy)]
pub(crate) struct CachedBalance {
    pub amount: Amount,
    is_changed: bool,
}

pub(crate) struct Wallets {
    chain: ChainId,
    /// Without a store, `balances`, `new_transfer_ids` and `new_records` hold everything.
    pub store: Option<Store>,
    /// A failed read of `store`, which [`LedgerState`] cannot return. It invalidates the replay.
    pub read_failure: Option<AuditError>,
    pub balances: HashMap<BalanceKey, CachedBalance>,
    changed_balance_count: usize,
    /// Those that `store` does not have yet.
    pub new_transfer_ids: HashSet<(Address, TransferId)>,
    new_records: BTreeMap<(Address, RecordKey), WalletRecord>,
    /// `None` until it has been looked up.
    has_wallet_rules: Option<bool>,
    pub holdings: Holdings,
    /// The tokens whose entry in `tree` is behind `holdings`.
    changed_tokens: BTreeSet<TokenId>,
    tree: BalanceTree,
}

impl Wallets {
    pub fn new(chain: ChainId, holdings: Holdings) -> Self {
        let mut wallets = Self {
            chain,
            store: None,
            read_failure: None,
            balances: HashMap::default(),
            changed_balance_count: 0,
            new_transfer_ids: HashSet::default(),
            new_records: BTreeMap::new(),
            has_wallet_rules: None,
            changed_tokens: holdings.sums.keys().copied().collect(),
            holdings: Holdings { sums: holdings.sums, ..Holdings::default() },
            tree: BalanceTree::default(),
        };
        holdings.supplies.into_iter().for_each(|(index, supply)| wallets.set_supply(index, supply));
        wallets.set_outflow_levels(holdings.outflow_levels);
        wallets
    }

    pub fn set_outflow_levels(
        &mut self,
        levels: impl IntoIterator<Item = (TokenId, OutflowLevel)>,
    ) {
        for (token, level) in levels {
            self.holdings.outflow_levels.insert(token, level);
            self.tree.set_outflow_level(token, level, &NoSource).expect(TREE_IS_IN_MEMORY);
        }
    }

    /// Returns the `balance_root` of a chain that holds exactly what its wallets hold.
    pub fn compute_balance_root(&mut self) -> Hash {
        for token in std::mem::take(&mut self.changed_tokens) {
            let sum = self.holdings.sums[&token];
            self.tree.set_balance(token, sum, &NoSource).expect(TREE_IS_IN_MEMORY);
            if sum == Amount::ZERO {
                self.holdings.sums.remove(&token);
            }
        }
        self.tree.compute_root()
    }

    /// Returns how many entries [`Self::write_changes`] would write.
    pub fn count_changes(&self) -> usize {
        self.changed_balance_count + self.new_transfer_ids.len() + self.new_records.len()
    }

    /// Moves the changed balances and records and the new transfer ids to `store`, if there is one.
    pub fn write_changes(&mut self) {
        let Some(store) = &mut self.store else { return };
        let changes = self.balances.iter_mut().filter_map(|(key, balance)| {
            std::mem::take(&mut balance.is_changed).then_some((*key, balance.amount))
        });
        // The store inserts ascending keys faster than random ones.
        let mut changes = Vec::from_iter(changes);
        changes.par_sort_unstable();
        for ((wallet, token), amount) in changes {
            tables::put_balance(store, wallet, token, amount);
        }
        self.changed_balance_count = 0;
        if self.balances.len() > MAX_CACHED_BALANCES {
            self.balances.clear();
        }
        for ((wallet, key), record) in std::mem::take(&mut self.new_records) {
            tables::put_record(store, wallet, key, &record);
        }
        let mut transfer_ids = Vec::from_iter(self.new_transfer_ids.drain());
        transfer_ids.par_sort_unstable();
        transfer_ids
            .into_iter()
            .for_each(|(sender, id)| tables::put_transfer_id(store, sender, id));
    }

    /// `balances` were read from `store` since its last change. A cached balance is at least as new.
    pub fn cache_balances(&mut self, balances: Vec<(BalanceKey, Amount)>) {
        for (key, amount) in balances {
            self.balances.entry(key).or_insert(CachedBalance { amount, is_changed: false });
        }
    }

    fn load_balance(&mut self, wallet: Address, token: TokenId) -> &mut CachedBalance {
        self.balances.entry((wallet, token)).or_insert_with(|| {
            let stored = self.store.as_ref().map(|store| tables::get_balance(store, wallet, token));
            let amount = stored.unwrap_or(Ok(Amount::ZERO)).unwrap_or_else(|failure| {
                self.read_failure = Some(failure);
                Amount::ZERO
            });
            CachedBalance { amount, is_changed: false }
        })
    }
}

impl LedgerState for Wallets {
    fn get_balance(&mut self, wallet: Address, token: TokenId) -> Amount {
        self.load_balance(wallet, token).amount
    }

    fn set_balance(&mut self, wallet: Address, token: TokenId, amount: Amount) {
        let balance = self.load_balance(wallet, token);
        let previous = std::mem::replace(balance, CachedBalance { amount, is_changed: true });
        self.changed_balance_count += usize::from(!previous.is_changed);
        let sum = self.holdings.sums.entry(token).or_default();
        *sum = sum
            .checked_sub(previous.amount)
            .and_then(|others| others.checked_add(amount))
            .expect("the verified witness bounds the sum of a token's balances and credits");
        self.changed_tokens.insert(token);
    }

    fn get_supply(&mut self, index: u32) -> Option<TokenSupply> {
        self.holdings.supplies.get(&index).copied()
    }

    fn set_supply(&mut self, index: u32, supply: TokenSupply) {
        let token = TokenId { issuer: self.chain, index };
        self.holdings.supplies.insert(index, supply);
        self.tree.set_supply(token, supply, &NoSource).expect(TREE_IS_IN_MEMORY);
    }

    fn get_record(&mut self, wallet: Address, key: RecordKey) -> Option<WalletRecord> {
        self.new_records.get(&(wallet, key)).cloned().or_else(|| {
            let stored = tables::get_record(self.store.as_ref()?, wallet, key);
            stored.map_err(|failure| self.read_failure = Some(failure)).ok()?
        })
    }

    fn set_record(&mut self, wallet: Address, key: RecordKey, record: WalletRecord) {
        self.has_wallet_rules.take_if(|_| (wallet, key) == WALLET_RULES_RECORD);
        self.new_records.insert((wallet, key), record);
    }

    fn has_wallet_rules(&mut self) -> bool {
        if self.has_wallet_rules.is_none() {
            let (wallet, key) = WALLET_RULES_RECORD;
            self.has_wallet_rules = Some(self.get_record(wallet, key).is_some());
        }
        self.has_wallet_rules == Some(true)
    }
}
