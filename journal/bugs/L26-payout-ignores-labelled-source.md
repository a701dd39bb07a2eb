# L26: a payout ignored a labelled source

**Found by** an independent tester, a model (`payouts/payout_ignores_labelled_source.py`). A file for two paying chains paid each row twice if a chain was written
as `1 (retail)`, or stood under a header such as `Charge to`.

**Cause.** The check of [L21](L21-payout-ignores-columns.md) let a header select a weaker comparison: the word `to` made a column the destination's. And it read a label only under a header that names a chain.

**Fix.** A second check depends on neither. A file can be paid twice only if it has rows for two payers, so a column is refused if the numbers in one cell include `--chain`, and another
cell has other registered chains. Any text may surround a number. That refuses such a file for each of its chains. Only a header that consists wholly of listed words is exempt.
`to` also names the destination only in such a header.

| Option | Why not |
|---|---|
| Refuse every unknown column | Release 0.2.0 documents that they are copied, and its example has one |
| Search all chains for another payer of the same rows | It would also cover payers that are named in words. But a new payout would need every chain to answer, which a closed one never does, and two wallets could no longer pay equal files. |
| Remember the payer in the results file | Two payers use two machines or names |

**Cost.** Some columns have both readings, and are refused: `Dependents` with 0 and 1, or `Rent 1` and `Rent 2` for a payout from chain 1. The error says to start the header with `note`.

**Not covered.** A payer that is named only in words, since chains and wallets have no names. A payer under an exempt header, such as `Department`. One labelled chain under an
unknown header: that file is paid once, by the payer that the command names.

`variants` wrote 68 forms of a payout file, 59 of an allocation file and 61 of a file for two payers. None was misread, and the last were all refused.

**Tests.** `a_file_for_two_paying_chains_is_refused_for_both_under_any_header_and_label` and `a_file_for_one_other_paying_chain_is_refused`. Both failed without the fix. The later rule for unknown columns replaced that with `an_unknown_column_is_refused_whatever_its_name_and_cells`.

## After a retest

Another independent tester, a model, hid the chain beside the sender's address, and in `1-4711` (`payouts/payout_ignores_chain_beside_address.py`). The check skipped cells with an address, and took joined
numbers for a date. It now removes addresses first, and splits at `-`, `/` and `:` unless the groups form a date or time. Both tests have those forms, and failed with them before.
A chain inside a date, a time or a decimal number is still not recognized.

A third tester's `payouts/payout_reads_account_as_year.py` had the accounts `0-2001` and `1-2001`, which read as dates, so both chains paid every row. That tester also saw `01/15` under `Pay period` refused.

## The closed rule

**Fixed.** Each version of the heuristics either missed a payer or refused a good file, and `Retail` under `Paid from` has the same form as `Sales` under `Department`. No rule on names or cells can tell them apart, so the user now does.
A column is read, verified (`source`, `sender`), a memo from a list of seven names, part of a results file, empty, or declared with `--ignore-column`. Any other refuses the file, with an error that names it. All word lists, currency codes and date rules are deleted, including 0.2.0's for `--token` and `--destination`.

The first fix rejected this option because 0.2.0 documents that other columns are copied. But its compatibility page also says that a release may refuse input that could give a wrong answer, and its example's `invoice` is a memo.
Accepting a column whose cells are all equal was rejected: `EUR` in every row still contradicts `--token USD`.

**Cost.** A file with other columns needs one option for each, also to resume a payout of 0.2.0. Transfer ids do not depend on those columns. Three scripts that expect such files to be paid now pass the option.

**Not covered.** A user who declares the payer's column ignorable, or writes the payer in a memo or a title row. Allocation files are unchanged: they have no payer and no default.

**Tests.** `an_unknown_column_is_refused_whatever_its_name_and_cells` has the inputs of both former expected failures. `a_file_with_an_unknown_column_is_paid_only_if_that_column_is_ignored` runs the command. The tests of the deleted heuristics are gone.

`variants` wrote 60 forms of a payout file and 59 of an allocation file. None was misread: 47 and 29 gave the same result, and the others were refused with their cause. A file for two payers was refused in every form that kept its payers.

A tester, a model, found two more refusals by the heuristics, which the closed rule ends: a payout's own results file (`payouts/payout_refuses_own_results.py`), and a sorted file with an unnamed index column (`payouts/sorted_payout_cannot_resume.py`).
The second now needs `--ignore-column ""`, sorted or not. A results file that lacks some of its six columns needs the option for the others.
