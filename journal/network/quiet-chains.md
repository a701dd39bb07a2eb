# Quiet chains beside an overloaded one

**Problem.** With 20,000 transfers/s from small clients to one chain, the other chains' p99 rose from 188 to 1,803 ms on 6 shared cores. The goal is 100 ms more.
The [request gate](overload-bounds-in-time.md) is fair between clients, so a quiet request waited one round of the crowd's clients, and behind its own client's backlog. Models did this work.

| Option | Verdict |
|---|---|
| **A request passes the queue if its chain has less than half of the mean backlog,** and at most as many pass as go through the queue | Built, measured and **reverted.** Only a request that would wait was decoded for its chain. [The patch](../../experiments/quiet-chain-bypass/bypass.patch) applies to `6d31f0e5`. |
| Fairness between chains, and then between clients | Rejected by reasoning: one client gets a share for each of 4,000 chains that it names |
| A client without a backlog goes first, as in FQ-CoDel | Rejected by reasoning: in a crowd of wallets, each has one request |
| A second gate after decoding | Rejected by reasoning: a waiting call then holds 6 KB more |
| Reading a crowded connection less often, or delaying its pongs | Rejected by reasoning: the SDKs probe a server that is silent for 100 ms, and leave it after 1.5 s |

## Measurements

`scripts/measure_clients.py` on a quiet machine of 32 cores, one run each. The second build also allowed a gateway 12 threads, which changes nothing on two cores.

| Measurement | Build | The quiet chains' p99: before; during | Settled a second, of 23,000 | Refusals |
|---|---|---|---|---|
| `quiet-chains` | `68f62496` | 133; 1,377 ms | 21,758 | 0 |
| | With the bypass | 157; **2,244 ms** | 18,186 | 32,844 |
| `quiet-chains-gateway-cores` | `68f62496` | 118; 2,664 ms | 7,247 | 171,880 |
| | With the bypass | 110; **8,183 ms** | 3,795 | 269,289 |

**The wrong guess** was that the order of the queue is the problem. On two cores, the arrivals alone take most of a gateway's CPU. Decoding each for its chain probably took much of the rest, and
the bypass's share fell with what the queue still admitted. That cause was not profiled.

Earlier runs on one core beside compilers had seemed to favour the bypass: a quiet p99 of 1,541 and 1,270 ms against 2,284. They also settled 1,350 and 1,527 transfers a second against 2,142, which was
put down to the machine's noise. That was the warning.

## What stands in the way

- **A request that is not served still costs a third or more of one that is.** At 140 µs a call, two cores would serve 14,000 a second, and they served half of that when 23,000 arrive. No order of the queue changes that. A backlog would
  have to stay at its clients, or in a proxy.
- **On shared cores, the crowd takes the CPU that short epochs need.** The [host's epoch interval](../chain/batching-on-host-load.md) may then rise to 400 ms for 60 chains on 6 cores, by its rule, and a transfer passes two epochs.
  Admitting less would not end that: by [the floor of a call](unary-path.md), reading 20,000 requests a second and refusing them takes 1.6 cores, and each 0.24 cores double the interval.
- **The quiet chains are not quiet:** they credit the crowd's transfers, and a certificate wakes both kinds of waiting call at once.
