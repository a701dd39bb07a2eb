# A32: an operation overtakes one that waits for quota

**Found by** an independent tester, a model, with `api/quota_reorders_batch.py`.

A transfer spent the balance of an earlier withdrawal of its batch that got `QUOTA_EXCEEDED`, whose retry was then refused for good. The executor went on after a retriable error.
A call now marks the wallets of such an operation, and later operations on them get the same code. That also covers an unknown expiry and a failed look-up of an id.

At first an overdraft that the chain could not record marked nothing, because in order it would not have executed. A later tester showed with
`clients/overloaded_refusal_reorders_batch.mjs` that its resend then spent what a later operation had paid. It now marks its wallets too, which the end of
`floods::a_client_that_takes_its_share_of_the_refusal_records_leaves_others_theirs` tests.

**Test.** `submissions::only_other_wallets_overtake_a_withdrawal_that_waits_for_quota`.
