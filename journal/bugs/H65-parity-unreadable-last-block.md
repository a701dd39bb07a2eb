# Parity did not restore an unreadable last block

**Found by** an independent tester, a model, who tested the [fix of R10](R10-three-damaged-tables.md) with `storage/parity_unreadable_last_block.py`. All three replicas stayed `rebuilding`.

**Cause.** A table's last block is shorter than a page, so the kernel read the bad sector before it wrote. That error also ended the repair of all other files.

**Fix.** The repair truncates that block before it writes it, and a failed file no longer stops the others.

**Tests.** `an_unreadable_block_is_restored_also_if_it_is_the_partial_last_one`, which fails without the fix, and `a_table_that_cannot_be_opened_does_not_keep_parity_from_restoring_another`.
