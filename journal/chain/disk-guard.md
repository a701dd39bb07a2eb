# Stopping the chain that fills a disk

## Problem

A host runs about 75 replicas on one file system. A replica exits when a write fails, so one chain's history could take a replica from every
other chain on three hosts. The chain that fills the disk has to stop first, although replicas are separate processes that do not know each other.

## Options

None of the rejected rules was built. Each was dropped for the case in its row.

| Rule | Verdict |
|---|---|
| Every chain stops below a threshold | Harms the neighbours at the same moment as the cause. One host's runaway log would halt 75 chains that would survive the loss of that host. |
| A quota for each chain | Needs a setting that is wrong for either the 30% chain or the quiet ones |
| Stop when the space left is under the replica's own rate times a horizon | A stopped chain's rate is 0, so it resumes, and it takes the rest of the disk in a few horizons |
| Stop the largest replica first | Blames the honest busy chain when a new one floods a well-used disk |
| The supervisor compares its replicas | Members run replicas without one, and two supervisors may share a disk |
| **Limit each replica's growth since its disk became low** | Chosen |

Below 10%, where `DiskAlmostFull` fires, a replica notes what is available and what it stores. It may grow by an eighth of that. Growth does
not decay, so the chain stays stopped, and the neighbours keep seven eighths. The baseline is dropped when more is available than it recorded,
which is both the recovery and its hysteresis.

Eight or more chains of equal weight can still use up the rest. So a disk under its reserve is *exhausted*, and a chain stops once two of
its three disks are. One is not enough, for the reason in the first row.

## Cost

Only a replica under pressure sends anything: one message a second to each peer. Polling by the leader would have cost every chain two calls
in each interval. A healthy disk is checked every 30 s, or sooner if it could become low at 1 GiB/s.

## Limits

- Growth is that of the flushed state, so a chain overshoots by up to one flush and its log.
- Restarts and flooded destinations were limits until [H5](../bugs/H5-spam-stops-destination.md).
- The first rule is tested only in the simulation, with a reported free space.

## On a real disk

All 12 replicas of four chains shared an 8 GiB file system with 668 MB left, at 15,000 transfers/s. No replica had an eighth of the growth, so the second
rule stopped every chain after 20 s, and 104 MB stayed free. Within 2 s of the removal of a large file, no replica reported pressure. All 1,049,857
transfers then settled or stayed unclaimed as planned, with no violation.
