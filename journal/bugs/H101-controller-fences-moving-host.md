# H101: the controller shuts out a running host before its move

**Found by** an independent tester, a model, with `deployment/controller_fences_moving_host.py`. **Open.**

**Symptom.** A controller runs, and `replace-host` is used for a host that still runs. Another host restarts before the new machine starts. Its replicas wait at the gate, and chains are `UNAVAILABLE` until that start.

**Cause.** The command skips only its own push. The controller publishes the new records in every layout, and a restarted node loads them. A later `operator` command pushes them too.

**Considered, and not built.** Marking those replicas as [withheld](H94-withheld-record-fences-returned-replica.md) does not help: the controller releases a replica as soon as its peers hold its log, which they do.
A fix needs a saved set of moving nodes that layouts and pushes leave out until the new host polls or `operator publish` runs. A mistake there would keep a stolen host's records valid,
and the find came too late to test that. Nothing is lost, and the new host's start ends the wait.

**Expected failure.** That script, in CI.
