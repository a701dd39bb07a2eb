# The tools at 4,000 chains

## `deploy generate`

It held the whole file and 48 bytes for each row: 2.3 GiB for 20 million rows. One thread split the rows, and a second pass on one thread looked for short rows.

The file is now cut into chunks of whole rows, which are split and parsed in parallel. Each 64 MiB of them are spooled by chain, and a chain is loaded for its hash and again for its file.

| Obstacle | Options | Choice |
|---|---|---|
| A quoted cell may hold a line break | Count quotes; let the CSV reader find the last row | The reader, and only for text that has a quote. A stray quote inside a cell breaks any count. |
| A short row anywhere makes an unquoted `80,1042` ambiguous in every row | A second pass; check each chunk as if there were one | The latter, because the file may be a pipe. Such an error counts only once a short row has been seen. |

20 million rows on 4,000 chains by Zipf's law, for 24 hosts, on four cores of a machine whose cores and disk other work shared. The largest chain has 2.3 million rows, and the last megabyte of its file is the same in both builds.

| Build | Peak memory | User CPU, s | Elapsed, s |
|---|---|---|---|
| `f8a2e600` | 2,339 MiB | 57 | 60 |
| Now | 569 MiB | 80 | 115 and 65 |

In the faster run the rows took 26 s, now on all cores, and the files of 12,000 nodes 39 s, with a sync for each. The goal of 30 s is not shown. Checking every row as if there were short ones
costs much of the added CPU.

The nodes' files are now written by up to 128 threads, whose syncs share the journal's commits. For 4,000 chains without allocations on those cores, in turn, that took 12 and 8 s instead of 20 and 28 s.
One sync of the whole file system was rejected by reasoning: it also waits for every other program's writes.

## Operator commands

On a devnet of 150 chains, on four cores of a busy machine, one run each. The new build is a debug build.

| Command | `f8a2e600` | Now |
|---|---|---|
| `status` | 0.03 s, 2 connections | The same connections |
| `status --replicas` | 0.48 s, 453 connections | The same |
| `list-token` | 0.14 s, 17 connections | The same |
| `rotate-key operator` | 6.1 s, 2,361 connections | 3.6 s, 990 connections |

A rotation calls every node five times. Each pass was spread over 2 s in a large network, which alone made 10 s. It now keeps its connections, and only a handshake or a change waits for its turn, so three passes are spread.
It still costs each replica about 11 ms of CPU, which is 130 core-seconds at 4,000 chains. `deploy status` opens ten connections for each chain, because each status call has its own. None of these was run at 4,000 chains.
