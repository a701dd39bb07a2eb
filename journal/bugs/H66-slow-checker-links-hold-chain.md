# H66: slow links to two checkers hold a chain

**Found by** an independent tester, a model, with `delivery/two_slow_checkers_hold_chain.py`. A large epoch took over a minute although a third checker was fast.

**Cause.** Since the [fix of H1](H1-transfers-between-nodes.md), a duplicate of a witness in transit holds a lock. The epoch's next hedge waited for that lock too.

**Fix.** An epoch that holds the lock asks a third checker as soon as its duplicate is in transit too, and further ones 5 s apart. Each of those calls is cancelled if its
transfer is still slow after one hedge delay, which allows for 1 MB/s. The script's delay is now 6 s.

| Rejected | Why |
|---|---|
| Keeping every duplicate | On one slow link to all checkers, that is H1 again |
| A hedge delay before the third checker | The script took 18 s, because each epoch waited for it |
| Closing a cancelled call's connection only if it is unused | A small later epoch waited on it, so the whole witness was sent. `a_witness_in_transit_to_slow_checkers_is_duplicated_at_most_once` failed with 3.1 times its size. Socket buffers were first suspected, wrongly. |
| Cancelling the first duplicate | It may be the fastest |

**Cost.** On a slow link to all, each further checker shares it for up to 5 s, at most once a minute: `witnesses_over_slow_link.py` took 23 s instead of 20 s, in one run each. Each slow checker after the second adds up to 10 s. A third checker whose link is also slow, though faster, is not used.

**Test.** `slow_links_to_most_checkers_delay_a_large_batch_by_less_than_the_deadline`.
