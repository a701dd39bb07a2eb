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

Later attempts, at a load average of 26 to 63:

| Suspicion | Attempt | Result |
|---|---|---|
| Several chains' huge witnesses | Five chains each kept two witnesses of 22 MB at a checker with two workers, in a test process. One such check takes 0.26 s. | A sixth chain's 85 kB witness took a median of 208 and 245 ms and at most 435 ms, against 1.3 ms. So it waits for about one check, as designed. A 0.5 kB witness kept its median of 0.6 ms. |
| Crafted senders of one id | `FindTransfers` read 1,000 senders of one id, in 99 or in 1,000 epochs, in 0.1 s | Not reproduced. By extrapolation, the 3 s timeout takes 30,000 senders with one prefix, or 500 million generated keys. It would fail only that id's search on that chain. |
| One source's endless results | `api/one_source_hides_later_listing.py` | **Shown, and [fixed](#turns-in-a-search).** 10,000 exits of one source hid another's for all five pages that were read. Naming the source finds it at once. A repeated cursor was [H114](A86-H113-H114-member-fails-shared-answers.md). |
| Claim floods | `sudden-floods` as above, three times, with the release build of `b6a1e23` | A flood's "others" include the other flooded chain, so the figures above overstate it. For rows that touch neither, the p99 went from 107 to 177 ms, from 114 to 113 and from 118 to 616. **Open.** The same trace gave no delay in one run, which suggests the shared cores, but that is not traced. It has no deterministic test, because the simulation has no shared CPU. |

The run of 300 chains beside 20,000 repeated claims was not repeated: it needs a machine of its own.

### Turns in a search

A limit on one source's pages would hide an honest source's exits, and interleaving all sources needs a cursor for each in every token. So a source's turn ends after 2,000 results,
or 20 short pages, and the token keeps only the cursors of the sources that were cut off. They take further turns after the last source. A listing with fewer results a source keeps its order, and old tokens stay valid.
A lying source can still make a listing endless, but no longer keeps a result from it. Tests: that script, and `chains_take_turns_and_each_page_is_read_once`.

## R20: shorter stalls

| Suspicion | Attempt | Result |
|---|---|---|
| A name's silent first address | A name resolved to a listener with a full backlog, and then to a working one | **Reproduced and fixed.** The connection had not completed after 30 s. The next address is now tried after 250 ms. Test: `name_with_a_silent_first_address_connects_to_the_second`. |
| Overload blames honest relayers | 12 chains and 30,000 transfers/s for 20 s on two shared cores, once, with `b6a1e23` | Not reproduced: no destination logged a relayer's fault. The median latency was 20 s, and 52,977 of 600,500 rows were unfinished when the run ended, as in [H10](H10-overload-recovery.md). [Earlier runs](../network/overload.md) of 150 chains showed it; a blamed relayer is replaced by another. |
| Slow disks stall elections | A simulated group with syncs of 1 to 5 s on every replica, whose leader crashes or loses power with entries in flight, 60 seeds each | No stall: each took one term. The next commit took a median of 16 s and at most 21.4 s, which is its [five syncs in sequence](../replication/slow-disks.md). `an_election_takes_three_slow_syncs` bounds it. |
| Split votes | The same with syncs of up to 4 ms, 600 seeds each | Not reproduced: each took one term, and at most 113 ms after a crash and 1.45 s after a power loss |
| 8,192 open or eight unread streams | One HTTP/2 connection to a devnet's gateway | With 8,192 open streams, a further call waits until one ends, as the announced limit requires. Nine unread ones **stall their connection**, which a proxy may share: [H108](H108-unread-streams-stall-proxy-connection.md). Other connections were answered in 1 ms. |
