# Membership and key rotation

## Problem

A node read its file of node records only at start, and otherwise learned a record from a handshake. Nobody
dials a gateway or a chain to introduce an admitted chain or a new checker, and a restart forgot what handshakes
had taught. Signing keys were checked against the genesis, so a rotated key could not start.

## Distributing records

| Option | Outcome |
|---|---|
| Put node records in the registry | Rejected. The aggregator may be waiting at its restart gate for the very replica whose record it would have to order. |
| Copy a new file to every host | Rejected. Members' hosts are not the operator's, and it needs a reload everywhere. |
| The operator pushes | Immediate, and tells the operator who has the change, but misses nodes that are down |
| Nodes pull from an aggregator replica, without Raft | Covers those, but a short interval costs 3,000 handshakes each time |

Both of the last two are used, with a pull at start and every 40 to 80 s. They share one comparison: the registry
version and 64 XOR digests of the records' signatures, so an unchanged node costs about 520 bytes and no hashing.

An admission changes the registry first and issues records afterwards. The other order would save a second
push, but an interruption would leave one member with credentials for the id that the next member gets. A repeat
is recognized by the saved request, not by the chain's key, which anyone can copy.

## The operator's key

The transport had hooks to list two operator keys and to swap a node's own record, which implies signing all
records again and needs every node up. They were removed. Instead a peer accepts a record that it already holds,
or one signed by the current key. A rotation then touches one record, the operator's own, which is the one
exception to that rule, so that a stolen credential dies with its key.

A record that a thief placed before the rotation is covered in [defaults.md](../product/defaults.md#forged-node-records).

## Signing keys

A node lists several keys and signs with the one that the registry names. It rereads the list when the operator
asks what it holds, and when it lacks the named key. A rolling restart would have been less code, but a restart
waits at the gate while any peer is down, which is a bad time to be unable to revoke a key.

## A retired aggregator key and an idle chain

A chain learned of a rotation with its next certificate, up to 3 s later when idle. Until then it would commit a
claim forged with the retired key, which no checker attests, and stall. The push now reaches it with the rotation
command. The window remains for a node that the push misses. Closing it needs a linearizable registry read before
each epoch with claims, on the main path, and even that leaves claims forged just before the rotation. The real
fix is a way to abandon a committed epoch that can never be certified.

## A deposed sequencer and a retired key

Seeds 1567 and 9065, of 10,010 at commit 5b9ac30, got a certificate of a retired key without its retirement proof,
after the same chain had shown an epoch under the new registry. The first suspicion was a pipelined checkpoint
outside the pin. That was wrong: checkpoints 68 and 6 were among the 115 and 29 pinned ones, both answers verified
under the registry before the rotation, and every exported certificate verified under the final one.

In both runs a chain's leader was suspended across the rotation, was replaced, and answered within about 100 ms of
resuming. Reads of certified history did not confirm leadership, because history never changes. But the retirement
proof depends on the replica's registry. An SDK that knows of the rotation rejects such an answer.

| Option | Outcome |
|---|---|
| Let the check accept any earlier registry | Rejected. Reads are documented as linearizable. |
| Fetch the registry for each read | Rejected. History would be unreadable while the aggregator is down. |
| Confirm leadership | Sufficient, because a sequencer's registry is at least that of its chain's latest header. But a sequencer without a quorum could no longer return the receipt of a certified operation, which a partition test requires. |
| Confirm leadership, and after 100 ms also fetch the registry | Chosen. Either one suffices. |

`GetCertificate` by height, `GetClaimProof`, `ReadEpochs` and `ReadTransfers` now do so, and so does a submission
that only repeats earlier operations or claims. That costs one heartbeat round, which concurrent calls share; its
effect on throughput was not measured. A submission with a new item needs none, because its commit confirms leadership.
Nor does a subscription that waits for an uncommitted epoch: otherwise every epoch would cost a heartbeat round.

Both seeds pass, but the added messages change their schedules, and 1567 no longer rotates the aggregator's key. The
evidence is the `rotation::a_deposed_sequencer_*` tests. A current sequencer that the push misses still learns of a
rotation only with its next epoch.

Seed 3164 at eb6b376 had the same symptom and another cause: a new subscription adopted a page that the sequencer had
pushed for an earlier one, before the rotation. Now only a subscription's later polls take pushed pages.

## Downloads

An export fetched the registry first. After a rotation, later pages carried retirement proofs that this registry
calls unused. The download now drops them, so the export is exactly what it would have been without the rotation.

## Initializing an admitted chain

The first version let any replica's credential make admin calls in its own chain. The credentials test refused
that, rightly: the operator's chains need the operator's key. Members now have a service of their own, which only
a chain that joined after the genesis serves.

## Timings

One run each, of an unoptimized build on a busy 32-core machine. The network had 1,000 chains, of which 3 ran and
997 refused connections, so these figures do not show the cost of 3,000 TLS handshakes.

| Command | Time |
|---|---|
| `status`, with 2,991 replicas probed | 0.3 to 0.4 s; 0.1 to 0.2 s on a devnet of 3 chains |
| `operator set-quota`, `admit-chain` | 0.4 s; 0.04 s on that devnet |
| `operator rotate-key operator`, which pushes three times | 1.0 s; 0.08 s on that devnet |
