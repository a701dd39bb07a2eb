//! [`OperationSummary`]: what the indexes need of an epoch's operations, whichever form its entry has.

use buttonwood_messages::listing::EntryKind;
use buttonwood_protocol::{
    Action, Address, OperationHashes, RecordKey, Reference, SignedOperation, WalletRecord,
};

use crate::tables::OperationKey;

/// An operation that pays a wallet of its own chain.
pub struct LocalPayment {
    pub operation_index: u32,
    pub kind: EntryKind,
    pub recipient: Address,
    pub reference: Option<Reference>,
}

pub struct OperationSummary {
    /// In execution order.
    pub keys: Vec<OperationKey>,
    pub local_payments: Vec<LocalPayment>,
    /// In execution order.
    pub records: Vec<((Address, RecordKey), WalletRecord)>,
    /// Of the last operation that sets the token authority.
    pub new_authority: Option<Address>,
    /// Operation `i` has the outputs from `output_offsets[i]` up to `output_offsets[i + 1]`.
    pub output_offsets: Vec<usize>,
}

impl OperationSummary {
    pub fn with_capacity(operation_count: usize) -> Self {
        let mut output_offsets = Vec::with_capacity(operation_count + 1);
        output_offsets.push(0);
        Self {
            keys: Vec::with_capacity(operation_count),
            local_payments: Vec::new(),
            records: Vec::new(),
            new_authority: None,
            output_offsets,
        }
    }

    pub fn from_operations(operations: &[SignedOperation], hashes: &[OperationHashes]) -> Self {
        let mut summary = Self::with_capacity(operations.len());
        for (SignedOperation { operation, .. }, hashes) in operations.iter().zip(hashes) {
            summary.add_operation((hashes.sender, operation.transfer_id), &operation.action);
        }
        summary
    }

    pub fn add_withdrawal(&mut self, key: OperationKey, output_count: usize) {
        self.output_offsets.push(self.output_offsets[self.keys.len()] + output_count);
        self.keys.push(key);
    }

    pub fn add_operation(&mut self, key: OperationKey, action: &Action) {
        let (kind, recipient) = match *action {
            Action::Withdraw { ref outputs } => return self.add_withdrawal(key, outputs.len()),
            Action::Transfer { recipient, .. }
            | Action::TransferWithReference { recipient, .. } => (EntryKind::Local, recipient),
            Action::Issue { recipient, .. } => (EntryKind::Mint, recipient),
            Action::SetRecords { ref changes, .. } => {
                self.records.extend(changes.iter().map(|it| ((key.0, it.key), it.record.clone())));
                return self.add_withdrawal(key, 0);
            }
            Action::SetWallet { .. } | Action::RequireOpenWallets { .. } => {
                self.records.extend(action.list_wallet_rules());
                return self.add_withdrawal(key, 0);
            }
            Action::SetTokenAuthority { authority } => {
                self.new_authority = Some(authority);
                return self.add_withdrawal(key, 0);
            }
        };
        let (operation_index, reference) =
            (self.keys.len() as u32, action.get_local_reference().copied());
        self.local_payments.push(LocalPayment { operation_index, kind, recipient, reference });
        self.add_withdrawal(key, 0);
    }
}
