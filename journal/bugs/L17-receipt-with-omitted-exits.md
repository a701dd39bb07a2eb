# A receipt with omitted exits made a payout pay rows again

An independent tester, a model, had a proxy drop one exit from a receipt. The rerun of a finished payout then paid that row again.

**Cause.** A withdrawal's receipt verifies with any subset of its exits. The payout took their number for the size of a part, and paid the rest under the next part's id.

**Fix.** A part that ends before its batch counts only if `ProveOperations` proves its content hash. That applies to the receipt of a submission too.
`transfer` also ignores a status whose exits differ from its own receipt's.

**Cost.** One more call for each such part, so only under a quota below 100 exits.

A status or receipt that is fetched by id alone can still omit exits, because its caller does not give the outputs.

**Why the other checks missed it.** The simulation and the benchmark run no payout and have no lying gateway.

**Test.** "a receipt that omits an exit does not make a payout's row unpaid", in `sdk/typescript/test/command-line.test.ts`.
