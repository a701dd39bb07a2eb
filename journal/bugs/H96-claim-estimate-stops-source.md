# An estimate stops an honest source on a low disk

**Found by** an independent tester, a model, with `isolation/offloaded_claims_stop_source.py`, in the second fix of H5 (b4a4560).

**Symptom.** One follower had 100 MiB of 2 GiB left, so its allowance was 12.5 MiB. Delivery from an honest source stopped at 51,300 claims, when the replica had grown by 1.5 MiB at most.

**Cause.** `ClaimBudget` counts 128 bytes for each claim since the disk became low. A claim took about 28 bytes, and 6 with an object store. No flush corrects the counts.

**Fix.** The counts carry the sequencer's log index, so the low replica knows how many of them it has flushed. Those are charged at most the measured growth, in proportion to
each source's count. The estimate applies only to the rest, which includes what a lagging replica has not received.

**What failed.** That alone moved the stop from 51,300 to 60,800 of 90,000 claims. A stopped source adds no entries, so the flush that would have measured its claims never became due.
A replica on a low disk now flushes early once its unflushed claims are estimated at an eighth of its allowance.

**Cost.** Those flushes, at most one a second. In the script they raised the replica's state from about 26 to 55 bytes a claim. A spamming source now really gets half of the allowance.

**Limit.** Up to an eighth of the allowance is still an estimate. The growth is divided by counts, so a source is also charged for others' larger claims, up to 128 bytes for each of its own.

**Tests.** `a_source_whose_flushed_claims_fit_on_a_low_disk_is_not_stopped`, `flushed_claims_are_charged_their_measured_size` and `flush_of_a_lagging_replica_does_not_measure_later_claims`.
The script credits all 90,000 with and without a store, and H5's three scripts still hold.
