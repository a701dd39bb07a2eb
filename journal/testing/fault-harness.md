# Fault harness

## Problem

Faults must hit real processes of the unmodified `buttonwood` binary, with nothing installed beyond
a stock Linux, and a run must show that each one really happened. All figures below are from a debug
build on a 32-core machine whose load average was 40 to 160 from other work. They show that the faults
work, not how fast the system is.

## Decisions

**Partitions: userland proxies, only where a trace cuts.** A packet filter needs extra tools, and cannot
tell two processes on loopback apart. One proxy for each client and server identifies both without reading
TLS. A held direction delivers nothing, not even the close: a reset would trigger the fast failover and
hide every timeout. One chain at 300 chains needs up to 51 listeners (computed), so `all` needs 15,000.

**Pipeline steps: check, then pass.** A plain hold does not work. The transport closes a silent connection
after 1.3 s and a leader steps down after 0.9 s, so an earlier epoch without the claims would block the
way for good; at the fixed cadence the hold would have to last 10 s. A fixed delay depends on the machine's
speed. Instead the harness numbers the held chunks, asks where the claims are, and passes only chunks that
were read before a negative answer. In the first 16 cases, 4,769 to 5,000 of 5,000 claims were unanswered at
the signal. The claims span several epochs, so 3 to 32 of 32 samples were exactly at the step in the runs
that we looked at.

**Power loss: shut down a loop-mounted ext4 image.** SIGKILL leaves the page cache. With
`EXT4_IOC_SHUTDOWN` and `NOLOGFLUSH`, a file with 20,000 synced and 55 unsynced bytes came back with 20,000.
A 100-byte append and `fdatasync` took 7.2 ms on the image and 2.8 ms outside it (one run of 200 each), so
only traces with a power loss use it. A shell that waits on a pipe unmounts the image, also after SIGKILL
of the benchmark; that and the fallback for other users were tried once each.

**Full disk: `RLIMIT_FSIZE`.** A wrapper of `Host`'s file system would miss the key-value library's own
files, and a small file system for each replica needs root. The limit fails every write of the real binary.
The error is `EFBIG`, not `ENOSPC`.

**One disk at a time is enforced by the run.** Spacing in the trace is not enough: during a disk stall,
faults that were 2 s apart ran 10 s late.

## Mistakes in the harness

- A disk fault first asked whether the previous replica had caught up only when it was due itself. In the
  three-step case that replica is down by then, so the rollback came after the partition and tested nothing.
  A task now follows each catch-up from the start.
- On an overloaded machine one pipeline step was never reached; the chain kept settling, so its leader had
  probably changed. The step is now tried again with new claims.
- Replays went to dishonest chains, which need not answer, and were reported as never answered.
- In `random-faults` a slow spam action ran into a power loss. The dishonest actions now come last.
- A test paused a sequencer forever while a peer restarted. The chain stopped, as the restart gate
  requires. The test now pauses the aggregator's leader, whose peers do not restart.
- The checker excused a fault's target from finishing its rows for the whole run. Now only a fault that
  outlasts the load does.

## Bugs found in the system

None. The five scenarios passed, as did `random-faults` with seeds 3, 6 and 7 (70 s, 600 transfers/s) and 8
to 11 (90 s, 1,000/s) on 6 chains, and one trace on 30 chains at 1,500/s with 20 kills, pauses, partitions,
disk faults, duplicates, prefills and a power loss. Seeds 2 to 5 first failed through the replay and spam
mistakes above; of those only seed 3 was run again.

## The checks can fail

Each row removes one safeguard in a copy of the tree, and runs the small version of a scenario once.

| Removed | Scenario | Caught by |
|---|---|---|
| Transfer-id look-up in the draft | `process-failures` | `single_execution`, `certified_exit`, `balances`, `conservation`, `audit` (88 violations) |
| Transfer-id look-up in committed epochs | `process-failures` | The same (687) |
| Nullifier check in the sequencer | `process-failures` | `node_exit`: the protocol refuses the epoch when it is applied |
| Nullifier check in the sequencer and the protocol | `process-failures` | `single_credit`, `balances`, `conservation` |
| Commit before certification | `sequencer-failover` | `recovery` (replicas at different heights), `completion`, `audit` |
| The restart gate | `disk-loss` | `completion`, `deadline`, `recovery`, `node_exit`. The chains halt with "has lost data". |
| Refusal of earlier incarnations | `disk-loss` | `recovery` |
| The log's checksums | `disk-loss` | `node_exit`, `completion`, `recovery` |
| Syncs of buffered files, such as the archive | `process-failures` | `node_exit` after the power loss, `completion` |
| The log's sync and `O_DIRECT` | `process-failures` | `recovery` (replicas are back at height 0), `completion` |
| The log's sync alone | `process-failures` | **Not caught.** A direct write has reached the image, which has no volatile cache. |
| ReadIndex alone | `partitions`, `sequencer-failover` | **Not caught.** A leader without a quorum steps down after 0.9 s, before another can be elected. |
| That step-down alone | `partitions` | Passes, as it should: ReadIndex holds |
| ReadIndex and that step-down | `partitions` | `height_order`, `status_order` (2 violations) |
| A new sequencer's wait for inherited epochs before a read | `sequencer-failover` | **Not caught** |

The first removal of the gate was not caught either. It still sent the gate's first probe, whose 1.8 s
timeout kept the two stale replicas from an election until the partition had ended.

## A second reader's review of the changed tests

A reviewer who wrote none of them read every change to a fault test's limits, timing or workload. None hid
a defect, but six were weaker than before, and each is strict again:

| Weaker | Now |
|---|---|
| The endless pause moved from a chain's sequencer to the aggregator's leader. The old test was wrong, because a later restore needed the paused replica at the gate. | A test of its own pauses a sequencer forever. |
| A pipeline step had three attempts of 30 s, for any cause | One 45 s deadline, and another attempt only after a change of leadership |
| `random-faults` put spam, lies and floods last, so no restart followed them | They come first, and later faults wait until they have ended. |
| Any endless fault on the aggregator excused every unfinished row | Only one that leaves a group without a quorum does. |
| A replaced replica had less time to try to rejoin | 2.5 s cut off and 4 s to rejoin, as at first |
| The simulation accepted proofs under the registry from before a key rotation at any time | Only until that chain has shown a later version |
