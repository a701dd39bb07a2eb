# S206: a formula after a semicolon in a payout's results

**Found by** a tester, which was a model.

**How it showed.** A spreadsheet that splits at semicolons ran a part of a reference.

**Cause.** Only statements escaped the parts of a cell.

**Fix.** Both use `escape_inner_formulas`, which also covers commas in a file with another delimiter. The reader removes those apostrophes from a results file, so results can be paid again as they are.

**A regression of the first fix (L219),** which a new tester, a model, found: the reader removed them from every file. A payout of a53b9efc with the reference `'A-7','-5%'` then had another digest, and a new name paid it again.
Now only a file with the result columns is unescaped, by the exact inverse. Only a results file that an earlier release wrote, with such a reference, still reads differently: the changelog says to keep the original.
`payouts/payout_with_marked_reference_after_upgrade.py` and `only_a_results_file_loses_the_apostrophes_before_inner_formulas` show it.

**Test.** `no_part_of_an_escaped_cell_is_a_formula_and_escaping_is_reversible`, `payouts/payout_results_semicolon_formula.py`.
