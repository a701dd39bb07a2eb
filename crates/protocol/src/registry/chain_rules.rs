//! [`ChainRules`]: what the registry imposes on one chain's epochs.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize, io};

use crate::encoding::{Domain, hash_value, read_flagged_option, write_flagged_option};
use crate::keys::Statement;
use crate::limits::MAX_OUTFLOW_LIMITS;
use crate::{
    Address, ChainId, NetworkId, Operation, OperationError, OutflowLimit, OutputTerms, Registry,
    RegistryChange, RegistryError, RegistryVersion, SecretKey, Signature, TokenId,
};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChainRules {
    pub outflow_limits: BTreeMap<TokenId, OutflowLimit>,
    /// The last replacement of the token authority, with its version.
    pub authority_replacement: Option<(RegistryVersion, Address)>,
    /// Of a draining chain. The tag of `authority_replacement` announces it.
    pub successor: Option<ChainId>,
}

impl BorshSerialize for ChainRules {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { outflow_limits, authority_replacement, successor } = self;
        outflow_limits.serialize(writer)?;
        write_flagged_option(authority_replacement, successor.is_some(), writer)?;
        successor.iter().try_for_each(|chain| chain.serialize(writer))
    }
}

impl BorshDeserialize for ChainRules {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let outflow_limits = BTreeMap::deserialize_reader(reader)?;
        let (authority_replacement, has_successor) = read_flagged_option(reader)?;
        let successor = has_successor.then(|| ChainId::deserialize_reader(reader)).transpose()?;
        Ok(Self { outflow_limits, authority_replacement, successor })
    }
}

impl ChainRules {
    /// Returns the authority that replaces the one of a state whose header has `previous_version`.
    pub fn find_new_authority(&self, previous_version: RegistryVersion) -> Option<Address> {
        let (version, authority) = self.authority_replacement?;
        (version > previous_version).then_some(authority)
    }

    /// Fails for a sweep to another chain than the successor.
    pub fn check_sweep(&self, operation: &Operation) -> Result<(), OperationError> {
        let mut swept = operation.get_outputs().iter().filter(|it| it.terms == OutputTerms::Sweep);
        let other = swept.find(|output| Some(output.destination) != self.successor);
        other.map_or(Ok(()), |output| Err(OperationError::NotSuccessor(output.destination)))
    }
}

/// What a chain's key signs to consent to [`RegistryChange::ReplaceTokenAuthority`] in one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct AuthorityReplacement {
    pub version: RegistryVersion,
    pub chain: ChainId,
    pub authority: Address,
}

impl AuthorityReplacement {
    /// For the version that follows `registry`.
    pub fn new(registry: &Registry, chain: ChainId, authority: Address) -> Self {
        let version = RegistryVersion(registry.get_version().0.saturating_add(1));
        Self { version, chain, authority }
    }

    fn build_statement(&self, network: NetworkId) -> Statement {
        let hash = hash_value(Domain::AuthorityReplacement, self);
        Statement::new(Domain::AuthorityReplacement, network, &hash)
    }

    pub fn sign(&self, network: NetworkId, chain_key: &SecretKey) -> Signature {
        chain_key.sign(self.build_statement(network))
    }

    pub fn to_change(self, chain_signature: Signature) -> RegistryChange {
        let Self { chain, authority, .. } = self;
        RegistryChange::ReplaceTokenAuthority { chain, authority, chain_signature }
    }
}

impl Registry {
    fn get_rule_versions(&self, chain: ChainId) -> &[RegistryVersion] {
        self.rule_versions.get(&chain).map_or(&[], Vec::as_slice)
    }

    /// Returns the last version that has changed the rules of `chain`, or 0.
    pub fn get_rules_version(&self, chain: ChainId) -> RegistryVersion {
        self.get_rule_versions(chain).last().copied().unwrap_or_default()
    }

    /// Returns the rules of an epoch of `chain` whose header has `version`.
    pub fn build_chain_rules(&self, chain: ChainId, version: RegistryVersion) -> ChainRules {
        let mut rules = ChainRules::default();
        for &changed in self.get_rule_versions(chain).iter().take_while(|it| **it <= version) {
            match self.entries[changed.0 as usize - 1].update.change {
                RegistryChange::SetOutflowLimit { token, limit: Some(limit), .. } => {
                    rules.outflow_limits.insert(token, limit);
                }
                RegistryChange::SetOutflowLimit { token, limit: None, .. } => {
                    rules.outflow_limits.remove(&token);
                }
                RegistryChange::ReplaceTokenAuthority { authority, .. } => {
                    rules.authority_replacement = Some((changed, authority));
                }
                RegistryChange::SetChainDraining { successor, .. } => rules.successor = successor,
                _ => unreachable!("rule_versions lists only changes of a chain's rules"),
            }
        }
        rules
    }

    pub(super) fn set_outflow_limit(
        &mut self,
        (chain, token): (ChainId, TokenId),
        is_limited: bool,
        version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        self.get_chain(token.issuer).ok_or(RegistryError::UnknownChain(token.issuer))?;
        let limits = self.build_chain_rules(chain, version).outflow_limits;
        if is_limited && !limits.contains_key(&token) && limits.len() >= MAX_OUTFLOW_LIMITS {
            return Err(RegistryError::Full("outflow limits for one chain"));
        }
        self.add_rule_version(chain, version)
    }

    pub(super) fn replace_token_authority(
        &mut self,
        replacement: AuthorityReplacement,
        chain_signature: Signature,
    ) -> Result<(), RegistryError> {
        let AuthorityReplacement { version, chain, .. } = replacement;
        let record = self.get_chain(chain).ok_or(RegistryError::UnknownChain(chain))?;
        if !record.has_replicas {
            return Err(RegistryError::NoTokenAuthority(chain));
        }
        let statement = replacement.build_statement(self.network);
        if !statement.to_check(record.key, chain_signature).is_valid() {
            return Err(RegistryError::InvalidChainSignature { chain, version });
        }
        self.add_rule_version(chain, version)
    }

    pub(super) fn add_rule_version(
        &mut self,
        chain: ChainId,
        version: RegistryVersion,
    ) -> Result<(), RegistryError> {
        let record = self.get_chain(chain).ok_or(RegistryError::UnknownChain(chain))?;
        record.upgraded_version.ok_or(RegistryError::NotUpgraded(chain))?;
        self.rule_versions.entry(chain).or_default().push(version);
        Ok(())
    }
}
