//! This replica's aggregator keys. They sign only what is in the applied state, and so committed.

use buttonwood_node::Keyring;
use buttonwood_protocol::{
    Checkpoint, KeyHolder, KeyRetirement, Registry, RegistryEntry, RegistryUpdate, Signature,
    SignedCheckpoint,
};
use parking_lot::Mutex;

use crate::state::AggregatorState;

pub struct Signer {
    keys: Keyring,
    last_signed: Mutex<Vec<SignedCheckpoint>>,
}

impl Signer {
    pub fn new(keys: impl Into<Keyring>) -> Self {
        Self { keys: keys.into(), last_signed: Mutex::default() }
    }

    pub fn has_current_key(&self, state: &AggregatorState) -> bool {
        self.keys.get_key(state.get_registry().get_aggregator_key().0).is_some()
    }

    /// Signs the checkpoints that are not archived. Returns `None` if that needs a key that this
    /// replica lacks.
    pub fn sign_checkpoints(&self, state: &AggregatorState) -> Option<Vec<SignedCheckpoint>> {
        let (registry, mut last_signed) = (state.get_registry(), self.last_signed.lock());
        let sign = |checkpoint: &Checkpoint| {
            let known = last_signed.iter().find(|signed| signed.checkpoint == *checkpoint);
            known.copied().or_else(|| {
                let key = self.keys.get_key(registry.get_aggregator_key().0)?;
                Some(checkpoint.sign(registry.get_network(), &key))
            })
        };
        *last_signed =
            state.get_unarchived_checkpoints().iter().map(sign).collect::<Option<_>>()?;
        Some(last_signed.clone())
    }

    /// As [`Self::sign_checkpoints`], but returns only sequences and signatures.
    pub fn list_signatures(&self, state: &AggregatorState) -> Option<Vec<(u64, Signature)>> {
        let checkpoints = self.sign_checkpoints(state)?.into_iter();
        Some(checkpoints.map(|signed| (signed.checkpoint.sequence, signed.signature)).collect())
    }

    /// Returns the entry with which the next checkpoint can apply `update`, or why there is none.
    pub fn build_registry_entry(
        &self,
        state: &AggregatorState,
        update: &RegistryUpdate,
    ) -> Result<RegistryEntry, String> {
        self.build_next_entry(state, state.get_registry(), update)
    }

    /// As [`Self::build_registry_entry`], but for `registry`, which may have entries that `state` has lost.
    pub fn build_next_entry(
        &self,
        state: &AggregatorState,
        registry: &Registry,
        update: &RegistryUpdate,
    ) -> Result<RegistryEntry, String> {
        let mut entry = RegistryEntry { update: update.clone(), retirement: None };
        if let Some((KeyHolder::Aggregator, key)) = update.change.get_rotation() {
            let (_, cut_key_version) = state.get_registry().get_aggregator_key();
            if update.change != registry.plan_retirement(cut_key_version, key) {
                return Err(format!(
                    "the update must retire the aggregator key of registry version {cut_key_version}"
                ));
            }
            let new_key = self.keys.get_key(key).ok_or_else(|| {
                format!("the aggregator's leader lacks the secret key of aggregator key {key}")
            })?;
            let ((count, root), network) = (state.compute_key_log_root(), registry.get_network());
            entry.retirement =
                Some(KeyRetirement::sign(update.version, count, root, network, &new_key));
        }
        registry.clone().apply_entry(entry.clone()).map_err(|error| error.to_string())?;
        Ok(entry)
    }
}
