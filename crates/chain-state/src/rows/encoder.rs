//! Writes an epoch's operations and claims as rows.

use std::mem::take;
use std::ops::Range;

use buttonwood_protocol::{
    Action, ChainId, CheckpointClaims, ClaimMode, Output, SignedOperation, WalletKey,
};

use super::schema::{
    CreditRow, EscapedAction, ExitRow, ItemsHeader, OperationRow, OrderRow, PaymentFlags, SourceRow,
};
use super::table::{TableEncoder, append_header, pack_value};
use crate::EpochEntry;

const UNASSIGNED: u32 = u32::MAX;

/// Where each operation and output is stored.
pub struct RowAssignment<'a> {
    /// By exit row, the output and the index of its operation.
    exits: Vec<(&'a Output, u32)>,
    /// The exit row of each output, in order of operation and then output.
    exit_rows: Vec<u32>,
    /// By operation, the index of its first output in `exit_rows`.
    first_outputs: Vec<u32>,
    /// By operation.
    pub operation_rows: Vec<u32>,
    /// By operation row.
    operation_indexes: Vec<u32>,
}

impl<'a> RowAssignment<'a> {
    pub fn new(operations: &'a [SignedOperation]) -> Self {
        let mut outputs = Vec::with_capacity(operations.len());
        let first_outputs = Vec::from_iter((0..).zip(operations).map(|(index, signed)| {
            let first_output = outputs.len() as u32;
            outputs.extend(signed.operation.get_outputs().iter().map(|output| (output, index)));
            first_output
        }));
        // The destination, the claim mode and the output's index.
        let mut sort_keys = Vec::from_iter((0..).zip(&outputs).map(|(index, (output, _))| {
            let is_manual = output.claim_mode == ClaimMode::Manual;
            u64::from(output.destination.0) << 32 | u64::from(is_manual) << 31 | index
        }));
        sort_keys.sort_unstable();
        let mut assignment = Self {
            exits: Vec::with_capacity(outputs.len()),
            exit_rows: vec![0; outputs.len()],
            first_outputs,
            operation_rows: vec![UNASSIGNED; operations.len()],
            operation_indexes: Vec::with_capacity(operations.len()),
        };
        for (exit_row, sort_key) in (0..).zip(sort_keys) {
            let output_index = (sort_key % (1 << 31)) as usize;
            assignment.exit_rows[output_index] = exit_row;
            assignment.exits.push(outputs[output_index]);
            assignment.assign_operation_row(outputs[output_index].1);
        }
        (0..operations.len() as u32).for_each(|index| assignment.assign_operation_row(index));
        assignment
    }

    fn assign_operation_row(&mut self, index: u32) {
        let row = &mut self.operation_rows[index as usize];
        if *row == UNASSIGNED {
            *row = self.operation_indexes.len() as u32;
            self.operation_indexes.push(index);
        }
    }

    /// Returns each operation row's `exit_distance` and `escape`, and the table of escapes.
    fn encode_actions(&self, operations: &[SignedOperation]) -> (Vec<(u32, Range<u32>)>, Vec<u8>) {
        let mut escapes = Vec::new();
        let references = (0..).zip(&self.operation_indexes).map(|(row, &index)| {
            let exit_rows = &self.exit_rows[self.first_outputs[index as usize] as usize..];
            let escaped = match &operations[index as usize].operation.action {
                Action::Withdraw { outputs } if outputs.len() == 1 => {
                    return (exit_rows[0] - row, 0..0);
                }
                Action::Withdraw { outputs } => {
                    EscapedAction::Outputs(exit_rows[..outputs.len()].to_vec())
                }
                action => EscapedAction::Verbatim(action.clone()),
            };
            let start = escapes.len() as u32;
            pack_value(&escaped, &mut escapes);
            (0, start..escapes.len() as u32)
        });
        (references.collect(), escapes)
    }

    fn add_tables(&self, operations: &[SignedOperation], tables: &mut TableEncoder) -> Vec<u8> {
        let (references, escapes) = self.encode_actions(operations);
        tables.add_table(self.operation_indexes.iter().zip(&references).map(
            |(index, (exit_distance, escape))| {
                let SignedOperation { signer, operation, signature } = &operations[*index as usize];
                let WalletKey::Ed25519(key) = *signer;
                OperationRow {
                    valid_until_ms: operation.valid_until_ms,
                    exit_distance: *exit_distance,
                    escape: escape.clone(),
                    key,
                    transfer_id: operation.transfer_id,
                    signature: *signature,
                }
            },
        ));
        tables.add_table(self.operation_rows.iter().copied().map(OrderRow));
        tables.add_table((0..).zip(&self.exits).map(|(row, &(output, index))| ExitRow {
            operation_distance: row - self.operation_rows[index as usize],
            destination: output.destination,
            token: output.token,
            amount: output.amount,
            flags: PaymentFlags::new(output.claim_mode),
            recipient: output.recipient,
        }));
        escapes
    }
}

fn add_claim_tables(mut claims: Vec<CheckpointClaims>, tables: &mut TableEncoder) {
    let mut credit_end = 0;
    let sources = claims.iter_mut().flat_map(|claims| &mut claims.sources).map(|claims| {
        credit_end += claims.exits.len() as u32;
        let (chain, first_position) = (claims.source.chain, claims.source.first_position);
        (SourceRow { credit_end, chain, first_position }, take(&mut claims.exits))
    });
    let sources = Vec::from_iter(sources);
    tables.add_table(sources.iter().flat_map(|(source, exits)| {
        exits.iter().map(|exit| CreditRow::new(exit, source.first_position))
    }));
    tables.add_table(sources.iter().map(|(source, _)| *source));
    let mut proofs = Vec::new();
    if !claims.is_empty() {
        pack_value(&claims, &mut proofs);
    }
    tables.add_table(proofs.iter().copied());
}

/// Appends the item section of `entry`, whose `claims` the caller has taken out of it.
pub fn append_items(
    chain: ChainId,
    entry: &EpochEntry,
    claims: Vec<CheckpointClaims>,
    assignment: &RowAssignment,
    bytes: &mut Vec<u8>,
) {
    let mut tables = TableEncoder::new(bytes);
    let escapes = assignment.add_tables(&entry.operations, &mut tables);
    add_claim_tables(claims, &mut tables);
    tables.add_table(escapes.iter().copied());
    let (&EpochEntry { timestamp_ms, registry_version, .. }, tables) =
        (entry, tables.into_shapes());
    append_header(&ItemsHeader { chain, timestamp_ms, registry_version, tables }, bytes);
}
