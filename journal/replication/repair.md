# Finding and repairing damaged data

## Problem

Three faults were reproduced on real processes (`crates/cli/tests/end_to_end/damaged_data.rs` failed on each):

- A corrupt table aborted its replica at every read, compaction or start that met it.
- Each corrupt archive block aborted the sequencer that read it. Unread damage stayed.
- A replica whose `data/` was deleted kept acknowledging, because `fdatasync` succeeds on an unlinked file.

## Tables

| Option | Why not, or why |
|---|---|
| Delete the directory and restart on an empty disk | It turns a flipped bit into a disk loss. A scan that finds old damage on two replicas within a minute would then lose committed entries. |
| Restart, then copy a peer's state and keep the log | Safe, but the group has two members for the whole copy, and damaged replicas must agree on who goes first |
| **Copy a peer's state while running** | The replica keeps voting and acknowledging, and needs no coordination |

The copy is advanced from the replica's own log to exactly its applied entry, in a second state machine, and then exchanged.
openraft sees only a flush. Installing it as a Raft snapshot does not work: openraft ignores a snapshot that is not ahead of
the commit index. The second option remains for damage that is met at a start or while applying.

A replica that rebuilds at its start must answer the restart gate's probes. Otherwise its restarted peers apply nothing, and
neither may have a flush that reaches the start of its log. So it runs on an empty substitute store until then.

## A state that ends before the log

A replica forgets its commit index in a restart, and applies nothing until there is a leader. If the damaged replica has the longest
log, the restart gate allows no other leader, so its peers never reach the entry at which its log starts.

| Option | Why not, or why |
|---|---|
| Apply the peer's entries up to the log's start | That entry is not known to be committed. If the log is damaged too, its newest chain can start anywhere. |
| Start Raft without a state, and claim the log's start as applied | The same, and a leader could send no snapshot |
| **Prepend the peer's entries to the log** | Logs that share an entry agree on all earlier ones, so it needs no commit index |

Recovery follows the newest chain, so the whole log is written again, and a torn write would lose its end. The batch is therefore
written with a wrong checksum in its first record, which a second write corrects.

## Scan rate

A rate for each replica suits either 9 replicas on a machine or 900, not both. The rate is therefore a host's, divided by the
number of replicas whose records have the same host address, which needs no communication. A pass is charged 256 KiB for its
wake-ups, so by calculation each of 900 replicas on one machine pauses 76 s between passes. Tables and archive have separate passes: a corrupt table can stop the process, and an archive can take a week.

## A deleted directory

Watching with inotify, or polling, leaves a window in which the replica acknowledges. So each log write compares the file at
the segment's path with the open one, after the sync. A length or
modification time that has changed since the last write makes it read its last record back, which catches `cp` over the open file and tolerates `touch`.

## Wrong guesses

- A peer first served only archive bytes that it had written to files. In an idle group, a truncated replica had written
  further than its peers, which still buffered those bytes, and was never repaired.
- A flipped bit in `identity` looked like another node's directory. The file now ends with a checksum, which the scan adds
  to files of release 0.1.0.

## Limits

- If all three replicas have an unreadable table, none can export a state. Merging key ranges from several was not built.
- The scan of tables reads through the page cache, so it sees a bad sector only once the page has been evicted.
