# A38: a chain debits a withdrawal to a closed chain

**Found by** an independent tester, a model, with `api/closed_chain_debited.py`.

At the fixed cadence, a chain that `close-chain` did not reach learned of the change only with its next certificate, and debited withdrawals until then.

**Fix.** Each confirmation of the time has the aggregator's registry version. A sequencer admits a withdrawal only if its registry was current within the last 5 s,
and otherwise fetches it. `close-chain` waits those 5 s if it has missed a replica of another chain.

The first draft fetched the registry as soon as it saw a later version. That delayed withdrawals by up to 250 ms after every change, and failed
`every_transfer_settles_within_250_ms_while_three_checkers_join` with 315 ms. The previous confirmation now stays valid meanwhile.

**Cost.** While the aggregator is down, withdrawals stop 5 s after the last confirmation's request, not its reply.

**Test.** `a_chain_that_misses_the_push_of_a_closure_refuses_withdrawals_after_its_lease`.
