# R17 and R20: suspected delays

Both lists came from reading the earlier journal. A developer, a model, tried them briefly.

## R17: one party delays others

`buttonwood-bench` ran each scenario once at `--scale 0.04 --duration-s 30 --seed 5`, which is 12 chains, with the release build of `78f06cc`. The machine's 32 cores had a load average of
96 to 131 from other work, so a flood's own CPU time cannot be told from a lack of isolation. No run had a violation or a missed deadline, and no row was unfinished.

| Suspicion | Scenario | Other chains' p99 | Result |
|---|---|---|---|
| None | `peak`, `abuse-baseline` | 117 and 116 ms | |
| Spam just under quota | `floods` | 192 ms | Not reproduced |
| Claim floods | `floods`, `sudden-floods` | 514 ms, and 1.1 to 1.9 s | **A delay shows**, far below the deadline. Its cause was not traced. |
| Oversized replies, and repeated operations | `abuse` | 166 ms overall | Not reproduced |
| Several chains' huge witnesses | Not run | | By reading, a large witness waits for one check |
| Crafted senders of one id | Not run | | By reading, the search names the chain in `unanswered_chains` |
| One source's endless results | Not run | | By design, pages go by source. `other_chain` asks one at a time. |

The run of 300 chains beside 20,000 repeated claims was not repeated.

## R20: shorter stalls

| Suspicion | Attempt | Result |
|---|---|---|
| A name's silent first address | A name resolved to a listener with a full backlog, and then to a working one | **Reproduced and fixed.** The connection had not completed after 30 s. The next address is now tried after 250 ms. Test: `name_with_a_silent_first_address_connects_to_the_second`. |
| Overload blames honest relayers | 12 chains and 30,000 transfers/s for 20 s on two shared cores, once, with `b6a1e23` | Not reproduced: no destination logged a relayer's fault. The median latency was 20 s, and 52,977 of 600,500 rows were unfinished when the run ended, as in [H10](H10-overload-recovery.md). [Earlier runs](overload.md) of 150 chains showed it; a blamed relayer is replaced by another. |
| Slow disks stall elections | A simulated group with syncs of 1 to 5 s on every replica, whose leader crashes or loses power with entries in flight, 60 seeds each | No stall: each took one term. The next commit took a median of 16 s and at most 21.4 s, which is its [five syncs in sequence](slow-disks.md). `an_election_takes_three_slow_syncs` bounds it. |
| Split votes | The same with syncs of up to 4 ms, 600 seeds each | Not reproduced: each took one term, and at most 113 ms after a crash and 1.45 s after a power loss |
| 8,192 open or eight unread streams | One HTTP/2 connection to a devnet's gateway | With 8,192 open streams, a further call waits until one ends, as the announced limit requires. Nine unread ones **stall their connection**, which a proxy may share: [H108](H108-unread-streams-stall-proxy-connection.md). Other connections were answered in 1 ms. |
