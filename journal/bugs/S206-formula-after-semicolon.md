# S206: a formula after a semicolon in a payout's results

**Found by** a tester, which was a model.

**How it showed.** A spreadsheet that splits at semicolons ran a part of a reference.

**Cause.** Only statements escaped the parts of a cell.

**Fix.** Both use `escape_inner_formulas`, which also covers commas in a file with another delimiter. The reader removes those apostrophes from references and invoices, so results can be paid again as they are.

**Cost.** A reference or invoice that really has an apostrophe between a delimiter and a formula loses it, as it loses a leading one.

**Test.** `no_part_of_an_escaped_cell_is_a_formula_and_escaping_is_reversible`, `payouts/payout_results_semicolon_formula.py`.
