# Independent promise check on separate machines

Commit checked: `4f8e36d`, both the nodes and `buttonwood-bench`. The check's author wrote none of that code.
**No promise was broken. One of three zone cuts missed the latency target, with a p99 of 3.16 s against 3 s.**
The [earlier checks](promise-check.md) ran on one machine.

## Method

Twelve virtual machines of 8 cores, in three zones 2 ms apart, ran the [documented commands](../../docs/benchmark-hosts.md) with
default settings: 300 chains, 2 million wallets and 15,000 transfers/s. The fastest machines were first in the topology.
They lost up to 9% of their time to other guests. Each run had a new network and ran once, with no other run beside it.

The faults came from outside the product. A power loss kills a host's processes without closing their connections, and drops
the unsynced writes of its data volume. Only the losses of every host were marked as outages, so `deadline` applied during all other faults.

Besides the checker of `buttonwood-bench`, four checks ran. The scripts come from the earlier checks, and are not in the repository.

| Check | Runs | What it does |
|---|---|---|
| History script | Random faults | Decodes `history.bin` itself and checks it against each promise. That run had one load machine, so one clock orders all events. After a change to read marked faults, it failed on each of 15 altered copies of a 9-chain record. |
| CSV script | All | Recomputes positions, each chain's token sums after every epoch, and final balances from the trace and the CSV outputs |
| JSON client | Random faults | Finds credited exits during the load, asks `IsClaimed` again and repeats their claims, and requires the first receipt's bytes. After the last fault it asks for every one again. |
| `python-checker` | Random faults | Verifies the exports of chains 3, 20, 100 and 250 |

Two rehearsals with 9 chains on 3 hosts and an earlier build passed too.

## Runs

| | Random faults | Timed faults | No fault | Rolling restart |
|---|---|---|---|---|
| Scenario and seed | `spam`, 770101 | `peak`, 770102 | `spam`, 770103 | `peak`, 770104 |
| Load | 275 s | 215 s | 60 s | 75 s |
| Rows, none unfinished or rejected | 4,123,481 | 3,225,997 | 900,275 | 1,124,600 |
| Spam exits certified | 229 million | | 50 million | |
| Epochs | 706,933 | 595,640 | 176,194 | 218,813 |
| Final balances recomputed from the CSV outputs | 3,728,169 | 3,508,018 | 2,501,610 | 2,606,167 |
| Elections and handovers | 2,342 | 989 | 0 | 601 |
| Longest time without a certificate | 12.4 s | 5.8 s | 3.0 s | 3.0 s |
| p99 of the whole run | 11.4 s | 3.54 s | 300 ms | 329 ms |
| Violations, in any check | 0 | 0 | 0 | 0 |

The 12.4 s span a loss of every host for 8 s. [Performance](../measurements/performance-0.1.md#three-zones) has the timed figures.

### The random faults

The 18 faults were listed in advance. A seeded generator drew their order, targets and durations of 2 to 8 s.

| Fault | Count | p99 of the worst second |
|---|---|---|
| Every host loses power, for 5 s | 1 | 8.8 s |
| The same for 8 s, after 3 s with every disk limited to 400 operations a second | 1 | 14.4 s |
| The same for 3 s, after a zone has been cut off for 5 s, so that only two replicas have the newest entries | 1 | 7.4 s |
| A zone loses power | 2 | 2.0 and 2.5 s |
| A host loses power: three plainly, one with a slow disk, one after going silent | 5 | 1.7 to 2.0 s |
| A zone is cut off both ways; one way | 2 | 4.1 s; 3.5 s |
| Two zones are cut off from each other, and both reach the third | 1 | 4.7 s |
| A host is cut off | 1 | 1.5 s |
| A zone's processes are paused; a host's | 2 | 2.3 s; 3.1 s |
| A host's disk is limited to 100 operations a second | 1 | 0.6 s |
| A host with an aggregator replica is destroyed. Its replacement, at a new address, has caught up 26 s later. | 1 | 2.0 s |

### Unsynced writes were dropped

Twice a second, a process on each host appended a line to one file on the data volume and to one outside it, without
a sync, and listed the sizes of the nodes' files. Both were compared after each power loss, before any node started.

In **all 45** recorded power losses of a host, the file on the data volume had lost lines, and at least 23 of the nodes' own
files were shorter than in the last listing, by 3.5 to 134 MB a host. The destroyed host's records were lost with it.

## Evidence for each promise

The counts are from the run with random faults.

| Promise | Evidence |
|---|---|
| P1 | None of 4,468,757 credits repeats a position. All 172,876 claim receipts are in their epochs, and every final balance is exact. 8,347 repeated claims got the first receipt's bytes. |
| P2 | All 299 honest chains passed `audit`. `python-checker` accepted the 4 exports, with 9,772 epochs. No chain's sum of a token was negative after any epoch. |
| P3 | Every credit of a row matches a certified exit. The 3,368,734 errors of valid requests were retriable; the only 10 final ones were for the spam chain. The order of an exit's checkpoint and its credit's rests on the audit. |
| P4 | No `IsClaimed` after an acknowledgement answered false: 3,155 in the history, 647 of them directly to a replica, and 8,451 by the JSON client. All 7,975 claims that this client had seen were still claimed after the last fault. None of 10,439 statuses and 8,440 heights went back. |
| P5 | Every row between honest chains finished. Outside the three outages, the longest time without a certificate was 4.6 s. The spam chain's run without faults had a p99 of 300 ms. |
| P6 | Every honest witness was at most 2 kB, plus 3 kB for each claim and exit, with 229 million spam exits certified |

The supervisors of the surviving hosts reported no node's exit in any run.

## Findings

- **A silent zone or host is at the latency target, without a margin.** Over the next 5 s, the three zones had 2.54, 3.16 and
  2.24 s, and a silent host 2.93 s. The one earlier run had 2.67 s for a zone and 2.14 s for a host. The aggregator's leader started in
  the zone with 3.16 s, so its election is the likely cause. The nodes' logs were empty, so that is not confirmed. The run was not repeated.
- **With every disk at 400 operations a second, settlement stalled.** A sync takes 8 to 10 operations on these volumes, and a host has about 75
  replicas. The slowest transfers of those 3 s settled only after the power loss that followed. One slow host did little harm.
- **`deploy replace-host` took 6 to 7 s**, of the 19 and 26 s until the replacement had caught up.

## Not checked

- A real disk's cache and torn blocks: the power losses drop the guest's unsynced writes, and write no 4 KiB block in part.
- Lying chains, forged claims, a stalled member, wrong clocks, and old or corrupt disks. Only the earlier checks have them.
- The fixed cadence, an attestation threshold above 1, key rotation, claim policies, backups, local transfers and token issuance.
- Faults that overlap at random, a fault during a replacement's catch-up, and zones 60 ms apart.
- The `node_exit` check in the runs with faults, because they had no `monitor`. The supervisors' output stands in for it.
- Signatures and proofs outside the four exports, which only the Rust SDK and audit verified. `python-checker` trusted each export's own genesis.
- P6 beyond witness sizes, and later commits.
