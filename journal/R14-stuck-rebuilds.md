# R14: stuck rebuilds

**Found by** models that read the code.

**Sixteen replacements that could not catch up blocked every other rebuild.** `placement/stuck_rebuilds_block_others.py` showed it: the other two replicas of a dead host
were not rebuilt in 150 s. A replacement now counts towards the limit for `--dead-host-seconds`, but at least a minute, and the controller then logs it as slow.
Counting only those that report `catching up` was rejected, because a full disk can keep one there for ever. The cost is that 16 more can start in each such period beside
slow but healthy ones. The script is the test.

**A stuck repair of a state pins the log without a limit.** That is so by reading, was not run, and stays. A repair is stuck only while neither peer can send its state, and the log
is then the only intact source of the entries since the damaged flush. Purging it could lose them. The replica is not ready meanwhile, and its chain stops before two disks are full.
