# Independent check of replaced and loosened tests

A model that wrote none of these changes compared each with what it replaced, by reading, except where a run is named.

| Change | As strict? | Why, and what was restored |
|---|---|---|
| 1c64e252: a constructed violation of each rule of a witness (T200) | **After one repair** | All 32 causes are still asserted, and each is now tied to its own input. But the live test no longer showed that its random mutations get past decoding and the roots. It again requires four deep causes, which occurred 222 to 336 times in a run. In that run "amount 0" occurred once, so the old list did depend on luck. |
| 2b2f70eb: restored fixtures, and `superseded.txt` (T201) | Yes | `git diff` against c15b583, 71e131e and 9a4b1f3 is empty for their fixtures. Each of the lines listed as moved is in 0.4.0's schema, apart from its crate. All listed samples are of messages between nodes. A witness sample is compared in full apart from its version byte. Nothing notices a listed line that holds again. |
| fae60f06: a refusal from after a recovery's cut | Yes, for the corrected promise (A211) | It excuses only a recorded refusal whose time is that of a discarded signing of the same id. The check of P7 still applies. |
| fae60f06: `REQUEST_TOO_LARGE` | Yes | Only if the registry has given that chain a burst below the operation's outputs |
| fae60f06: the probe opens its recipient, and a finalization waits for a partition | Yes | These change the schedule, and no check |
| fae60f06: writes that still run after an undecided expiry | Looser in time only | The old assertion failed on a correct run. Such a run now gets a second `TASK_TIMEOUT`, as a run with `set-time` always did, and only if an expiry was undecided in the last 50 s. A hang still fails. |
| `check_stages` and `check_batch_receipts`: `CLAIM_COMMITTED` is no credit for a returned or refunded exit (T207) | Yes | The exemption needs that exit's return or refund in the verified ledger. A certified credit and `SETTLED` still count. |
| 8a118d00: `checkpoint_time` accepts a lag | Yes, for the documented behaviour | Only the lower bound is waived, and only while a wrong clock overlaps a fault of an aggregator replica. docs/operations.md has said since before that change that two clocks which disagree cause no step. The upper bound and the order of checkpoints remain. |
| 8a118d00: the fuzz bound of `node-messages` rose from 1.25 to 2 MiB | **No,** by 0.75 MiB | The bound for each input byte is unchanged, so it still finds memory that grows with a claimed length. Borsh reserves 256 KiB for each nested list. The smallest constant that passes was not measured. |
| 8a118d00: up to 12 more seeds for coverage | Yes for the invariants | Every earlier seed still runs with every check. A counter that has become half as frequent is noticed later. |
| 8a118d00: a call with an invalid refund proof is exempt from `check_errors` | Yes: refunds are new | `check_outcomes` requires each acknowledged refund to be in an epoch. An accepted forgery for an exit that is refunded anyway would pass. The proof is verified under the final registry, so the check cannot simply require an error. |
| 8a118d00: stranded exits need no outcome | Yes | Only a return to a retired chain, and a returnable exit of a retired source, as docs/retirement.md says. The second also covers exits that their destination would accept. Without a retirement nothing is exempt. |
| 8a118d00: the new trigger of `a_sequencer_that_alone_cannot_reach_the_aggregator_hands_over` | **After one repair** | A registry change no longer needs a handover, because a checker passes it on. But no simulation showed that any more. `a_chain_adopts_a_registry_change_while_its_sequencer_cannot_reach_the_aggregator` has the old trigger and deadlines, and requires the new version in a receipt. |
| 8a118d00: the reply of `GetAction` left the frozen schemas | Yes | It is only a message between nodes. 2b2f70eb restored the line, and lists it as superseded. |
| bfc816b9: `delivery/silent_checker_external_chain.py` (H18) | Yes. Its symptom: **after one repair** | It still allows one epoch above 1.5 s, among at least 40 epochs and now 120 s. The warm-up drops a checker that was never connected, but each reconnection takes the same code path. In one run each on ca90aba6, the old script passed and the new one failed, with 2 of 113 epochs at 5.2 s. 62347495 did not change it. The symptom of 2b69a370 also matched a gateway that waits in every second epoch, so it now requires at least 10 epochs. |
