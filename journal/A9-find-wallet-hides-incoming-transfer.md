# A9: `FindWallet` hides an incoming transfer

Three independent testers, which were models, reproduced it. `incoming_chains` lacked a certified transfer's destination while a later
payment to the wallet was uncertified, and for good after one payment to an address with the same 32-bit index tag.

The source took only the latest posting of each destination, and dropped it if it was uncertified or another wallet's. It now confirms the
certified height and searches on below such a posting. After 64,000 colliding exits it fails, so the source is named in `unanswered_chains`.

Rejected: a keyed tag, which would change the stored index.

Not changed: the call covers about the last 250,000 exits of each source, as the API defines it. The index is by destination and wallet,
so a complete search would read each source's whole index once for every chain. `ListUnclaimedTransfers` has no such limit.

Test: `listings::incoming_transfer_is_found_behind_colliding_and_uncertified_exits`.
