# A leader kept its role after a stalled read, or while its appends were lost

**Found by** an independent tester, a model. Each fault stopped a chain for all of its 30 s.

| Script in `storage/` | Cause | Fix | Longest gap, one run |
|---|---|---|---|
| `stalled_read_keeps_leader.py` | No epoch was sealed behind the read, and both tests of the disk needed a log write | A leader without a new entry for 4 s writes its hard state again | 4.6 s |
| `lost_appends_keep_leader.py` | Heartbeats are small, and kept the leadership | Once appends to both followers have timed out since the last commit, a peer that gets 12 KiB to the other follower takes over | 4.2 s |

An append that [makes progress](H1-transfers-between-nodes.md) never times out, so a slow link moves no leader. The successor is told not to wait for the leader's last entries, which cannot arrive.

**Cost.** An idle leader syncs 4 KiB every 4 to 5 s. A lost append of 1 MB takes 13 s to time out. A preferred replica that can receive large packets but not send them is made leader
again, at doubling intervals, and stops its chain for another 4 s each time.

**Not covered.** A read that hangs on a disk which still takes writes. Nor does this change cover H2's refused connections, missing common relayer, and chain that is cut off from the aggregator's leader.

**Tests.** `a_leader_whose_disk_stalls_hands_over_although_it_proposes_nothing` and `a_leader_whose_appends_are_lost_hands_over_unless_those_of_its_peers_would_be_too`.

**Open.** On a loaded machine, `lost_appends_keep_leader.py` had no receipt for all 30 s in 3 of 8 runs on `0e9fb1e`, and in 3 of 8 on `b6a1e23`. The others had a gap of under 6 s. The followers were in term 2 in every run.
A second client that started after 12 s got no receipt and no error in the failing runs, 3 of 10. The cause is not traced; a guess is a connection to the old leader that waits behind a large reply.
The script depends on timing, so there is no expected failure in CI.
