# The example chain fell behind a source

An independent tester, a model, saw 14 of 40 consecutive payments credited 12 s after the last.

**Cause.** It fetched one epoch of each source for each of its own.

**Fix.** It fetches up to an epoch's limits. Sources alternate, and each epoch starts with another.

**Test.** The end of `example_chain_exchanges_tokens_and_never_equivocates`.
