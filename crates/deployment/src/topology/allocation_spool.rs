//! [`AllocationSpool`]: the allocations that do not stay in memory until the genesis files are written.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use buttonwood_protocol::{
    Address, Allocation, Amount, ChainId, GenesisError, TokenId, decode, encode,
};
use rayon::prelude::*;

use crate::ChainSpec;

/// A chain's spooled allocations precede those of its [`ChainSpec`].
#[derive(Clone, Debug, Default)]
pub(crate) struct AllocationSpool {
    /// It has no name, and is in the system's temporary directory.
    file: Option<Arc<File>>,
    file_bytes: u64,
    /// The offset and the length of each of a chain's encoded lists.
    extents: BTreeMap<ChainId, Vec<(u64, usize)>>,
    totals: BTreeMap<TokenId, Amount>,
}

impl AllocationSpool {
    /// Moves the allocations of `chains` into the file.
    pub fn spool_allocations(&mut self, chains: &mut [ChainSpec]) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            empty => empty.insert(Arc::new(tempfile::tempfile()?)),
        };
        let lists: Vec<_> = chains.par_iter().map(|chain| encode(&chain.allocations)).collect();
        for ((id, chain), bytes) in (0..).zip(chains).zip(lists) {
            if chain.allocations.is_empty() {
                continue;
            }
            for Allocation { token, amount, .. } in std::mem::take(&mut chain.allocations) {
                let total = self.totals.entry(token).or_default();
                let sum = total.0.checked_add(amount.0);
                total.0 =
                    sum.ok_or_else(|| io::Error::other(GenesisError::SupplyOverflow(token)))?;
            }
            file.as_ref().write_all(&bytes)?;
            self.extents.entry(ChainId(id)).or_default().push((self.file_bytes, bytes.len()));
            self.file_bytes += bytes.len() as u64;
        }
        Ok(())
    }

    /// Yields one allocation for each token, of all that the file holds of it.
    pub fn iterate_totals(&self) -> impl Iterator<Item = Allocation> {
        let wallet = Address([0; 20]);
        self.totals.iter().map(move |(&token, &amount)| Allocation { wallet, token, amount })
    }

    pub fn read_allocations(&self, chain: ChainId) -> io::Result<Vec<Allocation>> {
        let mut allocations = Vec::new();
        for &(offset, length) in self.extents.get(&chain).into_iter().flatten() {
            let mut bytes = vec![0; length];
            self.file.as_ref().expect("it holds the extents").read_exact_at(&mut bytes, offset)?;
            allocations.extend(decode::<Vec<Allocation>>(&bytes).map_err(io::Error::other)?);
        }
        Ok(allocations)
    }
}
