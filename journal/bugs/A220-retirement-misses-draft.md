# A220: `retire-chain` left an admitted withdrawal unrefunded

**Found by** two independent testers, both models. The script is `system-tests/api/refund_misses_admitted_withdrawal.py`.

**Symptom.** At the fixed cadence, the operator closed and retired a chain within one slot of a source. The command exited with 0 and no refund, and the source then certified a withdrawal to that chain.

**Cause.** `FindLastExits` read the committed state, and the withdrawal was still in the source's draft.

**Fix.** For an open range to a closed chain, the source fetches the registry, and waits for an epoch whose version has the closing. No later epoch has such a withdrawal.

**Cost.** A refund can wait for one epoch of each source, up to 10 s. A source that was paused before the closing may give exit code 8.

**Tests.** That script, and `the_last_exits_to_a_closed_chain_include_a_withdrawal_that_was_in_the_draft` in the simulation.
