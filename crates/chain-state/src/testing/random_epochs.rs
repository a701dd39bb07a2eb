//! Sealed epochs whose items are drawn from a seed, and use every escape and width of a row.

use buttonwood_merkle::hash_parts;
use buttonwood_messages::ErrorCode;
use buttonwood_protocol::limits::MAX_REFERENCE_BYTES;
use buttonwood_protocol::testing::{Scheme, TOKEN, TestWallet, build_withdrawal, derive_key};
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimBundle, ClaimMode, ClaimReturn, EpochInput, Height,
    Operation, Output, OutputTerms, RecordChange, RecordGuard, RecordKey, RecordRunId, Reference,
    ReturnReason, SignedOperation, TokenId, TokenOperation, TransferId, WalletRecord, WalletState,
    Withdrawal, hash_operations,
};
use bytes::Bytes;

use super::TestChain;
use crate::tables::RECORDS;
use crate::{PreparedEpoch, PreparedEpochs, Refusal, RefusalChanges, RunId, SealedEpoch};

const WALLET_COUNT: u128 = 9;
/// This and every higher seed also draws references, records and guards.
pub const FIRST_UPGRADED_SEED: u64 = 1 << 16;
/// This and every higher seed also draws returnable exits, returns and wallet rules.
pub const FIRST_RETURNING_SEED: u64 = 1 << 17;
/// This and every higher seed also draws a wallet of each scheme but Ed25519.
pub const FIRST_EXTENDED_KEY_SEED: u64 = 1 << 20;
/// Each chain issues it in full with its first epoch here.
const WIDE_TOKEN_INDEX: u32 = u32::MAX;
const CREATE_WIDE_TOKEN: TokenOperation = TokenOperation::Create {
    index: WIDE_TOKEN_INDEX,
    amount: Amount(u128::MAX),
    cap: Amount(u128::MAX),
};

/// Its numbers depend on no library's version, because a golden fixture holds what they give.
struct Generator {
    seed: u64,
    draw_count: u64,
    /// Whether to draw only single outputs and narrow numbers, as most epochs have.
    is_plain: bool,
}

fn derive_signer(index: u128) -> TestWallet {
    let scheme = Scheme::ALL[index.saturating_sub(WALLET_COUNT - 1) as usize];
    TestWallet::new(scheme, derive_key("wallet", index as _))
}

fn derive_wallet(index: u128) -> Address {
    derive_signer(index).key.compute_address()
}

impl Generator {
    fn draw_wallet_index(&mut self) -> u128 {
        let extended_count =
            if self.seed >= FIRST_EXTENDED_KEY_SEED { Scheme::ALL.len() - 1 } else { 0 };
        self.draw_below(WALLET_COUNT + extended_count as u128)
    }

    fn draw_below(&mut self, end: u128) -> u128 {
        self.draw_count += 1;
        let hash = hash_parts(&[&self.seed.to_le_bytes(), &self.draw_count.to_le_bytes()]);
        u128::from_le_bytes(*hash.first_chunk().unwrap()) % end
    }

    fn draw_output(&mut self, issuer: ChainId, destination: ChainId) -> Output {
        let (token, bit_count) = match self.is_plain || self.draw_below(2) == 0 {
            true => (TOKEN, self.draw_below(20)),
            false => (TokenId { issuer, index: WIDE_TOKEN_INDEX }, self.draw_below(110)),
        };
        Output {
            destination,
            recipient: derive_wallet(self.draw_wallet_index()),
            token,
            amount: Amount(1 + self.draw_below(1 << bit_count)),
            claim_mode: [ClaimMode::Automatic, ClaimMode::Manual][self.draw_below(2) as usize],
            reference: self.draw_reference(),
            terms: self.draw_terms(),
        }
    }

    fn draw_terms(&mut self) -> OutputTerms {
        match self.seed >= FIRST_RETURNING_SEED && self.draw_below(3) > 0 {
            false => OutputTerms::Final,
            true if self.draw_below(2) == 0 => OutputTerms::Returnable,
            true => OutputTerms::Lifetime { seconds: 120 + self.draw_below(1 << 31) as u32 },
        }
    }

    /// Returns about half of the returnable claims of `input`.
    fn draw_returns(&mut self, input: &EpochInput) -> Vec<ClaimReturn> {
        let claims = (0..).zip(input.iterate_credits());
        let returnable = claims.filter(|(_, exit)| exit.payment.terms.is_returnable());
        Vec::from_iter(returnable.filter_map(|(claim_index, _)| {
            let reason = *ReturnReason::ALL[..4].get(self.draw_below(8) as usize)?;
            Some(ClaimReturn { claim_index, reason })
        }))
    }

    /// It blocks no wallet that the draws of operations depend on.
    fn draw_wallet_rule(&mut self) -> Action {
        let wallet = derive_wallet(1 + self.draw_below(WALLET_COUNT - 1));
        match WalletState::ALL.get(self.draw_below(4) as usize) {
            Some(&state) => Action::SetWallet { wallet, state },
            None => Action::RequireOpenWallets { is_required: self.draw_below(4) == 0 },
        }
    }

    fn draw_reference(&mut self) -> Option<Reference> {
        if self.seed < FIRST_UPGRADED_SEED || self.draw_below(3) == 0 {
            return None;
        }
        let text = format!("é{:x}", self.draw_below(u128::MAX)).repeat(4);
        let length = 2 + self.draw_below(MAX_REFERENCE_BYTES as u128 - 1) as usize;
        Some(text[..text.floor_char_boundary(length)].parse().unwrap())
    }

    fn draw_transfer_id(&mut self) -> TransferId {
        TransferId(self.draw_below(u128::MAX).to_le_bytes())
    }

    fn draw_action(&mut self) -> Action {
        let kind = if self.is_plain { 9 } else { self.draw_below(10) };
        let outputs =
            Vec::from_iter((0..if kind < 2 { 2 + self.draw_below(5) } else { 1 }).map(|_| {
                let destination = ChainId(1 + self.draw_below(2) as u32);
                self.draw_output(ChainId(0), destination)
            }));
        let Output { recipient, token, amount, reference, .. } = outputs[0];
        let (index, cap) = (1 + self.draw_below(3) as u32, Amount(1 << 120));
        match kind {
            2 | 3 => Action::new_transfer(recipient, token, amount, reference),
            4 => Action::Issue {
                recipient,
                operation: TokenOperation::Create { index, amount, cap },
            },
            5 => Action::Issue { recipient, operation: TokenOperation::Mint { index, amount } },
            _ => Action::Withdraw { outputs },
        }
    }
}

impl TestChain {
    fn draw_operations(&self, generator: &mut Generator, count: usize) -> Vec<SignedOperation> {
        let create = Action::Issue { recipient: derive_wallet(0), operation: CREATE_WIDE_TOKEN };
        let first_action = (self.machine.get_header().height.0 == 0).then_some((0, create));
        let mut draw_action =
            || (generator.draw_below(2) * generator.draw_wallet_index(), generator.draw_action());
        let actions =
            Vec::from_iter(first_action.into_iter().chain((0..count).map(|_| draw_action())));
        let key = RecordKey([(generator.seed % 3) as u8; 16]);
        let mut record = RECORDS.get(&self.store, &(derive_wallet(0), key));
        Vec::from_iter(actions.into_iter().map(|(signer, mut action)| {
            let mut guard = None;
            let is_issue = matches!(action, Action::Issue { .. });
            if generator.seed >= FIRST_RETURNING_SEED && !is_issue && generator.draw_below(12) == 0
            {
                action = generator.draw_wallet_rule();
            } else if generator.seed >= FIRST_UPGRADED_SEED && signer == 0 {
                match (generator.draw_below(4), &action) {
                    (_, Action::Issue { .. }) | (0, _) => {}
                    (1, _) => {
                        let run_id = RecordRunId(generator.draw_transfer_id().0);
                        let value = vec![7; generator.draw_below(129) as usize];
                        let next = WalletRecord { run_id, value };
                        let expected = record.replace(next.clone());
                        let changes = vec![RecordChange { key, expected, record: next }];
                        action = Action::SetRecords { held_token: TOKEN, changes };
                    }
                    _ => guard = record.as_ref().map(|it| RecordGuard { key, run_id: it.run_id }),
                }
            }
            let valid_until_ms = match generator.is_plain || generator.draw_below(9) > 0 {
                true => self.network.genesis.time_ms + 60_000 + generator.draw_below(1_000) as u64,
                false => u64::MAX,
            };
            let transfer_id = generator.draw_transfer_id();
            let operation = Operation {
                chain: ChainId(0),
                transfer_id,
                valid_until_ms,
                action,
                guard: guard.map(Box::new),
            };
            derive_signer(signer).sign_operation(self.network.registry.get_network(), operation)
        }))
    }

    /// Certifies an epoch of `source` with `count` exits, and returns the proofs of most of them.
    fn draw_bundles(
        &mut self,
        generator: &mut Generator,
        source: u32,
        count: usize,
    ) -> Vec<ClaimBundle> {
        let mut withdrawals = Vec::from_iter((0..count).map(|_| {
            let sender = derive_wallet(generator.draw_below(WALLET_COUNT));
            let output = generator.draw_output(ChainId(source), ChainId(0));
            output.to_withdrawal(sender, generator.draw_transfer_id(), self.network.genesis.time_ms)
        }));
        // It gives the next epoch's first exit a range of several positions.
        withdrawals.push(build_withdrawal(3 - source, 1));
        withdrawals.sort_by_key(Withdrawal::get_sort_key);
        if self.network.states[source as usize].get_header().height.0 == 0 {
            let mut input = self.network.build_input(source, Vec::new(), Vec::new());
            input.token_operations.push(CREATE_WIDE_TOKEN);
            self.network.execute_epoch(source, input).unwrap();
        }
        let mut bundles = self.network.certify_withdrawals(source, withdrawals);
        bundles.retain(|bundle| bundle.destination == ChainId(0) && generator.draw_below(8) > 0);
        bundles
    }

    /// Returns the next epoch without applying it. It has up to `count` operations, and as many claims.
    /// An even `seed` gives only withdrawals with one output, and narrow numbers.
    pub fn seal_random_epoch(&mut self, seed: u64, count: usize, skips_block: bool) -> SealedEpoch {
        let generator = &mut Generator { seed, draw_count: 0, is_plain: seed.is_multiple_of(2) };
        let bundles = [1, 2].map(|source| self.draw_bundles(generator, source, count / 2)).concat();
        let operations = self.draw_operations(generator, count);
        let mut input = self.network.build_input(0, bundles, Vec::new());
        input.extension.returns = generator.draw_returns(&input);
        let mut sealed =
            SealedEpoch { run: RunId(seed), ..self.seal_input(input, operations, skips_block) };
        let (key, code) =
            ((derive_wallet(1), generator.draw_transfer_id()), ErrorCode::InsufficientBalance);
        sealed.refusals.recorded.push(Refusal { key, valid_until_ms: seed, code });
        sealed
    }

    /// Returns the next epoch without applying it. It lacks the operations that the ledger refuses.
    pub fn seal_epoch(
        &mut self,
        bundles: Vec<ClaimBundle>,
        operations: Vec<SignedOperation>,
        skips_block: bool,
    ) -> SealedEpoch {
        self.seal_input(self.network.build_input(0, bundles, Vec::new()), operations, skips_block)
    }

    fn seal_input(
        &mut self,
        input: EpochInput,
        operations: Vec<SignedOperation>,
        skips_block: bool,
    ) -> SealedEpoch {
        let epoch = self.complete_epoch(input, operations);
        let (entry, header) =
            (self.machine.build_entry(&self.store, epoch), self.machine.get_header());
        SealedEpoch {
            run: RunId(0),
            height: header.height.next(),
            stored_height: Height(header.stored_height.0 + entry.inclusions.len() as u64),
            entry,
            refusals: RefusalChanges::default(),
            skips_block,
        }
    }
}

/// Returns the command that the sequencer of chain 0 proposes for `sealed`.
pub fn build_row_command(sealed: SealedEpoch, sealed_at_ms: Option<u64>) -> Bytes {
    let hashes = hash_operations(&sealed.entry.operations);
    PreparedEpochs::default().add_epoch(PreparedEpoch::new(
        ChainId(0),
        sealed,
        sealed_at_ms,
        &hashes,
    ))
}
