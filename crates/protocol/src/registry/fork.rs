//! Resolves two registries that differ at one version.
//!
//! A recovery signs a version again if no copy that it reaches has the original. It always ends with
//! a rotation of the aggregator's key, which tells its registry from the lost one.

use crate::{Genesis, KeyHolder, Registry, RegistryEntry, RegistryVersion};

fn get_rotated_holder(entry: &RegistryEntry) -> Option<KeyHolder> {
    entry.update.change.get_rotation().map(|(holder, _)| holder)
}

impl Registry {
    /// Returns the first version at which one of `entries` differs from this registry's.
    pub fn find_fork(&self, entries: &[RegistryEntry]) -> Option<RegistryVersion> {
        entries.iter().find_map(|entry| {
            let version = entry.update.version;
            (self.entries.get(version.0.checked_sub(1)? as usize)? != entry).then_some(version)
        })
    }

    /// Returns the registry of `entries`, which start at version 1, if it is of a recovery that has
    /// replaced some of this one's entries.
    ///
    /// The fork must follow every known rotation of the operator's and the aggregator's keys. So no retired key
    /// becomes valid again, and the lost registry never supersedes the recovered one.
    pub fn find_successor(&self, genesis: &Genesis, entries: &[RegistryEntry]) -> Option<Self> {
        entries.first().filter(|first| first.update.version == RegistryVersion(1))?;
        let index = self.find_fork(entries)?.0 as usize - 1;
        let (own, other) = (&self.entries[index..], entries.get(index..)?);
        let adds_rotation =
            other.iter().any(|entry| get_rotated_holder(entry) == Some(KeyHolder::Aggregator));
        let drops_rotation = own.iter().any(|entry| {
            matches!(get_rotated_holder(entry), Some(KeyHolder::Aggregator | KeyHolder::Operator))
        });
        if !adds_rotation || drops_rotation {
            return None;
        }
        let mut successor = Self::from_genesis(genesis).ok()?;
        entries.iter().try_for_each(|entry| successor.apply_entry(entry.clone())).ok()?;
        Some(successor)
    }
}

#[cfg(test)]
mod tests {
    use crate::testing::{TestNetwork, derive_key};
    use crate::{Amount, ChainId, Position, RegistryChange, RegistryEntry};

    fn build_network(change: RegistryChange) -> TestNetwork {
        let mut network = TestNetwork::new(2, Amount(1), Position(0));
        let entry = RegistryEntry { update: network.sign_update(change), retirement: None };
        network.registry.apply_entry(entry).unwrap();
        network
    }

    #[test]
    fn only_a_recovery_that_drops_no_rotation_supersedes_a_registry() {
        let is_superseded = |own: &TestNetwork, other: &TestNetwork| {
            own.registry.find_successor(&own.genesis, &other.registry.entries).is_some()
        };
        let [mut lost, mut recovered] = [0, 1]
            .map(ChainId)
            .map(|chain| build_network(RegistryChange::SetChainActive { chain, is_active: false }));
        assert!(!is_superseded(&lost, &recovered));
        recovered.rotate_aggregator_key();
        assert!(is_superseded(&lost, &recovered));
        assert!(!is_superseded(&recovered, &lost) && !is_superseded(&recovered, &recovered));

        lost.rotate_aggregator_key();
        assert!(!is_superseded(&lost, &recovered));
        let key = derive_key("operator", 1).get_public_key();
        assert!(!is_superseded(
            &build_network(RegistryChange::RotateOperatorKey { key }),
            &recovered
        ));
    }
}
