# Timeouts sent appends and witnesses again while they were in transit

**Found by** an independent tester, a model. After one burst over links of 4 to 8 Mbit/s, chains stalled for minutes while the links stayed full.

**Cause.** A timeout ran while bytes were arriving. The same bytes were then sent again, beside those that were still queued.

**Fix.** A receiver that has been in the middle of a frame for 250 ms sends a `Progress` frame, and another every 250 ms while bytes arrive. Each restarts
the *idle* timeouts of both ends, and keeps pings from closing the connection for 10 s.

| Transfer | Timeout |
|---|---|
| Raft append | Idle: 3 s, plus 10 s for each MB. A dropped connection discards its queue. |
| Snapshot and state copy | Idle: 60 s for a chunk, and 600 s for the installation |
| Archive blocks from a peer | Idle: 5 s |
| Witness to a checker | Idle: 10 s |
| Hedge of a witness in transit | One duplicate at a time for a chain. After a duplicate has lost, none for 60 s. The loser's connection closes unless another call uses it. |
| Object to or from the store, up to 8 MiB | The store reports no progress. 1.5 times the duration of the last attempt, from 30 to 300 s, so it needs 28 kB/s. |
| A follower's verification of an object | 310 s |
| Pages of an object, for a client | Fixed: 5 s, as the docs promise |
| Backup: a chunk of 256 KiB or one entry, and an object | Fixed: 60 s. The peer may be a member, who could report progress forever. |
| An external chain's witness, up to 4 MiB, from a gateway to a checker | Fixed: 5 s, inside the hub |
| Membership records | Fixed: 5 s |
| Calls to a group's leader: operations, claims, headers and pages | Fixed: 5 s to the aggregator, and the client's call timeout to a sequencer |

Never hedging a witness in transit was rejected: a slow link to one checker would hold a chain that has fast links to the others.

| Script, one run each | Before | After |
|---|---|---|
| `burst_over_slow_links.py` | Chains stalled at 120 s | None stalled after 23 s |
| `log_backlog_over_slow_link.py` | Replicas not ready at 110 s | All 16 ready after 40 s and 16 MB |
| `witnesses_over_slow_link.py` | No receipt after 120 s and 125 MB | A receipt after 7 s and 7 MB |

**Cost.** A peer that dies during a slow transfer, or just after one, is disconnected up to 10 s later. If it is a checker, the hedge can wait as long.
After a long silence of the object store, offloading resumes up to 300 s later.

**Limits.** Bytes arrive as TLS records of 16 KiB, and the first report needs two. A witness whose hedge is due before that, which is one under about 300 kB
on a link that has just become slow, still goes once to each checker.

**Tests.** `slow_links.rs` of the replication crate, `history_moves_to_a_store_that_takes_longer_than_the_first_timeout`,
`a_witness_in_transit_to_slow_checkers_is_duplicated_at_most_once` and `a_slow_link_to_one_checker_delays_a_large_batch_by_less_than_5_s`.
The simulated network had no rate limit, which is why no test had found this.
