# H74: a closed chain listed no unclaimed transfers

**Found by** independent testers, models. `unclaimed` exited 4 for ever once the wallet had one settled transfer there (`clients/unclaimed_fails_on_closed_chain.py`).
After a first fix, it still did if a transfer had arrived during the pause (`clients/unclaimed_fails_after_late_transfer.py`).

**Cause.** To omit a position is to acknowledge its claim, so the chain waited for the certificate of its latest epoch. A paused or closed chain never gets that.
The first fix waited only for the epochs of the omitted claims, which may be uncertified too.

**Fix.** If the hub refuses the chain, it confirms its certified height with the aggregator and looks up the claims. One above that height has credited nothing, so its exit is listed.

**Cost.** On a stopped chain, a call needs the aggregator, takes at least 100 ms, and makes up to 16,384 look-ups in the client's own queue.

**Tests.** `a_closed_chain_lists_the_unclaimed_transfers_of_a_wallet_that_has_a_claimed_one` and `a_closed_chain_lists_a_transfer_whose_claim_is_uncertified`. Each failed without its fix.
