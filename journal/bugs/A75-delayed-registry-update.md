# A75: a failed command's update reversed a later command

**Suspected by** an independent tester, a model. It showed with `keys/delayed_registry_update.py`.

**Symptom.** `pause-chain` exited 4 while a proxy held its request. `resume-chain` then exited 0, the request arrived, and the chain was paused.

**Cause.** A signed update stays valid until its version is used. `resume-chain` found its goal in the registry, and used none.

**First fix, replaced.** A command saved the version that it sent in `operator/last-sent-version`, and a later one with nothing to change committed an entry without effect under it.
That missed another copy of `deployment`, and `deploy apply`. Each new command also had to remember the call. The file now only tells `accept-loss` of an interrupted rotation of the operator's key.

**Fix.** The aggregator's leader issues fencing tokens. An update carries one, and is refused unless that is the latest of the leader's term. Every command takes a new token before it reads the registry.

| Rule | Why |
|---|---|
| A new token waits until an accepted update is decided, also if its caller has left | Otherwise the read could precede that commit |
| A new token needs a confirmed quorum | A deposed leader cannot void its successor's token |
| A token ends with its term | Another leader may have fenced it before its issuer leads again |
| Each attempt of a running command takes its own token | A concurrent command only delays it |

The fence encloses the path of a halted aggregator too. It is in memory only, because a restart ends the term.

**Rejected.** Completing the pending update first is valid too, but an unrelated command would then remove a checker or revoke a key. Using a version in every repeat would make repeats visible.

**Cost.** One more round trip, with a ReadIndex round, for each read of the registry by the operator and for each update.

**Tests.** That script, with and without `--copy`, which failed before. `a_delayed_update_cannot_follow_a_command_that_had_nothing_to_change` and `a_token_is_void_when_its_leader_leads_again`.
