//! Writes an epoch's operations and claims as rows.

use std::mem::take;
use std::ops::Range;

use buttonwood_protocol::{
    Action, ChainId, CheckpointClaims, ClaimMode, EpochExtension, Output, PaymentFlags,
    RegistryVersion, SignedOperation, Witness,
};

use super::extension::{Extension, append_extensions};
use super::schema::{
    CreditRow, Escape, EscapedAction, ExitRow, ItemsHeader, OperationRow, OrderRow, SignerFields,
    SourceRow,
};
use super::table::{TableEncoder, append_header, pack_value};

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
            let signed @ SignedOperation { signer, operation, signature } =
                &operations[index as usize];
            let action = match &operation.action {
                Action::Withdraw { outputs }
                    if outputs.len() == 1 && !signed.has_extended_authorization() =>
                {
                    return (exit_rows[0] - row, 0..0);
                }
                Action::Withdraw { outputs } => {
                    EscapedAction::Outputs(exit_rows[..outputs.len()].to_vec())
                }
                action => EscapedAction::Verbatim(action.clone()),
            };
            let start = escapes.len() as u32;
            let authorization = (!signer.is_ed25519()).then(|| (signer.clone(), signature.clone()));
            Escape { authorization, action, guard: operation.guard.as_deref().copied() }
                .pack_into(&mut escapes);
            (0, start..escapes.len() as u32)
        });
        (references.collect(), escapes)
    }

    /// Returns the table of escapes, and the exits' part of the table of extensions.
    fn add_tables(
        &self,
        operations: &[SignedOperation],
        tables: &mut TableEncoder,
    ) -> (Vec<u8>, Vec<u8>) {
        let (references, escapes) = self.encode_actions(operations);
        tables.add_table(self.operation_indexes.iter().zip(&references).map(
            |(index, (exit_distance, escape))| {
                let signed @ SignedOperation { operation, .. } = &operations[*index as usize];
                OperationRow {
                    valid_until_ms: operation.valid_until_ms,
                    exit_distance: *exit_distance,
                    escape: escape.clone(),
                    signer: SignerFields::new(signed),
                    transfer_id: operation.transfer_id,
                }
            },
        ));
        tables.add_table(self.operation_rows.iter().copied().map(OrderRow));
        let mut extension_end = 0;
        tables.add_table((0..).zip(&self.exits).map(move |(row, &(output, index))| ExitRow {
            operation_distance: row - self.operation_rows[index as usize],
            destination: output.destination,
            token: output.token,
            amount: output.amount,
            flags: PaymentFlags::new(output.claim_mode, output.get_optional_fields()),
            extension: Extension::allocate_range(output.get_optional_fields(), &mut extension_end),
            recipient: output.recipient,
        }));
        let mut extensions = Vec::new();
        append_extensions(
            self.exits.iter().map(|exit| exit.0.get_optional_fields()),
            &mut extensions,
        );
        (escapes, extensions)
    }
}

fn add_claim_tables(
    mut claims: Vec<CheckpointClaims>,
    tables: &mut TableEncoder,
    extensions: &mut Vec<u8>,
) {
    let mut credit_end = 0;
    let sources = claims.iter_mut().flat_map(|claims| &mut claims.sources).map(|claims| {
        credit_end += claims.exits.len() as u32;
        let (chain, first_position) = (claims.source.chain, claims.source.first_position);
        (SourceRow { credit_end, chain, first_position }, take(&mut claims.exits))
    });
    let sources = Vec::from_iter(sources);
    let credits =
        sources.iter().flat_map(|(source, exits)| exits.iter().map(move |exit| (source, exit)));
    let mut extension_end = extensions.len() as u32;
    tables.add_table(credits.clone().map(move |(source, exit)| {
        let extension =
            Extension::allocate_range(exit.payment.get_optional_fields(), &mut extension_end);
        CreditRow::new(exit, source.first_position, extension)
    }));
    append_extensions(credits.map(|(_, exit)| exit.payment.get_optional_fields()), extensions);
    tables.add_table(sources.iter().map(|(source, _)| *source));
    let mut proofs = Vec::new();
    if !claims.is_empty() {
        pack_value(&claims, &mut proofs);
    }
    tables.add_bytes(&proofs);
}

/// Appends the item section of an epoch. `assignment` is that of `operations`.
pub fn append_items(
    (chain, timestamp_ms, registry_version, extension): (
        ChainId,
        u64,
        RegistryVersion,
        EpochExtension,
    ),
    operations: &[SignedOperation],
    claims: Vec<CheckpointClaims>,
    assignment: &RowAssignment,
    bytes: &mut Vec<u8>,
) {
    let mut tables = TableEncoder::new(bytes);
    let (escapes, mut extensions) = assignment.add_tables(operations, &mut tables);
    add_claim_tables(claims, &mut tables, &mut extensions);
    tables.add_bytes(&escapes);
    tables.add_bytes(&extensions);
    let tables = tables.into_shapes();
    append_header(&ItemsHeader { chain, timestamp_ms, registry_version, extension, tables }, bytes);
}

/// Returns the item section of an epoch whose entry had no rows.
pub fn encode_items(witness: &Witness, operations: &[SignedOperation]) -> Vec<u8> {
    let (input, mut bytes) = (&witness.input, Vec::new());
    let header = (
        witness.previous.header.chain,
        input.timestamp_ms,
        input.registry_version,
        input.extension.clone(),
    );
    let assignment = RowAssignment::new(operations);
    append_items(header, operations, input.claims.clone(), &assignment, &mut bytes);
    bytes
}
