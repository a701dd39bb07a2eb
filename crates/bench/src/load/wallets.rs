//! The addresses of a trace's wallets.

use std::sync::OnceLock;

use buttonwood_client::Wallet;
use buttonwood_protocol::{Address, ChainId};
use foldhash::HashMap;
use rayon::prelude::*;

use super::signing::derive_public_keys;
use crate::trace::{AccountIndex, Trace};

/// The keys of one task share a field inversion.
const WALLETS_PER_TASK: usize = 1_024;

/// Only a trace with `send_returnable_transfers` has a token authority.
pub fn derive_token_authority() -> Wallet {
    Wallet::from_seed(*b"buttonwood-bench token authority")
}

pub struct Wallets {
    /// By account index.
    addresses: Vec<(ChainId, Address)>,
    /// Built on first use: only an exit that matches no transfer needs it.
    accounts: OnceLock<HashMap<(ChainId, Address), AccountIndex>>,
}

impl Wallets {
    pub fn derive(trace: &Trace) -> Self {
        let mut addresses = vec![(ChainId(0), Address([0; 20])); trace.accounts.len()];
        let tasks = addresses.par_chunks_mut(WALLETS_PER_TASK);
        tasks.zip(trace.accounts.par_chunks(WALLETS_PER_TASK)).for_each(|(addresses, accounts)| {
            let keys = derive_public_keys(accounts.iter().map(|account| account.wallet));
            for ((address, account), key) in addresses.iter_mut().zip(accounts).zip(keys) {
                *address = (account.chain, key.into());
            }
        });
        let wallets = Self { addresses, accounts: OnceLock::new() };
        // The first spam exit would otherwise stop every load thread while the index is built.
        if trace.faults.iter().any(|fault| fault.action.is_dishonest()) {
            wallets.get_accounts();
        }
        wallets
    }

    fn get_accounts(&self) -> &HashMap<(ChainId, Address), AccountIndex> {
        self.accounts.get_or_init(|| self.addresses.iter().copied().zip(0..).collect())
    }

    pub fn get_address(&self, account: AccountIndex) -> Address {
        self.addresses[account as usize].1
    }

    pub fn find_account(&self, chain: ChainId, address: Address) -> Option<AccountIndex> {
        self.get_accounts().get(&(chain, address)).copied()
    }
}
