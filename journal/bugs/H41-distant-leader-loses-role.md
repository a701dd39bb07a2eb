# Reads ended the lease of a distant leader

**Found by** an independent tester, a model, with `replication/read_deposes_distant_leader.py` and `replication/distant_replicas_never_settle.py`. At a round trip of 600 ms,
leaders kept dropping their role, and transfers did not settle.

**Cause.** The first guess was the read's timeout, but that is 1,500 ms. openraft sends a follower one heartbeat at a time, and dates each from its request. A read's
heartbeat waited for its predecessor, so the newest acknowledgement could be three round trips old, which exceeds the lease of 1,500 ms.

**Fix.** While no follower answers a heartbeat within a sixth of the election timeout, the leader requests one every 75 ms. Each replaces the one that waits.

**Cost.** Such a leader sends one heartbeat for each round trip. By calculation, a round trip above 700 ms still needs a longer `election_timeout_ms`.

**Test.** `a_distant_leader_keeps_its_role_during_reads_and_proposals`.
