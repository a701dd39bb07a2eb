# L218: `retire-chain` gave up the refund of an exit to a closed chain

**Found by** an independent tester, a model, in the fix of L215. The script is `system-tests/recovery/retirement_before_closed_destination.py`.

**Symptom.** A chain with an unclaimed plain exit to a closed chain was retired without `--strand-balances`. Once the destination was retired too, nobody could claim or refund that exit.

**Cause.** For a destination that was not retired, the guard tested only returnable exits.

**Fix.** It refuses for every unclaimed exit to a closed destination.

**Cost.** Such a destination must be retired first, or resumed.

**Tests.** That script, and the second test of `chain_operator/retirement_guards.rs`.
