# Moving sequencers by measured load

## Problem

Placement followed the weights in the topology. A quiet chain that became the busiest stayed on a host with a full share of other
sequencers until a person raised its weight.

## What moves

| Option | Cost | Verdict |
|---|---|---|
| Replicas | A copy of the whole history, which takes longer than 30 s for an old chain, and one of the node's two pre-signed standbys | Not built |
| Leadership | One handover, no key and no data | Chosen |

In the placement's cost model a quiet sequencer costs four times a follower, so two thirds of a host's chain load can leave without a
copy. A busy chain's followers stay where they are, and other sequencers leave their hosts if those are overloaded.

## How the choice reaches a replica

| Option | Problem | Verdict |
|---|---|---|
| A call that makes the leader hand over | The preferred replica takes leadership back within 20 s | Not built |
| A call that changes the preference in memory | A restarted replica disagrees with its peers, and they hand over to each other for ever. With an expiry, the busy chain would lose its cores when the controller stops. | Not built |
| `preferred_leader` in `node.toml` | A change restarts the node, and the topology's settings own that file | Not built |
| A file of its own in the bundle, and a signal | A changed bundle is sent whole | Chosen |

So the choice is versioned like any layout, a stale controller cannot undo it, and it outlasts restarts. The signal is SIGWINCH, because
SIGHUP would end a process that has not installed its handler. Polling the file would wake 300 quiet sequencers every second.

A leader hands over 2 to 3 polls after the preference changes, instead of the 10 to 20 that a returning host needs.

## What is measured

The supervisor reads its children's CPU time from `/proc`, and adds it to the poll that it sends anyway. Asking 900 nodes would take a
TLS connection to each. The controller computes the windows from these counters, so that all hosts' windows contain the same burst.
It asks who leads only for the chains on an overloaded host.

`balancer.rs` picks, one at a time, the swap of a sequencer with a follower that most lowers the sum of squared demand for each core.
Its tests run it in a closed loop with a model of 12 hosts, bursts and 10% of noise.

One virtual machine in the [runs](placement.md#on-separate-hosts) lost 3.5 of its 8 cores to other guests. Its nodes used less CPU than
their peers, so the first version would have taken it for a good target. A host's cores are therefore scaled by `busy / (busy + steal)`
from `/proc/stat`. Only the model's test covers that: it was added after the runs.
