# H95: an operator's command fenced a returned replica

**Found by** an independent tester, a model, with `placement/command_fences_returned_replica.py`. While a replacement was [withheld](H94-withheld-record-fences-returned-replica.md), `pause-chain` or
`operator publish` shut out the old process, and the group stopped when a second host died.

**Cause.** Every such command pushes all records of `deployment`, which has the replacement's from the moment of the decision.

**Fix.** For a withheld replica, commands push the latest record in a published layout. `replace-host` and `replace-replica` still push the records that they issue.

**Cost.** While a replacement is withheld, a command reads every published layout.

**Still open.** `rotate-key operator` signs only the replacement's record again, so the old process is shut out (`rotate`). Keeping it would take a second signed record for one
node in `deployment`. `deploy apply` pushes all records too, after it has tried to start the replacement.

**Test.** `a_returned_replica_and_its_peer_restart_while_its_replacement_is_withheld` now publishes, and failed without the fix.
