# A claim under a checkpoint that the aggregator's log lacked created money

**Found by** independent testers, which are models: `recovery/second_recovery_reuses_key.py` and `recovery/two_empty_aggregator_disks.py --raw-copies`.

**How it showed.** After raw copies of all disks were put back, or after a second recovery installed the first one's key again, a proof of a
lost exit was credited: 900,000 created units, and a healthy status.

**Cause.** A signature by the current key counted as proof that a checkpoint is in the log. `add-key` also reused an existing key file silently.

**Fix.**

- A checker returns an attestation only after `ConfirmCheckpoints` has succeeded for the witness's checkpoints. Those of retired keys are
  included, because the checker's registry may be of another history. A missing one of the current key halts the aggregator.
- Each chain pays for those calls from a budget of its own. A new table row for each block has 8 bytes of each hash, so an old claim needs no object store.
- A checker follows the new hashes with `PollCheckpoints`, and uses each confirmation for 1 s.
- `add-key aggregator` refuses an existing key file that no node lists, unless forced. A generated key gets its file name last, so a killed command can be repeated.

**What failed.** The first version had no polling. A checker then found a cut-off leader only with its first claim, after the chains had
found it. The simulation's one-way cuts took 1,040 and 1,056 ms on their first seed, above their limit of 1,000. With polling, the twelve runs took 816 to 928 ms.

**Cost.** A claim that is older than a second waits for one call to the aggregator's leader, and a checker that cannot reach it attests no claim.
Each checker makes up to one call a checkpoint. The aggregator's tables grow by 8 bytes a checkpoint. Whoever holds a lost or forged proof
under the current key can halt the network until the key is rotated.

**A gap in that version.** An attestation names no checkpoint, so one from before an unmarked rollback was still accepted after it.
`recovery/attestation_outlives_rollback.py` delays one call of the example chain, and created 900,000 units.

The checker's last call for a witness now names the header, and always has its latest checkpoint. The aggregator keeps the last 128 such hashes of each chain in memory,
and refuses any other header with claims. No disk has that list, so no rollback keeps it. Signing a checkpoint or a nonce too was rejected, because the attestation's format is public.

It costs one call to the leader for every epoch with claims, and a second check of those in flight when the leader changes. Speed was not measured; the simulation's latency limits hold.
Its test is `an_attested_header_with_claims_is_certified_only_by_a_process_that_has_confirmed_them`.

`chains_halt_when_the_whole_aggregator_is_restored` then failed on a new schedule: a chain whose next epoch had a lost claim submitted nothing, so it never learned of the halt.
A sequencer with a problem now asks for the halt every second.

**A regression.** Checkpoints that earlier releases archived had no hash row. A later tester showed that one claim under such a checkpoint stalled its whole chain while the object store
was down (`upgrades/old_claim_stalls_chain_without_store.py`). The leader now backfills those rows with a new stored command, 2,048 checkpoints at a time. The stall remains possible until
that has finished, which needs the store. Its test is `the_backfill_stores_the_hashes_of_an_earlier_release`.

**Why the checks missed it.** The simulation restored one group at a time, so a surviving chain always reported the loss. Its forged claims were cut off
from the aggregator until the rotation, and a certified one was an accepted limit.

**Tests.** `a_claim_under_a_lost_checkpoint_halts_the_aggregator_and_is_not_certified` failed before the fix. Also new are
`a_forged_claim_halts_the_aggregator_until_the_rotation_and_is_never_credited`, `a_claim_under_a_cold_checkpoint_is_certified_while_the_store_is_down` and
`an_earlier_copy_of_the_deployment_refuses_the_key_of_a_later_recovery`.

The simulation's forged claim now halts the aggregator, so its check of halts omits exactly those that name the forged sequence. Two tests in `abandonment.rs`
need an attested forged header, which only a checker of release 0.2.0 gives. They run unchanged against a mock of that checker, which names the header but no checkpoint.
