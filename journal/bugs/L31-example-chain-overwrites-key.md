# L31: the example chain's `--output-file` overwrote its key

**Found by** an independent tester, a model. `withdraw` replaced whatever that path held, also the chain's only key.

**Cause.** The example does not use the command line's check of output paths.

**Fix.** Before it withdraws, it refuses a file that is neither empty nor a proof. That covers its journal's records too.

**Test.** Part of `example_chain_exchanges_tokens_and_never_equivocates`, which failed without the fix.
