# Three replicas with damaged tables are not repaired

**Found by** a model, when it designed the repair. `storage/three_damaged_tables.py` now shows it.

**Symptom.** With one flipped bit at a different offset of each replica's table, none was repaired in 90 s (1 of 1 runs). Each reported its damage and was
not ready. With two damaged replicas, both were repaired.

**Cause.** A rebuild copies one peer's whole state, and an export fails at a corrupt block.

**State: open, and no fix was built.** Key ranges of different replicas can be merged only at one log index. The replicas flush at different indexes, and one
cannot apply further entries past a corrupt block. The damaged files and the logs are kept. The way out is a backup.
