# S200: a lying destination stalled an honest source

**Found by** an independent tester, a model, with `isolation/lying_destination_stalls_source.py`: other transfers took 10 s and more, and the source held elections.

**Cause.** A message was charged by its size, but visited all of a pair's ranges, which the peer had split into 64,000. Each item also searched them again, and nothing yielded in between.

**Fix.** A source charges each item for the ranges that it visits beyond those that it lists, to an account of that destination and router, and discards items while that is in debt. That includes
the relayers' own items. The router's connection pays too, and the handling pauses after 65,536 visits. A pair with many ranges is searched once for several items.
At a destination, a notice is also charged for the queued bundles with which it is compared. The script's slowest transfer then took 0.5 s.

**Not covered.** The accounts are for each router, so a liar's share of the main thread grows with the number of relayers.

**Cost.** A pair with 65,536 ranges starts a look-up up to 260 ms later.

**Tests.** `publisher/tests.rs` in `crates/delivery` counts the steps of random items, and `a_notice_is_charged_for_the_queued_bundles_of_its_source`.
