# Claim policy, backups and chains on other software

## Claim policy

The policy was a setting in each replica's file, so a failover could change it and a change needed three restarts.

| Option | Verdict |
|---|---|
| In the registry | Needs the network's operator for a member's own decision |
| A field of the epoch's entry | Orders it exactly with claims, but a paused chain or a full pipeline could not change it |
| A Raft entry of its own (chosen) | The open draft can still credit what the old policy accepted |

The token authority signs it, not the chain's key: that key is on every replica's host. The setting was removed
rather than kept as an initial value, which could still differ between replicas.

The sequencer restarts its subscription after a change, and the existing rescans find the held exits. On a devnet
with an unoptimized build, 100,000 exits of one source that had been blocked were credited within 3 s of
`policy set --unblock`, which itself took 0.07 s. Many separate gaps, as behind a minimum, were not measured.

## Backups

Copying files is not consistent, because the store compacts and the log recycles segments. A snapshot export of the
last flush alone can be hours old on a quiet chain, and forcing a flush needs an applied entry, which a stalled chain
lacks. So a backup is the last flush plus the applied entries after it. It leaves out the vote, which the restart gate
already has to replace on an empty disk.

| Backup, same devnet | `backup`, with its trial restore | `restore` |
|---|---|---|
| 5 KB | 0.05 s | 0.04 s |
| 16.5 MB, after 100,000 withdrawals | 0.54 s | 0.12 s |

The effect on settlement latency was not measured.

## Public hub calls

The first version let a gateway call the checker and `SubmitHeaders` for any chain that it had authenticated. The
test that no node acts with another's authority failed, and rightly: a gateway's credential could then fill any
chain's queue or get it quarantined. Now the gateway forwards the chain's signature, and the checker and the
aggregator verify it too. A compromised gateway can still replay a chain's calls, but only for a chain that makes them.

Replay protection keeps each chain's 512 highest nonces instead of checking an expiry, because a gateway has no cheap
source of checkpoint time.

Whether a chain has replicas is in the registry. Inferring it from missing node records would give a final error for
an ordinary chain whose records a gateway has yet to learn.

`SubscribeExits` would have made such a chain read every source's whole traffic, so `GetIncomingExits` uses the index
that serves relayers.
