# Thousands of chains on one machine

The goal is 4,000 idle chains that are ready in 120 s, on 6 cores and 24 GiB. That is 12,000 replicas with 2 MiB and 0.5 millicores each, on a machine with
20,000 descriptors for each process and 32,768 process ids for all threads. [Membership](../network/partial-membership.md) and delivery have their own entries.

**No network of that size was started for this entry.** Its figures are from four cores of a machine that was busy compiling, one run each.

## What stopped the start

| Limit | At 4,000 chains | Change |
|---|---|---|
| Loopback ports, nine for each chain | 36,000; 15,360 lie below the ephemeral range, and a devnet has 7,168 | A network reuses its reserved blocks at 127.0.1.1, 127.0.2.1 and so on |
| The supervisor's descriptors: a pipe and a watermark for each replica | 24,000, and each child inherits a table of that size | It maps the watermark's file, and copies it into a new one at each start |
| Threads: main, io_uring's worker, and a blocking thread that outlived the 3 s between idle epochs | 34,000 | A blocking thread ends after 250 ms. Measured: 2.83 threads for each idle replica before, 2.08 after. |
| A gateway's connections: three to a group, and three for its status | 24,000 | Idle ones are dropped after 15 to 30 s, and at most 3,072 are kept for statuses |
| `Operator::get_endpoint` copied every record for each call | 48 million copies in `deploy init` | Only after a change |
| The operator polled each starting replica ten times a second, with a handshake each | It kept slow nodes slow | The interval grows to 500 ms. Handshakes run on up to 8 threads. |
| `host run` rewrote its status for each exit | Quadratic in a mass exit | Exits and starts are batched |

One shared file for all watermarks would also have saved the descriptors, but `pwrite` takes the inode's lock, so a preempted replica would have stalled every commit.
Sealing the file against truncation was a wrong guess: a replica erases its watermark by truncating it, and panicked.

## The aggregator

`network_root` cost a hash for each chain in every checkpoint, on each replica. It now costs the paths of the changed leaves: for 10,000 chains, by count, 14 hashes for one header
and at most 2,600 for 500, in place of 10,000. Status and metrics copy a pointer for each chain under the lock, and are built outside it. `GetNetworkInfo` fetched every chain's status to get one checkpoint, and
now asks for the checkpoint alone. A flush already wrote only the changed chains. The scan for unstored certificates stays, because it runs once for each offloaded segment. The rate of headers was not measured again.

## Routes

Sequencers do not announce themselves to gateways. A gateway starts its first search at the chain's preferred replica, and remembers the last sequencer after it has dropped the connections.
An announcement would save one redirect on the first call after a handover, and cost a handshake for each gateway and election, just when a lost zone needs the CPU. [Later](../network/pushed-routes.md), delivery's connection became the announcement.

## Idle networks

| Build | Chains | Until ready | A replica: millicores, MiB, threads | Connections' sockets |
|---|---|---|---|---|
| 0.3.0, release | 250 | 11 s | 1.0, 1.9, 2.83 | 14,840 |
| 0.3.0, release | 500 | 92 s | It never calmed down: over 800 runnable threads | |
| `bf35b3dd`, debug, before pushed delivery | 60 | 6 s | 3.2, 1.8, 2.08 | 3,296 |
| The same | 250 | 44 s | 5.1, 2.1, 2.08, with saturated cores | 27,557 |

## What stands in the way

- **CPU.** An idle replica of 0.3.0 takes twice the goal, with 9 wake-ups a second for heartbeats and idle epochs, and nothing here lowers that. It makes 12 cores. The profile is flat.
- **A saturated machine does not recover.** In the last row, each aggregator replica held 1,009 descriptors for 750 chain replicas, against 251 in the first. Probably late certificates make followers test the hub
  too, and those handshakes keep certificates late. Starts are not paced by the host's load either.
- **Threads under load.** 12,000 idle replicas leave about 7,500 process ids for blocking threads.
- **`deploy generate`** of 0.3.0 took 67 s of user CPU and 2.3 GiB for 20 million allocations on 4,000 chains. Splitting rows now overlaps with parsing them, which was not measured. It still holds the whole
  file, of up to 4 GiB, and 48 bytes for each row. The checks of quotes and short rows span the file, so streaming needs a second pass and a spool for each chain.
- **A backup** still holds a stream to every chain, and takes eight snapshots at a time.

## 40,000 chains, on paper

| Limit | Count | Way out |
|---|---|---|
| Registry in each replica | 48 bytes a chain and 100 a token: 5.9 MB, or 710 GB in all. An admitted chain adds its entry, about 150 bytes, which every change writes to `learned.bin` again. | Records on demand, with a proof; a snapshot of the registry |
| A replica's start | It reads 14 MB of genesis and 17 MB of records | Files for each chain |
| Idle epochs | 13,000 headers a second, a third of the aggregator's measured rate, and 0.9 TB a day | Dormant chains seal none |
| Connections at each relayer and each gateway | 40,000 or more. The aggregator has [one for each checker](../protocol/checker-submits.md), of 540 by default, and 40,000 handshakes when the network starts. | One relayer for each host; gateways that each serve some chains |
| Process ids | 246,000 | 4,000 chains on a machine, or a higher `kernel.pid_max` |
| A checker's polls of the checkpoints | 27,000 replies a second for 540 checkers | Pools that are sized by traffic |
| Pulls of the membership | 2,000 handshakes a second at the aggregator | Followers ask their leader |
| `GetNetworkInfo`; the status | 20 MB and 18 MB, above gRPC's default of 4 MiB from about 8,000 chains | Pages, and a genesis with a Merkle root |
| Rotating the operator's key | Four passes over 120,000 nodes; a replica verifies the records of 540 checkers | Smaller pools; leaders pass it on |
| `MAX_CHAINS` | 65,536 | |
