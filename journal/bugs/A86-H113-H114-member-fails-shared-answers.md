# A86, H113 and H114: one member fails an answer about all chains

**Found by** an independent tester, a model. The gateway used a member's fields without a check. Closing the member's chain did not help, because it is still asked.

| Id | Script in `hub/` | The member sent | Symptom |
|---|---|---|---|
| A86 | `lying_source_fails_honest_listings.py` | Descending positions | The wallet's own chain refused them, and was named in `unanswered_chains` |
| H113 | `lying_replica_name_fails_status.py` | A replica index of 3 | The client discarded the network's status |
| H114 | `lying_search_reply_fails_searches.py` | Height 0, or its previous cursor | The client discarded each page, with the honest chains' matches |

**Fix.** The gateway checks these fields, also in both listings of unclaimed transfers, and names the member as unanswered.

**Limit.** A cursor that advances for ever still hides the later chains, which is [R17](R17-R20-delays.md). By reading, a source that answers just before the search's 3 s timeout
still gets the wallet's own chain named, because that chain's call is then the one that times out.

**Tests.** `listing_names_the_chain_that_gives_invalid_positions`, `invalid_replica_name_fails_only_its_chains_reports` and `search_names_the_chain_that_gives_height_0_or_repeats_its_cursor`.
