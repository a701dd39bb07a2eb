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

## What the simulation found

The simulation runs the real `apply_topology`, `run_controller` and `BundleSync` on five shared hosts. `NodeRunner` is the only part with a
second implementation: it stops processes, copies a replica and deletes data. Nodes start through the server's `start_role`.

| Bug | Found by | Fix |
|---|---|---|
| A controller whose own partition healed between its two checks found every host dead and every peer ready. It rebuilt all three replicas of every group on empty disks. | Reading; without the fix, the directed test rebuilds 17 nodes | A peer on a dead host does not count as ready, nor does a node that answers again count as dead |
| Two copies of the deployment, each unable to reach another host, rebuilt two replicas of one group | The model's `ConcurrentRebuilds`; without the fix, the directed test starts both | A replacement starts only after both peers' hosts have installed its layout. Any two such pairs share a host, which follows only one copy. |
| A restored controller gave a version of its own to a host that returned late. That host then stopped the real controller. | The directed test of a late return | No bundle is served until most hosts have polled, or for 12 s |
| A failed `apply_topology` kept the port in its process | 5 of the first 120 seeds | It closes the server |

Stateless nodes are not withheld, so two diverged copies can each start one. The higher incarnation wins.

The model check gained these bounds. Each is safe, and each weakening has a counterexample.

| Disk faults | Terms | Restarts | States | Weakenings |
|---|---|---|---|---|
| A move onto any committed prefix | 2 | 0 | 47,112 | No gate; no fence |
| A replacement, with supervisors | 1 | 1 | 199,963 | No fence |
| Two standbys of one replica, at any time | 1 | 0 | 13,335 | Equal incarnations |
| Rebuilds of two replicas | 1 | 0 | 11,048 | The second does not wait for the first |

`larger_bounds_of_placement_are_safe`, which is ignored by default, passed with two entries for a move (418,833 states), and two terms for
the last two rows (1,062,223 and 992,940).

## On separate hosts

