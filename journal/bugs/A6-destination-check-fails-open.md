# The destination's check failed open

Three independent testers, models, had a sender debited for an output that its destination refuses.

| Trigger | Cause | Fix |
|---|---|---|
| The source's replicas as URLs, or 5 s of silence | Every failed read stood for the default policy | A failed read fails the signing. The read has the client's whole deadline. |
| A client that connected while the destination was closed | It skipped a closed chain by a registry of any age | The latest registry decides, and a closed chain is refused before signing |
| The example chain pays to a closed chain | It checked only that the chain exists | It checks the latest registry |

TypeScript also took `NOT_FOUND` and `UNKNOWN_CHAIN` for a chain without a policy. It now takes that only from the verified registry.

**Cost.** Availability: an automatic output to a chain that is down is no longer sent, and neither are the other outputs of its
withdrawal. A manual one is. A payout pays its other rows first, so that such a chain delays only its own.

An accepting policy is still reused for 10 s, and can change between the check and the credit.

**Tests.** `replica_urls_cause_no_unchecked_debit_and_no_final_error_after_one`, `the_policy_of_a_reopened_destination_is_checked`,
`a_destination_that_is_down_or_closed_later_holds_only_its_own_rows`, the end of `example_chain_exchanges_tokens_and_never_equivocates`,
and two in TypeScript's `client.test.ts`. `a_transfer_that_its_destination_would_refuse_debits_nothing` required the debit for a
destination that is down, and now forbids it.

## After a retest

Another independent tester, a model, had a payout start although it had read a blocking policy. The failed fetch of the registry had replaced that refusal with a retriable
error, which only deferred the row. A refusal that no registry lifts now needs no fetch, and a row with an unlisted token is never deferred.
The test is `a_blocked_source_is_refused_without_the_aggregator`.
