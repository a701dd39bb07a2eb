# Tests that failed by chance

After one such failure in CI, every test executable ran in a loop on 8-core and 2-core virtual machines.
Most failures below needed overload: several executables at once, with load averages of 50 to 280 on 8 cores.

| Symptom | Cause | Change |
|---|---|---|
| Nodes exit with "Address already in use" | The machine's ephemeral range began at 16384 | See "Ports" in [deployment.md](../product/deployment.md) |
| The policy test's payments get `REFUSED_BY_POLICY` | They continue while their source is blocked, which the SDK allows only while its cached policy is under 10 s old | They skip the SDK's check |
| `devnet up` never starts all nodes after a SIGKILL (once) | Inferred, since the test discarded the launcher's errors: a process loses its arguments in `/proc` before it releases its locks and ports | The test waits for the last thread, and shows those errors |
| "The claims did not stop at step", early | One unanswered status poll ended the attempt while the claims were still held | Polling continues until the same deadline |
| The policy test finds no sequencer for 60 s | It killed the sequencer while a restarted replica was still behind the restart gate | It waits until all three vote; not yet repeated under overload |
| A chain whose replicas were restored in turn halts, one epoch short (once) | Inferred from the code: the test waited for the chain to answer, which two replicas do while the restored one still catches up. So it could roll back several disks at once, against the documented steps. | It also waits until the restored replica has caught up |
| `deploy wait` passes although a chain lacks its key (once) | A fault of the product. Such replicas hand over every 2 s, and the command needed each node to be ready only once, which each is as a follower. | A group must pass in one check, with a leader. A sequencer without the key is unready at once. |
| "The claims did not stop at step before_commit", after 211 ms (once) | Inferred: the held large chunk was the lazy follower's batch of committed entries, so no entry was unreplicated, and the harness gave up | It passes such a chunk and goes on. It still requires an unreplicated entry. |

With four `sequencer-failover` runs and the end-to-end tests on each of three machines, 13 of 32 runs
failed before the change to the polls, and 3 of 118 after it. The first series had more background load.

## The failover test's stalls

The three remaining failures gave the same message after 45 s, at `after_certification`. The sequencer's connection to the aggregator
missed a ping under the hold, and every later handshake timed out. Their cause is a deadlock between the hold and the sequencer:

1. A starved leader hears no follower for an election timeout, and stops leading. Its followers return, and it leads again **in the same term**.
2. That starts a new sequencer, which answers no read until it has reached the aggregator and certified the epochs that it inherited.
3. The hold passes a chunk only after a read has shown that the claims are not at their step yet. So it passes nothing.
4. The role and the term are those of the start, so the harness reports a stall "although it kept leading".

The first guess, a new sequencer, was right. Its fix covered only one that starts before the hold. To the node, the hold is a one-way
partition, and release 0.1.0 kept such a leader. Since 0.2.0 it [hands over](../replication/leader-fitness.md), which ends the deadlock. The harness then
repeats the fault on the successor. So neither the system nor the test needed a further change.

With polls and roles logged, `c15b583` showed these steps under overload. SIGSTOP of both followers for 4 s during the hold forces them:
`c15b583` stalled with the same message in 2 of 2 runs. `19794da` passed 3 of 3, and in the run whose logs were kept it handed over with `MissingNeeds([Aggregator])`.
The logs of the three original runs are gone, so the match rests on their message, step and symptoms.

Each run below is the test's trace and assertions, at alternating cadences, pinned to 8 cores of a busy machine:

| Build | Runs at once | Runs | Stalls | Other failures | Broken promises |
|---|---|---|---|---|---|
| `c15b583`, release | 3, beside the next row | 30 | 19 | 0 | 0 |
| `b76444f` with the re-signed records, debug | 5, then 8 | 70 | 0 | 3 | 0 |
| `19794da`, debug | 5 | 205 | 0 | 0 | 0 |

With 11 clusters on 8 cores, the load average was 300 to 500. In the three failures a fault was skipped because the leader changed in each of its three
attempts. The nodes' logs of that series were not kept. In the last series, 21 runs repeated a fault after a change of leader.
Of 0.1.0's 45 stalled faults, 36 were such retries. Its attempts shared one deadline, which left a retry little or no time. Since `41142dd` each has its own.

## A fixed delay in `move_faults`

`a_disk_that_is_lost_at_the_switch_of_a_peer_loses_no_entry` failed its own precondition once relayers had one more connection, which changed the schedule. It cut a link 0.8 s after
the copies, to follow the move's last check of the group. That check now ended between 0.8 and 0.9 s, saw the cut, and rightly held the move. The old process stops at 1.5 s.
The four tests now use the first delay from 0.8 to 1.2 s that follows the check, and fail if none does. Their assertions are unchanged.

## A withdrawal to a paused destination

The backlog case of `input_cases.rs` failed once on a loaded machine with "the policy of chain 2 is unknown". It paused chain 2 and then signed
withdrawals to it, which works only during the 10 s for which the client caches a policy. The refusal is right (A6). The test now signs the same
withdrawals before the pause, and submits them after it.

## The version of a backlog's epoch

`undelivered_exits_are_credited_after_a_key_rotation` failed once on a branch, whose log is lost. Load is no cause: one build passed 120 of 120 runs on a busy machine. Other seeds, which stand for
the schedules of other builds, failed in 2 of 300 runs and, on a later build, in 2 of 242. Each of the four failed only the last assertion, after all exits were credited and audited. In the two that were traced, the destination sealed
its backlog before it had taken the rotation's version, and the assertion counts only epochs of that version. So about one change of the schedule in a hundred fails it. The test is unchanged.
