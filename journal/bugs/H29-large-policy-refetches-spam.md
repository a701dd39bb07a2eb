# H29: a large policy starved a held exit

**Found by** an independent tester, a model, with `delivery/large_policy_refetches_spam.py`.

With 4,097 accepted tokens, a chain fetched 16 to 19 MB in 30 s without a new exit, and did not credit an exit that its policy had come to allow. Above 4,096 tokens the delivery filter accepted
every token, so each rescan spent its window on the same refused exits.

**Fix.** A filter holds the largest policy. At 300 chains, that filter would cost a round more than the relayer's throttle allows, so a round asks only as many sources as it can pay for.
That rotation has no test of its own.

**Cost.** By the constants, a chain with the largest policy asks each of 300 sources in every eighth round. A source may hold 640,000 filter entries for a relayer instead of 262,144.

**Test.** `largest_policy_is_applied_at_the_source`, which failed with the old limit.
