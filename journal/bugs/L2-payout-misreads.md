# A payout paid other amounts than its file said

Independent testers, models, found three files that a payout misread with exit code 0.

| File | Result | Cause | Fix |
|---|---|---|---|
| An unclosed quote in a column before the recipient | One recipient got another's 9,000, and a row was dropped | The reader looked for an address only after a cell's first line break | A cell with a line break may hold an address only as its whole text |
| A `source` column, run once with each `--chain` | Every row was paid twice | Nothing compared it with `--chain` | `input/src/payer.rs` compares the columns that name a source chain or a sender with the payer |
| `80,1042` with `--decimal-separator comma` | 80 was paid | The exemption for reference numbers came before the declared separator was considered | A declared comma has no such exemption |

The `csv` crate also accepts text after a closing quote, and a quote that the file's end closes. That could shift the cells of
one row, or hide a token column, with no address in the joined cell. So a cell that holds a delimiter or a line break must
now be properly quoted in the file's text. Allocation files have the same reader.

Refusing all text after a closing quote was rejected: `"Joe" Smith` has one reading.

Without a declared comma, `80,1042` in a file whose rows all match the header is still 80 and a reference number.

**Cost.** Some files that were read correctly are now refused: a note of several lines that holds an address, and a `source`
column with other text than the paying chain or wallet.

**Why the other checks missed it.** The simulation, the model check and the benchmark start from signed operations, and read no
file. Every payment was valid on the chain.

**Tests**, in `crates/input/src/tests.rs`: `an_unclosed_quote_never_shifts_cells_or_joins_rows`,
`a_row_of_another_source_or_sender_is_refused` and `a_declared_decimal_comma_makes_any_unquoted_fraction_ambiguous`.

## After a retest

Another independent tester, a model, found headers that the first fix missed, such as `Chain (source)` and `source_id`: it needed an exact prefix and suffix.
The words now count anywhere in a name. A header in another language is still an ordinary column.

A third tester, a model, found that this refused customer numbers under `Sender ID`, while `Debit chain` and `Source ledger` were still ignored.
Under an ambiguous header, only the number of a registered chain now counts. Any header that names a chain, network or ledger is compared, unless it names the destination or a fee.
A customer number that equals another registered chain is still refused, because it has both readings.

**Tests.** `a_customer_number_that_is_no_registered_chain_is_ignored` and `an_unknown_chain_column_is_compared_with_the_source`. The later rule for unknown columns replaced that with `an_unknown_column_is_refused_whatever_its_name_and_cells`.
