//! Returnable outputs, and the wallet rules that make their destinations return them.

use buttonwood_protocol::limits::{MAX_WITHDRAWAL_OUTPUTS, MIN_LIFETIME_SECONDS};
use buttonwood_protocol::{
    Action, Amount, ChainId, ClaimMode, Output, OutputTerms, ProtocolVersion, Quota, WalletState,
};

use super::Generator;
use crate::get_token;
use crate::network::WALLET_COUNT;

/// Their exits exceed what a destination returns in two seconds, so it postpones some.
const SPAM_OPERATION_COUNT: usize = 5;

impl Generator {
    /// Draws nothing in a run without returns.
    pub(super) fn draw_terms(&self) -> OutputTerms {
        match self.client.network.configuration.has_returns.then(|| self.client.draw_below(4)) {
            None | Some(0) => OutputTerms::Final,
            Some(1) => OutputTerms::Lifetime { seconds: MIN_LIFETIME_SECONDS },
            Some(_) => OutputTerms::Returnable,
        }
    }

    /// About a sixth of the runs with returns have spam. It draws nothing in the others.
    pub(super) fn may_spam(&self) -> bool {
        let configuration = &self.client.network.configuration;
        configuration.has_returns
            && configuration.seed % 3 == 1
            && configuration.protocol_version == ProtocolVersion::V2
            && configuration.quota == Quota::default()
            && self.draw_one_in(30)
    }

    /// Sends returnable exits from `source` to a wallet that their destination has just blocked.
    pub(super) async fn spam_blocked_wallet(&self, source: ChainId) {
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
        let outputs = vec![output; MAX_WITHDRAWAL_OUTPUTS];
        let spam = std::iter::repeat_n(Action::Withdraw { outputs }, SPAM_OPERATION_COUNT);
        self.client.submit_operations(spam.map(|action| sign(source, action)).collect()).await;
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
