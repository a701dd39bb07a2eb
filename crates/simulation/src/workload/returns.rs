//! Returnable outputs, and the wallet rules that make their destinations return them.

use buttonwood_protocol::limits::MIN_LIFETIME_SECONDS;
use buttonwood_protocol::{Action, ChainId, OutputTerms, WalletState};

use super::Generator;
use crate::network::WALLET_COUNT;

impl Generator {
    /// Draws nothing in a run without returns.
    pub(super) fn draw_terms(&self) -> OutputTerms {
        match self.client.network.configuration.has_returns.then(|| self.client.draw_below(4)) {
            None | Some(0) => OutputTerms::Final,
            Some(1) => OutputTerms::Lifetime { seconds: MIN_LIFETIME_SECONDS },
            Some(_) => OutputTerms::Returnable,
        }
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
