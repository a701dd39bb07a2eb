//! The results of a large `SubmitOperations`, with one multiproof for the withdrawals of each epoch.
//!
//! A receipt's own path is about 450 bytes, and the paths of one call mostly overlap. The receiver
//! derives each path from the multiproof, so no caller sees this form.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use buttonwood_protocol::{Certificate, Exit, Hash, OperationReceipt, measure_encoding};

use crate::ApiError;
use crate::chain::MAX_CALL_OPERATIONS;
use crate::reply_limits::MAX_CERTIFICATE_BYTES;

type OperationResult = Result<OperationReceipt, ApiError>;

/// Each operation of the call is in exactly one of the lists.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SharedProofResults {
    pub groups: Vec<ExitGroup>,
    /// The index in the call of each of `other_results`.
    pub other_indexes: Vec<u16>,
    #[borsh(
        serialize_with = "crate::shared_certificates::write_results",
        deserialize_with = "crate::shared_certificates::read_results"
    )]
    pub other_results: Vec<OperationResult>,
}

/// Withdrawals of one epoch that have one output each.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ExitGroup {
    pub certificate: Arc<Certificate>,
    /// The index in the call of each of `exits`.
    pub operation_indexes: Vec<u16>,
    /// In order of position.
    pub exits: Vec<Exit>,
    pub proof: Vec<Hash>,
}

impl SharedProofResults {
    pub fn add_result(&mut self, operation_index: u16, result: OperationResult) {
        self.other_indexes.push(operation_index);
        self.other_results.push(result);
    }

    /// Returns the result of each operation, or `None` if a lying chain has sent a malformed list.
    /// The receipts are not verified.
    pub fn into_results(self) -> Option<Vec<OperationResult>> {
        let exit_count: usize = self.groups.iter().map(|group| group.exits.len()).sum();
        let result_count = exit_count + self.other_results.len();
        if result_count > MAX_CALL_OPERATIONS {
            return None;
        }
        let mut results = Vec::from_iter((0..result_count).map(|_| None));
        for (index, result) in self.other_indexes.into_iter().zip(self.other_results) {
            *results.get_mut(usize::from(index))? = Some(result);
        }
        for ExitGroup { certificate, operation_indexes, exits, proof } in self.groups {
            // A gateway may copy the certificate for each receipt.
            if measure_encoding(&certificate) > MAX_CERTIFICATE_BYTES {
                return None;
            }
            let receipts = OperationReceipt::split_multiproof(&certificate, exits, &proof)?;
            for (index, receipt) in operation_indexes.into_iter().zip(receipts) {
                *results.get_mut(usize::from(index))? = Some(Ok(receipt));
            }
        }
        // A repeated index leaves another one empty.
        results.into_iter().collect()
    }
}
