# H120: an aggregator replica counts as empty after it has caught up

**Found by** the simulation, with `--recovery --seed 500261` at `e35e78a`. It was not tried on real processes.

**Symptom.** The aggregator halts with "two replicas of the aggregator were restored from a backup or lost their disks", and needs `accept-loss`. It has lost no entry: the second disk was lost
after the first replica had caught up, which the promises allow.

**Cause.** A replica reports `follower` once its log has reached its peers'. `RestoreGuard::wait_for_complete_log` then asks the peers for their origins once more, and only after that
`mark_intact` syncs and removes the [marker](L3-empty-disks-count-as-intact.md). That takes a round trip and two syncs, or 2 s more if a peer stops answering. `/readyz` fails meanwhile, but the role is `follower`.
If the process ends in that interval, the marker stays until the restart gate has opened and the peers have confirmed the log again.

| Time in the seed | Event |
|---|---|
| 103.34 s | Replica 0, on an empty disk, reports `follower` |
| 103.59 s | The leader crashes before it has answered replica 0's last question |
| 107.58 s | Replica 0 starts again, with its marker |
| 108.17 s | Replica 2 loses its disk |
| 116.2 s | Replica 0 leads, counts two empty disks, and commits the halt |

**Fix.** The status says `catching up` until the marker is gone. The role by which a replica votes and leads is separate, and is unchanged.

| Other option | Why not |
|---|---|
| Use the answers from the catch-up, without the last question | The interval shrinks to two syncs, but stays. A peer that has lost its disk since its answer is no longer noticed. |
| Make the simulation wait for the marker before the next disk loss | That would exclude a fault that the promises include |

**Test.** `the_aggregator_signs_on_after_a_second_disk_loss_just_after_the_catch_up` was the expected failure. Its control loses the second disk 5 s later.
