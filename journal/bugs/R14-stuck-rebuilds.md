# R14: stuck rebuilds

**Found by** models that read the code.

**Sixteen replacements that could not catch up blocked every other rebuild.** `deployment/stuck_rebuilds_block_others.py` showed it: the other two replicas of a dead host
were not rebuilt in 150 s. A replacement now counts towards the limit for `--dead-host-seconds`, but at least a minute, and the controller then logs it as slow.
Counting only those that report `catching up` was rejected, because a full disk can keep one there for ever. The cost is that 16 more can start in each such period beside
slow but healthy ones. The script is the test.

**A stuck repair of a state pins the log without a limit. Shown, and open.** On real processes, 40 kB of the largest table were zeroed on all three replicas, under about 1,100 exits a second.
The chain kept settling, and no replica was ready. Two replicas' logs grew from 1 to 5.5 MiB in 104 s, whereas undamaged ones stayed at 1.5 MiB. The third exited once, and then waited for a state.

A repair is stuck only while neither peer can send its state, and the log is then the only intact source of the entries since the damaged flush. Purging it could lose them.
The only safe bound is to stop the chain, which the disk guard does before two disks are full. An earlier stop would end a chain that still settles, so it was not built.
The expected failure is `known_issue_r14_log_is_bounded_while_a_rebuild_is_stuck`.
