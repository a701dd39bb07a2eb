# An estimate stops an honest source on a low disk

**Found by** an independent tester, a model, with `stress/offloaded_claims_stop_source.py`, in the second fix of H5 (b4a4560).

**Symptom.** One follower had 100 MiB of 2 GiB left, so its allowance was 12.5 MiB. Delivery from an honest source stopped at 51,300 claims, when the replica had grown by 1.5 MiB at most.

**Cause.** `ClaimBudget` counts 128 bytes for each claim since the disk became low. A claim took about 28 bytes, and 6 with an object store. No flush corrects the counts.

**Open.** No fix was built. The fix of H5 stays, because without it spam stops the destination's own users and all of its sources, whereas this delays one source's exits, which
`status` reports. A fix would apply the estimate only to claims since the last flush, and divide the measured growth by the counts. The replicas merge their counts by taking the
higher one, so those must still never decrease.

**Expected failures.** `known_issue_h96_claims_that_took_no_space_stop_no_source`, and the script.
