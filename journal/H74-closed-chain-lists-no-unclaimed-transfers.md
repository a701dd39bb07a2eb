# H74: a closed chain listed no unclaimed transfers

**Found by** an independent tester, a model (`cli/unclaimed_fails_on_closed_chain.py`). `unclaimed` exited 4 for ever once the wallet had one settled transfer there.

**Cause.** To omit a position is to acknowledge its claim, so the chain waited for the certificate of its latest epoch. A paused or closed chain never gets that.

**Fix.** If that wait fails, the chain looks up the omitted claims, and needs only their epochs to be certified.

**Cost.** On a stopped chain, up to 16,384 look-ups for a call, in the client's own queue. **Not covered.** A wallet with a claim in an uncertified epoch.

**Test.** `a_closed_chain_lists_the_unclaimed_transfers_of_a_wallet_that_has_a_claimed_one`, which failed without the fix.

**Expected failure.** `known_issue_h74_a_closed_chain_lists_unclaimed_transfers_beside_an_uncertified_claim`.
