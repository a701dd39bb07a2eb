# Tests that failed by chance

After one such failure in CI, every test executable ran in a loop on 8-core and 2-core virtual machines.
Most failures below needed overload: several executables at once, with load averages of 50 to 280 on 8 cores.

| Symptom | Cause | Change |
|---|---|---|
| Nodes exit with "Address already in use" | The machine's ephemeral range began at 16384 | See "Ports" in [deployment.md](deployment.md) |
| The policy test's payments get `REFUSED_BY_POLICY` | They continue while their source is blocked, which the SDK allows only while its cached policy is under 10 s old | They skip the SDK's check |
| `devnet up` never starts all nodes after a SIGKILL (once) | Inferred, since the test discarded the launcher's errors: a process loses its arguments in `/proc` before it releases its locks and ports | The test waits for the last thread, and shows those errors |
| "The claims did not stop at step", early | One unanswered status poll ended the attempt while the claims were still held | Polling continues until the same deadline |
| The policy test finds no sequencer for 60 s | It killed the sequencer while a restarted replica was still behind the restart gate | It waits until all three vote; not yet repeated under overload |
| A chain whose replicas were restored in turn halts, one epoch short (once) | Inferred from the code: the test waited for the chain to answer, which two replicas do while the restored one still catches up. So it could roll back several disks at once, against the documented steps. | It also waits until the restored replica has caught up |
| `deploy wait` passes although a chain lacks its key (once) | A fault of the product. Such replicas hand over every 2 s, and the command needed each node to be ready only once, which each is as a follower. | A group must pass in one check, with a leader. A sequencer without the key is unready at once. |
| "The claims did not stop at step before_commit", after 211 ms (once) | Inferred: the held large chunk was the lazy follower's batch of committed entries, so no entry was unreplicated, and the harness gave up | It passes such a chunk and goes on. It still requires an unreplicated entry. |

With four `sequencer-failover` runs and the end-to-end tests on each of three machines, 13 of 32 runs
failed before the change to the polls, and 3 of 118 after it. The first series had more background load.

## Still open

The three remaining failures gave the same message after 45 s, at `after_certification`. The sequencer's
connection to the aggregator missed a ping under the hold, and every later handshake timed out until the
hold ended. Why the hold passed too little is not known. The first guess was a new sequencer, which needs the
aggregator before it answers a status call, while the hold passes nothing without an answer. The hold now
begins after the sequencer's first answer, but the stall remains. No run without overload showed it.
