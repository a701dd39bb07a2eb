//! [`UndecidedOperations`]: keeps a call's operations from overtaking those with a retriable error.

use std::collections::BTreeMap;

use buttonwood_messages::{ApiError, ErrorCode};
use buttonwood_protocol::{Action, Address};

/// What depends on the operations of one call that a retry may yet execute. Each entry has the code of
/// that operation's retriable error.
#[derive(Clone, Default)]
pub struct UndecidedOperations {
    wallets: BTreeMap<Address, ErrorCode>,
    /// Of an operation that affects every wallet.
    chain_wide_code: Option<ErrorCode>,
}

/// Lists the wallets whose balances, records, state or authority decide about `action` or change with it.
/// Returns `None` if it affects every wallet.
fn list_affected_wallets(sender: Address, action: &Action) -> Option<Vec<Address>> {
    let mut wallets = match action {
        Action::Withdraw { outputs } => outputs.iter().map(|it| it.get_payer(sender)).collect(),
        Action::Transfer { recipient: wallet, .. }
        | Action::TransferWithReference { recipient: wallet, .. }
        | Action::Issue { recipient: wallet, .. }
        | Action::SetTokenAuthority { authority: wallet }
        | Action::SetWallet { wallet, .. } => vec![*wallet],
        Action::SetRecords { .. } => Vec::new(),
        Action::RequireOpenWallets { .. } => return None,
    };
    wallets.push(sender);
    wallets.dedup();
    Some(wallets)
}

impl UndecidedOperations {
    pub fn add_operation(&mut self, sender: Address, action: &Action, code: ErrorCode) {
        match list_affected_wallets(sender, action) {
            Some(wallets) => self.wallets.extend(wallets.into_iter().map(|wallet| (wallet, code))),
            None => self.chain_wide_code = Some(code),
        }
    }

    /// Fails retriably if the result of `action`, or of an undecided operation, depends on their order.
    #[inline]
    pub fn check_order(&self, sender: Address, action: &Action) -> Result<(), ApiError> {
        let refuse = |code, subject: &str| {
            let message = format!("an earlier {subject} got this error; send both again in order");
            Err(ApiError::new(code, message))
        };
        if let Some(code) = self.chain_wide_code {
            return refuse(code, "require_open_wallets");
        }
        if self.wallets.is_empty() {
            return Ok(());
        }
        let conflict = match list_affected_wallets(sender, action) {
            Some(wallets) => wallets.iter().find_map(|wallet| self.wallets.get_key_value(wallet)),
            None => self.wallets.first_key_value(),
        };
        conflict.map_or(Ok(()), |(wallet, code)| {
            refuse(*code, &format!("operation on wallet {wallet}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use buttonwood_protocol::testing::{MemoryLedgerState, TOKEN};
    use buttonwood_protocol::{
        Amount, ChainId, ClaimMode, Ledger, LedgerState, Operation, Output, OutputTerms,
        TokenOperation, TransferId, WalletState,
    };

    use super::*;

    const WALLETS: [Address; 4] =
        [Address([1; 20]), Address([2; 20]), Address([3; 20]), Address([4; 20])];

    /// Lists every kind of action, with every sender and every second wallet.
    fn list_actions() -> Vec<(Address, Action)> {
        let (token, amount) = (TOKEN, Amount(1));
        let list_with_wallet = |wallet| {
            let withdraw = |terms| {
                let (destination, claim_mode, reference) = (ChainId(1), ClaimMode::Manual, None);
                let recipient = wallet;
                let output =
                    Output { destination, recipient, token, amount, claim_mode, reference, terms };
                Action::Withdraw { outputs: vec![output] }
            };
            let issue = |operation| Action::Issue { recipient: wallet, operation };
            [
                withdraw(OutputTerms::Final),
                withdraw(OutputTerms::Sweep),
                Action::Transfer { recipient: wallet, token, amount },
                issue(TokenOperation::Create { index: token.index, amount, cap: Amount(2) }),
                issue(TokenOperation::Mint { index: token.index, amount }),
                Action::SetRecords { held_token: token, changes: Vec::new() },
                Action::SetTokenAuthority { authority: wallet },
                Action::SetWallet { wallet, state: WalletState::Blocked },
                Action::RequireOpenWallets { is_required: true },
            ]
        };
        let actions = WALLETS.into_iter().flat_map(list_with_wallet);
        actions.flat_map(|action| WALLETS.map(|sender| (sender, action.clone()))).collect()
    }

    #[test]
    fn operation_overtakes_an_undecided_one_only_if_both_orders_give_the_same_results_and_state() {
        let apply_in_order = |actions: [&(Address, Action); 2]| {
            let (chain, state) = (TOKEN.issuer, MemoryLedgerState::default());
            let mut ledger = Ledger { chain, token_authority: WALLETS[0], state };
            WALLETS[..3].iter().for_each(|it| ledger.state.set_balance(*it, TOKEN, Amount(1)));
            let results = actions.map(|(sender, action)| {
                let (transfer_id, action) = (TransferId([0; 16]), action.clone());
                let operation =
                    Operation { chain, transfer_id, valid_until_ms: 0, guard: None, action };
                ledger.apply_operation(*sender, &operation, 0)
            });
            (results, ledger.token_authority, ledger.state)
        };
        let (actions, mut independent_count) = (list_actions(), 0);
        for earlier in &actions {
            let mut undecided = UndecidedOperations::default();
            undecided.add_operation(earlier.0, &earlier.1, ErrorCode::QuotaExceeded);
            for later in actions.iter().filter(|it| undecided.check_order(it.0, &it.1).is_ok()) {
                let mut reordered = apply_in_order([later, earlier]);
                reordered.0.reverse();
                assert_eq!(reordered, apply_in_order([earlier, later]), "{earlier:?}, {later:?}");
                independent_count += 1;
            }
        }
        assert!(independent_count > actions.len());
    }
}
