# L215: `retire-chain` stranded a returned payment without `--strand-balances`

**Found by** two independent testers, both models. The script is `system-tests/clients/retirement_strands_return.py`.

**Symptom.** A destination returned a payment after `close-chain` of its source. `retire-chain` exited with 0, and nobody could credit the return.

**Cause.** The guard tested only the file's holdings.

**Fix.** It also refuses while the file has a returnable exit, a source has an uncredited return or cannot say, or a transfer with an earlier retired chain is unsettled.
The file is written before the search for returns, so an exit is either in the file or its return is found. Uncertified epochs need no check of their own: their debits are still holdings.
Only its own file shows what a retired chain has claimed once its replicas are gone, so the guard asks for that file.

**Cost.** Without `--strand-balances`, every other upgraded chain must answer, and each earlier retirement's file is needed.

**Tests.** That script, and the first two tests of `chain_operator/retirement_guards.rs`.

## Two related faults of `refund`

A tester listed both as leads. The same file tests them.

- After a second retirement, it claimed on the retired destination and exited with 8 for ever. It now lists that destination instead.
- It proved every refund with one checkpoint, which a rotation of the aggregator's key made invalid. It now fetches another.
