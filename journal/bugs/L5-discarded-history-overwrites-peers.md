# A replica of a discarded history overwrites its peers

**Found by** two independent testers, models, with `recovery/restore_replica_from_lost_history.py`,
`recovery/restore_aggregator_from_lost_history.py` and `recovery/rebuild_uses_discarded_history.py`.

**Symptom.** After a recovery, one replica started on a later backup or an old directory. It won the election and replaced
both peers' certified epochs, or served its own state, or panicked.

**Cause.** A restored group uses Raft's terms and indexes again, and nothing told the two runs apart. The gate and Raft
compare only log ids.

## Fix

`crates/replication/src/history` gives each run of a group an id. A history is a list of branches, each with the last log id
that it inherits, so any two replicas can tell up to which id their logs mean the same entries.

| Rule | Why |
|---|---|
| Each request but a probe carries the id, and another id is refused | Appends, votes, snapshots and state and archive copies would each merge data |
| A replica changes only to a history that contains its whole log | So no log is a mix, and none is lost by the change |
| The gate opens if two disks have caught up in the replica's history | One of them has each committed entry. The third counts as empty if its history differs. |
| Otherwise all three continue the most recent log in a new history | Two disks are lost, so ids may repeat |
| The new id is a hash of a random version of each process, and a peer adopts it only in that version | Concurrent creators agree, and a delayed probe changes nothing |
| A running replica that finds both peers in another history restarts its process | Raft has started with the old floors |
| A diverged replica renames its directory only if both peers run in an irrevocable history, and its own incarnation has never passed the gate on it | Restores and rebuilds need no operator, and original disks can return one at a time |

The log stores the history at the start of each segment, so a change is durable before any later entry. The file `history`
covers a lost log. The watermark's checksum includes the id.

## Three gaps in the first version

Two original disks formed a quorum even after `accept-loss`. On real processes, `recovery/original_disks_after_accepted_loss.py`
then read a discarded balance and got a receipt. A history now records its first *irrevocable* entry, a checkpoint
or an epoch. One replica with that mark stops any quorum of an ancestor. The model has a counterexample without the mark.

A replica renamed its directory even before `accept-loss`. An independent tester, a model, restored a later backup host by host
(`recovery/rolling_restore_keeps_other_cut.py`), and each replica returned to the earlier cut. The rename now needs that mark too.

The supervisor deleted a renamed directory together with a replica that had moved. It now keeps both.

## Recoveries by 0.2.0

They made no id, so the upgraded group and its discarded data both had id 0. With `--upgrade`, the first script ended in a crash loop, and with `--flush` too in a halted chain.

Disks with id 0 now make no quorum, so the first start creates a history. Once that is irrevocable, no log with id 0 joins it. Comparing log ids is not enough, because the discarded
log can be the shorter one. Such a replica renames its directory and catches up, even beside a single survivor. The cost is that a valid backup of 0.2.0 saves no transfer
when it is restored beside upgraded data. The test is `no_legacy_log_joins_or_outvotes_a_group_that_has_run_since_its_upgrade`. The model's first history now has id 1.

### At the first start after the upgrade

All three logs then have id 0. With `--upgrade --in-place`, a discarded log of a later term replaced both peers' epochs. With `--flush` too, a shorter one was
extended, and its replica led with the wrong state.

Now only the replica with the most recent log creates that first history, after it has compared its entries with what its peers report (`history/legacy_log.rs`). All three report `diverged`,
and wait for the operator, in each of these cases:

| Evidence | Why one history cannot cause it |
|---|---|
| The last entry that it shares with a peer in some term has another checksum there | A term has one leader |
| It lacks the entry at which a peer has flushed | That entry is committed |
| The aggregator's key was ever rotated, and it lacks the last entry of any peer that has a vote | One history can, but nothing proves that: see below |
| It has the last entry of neither peer that has a vote | One of two has all that is committed, and only committed entries are purged. A single one may precede the purged entry. |

Requiring a common entry with both peers was rejected: the host that stops first for an upgrade lags, often beyond the others' logs. It gets a snapshot, which reuses its archive only if the checksum agrees.
Letting the two others run was rejected too, because they may be the discarded ones.

A legacy log beside an upgraded survivor is now renamed once that survivor has any entry of its own, not only an irrevocable one. `--upgrade --idle` passed before as well, so only the unit test shows that gap.

An independent tester, a model, broke the first version twice. It compared eight of the peer's last 128 entries, which missed reused ids before them (`upgrades/discarded_disk_passes_legacy_comparison.py`).
And it refused a sound log beside one lagging and one empty or restored disk (`upgrades/upgrade_with_lagging_replica.py`).

The cost is up to two entry reads for each term in each probe of a legacy replica. A deposed leader's uncommitted entries beside an empty disk are refused although they are sound. The tests are in `legacy_log.rs`.

### Two discarded disks, or one and an empty one

If the most recent log is discarded and has purged all that a sound peer holds, that peer looks like a lagging one (`upgrades/two_discarded_disks_at_upgrade.py`). With an unflushed tail, it looks like a deposed leader.

Comparing the archives was tried first, and that script still failed: small epochs are staged in tables, so the sound peer's archive was no evidence. Refusing each such peer would stop an upgrade after any host has been down.
Each recovery rotates the aggregator's key, and a node that has run since then has that in its registry. So such a peer is refused only if one of the three registries has a rotation.

The cost: in such a network, a group with a replica that lags beyond the others' logs, or a deposed leader's uncommitted entries, waits until the operator moves that data away.
No group waited in five upgrades of a recovered network of 12 chains whose hosts stopped under load, three of them one host every 5 s.
The test is `after_a_possible_recovery_a_log_must_have_the_last_entry_of_each_voter`.

## Rejected

| Option | Why not |
|---|---|
| A new history only when two terms are 0 | A restored replica stores a term as soon as it passes the gate. The model's `QuorumBeforeCatchUp` then overwrites a returned disk. |
| Only the parent's id | A second creation, as after a crash during the first, would shut out older backups and a slow survivor |
| An id from files that identify the disks | A raw copy has the same file. A log that grew during the creation could also stop the group for good. |
| Id 0 for a new group | A group that is initialized again would merge with its first disks |
| Two files instead of a log record | Damage outside the log could then cost a replica its log |

## Why the checks missed it

The simulation, the gate's model and the benchmark all lose one disk of a group at a time. Their recoveries discard the
lost disks for good, and the model identifies an entry by its term and index, which is the assumption that fails.

`history/model.rs` gives each entry its own number, and restores or returns any disk at any time, with two new entries.

| Faults | States | Weakenings with a counterexample |
|---|---|---|
| Three restores | 1,662,221 | The old gate |
| Two restores, and both disks put back | 2,360,084 | The old gate; no fence; a quorum before catching up |
| Two restores at once, both disks put back at once, irrevocable entries | 2,740,370 | No irrevocable mark |
| Two restores, a reboot, two creations (ignored test) | 6,936,101 | Not tried |

## Cost

- A log record, a file, a backup chunk, the role `diverged`, and 8 bytes in each request between replicas.
- A group's first start and a recovery take one more round of probes.
- Disks of two histories beside an empty one wait for the operator.
- A renamed directory stays until the operator deletes it.

## Limits

- Raw copies of two disks carry their votes, so they create no history.
- Only a replica that has the irrevocable mark stops original disks.

The unit tests of legacy disks fail without the history at the upgrade, the rule for an idle group, the checksums, or the rule for a rotated key.

**Tests.** `crates/replication/tests/group/histories.rs`, and the model. With the old gate, seven of the first nine tests
there fail; the other two check what must keep working.

A test of the object store required five objects after a retry. The new start changed its random timing, so that the first
segment was short and a sixth held the archive's tail. It now compares the names, and requires every object in the manifest.
