//! What the aggregator keeps about one chain. Its size is bounded by `MAX_UNSTORED_EPOCHS`.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{ChainId, EpochHeader, Hash, Height, Registry, SignedHeader};

use super::activity::Activity;
use super::quota::QuotaBucket;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHeader {
    /// With its signature, which is half of the evidence if the chain equivocates.
    pub signed: SignedHeader,
    pub sequence: u64,
    pub leaf_index: u32,
    pub is_over_quota: bool,
    pub proof: Vec<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainEntry {
    /// The latest certified header, or the first header.
    pub header: EpochHeader,
    pub header_hash: Hash,
    pub certified_at_ms: u64,
    /// One for each height above `header.stored_height`, ascending.
    pub unstored: VecDeque<CertifiedHeader>,
    pub quota: QuotaBucket,
    pub activity: Activity,
    pub equivocation: Option<Box<[SignedHeader; 2]>>,
}

impl ChainEntry {
    /// Returns `None` unless `registry` lists `chain`.
    pub fn new(registry: &Registry, chain: ChainId, time_ms: u64) -> Option<Self> {
        let (record, header) = (registry.get_chain(chain)?, registry.get_first_header(chain)?);
        Some(Self {
            header: header.clone(),
            header_hash: header.compute_hash(),
            certified_at_ms: time_ms,
            unstored: VecDeque::new(),
            quota: QuotaBucket::new(record.quota, time_ms),
            activity: Activity::default(),
            equivocation: None,
        })
    }

    pub fn get_certified_header(&self, height: Height) -> Option<&CertifiedHeader> {
        let index = height.0.checked_sub(self.unstored.front()?.signed.header.height.0)?;
        self.unstored.get(usize::try_from(index).ok()?)
    }

    /// Appends the next height, and drops the certificates that the chain has stored.
    pub fn push_certified_header(&mut self, certified: CertifiedHeader) {
        let stored_height = certified.signed.header.stored_height;
        self.unstored.retain(|older| older.signed.header.height > stored_height);
        self.unstored.push_back(certified);
    }

    /// Keeps `conflicting` if it is the first evidence. The caller has verified its signature.
    pub fn record_equivocation(&mut self, conflicting: SignedHeader) {
        if self.equivocation.is_none()
            && let Some(certified) = self.get_certified_header(conflicting.header.height)
            && certified.signed.header != conflicting.header
        {
            self.equivocation = Some(Box::new([certified.signed.clone(), conflicting]));
        }
    }
}
