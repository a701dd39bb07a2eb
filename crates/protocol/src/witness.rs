//! The witness of an epoch, and [`verify_witness`], which stands in for a zero-knowledge proof.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize, io};
use buttonwood_merkle::map::{MerkleMap, NoSource, NodeSource, PrunedMap};

use crate::limits::{MAX_EPOCH_CHECKPOINTS, MAX_WITNESS_BYTES};
use crate::{
    CertificateError, ChainId, ChainState, CheckpointCache, ClaimError, DecodeError, EpochError,
    EpochExtension, EpochHeader, EpochInput, ExecutedEpoch, Hash, ProtocolVersion, RefundError,
    Registry, RegistryVersion, TokenId, decode,
};

/// The previous header, and exactly the part of its state that an epoch reads.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrunedState {
    pub header: EpochHeader,
    pub frontier: Vec<Hash>,
    pub balances: PrunedMap,
    pub nullifiers: PrunedMap,
    pub exit_cursors: PrunedMap,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness {
    /// The lowest protocol version that can encode `input`, so each epoch has one witness.
    pub version: u8,
    pub previous: PrunedState,
    pub input: EpochInput,
    /// One path for each checkpoint that `input` cites whose key is retired, in order. They do not
    /// affect the header, so a committed epoch survives a key rotation.
    pub retirement_proofs: Vec<Vec<Hash>>,
}

fn has_extension(witness_version: u8) -> bool {
    witness_version >= ProtocolVersion::V2.to_number()
}

impl BorshSerialize for Witness {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { version, previous, input, retirement_proofs } = self;
        (version, previous, input).serialize(writer)?;
        if has_extension(*version) {
            input.extension.serialize(writer)?;
        }
        retirement_proofs.serialize(writer)
    }
}

impl BorshDeserialize for Witness {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, previous, mut input) = <(_, _, EpochInput)>::deserialize_reader(reader)?;
        if has_extension(version) {
            input.extension = EpochExtension::deserialize_reader(reader)?;
        }
        Ok(Self { version, previous, input, retirement_proofs: decode_retirement_proofs(reader)? })
    }
}

/// An empty proof takes six times as much memory as encoding, so the count is checked first.
fn decode_retirement_proofs(reader: &mut impl io::Read) -> io::Result<Vec<Vec<Hash>>> {
    let count = u32::deserialize_reader(reader)?;
    if count as usize > MAX_EPOCH_CHECKPOINTS {
        let message = format!(
            "the witness has {count} retirement proofs; the limit is {MAX_EPOCH_CHECKPOINTS}"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    (0..count).map(|_| Vec::deserialize_reader(reader)).collect()
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WitnessError {
    #[error("the witness has {0} bytes; the limit is {MAX_WITNESS_BYTES}")]
    TooLarge(usize),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("witness version {found} is not the version {expected} that its contents have")]
    UnsupportedVersion { found: u8, expected: u8 },
    #[error(
        "the epoch has a refund or a withdrawal with flags, but registry version {version} does not upgrade chain {chain}"
    )]
    NotUpgraded { chain: ChainId, version: RegistryVersion },
    #[error("the witness omits or alters the outflow limit that the registry sets for token {0}")]
    OutflowLimitMismatch(TokenId),
    #[error("new_authority is not the registry's replacement since the previous header's version")]
    AuthorityMismatch,
    /// Never final: the verifier fetches that version and tries again.
    #[error("registry version {0} is not known here yet")]
    UnknownRegistryVersion(RegistryVersion),
    #[error("registry version {version} does not list chain {chain}")]
    UnlistedChain { chain: ChainId, version: RegistryVersion },
    #[error("the witness does not match the {0} of its previous header")]
    RootMismatch(&'static str),
    #[error("a pruned map holds nodes that the epoch does not visit")]
    UnusedNodes,
    #[error("the witness has more retirement proofs than checkpoints with a retired key")]
    UnusedRetirementProofs,
    #[error("checkpoint {sequence} has a retired key, and the witness has no path for it")]
    MissingRetirementProof { sequence: u64 },
    #[error(transparent)]
    Claim(#[from] ClaimError),
    #[error(transparent)]
    Refund(#[from] RefundError),
    #[error(transparent)]
    Epoch(#[from] EpochError),
}

impl PrunedState {
    /// Returns a state that has only these nodes.
    pub fn open_state(&self) -> Result<ChainState, WitnessError> {
        let Self { header, frontier, balances, nullifiers, exit_cursors } = self;
        let mut state = ChainState::open(header.clone(), frontier.clone())
            .ok_or(WitnessError::RootMismatch("exit_root"))?;
        let pruned_maps = [
            ("balance_root", balances),
            ("nullifier_root", nullifiers),
            ("exit_cursor_root", exit_cursors),
        ];
        for (map, (name, pruned)) in state.get_maps().into_iter().zip(pruned_maps) {
            let expected_root = map.compute_root();
            *map = MerkleMap::from_pruned(pruned).map_err(EpochError::from)?;
            if map.compute_root() != expected_root {
                return Err(WitnessError::RootMismatch(name));
            }
        }
        Ok(state)
    }
}

impl Witness {
    pub fn new(previous: PrunedState, input: EpochInput) -> Self {
        let version = input.find_protocol_version().to_number();
        Self { version, previous, input, retirement_proofs: Vec::new() }
    }

    /// Returns the chain of an encoded witness, without decoding the rest.
    pub fn read_chain(mut bytes: &[u8]) -> Option<ChainId> {
        <(u8, ChainId)>::deserialize(&mut bytes).ok().map(|(_version, chain)| chain)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, WitnessError> {
        if bytes.len() > MAX_WITNESS_BYTES {
            return Err(WitnessError::TooLarge(bytes.len()));
        }
        Ok(decode(bytes)?)
    }

    /// Runs the state transition alone, without checking the claims' proofs or the registry. For a
    /// witness that is already trusted.
    pub fn execute(&self) -> Result<ExecutedEpoch, WitnessError> {
        let (epoch, visited) = self.previous.open_state()?.execute(&self.input, &NoSource)?;
        if visited != self.previous {
            return Err(WitnessError::UnusedNodes);
        }
        Ok(epoch)
    }

    /// Takes `state` from this witness's header back to the previous one, and returns the undone
    /// epoch. The witness holds every entry that the epoch has changed.
    pub fn revert(
        &self,
        state: &mut ChainState,
        nodes: &impl NodeSource,
    ) -> Result<ExecutedEpoch, WitnessError> {
        let (mut before, mut after) = (self.previous.open_state()?, self.previous.open_state()?);
        let (epoch, _) = after.execute(&self.input, &NoSource)?;
        let pruned_maps = before.get_maps().into_iter().zip(after.get_maps());
        for (map, (before, after)) in state.get_maps().into_iter().zip(pruned_maps) {
            for (key, _) in after.list_loaded_entries() {
                map.delete(key, nodes).map_err(EpochError::from)?;
            }
            for (key, value) in before.list_loaded_entries() {
                map.put(key, value, nodes).map_err(EpochError::from)?;
            }
            if map.compute_root() != before.compute_root() {
                return Err(WitnessError::RootMismatch("reverted state"));
            }
            std::mem::swap(map, before);
        }
        *state = before;
        Ok(epoch)
    }

    fn verify_chains(&self, registry: &Registry) -> Result<(), WitnessError> {
        let version = self.input.registry_version;
        if version > registry.get_version() {
            return Err(WitnessError::UnknownRegistryVersion(version));
        }
        // Execution checks that the withdrawals are sorted, so the last has the highest chain id.
        let destination = self.input.withdrawals.last().map(|withdrawal| withdrawal.destination);
        let chain = self.previous.header.chain.max(destination.unwrap_or_default());
        if chain.0 >= registry.get_chain_count_at(version) {
            return Err(WitnessError::UnlistedChain { chain, version });
        }
        if self.version == ProtocolVersion::V1.to_number() {
            return Ok(());
        }
        let flagged = self.input.withdrawals.iter().filter(|it| !it.payment.is_plain());
        let refunding = self.input.extension.refunds.first().map(|_| self.previous.header.chain);
        let mut chains =
            flagged.flat_map(|it| [self.previous.header.chain, it.destination]).chain(refunding);
        let chain = chains.find(|chain| !registry.is_chain_upgraded_at(*chain, version));
        chain.map_or(Ok(()), |chain| Err(WitnessError::NotUpgraded { chain, version }))
    }

    /// Compares the extension with the registry.
    fn verify_rules(&self, registry: &Registry) -> Result<(), WitnessError> {
        let (previous, EpochInput { extension, withdrawals, .. }) =
            (&self.previous.header, &self.input);
        let mut rules = registry.build_chain_rules(previous.chain, self.input.registry_version);
        if extension.new_authority != rules.find_new_authority(previous.registry_version) {
            return Err(WitnessError::AuthorityMismatch);
        }
        let unlisted_limits = &mut rules.outflow_limits;
        for (token, limit) in &extension.outflow_limits {
            if unlisted_limits.remove(token) != Some(*limit) {
                return Err(WitnessError::OutflowLimitMismatch(*token));
            }
        }
        if unlisted_limits.is_empty() {
            return Ok(());
        }
        let mut tokens = withdrawals.iter().map(|withdrawal| withdrawal.payment.token);
        let unlisted = tokens.find(|token| unlisted_limits.contains_key(token));
        unlisted.map_or(Ok(()), |token| Err(WitnessError::OutflowLimitMismatch(token)))
    }

    fn verify_claims(
        &self,
        claim_leaves: &[Hash],
        registry: &Registry,
        cache: &CheckpointCache,
    ) -> Result<(), WitnessError> {
        let checks = self.input.iterate_checkpoints().map(|signed| signed.build_check(registry));
        cache.prefill_entries(checks);
        let mut leaves = claim_leaves.iter().copied();
        let mut retirement_proofs = self.retirement_proofs.iter().map(Vec::as_slice);
        for claims in &self.input.claims {
            claims.verify_inclusion(&mut leaves)?;
        }
        for signed in self.input.iterate_checkpoints() {
            let sequence = signed.checkpoint.sequence;
            let retirement_proof = if registry.is_checkpoint_key_retired(sequence) {
                retirement_proofs.next().ok_or(WitnessError::MissingRetirementProof { sequence })?
            } else {
                &[]
            };
            let verified = signed.verify(retirement_proof, registry, cache);
            verified.map_err(|error| match error {
                CertificateError::UnknownRegistryVersion(version) => {
                    WitnessError::UnknownRegistryVersion(version)
                }
                error => ClaimError::from(error).into(),
            })?;
        }
        for refund in &self.input.extension.refunds {
            refund.verify(self.previous.header.chain, registry)?;
        }
        retirement_proofs.next().map_or(Ok(()), |_| Err(WitnessError::UnusedRetirementProofs))
    }
}

/// Checks an epoch from its witness alone, and returns its header.
pub fn verify_witness(registry: &Registry, witness: &Witness) -> Result<EpochHeader, WitnessError> {
    Ok(verify_witness_cached(registry, witness, &CheckpointCache::default())?.header)
}

/// [`verify_witness`] for a caller that checks many witnesses or needs the epoch's exits and credits.
pub fn verify_witness_cached(
    registry: &Registry,
    witness: &Witness,
    cache: &CheckpointCache,
) -> Result<ExecutedEpoch, WitnessError> {
    let expected = witness.input.find_protocol_version().to_number();
    if witness.version != expected {
        return Err(WitnessError::UnsupportedVersion { found: witness.version, expected });
    }
    witness.verify_chains(registry)?;
    witness.verify_rules(registry)?;
    let epoch = witness.execute()?;
    // A returned claim's leaf is not the one that its source has certified.
    let mut exit_leaves = Cow::Borrowed(epoch.claim_log.get_leaves());
    for index in epoch.returns.iter().map(|it| it.claim_index as usize) {
        exit_leaves.to_mut()[index] = epoch.credits[index].compute_leaf_hash();
    }
    witness.verify_claims(&exit_leaves, registry, cache)?;
    Ok(epoch)
}
