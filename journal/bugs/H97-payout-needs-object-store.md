# H97: a new payout needs the object store after a key rotation

**Fixed.** A regression of 0d5061c, the second fix of L30.

**Found by** an independent tester, a model (`payouts/payout_needs_object_store.py`). The source's quota was once small, the aggregator's key was rotated, and the object store was down.
Single transfers settled, but a new payout exited 4 after its deadline of 60 s. With the store back, the same command exited 0.

**Cause.** `is_key_recent` looks for an epoch under the present key that is over 6 minutes old, and the default offload delay is 5 minutes. The look-up returned the error of that read.

**What failed.** A timeout of 5 s for those reads, with `true` as the answer after a retriable error. The payout then proceeds, with one row in each operation. That answer is safe against a past recovery, but not against the next one:

1. Two runs of one payout overlap. One has read the certificate and signs the whole batch. The other's read has failed, so it signs single rows.
2. The first single row executes, and its run signs the second.
3. A recovery voids the first row. Both pending signings execute, because their ids differ.

The mock cluster then paid the amounts `[1, 2, 3, 2]`. This is L30's gap for runs with different part sizes, which a store outage would open at any time after a rotation. The change was discarded.
The answer `false` would bring back the overlap that 0d5061c fixed.

**Not tried.** Bisect for the oldest readable epoch under the present key, and wait until the source has an epoch that is 6 minutes newer. That takes about a minute with the default offload delay, but up to 6 with a short one, and needs a source that certifies epochs meanwhile.
Or record the time of a key's retirement in the registry, which needs no old certificate but changes a signed format.

**Fix.** The same fallback, with the two runs excluding each other on the chain. The run that falls back executes a [size marker](L30-payout-continues-across-recovery.md#runs-that-saw-different-quotas) for one row, and then fails while an expiry marker from before that is open.
Every other run reads the size markers after each of its expiry markers. Each writes before it reads, so one sees the other. After the marker, all runs of that payout send single rows.

**Cost.** Such a payout starts 5 s later, and takes one epoch for each row of a batch. Its dry run reports `unknown`.

**Not covered.** A payout that was interrupted under 6 minutes ago waits for the store or for that time. Receipts in the store need the store, as for any call.

**Tests.** `a_new_payout_needs_no_old_certificate` was the expected failure. `a_run_without_old_certificates_sends_no_row_while_a_whole_batch_is_pending` and `no_whole_batch_is_sent_after_a_run_without_old_certificates` cover both orders of the two runs.
They replace the test of the discarded change, which ran the two on separate networks, where no marker can connect them.

The tester showed it only with `offload_delay_ms = 1000` and small segments. Two runs of 9 minutes with the default settings paid.
