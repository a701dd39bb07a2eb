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

## What stands in the way

- What is left of a gateway's profile: the kernel 31%, Tokio 12%, the allocator 12%, HTTP/2 8%, the gateway's own code 8% and copies 5%. That is still over three times the floor.
- Not built: a path for one exit that skips the lists, maps and timers of a wait for many, and a framing layer of our own that shares its buffers between connections. The second would replace a well-kept library on the public port.
- A refusal still takes the read, the HTTP/2 decoding and the write, so by that floor it costs at least a quarter of a call at the gateway. A backlog would cost nothing if it stayed at its clients, by a lower limit on a connection's
  streams, but `h2` cannot change that limit on an open connection.

## Independent test

A tester, which was another model, compared 122 variants of requests with the earlier build, over JSON, protobuf, gRPC and gRPC-Web and both versions of HTTP. One differed: an expired RPC deadline had another status, which is fixed.
None of 20,467 multiplexed reads, with resets and tiny windows, was wrong, and none of 675 reads after a write was stale across 12 kills and pauses. Its host had no spare core, so no batch ran on another thread.
