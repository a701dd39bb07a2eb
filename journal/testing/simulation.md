# Deterministic simulation

## Problem

The promises fail only under rare orders of events: a disk is rolled back while the leader is cut off,
or a deposed sequencer acknowledges late. Real processes reach few such orders a minute and cannot
repeat one. `crates/simulation` runs the real chain, aggregator, checker and relayer code, with real
TLS and openraft, on a seeded network, clock and disk.

```sh
cargo test -p buttonwood-simulation    # 26 seeds and the directed tests: 22 s on 2 cores
cargo run --profile simulation -p buttonwood-simulation -- --seed 0 --count 1000
cargo run --profile simulation -p buttonwood-simulation -- --seed 7 --log-level info    # replay
```

A seed and a commit replay a run. Any change to the nodes or the faults gives a seed another run, so
each seed below comes with its commit.

## One run

1. Draw the settings: 2 or 3 chains, cadence, flush interval, retained log, quota, attestation
   threshold, delays. One seed in 25 sends 8,000 exits at once, which fills an epoch.
2. Two clients send about 40 requests/s for 15 s, to the leader or to a chosen replica, while about half
   of the kinds of fault are drawn. A group loses a second disk only after the operator has seen the
   first replica catch up.
3. Heal. Every request must get a final answer, every exit a credit, and the replicas of each group
   the same state, each within 120 s.
4. Apply the checks in `checks/mod.rs`. A test alters a good outcome once for each check, and
   requires that check to fail.

## Choices

| Question | Choice | Why |
|---|---|---|
| How to judge reads | Against the exported epochs and the order of answers | The epochs give the one true order, so no search for a linearization is needed. |
| Tick | 2 to 8 ms, by seed | Every process is stepped at every tick. A seed costs 0.81 CPU-seconds for 27 simulated seconds. |
| Build | Profile `simulation`: optimized, unwinding, debug assertions | openraft's assertions report most gate failures before a client sees them. |
| Panics | A hook stops the process and keeps the message | Only "no storage space" on a disk that was filled is tolerated. tokio's `ShutdownRuntime` aborts the test when a destructor wakes a task. |
| Roles and coverage | Read from the nodes' log events | The nodes need no test hooks. The quick set fails if a main counter is 0. |

Replay needed no further work: openraft already drew its timeouts from `Host`, and no `HashMap` is
iterated. With `--check-replay`, 100 of 100 seeds gave the same hash of all segments and answers twice.

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| At the fixed cadence a chain reached a tenth of a small quota. It learns of the refill only from a certificate, so it alternated one burst with one empty slot. | 5 of the first 3,400 seeds (1550, 2203, 2416, 2800, 3259) did not settle; 1550 was traced | A draft that has used up the quota seals after 1 s. |
| A replacement at a new address was known only to its own group. Once it led, gateways, relayers or, for the aggregator, all chains could not reach the group until they restarted. | Seeds 4, 55, 90 and 94 of 100, just before `3da3151` | A replacement announces its record to the nodes that dial it. |
| **Open:** after `RotateAggregatorKey`, transfers in flight never settle. No chain code fetches `GetRetirementProof`, so exits under the retired key cannot be claimed. | A one-off directed run at `4b0a36a` | None yet. The random runs do not rotate keys. |

No seed found a lost acknowledgement, a second credit, a stale read or a fork.

**A limit, not fixable in the aggregator:** restored as a whole from a backup, it cannot tell that from a
power loss, and signs new checkpoints under used sequence numbers. The chains halt, no chain gets a
second header or certificate at one height, and they resume when the lost disks are put back. The
directed test states exactly that.

## Wrong guesses

- The first simulation pushed new node records to running nodes. Real nodes read them only at start, and
  that difference hid the replacement bug for 3,400 seeds.
- The first check of `INSUFFICIENT_BALANCE` failed 14 of 48 seeds. It applied an epoch's credits first, as
  the ledger does, but a sequencer may refuse an operation before a credit joins the same draft. The
  model now applies credits last.
- Pauses and partitions did not test ReadIndex: 0 of 150 seeds failed without it, because a leader gives
  up its role before a successor is elected. A suspension that stops the monotonic clock does test it.

## Safeguards removed

Each was removed alone, in a copy of `4b0a36a`, and run from seed 0.

| Removed | Seeds that failed | First ones | Mostly reported by |
|---|---|---|---|
| Gate: term floor | 43 of 150 | 20, 22, 32 | openraft assertion; a halt |
| Gate: log floor | 52 of 150 | 0, 3, 5 | openraft assertion; replicas differ |
| Gate: replies from all peers | 63 of 150 | 0, 3, 5 | openraft assertion; a halt |
| Gate: asking again without a leader | **0 of 400** | 25 at `3da3151` (1 of 150) | no recovery |
| Refusing earlier incarnations | 33 of 150 | 1, 7, 10 | no recovery |
| Sync of the log | 15 of 48 | 2, 3, 12 | a halt |
| Sync of the archive | 28 of 48 | 1, 3, 4 | a replica cannot start |
| ReadIndex for a chain's reads | 23 of 150 | 15, 16, 18 | heights in order; claims stay claimed |
| ReadIndex for the aggregator's reads | 12 of 150 | 4, 40, 50 | checkpoints in order |
| ReadIndex before a sequencer halts | 7 of 150 | 18, 43, 54 | no chain halts |
| Certification before a receipt | 24 of 24 | 0, 1, 2 | one header a height |
| Certification before a balance | 26 of 48 | 4, 5, 7 | statuses move forward |
| Certification before a refusal | **0 of 400** | 24 at `3da3151` (1 of 150) | final errors are justified |
| Reads wait for inherited epochs | **0 of 150** | the directed test in `partitions.rs` | its assertion |
| Transfer id, in the store | 24 of 24 | 0, 1, 2 | statuses move forward |
| Transfer id, in the draft | 24 of 24 | 0, 1, 2 | the audit |
| Spent claim, in the store or in the draft | 24 of 24 each | 0, 1, 2 | a replica's panic |
| Uncertified exits count against the quota | 15 of 48 | 2, 5, 7 | exits are not delivered |
| Parent check of an epoch and of a checkpoint | **0 of 150** | | |
| Leading only with the whole log applied | **0 of 150** | | |
| That rule and the epoch's parent check | 15 of 150 | 7, 15, 26 | a replica's panic; a halt |
| That rule and the checkpoint's parent check | 31 of 150 | 5, 10, 15 | no settlement; one checkpoint a sequence |

The parent checks and the rule for leading cover each other, so only removing both shows.

## 10,000 seeds

Seeds 0 to 9,999 at `4b0a36a`: **none failed**. 12 threads at `nice -n 19` on a busy 32-core AMD EPYC
took 15 min 26 s, and 134 CPU-minutes.

| Counter | Total | Seeds |
|---|---|---|
| Simulated seconds | 272,333 | 10,000 |
| Answered calls | 8,891,435 | 10,000 |
| Operations | 1,440,767 | 10,000 |
| Credits | 4,630,636 | 10,000 |
| Epochs | 1,303,420 | 10,000 |
| Elections won | 86,063 | 10,000 |
| Gate waits, first starts included | 201,067 | 10,000 |
| Snapshot transfers started | 10,557 | 4,785 |
| Rollbacks | 7,919 | 5,102 |
| Empty disks | 3,480 | 2,818 |
| Replacements | 2,938 | 2,466 |
| Corrupt log records | 2,753 | 2,331 |
| Recoveries that skipped a damaged or torn record | 3,464 | 2,084 |
| Processes stopped by a full disk | 4,101 | 1,511 |
| Power losses of the whole network | 4,196 | 2,310 |
| `QUOTA_EXCEEDED` answers | 486,064 | 2,378 |

## Gateways, membership sync and the operator

Release 0.1.0 passed 10,000 seeds and still gave wrong answers. Its simulation had no gateway, no membership sync and one
operator action, and it checked neither that a refusal is final nor that time is right.

| Question | Options | Choice |
|---|---|---|
| Starting a node | A second start-up function, as before; a file system parameter for all of `deployment`; real files in `/dev/shm` | Real files. `start_role`, `RegistryAdmin` and `replace_host` run unchanged. Each machine has its own copy of its bundle, so it learns of a change only as a real host does. |
| Keys and time in that code | A `Host` parameter everywhere; `Host::real()` is the simulated machine inside a simulated process | The second: four lines, and later commands need no care. |
| The client | The SDK; HTTP/2 on the simulated socket; HTTP/1.1 | HTTP/1.1, with responses converted back to the chain's replies, so one set of checks judges both routes. The SDK opens real sockets. HPACK would make a segment's size depend on the real `Date`. |
| Killing a command | Dropping its future; a process of its own | A process, whose sockets close as a real one's do |

Seeds 0 to 99 of the new simulation, on the nodes of `a822ae6`, which has none of the fixes:

| Fault of release 0.1.0 | Check | Seeds that failed |
|---|---|---|
| A refused operation executes later | Final errors are final | 99 |
| Time lags after an outage | Checkpoint time follows the true time; nothing executes long after its expiry | 16; 15 |
| A read lags the network's status | Heights in order; acknowledged claims stay claimed | 4; 1 |

With the three fixes, 2 of 200 seeds (52, 118) found a new fault. A sequencer learned of a lowered quota from the operator's
push, but kept the bucket level of its last certificate, so its next epoch was over quota. The old simulation had no push.

A seed now costs 1.8 CPU-seconds in the test profile, for 44 simulated seconds. 75 of 75 seeds replayed exactly.

The check that final errors are justified had to widen: a recorded refusal is repeated after its cause has gone, and the call that
caused it may never have been answered. So unanswered calls are recorded too.

In two runs of 2,400 seeds, 17 and 27 failed:

| Failure | Cause |
|---|---|
| A chain stopped for good, and reported no problem | A deadlock. The certifier waited for a registry fetch without polling its attestations, one of which held the fetch's lock. A fetch now has its own task. |
| A replica did not start | Its identity file was damaged in a field and in the checksum. It is now restored. |
| Over quota | The check: the quota changed between an exit's admission and its epoch's seal |
| An unjustified `EXPIRED` | The check: it compared with the last header's time, which lags checkpoint time |
| Time lagged after an outage | A limit of the design: one replica's clock was wrong and another replica was down, so no two clocks agreed. Time is no longer checked in runs with both an outage and a wrong clock. |

## Three liveness failures in 10,010 seeds

At `5b9ac30`. Each fails with the same message in the `dev` and `simulation` profiles.

| Seed | Cause | Change |
|---|---|---|
| 6174 | A leader that was rebuilding its corrupt state kept flushing into it and purging its log, because the rebuild's pin ended at 16 times `retained_log_bytes`, here 0. The one follower with those entries was then rolled back, and no intact copy remained. | The rebuild's pin has no limit. With the same faults, the leader now replays its log onto the third replica's state. |
| 9300 | Beyond the fault model. One follower lagged and the other was rolled back. Before either had caught up, the leader's state was corrupted, and it held the only copy of the purged entries. | The simulation corrupts no disk of a group that is recovering one. |
| 1745 | The check. It required equal applied indexes in one poll, but an idle aggregator keeps appending, and its followers learn of a commit late. All three were advancing. | Every replica must reach the highest index of the first poll. |

The opposite order of 9300 was kept, because it found 6174: corruption first, then a disk loss beside a lagging
peer. If the entries were purged before the corruption is detected, such a seed also exceeds the fault model, as 9509259 below did.

Seed 2914 at `eb6b376` had that order, but was a product bug: the lagging peer's missing entries were purged after the detection.
A rebuild now defers even a purge that openraft had already queued, and accepts any peer's state that connects to its log.

## Four liveness failures in 10,000 seeds

At `cd534d4`.

| Seed | Cause | Change |
|---|---|---|
| 9500032, 9504628 | A product bug. After a whole group restarted, the replica with the longest log had corrupt tables. Its peers could not lead, so they applied nothing, and refused it a state. | A peer offers any flush, with the [entries that connect it](../replication/repair.md#a-state-that-ends-before-the-log) to the sender's log. |
| 9509259 | Beyond the fault model. Two disks had entry 41. The leader had purged it into a state that was corrupt, and the follower's log was then corrupted too. The group stopped, and gave no wrong answer. | Every such fault is still injected. If the group then stays stopped, and a damaged replica has purged an entry that neither peer has, the lost disk is put back, the group is restarted, and every check must pass. That does not apply if the rebuild had started and was independent of the lost disk, as in 6174. Skipping those losses instead dropped 3 of 61 in 50 seeds, which the review found less strict. |
| 9508487 | The simulated store. Its corrupt reads inverted the same byte as its corrupt writes, so a follower read an intact copy of a corrupt object. No reader can tell that from a store that loses a verified object. Reads then failed with the object's name. | The two faults invert different bits. |

With these changes, the product of `692296d` passes the 10,000 seeds from 9700000, and 500 placement seeds from 9800000. They had 227 disk losses beside a corrupt
peer, and one disk was put back. The first 4,500 ran before `a9fc728` narrowed that condition, so the 500 that include that seed ran again, with the same result.

## Two failures of recovery seeds

At `e35e78a`.

| Seed | Cause | Change |
|---|---|---|
| 500261 | A product bug, [H120](../bugs/H120-marker-outlasts-catch-up.md) | None. The seed still fails. |
| 500332 | The check. While an expiry is undecided, each retry makes the chain seal an epoch, here nine a second. Followers apply every 500 ms, so no poll found three equal header hashes. All three were advancing. | During that wait, each replica must reach the latest certified height, and have the certified header at its own height. The comparison at the end of the run is unchanged. |

## Lies about returns

With `--returns`, a chain's credential and key also run on the operator's machine. That liar alters a certified epoch in one of eight ways, and executes it on a replay of the chain, so a
missing rule cannot hide behind a missing map node. No checker may attest the seven invalid ones. The eighth is a valid epoch with an exit's other outcome, which the aggregator must refuse.
A lie at the next height is left to the benchmark's rogue members: if it won, the honest replicas would halt. In some seeds a wallet also sends 5,000 returnable exits to a blocked one.

## Not covered

- The SDKs, streams, and TLS on the public port.
- `lsm-tree`, which needs real files. The simulated store uses `SingleFileTables`.
- Races between threads: blocking work runs at once, between two polls.
- An operator's command that is killed between two of its file writes. It is killed only while it waits.
- Other lies, claim policies, admitted chains, and a failed `fsync`.
- Replicas are compared by header hash, and the aggregator's by applied index. A follower's wallet
  ledger is checked only once it leads.
