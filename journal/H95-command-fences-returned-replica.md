# H95: an operator's command fenced a returned replica

**Found by** an independent tester, a model, with `placement/command_fences_returned_replica.py`. While a replacement was [withheld](H94-withheld-record-fences-returned-replica.md), `pause-chain` or
`operator publish` shut out the old process, and the group stopped when a second host died.

**Cause.** Every such command pushes all records of `deployment`, which has the replacement's from the moment of the decision.

**Attempted and undone.** In ba28574, commands used the latest record in a published layout for a withheld replica. That fixed `pause-chain` and `publish`, but not
`rotate-key operator`, which signs only the replacement's record again. Another tester then showed that it blocks a recovery
(`placement/recovery_with_withheld_replica.py`): bundles that are copied by hand have the replacement's record, so `accept-loss` reached no node with the earlier one.
That is worse than this bug.

**Left to try.** Let a command connect with all records, but push a withheld one only to a node that needs it, and accept either record when it compares digests.

**Expected failures.** The script with `pause` and `rotate`, and `full_standby_fences_returned_host.py --publish`.
