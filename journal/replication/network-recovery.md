# Recovery of a whole network

## Problem

Release 0.1.0 backed up one group at a time, and a restored aggregator could not tell that it had been restored.

- Back up every group, withdraw 900,000 by hand, restore every group and claim. The source had its 1,000,000 back and the
  destination credited 900,000: the lost checkpoint still verified, because its key was still current.
- Backups taken within 2 s under load were no cut. Chains behind the aggregator halted for good, and those ahead forked.
- The operator's `registry.bin` was ahead of the aggregator. Commands fetched only later entries, found their goal in the
  file, and exited 0.

The tests `a_proof_of_the_lost_history_is_never_credited` and
`an_operator_command_succeeds_only_if_the_aggregator_has_the_change` failed in these ways before the change.

## Reaching the cut

| Option | Cost | Verdict |
|---|---|---|
| Snapshots, the aggregator, then each chain's epochs, policy and refusals from its archive | A second format, which must follow every new kind of chain state | Not built |
| The aggregator first, then ordinary backups | No new stream, but the cut is as old as the backup took | Kept as the retry of a chain whose stream breaks |
| Pin each log, and fetch its tail after the cut | The pinned log grows on the replica for as long as the backup takes | Not built |
| Each stream follows its log until the cut is fixed | One open connection and file for each group | Chosen |

The chosen files have the format of 0.1.0's, and hold whatever the state machine replicates. They end a little after the
cut. The extra refusals and the later policy are kept: neither can create money.

## Returning to the cut

Rewinding offline, in `host restore`, was the first plan. It fails for survivors: three replicas with different logs would
need one common log id for the rewound state, and a member would have to act. So a restore only imports, and the sequencer
commits `Rewind` commands once the aggregator reports an accepted loss. One path serves restored, surviving and mixed groups,
and nothing is discarded before the operator's word.

The rule is the header's `registry_version`. After an acceptance the aggregator certifies no header with an earlier version,
so a chain can drop such epochs without racing its own submissions, and a chain that runs other software cannot replay its
lost history. A rotation that ends the halt of a stolen key sets no such floor, because committed epochs must survive it.

## Knowing of a restore

`import_backup` leaves a marker file. Three simpler rules than the one in `disk_origin.rs` were wrong on paper:

| Rule | Counterexample |
|---|---|
| A marked leader halts | One restored replica can lead as soon as it has caught up, and would halt a healthy network |
| A replica drops its mark when it applies a later checkpoint | Two replicas from an older backup catch up with a third from a newer one, and outvote its mark |
| Halt if all three are marked | One restored replica beside two empty ones, or two beside a stale survivor, has lost as much |

So a leader asks its peers, and needs two intact disks. That adds one round trip to the aggregator's failover.

## Traps found while building

- One aggregator disk that survived makes the cut later than the chains' backups, and accepting it is irreversible. So
  `accept-loss` first waits until every chain holds the cut.
- A host that starts on its empty disk has data directories. `host restore` replaces those whose log is empty.
- `ChainView` is part of the public API in its Borsh form, so the version floor has a call of its own.
- `devnet up` waited for certificates, which a halted network cannot give before the command that needs it running.
- The release build aborts on a panic, and replaying a lying member's log can panic. Members' chains are therefore copied
  only on request.

## The drill at peak load

Each row is one run of `buttonwood-bench recovery-drill --scenario peak` on 32 cores. The last two are release builds with
`--duration-s 60` on an otherwise idle virtual machine.

| Build | Transfers/s | Load's p99 | Export and reconcile | Result |
|---|---|---|---|---|
| Not recorded | 3,000 | Not recorded | 120 s | Passed |
| Not recorded | 15,000 | Not seen | Not seen | Timed out at 420 s, with no output seen |
| `5b9ac30`, which exports 8 chains at a time | 15,000 | 868 ms | Unfinished after 565 s | Timed out at 720 s; every earlier step passed |
| `afd5a91`, changed to 48 at a time | 15,000 | 296 ms | 172 s, of which the export took about 165 s | Passed in 368 s |

In the last run, on 32 AMD EPYC cores, the cut kept 686,765 exits, and the 213,234 after it were lost.

| Step | Seconds |
|---|---|
| Back up 957 MB under load | 43.4 |
| Verify the backup | 5.7 |
| Restore the hosts | 3.7 |
| Start halted | 3.4 |
| Accept the loss | 1.5 |
| Settle on every chain | 2.8 |
| Wait until caught up | 3.3 |
| Export 1.4 GiB and reconcile | 172.4 |
| Back up again | 36.2 |

The export runs after the load, so it does not explain the p99. The commits differ in other ways, and the virtual CPUs waited 643 s
for their host in the third run and 54 s in the fourth.

A recovery retires the aggregator's key, so each checkpoint that an exported epoch names needs a retirement proof. A chain fetches
these singly, 10 ms apart (`MIN_FETCH_INTERVAL`). That cause was found in the code, not with a profile. The limit is per chain, so
the export now runs 48 chains at a time. 64 would exceed the 61 pages that a gateway's default `max_items_per_client` admits.

A chain now fetches an aligned range of 256 leaves with their shared path, and builds each proof from it. So one fetch serves 256
neighbouring checkpoints. [The gain](../network/abuse.md#retirement-proofs) was measured separately.

## Open question

Of two drills at 300 chains and 3,000 transfers/s, one passed. In the other, at a load average near 88 on 32 cores, the backup took 39 s
instead of 11 s, and most chains had no certificate for about 12 s around its end, when it runs its trial restores. CPU starvation is
the likely cause, but was not isolated.

## A second halt after an accepted loss

`a_proof_of_the_lost_history_is_never_credited` failed once at its last restart: the aggregator halted again. By reading, each
restored follower took the first sufficient answer, the other follower's `Restored`, before the leader's slower `CheckedLeader`.
Both kept their markers, and the next leader declared another loss. Only `Complete` now ends a round early. The test is unchanged.

## A survivor that served the lost history

`a_running_chain_returns_to_the_cut_and_supplies_the_lost_registry_entries` failed once: after `accept-loss` had returned, the
surviving chain still reported a balance with the lost 900,000. Only a new sequencer compares its chain with the aggregator, and a
running one restarted only when its next header was refused. That took up to one idle epoch, and for a paused chain, which submits
nothing, it never happened. `a_paused_chain_shows_no_lost_credit_once_the_loss_is_accepted` failed for that reason.

A sequencer now asks for the last loss whenever the aggregator's key changes, and `accept-loss` waits for a sequencer of each chain
that started after it. Restarting at every rotation would be simpler, but would interrupt the calls of all chains at once.

## Incremental backups

Each backup copied all history again.

| Option | Verdict |
|---|---|
| A chain of backups, each with the stream that resumes from the last | Not built. A restore would import every link with its dead tables, and deleting one would break the later ones. |
| Deduplicate chunks by their hash | Not built. The replica would still read and send everything. |
| **Keep the immutable parts in files of their own, and hard-link them** | Chosen. Each backup is complete by itself. |

The parts are ranges of the archive and the runs of the id index. The client sends its list, and the replica reuses the archive's ranges if the checksum
of their last 64 KiB matches its own, as for a snapshot. After a recovery to an earlier cut it does not, and all is copied. Runs match only on the replica
that wrote them or its copies. The base's files are verified before use, so damage is not inherited.

After 6.3 million transfers on 300 chains, a first backup took 63 s and 4,754 MiB. A second one, of the then idle network, reused 3,972 MiB, and took 43 s and 787 MiB:
the tables and logs. Both include the trial restore, which still reads all history.
