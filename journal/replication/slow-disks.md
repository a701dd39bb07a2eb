# Slow disks and slow checkers

## The failure

In one run at 200,000 transfers/s (300 chains, one machine, `3198666`, seed 61), the disk was saturated from about
second 46. Chains 0, 12, 40, 68 and 132 had no certificate for 20 to 22 s, and 46,000 rows were unfinished at the end.
Only the run's report was kept. Everything below was reproduced in the simulation, and nothing on a real disk.

| Guess | Verdict |
|---|---|
| No election finishes while syncs are slow | **A real defect, and the likely cause.** With syncs of 1 to 5 s for 17 s and one forced election, a chain had no certificate for 17.8 to 20.5 s (4 seeds). With 92 s of slow syncs it had none for 93 s. Without the election the longest gap was 5 s. |
| All five prefer checker 0, and 20 s is two timeouts of a check | **A real defect, but it does not fit.** Two hung checkers cost 20.3 s. But a chain then seals up to 16 epochs, and keeps its leader. |
| The SDK's attempt timeout is 20 s | Does not fit, and was not simulated. A chain without clients still certifies an epoch every 3 s. |

The report supports the first guess. A follower's CPU time suggests that it led for a while in chains 0, 12 and 132, and in
none of the 295 chains that met their deadline. For chains 40 and 68 it shows no change of leader.

## Why elections failed

openraft 0.10.2 awaits `save_vote` in its core task (`run_save_vote`), while the election timer of 450 to 900 ms runs.

1. The candidate syncs its vote and then a voter does. By then both timers have expired, and a new term supersedes this one.
2. The winner syncs its vote again, marked as committed, before it sends a heartbeat. Each follower does so before it answers one.
3. Our call to a voter timed out after 1.8 s, which dropped a vote that was granted later.

An established leader is not affected: the reply to a heartbeat waits only for entries that are synced already.

| Change | Why it is safe |
|---|---|
| A replica neither sends nor grants pre-votes while it syncs a vote, and for as long again, at most 900 ms | A pre-vote may always be refused. Real votes are unchanged. |
| Marking the current term's vote as committed does not wait for its sync | The term, the vote cast in it and all earlier entries are durable. The record precedes the winner's entries in the log. No read uses a lease. |
| A call to a voter times out after 15 s | openraft ignores a vote for an earlier term. |

The table has the time from a fault of the leader to the next commit, as the median and the maximum of 20 seeds. All
replicas are equally slow, and an entry is being synced at the fault. "None" is no commit within 60 s, in 8 seeds.

| Sync | Fault | Before | After |
|---|---|---|---|
| 0 to 4 ms | Crash | 0.10 s, 0.12 s | The same |
| 0 to 4 ms | Power loss | 1.52 s, 1.70 s | The same |
| 500 ms | Power loss | None | 3.6 s, 3.7 s |
| 500 ms | Pause of 2 s | None | 3.5 s, 3.7 s |
| 1 to 5 s | Power loss | None | 16.9 s, 20.8 s |
| 1 to 5 s | Pause of 2 s | None | 15.2 s, 29.1 s |

That is about five syncs: the one in progress, two votes, the leader's first entry and the command. So syncs of seconds
still miss the 10 s deadline at an election, but the chain then continues. With 1 to 5 s on every replica of two chains and the
aggregator, and an election in each, a withdrawal took 19 s instead of over 120 s. The first one after the disks recovered took 3.3 s.

Each part was also left out by itself, with syncs of 1 to 5 s:

| Without | Pause of 2 s | Power loss |
|---|---|---|
| The block of pre-votes | None in 20 seeds | Not measured; after a crash, none in 20 seeds |
| Its extension after the sync | 16.0 s, 33.9 s | 17.0 s, 20.8 s |
| The committed vote that does not wait | 24.2 s, 50.1 s | 20.3 s, 36.5 s |
| The longer timeout of a vote | 17.3 s, 29.1 s | 18.6 s, 35.2 s |

A slow candidate that also blocked pre-votes until its voters answered changed neither figure, and was dropped. A
longer election timeout was not tried: it would slow every failover, and openraft cannot change it at run time.

## Checkers

The transport notices a dead checker in 1.3 s, but not one that answers pings and delays its checks. A sequencer now
keeps the call and asks the next checker too. The delay is 120 ms plus twice the last check's duration, at most 5 s, so that a pool
in which every checker is slow gets few duplicates. The figures are for consecutive withdrawals, in one seed.

| Preferred checkers | Before | After |
|---|---|---|
| One takes 8 s | 8.1 s, and 8.1 s for each later one | 2.2 s, then 0.07 s |
| One hangs | 10.2 s, then 0.05 s | 2.2 s, then 0.07 s |
| Two of four hang | 20.3 s, then 0.06 s | 4.2 s, then 0.06 s |

## What remains inference

- **What started the elections.** Slow syncs alone start none, so the leaders must have been silent for 1.4 s. A
  replica's only runtime thread applies small epochs, reads single keys and writes log lines itself, and any of those
  can wait for a saturated disk. That is unchanged.
- **Why the five chain ids are multiples of 4.** Nothing in an election depends on that.
- **The unfinished rows** were probably only late. Chain 0 was behind long before the stall: a row of second 2 took 70 s,
  and the run counted 3.9 million `OVERLOADED` errors. After the stall about 100,000 rows settled each second until the
  run's fixed end, 103,000 in its last second, so the rest was half a second of work. The report cannot show that none was
  lost. In the simulation, every transfer settles after slow syncs, but it has no real gateway or SDK.
