# An early copy of a member's directory started its chain again

**Found by** an independent tester, a model, with `deployment/member_chain_initialized_again.py`.

**Symptom.** A chain that was paused from its admission committed an operation at certified height 0. With its hosts down, `deploy apply`
started it on empty disks from a copy of the directory from before `member init`, and the operation went from `COMMITTED` to `UNKNOWN`.

**Cause.** Before the first certificate, the only evidence of a chain's start outside its disks was a marker in that directory.

**Fix.** An admitted chain answers operations, claims and policy changes with `UNAVAILABLE` until it has its first certificate. From then
on, the aggregator's height prevents a second start. So a second start loses nothing that was acknowledged.

**Rejected.** Treating a paused chain as started misses one that cannot reach a checker. An option to start a chain leaves the decision to an
operator who cannot know. A record of each start in the aggregator's log needs a new stored command.

**Cost.** `member init` already returned only after the first certificate. A chain that is paused from its admission now takes no operation.
What an earlier release committed on a chain that still has no certificate is protected only by the marker.

**Test.** `an_admitted_chain_acknowledges_nothing_while_an_early_copy_could_start_it_again`. The script required `COMMITTED` before its
trigger. After this refusal, it now lets the chain get its first certificate and pauses it again. So it still requires `COMMITTED` before the trigger,
and sends nothing after it. It fails on 71e131e.
