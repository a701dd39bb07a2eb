# A41, A42: two decisions by cached state

**Found by** a developer, a model, in the [review of the clients' decisions](../product/client-decisions.md).

| Id | Result | Cause | Fix |
|---|---|---|---|
| A41 | A search exited 0 without the items of a reopened chain that did not answer | The registry from the first server called that chain closed | The page must call it closed too |
| A42 | The Rust SDK gave a final `REFUSED_BY_POLICY` from a policy up to 10 s old | It fell back to the cache when the new read failed | Only a policy that was read during the call refuses |

**Tests.** "a search is incomplete without a chain that only a stale registry calls closed" and `a_cached_policy_refuses_nothing_for_good`.
