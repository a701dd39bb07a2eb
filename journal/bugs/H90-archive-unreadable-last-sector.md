# H90: a replica whose archive ended in an unreadable sector could not start

**Found by** a model that wrote a test for [H65](H65-parity-unreadable-last-block.md). The simulated disk let a write up to the end of a file replace a partial last page without reading it,
unlike the kernel. With that corrected, the archive's test failed too, and `storage/archive_unreadable_last_sector.py` then showed 60 failed starts.

**Cause.** A start truncates the archive, which reads its partial last page, and took that error for a lack of resources. A repair in place had the same mistake as H65.

**Fix.** A start that cannot read the archive's last byte keeps the files and rebuilds from a peer. A repair truncates an unreadable last page before it writes it.

**Cost.** One read at each start.

**Tests.** `an_archive_that_ends_in_an_unreadable_sector_is_damaged_at_a_start` and `an_unreadable_sector_of_the_archive_is_overwritten_with_a_peers_blocks`. Both failed without their fixes.
