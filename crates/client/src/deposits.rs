//! Lists every payment that an epoch makes to its chain's wallets, each verified against its header.

use std::collections::VecDeque;

use buttonwood_messages::ApiError;
use buttonwood_protocol::{
    Action, Address, Amount, CertifiedEpoch, EpochHeader, EpochTransfers, Exit, LedgerBatch,
    Reference, SignedOperation, TokenId, TransferId,
};

use crate::Client;
use crate::failure::check_match;

const MAX_PAGE_EPOCHS: u32 = 256;

/// A payment on one chain, by a local transfer or a mint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalDeposit {
    /// A mint debits nobody.
    pub is_mint: bool,
    pub sender: Address,
    pub recipient: Address,
    pub token: TokenId,
    pub amount: Amount,
    pub transfer_id: TransferId,
    pub reference: Option<Reference>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deposit {
    Credit(Exit),
    Local(LocalDeposit),
}

/// Adds the local payments to the epochs of a stream of credits.
pub struct DepositReader {
    client: Client,
    /// Consecutive epochs that were downloaded with an earlier one.
    downloaded: VecDeque<CertifiedEpoch>,
}

fn find_local_deposit(signed: &SignedOperation) -> Option<LocalDeposit> {
    let (is_mint, recipient, token, amount) = match signed.operation.action {
        Action::Transfer { recipient, token, amount }
        | Action::TransferWithReference { recipient, token, amount, .. } => {
            (false, recipient, token, amount)
        }
        Action::Issue { recipient, operation } => {
            let (index, amount) = operation.get_issuance();
            (true, recipient, TokenId { issuer: signed.operation.chain, index }, amount)
        }
        Action::Withdraw { .. }
        | Action::SetRecords { .. }
        | Action::SetTokenAuthority { .. }
        | Action::SetWallet { .. }
        | Action::RequireOpenWallets { .. } => {
            return None;
        }
    };
    let (sender, transfer_id) = (signed.compute_sender(), signed.operation.transfer_id);
    let reference = signed.operation.action.get_local_reference().copied();
    let deposit =
        LocalDeposit { is_mint, sender, recipient, token, amount, transfer_id, reference };
    (amount != Amount::ZERO).then_some(deposit)
}

impl DepositReader {
    pub fn new(client: Client) -> Self {
        Self { client, downloaded: VecDeque::new() }
    }

    /// Returns the deposits of the epoch with the verified `credits`, in execution order.
    pub async fn list_deposits(
        &mut self,
        credits: &EpochTransfers,
    ) -> Result<Vec<Deposit>, ApiError> {
        let operations = self.read_operations(&credits.certificate.header).await?;
        let local_deposits = operations.iter().filter_map(find_local_deposit).map(Deposit::Local);
        Ok(credits.transfers.iter().copied().map(Deposit::Credit).chain(local_deposits).collect())
    }

    async fn read_operations(
        &mut self,
        header: &EpochHeader,
    ) -> Result<Vec<SignedOperation>, ApiError> {
        let is_committed = |operations: &[SignedOperation]| {
            LedgerBatch::new(operations, header.timestamp_ms).compute_ledger_hash()
                == header.ledger_hash
        };
        if is_committed(&[]) {
            return Ok(Vec::new());
        }
        while self.downloaded.pop_front_if(|epoch| epoch.certificate.header != *header).is_some() {}
        if self.downloaded.is_empty() {
            let epochs = self.client.read_epochs(header.chain, header.height, MAX_PAGE_EPOCHS);
            self.downloaded = epochs.await?.into();
        }
        let operations =
            self.downloaded.pop_front().expect("a page has an epoch").record.operations;
        let check = check_match(is_committed(&operations), "the list of the epoch's operations");
        check.map(|()| operations).map_err(|failure| failure.error)
    }
}
