# One chain at hundreds of thousands of transfers a second

**Problem.** Offered 350,000 transfers a second, `one-source` settled 105,000 and `one-destination` 30,000. Both were slower
under overload than below it.

**Method.** Six hosts and two load machines, all 8-core AMD EPYC virtual machines, for 15 or 20 s. Each figure is one run, and
most builds hold several changes, so a stage's own time is the evidence for a change. Temporary builds
had a timer around each stage, and skipped the final reads and audits. The same stage took up to 1.5 times as long on the
sequencer's host as on a follower's. A tunnel carries each machine's traffic: 200 MB/s on one connection, and 350 MB/s in all.

## Roofline of a transfer

| Resource | Floor | Now | Limit on these machines |
|---|---|---|---|
| Sequencer's CPU for an exit | 9.4 µs, in the prototype | 19 µs, of which 8 verify | 420,000/s on 8 cores |
| Its ordered stages | 1 µs of cache misses each | Executing 2.8 µs, applying 3.1 | **320,000/s** |
| Applying a credit | | 2.1 µs | 470,000/s |
| CPU of all roles, at 16 chains | About 40 µs | 81 µs: chains 60, gateway 15, hub 6. The load generator adds 23. | |
| Sent by the sequencer for an exit, counted | 135 B that do not compress, twice, and 200 B of exit and claim | About 600 B; 1,100 before | 580,000/s |
| Written on all replicas | 3 × (135 + 97) B, in the log and again in the archive: 1.4 kB | 2.1 kB | |

## What each step found

| Step | Bottleneck | Change | Its own gain |
|---|---|---|---|
| 1 | A receipt's proof was 450 of its 560 bytes | One multiproof for a call's exits in an epoch. The gateway splits it. | No rate: step 2 hid it. A reply has about 150 B a receipt. |
| | A B-tree of the unflushed transfer ids | A hash table by id, and a B-tree only for an id's further senders | Look-up 1.1 to 0.4 µs, insert 0.56 to 0.24 |
| | glibc's arenas, with frees on other threads | mimalloc, from a replica's first epoch of 4,096 items | Main thread's allocation: 0.14 to 0.04 cores |
| | A queue of 32,768 refused most of a burst | A client may queue a second of the chain's own rate | Not measured apart |
| 2 | **Attesting took 0.3 to 2.4 s.** The witnesses queued on one slow connection, and 16 epochs were uncertified. | The checker on the sequencer's host comes first | 11 ms. **105,000 to 230,000 exits/s.** |
| | The flushed ids' filters were searched in the ordered stage | They are searched while verifying, and again only after a flush | That stage's look-ups: 1.9 to 1.1 µs |
| 3 | Executing waited 38% of its time for the applier's lock | A task without claims or issuances runs on the previous task's view | No rate: applying became the limit |
| | A flush that compacts takes 2 to 4 s, and applying waited after 96 MiB | Flush at 128 MiB, and wait at 320 | Waits of up to 30% of the time are gone |
| | A destination's manual claims starved its credit stream: each 1 ms batch of reads waited for a whole epoch to be applied | Batches grow with that wait, and work that needs no snapshot takes none | 30,000 to about 110,000 credits/s streamed under load |
| 4 | One page of 2 MiB for each round trip | Pages of 8 MiB that are read concurrently, a prefetch in the gateway, 64 cached epochs | About 160,000/s under load, and 330,000 alone |
| 5 | Applying took 3.5 µs | Executing, hashing and encoding for the archive run beside the store's writes | 3.1 µs. **230,000 to 255,000 exits/s.** |
| 6 | The gateways' and the load machine's tunnels were full of proofs | `share_proofs` carries the multiproof to the SDK | With step 5, the p99 of `one-destination` at 250,000/s fell from 8.9 to 5.1 s |
| 7 | Chunks of 4,096, see below, could fill the blocking pool of 8 | Chunks of 2,048, and 16 threads | 170,000 to about 215,000 exits/s |

The last build is below step 5's 255,000. It was offered less, on another seed, and its commits took 180 ms instead of 140, so all four uncommitted
epochs were mostly in use. Whether the network or the larger chunks cause that is not known. A destination committed up to 340,000
credits/s over 2 s, which was all that its sources sent. Its one load machine and credit stream did not keep up with that.

The gateway's own refusal of an overloaded chain's operations cut those that reach the sequencer from 380,000 to under 50,000 a second.

On a saturated 32-core machine with 300 chains, the busiest chain took about 10,000 operations a second. Six chunks of 512 for each
two waits for a CPU would explain that, so a backlog is now verified in larger chunks. That machine also ran other tests, and the
change was not measured alone.

## 300 chains on the same six hosts

Each run is 20 s with bursts, and passed every check and audit.

| Offered | p99 | Settled | Chains' CPU for a transfer | Written |
|---|---|---|---|---|
| 60,000/s | 1,128 ms | All | 381 µs | 5.5 kB |
| The same, with 1% invalid signatures from four clients | 1,205 ms | All | 367 µs | 5.5 kB |
| 120,000/s | 8,273 ms | About 110,000/s during the load | 226 µs | 3.9 kB |

Here the limit is the epochs' fixed cost, and not a chain. An earlier run at 120,000/s sealed 2,100 to 3,100 epochs a second, and the kernel took nearly half of the
CPU. The three hosts with a gateway were saturated, and the busiest sequencer used under one core.

## What failed

- **The main thread was the first suspect.** It used 0.65 of a core at 105,000/s, much of it for refusals, and 0.48 at 230,000/s. So
  TLS and decoding stay on it. It would be the limit near 500,000/s.
- **Parallel look-ups gain little here.** Their wall time about equalled their CPU time. Work that is pipelined did gain, so the
  filters moved to the verifier.
- **A longer purge delay for mimalloc** (10 s) was set in step 5, and is not separated from it. It was not adopted.
- A destination's sources still share one relayer, which used 0.1 of a core.

## Shorter ordered stages

A profile of `0dea60a`'s sequencer at 70,000 exits/s had 8% in zeroing pages, 6.4% in the balance cache's look-ups, and about 6% in the overlay's B-trees.

| Change | Evidence |
|---|---|
| The overlay has layers for each table, and balances are written beside all of an epoch's other changes | 1.1 µs an exit and 0.5 µs a credit run on another thread. Part of that overlapped before too. |
| A job's debited balances are loaded in one loop, and the prefetch skips loaded ranges | Not measured alone |
| Eight full epochs may be uncommitted | No gain shown: commits took 67 ms on average |
| Each run's filter is tested for a whole chunk | Not measured: the `one-source` run below lacks it |

Each figure is one run of 20 s with seed 1, on six hosts and three load machines of 8 cores. **These AMD EPYC processors lack AVX-512**, so the rates do not
compare with those above. Rates are the sequencer's counters of commits. The changed builds had stage timers. Every run was stopped before its
checks, so there is no p99 and no verdict.

| Run | `0dea60a` | Changed | Limit |
|---|---|---|---|
| `one-source`, offered 400,000/s, from 2 s on | 177,000/s | 188,000/s | Verifying takes 29 µs, and the sequencer's host uses 7.1 cores |
| `one-destination`, offered 350,000/s | Not run | 316,000/s | The sources' hosts and the one load machine use about 7 cores each, and the sequencer's host under 3 |

Applying took 2.7 µs an exit, of which 1.3 are the wallet indexes, and executing 3.0 µs. Those are wall times on a saturated host. A credit took 1.0 and 0.8 µs,
so a task's wait for the applier does not limit a destination. Loading the balances took 2.5 s of the source's first 6 s. An aged chain is not measured.

## What limits the next tenfold

The figures here precede the changes of the previous section.

- **Applying**, of which 1.4 µs are the two wallet indexes and the merge of the store's layers. A view, which a busy sequencer always holds,
  makes each write enter two B-trees. Indexes that are built behind the commit would leave about 1.5 µs.
- **Executing** is one thread, and a balance costs 1 µs of cache misses. Beyond 500,000/s both stages need shards by wallet.
- **A cold start.** Loading 1 million wallets' balances takes 1.1 s of the first two seconds of load, which run at a third of the rate.
- **A task with claims** still waits for the applier, so a chain that both sends and receives gets less than either figure.
- **Bursts.** Half a second at four times the rate leaves a backlog of 1.5 s of traffic. A p99 under 2 s needs a capacity of about 1.5 times the average.
