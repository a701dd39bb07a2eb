# A29: a repeat signed an earlier time than the interrupted run

**Found by** an independent tester, a model (`clients/repeat_signs_earlier_time.py`). `transfer --id` exited 3, and the first run's delayed signing then settled.

**Cause.** A client signed with a checkpoint's time plus the time since it read that. Of two processes that read one checkpoint, the second could choose the earlier time, so its
recorded refusal did not cover the first signing.

**Fix.** Both SDKs count the default lifetime from the checkpoint itself, so a restarted process never chooses less. That misses a second process with an older reading, and
signings of 0.2.0. So the calls that both sign and submit a given id also read the time again after a refusal, and have a second signing refused.
Extending the chain's record instead was rejected: it would refuse the strictly later signing that the API documents.

**Cost.** Such a refusal takes two epochs, and counts twice in the metrics. A signing is valid for 4 to 5 minutes.

**Not covered.** `submit` has no key, so its error holds only for signings up to its own time. Nor does any error cover a signing with a longer lifetime that has not reached the chain.

**Tests.** "exit code 3 with --id also holds for an earlier signing with a later time", "clients that have read the same checkpoint sign an id with the same time" and
`a_later_client_signs_an_id_with_no_earlier_time`.
