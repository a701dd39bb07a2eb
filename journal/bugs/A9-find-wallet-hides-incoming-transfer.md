# A9: `FindWallet` hides an incoming transfer

Three independent testers, which were models, reproduced it. `incoming_chains` lacked a certified transfer's destination while a later
payment to the wallet was uncertified, and for good after one payment to an address with the same 32-bit index tag.

The source took only the latest posting of each destination, and dropped it if it was uncertified or another wallet's. It now confirms the
certified height and searches on below such a posting.

Rejected: a keyed tag, which would change the stored index.

A later tester hid a transfer behind 60,000 exits of one index bucket, because the search was bounded by bytes. It now always covers the last 250,000
positions, and `partially_searched_sources` names each source where it stopped before the first exit. Its test is
`a_latest_item_behind_a_flooded_bucket_is_found_if_required_and_else_reported_as_unexamined`.

Rejected: paging through all history. The index is by destination and wallet, so by calculation a source of a billion exits would read 75,000 pages for one wallet
among 300 chains, and a program that follows tokens would never end.

The explorer ignored the field. It now names those sources, and does not call an empty list complete. Its test, which failed before, is "a wallet's page names the sources whose older exits were not searched".

Test: `listings::incoming_transfer_is_found_behind_colliding_and_uncertified_exits`.
