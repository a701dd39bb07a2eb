# Three replicas with damaged tables were not repaired

**Found by** a model, when it designed the repair. `storage/three_damaged_tables.py` now shows it.

**Symptom.** With one flipped bit at a different offset of each replica's table, none was repaired in 90 s (1 of 1 runs). Each reported its damage and was
not ready. With two damaged replicas, both were repaired.

**Cause.** A rebuild copies one peer's whole state, and an export fails at a corrupt block.

| Option | Why not, or why |
|---|---|
| Merge key ranges of several replicas | They can be merged only at one log index. The replicas flush at different indexes, and one cannot apply further entries past a corrupt block. |
| **Parity for each table** | It needs neither a peer nor an index |

**Fix.** After each flush, a task writes a parity file for each new table and run of the transfer id index: a checksum of each 4 KiB block, and the XOR of
each stripe of up to 64 blocks. When a peer fails to send its state and none succeeds, a replica overwrites its damaged blocks with bytes that match those
checksums. Its state can then be exported, and the usual rebuilds finish. A first version restarted the process if the start had not been able to open the tables; it now reopens them.

**Cost,** by calculation: each new table is read once more, and gets an unsynced file of 1.8% of its size, but at least 4 KiB. The first start after an upgrade reads all tables.

**Still open.** A deleted table, a damaged manifest, two blocks of one stripe, or damage before the parity is written, on all three replicas.
`storage/three_damaged_tables.py --delete` shows the first. The damaged files and the logs are kept, and the way out is a backup.

Two more repairs of that case were considered, and neither was built. Replaying from the genesis needs a log that was never purged, which lasts about a minute under load.
Dropping a lost table would bring older values of its keys back, such as an unclaimed position.

**Tests.** `three_replicas_with_damaged_tables_are_repaired`, `parity_restores_one_block_of_each_stripe_and_changes_nothing_else` and
`a_start_removes_the_parity_of_deleted_tables`. The script now restarts a replica once: one whose start reads its corrupt block exits, as documented, and
stayed down. With that change it still fails without the fix.
