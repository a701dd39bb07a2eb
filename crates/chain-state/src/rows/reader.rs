//! [`RowReader`]: reads some items of an epoch without the others, from rows that the decoder has accepted.

use std::borrow::Cow;
use std::ops::Range;

use buttonwood_protocol::{Action, Exit, Output, PaymentFlags, SignedOperation, Terms, Withdrawal};
use buttonwood_storage::StorageError;

use super::extension::{DecodedFields, Extension, decode_extension};
use super::schema::{
    Escape, EscapedAction, ExitRow, ItemRows, ItemTables, OperationRow, compute_senders,
};
use super::table::{Row, Table};

/// Scattered rows are read as one range if that has at most this many rows for each of them.
const MAX_SPREAD: usize = 4;

/// Supplies an item section.
pub trait ByteSource {
    fn read_range(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>, StorageError>;
}

impl ByteSource for [u8] {
    fn read_range(&self, range: Range<usize>) -> Result<Cow<'_, [u8]>, StorageError> {
        Ok(Cow::Borrowed(&self[range]))
    }
}

pub struct RowReader<'a, S: ?Sized> {
    pub tables: &'a ItemTables,
    pub source: &'a S,
}

/// Tries every read even after a failure, so that one download from the object store serves all.
fn collect_reads<T>(
    reads: impl Iterator<Item = Result<T, StorageError>>,
) -> Result<Vec<T>, StorageError> {
    Vec::from_iter(reads).into_iter().collect()
}

impl<S: ByteSource + ?Sized> RowReader<'_, S> {
    fn read_rows<R: Row<N>, const N: usize>(
        &self,
        table: &Table<R, N>,
        indexes: impl ExactSizeIterator<Item = u32> + Clone,
    ) -> Result<Vec<R>, StorageError> {
        let Some((first, last)) = indexes.clone().min().zip(indexes.clone().max()) else {
            return Ok(Vec::new());
        };
        if (last - first) as usize >= MAX_SPREAD * indexes.len() {
            return collect_reads(indexes.map(|index| {
                Ok(table.decode_row(&self.source.read_range(table.locate_rows(index..index + 1))?))
            }));
        }
        let bytes = self.source.read_range(table.locate_rows(first..last + 1))?;
        let decode_row = |index| table.decode_row(&bytes[table.locate_rows(first..index).len()..]);
        Ok(indexes.map(decode_row).collect())
    }

    /// Returns the fields that each of `rows` has beside it.
    fn read_extensions<T: Terms>(
        &self,
        rows: impl Iterator<Item = (PaymentFlags, Extension)> + Clone,
    ) -> Result<Vec<DecodedFields<T>>, StorageError> {
        let read_bytes = |range| self.source.read_range(self.tables.extensions.locate_rows(range));
        let present = rows.clone().map(|(_, it)| it.get_range()).filter(|range| !range.is_empty());
        let start = present.clone().map(|range| range.start).min().unwrap_or(0);
        let span = start..present.clone().map(|range| range.end).max().unwrap_or(0);
        let is_dense = span.len() < MAX_SPREAD * present.map(|range| range.len()).sum::<usize>();
        let span_bytes = is_dense.then(|| read_bytes(span)).transpose()?;
        collect_reads(rows.map(|(flags, extension)| {
            let range = extension.get_range();
            let fields = match &span_bytes {
                _ if flags.is_plain() => return Ok((T::default(), None)),
                _ if range.is_empty() => decode_extension(flags, &[]),
                Some(bytes) => {
                    decode_extension(flags, &bytes[(range.start - start) as usize..][..range.len()])
                }
                None => decode_extension(flags, &read_bytes(range)?),
            };
            Ok(fields.expect("the decoder accepted the extension"))
        }))
    }

    fn read_outputs(
        &self,
        exits: &[ExitRow],
    ) -> Result<impl Iterator<Item = Output>, StorageError> {
        let fields = self.read_extensions(exits.iter().map(|exit| (exit.flags, exit.extension)))?;
        Ok(exits.iter().zip(fields).map(|(exit, fields)| exit.to_output(fields)))
    }

    pub fn read_withdrawals(&self, indexes: Range<u32>) -> Result<Vec<Withdrawal>, StorageError> {
        let exits = self.read_rows(&self.tables.exits, indexes.clone())?;
        let owners =
            indexes.zip(&exits).map(|(index, it)| index.wrapping_sub(it.operation_distance));
        let outputs = self.read_outputs(&exits);
        let operations = self.read_rows(&self.tables.operations, owners)?;
        let senders = compute_senders(operations.iter().cloned());
        let parts = outputs?.zip(senders).zip(&operations);
        Ok(Vec::from_iter(parts.map(|((output, sender), operation)| {
            output.to_withdrawal(sender, operation.transfer_id, self.tables.timestamp_ms)
        })))
    }

    pub fn read_credits(&self, indexes: Range<u32>) -> Result<Vec<Exit>, StorageError> {
        let ItemTables { credits, sources, chain, .. } = self.tables;
        let credits = self.read_rows(credits, indexes.clone());
        let sources = self.read_rows(sources, 0..sources.get_row_count())?;
        let credits = credits?;
        let fields = self.read_extensions(credits.iter().map(|it| (it.flags, it.extension)))?;
        Ok(Vec::from_iter(indexes.zip(credits).zip(fields).map(|((index, credit), fields)| {
            let source = &sources[sources.partition_point(|source| source.credit_end <= index)];
            credit.to_claimed_exit(source.first_position, fields).to_exit(source.chain, *chain)
        })))
    }

    /// `indexes` are in execution order. A withdrawal with one output is given in escaped form too.
    fn read_actions(
        &self,
        indexes: Range<u32>,
    ) -> Result<Vec<(OperationRow, Escape)>, StorageError> {
        let order = self.read_rows(&self.tables.order, indexes)?;
        let rows = self.read_rows(&self.tables.operations, order.iter().map(|row| row.0))?;
        collect_reads(order.iter().zip(rows).map(|(index, row)| {
            let escape = if row.escape.is_empty() {
                Escape {
                    authorization: None,
                    action: EscapedAction::Outputs(vec![index.0 + row.exit_distance]),
                    guard: None,
                }
            } else {
                let range = self.tables.escapes.locate_rows(row.escape.clone());
                Escape::unpack_from(&self.source.read_range(range)?, &row)
                    .expect("the decoder accepted the escape")
            };
            Ok((row, escape))
        }))
    }

    /// Returns the index among the exits of each output of the operation at `index`.
    pub fn read_exit_indexes(&self, index: u32) -> Result<Vec<u32>, StorageError> {
        Ok(match self.read_actions(index..index + 1)?.remove(0).1.action {
            EscapedAction::Outputs(exit_rows) => exit_rows,
            EscapedAction::Verbatim(_) => Vec::new(),
        })
    }

    pub fn read_operations(
        &self,
        indexes: Range<u32>,
    ) -> Result<Vec<SignedOperation>, StorageError> {
        let (actions, mut exit_rows) = (self.read_actions(indexes)?, Vec::new());
        for (_, Escape { action, .. }) in &actions {
            if let EscapedAction::Outputs(rows) = action {
                exit_rows.extend_from_slice(rows);
            }
        }
        let exits = self.read_rows(&self.tables.exits, exit_rows.into_iter())?;
        let mut outputs = self.read_outputs(&exits)?;
        Ok(Vec::from_iter(actions.into_iter().map(
            |(row, Escape { authorization, action, guard })| {
                let action = match action {
                    EscapedAction::Outputs(rows) => {
                        Action::Withdraw { outputs: outputs.by_ref().take(rows.len()).collect() }
                    }
                    EscapedAction::Verbatim(action) => action,
                };
                row.to_operation(self.tables.chain, action, (authorization, guard))
            },
        )))
    }
}

impl ItemRows<'_> {
    /// The decoder must have accepted the rows.
    pub fn list_operations(&self) -> Vec<SignedOperation> {
        let reader = RowReader { tables: &self.tables, source: self.section };
        let operations = reader.read_operations(0..self.tables.order.get_row_count());
        operations.expect("a read from memory cannot fail")
    }
}
