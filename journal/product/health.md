# Knowing that transfers settle

## Problem

With both relayers stopped and 240,000 transfers waiting, release 0.1.0 reported health everywhere. Every check looked at
one stage, certification, and idle epochs kept that healthy. The same blindness had other forms:

| Cause | Why it was missed | What shows it now |
|---|---|---|
| Relayers down, frozen or lying | Nothing compared exits with credits | The gateways' survey; the sequencer's readiness and log |
| A frozen checker, relayer or gateway | `deploy status` opened a TCP connection, which the kernel accepts | It asks each node for its readiness |
| A leader without certificates; a halted chain | `deploy status` saw a Raft leader, and such a sequencer was ready on purpose | Readiness needs a recent certificate |
| An aggregator that answers but signs nothing | Lag is in checkpoint time, which then stands still | The leader reports its own problems |
| A gateway cut off from a chain | Its readiness asked only the aggregator | The survey |

## Finding an undelivered exit

Only the source knows that an exit exists, and only the destination knows whether it wants it. These were compared by
reasoning, not built:

| Option | Why not |
|---|---|
| Total exits minus total claims | Manual, held and over-quota exits make the difference grow for ever |
| Acknowledgements through the relayer | A message for each pair, and it trusts the part whose failure it should show |
| The destination asks every source | 89,700 connections, and its cost would follow others' spam |
| A probe transfer | Needs a funded wallet on every chain, and covers one pair at a time |

The survey takes two arrays from each sequencer's memory, 16 bytes a pair, and compares them. In a healthy network at the
adaptive cadence no pair is behind and nothing else happens. A pair that is behind costs three existing calls on one bundle,
and the number of such probes is fixed, so a chain's cost does not follow the spam that is sent to it.

**Blame cannot be decided.** A source can show a proof to the gateway and withhold it from relayers, and a destination can
deny a credit. So an overdue exit is a problem of the network that names a pair, and a chain's own state comes only from the
aggregator and from that chain. `deploy wait` counts only the operator's own chains, or a member could block every upgrade.

The survey starts at the cursor. An exit that a relayer skipped lies before it and is left to rescans, which use other relayers.

## Replaced nodes

A replaced follower stayed ready, because Raft forgets a leader only in an election, and a refused replica wins no pre-vote. A follower
that was merely cut off had the same fault. The reported role now drops a leader that has been silent for two election timeouts. The role
that the failure detector reads is unchanged, so no election depends on this.

A replaced checker or relayer has no leader to miss. But every node pulls the membership from the aggregator, whose handshake refuses an old
incarnation, so that refusal now fails its readiness. It does not stop the node, because a refusal precedes the server's authentication.

## Time by stage

The documented p99 was that of one stage, counted by epoch. The destination now counts each credit in all five. The source's
two durations travel with the bundle in 4 bytes, and the middle is a difference of checkpoint times, so clocks are not compared.
`prometheus-client`'s histogram takes one observation a call, which would be six locks for each credit; ours takes a count for each bundle.
