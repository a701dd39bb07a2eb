//! The states that a token authority gives wallets. The ledger keeps them as records under reserved keys.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Action, Address, Ledger, LedgerError, LedgerState, RecordKey, RecordRunId, ReturnReason,
    WalletRecord, decode, encode,
};

/// Of a wallet's record whose value is its encoded [`WalletState`].
pub const WALLET_STATE_KEY: RecordKey = build_reserved_key(0);
/// Of the record whose value says whether the chain requires open wallets.
pub const OPEN_WALLETS_RECORD: (Address, RecordKey) = (Address([0; 20]), build_reserved_key(1));
/// Of the record that exists once the authority has set either of the others.
pub const WALLET_RULES_RECORD: (Address, RecordKey) = (Address([0; 20]), build_reserved_key(2));

const fn build_reserved_key(index: u8) -> RecordKey {
    let mut key = [u8::MAX; 16];
    key[15] = index;
    RecordKey(key)
}

impl RecordKey {
    /// No wallet can set a record with such a key.
    pub fn is_reserved(self) -> bool {
        self.0[..15] == [u8::MAX; 15]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum WalletState {
    /// Like an open wallet, unless the chain requires open wallets for receiving.
    #[default]
    Unopened,
    Open,
    /// It sends nothing, and receives neither local transfers nor returnable exits.
    Blocked,
}

impl WalletState {
    pub const ALL: [Self; 3] = [Self::Unopened, Self::Open, Self::Blocked];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Unopened => "unopened",
            Self::Open => "open",
            Self::Blocked => "blocked",
        }
    }
}

/// Returns the value of a record under a reserved key, which is the default if there is none.
pub fn decode_wallet_rule<T: BorshDeserialize + Default>(record: Option<WalletRecord>) -> T {
    let value = record.map(|record| decode(&record.value));
    value
        .transpose()
        .expect("only the ledger sets a record with a reserved key")
        .unwrap_or_default()
}

impl Action {
    /// Lists the records under reserved keys that the action sets.
    pub fn list_wallet_rules(&self) -> Vec<((Address, RecordKey), WalletRecord)> {
        let rule = match self {
            Self::SetWallet { wallet, state } => ((*wallet, WALLET_STATE_KEY), encode(state)),
            Self::RequireOpenWallets { is_required } => (OPEN_WALLETS_RECORD, encode(is_required)),
            _ => return Vec::new(),
        };
        let build_record =
            |(key, value)| (key, WalletRecord { run_id: RecordRunId([0; 16]), value });
        [rule, (WALLET_RULES_RECORD, Vec::new())].map(build_record).into()
    }
}

impl<S: LedgerState> Ledger<S> {
    fn read_wallet_rule<T: BorshDeserialize + Default>(
        &mut self,
        (wallet, key): (Address, RecordKey),
    ) -> T {
        decode_wallet_rule(self.state.get_record(wallet, key))
    }

    /// Returns why `recipient` receives neither a local transfer nor a returnable exit.
    #[inline]
    pub fn find_recipient_refusal(&mut self, recipient: Address) -> Option<ReturnReason> {
        if !self.state.has_wallet_rules() {
            return None;
        }
        match self.read_wallet_rule((recipient, WALLET_STATE_KEY)) {
            WalletState::Open => None,
            WalletState::Blocked => Some(ReturnReason::BlockedRecipient),
            WalletState::Unopened => {
                let is_required: bool = self.read_wallet_rule(OPEN_WALLETS_RECORD);
                is_required.then_some(ReturnReason::UnopenedRecipient)
            }
        }
    }

    /// Checks the wallets of a withdrawal or a local transfer.
    pub(crate) fn check_wallet_states(
        &mut self,
        sender: Address,
        action: &Action,
    ) -> Result<(), LedgerError> {
        let recipient = match *action {
            Action::Withdraw { .. } => None,
            Action::Transfer { recipient, .. }
            | Action::TransferWithReference { recipient, .. } => Some(recipient),
            _ => return Ok(()),
        };
        if self.read_wallet_rule::<WalletState>((sender, WALLET_STATE_KEY)) == WalletState::Blocked
        {
            return Err(LedgerError::WalletBlocked(sender));
        }
        let Some(recipient) = recipient else { return Ok(()) };
        match self.find_recipient_refusal(recipient) {
            None => Ok(()),
            Some(ReturnReason::BlockedRecipient) => Err(LedgerError::WalletBlocked(recipient)),
            Some(_) => Err(LedgerError::WalletNotOpen(recipient)),
        }
    }
}
