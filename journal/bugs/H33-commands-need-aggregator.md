# H33: three commands need the aggregator

**Found by** an independent tester, a model. **Narrowed, and open.** `clients/commands_need_aggregator.py` is its expected failure.

With the aggregator down, `token list`, `policy show` and `policy set --refuse` exit 4, and worked in 0.2.0. The fix of A24 caused it: they confirm the registry, because a stale one omits tokens.

**Fixed.** A policy change that names only known chains and listed tokens needs no confirmation, unless it copies the list of all tokens. The other commands print what
they know with their error. The test is `a_change_that_needs_no_complete_token_list_works_without_the_aggregator`.

**Why the rest stays.** Those three state, or store, the complete list. The aggregator can commit a listing and be cut off before any other node has it. For a client that run is
identical to one without the listing, however many gateways it asks, so exit code 0 would be wrong in one of them.

**A settled payout's report** needed the aggregator too, once the outage was 3 s old (`payouts/settled_payout_needs_aggregator.py`, by a tester). The first script missed that because it asked at once.
The look-up began with the balance, which needs the aggregator while the chain has an uncertified epoch. `look_up_settled` reads only the receipts of the guards, rows and credits, and the command uses it if every row has settled.
The test is `a_settled_payout_is_reported_while_the_aggregator_is_down`. Without `--name` that run is refused anyway, and still exits 4 instead of 7.
