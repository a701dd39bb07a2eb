//! A genesis with known keys, and a leader that runs rounds on a local store without Raft.

use buttonwood_messages::aggregator::{AggregatorError, AttestedHeader, Certifications};
use buttonwood_protocol::*;
use buttonwood_runtime::Host;
use buttonwood_storage::{DataDirectory, DirectoryIdentity, Store};
use tempfile::TempDir;

use crate::pipeline::Pipeline;
use crate::round::{Decision, decide_submission, plan_proposal};
use crate::signer::Signer;
use crate::state::{AggregatorState, Proposal, StateView};
use crate::submission::{Submission, VerifiedSubmission, verify_submissions};

pub const GENESIS_TIME_MS: u64 = 1_000_000;
pub const QUOTA: Quota = Quota { exits_per_second: 100, burst_seconds: 2 };
pub const OPERATOR_SEED: u8 = 1;
pub const AGGREGATOR_SEED: u8 = 2;
pub const NEXT_AGGREGATOR_SEED: u8 = 3;
pub const UNLISTED_SEED: u8 = 4;
const FIRST_CHECKER_SEED: u8 = 10;
const FIRST_CHAIN_SEED: u8 = 20;

pub fn build_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn build_chain_key(chain: u32) -> SecretKey {
    build_key(FIRST_CHAIN_SEED + chain as u8)
}

pub fn list_aggregator_keys() -> Vec<SecretKey> {
    vec![build_key(AGGREGATOR_SEED), build_key(NEXT_AGGREGATOR_SEED)]
}

pub fn build_first_header(chain: u32) -> EpochHeader {
    EpochHeader::new_empty(ChainId(chain), Hash::default())
}

/// Three chains, and three checkers of which two must attest.
pub fn build_genesis() -> Genesis {
    let build_chain = |chain| GenesisChain {
        key: build_chain_key(chain).get_public_key(),
        quota: QUOTA,
        first_header: build_first_header(chain),
    };
    Genesis {
        time_ms: GENESIS_TIME_MS,
        operator_key: build_key(OPERATOR_SEED).get_public_key(),
        aggregator_key: build_key(AGGREGATOR_SEED).get_public_key(),
        attestation_threshold: 2,
        checker_keys: (0..3)
            .map(|id| build_key(FIRST_CHECKER_SEED + id).get_public_key())
            .collect(),
        chains: (0..3).map(build_chain).collect(),
        listed_tokens: Vec::new(),
        protocol_version: ProtocolVersion::V1,
    }
}

pub fn get_network() -> NetworkId {
    build_genesis().compute_network_id()
}

pub fn build_successor(previous: &EpochHeader) -> EpochHeader {
    let height = Height(previous.height.0 + 1);
    EpochHeader { height, previous_hash: previous.compute_hash(), ..previous.clone() }
}

/// Returns the headers of `chain` from height 1 to `count`.
pub fn build_headers(chain: u32, count: usize) -> Vec<EpochHeader> {
    let first = Some(build_first_header(chain));
    std::iter::successors(first, |header| Some(build_successor(header)))
        .skip(1)
        .take(count)
        .collect()
}

pub fn attest_with(header: &EpochHeader, checkers: &[u8], version: u32) -> AttestedHeader {
    let (network, hash) = (get_network(), header.compute_hash());
    let attest = |id: &u8| {
        let key = build_key(FIRST_CHECKER_SEED + id);
        Attestation::sign(&hash, CheckerId((*id).into()), RegistryVersion(version), network, &key)
    };
    AttestedHeader {
        signed: SignedHeader::sign(header.clone(), network, &build_chain_key(header.chain.0)),
        attestations: checkers.iter().map(attest).collect(),
    }
}

pub fn attest_header(header: &EpochHeader) -> AttestedHeader {
    attest_with(header, &[0, 1], 0)
}

pub fn sign_update(version: u32, change: RegistryChange) -> RegistryUpdate {
    RegistryUpdate::sign(RegistryVersion(version), change, get_network(), &build_key(OPERATOR_SEED))
}

pub fn open_directory(path: &std::path::Path, index: u8) -> DataDirectory {
    let node = NodeId::Replica { group: GroupId::Aggregator, index };
    DataDirectory::open(&Host::real(), path, DirectoryIdentity { network: get_network(), node })
        .unwrap()
}

pub struct Leader {
    pub state: AggregatorState,
    pub store: Store,
    pub signer: Signer,
    /// The time of the next proposal.
    pub time_ms: u64,
    _directory: TempDir,
}

impl Leader {
    /// Returns a leader that has committed its first checkpoint.
    pub fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open(&open_directory(directory.path(), 0)).unwrap();
        let mut leader = Self {
            state: AggregatorState::load(&build_genesis(), &store),
            store,
            signer: Signer::new(list_aggregator_keys()),
            time_ms: GENESIS_TIME_MS,
            _directory: directory,
        };
        leader.commit_proposal(Proposal::default());
        leader
    }

    pub fn build_view(&self) -> StateView<'_> {
        StateView::new(&self.state, &self.store, &self.signer).unwrap()
    }

    pub fn commit_proposal(&mut self, proposal: Proposal) -> Checkpoint {
        let proposal = Proposal { time_ms: self.time_ms, ..proposal };
        let proposal =
            Pipeline::new(&self.state).push_proposal(&self.state, &self.signer, proposal).unwrap();
        assert!(self.state.apply_proposal(&mut self.store, proposal));
        self.state.get_latest_checkpoint().unwrap()
    }

    pub fn commit_change(&mut self, change: RegistryChange) -> Checkpoint {
        let update = sign_update(self.state.get_registry().get_version().0 + 1, change);
        let registry_entry = Some(self.signer.build_registry_entry(&self.state, &update).unwrap());
        self.commit_proposal(Proposal { registry_entry, ..Proposal::default() })
    }

    /// Replaces the state with what a restart would load after a flush.
    pub fn reload_state(&mut self) {
        self.state.save_state(&mut self.store);
        self.store.freeze().run();
        self.state = AggregatorState::load(&build_genesis(), &self.store);
    }

    pub fn verify_calls(&self, calls: Vec<Vec<AttestedHeader>>) -> Vec<VerifiedSubmission> {
        let build_submission = |headers: Vec<AttestedHeader>| {
            Submission::new(headers[0].signed.header.chain, headers).unwrap()
        };
        let submissions = calls.into_iter().map(build_submission).collect();
        verify_submissions(self.state.get_registry(), submissions, [7; 32])
    }

    pub fn run_round(&mut self, calls: &[VerifiedSubmission]) -> Vec<Decision<Certifications>> {
        let pipeline = Pipeline::new(&self.state);
        let proposal = plan_proposal(&self.state, &pipeline, calls.iter().collect(), self.time_ms);
        self.commit_proposal(proposal);
        calls.iter().map(|verified| decide_submission(&self.build_view(), verified)).collect()
    }

    pub fn submit_headers(
        &mut self,
        headers: Vec<AttestedHeader>,
    ) -> Result<Certifications, AggregatorError> {
        match self.run_round(&self.verify_calls(vec![headers])).remove(0) {
            Decision::Reply(result) => result,
            decision => panic!("expected a reply, found {decision:?}"),
        }
    }

    pub fn read_inclusions(&self, chain: ChainId) -> Vec<CheckpointInclusion> {
        let view = self.build_view();
        view.plan_chain_view(chain).unwrap().1(&view.reader).unwrap().inclusions
    }

    pub fn submit_header(
        &mut self,
        attested: AttestedHeader,
    ) -> Result<CheckpointInclusion, AggregatorError> {
        Ok(self.submit_headers(vec![attested])?.inclusions.remove(0))
    }

    pub fn verify_inclusion(&self, header: &EpochHeader, inclusion: &CheckpointInclusion) {
        let (registry, cache) = (self.state.get_registry(), CheckpointCache::default());
        assert_eq!(inclusion.verify(&header.compute_hash(), registry, &cache), Ok(()));
    }
}
