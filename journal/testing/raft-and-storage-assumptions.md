# What replication and storage assume

Each assumption of `crates/replication` and `crates/storage` was checked against the source of openraft
0.10.2 and lsm-tree 3.1.14. Library paths are relative to their `src/`. The claims about Linux were
reasoned from its documented behaviour and not tested. No assumption that was found wrong lost a committed
entry or gave a wrong answer within the fault model.

## Wrong, and fixed

| Assumption | What happens | Fix | Test |
|---|---|---|---|
| The leader's archive is valid, so only the importer needs to verify it. | With one corrupt block on the leader, an empty follower refused every snapshot. The group stayed at two replicas, and the leader never noticed. | The exporter verifies, and repairs the block from a peer. | `a_leader_with_a_corrupt_archive_repairs_it_and_completes_its_snapshot` |
| The log after a snapshot is still there when the snapshot has arrived. | `is_log_range_inflight` in `progress/entry` is false for a snapshot. A leader that writes more than `retained_log_bytes` during a transfer needs another transfer, without end. | A transfer pins the log, up to 16 times `retained_log_bytes`. | `a_leader_keeps_a_bounded_log_after_the_snapshot_that_it_is_sending` |
| A transfer request drops the lease once. | `disable_lease` in `utime.rs` lasts until the vote changes. Every restarted follower called it, so after a restart of both followers a pause of 0.5 to 0.9 s deposed the leader, instead of 1.4 to 1.8 s. | A restarted follower drops the lease only on a pre-vote from its own leader. | `restarted_followers_still_wait_for_the_lease_of_a_paused_leader` |
| A store that lacks a file does not open. | Without `state/current` or the tree's `current` (`Tree::open`), it opened empty and deleted the archive. That is a disk loss which no operator chose. | Both are errors that name the file. | `missing_pointer_file_is_corruption_and_deletes_nothing` |
| openraft validates a peer's request. | Consecutive entries and a committed vote are only `debug_assert`s in `following_handler`. Our log would panic on a gap, and a committed vote for the receiver makes it leader (`become_leader`). No correct peer sends either. | `request_checks.rs` refuses them. | Its unit tests |
| An election finishes however slow the disks are. | `run_save_vote` blocks the core task while the election timer runs. With syncs of 500 ms, no leader was elected. | See [slow-disks.md](../replication/slow-disks.md). | `an_election_takes_three_slow_syncs` |

## A corrupt archive

A snapshot used to replace a corrupt archive, but only by accident: nothing sends one to a replica that is
up to date, and openraft ignores a snapshot that is not ahead of the commit index.

| Option | Verdict |
|---|---|
| Verify the follower's prefix before a snapshot reuses it | It reads the whole history for each snapshot, and still needs a snapshot to happen. |
| Discard the store when a block is corrupt | Unsound. It is a disk loss at a time that nobody chose, and three replicas with one bad block each would lose everything. |
| Copy the block from a peer | Chosen. Archives are identical, and a block's checksum covers its offset. |

A failed read writes the block's offset to a marker file and stops the process. After the restart gate, the
replica asks its peers for that block and for the corrupt ones that follow it. An export repairs without a
restart. Not repaired: a block that the state machine reads while it loads (the newest epochs), a read that
fails with an IO error, a short segment, and the tables. Nothing scans the archive in the background, so a
block that nobody reads stays corrupt.

## openraft: confirmed

| Assumption | Checked in |
|---|---|
| A vote is durable before it is granted or a candidate's request is sent. | `run_save_vote` awaits `save_vote`; `handle_vote_request` responds on `IOFlushed` |
| A follower acknowledges only synced entries, also those that it had already. | `handle_append_entries`; `UpdateIOProgress` waits for earlier IO. Recovery syncs each segment. |
| The leader sends before its own sync, and counts itself only after it. | `run_append_entries`, `handle_local_io` |
| An entry may be applied before the local sync. | `next_progress_driven_command`. Our flush waits for the log. |
| The commit index need not be stored. A state that is ahead of the log is accepted. | `get_initial_state` in `storage/helper.rs` |
| Truncations and purges need not be durable. | A reply claims only the entries of its request, and each of our records names its predecessor. |
| The log is purged only behind a snapshot that is installed, and not under a reader. | `Command::condition`, `try_purge_log`, `lingering_replications` |
| Applying does not race with a snapshot's purge (openraft issue 2116). | `next_progress_driven_command` waits for the accepted snapshot. |
| An old snapshot is ignored. One from beyond the sender's term panics. | `install_full_snapshot`. `receive_snapshot` refuses the second. |
| Our snapshot may be newer than the one that openraft has registered. | `on_building_snapshot_done` only advances; `trigger_purge_log` clamps. |
| Dropping empty appends cannot make an old reply confirm a later read. | `drain_acked` keeps the earliest sending time of each log id. |
| ReadIndex needs a round that starts after the call, and uses no lease. | `handle_get_linearizer` |
| A leader that is transferring refuses reads and writes, and campaigns if the transfer times out (issue 1747). | `ensure_leader_handler`, `elect_if_due` |
| A pre-vote stores nothing, and a rejection spreads a higher term. | `handle_pre_vote_req`, `handle_pre_vote_resp` |
| A rolled-back leader does not resume its term, also not from a peer's reply. | `startup` with `enable_leader_restore` off; replies are adopted uncommitted. |
| `enable_elect` stops only the timer. | `elect_if_due`. Our triggers, transfers and `initialize` each check `may_campaign`. |
| A follower's rollback resets its progress. | `allow_log_reversion` in `progress/entry` |
| The membership never changes. | Nothing calls `change_membership` or `append_membership`. |
| A panic or storage error in openraft stops the process. | The node's panic hook aborts; `publish_roles` panics on `Fatal`. |

The chain and the aggregator do not rely on a proposal's term: each command names its parent, and one with a
stale parent has no effect. A chain's call is cancelled when its sequencer ends, so it cannot use a later
term's confirmation.

## lsm-tree: confirmed

| Assumption | Checked in |
|---|---|
| An ingestion is atomic and durable, and its write errors are returned. | `table/writer`, `tree/ingest.rs`, `version/persist.rs`, `rewrite_atomic` |
| The first table that holds a key has its newest value (lsm-tree issue 315). | Fixed in `version/optimize.rs`. Our `get` equals `get_internal_entry_from_tables`. |
| Sequence numbers keep ascending across a restart. | `get_highest_seqno`, the scanner and both iterator directions add an ingested table's number. |
| A view survives compaction at `SeqNo::MAX`. Issue 321 concerns only reads at an older number. | A table's file is removed when its last reference is dropped (`table/inner.rs`). |
| A tombstone is dropped only in the last level. | `merge_tables` |
| Recovery removes unlisted files, and fails on a missing table. | `recover_levels` |
| Old version files are removed. | By each compaction, not by an ingestion (`maintenance`) |

No test had reached an intermediate level, which takes 64 MiB.
`views_keep_their_contents_through_compactions_of_several_levels_and_restarts` now does, with 8 KiB tables.

## File system

| Assumption | Verdict |
|---|---|
| `fdatasync` covers a file's length, and a new name needs a sync of its directory. | Each create, link and rename that recovery needs is followed by one. |
| A failed write or sync is never retried. | The log and the flush panic. The restart reads the log with `O_DIRECT`, and cuts the archive back to the last flush, so it trusts no page that the failure left in the cache. |
| A torn append keeps the earlier records of its block. | The append rewrites them unchanged. A disk that garbles the sector instead causes a rollback, which the gate covers for one replica. |
| A hard-linked segment never changes. | Only full segments are linked. A repair writes the original bytes. |
| A sync through a reopened descriptor reports an earlier write error. | Only while the inode is cached. It affects an archive segment that filled since the last flush; the block's checksum then fails, and it is repaired. |

## Limits that remain

- A follower that is connected but slower than the leader postpones the leader's purge without a bound.
- openraft loads up to 1,024 committed entries before it applies them, whatever their size.
- If a follower fails to reconnect to a leader that is still alive, it has no lease for the rest of the term.
- An interrupted import's files stay until the next import or restart.
- Without `O_DIRECT`, a restart after a failed sync can read log records that are only in the page cache.
