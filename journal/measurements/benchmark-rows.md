# Measuring the spam, history, overload and memory targets

The figures are in [performance-0.1.md](performance-0.1.md). This is how the scenarios came about, and what they found.

## Comparing cost under spam

Two runs, with and without spam, take twice the machine time and differ in leaders and flush phases. So one
trace repeats the same 20 s of rows, and `measure_window` reads each process's counters at a window's ends.

- `/proc/PID/io` does not count `recv`, so received bytes come from `ss`.
- One window without spam is not enough. At the fixed cadence CPU was 11% higher in the last window than in
  the first, both without spam, which would have been blamed on the spam.
- A spam step waited for the previous step's sample claims. At the fixed cadence that takes up to 10 s, in which
  200,000 exits of allowance refill. Steps now follow each other at once.
- 20 s are too short for one chain's disk writes, which depend on whether a flush falls in the window.

## The prefill of 10 million claims

It made one signed withdrawal for each exit and one call for each claim: 19 s for 100,000 claims, or half an
hour for 10 million. It now uses batch withdrawals and bundles of up to 1,000 exits, and the history still
holds each output as a transfer, so every check applies. 20.2 million claims take under 4 minutes. What remains is
latency: a sequencer queues 32,768 items for one client.

`buffer_unordered` over 16,384 join handles was replaced with a `JoinSet`, because tokio's cooperative budget
makes it poll finished handles again. Its own gain is not established: 2 million claims took 24 and 95 s
before and 67 s after, following the load of the shared machine.

## Restart of a whole group

With any history, a chain whose three replicas restarted had no certificate for 1.6 to 3.5 s. The time went
to the election: each follower loaded its vote and held a lease for a leader that it had never heard from. A
restarted follower now drops that lease, and the former leader campaigns at once, with a pre-vote. The same
scenario (30 chains, busy machine) then gave 0.7 to 1.6 s. No safety rule depends on a lease.

In `claim-history` the later restarts are mostly slower than the first (0.7, 1.3 and 1.6 s for one chain). A restart
begins a new minimum flush interval, so restarts 10 s apart probably replay more log each time. That was not confirmed.

## Spam during faults

The rogue chain's state is in memory, so a power loss ended its spam. Making it durable would have meant a
second storage layer for a test tool. A fault now pauses that process instead, which the rest of the network
cannot tell from a restart that lost nothing, except that its connections stay open. Its log is outside the
file system that a power loss unmounts.

## Overload

160,000 transfers/s had stopped being an overload by the time it ran. At 300,000/s the network keeps settling
at its highest rate, but afterwards the backlog drains slowly, and the run failed `completion`. The busiest
chain had 1.8 million rows and a p99 of 55 s: about 27,000/s, where it holds 48,000/s without refusals.

That matches the SDK's bound of 8,192 concurrent retries for each chain at about 300 ms a call. The bound is now
32,768, a sequencer's queue for one client. Two alternating pairs of `overload --scale 0.02 --rate 250000
--duration-s 8` on a machine with a load average of 60 to 95 left 237,059 and 189,124 of 2 million rows
unfinished before, and 0 and 73,927 after. That is weak evidence, and the full-size run has to be repeated.

## Memory

PSS rose from 5.4 to 7.9 GiB in 5 minutes at 300 chains. A smaller network with more traffic for each chain
fills every buffer sooner. With 12 chains, a follower of a quiet chain levels off at about 7 MB and its sequencer at
15 MB. No unbounded structure was found by reading the code; these are the bounded ones that fill slowly:

| Structure | Bound for one replica | Fills with |
|---|---|---|
| The store's overlay and the log's index | About 2 MiB between flushes | Any traffic |
| The block cache | 4 MiB | Reads, so mostly on sequencers |
| The nullifier set's nodes | 65,536 nodes, about 9 MB | Unclaimed exits: 8 MB a minute over the whole network at the peak |
| The last 16 epochs and log entries | 16 MiB of witnesses, and 32 MiB | Epochs, so in 160 s at the fixed cadence |

The third would have added up to 8 GB over a day, so its bound is now 16,384 nodes. A replica that drops its nodes
reads them again, which also fills a follower's block cache. The runs in performance-0.1.md preceded that change,
and none of the memory runs was long enough to reach either bound.

`malloc_trim` in running replicas freed 12 to 30% of their anonymous memory, so part of the slow growth is probably
fragmentation. [Memory](memory.md) continues this.
