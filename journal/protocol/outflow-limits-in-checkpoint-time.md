# Outflow limits in checkpoint time

**Problem.** A limit refills by header time, which the chain chooses. A tester's member dated its headers in 1970, and withdrew 50 capacities in seconds ([S207](../bugs/S207-outflow-limit-refills-from-1970.md)).
The aggregator knows the time and sees no amounts. A checker sees amounts, and old witnesses must still verify.

**Decision.** One header gains at most one capacity, however far its timestamp moves. So the aggregator bounds only how a chain catches up: stale withdrawals keep pace with checkpoint time, and a header may skip ahead only to the present.
That gives two capacities, and 120 s of refill. [The docs](../../docs/outflow-limits.md#a-chain-that-lies-about-the-time) derive it.

The other options were weighed by reading:

| Option | Why not |
|---|---|
| A timestamp must reach the checkpoint that certified the header 17 earlier | 17 capacities |
| A header must not be older than the registry entry of its limit, or `is_binding` needs a recent one | It bounds the total since then. A thief can still hold the time back for a month, and spend that refill at once. |
| Every header keeps pace with checkpoint time | One capacity. But after an outage an honest chain waits as long again, or never catches up. |
| A bucket of header time in the aggregator | An honest chain needs room for two refills, one before an outage and one after, which gives three capacities |
| Compare only with the previous header, without new state | The 16 empty epochs from an outage would be certified at their original pace |
| Refuse a stale header for good | A chain that runs other software would halt after two outages in a row |

**What the first design missed.** Two outages in quick succession can make an honest header stale after it has skipped ahead, and it would wait for as long as the first one lasted.
So the sequencer seals no withdrawal more than 60 s after its latest timely header. Other software can meet that wait, and should follow the same rule.

**Compatibility.** Only the aggregator's leader checks the rule, so stored logs apply as before. Witnesses and headers are unchanged. The state has one number for each limited chain whose withdrawals are stale.

**Cost.** After a minute without a certificate, a chain with a limit refuses withdrawals retriably until its next timely one. Its stale epochs with withdrawals are certified one to a checkpoint.
