# S18: a reply of small items fills a gateway's memory

**Found by** an independent tester, a model, with `isolation/lying_reply_exhausts_gateway_memory.py`.

A member answered `ReadEpochs` with 63 MiB of another variant: 9.4 million errors of 7 bytes. The gateway grew to 3.2 GiB, because each took the memory of a receipt.

**Fix.** The lists whose items can be much smaller than their memory are decoded only up to the count that a request can have: operations' and claims' results, policy holds, and wallets.
Comparing the variant before decoding would not do, because a large submission may get 64 MiB of the right variant. The script's gateway now grows by 309 MiB.

**Limit.** Other items take up to about three times their encoding, by reading, beside the frame itself.

**Test.** `reply_with_more_items_than_any_request_is_not_decoded`.
