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

## Costs

- A checker that is cut off from all of the aggregator delays an epoch by about 0.5 s, once in 15 s, where an epoch without claims did not notice it.
- A sequencer that is cut off from the aggregator keeps getting certificates, so a late one is no longer its symptom. An unanswered call of its own is.
- While the hub's answer is outstanding, a read must treat the epoch as possibly certified, also before any checker has seen it. With all checkers down, such a read now asks the aggregator.

## Measurements

In the simulation, with 5 chains under load and 8 checkers, the aggregator's leader lost its power and no witness was checked twice, in three seeds. A pause of the whole aggregator for 3 s repeated 11 checks.
