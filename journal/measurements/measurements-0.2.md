# Measurements of release 0.2.0

[Performance](../../docs/performance.md) has the commands, hardware and targets. Every benchmark run here passed its checks.
"Wait" is the time that the 32 virtual CPUs waited for their host's, summed over a whole run with its set-up and audit.

## The peak, against 0.1.0

In this order on one machine, both built without LTO and with 16 codegen units. No run was discarded.

| Commit | Seed | p50, ms | p99 | Maximum | Worst chain's p99 | Nodes' cores | PSS, MiB | Written, MiB | Stored a row, B | Wait, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `c15b583` | 8101 | 188 | 380 | 584 | 428 | 15.4 | 5,011 | 10,198 | | 299 |
| `1535593` | 8101 | 107 | 289 | 501 | 373 | 17.1 | 7,199 | 9,144 | 3,258 | 156 |
| `c15b583` | 8102 | 251 | 1,091 | 1,407 | 1,151 | 17.8 | 5,062 | 9,800 | | 455 |
| `1535593` | 8102 | 249 | 604 | 1,134 | 819 | 18.4 | 7,252 | 7,875 | 3,076 | 431 |
| `c15b583` | 8103 | 209 | 338 | 466 | 386 | 18.2 | 5,112 | 10,310 | | 351 |
| `1535593` | 8103 | 125 | 413 | 619 | 495 | 17.7 | 7,234 | 8,921 | 3,222 | 150 |

The medians of p99 and of cores lie within 0.1.0's range, although 0.1.0 waited longer for the host in each pair. With waits of at most
21 s, it [had a p99 of 263 to 267 ms](performance-0.1.md#the-customers-peak). The extra 2.1 GiB were not traced.

## Abuse and sick nodes

Commit `a8ae98a`, in this order on another such machine. No deadline was missed.

| Scenario | Seed | p50, ms | p99 | Maximum | Worst chain's p99 | Nodes' cores | PSS, MiB | Stored a row, B | Wait, s |
|---|---|---|---|---|---|---|---|---|---|
| `abuse-baseline`, 30 s | 8111 | 136 | 309 | 483 | 391 | 17.0 | 6,430 | 3,326 | 145 |
| `abuse`, 30 s | 8111 | 282 | 923 | 1,827 | 1,131 | 16.9 | 6,995 | 3,177 | 212 |
| `sick-sequencers`, 60 s | 8112 | 126 | 462 | 7,490 | 6,817 | 18.6 | 7,587 | 3,236 | 196 |
| `sick-aggregator`, 135 s | 8113 | 114 | 1,828 | 3,144 | 2,579 | 18.7 | 8,936 | 2,985 | 180 |

| Fault | Target | p99 of the next 5 s, ms: the target | Other chains | Other chains in the previous 5 s |
|---|---|---|---|---|
| Stalled disk | Chain 0 | 5,211 | 6,166 | 434 |
| The sequencer crashes beside a dead replica | Chain 1 | 5,045 | 5,487 | 3,440 |
| A follower does | Chain 2 | 4,764 | 5,469 | 3,459 |
| Cut from the aggregator | Chain 3 | 5,211 | 6,004 | 440 |
| Cut from the checkers | Chain 4 | 4,652 | 5,954 | 443 |
| Cut from the relayers | Chain 5 | 7,211 | 2,823 | 439 |
| Stalled disk | Aggregator | | 168 | 308 |
| Isolated leader | Aggregator | | 2,964 | 2,856 |
| Crash beside a dead replica | Aggregator | | 295 | 363 |

The six chains' faults began within 0.6 s of each other, and each row's "other chains" include the other five, so it does not show the healthy chains.
The 2,856 ms before the aggregator's isolation, 4 to 9 s after its stalled disk had resumed, are unexplained.

`idle`, `highest-rate`, `busy-neighbours`, `shifting-peak`, `spam` and the fixed cadence were planned, and not run for lack of time.

## Twelve hosts

One run each, with a seal delay of 35 ms. The hosts were not ranked by speed.

| Commit | Run | p50, ms | p99 | Other figures |
|---|---|---|---|---|
| `0ae4d25` | `peak`, 170 s, seed 7010: windows between [six faults](performance-0.3.md#failures) | 104 to 113 | 148 to 170 | 23.9 cores; PSS 9.3 GiB; 10.9 kB written and 3,009 B stored a transfer |
| `5b9ac30` | `peak`, 45 s, zones 60 ms apart | 476 | 554 | Worst chain 572 ms; no election |
| `5b9ac30` | `highest-rate --rate 130000`, 30 s | 201 | 477 | Worst chain 761 ms; 38 cores; PSS 11.6 GiB; 5,230 B written and 2,234 B stored; no election |
| `5b9ac30` | `one-source --rate 200000`, 20 s | 601 | 3,992 | 204,000 exits/s in the two best 5 s windows; the sequencer used 3.2 cores over 25 s; audit 74 s |

## The host faults again

`peak` for 150 s on the same 12 hosts, with seed 7014, commit `9f83977` and default settings. All 2,250,739 rows passed every check,
through a power loss of every host. Against `0ae4d25`, the p99 of the next 5 s fell from 850 to 518 ms for the busiest sequencer's
host, 629 to 543 for the aggregator's, 2,127 to 750 for a zone, and 658 to 514 for a power loss. `a4e6ce8` is the likely cause, but
the commits differ in more. Which aggregator replica led was not recorded.

## The peak on a busier host

`peak` for 30 s, seeds 8201 to 8203, alternately. The virtual CPUs waited 363 to 544 s in each run, and every run passed.
The p99 was 2,264, 1,385 and 1,384 ms for `c15b583`, and 1,144, 1,056 and 608 ms for `d62593c`.

## Six scenarios against 0.1.0

Seeds 9301 to 9303, alternately on a 32-core machine that ran nothing else, both built without LTO. `cd534d4` generated the traces for both.
Each cell lists the runs in order. No run was discarded.

| | `c15b583` | `cd534d4` |
|---|---|---|
| Wait over all six scenarios, s | 31, 7, 769 | 12, 24, 727 |
| `peak`: p99, ms | 270, 266, 263 | 126, 126, 322 |
| Its nodes' CPU time, s | 963, 907, 874 | 1,024, 1,020, 1,090 |
| `shifting-peak`: p99, ms | 278, 269, 272 | 184, 185, 209 |
| `spam`: p99, ms | 269, 266, 267 | 130, 127, 123 |
| `peak` beside 16 spinning shells: p99, ms | 683, 641, 821 | 204, 185, 249 |
| `idle`: CPU time in 21 s | 34, 35, 36 | 23, 23, 22 |
| `highest-rate --rate 170000`: p99, ms | 2,239, 1,632, 31,707 | 9,592, 5,541, 9,802 |
| Its nodes' CPU time, s | 481, 486, 689 | 709, 641, 694 |

The last two rows are a regression. [300 busy chains](many-chains.md) has a profile, and the change that ended it.

## After the overload delay

Seeds 9401 to 9403, alternately, after one untimed run at 170,000/s of each commit. Each commit generated its own traces. Every run passed, and none was discarded.

| | `c15b583` | `692296d` |
|---|---|---|
| Wait over all three scenarios, s | 356, 67, 84 | 331, 100, 285 |
| `peak`: p99, ms | 476, 270, 269 | 264, 162, 281 |
| `peak` beside 16 spinning shells: p99, ms | 1,167, 941, 1,168 | 508, 313, 225 |
| `highest-rate --rate 170000`: p99, ms | 5,691, 7,226, 6,785 | 3,303, 2,267, 1,896 |
| Its nodes' PSS, GiB | 11.3, 10.7, 11.5 | 14.1, 11.8, 12.8 |

The peak was far above the 126 ms of `cd534d4`. The suspect was the gateway's wider spacing of calls, which a burst could start. So another machine ran
`peak` for 30 s with and without it, on seeds 9410 to 9412. The spacing did no harm, and the p99 followed the host's wait.

| | `692296d` without `00ac490` | `692296d` |
|---|---|---|
| Wait, s | 5, 63, 18 | 2, 1, 6 |
| p99, ms | 131, 165, 153 | 129, 129, 135 |
| The worst chain's p99, ms | 153, 200, 180 | 148, 153, 165 |
| The nodes' cores | 15.1, 15.6, 15.5 | 14.2, 13.9, 14.7 |
