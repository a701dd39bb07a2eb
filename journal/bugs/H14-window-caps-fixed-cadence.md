# H14: a credit window capped a pair of chains at the fixed cadence

**Found by** an independent tester, a model, with `delivery/fixed_cadence_window.py`: 25 s after a load of 6,000 exits a second, 100,000 of 360,000 were still uncredited.

**Cause.** Credit returns with the destination's commit, which came once in 10 s, and a window holds about one second of quota.

**Fix.** A draft that holds half of a default window of one source is sealed early. For a backlog, which has less in flight, a tenth is enough. A window for a whole slot was rejected,
because it multiplies the memory that each source can take at relayers and destinations by ten.

**Cost.** A destination seals more than one epoch in a slot once a single source sends it over about 1,600 exits a second, or fewer in many small epochs.

**Test.** `fixed_cadence_credits_more_than_a_credit_window_in_one_slot`, which failed without the fix. The script now has all 360,000 credited.
