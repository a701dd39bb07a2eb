# A8: a listing omitted items and looked complete

**Found by** three independent testers, which were models: `api/page_token_applied_to_other_chain.py`, `clients/other_chain_page_token.mjs` and `api/stale_registry_search.py`.

**Symptom.** A page that was repeated with `other_chain` had 20 of 120 transfers. A gateway that had missed an admission, and reached no aggregator, returned an empty last page for a certified transfer.

**Cause.** `search_chains` applied a token's cursor to whichever chain the request named, and ignored a failed fetch of the registry.
Two more places trusted the cached registry: a reopened chain was reported as closed, and `FindWallet` dropped destinations that it did not know.

**Fix.** A cursor applies only to its own chain. A search ends, calls a chain closed or drops a destination only under a registry that was fetched during the call.
Otherwise its last page has a token, whose page fails retriably. Naming the first unknown chain in `unanswered_chains` was rejected: a client that
asked for that chain alone would miss a second new one.

**Cost.** While the aggregator is unreachable, a search returns its items but does not end.

**Tests.** `wire::a_page_token_applies_only_to_its_own_chain` and the three `wire::*_the_registry_is_confirmed` tests of `mock_cluster`. Each failed without the fix.
