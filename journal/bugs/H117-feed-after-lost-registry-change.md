# H117: clients reject the registry after a recovery that lost a change

**Found by** an independent tester, a model, with `clients/feed_hangs_after_lost_registry_change.py`. **Fixed in the deposit feed, open in the SDKs.**

**Symptom.** The operator recovers from a copy of `deployment` that lacks a registry change which a running client has read. The deposit feed then repeated the retriable
`INVALID_RESPONSE` "registry entry 1 has changed" for ever, and never reported that a deposit in its journal was void.

**Cause.** `accept-loss` reuses the lost entry's version. `Registry.applyEntries` refuses another entry of a known version, which counts as an invalid response, and the feed retried with the same client.

**Fix.** After each retriable error the feed connects a second client, which verifies the served registry from the genesis. If an entry differs from the known one, the feed exits with
`HISTORY_CHANGED`. Its next start compares the journal's hashes, and continues if the last line's epoch has survived.

**Rejected.** Continuing with the second client: a holder of a retired operator key could then make a running feed forget the rotation ([S1](S1-retired-operator-key.md)). Matching the error's text: it is
raised before any signature is checked.

**Cost.** One more connection after each failed subscription. The report follows the call's timeout of 60 s. The second client reads one gateway, so one that serves the discarded registry can delay or cause the exit.

**Test.** "the feed stops if a registry entry that it has read is replaced" in `deposit-feed.test.ts`. Without the fix the feed runs until the test's timeout.

**Still open.** Any other long-lived client gets the retriable error until it connects again; by reading, Rust's too. No fix was built. A final error would be wrong for an operation, whose outcome is unknown,
and accepting the new entries needs a rule that tells a recovery from a replay of the discarded registry. The bug was found too late to design and test that.

**Expected failure.** `clients/client_rejects_recovered_registry.mjs`, in CI.
