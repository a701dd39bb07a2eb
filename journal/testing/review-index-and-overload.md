# Review of the short fingerprints and the overload changes

A model that wrote none of it read `39cdd3f..554bae5` and `a9fc728`. It found no path that executes an id twice, returns another operation's
receipt, or deletes history without a verified copy. Its own fixes have had no second reader.

| Finding | Outcome |
|---|---|
| An operation with a false candidate ran after the rest of its call, so a later one that it funded got a recorded `INSUFFICIENT_BALANCE`. No document promises an order, but 0.1.0 kept it within a call. | Fixed: an operation that would be refused behind a deferred one is deferred too. Deferring all later ones would make them wait for the object store. So one that succeeds still overtakes it, and may spend its balance. |
| 16,385 senders of one id with one 14-bit prefix made `FindTransfers` answer `REQUEST_TOO_LARGE` for ever | Fixed: a page reads its candidates in chunks, in its caller's queue. Its time still grows with those senders, so enough of them exceed the 3 s timeout. That number was not measured. Paging by location would bound the time, but break the order by sender. |
| A client that predicts another's id can cause a false candidate, with about 65,000 operations and 2^30 generated keys | Open. It costs that operation one read, perhaps from the object store. |
| A late answer to a failed `PoolProbe` passes the next one, so a leader that is cut off just then hands over one probe later: 4 to 5 s for gateways and relayers | Open. It takes two faults within 5 s. |
| Only a later probe closes a probe's idle connections, so a follower that was asked once keeps about 17 for each pool | Open. They are bounded. |
| Two later changes add work under overload: a follower pings while commits are 100 ms late, and a destination dials a further relayer every 80 ms. Only its own CPU wait lengthens the second. | Open, and not measured |
| `scripts/build-optimized` fails if a training run exits with 1 or 2, which late rows on a slow machine can cause | Open |
| The simulation puts a lost disk back for any kind of damage, and compares applied indexes while the damaged replica leads | Open. It could excuse a follower that has the entry and fails to apply it for 30 s. It is otherwise as strict as before. |

`searched_height` is safe. Abandoning or rewinding changes the tip's hash, so `is_tip_of_run` fails, and an epoch that was executed on an earlier view
has no effect. The cache that confirms candidates holds only certified epochs.
