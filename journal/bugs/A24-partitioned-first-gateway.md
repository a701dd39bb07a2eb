# A partitioned first gateway gave wrong answers

An independent tester, a model, cut the first gateway off and listed a token. `policy set` dropped that token, the repeat of a settled transfer
exited 2, and `find-wallet` never asked the healthy gateway.

**Cause.** Commands used the registry from `connect`, even if that answer had no checkpoint. An incomplete page was requested again from the same server.

**Fix.** Commands that sign, that list or name tokens, or that meet an unknown chain first get an answer with a checkpoint, from any server. TypeScript's
`refreshRegistry` does too. An incomplete page moves to the next server. A listing whose later page fails prints the earlier ones.

**Cost.** Those commands exit 4 while the aggregator is down, a payout's dry run and `token list` included. Blocking a known source still works.

**Tests.** Three in `sdk/typescript/test/command-line.test.ts`.

## After a retest

Another independent tester, a model, saw a search discard all results when its gateway could not confirm the registry, and so failed the last page.
Printing the earlier pages fixes that too.

A third tester, a model, listed commands that 0.2.0 answered without the aggregator. The rerun of a payout whose rows have all settled does so again:
it rests on receipts, and on listings, which never change. `token list` keeps the cost, as do `policy show` and `policy set --refuse` for a chain that accepts
the listed tokens. Their answer is the whole list, and a stale registry would omit tokens.

**Test.** "only a finished payout is answered without a confirmed registry".
