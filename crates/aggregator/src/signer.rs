//! This replica's aggregator keys. They sign only what is in the applied state, and so committed.

use buttonwood_node::Keyring;
use buttonwood_protocol::{
    KeyRetirement, RegistryChange, RegistryEntry, RegistryUpdate, SignedCheckpoint,
};
use parking_lot::Mutex;

use crate::state::AggregatorState;

pub struct Signer {
    keys: Keyring,
    last_signed: Mutex<Option<SignedCheckpoint>>,
}

impl Signer {
    pub fn new(keys: impl Into<Keyring>) -> Self {
        Self { keys: keys.into(), last_signed: Mutex::default() }
    }

    pub fn has_current_key(&self, state: &AggregatorState) -> bool {
        self.keys.get_key(state.get_registry().get_aggregator_key().0).is_some()
    }

    /// Returns `None` before the first checkpoint, or if this replica lacks the current key.
    pub fn sign_latest_checkpoint(&self, state: &AggregatorState) -> Option<SignedCheckpoint> {
        let (checkpoint, registry) = (state.get_latest_checkpoint()?, state.get_registry());
        let mut last_signed = self.last_signed.lock();
        if last_signed.is_none_or(|signed| signed.checkpoint != checkpoint) {
            let key = self.keys.get_key(registry.get_aggregator_key().0)?;
            *last_signed = Some(checkpoint.sign(registry.get_network(), &key));
        }
        *last_signed
    }

    /// Returns the entry with which the next checkpoint can apply `update`, or why there is none.
    pub fn build_registry_entry(
        &self,
        state: &AggregatorState,
        update: &RegistryUpdate,
    ) -> Result<RegistryEntry, String> {
        let registry = state.get_registry();
        let mut entry = RegistryEntry { update: update.clone(), retirement: None };
        if let RegistryChange::RotateAggregatorKey { key } = update.change {
            let new_key = self.keys.get_key(key).ok_or_else(|| {
                format!("the aggregator's leader lacks the secret key of aggregator key {key}")
            })?;
            let ((count, root), network) = (state.compute_key_log_root(), registry.get_network());
            entry.retirement =
                Some(KeyRetirement::sign(update.version, count, root, network, &new_key));
        }
        registry.as_ref().clone().apply_entry(entry.clone()).map_err(|error| error.to_string())?;
        Ok(entry)
    }
}
