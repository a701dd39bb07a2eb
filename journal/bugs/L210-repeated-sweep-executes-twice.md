# L210: a repeated sweep executed twice

**Found by** an independent tester, a model, with `api/repeated_sweep_executes_twice.py`. No release had sweeps.

**Symptom.** After a flush of the id index, a sweep's status was `UNKNOWN`, and the same bytes debited the wallet again. The chain's audit then failed for good.

**Cause.** The id index gives candidates, which the stored operation confirms. For an epoch in memory, `get_withdrawal_key` took the key from the operation's first exit.
A sweep's exits name the swept wallets, so its own candidate looked like another sender's.

**Fix.** That shortcut leaves sweeps out, and their key is read from the signed operation. The other readers of an exit's sender want the payer, except the clients' check of a status (A225).

**Test.** That script, in CI. It failed before, and passes with and without `--control`.
