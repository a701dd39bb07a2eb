//! The keys and addresses of a trace's wallets.

use std::sync::OnceLock;

use buttonwood_protocol::{Address, ChainId, PublicKey, SecretKey};
use foldhash::HashMap;
use rayon::prelude::*;

use crate::trace::{Account, AccountIndex};

/// Anyone can derive these keys: they are for benchmarks only.
pub fn derive_wallet_key(wallet: u64) -> SecretKey {
    let mut seed = *b"buttonwood-bench wallet \0\0\0\0\0\0\0\0";
    seed[24..].copy_from_slice(&wallet.to_le_bytes());
    SecretKey::from_seed(seed)
}

/// By account index.
pub struct Wallets {
    public_keys: Vec<PublicKey>,
    addresses: Vec<(ChainId, Address)>,
    /// Built on first use: only an exit that matches no transfer needs it.
    accounts: OnceLock<HashMap<(ChainId, Address), AccountIndex>>,
}

impl Wallets {
    pub fn derive(accounts: &[Account]) -> Self {
        let keys = accounts.par_iter().map(|account| {
            let public_key = derive_wallet_key(account.wallet).get_public_key();
            (public_key, (account.chain, Address::from(public_key)))
        });
        let (public_keys, addresses) = keys.unzip();
        Self { public_keys, addresses, accounts: OnceLock::new() }
    }

    pub fn get_public_key(&self, account: AccountIndex) -> PublicKey {
        self.public_keys[account as usize]
    }

    pub fn get_address(&self, account: AccountIndex) -> Address {
        self.addresses[account as usize].1
    }

    pub fn find_account(&self, chain: ChainId, address: Address) -> Option<AccountIndex> {
        let accounts =
            self.accounts.get_or_init(|| self.addresses.iter().copied().zip(0..).collect());
        accounts.get(&(chain, address)).copied()
    }
}
