//! Returnable outputs, and the wallet rules and policies that make their destinations return them.

use std::time::Duration;

use buttonwood_messages::chain::SetClaimPolicy;
use buttonwood_protocol::limits::{MAX_WITHDRAWAL_OUTPUTS, MIN_LIFETIME_SECONDS};
use buttonwood_protocol::testing::derive_key;
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, ClaimPolicy, Output, OutputTerms, PolicyUpdate,
    ProtocolVersion, Quota, TokenId, VersionedPolicy, WalletState,
};

use super::Generator;
use crate::network::WALLET_COUNT;
use crate::{Configuration, Target, get_token};

/// Their exits exceed what a destination returns in two seconds, so it postpones some.
const SPAM_OPERATION_COUNT: usize = 6;
/// In a run with spam, only the spam is below this, so that a policy holds no other exit.
const MINIMUM_AMOUNT: Amount = Amount(2);

impl Configuration {
    /// Adds returns, with a budget that follows from the seed.
    pub fn with_returns(mut self) -> Self {
        self.simulation.returns_per_second =
            [None, Some(50), Some(2)][(self.seed / 3 % 3) as usize];
        Self { has_returns: true, ..self }
    }

    /// True for about a sixth of the runs with returns.
    fn has_spam(&self) -> bool {
        self.has_returns
            && self.seed % 3 == 1
            && self.protocol_version == ProtocolVersion::V2
            && self.quota == Quota::default()
    }
}

impl Generator {
    /// Draws nothing in a run without returns.
    pub(super) fn draw_terms(&self) -> OutputTerms {
        match self.client.network.configuration.has_returns.then(|| self.client.draw_below(4)) {
            None | Some(0) => OutputTerms::Final,
            Some(1) => OutputTerms::Lifetime { seconds: MIN_LIFETIME_SECONDS },
            Some(_) => OutputTerms::Returnable,
        }
    }

    /// It draws nothing in a run without spam.
    pub(super) fn may_spam(&self) -> bool {
        self.client.network.configuration.has_spam() && self.draw_one_in(10)
    }

    pub(super) fn get_min_output_amount(&self) -> Amount {
        if self.client.network.configuration.has_spam() { MINIMUM_AMOUNT } else { Amount(1) }
    }

    /// Sends returnable exits from `source` to a wallet that their destination has just blocked. Most are also
    /// below its new minimum, which half of the runs remove while those exits wait.
    pub(super) async fn send_spam(&self, source: ChainId) {
        let output = Output {
            recipient: self.client.get_wallet(WALLET_COUNT - 1),
            token: get_token(source),
            amount: Amount(1),
            claim_mode: ClaimMode::Automatic,
            reference: None,
            terms: OutputTerms::Returnable,
            ..self.draw_output(source)
        };
        let sign = |chain, action| self.client.sign_action(chain, 0, u64::MAX, action);
        let block = Action::SetWallet { wallet: output.recipient, state: WalletState::Blocked };
        self.client.submit_operations(vec![sign(output.destination, block)]).await;
        self.set_minimum(output.destination, 1, (output.token, MINIMUM_AMOUNT)).await;
        let budget = self.client.network.configuration.simulation.returns_per_second;
        let output_count = budget.map_or(MAX_WITHDRAWAL_OUTPUTS, |rate| 4 * usize::from(rate));
        let mut outputs = vec![output; output_count];
        outputs.iter_mut().step_by(4).for_each(|it| it.amount = MINIMUM_AMOUNT);
        let spam = std::iter::repeat_n(Action::Withdraw { outputs }, SPAM_OPERATION_COUNT);
        self.client.submit_operations(spam.map(|action| sign(source, action)).collect()).await;
        if self.draw_one_in(2) {
            tokio::time::sleep(Duration::from_millis(self.client.draw_below(10_000))).await;
            self.set_minimum(output.destination, 2, (output.token, Amount(1))).await;
        }
    }

    /// It has no effect after the operator has replaced the authority, so no check sees its answer.
    async fn set_minimum(&self, chain: ChainId, version: u64, minimum: (TokenId, Amount)) {
        let policy = ClaimPolicy { minimum_amounts: [minimum].into(), ..ClaimPolicy::default() };
        let (next, key) = (VersionedPolicy::new(version, policy), derive_key("wallet", 0));
        let update = PolicyUpdate::sign(chain, next, self.client.get_network_id(), &key);
        let mut client = self.client.with_retry_target(Target::Leader);
        client.history = Default::default();
        drop(client.retry_call(chain, SetClaimPolicy { update }).await);
    }

    /// The authority's own wallet, which pays the bursts, is never blocked.
    pub(super) async fn change_wallet_rule(&self, chain: ChainId) {
        let wallet = self.client.get_wallet(1 + self.draw_index(WALLET_COUNT - 1));
        let action = match WalletState::ALL.get(self.draw_index(5)) {
            Some(&state) => Action::SetWallet { wallet, state },
            None => Action::RequireOpenWallets { is_required: !self.draw_one_in(3) },
        };
        let signed = self.client.sign_action(chain, 0, u64::MAX, action);
        self.knowledge.lock().operations.push(signed.clone());
        self.transfer(vec![signed]).await;
    }
}
