//! Refunds: a chain credits its own exits to their senders, because their destination is retired and has
//! not claimed them.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::{MerkleLog, compute_root_from_proof};
use buttonwood_merkle::map::{MapError, MerkleMap, NoSource, PrunedMap};

use crate::nullifier_set::check_range;
use crate::{
    CertificateError, ChainId, CheckpointCache, CheckpointClaims, ClaimBundle, ClaimError,
    ClaimReceipt, ClaimedExit, EpochHeader, EpochInput, Exit, Gap, Hash, NullifierSet, Position,
    Registry, RegistryVersion, ReturnReason, ReturnReceipt, SignedCheckpoint, VerifiedClaims,
    hash_exits, hash_network_leaf, list_claim_runs, merge_claims,
};

/// No chain id has this bit.
const REFUND_SET_BIT: u32 = 1 << 31;

/// Proves that a chain is retired, and which positions it has left unclaimed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalState {
    /// Its own registry version retires the chain, so `header` can have no successor.
    pub checkpoint: SignedCheckpoint,
    pub header: EpochHeader,
    /// The path of `header` under the checkpoint's `network_root`.
    pub network_proof: Vec<Hash>,
    pub nullifiers: PrunedMap,
}

/// What an epoch holds for some refunded exits to one retired chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refund {
    pub destination: FinalState,
    pub exits: CheckpointClaims,
}

/// What anyone may send to the source of `bundle` to have its exits refunded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefundProof {
    pub destination: FinalState,
    pub bundle: ClaimBundle,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefundError {
    #[error("registry version {version}, which the checkpoint has, does not retire chain {chain}")]
    NotRetired { chain: ChainId, version: RegistryVersion },
    #[error("the header of chain {0} is not under the checkpoint's network_root")]
    HeaderNotFinal(ChainId),
    #[error("the nullifiers do not match the nullifier_root of chain {0}")]
    RootMismatch(ChainId),
    #[error("the retired chain has claimed one of the positions {first} to {last}")]
    Claimed { first: Position, last: Position },
    #[error("the refunded exits are not from chain {chain} to chain {destination}")]
    WrongRoute { chain: ChainId, destination: ChainId },
    #[error("the exit at position {0} is a return, which cannot be refunded")]
    Return(Position),
    #[error("the nullifiers of a refund hold nodes that it does not visit")]
    UnusedNodes,
    #[error(transparent)]
    Map(#[from] MapError),
    #[error(transparent)]
    Claim(#[from] ClaimError),
}

impl From<CertificateError> for RefundError {
    fn from(error: CertificateError) -> Self {
        Self::Claim(error.into())
    }
}

impl ChainId {
    /// Returns the source under which a nullifier set has the gaps of its own chain's exits to this one.
    pub fn to_refund_source(self) -> Self {
        Self(self.0 | REFUND_SET_BIT)
    }
}

impl Exit {
    /// Returns what its source credits when it refunds this exit. No epoch has an exit to its own chain, so
    /// the result is the credit of none.
    pub fn derive_refund(&self) -> Self {
        let payment = self.derive_return(ReturnReason::RetiredDestination).payment;
        Self { destination: self.source, payment, ..*self }
    }
}

impl ReturnReceipt {
    /// Returns `None` unless `credit` is the refund of `exit`.
    pub fn from_refund(exit: &Exit, credit: ClaimReceipt) -> Option<Self> {
        let ClaimReceipt { certificate, exit: credited, claim_index, proof } = credit;
        let reason = ReturnReason::RetiredDestination;
        let receipt = Self { certificate, exit: *exit, reason, claim_index, proof };
        (credited == exit.derive_refund() && receipt.is_for(exit)).then_some(receipt)
    }
}

impl NullifierSet {
    pub fn compute_root(&mut self) -> Hash {
        self.0.compute_root()
    }

    /// Returns a set that is wholly in memory.
    pub fn from_entries(entries: &[(u128, u128)]) -> Self {
        let mut map = MerkleMap::default();
        for &(key, value) in entries {
            map.put(key, value, &NoSource).expect("the whole map is in memory");
        }
        Self(map)
    }

    /// The inverse of [`Self::from_entries`].
    pub fn list_entries(&self) -> Vec<(u128, u128)> {
        self.0.list_loaded_entries()
    }

    /// Lists every gap of `source`, in ascending order.
    pub fn list_gaps(&mut self, source: ChainId) -> Result<Vec<Gap>, MapError> {
        let mut gaps = vec![self.find_gap(source, Position(0), &NoSource)?];
        while let Some(&Gap { end, .. }) = gaps.last().filter(|gap| gap.end != Gap::OPEN_END) {
            gaps.push(self.find_gap(source, end, &NoSource)?);
        }
        Ok(gaps)
    }

    /// Returns the nodes which show that each of `runs` of `source` is in one gap.
    fn prove_unclaimed(
        &mut self,
        source: ChainId,
        runs: impl IntoIterator<Item = (Position, Position)>,
    ) -> Result<PrunedMap, RefundError> {
        self.0.start_recording();
        let result = runs.into_iter().try_for_each(|(first, last)| {
            check_range(source, first, last).map_err(|_| ClaimError::InvalidRanges)?;
            let gap = self.find_gap(source, last, &NoSource)?;
            (gap.start <= first).then_some(()).ok_or(RefundError::Claimed { first, last })
        });
        let visited = self.0.finish_recording();
        result.map(|()| visited)
    }
}

impl FinalState {
    /// `headers` are the leaves of the checkpoint's `network_root`. The result has no nullifiers yet.
    pub fn new(
        checkpoint: SignedCheckpoint,
        headers: &[EpochHeader],
        chain: ChainId,
    ) -> Option<Self> {
        let leaves = headers.iter().map(|header| hash_network_leaf(&header.compute_hash()));
        let network_proof = MerkleLog::new(leaves.collect()).prove(&[chain.0.into()]).ok()?;
        let header = headers.get(chain.0 as usize)?.clone();
        Some(Self { checkpoint, header, network_proof, nullifiers: PrunedMap::default() })
    }

    /// Checks that `header` is final, if the checkpoint is valid, which the caller verifies.
    pub fn verify_header(&self, registry: &Registry) -> Result<(), RefundError> {
        let (checkpoint, chain) = (&self.checkpoint.checkpoint, self.header.chain);
        let version = checkpoint.registry_version;
        if !registry.is_chain_retired_at(chain, version) {
            return Err(RefundError::NotRetired { chain, version });
        }
        let leaf = (chain.0.into(), hash_network_leaf(&self.header.compute_hash()));
        let root =
            compute_root_from_proof(checkpoint.chain_count.into(), &[leaf], &self.network_proof);
        (root == Ok(checkpoint.network_root))
            .then_some(())
            .ok_or(RefundError::HeaderNotFinal(chain))
    }

    /// Returns the part of `nullifiers` which shows that the chain has claimed none of `runs` of `source`.
    fn prove_unclaimed(
        &self,
        source: ChainId,
        runs: impl IntoIterator<Item = (Position, Position)>,
    ) -> Result<PrunedMap, RefundError> {
        let mut nullifiers = NullifierSet(MerkleMap::from_pruned(&self.nullifiers)?);
        if nullifiers.compute_root() != self.header.nullifier_root {
            return Err(RefundError::RootMismatch(self.header.chain));
        }
        nullifiers.prove_unclaimed(source, runs)
    }
}

impl RefundProof {
    /// `nullifiers` are those of `destination`. The proof also holds for any subset of the exits.
    pub fn new(
        destination: &FinalState,
        nullifiers: &mut NullifierSet,
        bundle: ClaimBundle,
    ) -> Result<Self, RefundError> {
        let runs = bundle.exits.iter().map(|exit| (exit.range_start, exit.position));
        let nullifiers = nullifiers.prove_unclaimed(bundle.source.chain, runs)?;
        Ok(Self { destination: FinalState { nullifiers, ..destination.clone() }, bundle })
    }

    /// Checks all that a refund by `chain` needs, except that no exit is a return or refunded already.
    /// The checkpoint of `destination` must have the current aggregator key.
    pub fn verify(
        self,
        chain: ChainId,
        registry: &Registry,
        cache: &CheckpointCache,
    ) -> Result<VerifiedClaims, RefundError> {
        let Self { destination, bundle } = self;
        if (bundle.source.chain, bundle.destination) != (chain, destination.header.chain) {
            return Err(RefundError::WrongRoute { chain, destination: destination.header.chain });
        }
        destination.checkpoint.verify(&[], registry, cache)?;
        destination.verify_header(registry)?;
        let bundle = bundle.verify(registry, cache)?;
        destination.prove_unclaimed(chain, list_claim_runs(&bundle.exits))?;
        Ok(bundle)
    }
}

impl Refund {
    /// `destination` has been verified with `bundle`, or with one that had more exits. In the latter case, it
    /// fails if the nullifiers lack a node that only the shorter runs visit.
    pub fn new(destination: &FinalState, bundle: VerifiedClaims) -> Result<Self, RefundError> {
        let nullifiers =
            destination.prove_unclaimed(bundle.source.chain, list_claim_runs(&bundle.exits))?;
        let exits = merge_claims(vec![bundle]).remove(0);
        Ok(Self { destination: FinalState { nullifiers, ..destination.clone() }, exits })
    }

    pub fn get_destination(&self) -> ChainId {
        self.destination.header.chain
    }

    pub fn iterate_claimed_exits(&self) -> impl Iterator<Item = &ClaimedExit> {
        self.exits.sources.iter().flat_map(|claims| &claims.exits)
    }

    /// Yields the exits as their source has certified them.
    pub fn iterate_exits(&self) -> impl Iterator<Item = Exit> {
        self.exits.sources.iter().flat_map(|claims| {
            claims
                .exits
                .iter()
                .map(|exit| exit.to_exit(claims.source.chain, self.get_destination()))
        })
    }

    pub fn list_checkpoints(&self) -> [&SignedCheckpoint; 2] {
        [&self.destination.checkpoint, &self.exits.checkpoint]
    }

    /// Checks every proof of a refund by `chain`, whose caller has verified both checkpoints.
    pub(crate) fn verify(&self, chain: ChainId, registry: &Registry) -> Result<(), RefundError> {
        if self.exits.sources.iter().any(|claims| claims.source.chain != chain) {
            return Err(RefundError::WrongRoute { chain, destination: self.get_destination() });
        }
        if let Some(exit) = self.iterate_claimed_exits().find(|it| it.payment.terms.is_return()) {
            return Err(RefundError::Return(exit.position));
        }
        self.destination.verify_header(registry)?;
        let leaves = hash_exits(&Vec::from_iter(self.iterate_exits()));
        self.exits.verify_inclusion(&mut leaves.into_iter())?;
        let runs = self.exits.sources.iter().flat_map(|claims| list_claim_runs(&claims.exits));
        let visited = self.destination.prove_unclaimed(chain, runs)?;
        (visited == self.destination.nullifiers).then_some(()).ok_or(RefundError::UnusedNodes)
    }
}

/// Yields the credits of an epoch's `refunds`, which follow its claims under `claim_root`.
pub fn iterate_refund_credits(refunds: &[Refund]) -> impl Iterator<Item = Exit> {
    refunds.iter().flat_map(Refund::iterate_exits).map(|exit| exit.derive_refund())
}

impl EpochInput {
    /// Yields every checkpoint that the epoch cites, in the order of its witness's retirement proofs.
    pub fn iterate_checkpoints(&self) -> impl Iterator<Item = &SignedCheckpoint> {
        let refunds = self.extension.refunds.iter().flat_map(Refund::list_checkpoints);
        self.claims.iter().map(|claims| &claims.checkpoint).chain(refunds)
    }
}
