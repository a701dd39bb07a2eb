# The aggregator under thousands of chains

**Question for a quiet machine:** does the main job run on 2,000 chains, once delivery is pushed and membership is partial?

**It did not.** `peak --chain-count 2000 --duration-s 20` on 32 AMD EPYC cores, at `c33fe973`, settled 68 of 300,056 transfers. The network started in 19 s, and
then no chain had a certificate from the second second of the load until after its end. A quarter of the CPU was idle.

## Cause

| Evidence | Reading |
|---|---|
| Followers found the aggregator's leader silent for 0.6 to 2.8 s, four times in 30 s | Raft shared one runtime with 7,300 connections |
| Each aggregator replica used 0.7 cores, and two had 1 GB. Copies, `malloc` and page faults led the profile. | Every request, a redirect too, built the future of the largest call |
| A destination's certification averaged 30 s, and a source's 1.1 s. 72,505 connections were opened. | By reading: only the leader that confirmed an epoch's checkpoints accepts it. So an election makes each chain check up to 16 epochs again. The checkers then wait for the aggregator, and each epoch is hedged to all 27 of them. |
| | By reading: a checkpoint that was not among the last 64 took the state's lock twice and a blocking thread, so a backlog made each confirmation dearer |

## Changes

1. Raft, the clocks and the proposer have their own runtime.
2. A redirect is answered before the large future exists, and rare calls are boxed.
3. The last 4,096 checkpoint hashes are kept outside the state's lock. A recovery command or a loaded snapshot clears them.
4. An epoch asks at most three checkers beyond its threshold before it pauses.
5. A chain's search for the leader slows with the chain count.

**They were measured only together,** and with the admission changes that landed between the two builds. No test reproduces the collapse: it needs a machine of its own.

| 2,000 chains, 15,000 transfers/s for 20 s, one run each | `c33fe973` | `c2e00704` |
|---|---|---|
| Settled, of 297,141 that are claimed | 68 | All, with every check passed |
| Missed deadlines; elections and handovers | 7,947; 59 | 0; 0 |
| p50; p99 | None | 3.5; 12.5 s |
| Mean ms: source commit, certificate, delivery, destination commit, certificate | 63, 1,133, 469, 293, 29,699 | 436, 553, 132, 400, 563 |
| Cores: aggregator, chains, gateways | 2.3, 14.2, 3.7 | 0.7, 16.0, 1.5 |
| Connections opened; PSS | 72,505; 13.8 GiB | 19,743; 13.7 GiB |

## What stands in the way

- **The small epoch.** 64,760 epochs took 6 ms of the chains' CPU each, with their idle cost. A p99 of 1 s at 4,000 chains needs the cheaper epoch.
- **The busiest chain** had all of the slowest 1%. It refused 454,117 calls, whose retries wait for seconds ([H122](../measurements/after-pushed-delivery.md#a-regression-on-a-saturated-machine)).
- **Process ids.** 4,000 idle chains reached 32,617 threads during their start, where `kernel.pid_max` is 32,768, and a replica aborted without a message.
- **An election of the aggregator under this load is unmeasured.** The repeated checks remain until the checker submits the header.
- On the same machine, a later run with 1,000 chains left 19,380 transfers unfinished. Other guests took 27% of its CPU, a sync took 470 ms, and the earlier runs' data had made the disk guard limit claims.
