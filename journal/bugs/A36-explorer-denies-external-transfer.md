# A36: the explorer denied a transfer from an external chain

**Found by** an independent tester, a model (`clients/explorer_denies_external_transfer.mjs`). It said that no chain has a settled transfer, and that a wallet has no unclaimed one.

**Cause.** A chain that runs other software serves no search, so gateways skip it. The pages spoke of all chains.

**Fix.** They speak of the searched chains, and each search says which are left out. So does the command line, on standard error. Naming them in `unanswered_chains` was rejected:
every search of release 0.2.0's clients would then fail on a network with such a chain. The transfer itself cannot be found by its id.

**Tests.** "each search says that it omits chains that run other software", and the end of `an_external_output_does_not_end_the_wait_for_the_others`.
