//! The end of a chain: draining, sweeps to its successor, and retirement.

use super::{Registry, RegistryChange, RegistryError};
use crate::{ChainId, Operation, OperationError, ProtocolVersion, RegistryVersion};

impl Registry {
    pub fn is_chain_draining(&self, chain: ChainId) -> bool {
        self.get_chain(chain).is_some_and(|record| record.is_draining)
    }

    /// Returns the chain to which the token authority of `chain` may sweep wallets.
    pub fn find_chain_successor(&self, chain: ChainId) -> Option<ChainId> {
        self.build_chain_rules(chain, self.get_version()).successor
    }

    /// Returns whether `closed_chain` has been closed without interruption since `version`.
    pub fn is_chain_closed_since(&self, closed_chain: ChainId, version: RegistryVersion) -> bool {
        let has_changed = self.get_entries_after(version).iter().any(|entry| {
matches!(entry.update.change, RegistryChange::SetChainActive { chain, .. } if chain == closed_chain)
});
        self.is_chain_closed(closed_chain) && !has_changed
    }

    pub fn is_chain_retired(&self, chain: ChainId) -> bool {
        self.is_chain_retired_at(chain, self.get_version())
    }

    pub fn is_chain_retired_at(&self, chain: ChainId, version: RegistryVersion) -> bool {
        let retired_version = self.get_chain(chain).and_then(|record| record.retired_version);
        retired_version.is_some_and(|it| it <= version)
    }

    /// A source's own rule. It is no condition of a valid witness.
    pub fn check_open_destinations(&self, operation: &Operation) -> Result<(), OperationError> {
        operation.get_outputs().iter().try_for_each(|output| {
            match self.get_chain(output.destination) {
                Some(record) if record.is_closed => {
                    Err(OperationError::ClosedDestination(output.destination))
                }
                Some(record) if record.is_draining => {
                    Err(OperationError::DrainingDestination(output.destination))
                }
                _ if output.terms.is_returnable() && self.is_chain_draining(operation.chain) => {
                    Err(OperationError::DrainingSource(operation.chain))
                }
                _ => Ok(()),
            }
        })
    }

    pub(super) fn set_chain_draining(
        &mut self,
        (chain, successor): (ChainId, Option<ChainId>),
        is_draining: bool,
        version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        self.check_can_wind_down(chain)?;
        if let Some(successor) = successor {
            let record = self.get_chain(successor).ok_or(RegistryError::UnknownChain(successor))?;
            if !is_draining || successor == chain || record.is_closed || record.is_draining {
                return Err(RegistryError::InvalidSuccessor { chain, successor });
            }
            if let Some(chain) =
                [chain, successor].into_iter().find(|it| !self.is_chain_upgraded(*it))
            {
                return Err(RegistryError::NotUpgraded(chain));
            }
        }
        if self.is_chain_upgraded(chain) {
            self.add_rule_version(chain, version)?;
        }
        self.get_chain_mut(chain)?.is_draining = is_draining;
        Ok(())
    }

    pub(super) fn retire_chain(
        &mut self,
        chain: ChainId,
        version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        self.check_can_wind_down(chain)?;
        if !self.is_chain_closed(chain) {
            return Err(RegistryError::NotClosed(chain));
        }
        self.get_chain_mut(chain)?.retired_version = Some(version);
        Ok(())
    }

    fn check_can_wind_down(&self, chain: ChainId) -> Result<(), RegistryError> {
        self.get_chain(chain).ok_or(RegistryError::UnknownChain(chain))?;
        if self.protocol_version < ProtocolVersion::V2 {
            return Err(RegistryError::NoUpgradedChain);
        }
        self.check_not_retired(chain)
    }

    pub(super) fn check_not_retired(&self, chain: ChainId) -> Result<(), RegistryError> {
        if self.is_chain_retired(chain) { Err(RegistryError::Retired(chain)) } else { Ok(()) }
    }
}
