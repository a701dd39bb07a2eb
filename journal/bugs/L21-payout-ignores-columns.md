# L21: a payout ignored columns that name a payer or a destination

**Found by** an independent tester, a model. A file of 30 units with a `Debit account` column paid 60 when it was run with each of its two keys.
A row with 2 under `Recipient ledger` was paid on the chain of `--destination`.

**Cause.** A column was compared only if its header had a known word. Testers found gaps in those lists three times.

**Fix.** Every unread column is compared by its contents. An address must be the sender, a registered chain the source, and a listed token the row's token.
Header words remain, but only relax that: they select the recipient's side, or exempt a note. A missing word now refuses a good file instead of paying a bad one.

**What does not work.** Contents alone. With 300 chains, every count of hours is a chain, so ordinary columns need a list. And a column that equals the destination
may be the source of a local payment, so accepting "the source or the destination" would pay such rows twice.

**Cost.** Small numbers under an unknown header are refused, unless most of the column's numbers are not chains. The error says to start the header with `note`.

**Not covered.** A payer or chain that is named only in words, such as `Treasury B`, and a second amount column: nothing can be compared with them.

68 re-saved forms of a payout file (encodings, separators, number formats, title and total rows) gave no misread, nor did those of an allocation file.

**Tests.** `a_contradicting_cell_is_refused_under_any_header`, `a_cell_under_an_unknown_header_must_agree_with_each_reading` and `ordinary_extra_columns_are_ignored`. The later rule for unknown columns replaced that with `an_unknown_column_is_refused_whatever_its_name_and_cells`.
