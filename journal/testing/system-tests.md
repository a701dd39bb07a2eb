# One harness for the system tests, and a shorter CI

## Problem

`reproductions/` had 419 cases in 12 directories, one for each tester. Eleven Python harnesses did the same things under different
names, and six of them were near copies of two. `wait_until` had several meanings: it returned the last result, the elapsed seconds or a boolean, or raised.
Two harnesses took the first value of a case's result as "the bug shows", and nine as "the promise holds". CI ran 64 cases, so the others went stale unseen.

CI took 24.5 minutes. About 16 were `cargo test`, which runs its executables one after another.

## Options for the cases

| Option | Verdict |
|---|---|
| Keep each harness's interface as a layer over one core | Rejected: a reader would still meet eleven interfaces |
| pytest | Rejected: each case needs its own namespaces, and an open bug must match its symptom. `run.py` does both in 116 lines. |
| Rewrite the cases onto one interface | Chosen. A libcst script ported 299 Python scripts, and 25 were rewritten, most of them from asyncio. |

The harness passes `mypy --strict`. The cases are type-checked against it too, which found most of the script's mistakes before any run.
It missed one: an old call returned `None` for an error, and the new one a dictionary, which is true. A listing of every such use found no other.
A first draft of four rewritten cases kept a firewall rule for longer than the original; a comparison with the originals found that.

## Results

Both trees ran on the release executables of `88c5e264`, on a machine that builds kept at a load average of 100 to 550.

| Cases | Old harnesses | New harness |
|---|---|---|
| 383 that need no earlier release: as expected in one run | 365 | 354 |
| The other 29 on the new harness, repeated on reserved cores | | 26 as expected. The other three are below. |
| 34 that need an earlier release, with `88c5e264` in its place | | The same verdict as the old harness for each, which tests only the port |
| 2 that build a Rust program | Not run | Both pass |

The repeated cases had run out of CPU time, most in their set-up, or lacked a path in the copy that ran. No case ran on executables that have its bug, so the
port's strictness rests on the rewrite keeping each trigger, limit and comparison.

| Case | Finding |
|---|---|
| `storage/bad_sector_never_repaired.py` | Outdated on both harnesses: since the row format, its proof did not read the damaged sector. It now compares 50 proofs, and passes. |
| `isolation/map_read_stalls_sequencer.py` | Its limit of 200 ms for a p90 needs a quiet machine. It had 256 ms or more on both harnesses, and its control failed too. |
| `isolation/overload_recovery.py` | It needs idle cores, and reached the timeout of 600 s on both harnesses |
| `delivery/failover_queues_transfer_behind_backlog.py` | It passed once and failed three times. Without spare CPU, 1 to 5 of 160 transfers became part of the backlog, and took 51 to 76 s. That is [H89](../bugs/H89-failover-queues-transfers-behind-backlog.md)'s uncovered case. |
| `delivery/silent_checker_external_chain.py` | It allows one slow epoch in 40. In 150 epochs, two took 5.2 s, so a gateway returns to the silent checker. |

On `f0fb6dc4`, 373 of 378 cases were as expected. Four of the others were the unreadable sector, the silent checker and two set-ups that ran out of CPU time.
The fifth killed the controller while it wrote a rebuild, after which `host restore` failed; `recovery/recovery_with_withheld_replica.py --during-switch` now covers that.

## Runbooks

Five of the runbooks were followed on real processes: a halted chain, a stolen key, silent checkers, silent relayers and stopped hosts, the last only as far as its diagnosis.
The first one's draft could not be followed: a supervisor restarts a stopped replica, and stopping the hosts stops the aggregator, which `rebuild` needs.
That run also found that `--disk` refused a relative path of one component.

## CI

cargo-nextest runs each test in its own process, across all executables. The locks that limited concurrent clusters within one executable then do nothing,
so `.config/nextest.toml` has the same limits: a benchmark's cluster takes four of the machine's cores, and those that are pinned run one at a time.
Starting all executables at once had taken about 6 minutes, but bounds nothing, and a starved cluster misses its deadlines. Doctests still run under `cargo test`.

In one run on `0be736e2`, on 32 cores that other work shared, the 1,792 tests took 300 s, and the doctests 15 s more. Five failed. The whole of CI was not timed on an idle machine.
