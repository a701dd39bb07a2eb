# Tests that failed by chance

After one such failure in CI, every test executable ran in a loop on 8-core and 2-core virtual machines.
Most failures below needed overload: several executables at once, with load averages of 50 to 280 on 8 cores.

| Symptom | Cause | Change |
|---|---|---|
| Nodes exit with "Address already in use" | The machine's ephemeral range began at 16384 | See "Ports" in [deployment.md](deployment.md) |
| The policy test's payments get `REFUSED_BY_POLICY` | They continue while their source is blocked, which the SDK allows only while its cached policy is under 10 s old | They skip the SDK's check |
| `devnet up` never starts all nodes after a SIGKILL (once) | Inferred, since the test discarded the launcher's errors: a process loses its arguments in `/proc` before it releases its locks and ports | The test waits for the last thread, and shows those errors |
| "The claims did not stop at step", early | One unanswered status poll ended the attempt while the claims were still held | Polling continues until the same deadline |
| The same message after 45 s | Inferred from the code: a new sequencer needs the aggregator before it answers, and the hold passes nothing without an answer | The hold begins after the sequencer's first answer |

With four `sequencer-failover` runs and the end-to-end tests on each of three machines, 13 of 32 runs
failed before the last two changes, and 0 of 35 after them. The first series had more background load, and
the two changes were not measured separately. `before_commit`, at which three injections failed in the first
series, still gives up after one unanswered status call.
