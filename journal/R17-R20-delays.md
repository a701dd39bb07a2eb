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
| Overload blames honest relayers | None: it needs a saturation of its own cores, like [H10](H10-overload-recovery.md) | Open |
| Slow disks stall elections | None beyond the simulation's `slow_nodes` tests, which pass | Open |
| Split votes | None | By reading, the election timer resolves one |
| 8,192 open or eight unread streams | None | By reading, they stall only their own connection |
