//! What a sequencer knows about the certification of its committed epochs.

use std::collections::VecDeque;
use std::sync::Arc;

use buttonwood_messages::aggregator::QuotaLevel;
use buttonwood_protocol::limits::MAX_UNSTORED_EPOCHS;
use buttonwood_protocol::{
    Certificate, CertificateError, CheckpointInclusion, EpochHeader, Height,
};

use crate::state::{Epoch, LoadedEpoch};

pub struct Certification {
    /// The latest certified header, or the first header.
    certified_header: EpochHeader,
    /// The latest certificates, in order: at least those above `stored_height`.
    certificates: VecDeque<Arc<Certificate>>,
    /// The committed epochs above `certified_header`, in order.
    uncertified: VecDeque<Arc<Epoch>>,
    /// No sequencer of this or an earlier term has sent a higher header to the aggregator. So the
    /// aggregator's height is from the certified height to this one.
    pub submitted_height: Height,
    pub quota: QuotaLevel,
}

impl Certification {
    /// Starts from the header at `stored_height` and the committed epochs above it.
    pub fn new(
        stored_header: EpochHeader,
        unstored: VecDeque<Arc<Epoch>>,
        quota: QuotaLevel,
    ) -> Self {
        Self {
            submitted_height: Height(stored_header.height.0 + unstored.len() as u64),
            certified_header: stored_header,
            certificates: VecDeque::new(),
            uncertified: unstored,
            quota,
        }
    }

    pub fn get_certified_header(&self) -> &EpochHeader {
        &self.certified_header
    }

    pub fn get_certified_height(&self) -> Height {
        self.certified_header.height
    }

    pub fn get_committed_height(&self) -> Height {
        Height(self.get_certified_height().0 + self.uncertified.len() as u64)
    }

    pub fn get_committed_header(&self) -> &EpochHeader {
        self.uncertified.back().map_or(&self.certified_header, |epoch| epoch.get_header())
    }

    /// Returns the certificate at `height` if it is among the latest.
    pub fn get_certificate(&self, height: Height) -> Option<&Arc<Certificate>> {
        let offset = height.0.checked_sub(self.certificates.front()?.header.height.0)?;
        self.certificates.get(usize::try_from(offset).ok()?)
    }

    /// Lists the uncertified epochs above `height`.
    pub fn list_uncertified_after(&self, height: Height) -> impl Iterator<Item = &Arc<Epoch>> {
        self.uncertified.iter().filter(move |epoch| epoch.get_header().height > height)
    }

    /// Lists what the next entry has to store.
    pub fn list_unstored_inclusions(&self) -> Vec<CheckpointInclusion> {
        let unstored = self.certificates.iter().filter(|certificate| {
            certificate.header.height > self.get_committed_header().stored_height
        });
        unstored.map(|certificate| certificate.inclusion.clone()).collect()
    }

    pub fn add_committed(&mut self, epoch: Arc<Epoch>) {
        self.uncertified.push_back(epoch);
    }

    /// Records the `inclusions` of consecutive committed epochs from `first_height`, which is at most
    /// one above the certified height. Returns the epochs that were not known to be certified.
    ///
    /// It records none unless each proves its epoch's header, because a replica stops at any other.
    pub fn add_inclusions(
        &mut self,
        first_height: Height,
        inclusions: Vec<CheckpointInclusion>,
    ) -> Result<Vec<LoadedEpoch>, CertificateError> {
        let known_count = self.get_certified_height().next().0 - first_height.0;
        for (inclusion, epoch) in
            inclusions.iter().skip(known_count as usize).zip(&self.uncertified)
        {
            inclusion.verify_proof(&epoch.get_header().compute_hash())?;
        }
        let certify_next = |inclusion| {
            let epoch = self.uncertified.pop_front().expect("only committed epochs are certified");
            self.certified_header = epoch.get_header().clone();
            let certificate =
                Arc::new(Certificate { header: self.certified_header.clone(), inclusion });
            if self.certificates.len() as u64 == MAX_UNSTORED_EPOCHS {
                self.certificates.pop_front();
            }
            self.certificates.push_back(certificate.clone());
            (epoch, certificate)
        };
        Ok(inclusions.into_iter().skip(known_count as usize).map(certify_next).collect())
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::RegistryVersion;

    use super::*;
    use crate::state::testing::TestChain;

    #[test]
    fn no_inclusion_is_recorded_if_one_is_of_another_header() {
        let mut chain = TestChain::new();
        let stored_header = chain.machine.get_header().clone();
        let epochs = [chain.apply_epoch(1), chain.apply_epoch(1)];
        let inclusions =
            chain.network.certify_headers(&epochs.each_ref().map(|it| it.get_header()));
        let quota =
            QuotaLevel { available_exits: 0, time_ms: 0, registry_version: RegistryVersion(0) };
        let mut certification = Certification::new(stored_header, epochs.into(), quota);
        assert!(certification.add_inclusions(Height(1), vec![inclusions[0].clone(); 2]).is_err());
        assert_eq!(certification.get_certified_height(), Height(0));
        assert_eq!(certification.add_inclusions(Height(1), inclusions).unwrap().len(), 2);
    }
}
