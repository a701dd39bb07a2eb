//! Turns queued requests and the spam plan into valid epochs. An epoch holds either spam or
//! requests, never both. No IO.

use std::sync::Arc;

use buttonwood_chain::Epoch;
use buttonwood_messages::ApiError;
use buttonwood_protocol::limits::{MAX_EPOCH_CHECKPOINTS, MAX_EPOCH_TOKEN_OPERATIONS};
use buttonwood_protocol::{
    Address, Amount, ChainGenesis, EpochHeader, EpochInput, EpochRecord, Ledger, LedgerBatch,
    LedgerState, RecordKey, SignedOperation, TokenId, TokenSupply, VerifiedClaims, WalletRecord,
    Witness, measure_encoding, merge_claims,
};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::SpamPlan;
use super::history::History;
use super::spam::{SpamEpoch, build_group_log};
use crate::replay::ForkableState;

/// A witness of 11 MB, so that several fit in one checker's queue for a chain.
const MAX_SPAM_EPOCH_EXITS: u64 = 1 << 17;
const HASHING_THREAD_COUNT: usize = 4;
/// An epoch takes no further job once it has this many exits and credits. With the largest job, it
/// stays within the protocol's limits.
const MAX_ORDINARY_EPOCH_TRANSFERS: usize = 1 << 15;
/// A job has at most one checkpoint or one token operation.
const MAX_EPOCH_JOBS: usize = 1 << 10;
const _: () = assert!(MAX_EPOCH_JOBS <= MAX_EPOCH_CHECKPOINTS);
const _: () = assert!(MAX_EPOCH_JOBS <= MAX_EPOCH_TOKEN_OPERATIONS);

/// Each is answered once the history holds its epoch.
pub(super) enum Job {
    /// Its signature is verified. A repeated transfer id succeeds without an effect.
    Operation(SignedOperation, oneshot::Sender<Result<(), ApiError>>),
    /// The answer is the number of exits that were not claimed before.
    Claims(VerifiedClaims, Box<dyn FnOnce(usize) + Send>),
}

#[derive(Default)]
struct Wallets {
    balances: HashMap<(Address, TokenId), Amount>,
    supplies: HashMap<u32, TokenSupply>,
    records: HashMap<(Address, RecordKey), WalletRecord>,
}

impl LedgerState for Wallets {
    fn get_balance(&mut self, wallet: Address, token: TokenId) -> Amount {
        self.balances.get(&(wallet, token)).copied().unwrap_or_default()
    }

    fn set_balance(&mut self, wallet: Address, token: TokenId, amount: Amount) {
        self.balances.insert((wallet, token), amount);
    }

    fn get_supply(&mut self, index: u32) -> Option<TokenSupply> {
        self.supplies.get(&index).copied()
    }

    fn set_supply(&mut self, index: u32, supply: TokenSupply) {
        self.supplies.insert(index, supply);
    }

    fn get_record(&mut self, wallet: Address, key: RecordKey) -> Option<WalletRecord> {
        self.records.get(&(wallet, key)).cloned()
    }

    fn set_record(&mut self, wallet: Address, key: RecordKey, record: WalletRecord) {
        self.records.insert((wallet, key), record);
    }
}

struct RunningSpam {
    plan: Arc<SpamPlan>,
    started_at: Instant,
    sealed_count: u64,
}

/// A sealed epoch on its way to the hub.
pub(super) type SealedWitness = (EpochHeader, Witness);

pub(super) struct Sealer {
    pub state: ForkableState,
    ledger: Ledger<Wallets>,
    jobs: mpsc::Receiver<Job>,
    history: Arc<Mutex<History>>,
    spam: Option<RunningSpam>,
    hashing_pool: ThreadPool,
}

impl Sealer {
    pub fn new(
        genesis: &ChainGenesis,
        jobs: mpsc::Receiver<Job>,
        history: Arc<Mutex<History>>,
    ) -> Self {
        let ledger = Ledger::from_genesis(genesis, Wallets::default());
        let hashing_pool = ThreadPoolBuilder::new().num_threads(HASHING_THREAD_COUNT).build();
        let hashing_pool = hashing_pool.expect("the process can start threads");
        let state = ForkableState::from_genesis(genesis);
        Self { state, ledger, jobs, history, spam: None, hashing_pool }
    }

    /// Applies a certified epoch that this sealer has not sealed.
    pub fn replay_epoch(&mut self, record: &EpochRecord) {
        let (executed, _) = self.state.apply_input(&record.witness.input);
        executed.iterate_credits().for_each(|(_, exit)| self.ledger.apply_credit(&exit.payment));
        let timestamp_ms = executed.header.timestamp_ms;
        for signed in &record.operations {
            let result = self.ledger.apply_operation(
                signed.compute_sender(),
                &signed.operation,
                timestamp_ms,
            );
            result.expect("an honest chain certifies only valid operations");
        }
        let epoch =
            Epoch::new(record, executed, LedgerBatch::new(&record.operations, timestamp_ms));
        self.history.lock().add_ordinary_epoch(Arc::new(epoch), &record.operations);
    }

    /// Debits the whole plan at once, so that no other withdrawal can take its funds.
    pub fn start_spam(&mut self, plan: SpamPlan, now: Instant) -> Result<(), String> {
        self.stop_spam();
        let SpamPlan { sender, token, exit_count, ref recipients, .. } = plan;
        let (chain, balance) = (self.ledger.chain, self.ledger.state.get_balance(sender, token));
        if recipients.is_empty()
            || !recipients.is_sorted_by(|left, right| left.0 < right.0)
            || recipients.iter().any(|(destination, _)| *destination == chain)
        {
            return Err(format!(
                "the spam of chain {chain} needs other chains as its destinations, in ascending order"
            ));
        }
        let remainder = balance.checked_sub(Amount(exit_count.into())).ok_or_else(|| {
            format!(
                "the spamming wallet {sender} of chain {chain} holds {balance} of token {token}, but \
                 {exit_count} spam exits need {exit_count}; raise its amount in the genesis"
            )
        })?;
        self.ledger.state.set_balance(sender, token, remainder);
        self.spam = Some(RunningSpam { plan: Arc::new(plan), started_at: now, sealed_count: 0 });
        Ok(())
    }

    pub fn stop_spam(&mut self) {
        if let Some(RunningSpam { plan, sealed_count, .. }) = self.spam.take() {
            let unspent = Amount((plan.exit_count - sealed_count).into());
            let balance =
                self.ledger.state.get_balance(plan.sender, plan.token).checked_add(unspent);
            self.ledger.state.set_balance(
                plan.sender,
                plan.token,
                balance.expect("it is within the supply"),
            );
        }
    }

    pub fn has_jobs(&self) -> bool {
        !self.jobs.is_empty()
    }

    /// Returns the number of spam exits that are due, up to those of one epoch.
    pub fn count_due_spam(&self, now: Instant) -> u64 {
        let Some(RunningSpam { plan, started_at, sealed_count }) = &self.spam else { return 0 };
        let scheduled =
            (now - *started_at).as_millis() * u128::from(plan.exits_per_minute) / 60_000;
        let scheduled = scheduled.min(plan.exit_count.into()) as u64;
        scheduled.saturating_sub(*sealed_count).min(MAX_SPAM_EPOCH_EXITS)
    }

    pub fn is_spam_epoch_full(&self, now: Instant) -> bool {
        self.count_due_spam(now) == MAX_SPAM_EPOCH_EXITS
    }

    /// Returns `None` if no spam is due. `input` has no transfers yet.
    pub fn seal_spam(&mut self, mut input: EpochInput, now: Instant) -> Option<SealedWitness> {
        let count = self.count_due_spam(now);
        let spam = self.spam.as_mut().filter(|_| count > 0)?;
        let indexes = spam.sealed_count..spam.sealed_count + count;
        spam.sealed_count = indexes.end;
        input.withdrawals =
            spam.plan.build_withdrawals(indexes, self.state.get_header().get_next_position());
        let hash_exits = |exits: &[_]| self.hashing_pool.install(|| build_group_log(exits));
        let (epoch, previous) = self.state.apply_input_with(&input, hash_exits);
        let witness = Witness::new(previous, input);
        let witness_bytes = measure_encoding(&witness) as u32;
        let stored = SpamEpoch::new(spam.plan.clone(), &epoch, witness_bytes);
        self.history.lock().add_spam_epoch(stored);
        Some((epoch.header, witness))
    }

    /// Seals the queued jobs, or an empty epoch. `input` has no transfers yet.
    pub fn seal_jobs(&mut self, input: EpochInput) -> SealedWitness {
        let shared_history = self.history.clone();
        let mut history = shared_history.lock();
        let (mut operations, mut bundles) = (Vec::new(), Vec::new());
        let (mut transfer_ids, mut positions) = (HashSet::default(), HashSet::default());
        let mut answers = Vec::<Box<dyn FnOnce()>>::new();
        let mut output_count = 0;
        while answers.len() < MAX_EPOCH_JOBS
            && output_count + positions.len() < MAX_ORDINARY_EPOCH_TRANSFERS
            && let Ok(job) = self.jobs.try_recv()
        {
            match job {
                Job::Operation(signed, reply) => {
                    let key = (signed.compute_sender(), signed.operation.transfer_id);
                    let mut result = Ok(());
                    if !history.operations.contains_key(&key) && !transfer_ids.contains(&key) {
                        result = self.ledger.apply_operation(
                            key.0,
                            &signed.operation,
                            input.timestamp_ms,
                        );
                        if result.is_ok() {
                            transfer_ids.insert(key);
                            output_count += signed.operation.get_outputs().len();
                            operations.push(signed);
                        }
                    }
                    answers.push(Box::new(|| drop(reply.send(result.map_err(ApiError::from)))));
                }
                Job::Claims(claims, report) => {
                    let source = claims.source.chain;
                    let claims = claims.retain_exits(|exit| {
                        let key = (source, exit.position);
                        !history.credits.contains_key(&key) && positions.insert(key)
                    });
                    let exits = claims.as_ref().map_or(&[][..], |claims| &claims.exits);
                    let credits = exits
                        .iter()
                        .filter(|it| !it.payment.terms.is_expired_at(input.timestamp_ms));
                    credits.for_each(|exit| self.ledger.apply_credit(&exit.payment));
                    let credited_count = exits.len();
                    bundles.extend(claims);
                    answers.push(Box::new(move || report(credited_count)));
                }
            }
        }
        let batch = LedgerBatch::new(&operations, input.timestamp_ms);
        let mut input = EpochInput {
            ledger_hash: batch.compute_ledger_hash(),
            claims: merge_claims(bundles),
            token_operations: batch.token_operations.clone(),
            withdrawals: batch.withdrawals.clone(),
            ..input
        };
        input.return_expired_claims();
        let (executed, previous) = self.state.apply_input(&input);
        let record = EpochRecord { witness: Witness::new(previous, input), operations };
        let epoch = Arc::new(Epoch::new(&record, executed, batch));
        history.add_ordinary_epoch(epoch.clone(), &record.operations);
        drop(history);
        answers.into_iter().for_each(|answer| answer());
        (epoch.get_header().clone(), record.witness)
    }
}
