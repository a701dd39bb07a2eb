# Placement that changes

## Problem

In 0.1.0 a deployment's hosts were fixed at generation, and a dead host's groups ran on two replicas until a person replaced it.

## Who signs a replacement's record

A replacement needs a record with a higher incarnation, and the operator's key should stay offline.

| Option | Cost | Verdict |
|---|---|---|
| A controller key in the registry | A new registry change, which every SDK and the Python checker must verify, and 0.1.0's clients cannot decode | Not built |
| A controller key in a node record | Four places in the nodes verify records, and so does each SDK for a gateway's TLS certificate. Two controllers can issue two records with one incarnation, which do not fence each other. | Not built |
| The operator signs two standby records for each node in advance | Twice as many reserved ports, and a node survives two rebuilds between two runs of `deploy apply` | Chosen |

With standbys no verifier changes, the controller can sign nothing that a node accepts, and each incarnation has exactly one record,
however many controllers run. `last_incarnations` makes the operator's own replacements skip the reserved numbers. The controller
still holds every bundle's keys, as any server of bundles must, and uses the operator's TLS credential to ask nodes for their status.

## Where a fetched bundle lives

A second copy under the data directory would keep the bundle read-only. But `add-key` and hand edits reach hosts by `rsync` too, and
nothing says which copy is newer. So the supervisor updates the one bundle in place, and leaves alone the nodes that the controller
has never mentioned.

The server reads only files under `operator/published/`, which are replaced atomically. Serving `hosts/` directly would have exposed a
node with its new credential and its old record.

## Stale controllers

A counter alone fails: an older copy publishes when it starts, reaches the hosts' number, and passes it with its next change. So a
version also has a random tag, the deployment keeps all of its tags, and it stops when a host reports one that it lacks.

## Moves

Raft's membership never changes, so there is no learner. A move reuses the backup stream: the new host copies the running replica
with that replica's credential, and starts on the copy like a restored replica. The switch is published twice, first without the new
process, so that the old one hands over on SIGTERM instead of being fenced while it leads.

The planner moves each node at most once, which keeps the moves of a group free of cycles. It compares a host with the average of the
two zones involved. With the average of all hosts, a zone that gains a second host would stop at three quarters on the first.

It counts the hub's nodes as sequencers. Without that, growing from 6 to 12 hosts lowered the highest modelled load only from 532 to 357,
because a host kept its share of sequencers beside a gateway and a relayer.

The first drain under test failed for lack of ports: the target already reserved some for the same nodes' standbys. A move now frees them.

## Measured

One run, on 32 cores that other work shared: `deploy apply` grew 30 chains from 6 to 12 loopback hosts during 90 s of
`peak --scale 0.1` (1,500 transfers/s). It moved 66 nodes in 46 s. The load passed every check, with a p99 of 633 ms and a maximum of
968 ms. There was no run without the change to compare with.

## Not built

- Moves by measured load. A weight in the topology is the only input.
- The simulation has no supervisors, so it replaces replicas but runs neither command. Both are tested on real processes.
