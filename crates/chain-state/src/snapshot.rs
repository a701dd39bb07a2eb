//! [`ChainSnapshot`]: the applied state at one height, for reads on another thread.

use std::sync::Arc;

use buttonwood_protocol::{Address, Certificate, ChainId, Gap, Height, Position, RegistryVersion};
use buttonwood_storage::{RecordLocation, StorageError, StoreView};

use super::{Epoch, EpochSource, State, WalletIndex, tables};

#[derive(Clone)]
pub struct ChainSnapshot {
    pub view: StoreView,
    pub height: Height,
    pub registry_version: RegistryVersion,
    pub token_authority: Address,
    pub genesis_chunks: Vec<RecordLocation>,
    pub wallet_index: Arc<WalletIndex>,
    chain: ChainId,
    /// The epochs whose certificates are not stored, with those that the sequencer has.
    unstored_epochs: Vec<(Arc<Epoch>, Option<Arc<Certificate>>)>,
}

impl ChainSnapshot {
    /// Does no IO.
    pub fn capture(
        State { machine, store }: &State,
        get_certificate: impl Fn(Height) -> Option<Arc<Certificate>>,
    ) -> Self {
        let unstored_epochs = machine.get_unstored_epochs().iter();
        Self {
            view: store.get_view(),
            height: machine.get_header().height,
            registry_version: machine.get_header().registry_version,
            token_authority: machine.get_token_authority(),
            genesis_chunks: machine.get_genesis_chunks().to_vec(),
            wallet_index: machine.get_wallet_index().clone(),
            chain: machine.get_header().chain,
            unstored_epochs: unstored_epochs
                .map(|epoch| (epoch.clone(), get_certificate(epoch.get_header().height)))
                .collect(),
        }
    }

    /// Every uncertified epoch is among these.
    pub fn get_unstored_epoch(
        &self,
        height: Height,
    ) -> Option<&(Arc<Epoch>, Option<Arc<Certificate>>)> {
        self.unstored_epochs.iter().find(|(epoch, _)| epoch.get_header().height == height)
    }

    pub fn locate_epoch(&self, height: Height) -> Result<EpochSource, StorageError> {
        let certificate = self.get_unstored_epoch(height).and_then(|epoch| epoch.1.clone());
        EpochSource::locate(&self.view, self.chain, height, certificate)
    }

    /// Returns the first certified epoch within quota that has an automatic exit to `destination`
    /// at `gap.start` or later, unless that epoch starts after `gap`. Also returns its last such exit.
    pub fn find_delivery(
        &self,
        destination: ChainId,
        gap: Gap,
    ) -> Result<Option<(Position, Height)>, StorageError> {
        let stored =
            tables::PACKED_DELIVERY_EPOCHS.find_first(&self.view, destination, gap.start)?;
        let found = stored.or_else(|| {
            self.unstored_epochs.iter().find_map(|(epoch, certificate)| {
                let position = epoch.find_last_delivery(destination)?;
                let is_delivered =
                    !certificate.as_ref()?.inclusion.is_over_quota && position >= gap.start;
                is_delivered.then_some((position, epoch.get_header().height))
            })
        });
        if found.is_none_or(|(position, _)| position < gap.end) {
            return Ok(found);
        }
        // Destinations keep asking for the gaps of manual exits, which must not cost a block each.
        let last_height =
            tables::find_exit_height(&self.view, Position(gap.end.0.saturating_sub(1)))?;
        Ok(found.filter(|(_, height)| last_height.is_none_or(|last| *height <= last)))
    }
}
