# L216: a chain that was gone could not be retired from its backup

**Found by** an independent tester, a model, with `system-tests/recovery/retirement_from_backup.py`.

**Symptom.** The backup had the chain's last credit, and lacked later empty epochs. The restored chain halted, so `export-retirement` failed with `CHAIN_STOPPED` and nothing was refunded.

**Cause.** A halted chain refused every call, and the download always ended at the aggregator's height.

**Fix.** A closed chain that has halted serves its genesis, and the epochs whose certificates it has stored. Those prove themselves. It still refuses every read of current state.
`export-retirement` takes the last height from the replicas' reports, and the file still has to match the last header's nullifier root.

**Cost.** An epoch's certificate is stored by a later epoch, so the backup needs one epoch after the last credit.

**Tests.** That script, also with `--archive`, and `a_chain_is_retired_from_a_backup_that_lacks_its_last_epochs`.
