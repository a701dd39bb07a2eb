# The example chain returned a void proof after a recovery

An independent tester, a model, repeated a `withdraw` whose epoch a recovery had discarded. It exited 0, and the claim got `UNCERTIFIED_PROOF`.

**Cause.** For a known id, the chain skipped the comparison of its journal with the aggregator's header. It now compares them.

**Test.** The end of `example_chain_exchanges_tokens_and_never_equivocates`.
