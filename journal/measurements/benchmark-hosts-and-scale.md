# The benchmark's hosts, small clients and scale

## The problem

The runs behind release 0.4's design needed a second load generator that verified no proof, and shell and Python scripts around the first one. At 1,000 chains, a load of 40 s needed
ten times as long for its preparation and checks. At 1,500, the audits overloaded the cluster.

## The baseline

`experiments/baseline-benchmark/benchmark.patch` applies to `9a4b1f3`, and changes no node. It has the options, the time table and the faster preparation. Its small clients always poll, and after an
`UNAVAILABLE` they move to the next gateway without probing it, which lengthens their outage beside a silent zone.

```sh
git checkout 9a4b1f3 && cargo build --release -p buttonwood
git apply benchmark.patch && cargo build --release -p buttonwood-bench
```

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What runs a host | A real `host run` | The benchmark as every node's parent keeps all process faults, but a host's measure and its restarts belong to its supervisor. So `--hosts` refuses faults on single processes. |
| Cutting a zone off | nftables in a private namespace, matching the zone's addresses and its sockets' cgroup, only during the cut | The existing proxies need a listener for each pair of nodes, and a table of who dials whom. A namespace for each host needs root for every run, and adds a bridge. Addresses alone fail: every client socket has 127.0.0.1. Cgroups alone would fail too: a half-open connection has none. |
| Slowing a CPU | A duty cycle at the highest priority | Ordinary spinners take a share that depends on how many of the host's threads can run |
| A quota and a disk | Real cgroups | SIGSTOP stalls even a host that is below its quota, and the supervisor would see no throttling |
| Small clients | The API's stub, with the protocol's verifiers | The SDK batches onto one stream, from one address, and `--polling` must keep a behaviour that it has dropped |
| 20,000 connections | Further processes, through `join` | One process has 20,000 open files |
| A small client's latency | Until that client has its credit | The credit stream would hide what polling and a lost gateway cost |
| When to sign | Before the load | Signing during it saves 100 B a row, but at a few µs a row it would take two or more of the generator's cores at 750,000 rows/s |
| Stages | The history, and one scrape of the nodes before and after the load | Sampling 12,000 nodes during the load slows it |

## Each change's gain

Release builds of the benchmark of `9a4b1f3` and of the patch, **at once on the same four cores of a machine that compilers saturated**, each against its own cluster of 0.3.0. So only
the CPU times mean anything, and they are perhaps twice those of a quiet machine. The trace had 6 chains, 1 million wallets and 300,000 rows. One run each.

| Phase | Change | CPU before | After |
|---|---|---|---|
| Reading the trace | An array of the low wallet indexes, and no trimming of numbers | 2.05 s | 1.41 s |
| Keys and genesis | Consecutive secret scalars, which share an inversion | 38.7 s | 2.0 s |
| Signing | Consecutive nonces | 17.3 s | 1.5 s |
| The load | None in that build | 20.6 µs a row | 22.7 |
| Final reads and audits | A task for each chain; one registry for all audits | 15.3 s | 13.4 s |
| `check-history`, user time, two runs | One pass over the balances in place of 16; outcomes without a look-up | 2.8 and 2.5 s | 2.2 and 1.7 s |

- The audits' change removes a term that grows with the square of the chain count: a `GetNetworkInfo` and a check of every chain's key, for each chain. Six chains cannot show it, and no large run has measured it.
- `check-history`'s kernel time rose from 1.2 and 0.6 s to 2.1 and 1.2 s, because one pass touches more fresh memory. **So at this size its total did not fall.**
- Decoding on its own thread, the concurrent checks and the parallel CSV writers save only wall time, which this machine could not measure.
- `large-network --scale 0.1` has the same bytes from both builds, so earlier seeds keep their traces. `growth --scale 0.05 --chain-count 4000` took 8 s of CPU and 1.0 GiB.

## What went wrong

- A thread at nice -20 was meant to take 70% of a core, and got 25% beside compilers. The likely cause is that the kernel groups processes by login session, so that a priority ranks only those of one. The fault
  reports what it got.
- The small clients first left a gateway for the next one in turn. With a zone cut off for 6 s, their p99 was 5 s. By the code, a chain's election can send them into a connect timeout of 3 s, so they now probe first, as the SDK does.

## What stands in the way

- **750,000 rows/s on a few cores is not reached.** The generator spends 10 to 20 µs a row. The profile of the load is flat: fresh pages for rows in flight 15%, copies 9%, SHA-256 8%, and then
  the SDK's queues, maps and receipts for each operation. State by batch needs the packed stream, so that one message has one answer. Until then, use `join`.
- **The check holds every row and wallet,** so `growth` needs an estimated 45 GB on its coordinator. A streaming check needs histories that are split by chain.
- **Audits replay every signature** on the load machines: 25 µs a row.
- **No run of 2,000 or 4,000 chains was made for this entry.** The limits that counting showed are removed: the connections of the direct reads and of the replicas' comparison are bounded,
  and the sampler and the reads of the network's status slow down with the size.

## The final checks

`one-destination` for 12 s took over 100 s, and a fourfold overload gave no result in 170 s. A model profiled the phases on four cores beside compilers, one run each.

| Phase | Cause | Change | Before | After |
|---|---|---|---|---|
| Final balances | One batch at a time for each chain, in random key order, so most wallets missed the block cache | Key order, and eight batches at a time on four connections | About 50 µs of CPU a wallet, and 50 s for a chain of a million on one thread | 16 µs. 600,000 wallets took 4 s. |
| Unanswered rows | A status for each executed one, which rebuilds a block | The sources' exit streams give the receipts. 5,000 rows still get a status. | Not measured alone | 10 s for 946,000 rows |
| All of them | The nodes kept the few cores of their layout | They get every core after the timed part | | Not measured alone |
| Stored bytes | Each replica flushes | It overlaps with the reads and audits, except with an object store | 2 to 9 s | 0 s |

After an overload on those cores, 2 million wallets still took 71 s. Each 50 wallets are one hand-over between threads, which probably waited for a CPU.
On a quiet machine of 32 cores, `one-destination` for 12 s then took 51 s in all, and the fourfold overload 131 s. With 4,000 chains the latency is printed in time, but reading the nodes' counters took 28 s,
and that run was stopped before its checks.

Half of an audit is its signatures. It keeps the slower library on purpose, so that it [does not depend on the verifier](../protocol/signatures.md) that admitted them.
