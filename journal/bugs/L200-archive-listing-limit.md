# L200: a log archive of five minutes could not be read

**Found by** two independent testers, which were models, and by the first drill at 300 chains.

**Symptom.** From about 280 objects on, `assemble-backup` failed with `length limit exceeded`, a restarted archiver stored nothing, and `deploy init --force` reset the archived network.

**Cause.** The S3 client bounded a listing's page at 64 KiB. Every test had fewer objects or a store without HTTP. And `init --force` took a failing store for an empty one.

**Fix.** A page may have 4 MiB (8a118d00). `init` now waits until the archiver has read its store, also with `--force`. It counts any log object as use, where it counted bases: an archive whose catalog was damaged had none.

**Cost.** A new network whose store fails cannot be initialized until the store works.

**Test.** `store_contract.rs` runs one contract on the simulated store and on SeaweedFS, with 2,500 objects and 100 ms of latency. `an_early_copy_of_the_deployment_does_not_reset_an_archived_network` has the failing store.
On real processes: `recovery/large_listing_blocks_archiver.py` and `large_listing_blocks_recovery.py`.
