# One uncommitted epoch at a time

**Problem.** A sequencer must validate against the state that its epoch will follow, and a failover with
thousands of claims in flight must leave each claim in a committed epoch or nowhere.

**Options.**

1. *Speculative state.* Execute each epoch before it commits and pipeline several. It needs an undo path
   for the ledger, three maps and every index, and that path runs only at a failover, where mistakes
   credit twice.
2. *One uncommitted epoch.* The draft only selects: it keeps balance changes and claimed ranges in small
   overlays over the applied state, and every replica, the leader too, executes the entry when it commits.
   A failover drops the draft. A commit takes milliseconds of a 100 ms interval, and the slow steps
   (checking and certification) still overlap with later epochs.

We chose 2 without building 1. Its cost is that a commit's round trip bounds the epoch rate. The entry
now also carries the draft's new balances, so applying it reads none ([throughput](../measurements/throughput.md)).

**The draft fills as requests arrive,** not when the epoch is due. Validation is then off the seal's
critical path, and a retry of something already committed is answered at once, also at the 10 s cadence.

**A refusal by the ledger waits for an epoch.** An overdraft or an expiry is a read of the state, and a
deposed leader could get it wrong. Attaching the refusal to the draft and answering when that epoch is
certified makes it linearizable with no second mechanism, and makes "expired" final.

**Reads wait for inherited epochs.** ReadIndex alone is not enough for a status that only moves forward.
The previous sequencer's last submission can be certified, and acknowledged, after the new one has asked
the aggregator. So a new sequencer answers no read until every epoch committed before its term is
certified.

**Delivery cursors are in the entry.** The first idea was to subscribe from the start of each source's
last gap. A manual claim of a later exit moves that point past automatic exits that are still on their
way, and after a failover they would wait for a rescan.

**Witnesses are stored.** Each replica archives the witness that it computed at apply, so any old proof
or receipt is one read and one re-execution of that epoch.
