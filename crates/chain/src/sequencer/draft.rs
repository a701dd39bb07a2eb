//! The next epoch while it is being filled. It admits only what the ledger and the checker accept
//! on top of its parent, and stays within every limit of a witness.

use std::collections::{BTreeMap, VecDeque};

use buttonwood_messages::chain::ClientId;
use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::limits::{
    MAX_EPOCH_CHECKPOINTS, MAX_EPOCH_CLAIMS, MAX_EPOCH_EXITS, MAX_EPOCH_TOKEN_OPERATIONS,
    MAX_MAP_UPDATE_BYTES, MAX_WITHDRAWAL_OUTPUTS, MAX_WITNESS_BYTES,
};
use buttonwood_protocol::{
    Action, Address, ChainId, Checkpoint, CheckpointInclusion, EpochHeader, Hash, Height,
    Operation, Position, Registry, RegistryVersion, SignedOperation, TokenId, TransferId,
    VerifiedClaims, merge_claims,
};
use buttonwood_storage::StoreSnapshot;
use foldhash::{HashMap, HashSet};

use super::claim_selection::ClaimAdmission;
use super::confirmed_time::AdmissionTime;
use super::job::{ClaimDecisions, ClaimOrigin, Job, OperationJob, QueuedOperation, VerifiedJob};
use super::prefetch::prefetch_operations;
use super::refusal_table::RefusalTable;
use crate::state::tables::{self, ItemLocation};
use crate::state::{BalanceCache, DraftLedger, EpochEntry, State};

/// The range of the `max_epoch_bytes` setting. The largest operation or bundle fits the smallest.
pub const MIN_EPOCH_BYTES: usize = 1 << 20;
pub const MAX_EPOCH_BYTES: usize = 6 << 20;
/// The most runs of claims, tokens and destinations together in one epoch.
const MAX_MAP_UPDATES: usize = 3_300;

// Upper bounds on what an item adds to an epoch's record, apart from pruned maps. With its ledger
// changes, an entry is at most half as large again.
const OPERATION_BYTES: usize = 200;
const OUTPUT_BYTES: usize = 150;
const REFUSAL_BYTES: usize = 45;
pub(super) const BUNDLE_BYTES: usize = 320;
pub(super) const CLAIM_BYTES: usize = 97;
/// The header, the frontier and the lengths of a witness.
const FIXED_WITNESS_BYTES: usize = 4_096;

const _: () = {
    assert!(MAX_EPOCH_BYTES / OUTPUT_BYTES <= MAX_EPOCH_EXITS);
    assert!(MAX_EPOCH_BYTES / CLAIM_BYTES <= MAX_EPOCH_CLAIMS);
    assert!(2 * MAX_WITHDRAWAL_OUTPUTS <= MAX_MAP_UPDATES);
    let map_bytes = MAX_MAP_UPDATES * MAX_MAP_UPDATE_BYTES;
    // A key rotation can add a retirement proof for each checkpoint: a length and up to 64 hashes.
    let proof_bytes = MAX_EPOCH_CHECKPOINTS * (4 + 64 * size_of::<Hash>());
    assert!(FIXED_WITNESS_BYTES + MAX_EPOCH_BYTES + map_bytes + proof_bytes <= MAX_WITNESS_BYTES);
};

/// The exits that a draft may hold without passing the chain's quota.
#[derive(Clone, Copy, Default)]
pub struct ExitAllowance {
    pub available_exits: u64,
    pub burst_exits: u64,
}

/// What decides about a new operation, beside the ledger.
pub struct OperationAdmission<'a> {
    pub allowance: ExitAllowance,
    pub registry: &'a Registry,
    pub refusals: &'a mut RefusalTable,
    pub time: AdmissionTime,
}

/// What a draft needs to know of its parent while the state does not have that yet.
#[derive(Default)]
pub struct SealedParent {
    height: Height,
    timestamp_ms: u64,
    operation_indexes: HashMap<(Address, TransferId), u32>,
    pub(super) claim_runs: ClaimRuns,
}

/// The first position of each run of claims, by its source and last position.
pub(super) type ClaimRuns = BTreeMap<(ChainId, Position), Position>;

pub struct SealedDraft {
    pub entry: EpochEntry,
    /// They are sent once the entry is applied.
    pub answers: Vec<Answer>,
    pub balances: BalanceCache,
    /// `None` if the next draft has to wait until the entry is applied.
    pub as_parent: Option<SealedParent>,
}

pub struct Draft {
    /// Empty if the draft was started on its applied parent.
    pub(super) parent: SealedParent,
    height: Height,
    timestamp_ms: u64,
    /// The earliest `valid_until_ms` of the operations, which `timestamp_ms` may not pass.
    max_timestamp_ms: u64,
    max_bytes: usize,
    /// Whether the draft has something to commit or an answer that waits for its commit.
    pub has_work: bool,
    /// Set when a withdrawal was refused for lack of quota.
    pub is_quota_exhausted: bool,
    /// Set when an item did not fit.
    pub is_full: bool,
    pub(super) byte_count: usize,
    pub(super) tokens: HashSet<TokenId>,
    pub(super) ledger: DraftLedger,
    pub(super) answers: Vec<Answer>,

    operations: Vec<SignedOperation>,
    operation_indexes: HashMap<(Address, TransferId), u32>,
    destinations: HashSet<ChainId>,
    pub exit_count: u64,
    token_operation_count: usize,

    pub(super) bundles: Vec<VerifiedClaims>,
    pub(super) checkpoints: BTreeMap<u64, Checkpoint>,
    pub(super) claim_runs: ClaimRuns,
    pub(super) delivery_cursors: BTreeMap<ChainId, Position>,
}

/// An answer that holds only if the draft is committed.
pub enum Answer {
    Operations(OperationJob),
    Claims(ClaimOrigin, ClaimDecisions),
}

impl Answer {
    pub fn send(self) {
        match self {
            Self::Operations(job) => job.send_answer(),
            Self::Claims(origin, decisions) => origin.send_answer(Ok(decisions)),
        }
    }
}

impl Draft {
    /// Starts the epoch that follows `sealed_parent`, or without one the applied `state`.
    pub fn new(
        state: &State,
        sealed_parent: Option<SealedParent>,
        cache: BalanceCache,
        checkpoint_time_ms: u64,
        max_bytes: usize,
    ) -> Self {
        let &EpochHeader { height, timestamp_ms, .. } = state.machine.get_header();
        let parent =
            sealed_parent.unwrap_or(SealedParent { height, timestamp_ms, ..Default::default() });
        Self {
            height: parent.height.next(),
            timestamp_ms: parent.timestamp_ms.max(checkpoint_time_ms),
            max_timestamp_ms: u64::MAX,
            parent,
            max_bytes,
            has_work: false,
            is_quota_exhausted: false,
            is_full: false,
            byte_count: 0,
            tokens: HashSet::default(),
            ledger: DraftLedger::new(cache, &state.store),
            answers: Vec::new(),
            operations: Vec::new(),
            operation_indexes: HashMap::default(),
            destinations: HashSet::default(),
            exit_count: 0,
            token_operation_count: 0,
            bundles: Vec::new(),
            checkpoints: BTreeMap::new(),
            claim_runs: BTreeMap::new(),
            delivery_cursors: BTreeMap::new(),
        }
    }

    /// Takes jobs from the front of `jobs` until the draft is full. `state` is at the draft's
    /// parent, or just before a sealed one.
    pub fn add_jobs(
        &mut self,
        jobs: &mut VecDeque<VerifiedJob>,
        state: &mut State,
        operation_admission: &mut OperationAdmission,
        admission: &mut ClaimAdmission,
    ) {
        let confirmed_ms = operation_admission.time.confirmed_ms;
        self.timestamp_ms = self.timestamp_ms.max(confirmed_ms.min(self.max_timestamp_ms));
        let room = self.max_bytes.saturating_sub(self.byte_count) / get_operation_bytes(1);
        prefetch_operations(jobs, room, &state.store, &mut self.ledger.cache);
        while let Some(job) = jobs.pop_front() {
            let remainder = match job {
                Job::Operations(job) => {
                    self.add_operations(job, state, operation_admission).map(Job::Operations)
                }
                Job::Claims(job) => self.add_claims(job, state, admission).map(Job::Claims),
            };
            if let Some(job) = remainder {
                jobs.push_front(job);
                (self.is_full, self.has_work) = (true, true);
                break;
            }
        }
        self.ledger.cache.set_prefetched(HashMap::default());
    }

    pub(super) fn has_room(&self, byte_count: usize, map_update_count: usize) -> bool {
        let map_updates = self.claim_runs.len() + self.tokens.len() + self.destinations.len();
        self.byte_count + byte_count <= self.max_bytes
            && map_updates + map_update_count <= MAX_MAP_UPDATES
            && self.checkpoints.len() < MAX_EPOCH_CHECKPOINTS
            && self.token_operation_count < MAX_EPOCH_TOKEN_OPERATIONS
    }

    /// Returns the job if some of its operations have to wait for the next draft.
    fn add_operations(
        &mut self,
        mut job: OperationJob,
        state: &State,
        admission: &mut OperationAdmission,
    ) -> Option<OperationJob> {
        while let Some(next) = job.operations.as_slice().first() {
            let output_count =
                next.as_ref().map_or(0, |queued| queued.signed.operation.get_outputs().len());
            if !self.has_room(get_operation_bytes(output_count), (2 * output_count).max(1)) {
                return Some(job);
            }
            let count_before = self.operations.len();
            let result = job.operations.next()?.and_then(|queued| {
                let result = self.add_operation(
                    job.client,
                    queued,
                    job.absent_from.as_ref(),
                    state,
                    admission,
                );
                let height = match &result {
                    Ok(location) => location.height,
                    Err(error) if error.is_retriable() => Height(0),
                    Err(_) => self.height,
                };
                job.decisions.required_height = job.decisions.required_height.max(height);
                result
            });
            job.decisions.executed_count += self.operations.len() - count_before;
            job.decisions.results.push(result);
            self.has_work |= job.decisions.required_height == self.height;
        }
        if job.decisions.required_height == self.height {
            self.answers.push(Answer::Operations(job));
        } else {
            job.send_answer();
        }
        None
    }

    /// Returns the location of the operation that has `signed`'s transfer id, adding it if it is new.
    fn add_operation(
        &mut self,
        client: ClientId,
        QueuedOperation { sender, signed }: QueuedOperation,
        absent_from: Option<&StoreSnapshot>,
        state: &State,
        admission: &mut OperationAdmission,
    ) -> Result<ItemLocation, ApiError> {
        let operation = &signed.operation;
        let key = (sender, operation.transfer_id);
        if let Some(&index) = self.operation_indexes.get(&key) {
            return Ok(ItemLocation { height: self.height, index });
        }
        if let Some(&index) = self.parent.operation_indexes.get(&key) {
            return Ok(ItemLocation { height: self.parent.height, index });
        }
        if let Some(location) = tables::OPERATIONS.get_since(&state.store, &key, absent_from) {
            return Ok(location);
        }
        // Neither time ever decreases, so an expiry is final without a record.
        operation.check_expiry(self.timestamp_ms.max(admission.time.confirmed_ms))?;
        admission.refusals.check_signing(&key, operation.valid_until_ms)?;
        // The next certificate brings a later time.
        let expiry = admission.time.check_expiry_is_known(operation.valid_until_ms);
        expiry.inspect_err(|_| self.has_work = true)?;
        self.execute_operation(sender, operation, state, admission).map_err(|error| {
            if error.is_retriable() {
                return error;
            }
            self.byte_count += REFUSAL_BYTES;
            let signing = (key, operation.valid_until_ms);
            admission.refusals.record_refusal(client, signing, error, self.timestamp_ms)
        })?;

        let outputs = operation.get_outputs();
        if let Action::Issue { operation: issue, .. } = &operation.action {
            self.token_operation_count += 1;
            self.tokens.insert(TokenId { issuer: operation.chain, index: issue.get_issuance().0 });
        }
        self.tokens.extend(outputs.iter().map(|output| output.token));
        self.destinations.extend(outputs.iter().map(|output| output.destination));
        self.max_timestamp_ms = self.max_timestamp_ms.min(operation.valid_until_ms);
        self.exit_count += outputs.len() as u64;
        self.byte_count += get_operation_bytes(outputs.len());
        let index = self.operations.len() as u32;
        self.operation_indexes.insert(key, index);
        self.operations.push(signed);
        Ok(ItemLocation { height: self.height, index })
    }

    /// Every check here depends on state that can change.
    fn execute_operation(
        &mut self,
        sender: Address,
        operation: &Operation,
        state: &State,
        admission: &OperationAdmission,
    ) -> Result<(), ApiError> {
        operation.validate(operation.chain, admission.registry.get_chain_count())?;
        admission.registry.check_open_destinations(operation)?;
        self.check_quota(operation.get_outputs().len() as u64, admission.allowance)?;
        let mut ledger = state.machine.open_ledger(self.ledger.overlay_store(&state.store));
        Ok(ledger.apply_operation(sender, operation, self.timestamp_ms)?)
    }

    fn check_quota(&mut self, output_count: u64, allowance: ExitAllowance) -> Result<(), ApiError> {
        let ExitAllowance { available_exits, burst_exits } = allowance;
        if output_count > burst_exits {
            let message = format!(
                "the withdrawal has {output_count} outputs, but the chain's quota allows {burst_exits} at once"
            );
            return Err(ApiError::new(ErrorCode::RequestTooLarge, message));
        }
        if output_count > available_exits.saturating_sub(self.exit_count) {
            // The next certificate brings the bucket's new level.
            (self.has_work, self.is_quota_exhausted) = (true, true);
            let message = "the chain has used up its exit quota, which refills every second";
            return Err(ApiError::new(ErrorCode::QuotaExceeded, message));
        }
        Ok(())
    }

    pub fn seal(
        self,
        parent_hash: Hash,
        registry_version: RegistryVersion,
        inclusions: Vec<CheckpointInclusion>,
    ) -> SealedDraft {
        let (ledger_changes, balances) = self.ledger.into_changes();
        let entry = EpochEntry {
            parent_hash,
            timestamp_ms: self.timestamp_ms,
            registry_version,
            inclusions,
            delivery_cursors: self.delivery_cursors.into_iter().collect(),
            claims: merge_claims(self.bundles),
            operations: self.operations,
            ledger_changes,
        };
        // Supplies are read from the store, and a full cache is emptied only when that has it all.
        let as_parent =
            (self.token_operation_count == 0 && !balances.is_full()).then_some(SealedParent {
                height: self.height,
                timestamp_ms: self.timestamp_ms,
                operation_indexes: self.operation_indexes,
                claim_runs: self.claim_runs,
            });
        SealedDraft { entry, answers: self.answers, balances, as_parent }
    }
}

fn get_operation_bytes(output_count: usize) -> usize {
    OPERATION_BYTES + OUTPUT_BYTES * output_count
}
