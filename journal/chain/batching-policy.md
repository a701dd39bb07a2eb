# One batching policy

## Problem

At `cd4a320`, steady seconds of `peak` had a p99 of 125 ms, but whole runs 150 to 600 ms. A sequencer multiplied its seal delay by up to 12 while its
thread [waited in the run queue](../measurements/hub-latency.md#batching-under-load).

The stage metrics named the cause. With `--scale 0.25` on 8 cores, the mean times were these:

| Scenario | p99 | Until the source's commit | Its certificate | Delivery | The destination's commit | Its certificate |
|---|---|---|---|---|---|---|
| `peak` | 306 ms | 80 | 10 | 14 | 37 | 11 |
| `shifting-peak` | 628 ms | 140 | 13 | 14 | 72 | 14 |
| `busy-neighbours` | 943 ms | 260 | 13 | 12 | 125 | 15 |

Waiting for a CPU cost a few milliseconds, and the reaction to it hundreds. The controller integrated its error, so any lasting wait above
0.5 ms, which a neighbour can cause whatever the nodes do, drove it to the limit. Inside its band it never came back.

By itself, the run-queue signal now lengthens only timeouts. It lengthens epochs only [in a busy network](../measurements/many-chains.md#the-overload-delay).

Unless stated otherwise, runs are 10 to 20 s on an 8-core AMD EPYC virtual machine, at `--scale` 0.17 to 0.25, with every check. Variants alternate on one
machine. Its host's load changed the p99 of one variant by up to a factor of two, so single runs resolve only large effects. The *burst trace* takes a
`shifting-peak`'s bursts and puts one in every 2 s.

## The policy

A sequencer adds to its delay what its recent epochs took from seal to certificate beyond the fastest one. That covers its disk, its CPU and the hub. It is
proportional, so this addition stays within twice its cause, and it halves with each epoch once the cause is gone.

| Change, alone | p99 before | After |
|---|---|---|
| No run-queue signal, and a delay of 40 ms instead of 48: `peak`, one run | 306 ms | 196 ms |
| The same: `shifting-peak` | 628 ms | 273 ms |
| The same: `busy-neighbours` | 943 ms | 351 ms |
| No queueing signal either: `shifting-peak`, one run | 273 ms | 577 ms, so it stays |
| A tolerance of 15 ms instead of 25, and the first 40 ms count twice: burst trace, median and range of 5 | 228 (178 to 261) | 186 (181 to 209) |
| The same on a second machine, at a higher load, of 4 | 280 (195 to 340) | 248 (237 to 282) |
| From there, 10 ms and three times, reacting to a single slow epoch: the first machine | 186 | 221 (175 to 238). Not adopted. |
| The same: the second | 248 | 243 (194 to 256) |

## Overload

That signal follows certificates, so it comes late, and it was capped at 300 ms. A machine that ran out of CPU first got up to eight small epochs from every chain. On 6 hosts of 4 cores,
20,000 transfers/s collapsed: p99 was 12 to 50 s, with 458 elections and hand-overs. Now a small batch also waits while the oldest epoch in flight is overdue, and the cap is 500 ms.
That epoch's age is known at once, and the batch could not be certified before it anyway.

| p99 on one machine of 8 cores, one run each | `cd4a320` | Without holding, and 300 ms | Now |
|---|---|---|---|
| `peak --scale 0.6` | 1,042 ms | 574 ms, in an earlier build | 393 ms |
| `peak`, all 300 chains | 1,350 ms | 10,366 ms; 2,977 in an earlier build | 1,632 ms |
| The same at 20,000/s | 3,076 ms | | 2,067 ms |
| `peak`, all 300 chains, for 70 s | 4.0 s | | **21.5 s** |
| Burst trace at 0.25, three runs | | 120, 155 and 130 ms | 131, 140 and 156 ms |
| `busy-neighbours --scale 0.25` | | 167 ms | 161 ms |

The last two columns include the replicas' cheaper epochs, apart from the earlier build. The collapse on 6 hosts was not rerun.

**Lasting overload is worse than at `cd4a320`.** In the 70 s run, some transfers stalled for 25 s from second 56, mostly in delivery, and the load generator fell 6 s behind. Every check passed. Counting queueing
beyond 40 ms four times brought the epochs to their minimum of 630 a second, but the same stall came at second 55, with a p99 of 15.5 s and a worse p50. So that was not adopted, and the number of epochs is not the whole cause.
Relayers took 42 and 48 CPU seconds against 31, which suggests that destinations changed relayers; their second ranking falls at that time. A starved leader can still fail its 1 s probe of the relayers.

## How the number of epochs follows the rate

A chain with λ arrivals a second and a delay D seals 1/(D + 1/λ) epochs a second. An event simulation replayed `shifting-peak` through
seal rules, with 15 ms from seal to certificate on average and unlimited CPU:

| Rule | p99 | Epochs/s | In a burst |
|---|---|---|---|
| 48 ms | 133 ms | 3,935 | 5,322 |
| **40 ms** | 118 ms | 4,438 | 6,256 |
| 35 ms | 109 ms | 4,834 | 6,966 |
| Sources wait 50 ms, destinations what is left of 95 ms after the source epoch's oldest exit, and at least 30 | 119 ms | 4,412 | 6,126 |
| The same, and busy sources wait less | 118 ms | 4,261 | 6,146 |
| Instead with the age of each exit | 121 ms | 3,986 | 5,420 |

So 4.75 times the rate makes only 1.4 times the epochs. Exits and credits already share epochs. Each exit's age would save about 8% of them at the
same p99, but a sequencer that [sleeps through input](sequencer-core.md#sleeping-through-input) sees neither arrival times nor a more urgent credit, and that saves 10%. Neither age rule was built.

Sealing all chains in phase, with period T, gives a worst case of 2T and one certification instead of 2D and two. By calculation, the median chain then needs
14% more epochs for the same worst case, and all 900 processes would wake together. It was not built.

## The gateway

A stream held operations for up to 8 ms, and then the coalescer spaced its calls by 5 ms for each one in flight. Now only the coalescer waits, 2 ms for each, and a
stream starts no task for its groups. On a quiet host, the p99 was 109 and 113 ms before, 109 twice after, and 107 without any spacing. The gateways' CPU, relative to
the chains', was unchanged, and 4% higher without spacing. So this is a simplification, with no gain that the runs resolve. The spacing stays for slow sequencers.

Once a chain has refused a call as overloaded, the gateway refuses that client's excess itself. Before, 380,000 operations a second reached the busiest sequencer's main
thread only to be refused. Its gain was not measured here.

Credits are already pushed, and a relayer forwards at once, so neither had a wait to remove.

## The hub's CPU

The profiles are flat: 29 to 45% is in the kernel, and no function outside it has more than 7%.

| Change | Effect | |
|---|---|---|
| One thread for every hub node | The hub's CPU -20% | |
| Only for checkers, at full size | -19%, or 0.2 cores | Adopted |
| Only for relayers; only for the aggregator | -24% and -21%, or 0.25 cores each | Rejected: one thread would limit the highest rates and 1,000 chains |
| mimalloc in checkers, relayers and the aggregator | None | |
| Hub threads poll at most every 0.5 to 1 ms | None beyond one thread's | |
| A scheduler slice of 0.1 to 1 ms, through `sched_setattr`, beside spinning processes | p99 257 to 395 ms in 6 runs, against 273 to 351 ms in 4 | Dropped |
| Replicas at nice 5, and a short slice for the hub | p99 364 ms against 273 ms, one run | Dropped |

## Full size

300 chains for 14 s on a 32-core machine that ran nothing else, one run each. The build had the changes above, and the
replicas' io_uring and main-thread apply. A 14 s trace has two bursts, so it is harsher than the 60 s one. "Wait" is the virtual CPUs' total wait for the host.

| Scenario | Tolerance, gain | p50 | p99 | Steady seconds | Worst chain | Nodes' CPU | Wait |
|---|---|---|---|---|---|---|---|
| `peak` | 25 ms, 1 | 89 | 140 | 126 to 139 | 169 | 268 s | 4 s |
| `peak` | 15 ms, 2 | 97 | 199 | 129 to 245 | 242 | 264 s | 36 s |
| `peak`, checkpoints after 5% of the chains instead of 10%, checkers and relayers on one thread | 15 ms, 2 | 86 | 147 | 123 to 128 | 174 | 252 s | 5 s |
| `spam` | 15 ms, 2 | 91 | 148 | 126 to 145 | 184 | 272 s without the spammer | 6 s |
| `shifting-peak` | 25 ms, 1 | 95 | 286 | 125 to 133 | 379 | 250 s | 6 s |
| `shifting-peak` | 15 ms, 2 | 100 | 321 | 126 to 164 | 361 | 248 s | 21 s |
| `shifting-peak`, all but gateways on one thread | 15 ms, 2 | 98 | 295 | 124 to 151 | 339 | 238 s | 7 s |
| `shifting-peak` | 10 ms, 3 | 105 | 281 | 129 to 153 | 318 | 240 s | 21 s |
| `busy-neighbours` | 25 ms, 1 | 144 | 394 | 170 to 269 | 498 | 242 s | 38 s |
| `busy-neighbours` | 15 ms, 2 | 139 | 262 | 182 to 275 | 311 | 238 s | 45 s |

In the first row, the stages' means were 44 ms until the source's commit, counted from each epoch's oldest operation, 11 for its certificate, 10 for delivery, which includes the
destination's sleep, 20 until its commit and 11 for its certificate. Their p99s were below 75, 35, 50, 50 and 35 ms. The more frequent checkpoints shortened a certification by about 1 ms, and cost the aggregator 0.1 cores.

**The targets of 120 ms and 10 cores are missed.** Steady seconds take half of the machine, at 4,400 epochs a second. A burst of `shifting-peak` leaves 3 to 5 cores idle, and no seal rule
avoids that without a longer delay. The bottleneck is the CPU time of an epoch.

At `--scale 1` on 8 cores, `idle` took 1.43 cores, of which the hub had 0.42. At `--scale 0.2`, the fixed cadence had a p99 of 18.4 s. `spam` had 780 ms in its first 2 s there, in which the
destinations credit the 400,000 exits of the spammer's quota burst, which does not shrink with the scale.

## Floods

`sudden-floods --scale 0.15` ran twice on three hosts of 8 cores, with the floods at their full rate from one further machine and the rows from another. The rogue chain could not reach gateways that serve
TLS, so the first run had only the invalid flood. That is fixed.

| | Other chains' p99, before and in the flood | Flooded chains |
|---|---|---|
| The invalid flood | 135 and 157 ms | 3.9 s |
| Both, on busier hosts, with a call gate at which clients take turns | 394 and 1,285 ms | 3.8 and 4.2 s |

So the sequencer's FIFO call gate was not the cause. The delay lasted about 4 s from the floods' start, and both flooded chains changed their leader.

### The cause

A gateway forwarded every claim at once, and a sequencer starts a task for each call before any gate. In the first 3 s of the invalid flood, its main thread was 90 to 95% busy, and
63% of that thread's `perf` samples were in the kernel's `post_alloc_hook`, which prepares a newly allocated page. Five seconds later, that function was no longer among the top 17.
So the backlog of calls needs new memory, which slows the thread, which grows the backlog. Other clients' calls wait behind it on the gateway's connection.
The first use of a page is probably slower on a fresh virtual machine: a later run on the same hosts did not stall.

### A window for claims

A gateway now forwards 512 claims of one client to one chain at a time, as it does reads. A claim that is unanswered after 250 ms leaves the window. Otherwise a client would get only 512 claims
into each epoch of the fixed cadence. Refusing the excess was not tried: a `ClaimBatch` may hold 1,000.

`sudden-floods --scale 0.15 --duration-s 30` on the same layout, one run each. The figures are p99 in ms, for the 5 s before and after the floods' start. The report's "others" of one flood include the other flooded chain, so both are given.

| Build | Hosts | Valid claims sent, of 200,000 | Before | Others than chain 1 | Others than chain 2 | Chain 1, invalid | Chain 2, valid |
|---|---|---|---|---|---|---|---|
| No window, `9a4c2b99` | Fresh | 60,426 | 123 | 194 | 1,904 | 2,213 | 1,195 |
| The same | Reused | 60,628 | 118 | 144 | 145 | 166 | 256 |
| Window, `530c9d7f` | Reused | 60,378 | 116 | 140 | 145 | 171 | 157 |
| From here, several threads build the flood's proofs. No window | Reused | 63,101 | 138 | 1,903 | 192 | 1,041 | 2,348 |
| Window | Fresh | 131,736 | 116 | 145 | 145 | 161 | 149 |
| **Cancelled claims keep their slots**, `19693e24` | Fresh | 74,194 | 125 | 364 | 153 | 247 | 678 |
| The same | Reused | 70,230 | 121 | 154 | 153 | 180 | 277 |

No run had an election, with or without the window, so the earlier changes of leader were not reproduced. With the window, the worst second of the chains without a flood was at most 30 ms above their worst one before.
In the fifth run, chain 2 had 788 ms in the second in which the flood cancelled its calls, because that freed their slots. The last two runs had no such peak.

**One of the last two runs misses the target if chain 2 counts among the others.** Its sequencer uses a whole core for 2,200 credited and 3,200 refused claims a second. In those runs it also answered fewer than in the fifth, for an unknown reason:
the hosts and other commits differ too. The valid flood keeps at most 20,000 claims in flight, so it sends only what the chain answers.

A window is for one client and gateway, so many addresses together can still build a backlog at a sequencer. That was not measured.

### At full size

`sudden-floods` with 300 chains and 15,000 transfers/s ran on 6 virtual machines of 8 cores in three zones. One more sent the floods, and another the rows. Each row is one run.
The figures are the p99, in ms, of the rows that touch neither flooded chain, in the 5 s before and after the floods' start. **The target of 100 ms more is missed on fresh hosts.**

| Build | Zones | Hosts | Floods | Before | After |
|---|---|---|---|---|---|
| `0dea60a` | Near | Fresh | At 35 s, for 20 s | 189 | **779**, and 187 in the next 5 s |
| `0dea60a` | Near | Reused | At 10 s, for 8 s | 181 | 249 |
| `0dea60a` | 60 ms apart | Reused | Only the invalid one. The figures are the report's "others". | 656 | **852**, and over 1,000 after 10 s |
| A gateway refuses a client's claims beyond 1,024 waiting for one chain | Near | Fresh, without AVX-512 IFMA | At 15 s, for 10 s | 320 | **808** |

- The distant run is not valid: the spamming chain's takeover timed out, for an unknown reason, so the valid flood was skipped. It sent 90,275 of 400,028 invalid claims.
- A flood keeps at most 20,000 claims in flight. The first run sent 359,903 invalid and 99,559 valid claims, of 400,000 each.
- The guess was the memory of the calls that wait at the gateways. Refusing them did not meet the target, and failed the test of the window, so it was not kept.
- In that last run the first second was the worst. The kernel spent 17% of the main thread of chain 2's sequencer, and 3 to 7% of each gateway, preparing new pages. The cause is not isolated.
