//! The state transition of one epoch. A replica runs it on its full state and a checker on the
//! pruned state in a witness.

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_merkle::log::{Frontier, MerkleLog};
use buttonwood_merkle::map::{MapError, MerkleMap, NodeSource};
use foldhash::HashMap;

use crate::exit_tree::assign_positions;
use crate::limits::{
    MAX_EPOCH_CHECKPOINTS, MAX_EPOCH_CLAIMS, MAX_EPOCH_EXITS, MAX_EPOCH_REFUNDS,
    MAX_EPOCH_TOKEN_OPERATIONS, MAX_OUTFLOW_LIMITS, MAX_UNSTORED_EPOCHS,
};
use crate::map_key::{KeyKind, build_map_key, convert_position};
use crate::nullifier_set::check_range;
use crate::outflow::TokenFlow;
use crate::returns::check_returns;
use crate::{
    Amount, BalanceTree, ChainId, CheckpointClaims, ClaimReturn, EpochExtension, EpochHeader, Exit,
    Hash, Height, NullifierSet, OutflowLevel, Position, ProtocolVersion, PrunedState, Refund,
    RegistryVersion, SupplyError, TokenId, TokenOperation, Withdrawal, hash_epoch_exits,
    hash_exits, insert_derived_exits, iterate_credited, iterate_refund_credits, list_claim_runs,
    replace_returned_leaves,
};

/// All that an epoch adds to its chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochInput {
    pub timestamp_ms: u64,
    pub registry_version: RegistryVersion,
    pub stored_height: Height,
    pub ledger_hash: Hash,
    /// In ascending order of checkpoint sequence.
    pub claims: Vec<CheckpointClaims>,
    pub token_operations: Vec<TokenOperation>,
    /// In ascending order of destination, then claim mode.
    pub withdrawals: Vec<Withdrawal>,
    /// Not in this type's encoding. A witness of version 2 has it after the other fields.
    #[borsh(skip)]
    pub extension: EpochExtension,
}

impl EpochInput {
    /// Returns the lowest version that can encode the input.
    pub fn find_protocol_version(&self) -> ProtocolVersion {
        let sources = self.claims.iter().flat_map(|claims| &claims.sources);
        let mut credits = sources.flat_map(|claims| &claims.exits);
        let has_flags = self.withdrawals.iter().any(|it| !it.payment.is_plain())
            || credits.any(|exit| !exit.payment.is_plain());
        match has_flags || !self.extension.is_empty() {
            true => ProtocolVersion::V2,
            false => ProtocolVersion::V1,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EpochError {
    #[error("the epoch has {count} {name}; the limit is {limit}")]
    LimitExceeded { name: &'static str, count: usize, limit: usize },
    #[error("{0} is below that of the previous header")]
    Decreased(&'static str),
    #[error(
        "stored_height {stored_height} is not 1 to {MAX_UNSTORED_EPOCHS} below height {height}"
    )]
    InvalidStoredHeight { stored_height: Height, height: Height },
    #[error("the chain's {0} would pass 2^64 - 1")]
    Exhausted(&'static str),
    #[error("the claims are not in strictly ascending order of checkpoint sequence")]
    CheckpointOrder,
    #[error("exit {position} of chain {chain} has the invalid range_start {range_start}")]
    InvalidRange { chain: ChainId, range_start: Position, position: Position },
    #[error("positions {first} to {last} of chain {chain} are not all unclaimed")]
    AlreadyClaimed { chain: ChainId, first: Position, last: Position },
    #[error("the withdrawals are not sorted by destination, then claim mode")]
    WithdrawalOrder,
    #[error("a withdrawal has its own chain as its destination")]
    WithdrawalToSelf,
    #[error("a withdrawal has the return flag, which only a derived exit may have")]
    ForgedReturn,
    #[error("the returns are not in strictly ascending order of claim_index")]
    ReturnOrder,
    #[error("claim {claim_index} is returned, but is absent or not returnable")]
    NotReturnable { claim_index: u32 },
    #[error("claim {claim_index} is returned as expired, but has no deadline before timestamp_ms")]
    NotExpired { claim_index: u32 },
    #[error("claim {claim_index} is returned with the reason of a refund")]
    ForgedRefund { claim_index: u32 },
    #[error("claim {claim_index} is credited after its deadline")]
    ExpiredCredit { claim_index: u32 },
    #[error("a withdrawal has the amount 0")]
    ZeroWithdrawal,
    #[error("the chain withdraws more of token {0} than it holds")]
    Overdraft(TokenId),
    #[error("the chain's balance of token {0} would pass 2^128 - 1")]
    BalanceOverflow(TokenId),
    #[error("the outflow limits are not in strictly ascending order of token")]
    OutflowLimitOrder,
    #[error("the chain withdraws more of token {0} than its outflow limit allows")]
    OutflowLimitExceeded(TokenId),
    #[error(transparent)]
    Supply(#[from] SupplyError),
    #[error(transparent)]
    Map(#[from] MapError),
}

/// What executing an epoch yields, and what proofs about it are made from.
#[derive(Clone, Debug)]
pub struct ExecutedEpoch {
    pub header: EpochHeader,
    /// In order of position.
    pub exits: Vec<Exit>,
    pub exit_log: MerkleLog,
    /// The claimed exits and then the refunds' credits, in the order of `claim_root`. Those in `returns` pay
    /// nobody: see [`Self::iterate_credits`].
    pub credits: Vec<Exit>,
    pub returns: Vec<ClaimReturn>,
    pub claim_log: MerkleLog,
    /// By level, the perfect subtrees of the exit tree that end with this epoch.
    pub completed_subtrees: Vec<Hash>,
    /// The new level of each limit that the input lists.
    pub outflow_levels: Vec<(TokenId, OutflowLevel)>,
}

/// The fields of an [`ExecutedEpoch`] that need no hashing.
#[derive(Clone, Copy)]
pub struct UnhashedItems<'a> {
    pub height: Height,
    pub exits: &'a [Exit],
    pub credits: &'a [Exit],
    pub returns: &'a [ClaimReturn],
}

impl<'a> UnhashedItems<'a> {
    /// [`ExecutedEpoch::iterate_credits`].
    pub fn iterate_credits(self) -> impl Iterator<Item = (u32, &'a Exit)> {
        iterate_credited(self.credits, self.returns)
    }
}

/// Runs the independent parts of an execution. No result depends on their order.
pub trait PartScheduler: Sync {
    /// Runs `left` on this thread, and `right` on any.
    fn join_parts<L, R: Send>(
        &self,
        left: impl FnOnce() -> L,
        right: impl FnOnce() -> R + Send,
    ) -> (L, R);
}

struct Sequential;

impl PartScheduler for Sequential {
    fn join_parts<L, R>(&self, left: impl FnOnce() -> L, right: impl FnOnce() -> R) -> (L, R) {
        (left(), right())
    }
}

/// The state to which a header commits.
#[derive(Debug)]
pub struct ChainState {
    header: EpochHeader,
    frontier: Frontier,
    pub balances: BalanceTree,
    pub nullifiers: NullifierSet,
    pub(crate) exit_cursors: MerkleMap,
}

impl ChainState {
    /// Opens the state at `header`, with the maps' nodes in a node source. Returns `None` unless
    /// `frontier` is that of the header's exit tree.
    pub fn open(header: EpochHeader, frontier: Vec<Hash>) -> Option<Self> {
        let frontier = Frontier::from_peaks(header.height.0, frontier)?;
        (frontier.compute_root() == header.exit_root).then(|| Self {
            frontier,
            balances: BalanceTree(MerkleMap::from_root(header.balance_root)),
            nullifiers: NullifierSet(MerkleMap::from_root(header.nullifier_root)),
            exit_cursors: MerkleMap::from_root(header.exit_cursor_root),
            header,
        })
    }

    pub fn get_header(&self) -> &EpochHeader {
        &self.header
    }

    pub fn get_frontier(&self) -> &[Hash] {
        self.frontier.get_peaks()
    }

    /// Returns one past the position of the last exit to `destination`, or 0.
    pub fn get_exit_cursor(
        &mut self,
        destination: ChainId,
        nodes: &impl NodeSource,
    ) -> Result<Position, MapError> {
        let key = build_map_key(KeyKind::ExitCursor, destination, 0);
        convert_position(self.exit_cursors.get(key, nodes)?.unwrap_or(0))
    }

    /// Returns the balance, nullifier and exit cursor maps. They share no node.
    pub fn get_maps(&mut self) -> [&mut MerkleMap; 3] {
        [&mut self.balances.0, &mut self.nullifiers.0, &mut self.exit_cursors]
    }

    /// Applies `input`, whose claim proofs the caller verifies. Also returns the part of the
    /// previous state that it read. After an error the state is unusable.
    pub fn execute(
        &mut self,
        input: &EpochInput,
        nodes: &impl NodeSource,
    ) -> Result<(ExecutedEpoch, PrunedState), EpochError> {
        self.execute_with(input, nodes, build_log)
    }

    /// [`Self::execute`] for a caller that hashes the exits itself, for example on several threads.
    /// The header takes the root of the log that `build_exit_log` returns.
    pub fn execute_with(
        &mut self,
        input: &EpochInput,
        nodes: &impl NodeSource,
        build_exit_log: impl FnOnce(&[Exit]) -> MerkleLog + Send,
    ) -> Result<(ExecutedEpoch, PrunedState), EpochError> {
        self.execute_parts(input, nodes, &Sequential, build_exit_log, |_| ())
    }

    /// [`Self::execute`], with each map and the logs as parts that `scheduler` may run at once. Meanwhile
    /// this thread calls `read_items`, whose argument is valid only if the execution succeeds.
    pub fn execute_beside(
        &mut self,
        input: &EpochInput,
        nodes: &impl NodeSource,
        scheduler: &impl PartScheduler,
        read_items: impl FnOnce(UnhashedItems),
    ) -> Result<(ExecutedEpoch, PrunedState), EpochError> {
        self.execute_parts(input, nodes, scheduler, build_log, read_items)
    }

    fn execute_parts(
        &mut self,
        input: &EpochInput,
        nodes: &impl NodeSource,
        scheduler: &impl PartScheduler,
        build_exit_log: impl FnOnce(&[Exit]) -> MerkleLog + Send,
        read_items: impl FnOnce(UnhashedItems),
    ) -> Result<(ExecutedEpoch, PrunedState), EpochError> {
        let height = check_input(&self.header, input)?;
        let (previous, frontier) = (self.header.clone(), self.get_frontier().to_vec());
        self.get_maps().into_iter().for_each(MerkleMap::start_recording);

        let Self { balances, nullifiers, exit_cursors, .. } = self;
        let returns = input.extension.returns.clone();
        let update_nullifiers =
            || spend_input(nullifiers, input, nodes).map(|()| nullifiers.0.compute_root());
        let update_other_parts = || {
            let mut credits = list_claimed_exits(previous.chain, &input.claims);
            credits.extend(iterate_refund_credits(&input.extension.refunds));
            check_returns(&credits, &returns, input.timestamp_ms)?;
            let withdrawals = insert_derived_exits(&input.withdrawals, &credits, &returns);
            let exits = assign_positions(&previous, &withdrawals, exit_cursors, nodes)?;
            let build_logs = || {
                let mut claim_leaves = hash_exits(&credits);
                replace_returned_leaves((0, &credits), &returns, &mut claim_leaves);
                (build_exit_log(&exits), MerkleLog::new(claim_leaves))
            };
            let update_balances = || {
                let levels = balances.apply_flows(previous.chain, &credits, input, nodes);
                levels.map(|levels| {
                    (levels, [&mut balances.0, exit_cursors].map(MerkleMap::compute_root))
                })
            };
            let items =
                UnhashedItems { height, exits: &exits, credits: &credits, returns: &returns };
            let ((), (logs, updated)) = scheduler.join_parts(
                || read_items(items),
                || scheduler.join_parts(build_logs, update_balances),
            );
            Ok::<_, EpochError>((credits, exits, logs, updated?))
        };
        let (other_parts, nullifier_root) =
            scheduler.join_parts(update_other_parts, update_nullifiers);
        let nullifier_root = nullifier_root?;
        let (credits, exits, (exit_log, claim_log), (outflow_levels, roots)) = other_parts?;
        let [balance_root, exit_cursor_root] = roots;
        // After an error, every map still has its recording, from which the caller may build a witness.
        let [balances, nullifiers, exit_cursors] = self.get_maps().map(MerkleMap::finish_recording);

        let (first_position, exit_count) = (previous.get_next_position(), exits.len() as u32);
        let epoch_exit_root = exit_log.get_root();
        let completed_subtrees =
            self.frontier.append(hash_epoch_exits(first_position, exit_count, &epoch_exit_root));
        self.header = EpochHeader {
            chain: previous.chain,
            height,
            first_position,
            exit_count,
            epoch_exit_root,
            previous_hash: previous.compute_hash(),
            timestamp_ms: input.timestamp_ms,
            registry_version: input.registry_version,
            stored_height: input.stored_height,
            balance_root,
            nullifier_root,
            exit_cursor_root,
            exit_root: self.frontier.compute_root(),
            claim_count: credits.len() as u32,
            claim_root: claim_log.get_root(),
            ledger_hash: input.ledger_hash,
        };
        let header = self.header.clone();
        Ok((
            ExecutedEpoch {
                header,
                exits,
                exit_log,
                credits,
                returns,
                claim_log,
                completed_subtrees,
                outflow_levels,
            },
            PrunedState { header: previous, frontier, balances, nullifiers, exit_cursors },
        ))
    }
}

/// Spends each run of adjoining ranges with one update of the nullifier set.
fn spend_input(
    nullifiers: &mut NullifierSet,
    input: &EpochInput,
    nodes: &impl NodeSource,
) -> Result<(), EpochError> {
    let claimed = input.claims.iter().flat_map(|claims| &claims.sources);
    let refunded = input.extension.refunds.iter().flat_map(|refund| {
        let source = refund.get_destination().to_refund_source();
        refund.exits.sources.iter().map(move |claims| (source, claims))
    });
    for (source, claims) in claimed.map(|claims| (claims.source.chain, claims)).chain(refunded) {
        for exit in &claims.exits {
            check_range(source, exit.range_start, exit.position)?;
        }
        for (first, last) in list_claim_runs(&claims.exits) {
            nullifiers.spend_range(source, first, last, nodes)?;
        }
    }
    Ok(())
}

fn list_claimed_exits(destination: ChainId, claims: &[CheckpointClaims]) -> Vec<Exit> {
    let mut exits = Vec::with_capacity(count_claims(claims));
    for claims in claims.iter().flat_map(|claims| &claims.sources) {
        exits.extend(claims.exits.iter().map(|it| it.to_exit(claims.source.chain, destination)));
    }
    exits
}

impl BalanceTree {
    /// Returns the new outflow levels.
    fn apply_flows(
        &mut self,
        chain: ChainId,
        credits: &[Exit],
        input: &EpochInput,
        nodes: &impl NodeSource,
    ) -> Result<Vec<(TokenId, OutflowLevel)>, EpochError> {
        let mut flows = HashMap::<TokenId, Flow>::default();
        for (_, Exit { payment, .. }) in iterate_credited(credits, &input.extension.returns) {
            flows.entry(payment.token).or_default().add_credit(payment.token, payment.amount)?;
        }
        for Withdrawal { payment, .. } in &input.withdrawals {
            if payment.terms.is_return() {
                return Err(EpochError::ForgedReturn);
            }
            let debit = &mut flows.entry(payment.token).or_default().debit;
            *debit =
                debit.checked_add(payment.amount).ok_or(EpochError::Overdraft(payment.token))?;
        }
        // Before the issuances join the credits, so that minting refills no limit.
        let outflow_levels = self.update_outflow_levels(&flows, input, nodes)?;
        for operation in &input.token_operations {
            let (index, amount) = operation.get_issuance();
            let token = TokenId { issuer: chain, index };
            let supply = operation.apply(self.get_supply(token, nodes)?)?;
            self.set_supply(token, supply, nodes)?;
            flows.entry(token).or_default().add_credit(token, amount)?;
        }
        let mut flows = Vec::from_iter(flows);
        flows.sort_unstable_by_key(|(token, _)| u64::from(*token));
        for (token, mut flow) in flows {
            flow.add_credit(token, self.get_balance(token, nodes)?)?;
            let balance =
                flow.credit.checked_sub(flow.debit).ok_or(EpochError::Overdraft(token))?;
            self.set_balance(token, balance, nodes)?;
        }
        Ok(outflow_levels)
    }

    fn update_outflow_levels(
        &mut self,
        flows: &HashMap<TokenId, Flow>,
        input: &EpochInput,
        nodes: &impl NodeSource,
    ) -> Result<Vec<(TokenId, OutflowLevel)>, EpochError> {
        Result::from_iter(input.extension.outflow_limits.iter().map(|&(token, limit)| {
            let flow = flows.get(&token).map_or_else(TokenFlow::default, |flow| TokenFlow {
                credited: flow.credit,
                withdrawn: flow.debit,
            });
            let level = self.get_outflow_level(token, nodes)?;
            let level = limit.apply_flow(level, flow, input.timestamp_ms);
            let level = level.ok_or(EpochError::OutflowLimitExceeded(token))?;
            self.set_outflow_level(token, level, nodes)?;
            Ok((token, level))
        }))
    }
}

/// The sums that enter and leave one token's balance in one epoch.
#[derive(Default)]
struct Flow {
    credit: Amount,
    debit: Amount,
}

impl Flow {
    fn add_credit(&mut self, token: TokenId, amount: Amount) -> Result<(), EpochError> {
        self.credit = self.credit.checked_add(amount).ok_or(EpochError::BalanceOverflow(token))?;
        Ok(())
    }
}

fn build_log(exits: &[Exit]) -> MerkleLog {
    MerkleLog::new(hash_exits(exits))
}

fn count_claims(claims: &[CheckpointClaims]) -> usize {
    claims.iter().flat_map(|claims| &claims.sources).map(|claims| claims.exits.len()).sum()
}

/// Checks the rules that need no state, and returns the new height.
fn check_input(previous: &EpochHeader, input: &EpochInput) -> Result<Height, EpochError> {
    let refunds = &input.extension.refunds;
    let refunded_count = refunds.iter().flat_map(Refund::iterate_claimed_exits).count();
    for (name, count, limit) in [
        ("checkpoints", input.claims.len() + 2 * refunds.len(), MAX_EPOCH_CHECKPOINTS),
        ("claims", count_claims(&input.claims) + refunded_count, MAX_EPOCH_CLAIMS),
        ("refunds", refunds.len(), MAX_EPOCH_REFUNDS),
        ("token operations", input.token_operations.len(), MAX_EPOCH_TOKEN_OPERATIONS),
        ("withdrawals", input.withdrawals.len() + input.extension.returns.len(), MAX_EPOCH_EXITS),
        ("outflow limits", input.extension.outflow_limits.len(), MAX_OUTFLOW_LIMITS),
    ] {
        if count > limit {
            return Err(EpochError::LimitExceeded { name, count, limit });
        }
    }
    for (name, has_decreased) in [
        ("timestamp_ms", input.timestamp_ms < previous.timestamp_ms),
        ("registry_version", input.registry_version < previous.registry_version),
        ("stored_height", input.stored_height < previous.stored_height),
    ] {
        if has_decreased {
            return Err(EpochError::Decreased(name));
        }
    }
    let height = Height(previous.height.0.checked_add(1).ok_or(EpochError::Exhausted("height"))?);
    let stored_height = input.stored_height;
    if !(1..=MAX_UNSTORED_EPOCHS).contains(&height.0.saturating_sub(stored_height.0)) {
        return Err(EpochError::InvalidStoredHeight { stored_height, height });
    }
    let sequences = input.claims.iter().map(|claims| claims.checkpoint.checkpoint.sequence);
    if !sequences.is_sorted_by(|left, right| left < right) {
        return Err(EpochError::CheckpointOrder);
    }
    if !input.extension.outflow_limits.is_sorted_by(|left, right| left.0 < right.0) {
        return Err(EpochError::OutflowLimitOrder);
    }
    Ok(height)
}
