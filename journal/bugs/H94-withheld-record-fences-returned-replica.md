# The record of a withheld replacement stopped a returned replica

**Found by** CI, where `deployment/full_standby_fences_returned_host.py` failed once. A review had suspected it (part of R11).

**Symptom.** A dead host returned while its replica's replacement could not start. That replica stayed down, and the group stopped when a second host died.

**Cause.** The replacement's directory was withheld, but its record was in every host's `node-records.bin`. The returned supervisor starts its
nodes and fetches its layout at the same time. If the layout came first, the replica read a record that was not its own, and exited. A restarted
peer fenced it for the same reason. The script passed 16 of 16 parallel runs, because the node usually wins that race.

**Fix.** Until a replacement is first released, each layout keeps the record that its host had. The new record is in `withheld-records.bin`, which only
the supervisor's check for an outdated controller reads. That file also gives every host a new layout version, on which the protection against two
controllers depends.

**Limits.** The new record stays in the layouts after a release that is withdrawn, because the replacement may have started. It is also in
bundles that are copied by hand. Operator commands [do not send it](H95-command-fences-returned-replica.md).

**Cost.** One more small file in each layout while a replacement waits.

**Tests.** `a_returned_replica_and_its_peer_restart_while_its_replacement_is_withheld` in the simulation. With `--restart`, the script restarts the returned host after
it has installed the layout, and so does not depend on the race. Both fail without the fix, the script with the output that CI had.
