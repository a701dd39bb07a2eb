//! Payments that are refused, whose cause is then removed, and which are sent again.

use buttonwood_protocol::{Action, Amount, ChainId, Operation, Output};

use super::Generator;
use super::writes::{MAX_REPEAT_DELAY_MS, VALIDITY_MS};
use crate::network::{MAX_PAYMENT_AMOUNT, WALLET_COUNT};

const POOR_WALLET_INDEX: usize = WALLET_COUNT - 1;
/// More than the other payments give a wallet during a run.
const UNFUNDED_AMOUNT: Amount = Amount(1_000 * MAX_PAYMENT_AMOUNT as u128);

impl Generator {
    /// Overdraws a wallet and funds it. Then it sends the refused signing again, with signings of
    /// the same transfer id that expire earlier and later. Only the later one may execute.
    pub(super) async fn resend_after_funding(&self, chain: ChainId) {
        let (client, network) = (&self.client, &self.client.network);
        let output = Output { amount: UNFUNDED_AMOUNT, ..self.draw_output(chain) };
        // Under the shorter validity, the record of the refusal expires during the run.
        let validity_ms = if self.draw_one_in(3) { MAX_REPEAT_DELAY_MS } else { VALIDITY_MS };
        let valid_until_ms = client.endpoint.get_host().get_unix_time_ms() + validity_ms;
        let withdrawal = Action::Withdraw { outputs: vec![output] };
        let signed = client.sign_action(chain, POOR_WALLET_INDEX, valid_until_ms, withdrawal);
        self.knowledge.lock().operations.push(signed.clone());
        self.transfer(vec![signed.clone()]).await;

        let recipient = client.get_wallet(POOR_WALLET_INDEX);
        let funding = Action::Transfer { recipient, token: output.token, amount: output.amount };
        self.transfer(vec![client.sign_action(chain, 0, u64::MAX, funding)]).await;

        let mut times_ms = vec![valid_until_ms, valid_until_ms - 1];
        times_ms.extend(self.draw_one_in(2).then_some(valid_until_ms + VALIDITY_MS));
        let resends = times_ms.into_iter().map(async |valid_until_ms| {
            let operation = Operation { valid_until_ms, ..signed.operation.clone() };
            self.sleep_up_to(MAX_REPEAT_DELAY_MS).await;
            self.transfer(vec![
                network.wallet_keys[POOR_WALLET_INDEX].sign_operation(network.id, operation),
            ])
            .await;
        });
        futures::future::join_all(resends).await;

        // Unless a signing has spent it, the amount goes back, so that the next payment is refused.
        let refund = Action::Transfer {
            recipient: client.get_wallet(0),
            token: output.token,
            amount: output.amount,
        };
        self.transfer(vec![client.sign_action(chain, POOR_WALLET_INDEX, u64::MAX, refund)]).await;
    }
}
