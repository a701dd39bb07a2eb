//! Checks all of an epoch's rows, and derives from them the input of the state transition.
//!
//! It accepts only rows whose exits are exactly their operations' outputs, in the protocol's order. So
//! the header that they give is the one that an audit of the exported operations computes.

use std::collections::VecDeque;

use buttonwood_protocol::{
    Action, Address, CheckpointClaims, Hash, LedgerBatch, SignedOperation, Withdrawal,
    hash_single_withdrawals,
};

use super::extension::ExtensionDecoder;
use super::schema::{
    Escape, EscapedAction, ItemRows, ItemTables, OperationRow, SignerFields, compute_senders,
};
use super::table::unpack_value;
use super::{RowError, require};
use crate::operation_summary::OperationSummary;

const UNUSED: u32 = u32::MAX;

pub struct DecodedItems {
    pub claims: Vec<CheckpointClaims>,
    pub batch: LedgerBatch,
    pub summary: OperationSummary,
    /// By operation row.
    pub senders: Vec<Address>,
}

/// What one pass over the operations in execution order collects.
struct OperationPass<'a> {
    rows: &'a ItemRows<'a>,
    withdrawals: &'a [Withdrawal],
    /// By exit row, the index of its operation row.
    owners: Vec<u32>,
    /// The exit row of each output so far.
    exit_indexes: Vec<u32>,
    /// By exit row, the index of its output in `exit_indexes`.
    output_indexes: Vec<u32>,
    /// The operation row and the exit row of each operation without an escape.
    single_withdrawals: Vec<(u32, u32)>,
    /// The index and the content hash of each other operation.
    escaped_hashes: Vec<(usize, Hash)>,
}

impl OperationPass<'_> {
    fn add_output(&mut self, operation_row: u32, exit_row: u32) -> Result<(), RowError> {
        let is_own = self.owners.get(exit_row as usize) == Some(&operation_row);
        require(is_own, "an operation names an exit row that is not its own")?;
        let output_index = &mut self.output_indexes[exit_row as usize];
        require(*output_index == UNUSED, "two outputs share an exit row")?;
        *output_index = self.exit_indexes.len() as u32;
        self.exit_indexes.push(exit_row);
        Ok(())
    }

    fn decode_escape(
        &mut self,
        index: u32,
        row: &OperationRow,
    ) -> Result<SignedOperation, RowError> {
        require(!row.escape.is_empty(), "an escaped key has no escape")?;
        let ItemRows { tables, section, .. } = self.rows;
        let escape =
            Escape::unpack_from(&section[tables.escapes.locate_rows(row.escape.clone())], row)?;
        let action = match escape.action {
            EscapedAction::Outputs(exit_rows) => {
                exit_rows.iter().try_for_each(|exit_row| self.add_output(index, *exit_row))?;
                let get_output =
                    |row: &u32| self.withdrawals[*row as usize].to_output(tables.timestamp_ms);
                Action::Withdraw { outputs: exit_rows.iter().map(get_output).collect() }
            }
            EscapedAction::Verbatim(Action::Withdraw { .. }) => {
                return Err(RowError::Malformed("a withdrawal is stored verbatim"));
            }
            EscapedAction::Verbatim(action) => action,
        };
        let signed = row.to_operation(tables.chain, action, (escape.authorization, escape.guard));
        require(SignerFields::new(&signed) == row.signer, "an escaped key does not match its row")?;
        Ok(signed)
    }

    fn check_exit_order(&self) -> Result<(), RowError> {
        require(self.exit_indexes.len() == self.withdrawals.len(), "an exit row is no output")?;
        let keys = self.withdrawals.iter().map(Withdrawal::get_sort_key).zip(&self.output_indexes);
        require(keys.is_sorted(), "the exit rows are not the stably sorted outputs")
    }

    /// Returns every operation's content hash, in execution order.
    fn hash_contents(&self) -> Vec<Hash> {
        let ItemRows { tables, section, .. } = self.rows;
        let singles = self.single_withdrawals.iter().map(|&(operation_row, exit_row)| {
            let row = tables.operations.get_row(section, operation_row);
            let output = self.withdrawals[exit_row as usize].to_output(tables.timestamp_ms);
            (row.signer.key, row.transfer_id, output)
        });
        let single_hashes = hash_single_withdrawals(tables.chain, singles);
        if self.escaped_hashes.is_empty() {
            return single_hashes;
        }
        let (mut hashes, mut single_hashes) = (Vec::new(), single_hashes.into_iter());
        for &(index, hash) in &self.escaped_hashes {
            hashes.extend(single_hashes.by_ref().take(index - hashes.len()));
            hashes.push(hash);
        }
        hashes.extend(single_hashes);
        hashes
    }
}

impl ItemRows<'_> {
    pub(super) fn decode_items(&self) -> Result<DecodedItems, RowError> {
        let Self { tables: ItemTables { operations, order, extensions, .. }, section, .. } = self;
        self.check_operation_rows()?;
        let senders = compute_senders(operations.iterate_rows(section));
        let extensions = &section[extensions.locate_rows(0..extensions.get_row_count())];
        let mut extensions = ExtensionDecoder::new(extensions);
        let (withdrawals, owners) = self.decode_withdrawals(&senders, &mut extensions)?;
        let mut pass = OperationPass {
            rows: self,
            withdrawals: &withdrawals,
            owners,
            exit_indexes: Vec::with_capacity(withdrawals.len()),
            output_indexes: vec![UNUSED; withdrawals.len()],
            single_withdrawals: Vec::with_capacity(senders.len()),
            escaped_hashes: Vec::new(),
        };
        let (mut summary, mut token_operations) =
            (OperationSummary::with_capacity(senders.len()), Vec::new());
        let mut guarded_signatures = VecDeque::new();
        for (index, order_row) in order.iterate_rows(section).enumerate() {
            let row = operations.get_row(section, order_row.0);
            let key = (senders[order_row.0 as usize], row.transfer_id);
            if row.escape.is_empty() && !row.has_escaped_key() {
                let exit_row = order_row.0.saturating_add(row.exit_distance);
                pass.add_output(order_row.0, exit_row)?;
                pass.single_withdrawals.push((order_row.0, exit_row));
                summary.add_withdrawal(key, 1);
                continue;
            }
            let signed = pass.decode_escape(order_row.0, &row)?;
            if signed.operation.guard.is_some() {
                guarded_signatures.push_back((order_row.0, signed.compute_committed_signature()));
            }
            pass.escaped_hashes.push((index, signed.compute_content_hash()));
            summary.add_operation(key, &signed.operation.action);
            if let Action::Issue { operation, .. } = signed.operation.action {
                token_operations.push(operation);
            }
        }
        pass.check_exit_order()?;
        let (content_hashes, exit_indexes) = (pass.hash_contents(), pass.exit_indexes);
        let authorizations = order.iterate_rows(section).map(|order_row| {
            let row = operations.get_row(section, order_row.0);
            let guarded = guarded_signatures.pop_front_if(|(index, _)| *index == order_row.0);
            (row.valid_until_ms, guarded.map_or(row.signer.signature, |(_, signature)| signature))
        });
        let batch = LedgerBatch::from_sorted_withdrawals(
            token_operations,
            (withdrawals, exit_indexes),
            content_hashes,
            authorizations,
        );
        let claims = self.decode_claims(&mut extensions)?;
        extensions.check_end()?;
        Ok(DecodedItems { claims, batch, summary, senders })
    }

    /// Requires that the order names each operation row once, and that the escapes fill their table.
    fn check_operation_rows(&self) -> Result<(), RowError> {
        let Self { tables: ItemTables { operations, order, escapes, .. }, section, .. } = self;
        let mut is_ordered = vec![false; operations.get_row_count() as usize];
        let is_permutation = order.get_row_count() == operations.get_row_count()
            && order.iterate_rows(section).all(|row| {
                is_ordered.get_mut(row.0 as usize).is_some_and(|it| !std::mem::replace(it, true))
            });
        require(is_permutation, "the order is no permutation of the operation rows")?;
        let mut ranges =
            operations.iterate_rows(section).map(|row| row.escape).filter(|it| !it.is_empty());
        let end = ranges.try_fold(0, |end, range| (range.start == end).then_some(range.end));
        require(end == Some(escapes.get_row_count()), "the escapes do not fill their table")
    }

    /// Also returns the operation row of each.
    fn decode_withdrawals(
        &self,
        senders: &[Address],
        extensions: &mut ExtensionDecoder,
    ) -> Result<(Vec<Withdrawal>, Vec<u32>), RowError> {
        let Self { tables: ItemTables { operations, exits, .. }, section, .. } = self;
        let count = exits.get_row_count() as usize;
        let (mut withdrawals, mut owners) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for (index, row) in (0u32..).zip(exits.iterate_rows(section)) {
            let output = row.to_output(extensions.decode_next(row.flags, row.extension)?);
            let owner = index.wrapping_sub(row.operation_distance);
            require(owner < operations.get_row_count(), "an exit row names no operation row")?;
            let transfer_id = operations.get_row(section, owner).transfer_id;
            withdrawals.push(output.to_withdrawal(
                senders[owner as usize],
                transfer_id,
                self.tables.timestamp_ms,
            ));
            owners.push(owner);
        }
        Ok((withdrawals, owners))
    }

    fn decode_claims(
        &self,
        extensions: &mut ExtensionDecoder,
    ) -> Result<Vec<CheckpointClaims>, RowError> {
        let Self { tables: ItemTables { credits, sources, proofs, .. }, section, .. } = self;
        let mut claims: Vec<CheckpointClaims> = match proofs.get_row_count() {
            0 => Vec::new(),
            length => unpack_value(&section[proofs.locate_rows(0..length)])?,
        };
        let (mut source_rows, mut credit_start) = (sources.iterate_rows(section), 0);
        for claims in claims.iter_mut().flat_map(|claims| &mut claims.sources) {
            let row = source_rows.next().filter(|row| {
                (row.chain, row.first_position)
                    == (claims.source.chain, claims.source.first_position)
                    && (credit_start..=credits.get_row_count()).contains(&row.credit_end)
                    && claims.exits.is_empty()
            });
            let row = row.ok_or(RowError::Malformed("a source row does not match its proof"))?;
            claims.exits.reserve_exact((row.credit_end - credit_start) as usize);
            for credit in
                (credit_start..row.credit_end).map(|index| credits.get_row(section, index))
            {
                let fields = extensions.decode_next(credit.flags, credit.extension)?;
                claims.exits.push(credit.to_claimed_exit(row.first_position, fields));
            }
            credit_start = row.credit_end;
        }
        let is_complete = source_rows.len() == 0 && credit_start == credits.get_row_count();
        require(is_complete, "a source row or a credit row has no proof").map(|()| claims)
    }
}
