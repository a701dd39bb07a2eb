# The checker submits the header

## Problem

An epoch took two round trips from its sequencer, to a checker and to the aggregator, and one with claims a third, from the checker to the aggregator (L7). So the aggregator's leader had
a connection for each chain and two messages for most epochs. It used 1.1 to 1.4 cores at 10,000 headers a second on 24 hosts. Worse, its election made every chain search for the leader and have up to 16 epochs checked again,
which [caused the next election](aggregator-under-thousands-of-chains.md).

## Design

The sequencer sends the header's signature with the witness. The checker adds its attestation and the checkpoints to confirm, and sends what has gathered, at most once a millisecond.
The aggregator answers each header in a partial response. The confirmation and the submission are one message, so a new leader needs the batch again, and no check.

| Question | Options | Choice |
|---|---|---|
| How does a sequencer tell a slow checker from a slow aggregator? | Always two replies; a longer hedge delay; a notice only when the answer is late | The notice, after 50 ms. The usual epoch has one reply, and a silent checker is still passed after 120 ms. |
| And a checker that is cut off from an election? | The checker returns its attestation, and the sequencer submits; the sequencer tries another checker | Another checker. The first brings back a search by every chain, just when the aggregator is weak. Only the oldest epoch goes, at doubling intervals. |
| A threshold above one | The aggregator joins the attestations; the last checker submits; the sequencer submits, as before | As before. The sequencer takes the time, the registry version and the certificate from the checker's reply unverified, which suits only a network that trusts one checker. |
| Epochs that are checked in parallel arrive in any order | The checker orders them; the aggregator holds them | The aggregator, because a hedge splits a chain's epochs over checkers |
| A batch's bytes at the aggregator | Counted until its last answer; until it is decoded | Until it is decoded. One chain's held headers would otherwise block its checker's connection. The checker bounds each chain instead. |

## A mistake

The first version signed and sent every committed epoch at once. After a rotation of the aggregator's key, a new sequencer seals an epoch on top of one that cites a forged checkpoint, and then replaces both.
The second is valid by itself, so a checker submitted it, the aggregator held it, and then recorded it as an **equivocation of an honest chain**. Before, a header left only after all its ancestors were attested.
`a_delayed_submission_of_an_abandoned_header_is_no_equivocation` caught it. Excusing every header with another parent was rejected, because it weakens the evidence against liars. Such an epoch now waits for its ancestors' certificates.

## Another mistake

A checker's late answer first counted as a cut-off checker whatever its link was doing. But the aggregator's answers share that link with the witnesses, so slow links sent large witnesses to further checkers:
4.0 MB for 1.3 MB of witnesses, which `a_witness_in_transit_to_slow_checkers_is_duplicated_at_most_once` caught on one schedule. The delay now grows with the witness, and lasts while another is in transit: 2.4 MB.
That was a wrong diagnosis, and the test failed again on the next schedule. A trace showed the cause: a later epoch took the one duplicate in transit, overtook its parent, outlasted the aggregator's hold, and was sent once more.
Only the oldest epoch is now duplicated while it is in transit. Nine seeds then sent 1.9 to 2.9 times the witnesses, against a limit of 3. A checker that times out in the hold should keep its attestation, and does not yet.

## Costs

- A checker that is cut off from all of the aggregator delays an epoch by about 0.5 s, once in 15 s, where an epoch without claims did not notice it.
- A sequencer that is cut off from the aggregator keeps getting certificates, so a late one is no longer its symptom. An unanswered call of its own is.
- While the hub's answer is outstanding, a read must treat the epoch as possibly certified, also before any checker has seen it. With all checkers down, such a read now asks the aggregator.

## Measurements

In the simulation, with 5 chains under load and 8 checkers, the aggregator's leader lost its power and no witness was checked twice, in three seeds. A pause of the whole aggregator for 3 s repeated 11 checks.

On 24 hosts with 4,000 chains, certification took a mean of 58 ms at the source and 90 at the destination, and no deadline was missed. That build had other changes too.

`aggregator_rate --chain-count 10000 --step-duration-s 3`, one run: three release replicas and an unoptimized driver shared four cores of a machine that was busy compiling. The driver has 12 of the checkers' submitters.

| Headers/s | p50; p99, ms | Cores: the leader; each follower |
|---|---|---|
| 10,000 | 30; 111 | 1.07; 0.2 |
| 20,000 | 51; 106 | 1.22; 0.3 |
| 30,000 | 126; 510 | 1.45; 0.3 |

A second run with steps of 8 s, partly under `perf`, held only 10,000 (p99 155 ms, 0.76 cores), and had a p99 of 845 ms at 20,000. So the goal of 40,000 was not reached on those four cores.
The leader's profile is flat: the allocator has about 12%, signatures 10%, context switches 8%, copies 5% and SHA-256 4%. By count, a batch has about one header at 10,000 a second, so the aggregator has fewer connections but hardly fewer messages than headers.

**On 32 quiet cores the goal is met.** With steps of 4 s, `88c5e264` held 40,000 headers/s for 10,000 chains at a p99 of 180 ms on 2.8 cores, and 60,000 at 248 ms, in one run. So the four shared cores had been the limit.
A checker now [spaces its batches](../replication/small-epoch-counts.md#changes) by the time that answers take.

100 new seeds of the simulation passed, as did the reproductions of L7, H36 and H66 that need no earlier release.

## Slow disks

With syncs of 1 to 5 s on all aggregator replicas, a commit takes up to 10 s. A checker gave up on its batch after 5 s, and the repeat needed a whole commit of its own, so a chain's epochs were certified more slowly than it sealed them.
A withdrawal took 92 and 114 s in 2 of 13 simulated runs, and over 120 s after a change of the schedule. A checker now waits for 9.5 s while the leader answers pings. 16 seeds then took 9 to 36 s, which was [H141](../bugs/H134-H141-tests-with-little-margin.md).
