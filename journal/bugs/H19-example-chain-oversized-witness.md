# Exits within quota stopped the example chain for good

An independent tester, a model, sent it many tokens that lie deep in its balance tree. Every start then failed with `REQUEST_TOO_LARGE`.

**Cause.** It assumed that 16 bundles fit a witness, and made the input durable before the size was known.

**Fix.** It measures the witness first, with room for retirement proofs. If that is too large, it replays its journal and halves the claims.
A journal that already has such an input stays stopped.

**Test.** Only `system-tests/delivery/example_chain_oversized_witness.mjs`.
