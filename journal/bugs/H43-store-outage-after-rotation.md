# H43: an outage of the object store after a rotation

**Found by** an independent tester, a model, with `storage/resumed_chain_needs_store.py`, `storage/retired_claim_stalls_chain_without_store.py` and `keys/rotation_during_store_outage.py`.

After a rotation of the aggregator's key, an outage of the store stopped a chain that claimed an old exit or resumed after a long pause. A rotation during the outage could stop every chain.

**Cause.** The leaves of a retirement proof were computed from archived checkpoints.

**Fix.** The rows that held 8 bytes of each checkpoint's hash, for [L7](L7-claim-under-missing-checkpoint.md), now hold all 32, and the leaves come from them.

**Cost.** Each checkpoint takes 32 bytes of each aggregator replica's disk for ever, instead of 8. At 20 checkpoints a second that is 55 MB a day, by calculation.
The checkpoints of earlier releases need the store until the backfill has ended.

**Test.** `retirement_proofs_need_no_archive_record`.

A later tester, a model, saw by reading that the backfill could end before the block with the last checkpoints of release 0.1.0 was complete, and so never stored their hashes.
It now waits for that block. Test: `the_backfill_waits_for_the_block_in_which_the_upgrade_fell`.
