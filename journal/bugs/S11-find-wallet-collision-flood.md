# S11: colliding exits make FindWallet fail

**Found by** an independent tester, a model, with `api/find_wallet_collision_flood.py`.

After 65,000 exits to an address with the same index tag, the source was unanswered on every call, because A9's first fix failed at a limit of collisions.
A call now stops after 24 index searches, about 21,000 collisions, and returns a cursor that goes into the page token. The released internal call has no cursor, so
`SearchExitDestinations` replaces it. A source gets at most 255 further pages. The script now follows page tokens.

**Cost.** A flooded wallet takes about 12 pages for each flooded source. **Test.** `searches::a_search_pages_past_a_flood_of_colliding_exits`.
