# What a unary call costs a gateway

**Problem.** A waiting `Submit` cost a gateway 150 to 300 µs, by machine and rate, against 6 µs on a stream, and its [profile was flat](shared-chain-stream.md#the-cost-of-a-unary-call). Models did this work.

**Why it is flat.** With thousands of connections and a wait of hundreds of milliseconds, all of a call's memory is cold each time that it is touched. The samples fall on the first access to each object: the allocator's free lists,
a task's header, a stream's slot. So the cost follows the objects and the wake-ups, and not the instructions. These virtual machines have no hardware counters, so that is inferred from where the samples fall.

**The floor** is one read and one write of the socket, and the protocol's library. In the first profile, the kernel took about 100 µs for two writes and two reads, and HTTP/2 40 µs, of 390 µs. So the floor on that machine is
about 80 µs. Each ping of a client that waits adds another read and write.

| Change | Why |
|---|---|
| A connection's writes are collected, and sent once after each poll | The library flushes after a data frame, so a gRPC response and its trailers took two system calls, two packets and two wake-ups of the client |
| HTTP/2 uses `h2` directly | Three layers polled their timers and a shared shutdown signal at each wake-up. A response also loses its `date` and, without an `Origin`, its CORS headers. |
| A small unary call goes straight to the generated dispatcher | The RPC library's future has room for every protocol and stream type, and each interceptor boxes another |
| A small response is one value | It had three boxes, a lock, and for gRPC a task that watched for a stall |
| A round of the gate with nobody behind it lets the next calls pass at once | Above 2,000 calls a second, every call queued and yielded, also on an idle server |
| A held refusal is encoded only when it leaves | It takes less memory meanwhile |
| A batch at a sequencer has one timer and one watch of the term, and a certificate wakes only the calls of its height | Every commit and certificate woke every waiting call |

## Measurements

8 chains and the gateways on 3 cores, and 2,000 clients that offered 4,000 transfers/s for 9 s. Compilers saturated the machine and the runs were overloaded, so only the ratios mean anything. One run each, in turn.
A release build took 20 minutes there, so **the changes of the table were measured only together.**

| Build | CPU for a transfer, µs: gateways; chains | The gateways' writes; reads in 4 s |
|---|---|---|
| `88c5e264` | 392; 432 | 33,400; 29,900 |
| With the table's changes | **287; 376** | 26,000; 19,000 |
| And huge pages for a gateway's heap | 293; 419 | 28,300; 20,900 |
| Instead, a gate that ignores up to 256 overflowed tasks, and mimalloc in the replicas | 295; 346 | 32,900; 30,200 |

The last two were dropped. Huge pages removed the page faults and saved nothing, and they cost an idle gateway 20 to 40 MB. The gain of mimalloc is within the spread of the two rows above it.

### On a quiet machine

`scripts/measure_clients.py` on 32 AMD EPYC cores, one run each, with steady rates. "Before" is `9676d3e3` and "after" `0be736e2`, which also has [reads on other threads](../chain/reads-of-a-busy-chain.md#reads-on-other-threads) and
[held polls](overload-bounds-in-time.md#a-starved-chain-large-calls-and-repeated-polls). The first four rows had other rates before, so they are no controlled comparison. A higher rate also costs less for each call.

| Measurement | Before | After | Goal |
|---|---|---|---|
| `unary` | 12,000/s at a p99 of 604 ms, with 1.8 cores of gateways | 18,000/s at 1,190 ms, with 2.0. Of 25,000/s, 18,900 settled. | 25,000/s at 1 s: **missed** |
| `json` | 8,000/s at 542 ms | 15,000/s at 718 ms | Met |
| `balances` | 25,000/s at 72 ms; settlement's p99 9% higher | Of 50,000/s, 46,400 with a median of 2.4 s, and 7% failed; settlement's p99 18% higher | **Missed** |
| `history` | 5,000/s at 48 ms; settlement's p99 7% higher | Not run | Met before |
| `old-statuses` | Not run | Of 20,000/s, 19,900 with a median of 2.4 s and a p99 of 8.4 s; settlement's p99 14% higher | **Missed** at a p99 of 1 s |
| `polling-recovery` | 4,100/s in the overload, 1,135,214 refusals, and no recovery: 95,683 rows unfinished | 10,300/s and 19,460 refusals. The overload's rows ended 15 s after it, and the p99 was usual 18 s after it. | 10 s from the backlog's end: met, with 3 s |
| `quiet-chains:20000` | Their p99 rose from 225 to 2,741 ms | From 188 to 1,803 ms | 100 ms more: **missed** |
| `overload` | No figure: a status for each of 5 million unanswered rows took too long | No figure: the final checks had not ended after 170 s | |
| `peak:3000` | Not run | No figure: 20,000 clients took every connection of the two gateways. The benchmark now starts four, which has not been run. | |

## What stands in the way

- At 25,000/s the six cores are full: the gateways take about 140 µs for each settled transfer and the chains 160, where the goal leaves 240 for all nodes.
- At 50,000 balances a second, the gateways took 4 cores on average over a run that read for about half of its time. Their clients' runtimes have four threads each, so that is the likely limit. More threads were not tried.
- Old statuses queue while the gateways take under 3 cores, so their limit is at the chain. It was not profiled.
- Quiet chains share the overloaded gateways' cores, and a saturated host lengthens every chain's epochs. Gateways with cores of their own were not measured.

- What is left of a gateway's profile: the kernel 31%, Tokio 12%, the allocator 12%, HTTP/2 8%, the gateway's own code 8% and copies 5%. That is still over three times the floor.
- Not built: a path for one exit that skips the lists, maps and timers of a wait for many, and a framing layer of our own that shares its buffers between connections. The second would replace a well-kept library on the public port.
- A refusal still takes the read, the HTTP/2 decoding and the write, so by that floor it costs at least a quarter of a call at the gateway. A backlog would cost nothing if it stayed at its clients, by a lower limit on a connection's
  streams, but `h2` cannot change that limit on an open connection.

- The futures of a waiting `Submit` have 12 KB at the gateway, and each call's has 7 KB at the sequencer. The allocator and copies are 18% of either profile, so smaller futures could gain about a tenth. The goal needs a fifth, and they were not rewritten.
- The benchmark's small clients ping as the Rust SDK does, but do not probe a silent server, which is one more call.

## Independent test

A tester, which was another model, compared 122 variants of requests with the earlier build, over JSON, protobuf, gRPC and gRPC-Web and both versions of HTTP. One differed: an expired RPC deadline had another status, which is fixed.
None of 20,467 multiplexed reads, with resets and tiny windows, was wrong, and none of 675 reads after a write was stale across 12 kills and pauses. Its host had no spare core, so no batch ran on another thread.
