//! Operations of every kind, their duplicates and conflicts, and the claims of their exits.

use buttonwood_messages::chain::{GetClaimProof, SubmitClaim, SubmitOperations};
use buttonwood_protocol::limits::MAX_WITHDRAWAL_OUTPUTS;
use buttonwood_protocol::{
    Action, Address, Amount, ChainId, ClaimMode, Operation, OperationReceipt, Output, OutputTerms,
    ProtocolVersion, Reference, SignedOperation, TokenOperation,
};
use futures::future::join_all;

use super::Generator;
use crate::get_token;
use crate::network::{MAX_PAYMENT_AMOUNT, WALLET_COUNT};

/// Enough of the largest withdrawals to overflow the smallest epoch.
const BURST_OPERATION_COUNT: usize = 8;
const MAX_BATCH_OUTPUTS: usize = 8;
const MAX_SHORT_EXPIRY_MS: u64 = 3_000;
/// Some operations expired this long ago, as those that were signed before an outage have.
const MAX_EXPIRY_AGE_MS: u64 = 60_000;
pub(super) const VALIDITY_MS: u64 = 600_000;
pub(super) const MAX_REPEAT_DELAY_MS: u64 = 4_000;

/// Gives a sixth of the amounts a reference, of 4 to 64 bytes.
pub(super) fn derive_reference(Amount(amount): Amount) -> Option<Reference> {
    let text = "é".repeat(if amount % 6 == 0 { amount as usize / 3 } else { 0 });
    Reference::parse_optional(&text).expect("the amount is at most MAX_PAYMENT_AMOUNT")
}

impl Generator {
    pub(super) async fn run_write(self) {
        let chain = self.draw_chain();
        if self.client.network.configuration.has_bursts
            && self.draw_one_in(30)
            && !std::mem::replace(&mut self.knowledge.lock().has_sent_burst, true)
        {
            return self.send_burst(chain).await;
        }
        if self.may_spam() && !std::mem::replace(&mut self.knowledge.lock().has_sent_spam, true) {
            return self.send_spam(chain).await;
        }
        if self.client.network.configuration.has_returns && self.draw_one_in(6) {
            return self.change_wallet_rule(chain).await;
        }
        if self.draw_one_in(12) {
            return self.resend_after_funding(chain).await;
        }
        if self.draw_one_in(10) {
            return self.pay_under_guard(chain).await;
        }
        let count = if self.draw_one_in(5) { 3 } else { 1 };
        let mut operations = Vec::from_iter((0..count).map(|_| self.draw_operation(chain)));
        if self.draw_one_in(10) {
            operations.push(operations[0].clone());
        }
        self.knowledge.lock().operations.extend(operations.iter().cloned());
        let first_attempt = async {
            if self.draw_one_in(3) {
                let call = SubmitOperations { operations: operations.clone() };
                drop(self.client.call_chain(chain, self.draw_waiting_target(), call).await);
            }
            self.transfer(operations.clone()).await;
        };
        tokio::join!(biased; first_attempt, self.repeat_operations(operations.clone()));
    }

    async fn send_burst(&self, chain: ChainId) {
        let is_upgraded = self.client.network.configuration.protocol_version == ProtocolVersion::V2;
        let operations = (0..BURST_OPERATION_COUNT).map(|_| {
            let draw_output = |_| {
                let output = self.draw_output(chain);
                let reference = output.reference.filter(|_| is_upgraded);
                let terms = if is_upgraded { output.terms } else { OutputTerms::Final };
                Output { claim_mode: ClaimMode::Automatic, reference, terms, ..output }
            };
            let outputs = (0..MAX_WITHDRAWAL_OUTPUTS).map(draw_output).collect();
            self.client.sign_action(chain, 0, u64::MAX, Action::Withdraw { outputs })
        });
        self.client.submit_operations(operations.collect()).await;
    }

    /// Sometimes sends `operations` again, at once or later: to a replica that may be a stale
    /// leader, to the leader, or with other contents under the same transfer id.
    async fn repeat_operations(&self, operations: Vec<SignedOperation>) {
        let (first, network) = (operations[0].clone(), &self.client.network);
        let chain = first.operation.chain;
        if self.draw_one_in(2) {
            self.sleep_up_to(MAX_REPEAT_DELAY_MS).await;
        }
        match self.client.draw_below(8) {
            0 | 1 => {
                let call = SubmitOperations { operations };
                drop(self.client.call_chain(chain, self.draw_target(), call).await);
            }
            2 => drop(self.client.submit_operations(operations).await),
            3 => {
                let sender = first.compute_sender();
                let index = network.wallets.iter().position(|wallet| *wallet == sender);
                let key = &network.wallet_keys[index.expect("the sender is a known wallet")];
                let action = Action::Withdraw { outputs: vec![self.draw_output(chain)] };
                let conflict =
                    key.sign_operation(network.id, Operation { action, ..first.operation });
                self.transfer(vec![conflict]).await;
            }
            _ => {}
        }
    }

    pub(super) async fn transfer(&self, operations: Vec<SignedOperation>) {
        let receipts = self.client.submit_operations(operations).await;
        let claims = receipts.iter().flat_map(|receipt| {
            (0..receipt.get_exits().len()).map(move |index| self.claim_exit(receipt, index))
        });
        join_all(claims).await;
    }

    /// Claims most manual exits, and races the relayer for some automatic ones. The other manual
    /// exits stay open gaps until the end of the run.
    async fn claim_exit(&self, receipt: &OperationReceipt, index: usize) {
        let exit = receipt.get_exits()[index];
        self.knowledge.lock().exits.push((exit, receipt.certificate.header.height));
        if self.draw_one_in(4) == (exit.payment.claim_mode == ClaimMode::Manual) {
            return;
        }
        if self.draw_one_in(3) {
            self.sleep_up_to(MAX_REPEAT_DELAY_MS).await;
        }
        let bundle = if self.draw_one_in(2) {
            receipt.build_claim_bundle(index).expect("the receipt is well formed")
        } else {
            let (position, max_exit_count) = (exit.position, 1 + self.draw_index(3) as u32);
            let call = GetClaimProof { position, max_exit_count, exit_root_height: None };
            let Ok(proof) = self.client.retry_call(exit.source, call).await else { return };
            proof.bundle
        };
        let claim = async {
            let receipts = self.client.submit_claim(bundle.clone()).await;
            let exits = receipts.iter().map(|receipt| receipt.exit);
            self.knowledge.lock().acknowledged_claims.extend(exits);
        };
        let duplicate = async {
            if self.draw_one_in(2) {
                self.sleep_up_to(if self.draw_one_in(2) { 10 } else { MAX_REPEAT_DELAY_MS }).await;
                let call = SubmitClaim { bundle: bundle.clone() };
                drop(self.client.call_chain(exit.destination, self.draw_target(), call).await);
            }
        };
        tokio::join!(biased; claim, duplicate);
    }

    fn draw_operation(&self, chain: ChainId) -> SignedOperation {
        let (recipient, amount) = (self.draw_wallet(), self.draw_amount());
        let mut wallet_index = self.draw_index(WALLET_COUNT);
        let action = match self.client.draw_below(12) {
            0 | 1 => {
                let token = get_token(self.draw_chain());
                Action::new_transfer(recipient, token, amount, derive_reference(amount))
            }
            2 => {
                wallet_index = 0;
                Action::Issue { recipient, operation: TokenOperation::Mint { index: 0, amount } }
            }
            3 => {
                let overdraft = Output { amount: Amount(u128::MAX / 2), ..self.draw_output(chain) };
                Action::Withdraw { outputs: vec![self.draw_output(chain), overdraft] }
            }
            4 | 5 => {
                let count = 1 + self.draw_index(MAX_BATCH_OUTPUTS);
                Action::Withdraw { outputs: (0..count).map(|_| self.draw_output(chain)).collect() }
            }
            _ => Action::Withdraw { outputs: vec![self.draw_output(chain)] },
        };
        let now_ms = self.client.endpoint.get_host().get_unix_time_ms();
        let valid_until_ms = match self.client.draw_below(10) {
            0 | 1 => now_ms + MAX_SHORT_EXPIRY_MS / 2 - self.client.draw_below(MAX_SHORT_EXPIRY_MS),
            2 => now_ms - self.client.draw_below(MAX_EXPIRY_AGE_MS),
            3 | 4 => u64::MAX,
            _ => now_ms + VALIDITY_MS,
        };
        self.client.sign_action(chain, wallet_index, valid_until_ms, action)
    }

    pub(super) fn draw_output(&self, source: ChainId) -> Output {
        let chain_count = self.client.network.chain_geneses.len();
        let offset = 1 + self.draw_index(chain_count - 1) as u32;
        let output = Output {
            destination: ChainId((source.0 + offset) % chain_count as u32),
            recipient: self.draw_wallet(),
            token: get_token(self.draw_chain()),
            amount: self.draw_amount().max(self.get_min_output_amount()),
            claim_mode: if self.draw_one_in(3) { ClaimMode::Manual } else { ClaimMode::Automatic },
            reference: None,
            terms: self.draw_terms(),
        };
        Output { reference: derive_reference(output.amount), ..output }
    }

    pub(super) fn draw_wallet(&self) -> Address {
        self.client.get_wallet(self.draw_index(WALLET_COUNT))
    }

    pub(super) fn draw_amount(&self) -> Amount {
        Amount(1 + u128::from(self.client.draw_below(MAX_PAYMENT_AMOUNT)))
    }
}
