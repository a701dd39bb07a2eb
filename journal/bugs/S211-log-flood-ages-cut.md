# S211: one chain's log aged the cut for all

**Found by** an independent tester, which was a model.

**Symptom.** A chain's authority set 9 MB of policies a second, and the link to the store carried 6.25. The cut was 10 s old after 20 s.

**Cause.** One log object at a time carries every group, and shares applied only from 128 MiB on.

**Fix.** `UploadLimit` sizes an object for 0.9 s at the measured rate, in max-min fair shares. A chain at its share waits, and holds no cut back. Equal shares of a total would have let a flood starve an honest busy chain.
After a slow upload, a small read measures the latency: smaller objects do not help against that, and the limit would collapse.

**Cost.** On a link that honest chains saturate, the busiest are missing instead of every chain being late.

**Test.** The tests in `upload_limit.rs`, `a_chain_beyond_its_share_of_the_link_does_not_hold_the_cut_back`, and `isolation/log_flood_ages_archive_cut.py`. The simulated store has no bandwidth.

On three cores the flood reached only 5 MB/s, so the script now limits the link to 3 MB/s. In one run each, the oldest cut was 11.4 s old before the fix, and 2.2 s after it.
