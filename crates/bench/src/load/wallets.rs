//! The keys and addresses of a trace's wallets.

use std::sync::OnceLock;

use buttonwood_protocol::{Address, ChainId, PublicKey, SecretKey};
use foldhash::HashMap;
use rayon::prelude::*;

use super::{ClientOptions, Shard};
use crate::trace::{AccountIndex, Trace};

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
    /// A wallet's history names the wallets of any shard, so reads need all addresses.
    pub fn derive_for_clients(trace: &Trace, shard: &Shard, clients: &ClientOptions) -> Self {
        match clients.reads_per_transfer > 0.0 {
            true => Self::derive(trace, &Shard::from_trace(trace)),
            false => Self::derive(trace, shard),
        }
    }

    /// An account that `shard` does not need gets a public key of zeros.
    pub fn derive(trace: &Trace, shard: &Shard) -> Self {
        let accounts = trace.accounts.par_iter().zip(shard.mark_accounts(trace));
        let keys = accounts.map(|(account, is_needed)| {
            let public_key = match is_needed {
                true => derive_wallet_key(account.wallet).get_public_key(),
                false => PublicKey([0; 32]),
            };
            (public_key, (account.chain, Address::from(public_key)))
        });
        let (public_keys, addresses) = keys.unzip();
        let wallets = Self { public_keys, addresses, accounts: OnceLock::new() };
        // The first spam exit would otherwise stop every load thread while the index is built.
        if trace.faults.iter().any(|fault| fault.action.is_dishonest()) {
            wallets.get_accounts();
        }
        wallets
    }

    fn get_accounts(&self) -> &HashMap<(ChainId, Address), AccountIndex> {
        self.accounts.get_or_init(|| self.addresses.iter().copied().zip(0..).collect())
    }

    pub fn get_public_key(&self, account: AccountIndex) -> PublicKey {
        self.public_keys[account as usize]
    }

    pub fn get_address(&self, account: AccountIndex) -> Address {
        self.addresses[account as usize].1
    }

    pub fn find_account(&self, chain: ChainId, address: Address) -> Option<AccountIndex> {
        self.get_accounts().get(&(chain, address)).copied()
    }
}
