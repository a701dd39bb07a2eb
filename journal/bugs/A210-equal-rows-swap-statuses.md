# A210: equal payments swapped their statuses

**Found by** a tester, which was a model.

**How it showed.** After a note was edited, other invoices were `settled` than before.

**Cause.** Equal payments were ordered by all their cells, including those that may change.

**Fix.** They are ordered by their normalized invoice first, which every run must repeat.

**Cost.** A payout that an earlier release left half paid can change its order once. Equal rows without an invoice still have only their other cells: the chain stores nothing that tells them apart. The script shows that with `--without-invoice`.

**Test.** `equal_payments_keep_their_invoices_whatever_their_labels_are`, `payouts/payout_swaps_outcomes_of_equal_rows.py`.
