# A paused or closed chain could not be exported

Two independent testers, models, saw `export --chain` time out for a paused or closed chain whose replicas ran. The network then did not reconcile.

**Cause.** The export asked the chain for its latest certificate. A chain answers that with its latest committed epoch, which the aggregator refuses.

**Fix.** For a chain that is not active, the height comes from the aggregator's status. `--all-chains` also exports a closed chain that answers within 2 s.
`certificate --chain` of such a chain still needs `--height`.

**Test.** `a_paused_or_closed_chain_is_exported_and_reconciled`.
