# A37: a page token survives a recovery

**Found by** an independent tester, a model, with `api/history_follower_skips_after_recovery.py`.

A client that followed a wallet with a token from before a recovery skipped certified entries without an error. The token named a height and an index, which the new history reuses.

**Fix.** A token now ends with an anchor: the hash of its entry, or of the page's header if it names no entry. The gateway reads the page, and then checks the anchor.

Released Rust clients parse an entry's `page_token` as 8 bytes, so that field stays, and the longer token is in `checked_page_token`. The SDKs and the command line use it.
In a network with a retired key, which every recovery leaves, a short token of an oldest-first listing must name an entry of its wallet.

| Rejected | Why |
|---|---|
| A check value in the id's top bits | A chain can reach 2^32 epochs, which leaves 8 bits |
| Refusing a token above the certified height | It misses a chain that has passed that height again, and broke the test of the highest token |

**Limits.** A short token passes while the gateway lacks the rotation, and before the last of several recoveries by release 0.2.0, which kept no record of the others.
A short `next_page_token` of an earlier release that names no entry, which only a page that ended at its work limit gave, is refused in a network with a retired key.

**Cost.** One more chain call for each continued page. It reads an old entry, so it can need the object store.

**Tests.** `check_history_tokens` in `listings.rs`, and `check_recorded_tokens` in `formats/upgrade.rs`. The upgrade tests compared tokens for equality. They now require
that a new token starts with the released one, and that both give the same page.

**Short tokens.** Both histories issue the same 8 bytes, so no gateway can tell them apart, and `api/short_history_token_after_recovery.py` skipped deposits. An oldest-first listing now refuses a short token whose epoch
is from after the network's first recovery. That was first rejected, because clients of 0.2.0 or earlier can then not follow a wallet there until they are upgraded. But the alternative is a silent omission.
A plain rotation refuses nothing: the gateway asks the aggregator for its losses, at most ten times a second, and only for short tokens in a network with a retired key.
