//! What the exported epochs say happened, derived without the nodes' ledger or exit-tree code.

use std::collections::BTreeMap;

use buttonwood_messages::chain::{ChainReply, ChainRequest};
use buttonwood_protocol::{
    Action, Address, Amount, CertifiedEpoch, ChainId, ClaimMode, Exit, Height, OutputTerms,
    Payment, PaymentTerms, Position, RecordKey, Registry, ReturnReason, SignedOperation, TokenId,
    TransferId, Unaligned, WalletRecord, Withdrawal,
};

use crate::{Call, CallStart, Outcome};

pub(super) type OperationKey = (ChainId, Address, TransferId);
pub(super) type RecordId = (ChainId, Address, RecordKey);
pub(super) type ExitKey = (ChainId, Position);

pub(super) struct Model<'a> {
    pub outcome: &'a Outcome,
    pub registry: Registry,
    /// The registry as it was just before each rotation of the aggregator's key.
    pub registries_before_rotations: Vec<Registry>,
    pub operations: BTreeMap<OperationKey, (Height, &'a SignedOperation)>,
    /// Every signing that was sent, once for each call.
    pub submissions: BTreeMap<OperationKey, Vec<(&'a SignedOperation, &'a Call)>>,
    pub exits: BTreeMap<ExitKey, Exit>,
    /// The first credit of each exit, with its height on the destination.
    pub credits: BTreeMap<ExitKey, (Height, Exit)>,
    /// Likewise its first return.
    pub returns: BTreeMap<ExitKey, (Height, ReturnReason)>,
    /// Each balance after every change, in order. Signed, so that an overdraft shows.
    pub balances: BTreeMap<(ChainId, Address, TokenId), Vec<(Height, i128)>>,
    /// Each record after every change, in order.
    pub records: BTreeMap<RecordId, Vec<(Height, &'a WalletRecord)>>,
    /// By chain id, the actions that set a wallet's state or require open wallets, in order.
    pub wallet_rules: Vec<Vec<(Height, &'a Action)>>,
    /// By chain id, then by a count of calls: the highest height that those calls saw certified.
    acknowledged_heights: Vec<Vec<Height>>,
}

pub(super) fn get_operation_key(signed: &SignedOperation) -> OperationKey {
    (signed.operation.chain, signed.compute_sender(), signed.operation.transfer_id)
}

/// Lists the exits of a chain's `epochs`, which start at height 1.
pub(crate) fn list_exits(epochs: &[CertifiedEpoch]) -> Vec<Exit> {
    let (mut exits, mut range_starts) = (Vec::new(), BTreeMap::new());
    for epoch @ CertifiedEpoch { certificate, record } in epochs {
        let (source, first_position) =
            (certificate.header.chain, certificate.header.first_position);
        let returns =
            list_claims(epoch).filter_map(|(exit, reason)| Some(build_return(exit, reason?)));
        let mut withdrawals =
            Vec::from_iter(returns.chain(record.witness.input.withdrawals.clone()));
        withdrawals.sort_by_key(|withdrawal| withdrawal.destination);
        for (offset, withdrawal) in (0..).zip(withdrawals) {
            let (destination, position) =
                (withdrawal.destination, Position(first_position.0 + offset));
            let range_start = range_starts.insert(destination, position.next()).unwrap_or_default();
            exits.push(Exit {
                source,
                position,
                range_start,
                destination,
                payment: withdrawal.payment,
            });
        }
    }
    exits
}

fn build_return(exit: Exit, reason: ReturnReason) -> Withdrawal {
    let payment = Payment {
        sender: Address([0; 20]),
        recipient: exit.payment.sender,
        claim_mode: ClaimMode::Automatic,
        terms: PaymentTerms::Return { original_position: Unaligned(exit.position), reason },
        ..exit.payment
    };
    Withdrawal { destination: exit.source, payment }
}

/// Yields each exit whose position `epoch` spends, with the reason if it is returned.
pub(crate) fn list_claims(
    epoch: &CertifiedEpoch,
) -> impl Iterator<Item = (Exit, Option<ReturnReason>)> {
    let (input, destination) = (&epoch.record.witness.input, epoch.certificate.header.chain);
    let exits = input.claims.iter().flat_map(|claims| &claims.sources).flat_map(move |claims| {
        claims.exits.iter().map(move |exit| exit.to_exit(claims.source.chain, destination))
    });
    let reasons =
        BTreeMap::from_iter(input.extension.returns.iter().map(|it| (it.claim_index, it.reason)));
    exits.zip(0..).map(move |(exit, index)| (exit, reasons.get(&index).copied()))
}

pub(crate) fn list_credits(epoch: &CertifiedEpoch) -> impl Iterator<Item = Exit> {
    list_claims(epoch).filter(|(_, reason)| reason.is_none()).map(|(exit, _)| exit)
}

/// Yields the chain's own exits that `epoch` refunds.
pub(crate) fn list_refunds(epoch: &CertifiedEpoch) -> impl Iterator<Item = Exit> {
    epoch.record.witness.input.extension.refunds.iter().flat_map(|refund| {
        refund.exits.sources.iter().flat_map(move |claims| {
            claims
                .exits
                .iter()
                .map(move |exit| exit.to_exit(claims.source.chain, refund.destination.header.chain))
        })
    })
}

/// Yields the wallet, token and amount of each credit and refund of `epoch`.
pub(super) fn list_inflows(
    epoch: &CertifiedEpoch,
) -> impl Iterator<Item = (Address, TokenId, Amount)> {
    let credits = list_credits(epoch).map(|exit| (exit.payment.recipient, exit.payment));
    let refunds = list_refunds(epoch).map(|exit| (exit.payment.sender, exit.payment));
    credits.chain(refunds).map(|(wallet, payment)| (wallet, payment.token, payment.amount))
}

/// Lists the heights that the answer to `call` shows to be certified. A credit shows that of its
/// exit's epoch.
fn list_certified_heights(outcome: &Outcome, call: &Call) -> Vec<(ChainId, Height)> {
    let heights = call.list_certificates().into_iter().map(|certificate| certificate.header.height);
    let heights = heights.chain(match &call.result {
        Ok(ChainReply::GetBalances(balances)) => Some(balances.height),
        Ok(ChainReply::ListHistory(page)) => Some(page.height),
        Ok(ChainReply::GetClaimProof(proof)) => Some(proof.bundle.source.height),
        _ => None,
    });
    let sources = call.list_claim_receipts().into_iter().filter_map(|receipt| {
        let header = &find_exit_epoch(&outcome.epochs, &receipt.exit)?.certificate.header;
        Some((header.chain, header.height))
    });
    heights.map(|height| (call.chain, height)).chain(sources).collect()
}

/// `epochs` is by chain id.
pub(crate) fn find_exit_epoch<'a>(
    epochs: &'a [Vec<CertifiedEpoch>],
    exit: &Exit,
) -> Option<&'a CertifiedEpoch> {
    let epochs = &epochs[exit.source.0 as usize];
    let count =
        epochs.partition_point(|epoch| epoch.certificate.header.first_position <= exit.position);
    epochs[..count].last()
}

impl<'a> Model<'a> {
    pub fn new(outcome: &'a Outcome) -> Self {
        let mut registry = Registry::from_genesis(&outcome.genesis).expect("the genesis is valid");
        let mut registries_before_rotations = Vec::new();
        for entry in &outcome.registry_entries {
            if entry.retirement.is_some() {
                registries_before_rotations.push(registry.clone());
            }
            registry.apply_entry(entry.clone()).expect("the aggregator's registry is valid");
        }
        let exits = outcome.epochs.iter().flat_map(|epochs| list_exits(epochs));
        let mut model = Self {
            outcome,
            registry,
            registries_before_rotations,
            operations: BTreeMap::new(),
            exits: exits.map(|exit| ((exit.source, exit.position), exit)).collect(),
            submissions: BTreeMap::new(),
            credits: BTreeMap::new(),
            returns: BTreeMap::new(),
            balances: BTreeMap::new(),
            records: BTreeMap::new(),
            wallet_rules: vec![Vec::new(); outcome.epochs.len()],
            acknowledged_heights: vec![vec![Height(0)]; outcome.epochs.len()],
        };
        for genesis in &outcome.chain_geneses {
            for allocation in &genesis.allocations {
                let key = (genesis.chain, allocation.wallet, allocation.token);
                model.change_balance(key, Height(0), allocation.amount.0 as i128);
            }
        }
        outcome.epochs.iter().flatten().for_each(|epoch| model.apply_epoch(epoch));
        for call in &outcome.calls {
            if let ChainRequest::SubmitOperations(request) = &call.request {
                for signed in &request.operations {
                    model
                        .submissions
                        .entry(get_operation_key(signed))
                        .or_default()
                        .push((signed, call));
                }
            }
            for heights in &mut model.acknowledged_heights {
                heights.push(heights[heights.len() - 1]);
            }
            for (chain, height) in list_certified_heights(outcome, call) {
                let highest = model.acknowledged_heights[chain.0 as usize].last_mut();
                highest.into_iter().for_each(|highest| *highest = height.max(*highest));
            }
        }
        model
    }

    /// Applies the credits last, because a sequencer may refuse an operation before a credit joins
    /// the same epoch. A balance can therefore be negative within an epoch.
    fn apply_epoch(&mut self, epoch: &'a CertifiedEpoch) {
        let (chain, height) = (epoch.certificate.header.chain, epoch.certificate.header.height);
        for signed in &epoch.record.operations {
            self.operations.entry(get_operation_key(signed)).or_insert((height, signed));
            for (token, amount) in list_debits(signed) {
                self.change_balance((chain, signed.compute_sender(), token), height, -amount);
            }
            for output in
                signed.operation.get_outputs().iter().filter(|it| it.terms == OutputTerms::Sweep)
            {
                self.change_balance(
                    (chain, output.recipient, output.token),
                    height,
                    -(output.amount.0 as i128),
                );
            }
            for change in signed.operation.action.get_record_changes() {
                let id = (chain, signed.compute_sender(), change.key);
                self.records.entry(id).or_default().push((height, &change.record));
            }
            let (recipient, token, amount) = match signed.operation.action {
                Action::Withdraw { .. }
                | Action::SetRecords { .. }
                | Action::SetTokenAuthority { .. } => continue,
                Action::SetWallet { .. } | Action::RequireOpenWallets { .. } => {
                    self.wallet_rules[chain.0 as usize].push((height, &signed.operation.action));
                    continue;
                }
                Action::Transfer { recipient, token, amount }
                | Action::TransferWithReference { recipient, token, amount, .. } => {
                    (recipient, token, amount)
                }
                Action::Issue { recipient, operation } => {
                    let (index, amount) = operation.get_issuance();
                    (recipient, TokenId { issuer: chain, index }, amount)
                }
            };
            self.change_balance((chain, recipient, token), height, amount.0 as i128);
        }
        for (exit, reason) in list_claims(epoch) {
            if let Some(reason) = reason {
                self.returns.entry((exit.source, exit.position)).or_insert((height, reason));
                continue;
            }
            self.credits.entry((exit.source, exit.position)).or_insert((height, exit));
        }
        for (wallet, token, amount) in list_inflows(epoch) {
            self.change_balance((chain, wallet, token), height, amount.0 as i128);
        }
    }

    fn change_balance(&mut self, key: (ChainId, Address, TokenId), height: Height, change: i128) {
        let balances = self.balances.entry(key).or_insert_with(|| vec![(Height(0), 0)]);
        balances.push((height, balances.last().map_or(0, |last| last.1).saturating_add(change)));
    }

    /// Lists a balance at the end of `height`, and then after each later change.
    pub fn list_balances_from(
        &self,
        key: (ChainId, Address, TokenId),
        height: Height,
    ) -> &[(Height, i128)] {
        let Some(balances) = self.balances.get(&key) else { return &[(Height(0), 0)] };
        &balances[balances.partition_point(|(changed_at, _)| *changed_at <= height) - 1..]
    }

    pub fn get_epoch(&self, chain: ChainId, height: Height) -> Option<&'a CertifiedEpoch> {
        self.outcome.epochs[chain.0 as usize].get(usize::try_from(height.0).ok()?.checked_sub(1)?)
    }

    /// Returns the highest height of its chain that any client saw certified before `call` began.
    pub fn get_acknowledged_height(&self, call: &Call) -> Height {
        self.get_height_before(call.chain, call.start)
    }

    /// Lists the signings whose refusal would cover `signed`, each with the highest height that any
    /// client saw certified before it was sent.
    pub fn list_covering_signings(
        &self,
        signed: &SignedOperation,
    ) -> impl Iterator<Item = (&SignedOperation, Height)> {
        self.submissions[&get_operation_key(signed)]
            .iter()
            .filter(|(other, _)| other.operation.valid_until_ms >= signed.operation.valid_until_ms)
            .map(|(other, call)| (*other, self.get_acknowledged_height(call)))
    }

    /// Counts the answers of the chains and the network's statuses.
    pub fn get_height_before(&self, ChainId(chain): ChainId, start: CallStart) -> Height {
        let statuses = self.outcome.checkpoints[..start.checkpoint_count].iter();
        let heights = statuses.map(|read| read.heights[chain as usize]);
        heights.fold(self.acknowledged_heights[chain as usize][start.call_count], Height::max)
    }
}

/// Returns what `signed` takes from its sender, by token.
pub(super) fn list_debits(signed: &SignedOperation) -> BTreeMap<TokenId, i128> {
    let mut debits = BTreeMap::<_, i128>::new();
    if let Action::Transfer { token, amount, .. }
    | Action::TransferWithReference { token, amount, .. } = signed.operation.action
    {
        debits.insert(token, amount.0 as i128);
    }
    for output in signed.operation.get_outputs().iter().filter(|it| it.terms != OutputTerms::Sweep)
    {
        let debit = debits.entry(output.token).or_default();
        *debit = debit.saturating_add(output.amount.0 as i128);
    }
    debits
}
