# The log archive, and recoveries from what is left

**Problem.** The loss of two disks of a group lost everything since the last backup: 213,234 exits in the drill of a backup that was a minute old. A recovery discarded what a surviving
host held, and a chain that had lost its three replicas halted for good.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who copies | One stateless node that the leaders push to. An idle group sends nothing between its epochs. A silent one is suspected only when the aggregator has certified an epoch that has not arrived, so there are no pings. | A remote learner: a process for each group, and no cut. Following a follower: it applies up to 500 ms late. |
| When a chain sends | As it applies each epoch | Batches of 250 ms, the first plan. A busy chain certifies several epochs in that time, so the archive would almost never reach the header of a lost chain. `batch_interval_ms` keeps the variant; its gain was not measured. |
| How the archiver knows the cut | Each batch carries the machine's height, and the aggregator's carries every certified height. The archiver decodes no command. | Parsing proposals: it needs the heights at the base, and the aggregator's rules. |
| Which cut a recovery takes | It replays every copy, compares header hashes, and ends the aggregator's log there. The recorded cut only drives alerts and expiry. | Trusting the record: heights repeat after an abandonment, and it says nothing about disks or backups. |
| What a recovery writes | An ordinary backup in a new directory. `host restore` and `accept-loss` are unchanged, so the new commands can neither delete data nor sign anything. | Restoring hosts straight from the store: each host would choose a cut by itself. |
| Bases | The existing backup stream, whole, in a slot of its own on the replica | Incremental parts: the tables are copied in either case, and grow nearly as fast as the id index that they would save. |
| Ages | Counted in log objects | A clock: one jump would expire the archive. |
| Purging | The archiver pins nothing. After a gap it takes a new base. | A bounded pin. It would help large chains after an outage of some minutes, but fills disks while the store is down. |
| Exported epochs | Appended as entries of a new history, with a policy that accepts no token | The old history: a returning disk would have other commands under the same log ids. |

## Measurements

Release build of the first version, on three cores of a machine with a load average of 60 to 150, so only the CPU times compare. Two networks of 6 chains ran at once, each with 300 transfers/s
for 30 s (`run --object-store`, scenario `peak` at scale 0.02), one without `archiver.toml`. An epoch had about ten items. The store's own CPU time is not counted.

| Run | CPU seconds without | With | Of that, the archiver | Cost | p99 without | With |
|---|---|---|---|---|---|---|
| 1 | 27.82 | 28.02 | 0.39 | 0.7% | 600 ms | 580 ms |
| 2 | 31.19 | 32.26 | 0.46 | 3.4% | 944 ms | 1,015 ms |
| 3 | 33.28 | 34.25 | 0.45 | 2.9% | 872 ms | 891 ms |

A first comparison, with a network that had no store at all, showed 4% and 10%. It was unfair: with a store the benchmark also reads old transfers and polls every replica, and the cores were saturated.

`recovery-drill --disaster every-disk` with 15 chains at 750 transfers/s and SeaweedFS lost none of 13,074 acknowledged withdrawals, and every chain settled again 16 s after the kill.
`--disaster larger-site` with 6 chains at 300 transfers/s lost none of 3,391, and resumed after 11 s.

With 300 chains at `peak`, `--disaster larger-site` passed once; its figures were not kept. `every-disk` has not run at that size.

`scripts/drill-site-loss` runs that drill with a store of its own. One run each, on four cores of a machine with a load average of 60 to 300:

| Build | Chains | Transfers/s | Withdrawals lost | Time lost | Resumed after | The archiver's CPU | p99 |
|---|---|---|---|---|---|---|---|
| Release, `a53b9efc` | 90 | 1,500 | 0 of 44,038 | 16 ms | 24.7 s | Not reported yet | Not reported yet |
| Debug, `68f62496` | 12 | 600 | 15 of 10,573 | 66 ms | 15.7 s | 1.2% of the nodes' | 582 ms |

In a debug build with 6 chains at 200 transfers/s, three chains in turn lost all three replicas to SIGKILL, and their disks, while bases expired every few seconds and the archiver was killed once.
The archive reached the certified header each time. After `extract-chain`, `rebuild` and `restore`, the benchmark's history check found no violation and no missed deadline.

## What failed

The simulation (`--archive`) failed 5 of its first 50 seeds, for two causes:

- **Corrupt reads erased the catalog.** A failed read-back made the archiver load the catalog again. Every object looked damaged, so it started an empty one, and that write succeeded. Nothing was
  deleted, but a recovery found no base. It now believes damage only if two loads agree and a probe passes before and after the second.
- **The last complete cut expired.** While a lost chain lacked its last epoch, the aggregator's bases moved past it. I had taken that for the meaning of the retention, but it deleted the only cut with every chain.
  Its bases and entries now stay.

Two SeaweedFS servers with equal ports on one machine once left an object whose every read broke off. That stopped the archiver and the recovery for good, so an object that keeps failing while the store works now counts as damaged.

Of 165 further seeds, six failed. Two indexed checkpoint reads that the harness had discarded, and one lacked a cancelled call in its history; the harness now handles both. Three were disasters of a site
with a frequently flushing aggregator, which fits the limit of a surviving disk below. After these changes 40 seeds passed, but none of them needed the fallback to the archive.

### H143: a damaged section under an intact header

Seed 3000500 found no cut that had every chain. The store had damaged one byte of log object 7, in chain 1's entries. The archiver noticed that in its read-back, and loaded the catalog again. That read only headers,
so it believed the catalog of object 7, and continued chain 1 after entries that the store did not have. For a minute `status` showed complete cuts that no recovery could reach, and the bases that had one expired.
In production the gap would have lasted until that group's next base, for 5 to 10 minutes. Only one seed in hundreds showed it, because the simulation takes a base every few seconds; here a copy from a dead replica had stalled for its timeout of 60 s.

A load now verifies every section of the newest object, and goes back until one is wholly intact. Earlier objects need no check: that object's writer had read them back, or had skipped them by the same rule. That also covers a
crash between a write and its read-back. It costs one download of a second's entries at each start. My first guess, the known limit of a surviving disk's aggregator, was wrong: the seed had lost every disk.

### A flush that outlived its site

Seed 5000040 then failed with the same message, after the loss of the larger site. The aggregator delays each flush by 2 s, so that a surviving disk can go back to a checkpoint whose headers its lazy chain
followers hold. But the delay was only a timer, and it also expired on the survivor after the disaster. A flush that had begun in the last moments then replaced the only state old enough for a cut. The flush now also waits until
an entry that arrived after the delay is applied. A halted aggregator therefore keeps its last flush pending, and its log.

## Independent test

Another model tested a devnet of three chains with SeaweedFS, at about 30 transfers/s, against an exact ledger. It covered rebuilds after kills under load and from exports, the loss of every disk (0.87 s lost), a second
disaster just after `accept-loss`, flipped and deleted objects, damaged and discarded disks, returning disks, and kills of the archiver, the store and `assemble-backup`. It found no loss, double credit or wrong answer.
Deleting the object that first listed the bases of a 6 s old archive left no usable copy: only the next whole catalog repeated that list ([since fixed](../bugs/L-archive-catalog-losses.md)). Not tested: `replace-host`, members' and closed chains, and key rotations.

## What stands in the way

- **One process and one object.** It writes and reads back each second in turn, and holds 128 MiB. That bounds it near 100 MB/s by construction, and 200,000 transfers/s may need more. It was not measured there. The next step is several archivers, each with its own groups.
- **A base is the whole local state.** A group with 100 GB gets one every two to five days, and its recovery replays that much log. Five minutes hold only for a young or quiet chain. It needs incremental tables (H131). More frequent whole bases are no fix: the log to replay is already bounded by the base's size, and 100 GB take over five minutes to download at 300 MB/s.
- **A lost chain's last epoch.** The certificate does not wait for the archive, so a power loss can leave the header out of reach. Zero loss needs the archiver's acknowledgement first ([H130](../bugs/H130-archive-lacks-last-epoch.md)).
- **Recorded generations were not built.** The three detectors of a recovery remain.

## The first drill at 300 chains found that no large archive could be read

`deploy assemble-backup` failed with `length limit exceeded`. The S3 client bounded every response without a range at 64 KiB, which suits an error, but a listing passes that at a few hundred objects. So no archive
with that many groups, or that many seconds of log, could be opened by a recovery or a restarted archiver. Every test and smaller drill had fewer objects, and the simulation's store has no HTTP. A page of a listing
may now have 4 MiB, and the drill [then passed](../../docs/recovery.md#drill).
