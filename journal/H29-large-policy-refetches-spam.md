# H29: a large policy starves a held exit

**Found by** an independent tester, a model. **Open**, with no fix attempted. `hub/large_policy_refetches_spam.py` is its expected failure.

With 4,097 accepted tokens, a chain fetched 16 to 19 MB in 30 s without a new exit, and did not credit an exit that its policy had come to allow. Above 4,096 tokens the delivery filter accepts
every token, so each rescan spends its window on the same refused exits.
