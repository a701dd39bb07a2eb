//! A rogue chain's sealed epochs and their certificates, in memory, with the indexes for reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use buttonwood_chain::Epoch;
use buttonwood_delivery::ExitLog;
use buttonwood_protocol::{
    Address, Certificate, ChainId, ClaimBundle, Gap, Height, Position, SignedOperation, TransferId,
};
use foldhash::HashMap;

use super::SpamStatus;
use super::spam::SpamEpoch;

#[derive(Clone)]
pub(super) enum SealedEpoch {
    Ordinary(Arc<Epoch>),
    Spam(Arc<SpamEpoch>),
}

/// An operation's or a credit's epoch, and its index there.
pub(super) type Location = (Height, u32);

#[derive(Clone)]
pub(super) struct CertifiedEntry {
    pub epoch: SealedEpoch,
    pub certificate: Arc<Certificate>,
}

impl CertifiedEntry {
    /// Hashes the whole epoch if it is spam.
    pub fn load_exit_log(&self) -> ExitLog {
        match &self.epoch {
            SealedEpoch::Ordinary(epoch) => epoch.load_exit_log(),
            SealedEpoch::Spam(epoch) => {
                ExitLog::from_exits(epoch.rebuild_exits(&self.certificate.header))
            }
        }
    }

    pub fn build_claim_bundle(&self, position: Position, max_count: u32) -> ClaimBundle {
        match &self.epoch {
            SealedEpoch::Ordinary(epoch) => {
                epoch.build_claim_bundle(position, max_count as usize, &self.certificate)
            }
            SealedEpoch::Spam(epoch) => {
                epoch.build_claim_bundle(position, max_count.into(), &self.certificate)
            }
        }
    }

    pub fn get_witness_bytes(&self) -> u32 {
        match &self.epoch {
            SealedEpoch::Ordinary(epoch) => epoch.witness.len() as u32,
            SealedEpoch::Spam(epoch) => epoch.witness_bytes,
        }
    }
}

/// It grows for as long as the process lives, which is one test or benchmark run.
#[derive(Default)]
pub(super) struct History {
    /// From height 1.
    epochs: Vec<SealedEpoch>,
    /// For a prefix of `epochs`.
    certificates: Vec<Arc<Certificate>>,
    pub operations: HashMap<(Address, TransferId), Location>,
    pub credits: HashMap<(ChainId, Position), Location>,
    /// For each epoch within quota, by destination and its last automatic exit's position.
    deliveries: BTreeMap<(ChainId, Position), Height>,
    /// Each certified spam epoch, with the number of spam exits up to its end.
    spam_epochs: Vec<(Height, u64)>,
}

impl History {
    pub fn add_ordinary_epoch(&mut self, epoch: Arc<Epoch>, operations: &[SignedOperation]) {
        let height = epoch.get_header().height;
        for (index, signed) in (0..).zip(operations) {
            let key = (signed.compute_sender(), signed.operation.transfer_id);
            self.operations.insert(key, (height, index));
        }
        for (index, exit) in (0..).zip(&epoch.executed.credits) {
            self.credits.insert((exit.source, exit.position), (height, index));
        }
        self.epochs.push(SealedEpoch::Ordinary(epoch));
    }

    pub fn add_spam_epoch(&mut self, epoch: SpamEpoch) {
        self.epochs.push(SealedEpoch::Spam(Arc::new(epoch)));
    }

    /// `certificate` is that of the first epoch without one.
    pub fn add_certificate(&mut self, certificate: Arc<Certificate>) -> CertifiedEntry {
        let (header, epoch) = (&certificate.header, self.epochs[self.certificates.len()].clone());
        let deliveries = match &epoch {
            SealedEpoch::Ordinary(epoch) => Vec::from_iter(epoch.list_deliveries()),
            SealedEpoch::Spam(epoch) => {
                let count = self.get_spam_exit_count() + u64::from(header.exit_count);
                self.spam_epochs.push((header.height, count));
                Vec::from_iter(epoch.list_deliveries())
            }
        };
        if !certificate.inclusion.is_over_quota {
            self.deliveries.extend(deliveries.into_iter().map(|key| (key, header.height)));
        }
        self.certificates.push(certificate.clone());
        CertifiedEntry { epoch, certificate }
    }

    pub fn get_certified(&self, height: Height) -> Option<CertifiedEntry> {
        let index = usize::try_from(height.0.checked_sub(1)?).ok()?;
        let certificate = self.certificates.get(index)?.clone();
        Some(CertifiedEntry { epoch: self.epochs[index].clone(), certificate })
    }

    pub fn find_exit_epoch(&self, position: Position) -> Option<CertifiedEntry> {
        let is_earlier = |entry: &Arc<Certificate>| entry.header.get_next_position() <= position;
        let entry =
            self.get_certified(Height(self.certificates.partition_point(is_earlier) as u64 + 1));
        entry.filter(|entry| entry.certificate.header.first_position <= position)
    }

    pub fn find_delivery_epoch(
        &self,
        destination: ChainId,
        from: Position,
    ) -> Option<CertifiedEntry> {
        let mut later = self.deliveries.range((destination, from)..=(destination, Gap::OPEN_END));
        self.get_certified(*later.next()?.1)
    }

    /// Returns a random exit to `destination` of a random spam epoch, if that has one.
    pub fn draw_spam_exit(&self, destination: ChainId) -> Option<(CertifiedEntry, Position)> {
        let index = rand::random_range(0..self.spam_epochs.len().max(1));
        let entry = self.get_certified(self.spam_epochs.get(index)?.0)?;
        let SealedEpoch::Spam(epoch) = &entry.epoch else { return None };
        let position = Position(rand::random_range(epoch.find_positions(destination)?));
        Some((entry, position))
    }

    fn get_spam_exit_count(&self) -> u64 {
        self.spam_epochs.last().map_or(0, |(_, count)| *count)
    }

    pub fn get_spam_status(&self) -> SpamStatus {
        let count = self.get_spam_exit_count();
        let find_position = |index: u64| {
            let epoch_index = self.spam_epochs.partition_point(|(_, end)| *end <= index);
            let (height, end) = *self.spam_epochs.get(epoch_index)?;
            let next_position = self.get_certified(height)?.certificate.header.get_next_position();
            Some(Position(next_position.0 - (end - index)))
        };
        let indexes = [0, count / 2, count.saturating_sub(1)];
        let sample_positions = indexes.into_iter().filter_map(find_position).collect();
        SpamStatus { certified_exit_count: count, sample_positions }
    }
}
