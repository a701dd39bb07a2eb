# Outflow limits and a replaced authority

**Decision.** The registry sets a token bucket for a chain's net outflow of a token. Its level is two keys of the balance tree, and the checker enforces it.
An epoch's input repeats the limits that it uses, and any new authority. The checker compares those with the registry.

Replicas apply log entries and regenerate old witnesses without a registry, which decided where a limit comes from:

| Option | Result |
|---|---|
| Read the registry during execution | A follower that lacks a version would have to block its state machine, and every replay would need the registry |
| Store the limit in the balance tree | Each withdrawal would have to prove that its token has none, which changes the witnesses of version 1 and costs every chain |
| A bucket in the aggregator, like the exit quota | It sees no amounts, and refusing one header would halt the epochs that are pipelined behind it |
| **Repeat it in the input** | 40 bytes for each limited token that the epoch moves. A chain without limits has the same witness as before, and its sequencer tests one empty map for each operation. |

**Rounding.** The design had `rate * elapsed_ms / 1000`, rounded down in each epoch. With epochs 10 ms apart, a rate below 100 base units a second would never refill.
The refill is instead the difference of `floor(rate * time_ms / 1000)` at the two times, which loses nothing.

**Minting does not refill.** Otherwise a stolen authority would mint and withdraw up to the supply cap.

**A level outlasts its limit,** so that removing and setting a limit does not grant a second burst.

**An unfunded withdrawal is refused before it waits,** or a wallet without a balance could fill the queues with retries.

**Not solved.** A chain chooses its header's registry version and time, so one that lies from before a limit can ignore it, and one that lies later can save up refill.
An aggregator that refused old versions would halt honest chains with epochs in flight. The command therefore waits for a certified header with the version, and `pause-chain` stays the emergency stop.

**Replacing the authority** needs the chain key's signature on that exact registry version. Without the version, an operator could replay an old consent after a later handover.
