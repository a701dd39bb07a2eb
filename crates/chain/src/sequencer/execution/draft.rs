//! The next epoch while it is being filled. It stays within every limit of a witness.

use std::collections::BTreeMap;

use buttonwood_delivery::CREDIT_WINDOW;
use buttonwood_protocol::limits::{
    MAX_EPOCH_CHECKPOINTS, MAX_EPOCH_CLAIMS, MAX_EPOCH_EXITS, MAX_EPOCH_REFUNDS,
    MAX_EPOCH_TOKEN_OPERATIONS, MAX_MAP_UPDATE_BYTES, MAX_OUTFLOW_LIMITS, MAX_WITHDRAWAL_OUTPUTS,
    MAX_WITNESS_BYTES,
};
use buttonwood_protocol::{
    Action, Amount, ChainId, Checkpoint, ClaimedExit, EpochExtension, Hash, Height, Operation,
    OperationHashes, Payment, PaymentTerms, Refund, RegistryVersion, ReturnDecisions, ReturnReason,
    SignedOperation, TokenId, VerifiedClaims, list_claim_runs, measure_encoding, measure_reference,
};
use foldhash::{HashMap, HashMapExt, HashSet};
use tokio::time::Instant;

use super::claim_budget::MIN_BACKLOG_AGE_MS;
use super::overlay::Overlay;
use super::{Executor, Rules};
use crate::sequencer::job::{ClaimJob, ClaimOrigin, Job, VerifiedJob, VerifiedOperation};
use crate::state::MAX_EPOCH_BYTES;
use crate::state::tables::ItemLocation;

/// The most runs of claims, tokens and destinations together in one epoch.
const MAX_MAP_UPDATES: usize = 3_300;
/// An outflow limit has two keys in the balance tree. They and its copy in the witness fit one update.
const MAP_UPDATES_PER_OUTFLOW_LIMIT: usize = 1;
/// A source's credit returns only with the commit. With this much of it in the draft, the source
/// is about to stop. A backlog has less credit in flight.
const MAX_HELD_CREDIT: u64 = CREDIT_WINDOW / 2;
const MAX_HELD_BACKLOG_CREDIT: u64 = CREDIT_WINDOW / 10;
/// The most exits, and the most credits. A subscription never splits an epoch, and these fit the 4 MiB
/// that a gRPC client accepts by default.
const MAX_EPOCH_TRANSFERS: usize = 13_000;
/// Every read of an archived epoch decodes all of its refunds.
const MAX_EPOCH_REFUNDED_EXITS: usize = 4_000;
/// A subscription has each reference twice, so this many bytes of them count as one more transfer.
const REFERENCE_BYTES_PER_TRANSFER: usize = 128;

// Upper bounds on what an item adds to an epoch's record, apart from pruned maps. With its ledger
// changes, an entry is at most half as large again.
const OPERATION_BYTES: usize = 200;
const OUTPUT_BYTES: usize = 150;
pub const REFUSAL_BYTES: usize = 45;
const BUNDLE_BYTES: usize = 320;
const CLAIM_BYTES: usize = 97;
const RETURN_BYTES: usize = 5;
/// The terms of an exit, which count as that many bytes of its reference.
const TERMS_BYTES: usize = 16;
/// The header, the frontier and the lengths of a witness.
const FIXED_WITNESS_BYTES: usize = 4_096;

const _: () = {
    assert!(MAX_EPOCH_BYTES / OUTPUT_BYTES <= MAX_EPOCH_EXITS);
    assert!(MAX_EPOCH_BYTES / CLAIM_BYTES <= MAX_EPOCH_CLAIMS);
    let limit_updates = MAX_OUTFLOW_LIMITS * MAP_UPDATES_PER_OUTFLOW_LIMIT;
    assert!(2 * MAX_WITHDRAWAL_OUTPUTS + limit_updates < MAX_MAP_UPDATES);
    let map_bytes = MAX_MAP_UPDATES * MAX_MAP_UPDATE_BYTES;
    // A key rotation can add a retirement proof for each checkpoint: a length and up to 64 hashes.
    let proof_bytes = MAX_EPOCH_CHECKPOINTS * (4 + 64 * size_of::<Hash>());
    assert!(FIXED_WITNESS_BYTES + MAX_EPOCH_BYTES + map_bytes + proof_bytes <= MAX_WITNESS_BYTES);
};

#[derive(Clone, Copy, Default)]
pub struct DraftStatus {
    /// Whether the draft has something to commit, or a reply that waits for it.
    pub has_work: bool,
    /// Set when a withdrawal was refused for lack of quota.
    pub is_quota_exhausted: bool,
    /// Set when the draft holds so much of a source's credit that further exits may be waiting for it.
    pub is_window_exhausted: bool,
    /// Set when an item did not fit.
    pub is_full: bool,
}

/// What an epoch's entry is made from.
#[derive(Default)]
pub struct EpochContent {
    pub height: Height,
    pub timestamp_ms: u64,
    pub registry_version: RegistryVersion,
    pub operations: Vec<SignedOperation>,
    pub operation_hashes: Vec<OperationHashes>,
    pub bundles: Vec<VerifiedClaims>,
    pub extension: EpochExtension,
    /// Of the claims in `bundles` that are not credited.
    pub returns: ReturnDecisions,
    /// Without the exits of `returns`, which take no quota.
    pub exit_count: u64,
    pub byte_count: usize,
    /// When the sequencer received the first of `operations`.
    pub first_received_at: Option<Instant>,
    /// When it executed the first operation or manual claim, also in Unix milliseconds.
    pub first_executed_at: Option<(Instant, u64)>,
}

pub struct Draft {
    pub content: EpochContent,
    pub overlay: Overlay,
    pub status: DraftStatus,
    pub max_bytes: usize,
    /// Of the chain, whether or not the draft has their tokens.
    pub outflow_limit_count: usize,
    /// The earliest `valid_until_ms` of the operations and deadline of the credits, which the timestamp may not pass.
    max_timestamp_ms: u64,
    /// Up to this timestamp, the aggregator lets no withdrawal under an outflow limit wait, however late it arrives.
    max_withdrawal_timestamp_ms: u64,
    destinations: HashSet<ChainId>,
    token_operation_count: usize,
    credit_count: usize,
    /// Of the operations.
    sent_reference_bytes: usize,
    credited_reference_bytes: usize,
    checkpoints: BTreeMap<u64, Checkpoint>,
    /// By source, the credit of the deliveries whose replies wait for this draft.
    held_credits: BTreeMap<ChainId, u64>,
}

impl Executor {
    /// It holds until the draft is sealed.
    pub fn set_max_withdrawal_timestamp_ms(&mut self, timestamp_ms: u64) {
        self.draft.max_withdrawal_timestamp_ms = timestamp_ms;
    }
}

impl Draft {
    pub fn new(parent: &EpochContent, max_bytes: usize) -> Self {
        let (height, &EpochContent { timestamp_ms, registry_version, .. }) =
            (parent.height.next(), parent);
        // Growing would copy and rehash each operation about twice.
        let capacity = parent.operations.len() * 9 / 8;
        let content = EpochContent {
            height,
            timestamp_ms,
            registry_version,
            operations: Vec::with_capacity(capacity),
            operation_hashes: Vec::with_capacity(capacity),
            ..Default::default()
        };
        let operation_indexes = HashMap::with_capacity(capacity);
        Self {
            content,
            overlay: Overlay { height, operation_indexes, ..Overlay::default() },
            status: DraftStatus::default(),
            max_bytes,
            outflow_limit_count: 0,
            max_timestamp_ms: u64::MAX,
            max_withdrawal_timestamp_ms: u64::MAX,
            destinations: HashSet::default(),
            token_operation_count: 0,
            credit_count: 0,
            sent_reference_bytes: 0,
            credited_reference_bytes: 0,
            checkpoints: BTreeMap::new(),
            held_credits: BTreeMap::new(),
        }
    }

    /// Moves the timestamp and the registry version as far forward as the content allows.
    pub fn renew_header(&mut self, rules: &Rules) {
        let timestamp_ms = rules.time.confirmed_ms.min(self.max_timestamp_ms);
        self.content.timestamp_ms = self.content.timestamp_ms.max(timestamp_ms);
        self.content.registry_version = rules.registry.get_version();
    }

    /// Keeps the timestamp within `max_withdrawal_timestamp_ms`. Returns false if it is past that already.
    pub fn limit_timestamp_for_withdrawal(&mut self) -> bool {
        let is_within_limit = self.content.timestamp_ms <= self.max_withdrawal_timestamp_ms;
        if is_within_limit {
            self.max_timestamp_ms = self.max_timestamp_ms.min(self.max_withdrawal_timestamp_ms);
        }
        is_within_limit
    }

    fn count_exits(&self) -> usize {
        self.content.exit_count as usize + self.content.returns.len()
    }

    fn count_checkpoints(&self) -> usize {
        self.checkpoints.len() + 2 * self.content.extension.refunds.len()
    }

    fn count_map_updates(&self) -> usize {
        let Overlay { claim_runs, inflows, .. } = &self.overlay;
        claim_runs.len()
            + inflows.len()
            + self.destinations.len()
            + MAP_UPDATES_PER_OUTFLOW_LIMIT * self.outflow_limit_count
    }

    /// Returns false if it certainly lacks the room for that many new bundles and credits.
    pub fn may_hold_claims(&self, bundle_count: usize, credit_count: usize) -> bool {
        self.count_map_updates() + bundle_count <= MAX_MAP_UPDATES
            && self.credit_count + credit_count <= MAX_EPOCH_TRANSFERS
    }

    fn has_room(&self, byte_count: usize, map_update_count: usize) -> bool {
        self.content.byte_count + byte_count <= self.max_bytes
            && self.count_map_updates() + map_update_count <= MAX_MAP_UPDATES
            && self.count_exits() + MAX_WITHDRAWAL_OUTPUTS <= MAX_EPOCH_TRANSFERS
            && self.count_checkpoints() < MAX_EPOCH_CHECKPOINTS
            && self.token_operation_count < MAX_EPOCH_TOKEN_OPERATIONS
    }

    /// `signed` is `None` for an operation that is already refused.
    pub fn has_room_for_operation(&self, signed: Option<&SignedOperation>) -> bool {
        let operation = signed.map(|signed| &signed.operation);
        let output_count = operation.map_or(0, |it| it.get_outputs().len());
        let reference_bytes =
            self.sent_reference_bytes + operation.map_or(0, measure_operation_fields);
        let byte_count = signed.map_or(OPERATION_BYTES, estimate_operation_bytes);
        fits_subscription(self.count_exits() + output_count, reference_bytes)
            && self.has_room(byte_count, (2 * output_count).max(1))
    }

    /// The exits of `bundle` that are claimed form at most `run_count` runs, and `return_count` are returned.
    pub fn has_room_for_bundle(
        &self,
        bundle: &VerifiedClaims,
        run_count: usize,
        return_count: usize,
    ) -> bool {
        let tokens = bundle.exits.iter().map(|exit| exit.payment.token);
        let new_token_count =
            tokens.filter(|token| !self.overlay.inflows.contains_key(token)).count();
        let checkpoint = bundle.inclusion.get_checkpoint();
        // Only a restored aggregator, or a stolen key, signs two checkpoints with one sequence.
        self.checkpoints.get(&checkpoint.sequence).is_none_or(|held| held == checkpoint)
            && fits_subscription(
                self.credit_count + bundle.exits.len(),
                self.credited_reference_bytes + measure_bundle_references(bundle),
            )
            && (return_count == 0
                || fits_subscription(
                    self.count_exits() + return_count,
                    self.sent_reference_bytes + measure_bundle_references(bundle),
                ))
            && self.has_room(
                estimate_bundle_bytes(bundle) + RETURN_BYTES * return_count,
                run_count + new_token_count + return_count.min(1),
            )
    }

    pub fn has_room_for_refund(&self, refund: &Refund) -> bool {
        let refunds = &self.content.extension.refunds;
        let exit_count = refund.iterate_claimed_exits().count();
        let refunded_count = refunds.iter().flat_map(Refund::iterate_claimed_exits).count();
        refunds.len() < MAX_EPOCH_REFUNDS
&& refunded_count + exit_count <= MAX_EPOCH_REFUNDED_EXITS
&& self.count_checkpoints() + 2 <= MAX_EPOCH_CHECKPOINTS
&& fits_subscription(self.credit_count + exit_count, self.credited_reference_bytes + measure_refund_fields(refund))
// Each exit may be a run of its own, with a token of its own.
&& self.has_room(measure_encoding(refund), 2 * exit_count)
    }

    /// Adds a refund whose payments [`Self::push_credit`] has recorded.
    pub fn push_refund(&mut self, refund: Refund) {
        let source = refund.get_destination().to_refund_source();
        for claims in &refund.exits.sources {
            for (first, last) in list_claim_runs(&claims.exits) {
                self.overlay.claim_runs.insert((source, last), first);
            }
            self.credit_count += claims.exits.len();
        }
        self.content.byte_count += measure_encoding(&refund);
        self.credited_reference_bytes += measure_refund_fields(&refund);
        self.content.extension.refunds.push(refund);
    }

    /// Adds an operation that the ledger has executed.
    pub fn push_operation(&mut self, verified: VerifiedOperation) -> ItemLocation {
        let (content, operation) = (&mut self.content, &verified.signed.operation);
        if let Action::Issue { operation: issue, .. } = &operation.action {
            let (index, amount) = issue.get_issuance();
            self.overlay.add_inflow(TokenId { issuer: operation.chain, index }, amount);
            self.token_operation_count += 1;
        }
        for output in operation.get_outputs() {
            self.overlay.add_inflow(output.token, Amount::ZERO);
            self.destinations.insert(output.destination);
        }
        self.max_timestamp_ms = self.max_timestamp_ms.min(operation.valid_until_ms);
        content.exit_count += operation.get_outputs().len() as u64;
        content.byte_count += estimate_operation_bytes(&verified.signed);
        self.sent_reference_bytes += measure_operation_fields(operation);
        let index = content.operations.len() as u32;
        self.overlay.operation_indexes.insert(verified.get_key(), index);
        content.operation_hashes.push(verified.hashes);
        content.operations.push(verified.signed);
        ItemLocation { height: content.height, index }
    }

    /// Records a delivery whose reply waits for this draft.
    pub fn hold_credit(&mut self, source: ChainId, credit: u64, certified_at_ms: u64) {
        let held_credit = self.held_credits.entry(source).or_default();
        *held_credit += credit;
        let is_backlog =
            self.content.timestamp_ms.saturating_sub(certified_at_ms) >= MIN_BACKLOG_AGE_MS;
        let limit = if is_backlog { MAX_HELD_BACKLOG_CREDIT } else { MAX_HELD_CREDIT };
        self.status.is_window_exhausted |= *held_credit >= limit;
    }

    /// Marks `exit`, which the next bundle has, as returned.
    pub fn push_return(&mut self, source: ChainId, exit: &ClaimedExit, reason: ReturnReason) {
        self.content.returns.insert((source, exit.position), reason);
        self.content.byte_count += RETURN_BYTES;
        self.sent_reference_bytes += measure_payment_fields(&exit.payment);
        self.destinations.insert(source);
    }

    /// Records a payment of the next bundle that the ledger has credited.
    #[inline]
    pub fn push_credit(&mut self, payment: &Payment) {
        self.overlay.add_inflow(payment.token, payment.amount);
        if let Some(deadline_ms) = payment.terms.get_deadline_ms() {
            self.max_timestamp_ms = self.max_timestamp_ms.min(deadline_ms);
        }
    }

    /// Adds a bundle of which each exit is credited or returned.
    pub fn push_bundle(&mut self, bundle: VerifiedClaims) {
        for (first, last) in list_claim_runs(&bundle.exits) {
            self.overlay.claim_runs.insert((bundle.source.chain, last), first);
        }
        let checkpoint = bundle.inclusion.get_checkpoint();
        self.checkpoints.insert(checkpoint.sequence, *checkpoint);
        self.content.byte_count += estimate_bundle_bytes(&bundle);
        self.credit_count += bundle.exits.len();
        self.credited_reference_bytes += measure_bundle_references(&bundle);
        self.content.bundles.push(bundle);
    }
}

fn fits_subscription(transfer_count: usize, reference_bytes: usize) -> bool {
    transfer_count + reference_bytes / REFERENCE_BYTES_PER_TRANSFER <= MAX_EPOCH_TRANSFERS
}

/// A record has each output's reference in the operation and in the witness.
fn estimate_operation_bytes(signed: &SignedOperation) -> usize {
    let operation = &signed.operation;
    OPERATION_BYTES
        + signed.measure_extended_key()
        + OUTPUT_BYTES * operation.get_outputs().len()
        + 2 * measure_operation_fields(operation)
        + operation.measure_records()
}

fn measure_payment_fields(payment: &Payment) -> usize {
    let terms_bytes = if payment.terms == PaymentTerms::Final { 0 } else { TERMS_BYTES };
    terms_bytes + measure_reference(payment.reference.as_ref())
}

fn measure_operation_fields(operation: &Operation) -> usize {
    let returnable_outputs = operation.get_outputs().iter().filter(|it| it.terms.is_returnable());
    operation.measure_optional_fields() + TERMS_BYTES * returnable_outputs.count()
}

fn measure_bundle_references(bundle: &VerifiedClaims) -> usize {
    bundle.exits.iter().map(|exit| measure_payment_fields(&exit.payment)).sum()
}

fn measure_refund_fields(refund: &Refund) -> usize {
    refund.iterate_exits().map(|exit| measure_payment_fields(&exit.derive_refund().payment)).sum()
}

fn estimate_bundle_bytes(bundle: &VerifiedClaims) -> usize {
    let hash_count = bundle.exit_proof.len() + bundle.inclusion.proof.len();
    // Narrowing the bundle replaces exits by at most one hash each, which is shorter.
    BUNDLE_BYTES
        + CLAIM_BYTES * bundle.exits.len()
        + measure_bundle_references(bundle)
        + 32 * hash_count
}

/// Returns the most bytes that `job` can add to a draft.
pub fn estimate_job_bytes(job: &VerifiedJob) -> usize {
    match job {
        Job::Operations(job) => {
            let byte_counts = job.operations.as_slice().iter().map(|checked| match checked {
                Ok(verified) => estimate_operation_bytes(&verified.signed),
                Err(_) => OPERATION_BYTES,
            });
            byte_counts.sum::<usize>().max(OPERATION_BYTES)
        }
        Job::Claims(ClaimJob { bundle, origin: ClaimOrigin::Refund(_, destination) }) => {
            estimate_bundle_bytes(bundle) + measure_encoding(destination)
        }
        Job::Claims(job) => estimate_bundle_bytes(&job.bundle),
    }
}
